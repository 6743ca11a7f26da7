// Package pull puts a revision's files on this machine, and fetches only what the machine lacks.
//
// A pull resolves the revision to a commit, lists it, and gets a recipe for each file (hubcall). It
// puts the files together from local bytes and fetched parts, and checks their SHA-256 (assemble).
// Only then does it make them visible (folder).
package pull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"sync/atomic"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

// Puller pulls one revision of the repository that Hub names. It runs one pull at a time.
type Puller struct {
	Hub              *hubcall.Client
	Revision         string
	CacheDir         string
	LocalDir         string // if set, the files go here and not into the cache
	Include, Exclude []string
	// Fetcher returns the way to fetch a commit's parts. If it is nil, they all come from the hub.
	// The set that it is given can still be read after the pull has returned.
	Fetcher func(commit string) parts.Fetcher
	// Say tells the user of a wait, or of a failure that is not final.
	Say func(message string)
	// Watch, if set, is called when work on files begins. What it returns is called when that ends.
	Watch func(*Progress) (stop func())

	reporter  *reporter         // nil unless Report was called
	published *folder.Published // by the last pull that succeeded
}

// Progress counts the bytes of the files that are being pulled.
type Progress struct{ Done, Total atomic.Int64 }

// Result describes a finished pull.
type Result struct {
	Commit string `json:"commit"`
	Path   string `json:"path"`
	Bytes  Bytes  `json:"bytes"`
}

// Bytes says where a pull's bytes came from. Hub includes listings and recipes.
type Bytes struct {
	Hub   int64 `json:"hub"`
	Peers int64 `json:"peers"`
	Local int64 `json:"local"`
}

var repoName = regexp.MustCompile(`^\w[\w.-]*/\w[\w.-]*$`)

// Pull returns once every file is in place, is durable, and has the SHA-256 that one commit lists.
func (p *Puller) Pull(ctx context.Context) (out Result, err error) {
	if !repoName.MatchString(p.Hub.Repo) {
		return out, fmt.Errorf("%q is not a repository's name, such as admin/model", p.Hub.Repo)
	}
	if folder.CheckPath(p.Revision) != nil {
		return out, fmt.Errorf("%q is not the name of a revision", p.Revision)
	}
	before := p.Hub.Received()
	// Asking first means that a wrong name or token leaves nothing behind.
	commit, err := p.commit(ctx)
	if err != nil {
		return out, err
	}
	const tries = 3
	for range tries {
		out, err = p.attempt(ctx, before)
		if !hubcall.RecipeChanged(err) && !folder.Disturbed(err) {
			break
		}
	}
	out.Bytes.Hub = p.Hub.Received() - before
	if out.Commit == "" { // it failed before it had the folder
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

func (p *Puller) destination() (folder.Folder, error) {
	if p.LocalDir != "" {
		dir, err := filepath.Abs(p.LocalDir)
		return folder.Local(dir, p.Hub.Type+"/"+p.Hub.Repo, p.Hub.InHistory), err
	}
	dir, err := filepath.Abs(p.CacheDir)
	return folder.InCache(dir, p.Hub.Type, p.Hub.Repo), err
}

// job is one attempt at one commit.
type job struct {
	*Puller
	folder   folder.Folder
	rev      folder.Revision
	targets  []folder.Target
	files    []*assemble.File         // one for each target
	recipes  map[string]recipe.Recipe // by ETag
	chunked  []folder.Base            // the local files that were cut into chunks
	progress Progress
	peers    int64
	local    atomic.Int64
}

// attempt tries the pull once. before is how many bytes the hub had sent when the first attempt began.
func (p *Puller) attempt(ctx context.Context, before int64) (out Result, err error) {
	j := &job{Puller: p, rev: folder.Revision{Name: p.Revision, Filter: newFilter(p.Include, p.Exclude)}, recipes: map[string]recipe.Recipe{}}
	if j.folder, err = p.destination(); err != nil {
		return out, err
	}
	defer j.folder.Close()
	if err := j.folder.Lock(ctx, func() { p.Say("Waiting for another pull into the same folder.") }); err != nil {
		return out, err
	}
	if p.Watch != nil {
		defer p.Watch(&j.progress)()
	}
	// The commit is found under the lock, so a pull never puts an older one in place of another pull's.
	if j.rev.Commit, err = j.commit(ctx); err != nil {
		return out, err
	}
	p.reporter.begin(j.rev.Commit, &j.progress, before)
	published, err := j.run(ctx)
	out = Result{Commit: j.rev.Commit, Bytes: Bytes{Peers: j.peers, Local: j.local.Load()}}
	if assemble.DiskFull(err) {
		j.folder.RanOut(j.rev, j.targets)
		return out, fmt.Errorf("the disk is too full for this revision, so what was fetched of it has been removed: %w", err)
	} else if err != nil {
		return out, err
	}
	if published.SetAside != "" {
		p.Say(fmt.Sprintf("Some files had been changed here. They have been replaced, and what they held is in %q.", published.SetAside))
	}
	p.published.Release()
	p.published, out.Path = published, published.Dir
	return out, nil
}

func (j *job) run(ctx context.Context) (_ *folder.Published, err error) {
	if j.rev.All, err = j.Hub.FilesWithSHA256(ctx, j.rev.Commit); err != nil {
		return nil, err
	}
	j.rev.Chosen = choose(j.rev.All, j.rev.Filter)
	if len(j.rev.Chosen) == 0 && len(j.rev.All) > 0 {
		return nil, errors.New("--include and --exclude leave none of the revision's files")
	}
	if j.targets, err = j.folder.Plan(ctx, j.rev); err != nil {
		return nil, err
	}
	err = j.makeFiles(ctx)
	for i, f := range j.files {
		j.targets[i].InPlace = f.InPlace.Load()
	}
	if err != nil {
		return nil, err
	}
	j.keepRecipes()
	return j.folder.Publish(ctx, j.rev, j.targets)
}

// makeFiles leaves each target checked, and either staged or in place.
func (j *job) makeFiles(ctx context.Context) error {
	var inParts, tiny, twins []int // a twin has the same bytes as an earlier target
	first := map[string]*assemble.File{}
	for i, t := range j.targets {
		f := &assemble.File{Name: t.Path, SHA256: t.SHA256, Size: t.Size, Final: t.Final, Staged: t.Staged}
		f.InPlace.Store(t.InPlace)
		j.files = append(j.files, f)
		j.progress.Total.Add(t.Size)
		switch {
		case first[t.SHA256] != nil:
			twins = append(twins, i)
		case recipe.MayLack(t.Path, t.Size):
			tiny, first[t.SHA256] = append(tiny, i), f
		default:
			inParts, first[t.SHA256] = append(inParts, i), f
		}
	}
	set, err := j.planParts(ctx, inParts)
	if err != nil {
		return err
	}
	spare, err := j.folder.CheckRoom(j.rev, j.targets, set.Offered())
	if err != nil {
		return err
	}
	if err := j.makeWhole(ctx, tiny, func(ctx context.Context, e hubapi.File) (io.ReadCloser, error) {
		content, err := j.Hub.ReadFile(ctx, j.rev.Commit, e)
		return io.NopCloser(bytes.NewReader(content)), err
	}); err != nil {
		return err
	}
	if err := j.fill(ctx, set, spare); err != nil {
		return err
	}
	return j.makeWhole(ctx, twins, func(_ context.Context, e hubapi.File) (io.ReadCloser, error) { return first[e.SHA256].Open() })
}

// makeWhole makes files that need no recipe.
func (j *job) makeWhole(ctx context.Context, indexes []int, source func(context.Context, hubapi.File) (io.ReadCloser, error)) error {
	const atOnce = 16
	return parallel.For(ctx, len(indexes), atOnce, func(ctx context.Context, n int) error {
		e := j.targets[indexes[n]].File
		needed, err := j.files[indexes[n]].Whole(ctx, func() (io.ReadCloser, error) { return source(ctx, e) })
		j.progress.Done.Add(e.Size)
		if !needed {
			j.local.Add(e.Size)
		}
		return err
	})
}

// planParts works out what must be fetched of the files that have recipes, and what can be copied.
func (j *job) planParts(ctx context.Context, indexes []int) (*assemble.Set, error) {
	files, sums := make([]*assemble.File, len(indexes)), make([]folder.Base, len(indexes))
	for n, i := range indexes {
		files[n], sums[n] = j.files[i], folder.Base{ETag: j.files[i].SHA256, Size: j.files[i].Size}
	}
	recipes, err := j.askHub(ctx, recipe.Request{}, sums)
	if err != nil {
		return nil, err
	}
	for n, i := range indexes {
		j.recipes[j.targets[i].ETag()] = recipes[n]
	}
	set, err := assemble.New(ctx, j.Hub, files, recipes, &j.progress.Done)
	if err != nil {
		return nil, err
	}
	return set, j.offerBases(ctx, set)
}

// fill fetches and copies the set's parts. spare is the room on the disk that the files leave.
func (j *job) fill(ctx context.Context, set *assemble.Set, spare int64) error {
	var fetcher parts.Fetcher = parts.HubOnly{}
	if j.Fetcher != nil {
		fetcher = j.Fetcher(j.rev.Commit)
	}
	received, err := set.Fill(ctx, j.withPatches(set, fetcher, spare))
	j.peers = received.Peers
	j.local.Add(set.Local())
	return err
}
