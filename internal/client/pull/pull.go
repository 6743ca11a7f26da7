// Package pull puts a revision's files on this machine, and fetches only what the machine lacks.
//
// A pull resolves the revision to a commit, lists it, and gets a recipe for each file (hubcall). It
// puts the files together from local bytes and fetched parts, and checks their SHA-256 (assemble).
// Only then does it make them visible (folder).
package pull

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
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
	// Say tells the user of a wait, or of a failure that is not final.
	Say func(message string)
	// Watch, if set, is called with the counters of each try when that begins. The function that it returns is
	// called when the try ends.
	Watch func(*Progress) (stop func())

	reporter  *reporter         // nil unless Report was called
	published *folder.Published // what the last successful pull put in place
}

// Progress counts the bytes of the files that are being pulled.
type Progress struct{ Done, Total atomic.Int64 }

// Result describes a finished pull.
type Result struct {
	Commit string `json:"commit"`
	Path   string `json:"path"`
	Bytes  Bytes  `json:"bytes"`
}

// Bytes says how many bytes of a pull came from each source. Hub also counts listings and recipes.
type Bytes struct {
	Hub   int64 `json:"hub"`
	Peers int64 `json:"peers"`
	Local int64 `json:"local"`
}

var repoName = regexp.MustCompile(`^\w[\w.-]*/\w[\w.-]*$`)

// isURL matches an address such as s3://bucket, also after it has been cleaned as a path.
var isURL = regexp.MustCompile(`^[a-z][a-z0-9+]+:/`)

// Pull resolves the revision to one commit. It returns once each of that commit's files is in place, is synced to the
// disk, and has the SHA-256 that the commit lists.
func (p *Puller) Pull(ctx context.Context) (out Result, err error) {
	if !repoName.MatchString(p.Hub.Repo) {
		return out, fmt.Errorf("%q is not a repository's name, such as admin/model", p.Hub.Repo)
	}
	if folder.CheckPath(p.Revision) != nil {
		return out, fmt.Errorf("%q is not the name of a revision", p.Revision)
	}
	if dir := cmp.Or(p.LocalDir, p.CacheDir); isURL.MatchString(dir) {
		return out, fmt.Errorf("%q is a URL, and a pull needs a folder on this machine", dir)
	}
	before := p.Hub.Received()
	// The hub is asked before the folder is created, so that a wrong name or token leaves nothing on the disk.
	commit, err := p.commit(ctx)
	if err != nil {
		return out, err
	}
	// The pull starts again if the hub stores a file in other bundles meanwhile, or if another program changes the
	// folder.
	const tries = 3
	for range tries {
		out, err = p.tryOnce(ctx, before)
		if !hubcall.RecipeChanged(err) && !folder.Disturbed(err) {
			break
		}
	}
	out.Bytes.Hub = p.Hub.Received() - before
	if out.Commit == "" { // The try failed before it could report that it had begun.
		p.reporter.begin(commit, &Progress{}, before)
	}
	p.reporter.end(out.Bytes, err)
	return out, err
}

func (p *Puller) commit(ctx context.Context) (string, error) {
	commit, err := p.Hub.Resolve(ctx, p.Revision)
	if err != nil {
		return "", fmt.Errorf("cannot confirm revision %s of %s: %w", p.Revision, p.Hub.Repo, err)
	}
	return commit, nil
}

// line returns the folder.Revision.Line of a pull of the commit into a local folder. Each branch is a line. A tag or commit id
// that names the head of main counts as main, or a server that takes each release so would keep a copy at every squash.
func (p *Puller) line(ctx context.Context, commit string) (string, error) {
	if p.LocalDir == "" || strings.HasPrefix(p.Revision, refname.PullPrefix) {
		return p.Revision, nil
	}
	branch := strings.TrimPrefix(p.Revision, refname.BranchPrefix)
	if head, err := p.Hub.FindRef(ctx, refname.BranchPrefix+branch); err != nil || head != "" {
		return branch, err
	}
	if head, err := p.Hub.FindRef(ctx, refname.BranchPrefix+"main"); err != nil || head == commit {
		return "main", err
	}
	return folder.NoLine, nil
}

func (p *Puller) destination() (folder.Folder, error) {
	if p.LocalDir != "" {
		dir, err := filepath.Abs(p.LocalDir)
		return folder.Local(dir, p.Hub), err
	}
	dir, err := filepath.Abs(p.CacheDir)
	return folder.InCache(dir, p.Hub.Type, p.Hub.Repo), err
}
