package pull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

// attempt is the state of one try at pulling one commit.
type attempt struct {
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

// tryOnce makes one attempt. before is what Hub.Received returned when the pull began.
func (p *Puller) tryOnce(ctx context.Context, before int64) (out Result, err error) {
	a := &attempt{Puller: p, rev: folder.Revision{Name: p.Revision, Filter: newFilter(p.Include, p.Exclude)}, recipes: map[string]recipe.Recipe{}}
	if a.folder, err = p.destination(); err != nil {
		return out, err
	}
	defer a.folder.Close()
	if err := a.folder.Lock(ctx, func() { p.Say("Waiting for another pull into the same folder.") }); err != nil {
		return out, err
	}
	if p.Watch != nil {
		defer p.Watch(&a.progress)()
	}
	// The revision is resolved again under the lock. Otherwise a pull that had waited could replace the commit that
	// another pull has just put here with an older one.
	if a.rev.Commit, err = a.commit(ctx); err != nil {
		return out, err
	}
	p.reporter.begin(a.rev.Commit, &a.progress, before)
	published, err := a.run(ctx)
	out = Result{Commit: a.rev.Commit, Bytes: Bytes{Peers: a.peers, Local: a.local.Load()}}
	if assemble.DiskFull(err) {
		a.folder.RecordFullDisk(a.rev, a.targets)
		return out, fmt.Errorf("the disk is too full for this revision, so what was fetched of it has been removed: %w", err)
	} else if err != nil {
		return out, err
	}
	if published.SetAside != "" {
		p.Say(fmt.Sprintf("Some files had been changed here. They have been replaced, and what they held is in %q.", published.SetAside))
	}
	p.published.Release()
	p.published = published
	out.Path = published.Dir
	return out, nil
}

func (a *attempt) run(ctx context.Context) (_ *folder.Published, err error) {
	if a.rev.All, err = a.Hub.FilesWithSHA256(ctx, a.rev.Commit); err != nil {
		return nil, err
	}
	a.rev.Chosen = choose(a.rev.All, a.rev.Filter)
	if len(a.rev.Chosen) == 0 && len(a.rev.All) > 0 {
		return nil, errors.New("--include and --exclude leave none of the revision's files")
	}
	if a.targets, err = a.folder.Plan(ctx, a.rev); err != nil {
		return nil, err
	}
	err = a.makeFiles(ctx)
	for i, f := range a.files {
		a.targets[i].InPlace = f.InPlace.Load()
	}
	if err != nil {
		return nil, err
	}
	a.saveRecipes()
	return a.folder.Publish(ctx, a.rev, a.targets)
}

// makeFiles makes sure that each target exists with the right SHA-256, either at its staged path or at its final one.
func (a *attempt) makeFiles(ctx context.Context) error {
	// Each target is made in one of three ways: from the parts in its recipe, by one request if it is too small to have
	// a recipe, or as a copy of an earlier target with the same SHA-256.
	var inParts, tiny, duplicates []int
	first := map[string]*assemble.File{}
	for i, t := range a.targets {
		f := &assemble.File{Name: t.Path, SHA256: t.SHA256, Size: t.Size, Final: t.Final, Staged: t.Staged}
		f.InPlace.Store(t.InPlace)
		a.files = append(a.files, f)
		a.progress.Total.Add(t.Size)
		switch {
		case first[t.SHA256] != nil:
			duplicates = append(duplicates, i)
		case recipe.MayLack(t.Path, t.Size):
			tiny = append(tiny, i)
			first[t.SHA256] = f
		default:
			inParts = append(inParts, i)
			first[t.SHA256] = f
		}
	}
	set, err := a.planParts(ctx, inParts)
	if err != nil {
		return err
	}
	spare, err := a.folder.CheckRoom(a.rev, a.targets, set.Offered())
	if err != nil {
		return err
	}
	if err := a.makeWhole(ctx, tiny, func(ctx context.Context, e hubapi.File) (io.ReadCloser, error) {
		content, err := a.Hub.ReadFile(ctx, a.rev.Commit, e)
		return io.NopCloser(bytes.NewReader(content)), err
	}); err != nil {
		return err
	}
	if err := a.fill(ctx, set, spare); err != nil {
		return err
	}
	return a.makeWhole(ctx, duplicates, func(_ context.Context, e hubapi.File) (io.ReadCloser, error) { return first[e.SHA256].Open() })
}

// makeWhole makes the targets with these indexes from whole contents, which source gives.
func (a *attempt) makeWhole(ctx context.Context, indexes []int, source func(context.Context, hubapi.File) (io.ReadCloser, error)) error {
	const atOnce = 16
	return parallel.For(ctx, len(indexes), atOnce, func(ctx context.Context, n int) error {
		e := a.targets[indexes[n]].File
		needed, err := a.files[indexes[n]].EnsureWhole(ctx, func() (io.ReadCloser, error) { return source(ctx, e) })
		a.progress.Done.Add(e.Size)
		if !needed {
			a.local.Add(e.Size)
		}
		return err
	})
}

// planParts fetches the recipes of the targets with these indexes. It returns the set of their parts, which knows what
// local files can supply.
func (a *attempt) planParts(ctx context.Context, indexes []int) (*assemble.Set, error) {
	files, sums := make([]*assemble.File, len(indexes)), make([]folder.Base, len(indexes))
	for n, i := range indexes {
		files[n] = a.files[i]
		sums[n] = folder.Base{ETag: a.files[i].SHA256, Size: a.files[i].Size}
	}
	recipes, err := a.fetchRecipes(ctx, recipe.Request{}, sums)
	if err != nil {
		return nil, err
	}
	for n, i := range indexes {
		a.recipes[a.targets[i].ETag()] = recipes[n]
	}
	set, err := assemble.New(ctx, a.Hub, files, recipes, &a.progress.Done)
	if err != nil {
		return nil, err
	}
	return set, a.offerBases(ctx, set)
}

// fill fetches and copies the set's parts. spare is how many bytes of the disk will still be free afterwards.
func (a *attempt) fill(ctx context.Context, set *assemble.Set, spare int64) error {
	var fetcher parts.Fetcher = parts.HubOnly{}
	if a.Fetcher != nil {
		fetcher = a.Fetcher(a.rev.Commit)
	}
	received, err := set.Fill(ctx, a.withPatches(set, fetcher, spare))
	a.peers = received.Peers
	a.local.Add(set.Local())
	return err
}
