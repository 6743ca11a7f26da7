// Package pull puts a revision's files on this machine, and fetches only what the machine lacks.
//
// A pull resolves the revision to a commit, lists it, and gets a recipe for each file (hubcall). It
// puts the files together from local bytes and fetched parts, and checks their SHA-256 (assemble).
// Only then does it make them visible (folder).
package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/patching"
	"granary/internal/client/pull/shelf"
	"granary/internal/client/pull/spare"
	"granary/internal/format/progress"
	"granary/internal/format/refname"
)

// Puller pulls one revision of the repository that Hub names. It runs one pull at a time.
type Puller struct {
	Hub              *hubcall.Client
	Revision         string
	CacheDir         string
	LocalDir         string // if set, the files go here and not into the cache
	Include, Exclude []string
	// Fetcher returns the way to fetch a commit's parts. If it is nil, they all come from the hub. The parts.Set that a
	// parts.Fetcher is given can still be read after the pull has returned, so that it can go on serving peers.
	Fetcher func(commit string) parts.Fetcher
	// SharesRecipes, if set, says whether long recipes should come through Fetcher too. That spares the hub's link, and costs round trips.
	SharesRecipes func() bool
	// Say tells the user of a wait, or of a failure that is not final.
	Say func(message string)
	// Watch, if set, is called with the counters of each try when that begins. The function that it returns is
	// called when the try ends.
	Watch func(*Progress) (stop func())
	// Hold, if set, is called between a follower's pulls, with the parts of its live and its prepared revision. keepsUp is false
	// while its pulls fail.
	Hold func(sets []parts.Set, keepsUp bool)
	// Reload, if ReloadBy has set it, makes the model's server load a pull's files. The pull is reported as finished only once it
	// has succeeded.
	Reload func(context.Context, Result) error
	// Keep, if set, is how many of the snapshots that such pulls of this revision have made stay in the cache.
	Keep int

	reporter, preparations *reporter          // nil unless Report was called
	last                   *checkedRevision   // what the last successful Pull put in place
	checked                []*checkedRevision // see remember
	hashed                 assemble.Hashed
	spares                 spare.Stock
	memory                 Memory // see KeepIn
	spools, earlySpools    patching.Spools
	density                patching.Density
	attempt                *patching.Attempt // see patchEarly
	warm                   struct {
		connections int
		until       time.Time
	} // see expectSteps
	shelf    *shelf.Shelf                    // nil unless Shelve was called
	seat     *folder.Seat                    // nil unless Reload is set
	loaded   atomic.Value                    // see lastLoaded
	followed atomic.Pointer[folder.Revision] // what Follow last switched to
}

// Progress counts the bytes of the files that are being pulled.
type Progress struct{ Done, Total atomic.Int64 }

// Result describes a finished pull.
type Result struct {
	Commit  string  `json:"commit"`
	Step    string  `json:"step,omitempty"` // as in progress.Head
	Path    string  `json:"path"`
	Bytes   Bytes   `json:"bytes"`
	Seconds Seconds `json:"seconds"`
}

// Bytes says how many bytes of a pull came from each source. Hub also counts listings and recipes.
type Bytes struct {
	Hub   int64 `json:"hub"`
	Peers int64 `json:"peers"`
	Local int64 `json:"local"`
	// Early is the patches that a follower has fetched while they were being pushed, from the hub or from peers.
	Early int64 `json:"early,omitempty"`
}

// isURL matches an address such as s3://bucket, also after it has been cleaned as a path.
var isURL = regexp.MustCompile(`^[a-z][a-z0-9+]+:/`)

// Pull resolves the revision to one commit. It returns once each of that commit's files is in place, is synced to the
// disk, and has the SHA-256 that the commit lists.
func (p *Puller) Pull(ctx context.Context) (Result, error) {
	if err := p.checkNames(); err != nil {
		return Result{}, err
	}
	resolve := func(ctx context.Context) (progress.Head, error) {
		commit, err := p.Hub.Resolve(ctx, p.Revision)
		return progress.Head{Commit: commit}, p.unconfirmed(err)
	}
	// The hub is asked before the folder is created, so that a wrong name or token leaves nothing on the disk.
	head, err := resolve(ctx)
	if err != nil {
		return Result{}, err
	}
	result, brought, err := p.do(ctx, job{commit: head.Commit, resolve: resolve, reporter: p.reporter})
	if err == nil {
		p.last.release()
		p.last = brought
	}
	return result, err
}

func (p *Puller) checkNames() error {
	if err := p.Hub.CheckName(); err != nil {
		return err
	}
	if folder.CheckPath(p.Revision) != nil {
		return fmt.Errorf("%q is not the name of a revision", p.Revision)
	}
	if dir := cmp.Or(p.LocalDir, p.CacheDir); isURL.MatchString(dir) {
		return fmt.Errorf("%q is a URL, and a pull needs a folder on this machine", dir)
	}
	return nil
}

// job is one pull, or one preparation.
type job struct {
	// The job is expected to bring this commit, for the release or preparation with this serial.
	commit string
	serial uint64
	tag    bool // as in progress.Head
	// resolve names the commit to bring, once the folder is locked.
	resolve func(context.Context) (progress.Head, error)
	// guess, if set, lets the first try begin before resolve has returned.
	guess *guess
	// earlier, if set, is a reload that may hold the switch up. The job then prepares its commit, and waits without the folder's lock.
	earlier *reload
	// beforeSwitch, if set, is given resolve's result once every file has been checked, and can call the switch off.
	beforeSwitch func(context.Context, progress.Head) error
	// nearlyDone, if set, is called when the last piece of a patch has come.
	nearlyDone func()
	// giveUpPrepared, if set, lets the job have the room of a prepared commit. It reports whether there was one.
	giveUpPrepared func() bool
	// filledTheDisk says that a try ran out of room although the disk seemed to have enough. Later ones save no patches for peers.
	filledTheDisk     bool
	follows, prepares bool
	reporter          *reporter
}

// do carries out a job, and reports it.
func (p *Puller) do(ctx context.Context, j job) (out Result, done *checkedRevision, err error) {
	before, times := p.Hub.Received(), &timeline{start: time.Now()}
	// The pull starts again if the hub stores a file in other bundles or removes the commit meanwhile, if another program changes the
	// folder, or if it has had to make room. That always frees something that no later try makes again, so it needs no limit.
	const tries = 3
	for failures := 0; failures < tries; {
		out, done, err = p.tryOnce(ctx, j, before, times)
		j.guess = nil
		if errors.Is(err, errHeldUp) {
			out, done, err = p.switchLater(ctx, j, out, done, before, times)
		}
		j.filledTheDisk = j.filledTheDisk || assemble.DiskFull(err)
		if hubcall.RecipeChanged(err) || out.Commit != "" && hubcall.Removed(err) || folder.Disturbed(err) {
			failures++
		} else if !errors.Is(err, errMadeRoom) && !errors.Is(err, errWrongGuess) {
			break
		}
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	p.shelf.End(cmp.Or(out.Commit, j.commit), err != nil && !errors.Is(err, errNotWanted))
	out.Bytes.Hub, out.Seconds = p.Hub.Received()-before, times.Seconds
	if out.Commit == "" { // The try ended before it could report that it had begun.
		if errors.Is(err, errNotWanted) {
			return out, nil, err
		}
		j.reporter.begin(progress.Head{Commit: j.commit, Serial: j.serial}, &Progress{}, before)
	}
	j.reporter.end(out.Bytes, p.Reload != nil && !j.prepares, err)
	return out, done, err
}

// switchLater waits for the reload that has held a job up, and then switches to the commit that the job has prepared.
func (p *Puller) switchLater(ctx context.Context, j job, fetched Result, ready *checkedRevision, before int64, times *timeline) (Result, *checkedRevision, error) {
	select {
	case <-j.earlier.ended():
	case <-ctx.Done():
	}
	ready.release()
	if ctx.Err() != nil {
		return fetched, nil, ctx.Err()
	}
	j.commit, j.resolve = ready.Commit, func(context.Context) (progress.Head, error) { return ready.head, nil }
	out, done, err := p.tryOnce(ctx, j, before, times)
	out.Bytes.Peers, out.Bytes.Local = out.Bytes.Peers+fetched.Bytes.Peers, fetched.Bytes.Local
	return out, done, err
}

func (p *Puller) head(ctx context.Context) (progress.Head, error) {
	head, err := p.Hub.Head(hubcall.Urgently(ctx), p.Revision)
	return head, p.unconfirmed(err)
}

// unconfirmed explains the failure of a lookup of the revision. It returns nil for nil.
func (p *Puller) unconfirmed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("cannot confirm revision %s of %s: %w", p.Revision, p.Hub.Repo, err)
}

// line returns the folder.Revision.Line of a pull of the commit into a local folder. Each branch is a line. A tag or commit id
// that names the head of main counts as main, or a server that takes each release so would keep a copy at every squash.
// A tag that is being followed is a line of its own.
func (p *Puller) line(ctx context.Context, at progress.Head) (string, error) {
	if p.LocalDir == "" || strings.HasPrefix(p.Revision, refname.PullPrefix) {
		return p.Revision, nil
	}
	if at.Tag {
		return refname.TagPrefix + strings.TrimPrefix(p.Revision, refname.TagPrefix), nil
	}
	branch := strings.TrimPrefix(p.Revision, refname.BranchPrefix)
	if head, err := p.Hub.FindRef(ctx, refname.BranchPrefix+branch); err != nil || head != "" {
		return branch, err
	}
	if head, err := p.Hub.FindRef(ctx, refname.BranchPrefix+"main"); err != nil || head == at.Commit {
		return "main", err
	}
	return folder.NoLine, nil
}

func (p *Puller) destination(repo folder.Repository) (folder.Folder, error) {
	if p.memory != nil {
		return p.memory, nil
	}
	if p.LocalDir != "" {
		dir, err := filepath.Abs(p.LocalDir)
		return folder.Local(dir, repo), err
	}
	dir, err := filepath.Abs(p.CacheDir)
	return folder.InCache(dir, p.Hub.Type, p.Hub.Repo), err
}
