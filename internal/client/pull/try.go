package pull

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/format/progress"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

// pullTry is the state of one try at pulling one commit.
type pullTry struct {
	*Puller
	job        job
	head       progress.Head // as the job has resolved it
	folder     folder.Folder
	rev        folder.Revision
	targets    []folder.Target
	files      []*assemble.File         // one for each target
	recipes    map[string]recipe.Recipe // by SHA-256
	chunked    []folder.Base            // the local files that were cut into chunks
	lookups    lookups
	checkGuess func() error // see begin
	times      *timeline
	parts      *servedParts
	wasPatched bool  // by the trainer's own patches
	hasAdopted bool  // some files count on early pieces
	early      int64 // as in Bytes
	progress   Progress
	peers      atomic.Int64
	local      atomic.Int64
}

// errMadeRoom ends a try that has removed old snapshots from a full disk. It may have meant to copy from them.
var errMadeRoom = errors.New("room has been made")

// errHeldUp ends a try that has prepared its commit, and may not switch to it yet. The try returns what it has checked all the same.
var errHeldUp = errors.New("the last reload is still running")

// tryOnce tries the pull once. before is what Hub.Received returned when the pull began.
func (p *Puller) tryOnce(ctx context.Context, j job, before int64, times *timeline) (out Result, _ *checkedRevision, err error) {
	try := &pullTry{Puller: p, job: j, times: times, rev: folder.Revision{Name: p.Revision, Dataset: p.Hub.Type == "dataset", Filter: newFilter(p.Include, p.Exclude)}, recipes: map[string]recipe.Recipe{}}
	try.rev.Hashed, try.rev.Retires, try.rev.Seat, try.rev.HasHad = &p.hashed, j.follows, p.seat, p.Hub.HasHad
	p.spools.CloseIdle()
	ctx, cancel := context.WithCancel(ctx) // This ends the requests whose answers turn out not to be needed.
	defer cancel()
	if j.follows || p.Keep > 0 {
		id := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", p.Revision, p.Include, p.Exclude))
		try.rev.Follower = fmt.Sprintf("%x", id[:8])
	}
	if try.folder, err = p.destination(lookedUp{p.Hub, &try.lookups}); err != nil {
		return out, nil, err
	}
	defer try.folder.Close()
	if err := try.folder.Lock(ctx, p.Say); err != nil {
		return out, nil, err
	}
	if p.Watch != nil {
		defer p.Watch(&try.progress)()
	}
	if err := try.begin(ctx, cancel); err != nil {
		return out, nil, err
	}
	if p.attempt != nil && j.nearlyDone != nil { // The files may need nothing but the listing.
		j.nearlyDone()
	}
	try.rev.Commit, try.rev.Prepared = try.head.Commit, try.head.Prepared
	j.reporter.begin(try.head, &try.progress, before)
	p.shelf.Begin(try.rev.Commit, &try.progress.Done)
	published, err := try.run(ctx)
	if err := try.checkGuess(); err != nil {
		return out, nil, err
	}
	out = Result{Commit: try.rev.Commit, Bytes: Bytes{Peers: try.peers.Load(), Local: try.local.Load(), Early: try.early}}
	if lacking := folder.Shortfall(err); lacking > 0 && try.makeRoom(ctx, lacking) {
		return out, nil, errors.Join(errMadeRoom, err)
	} else if assemble.DiskFull(err) {
		try.folder.RecordFullDisk(try.rev, try.targets)
		return out, nil, fmt.Errorf("the disk is too full for this revision, so what was fetched of it has been removed: %w", err)
	} else if err != nil {
		return out, nil, err
	}
	try.shelve()
	try.folder.Trim(ctx, try.rev, p.Keep)
	out.Path, try.rev.Checked = published.Dir, published
	repoID, _ := try.lookups.repoID() // A failure would have ended the try.
	done := &checkedRevision{try.rev, try.head, repoID, try.parts}
	p.remember(try.job, done)
	if try.job.prepares && !j.prepares {
		return out, done, errHeldUp
	}
	times.reach(&times.Switched)
	if j.follows && !j.prepares {
		try.orderSpares()
		p.followed.Store(&done.Revision)
		p.expectSteps(try.wasPatched)
	}
	return out, done, nil
}

// makeRoom reports whether another try may find more room. A switch, which may be a rollback, matters more than a preparation.
func (try *pullTry) makeRoom(ctx context.Context, bytes int64) bool {
	return assemble.LetGo() || try.spares.GiveUp() || try.spools.GiveUp() || try.earlySpools.GiveUp() || try.folder.MakeRoom(ctx, try.rev, bytes, false) ||
		try.job.giveUpPrepared != nil && try.job.giveUpPrepared() || try.folder.MakeRoom(ctx, try.rev, bytes, true)
}

func (try *pullTry) run(ctx context.Context) (_ *folder.Published, err error) {
	if known := try.recall(try.rev.Commit); known != nil {
		try.rev.All, try.rev.Checked, try.parts = known.All, known.Checked, known.parts
	} else if try.rev.All, err = try.lookups.files(); err != nil {
		return nil, err
	}
	try.times.reach(&try.times.Listed)
	try.rev.Chosen = choose(try.rev.All, try.rev.Filter)
	if len(try.rev.Chosen) == 0 && len(try.rev.All) > 0 && try.memory == nil {
		return nil, errors.New("--include and --exclude leave none of the revision's files")
	}
	if try.rev.Line, err = try.lookups.line(); err != nil {
		return nil, err
	}
	if try.targets, err = try.folder.Plan(ctx, try.rev); err != nil {
		return nil, err
	}
	if err := try.ensureFiles(ctx); err != nil {
		return nil, err
	}
	try.times.reach(&try.times.Checked)
	if err := try.checkGuess(); err != nil {
		return nil, err
	}
	try.job.prepares = try.job.prepares || try.memory == nil && try.job.earlier.holdsUp(try.head)
	if try.job.prepares {
		return try.folder.Prepare(ctx, try.rev, try.targets)
	}
	if try.job.beforeSwitch != nil {
		// A local folder hashes the files that it deletes. That takes long, so it must come before the last look at the hub.
		if try.LocalDir != "" && try.rev.Checked == nil {
			if try.rev.Checked, err = try.folder.Prepare(ctx, try.rev, try.targets); err != nil {
				return nil, err
			}
		}
		if err := try.job.beforeSwitch(ctx, try.head); err != nil {
			return nil, err
		}
		try.times.reach(&try.times.Confirmed)
	}
	return try.folder.Publish(ctx, try.rev, try.targets)
}

// ensureFiles fetches and checks the targets, unless all of them are still as this process has checked them before.
func (try *pullTry) ensureFiles(ctx context.Context) error {
	if try.rev.Checked.Covers(try.targets) && try.areUndamaged(ctx) {
		for _, t := range try.targets {
			try.local.Add(t.Size)
		}
		try.progress.Total.Store(try.local.Load())
		try.progress.Done.Store(try.local.Load())
		return nil
	}
	try.rev.Checked = nil
	if err := try.checkWhole(ctx); err != nil {
		return err
	}
	err := try.makeFiles(ctx)
	for i, f := range try.files {
		try.targets[i].InPlace = f.InPlace.Load()
	}
	if err != nil {
		return err
	}
	try.saveRecipes()
	return try.checkWhole(ctx)
}

// areUndamaged reads the targets again, since damage on a disk changes neither a file's size nor its time.
func (try *pullTry) areUndamaged(ctx context.Context) bool {
	return parallel.For(ctx, len(try.targets), runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
		t := try.targets[i]
		f, err := t.Open()
		if err != nil {
			return err
		}
		defer f.Close()
		if !try.hashed.Unchanged(f, t.SHA256) {
			return errors.New("it may be damaged")
		}
		return nil
	}) == nil
}

// makeFiles makes sure that each target exists with the right SHA-256, either at its draft path or at its final one.
func (try *pullTry) makeFiles(ctx context.Context) error {
	// Each target is made in one of three ways: from patches or the parts in its recipe, by one request if it is too small
	// to have a recipe, or as a copy of an earlier target with the same SHA-256.
	var inParts []*assemble.File
	var tiny, duplicates []int
	first := map[string]*assemble.File{}
	for i, t := range try.targets {
		f := &assemble.File{Name: t.Path, SHA256: t.SHA256, Size: t.Size, Final: t.Final, Root: t.Root, Draft: t.Draft, Hashed: &try.hashed}
		f.InPlace.Store(t.InPlace)
		try.files = append(try.files, f)
		try.progress.Total.Add(t.Size)
		switch {
		case first[t.SHA256] != nil:
			duplicates = append(duplicates, i)
		case recipe.MayLack(t.Path, t.Size):
			tiny = append(tiny, i)
			first[t.SHA256] = f
		default:
			inParts = append(inParts, f)
			first[t.SHA256] = f
		}
	}
	readSmall := sync.OnceValue(func() func(context.Context, hubapi.File) ([]byte, error) {
		return try.Hub.SmallFiles(ctx, try.rev.Commit)
	})
	if slices.ContainsFunc(tiny, func(i int) bool { return !try.targets[i].InPlace }) {
		readSmall() // Planning can take minutes, and the pass must come before a squash.
	}
	both, bothCtx := errgroup.WithContext(ctx)
	hasRoom := make(chan struct{})
	both.Go(func() error {
		return try.makeLarge(bothCtx, inParts, func() {
			try.times.reach(&try.times.Planned)
			close(hasRoom)
		})
	})
	both.Go(func() error {
		select {
		case <-hasRoom:
		case <-bothCtx.Done():
			return context.Cause(bothCtx)
		}
		return try.makeWhole(bothCtx, tiny, func(ctx context.Context, e hubapi.File) (io.ReadCloser, error) {
			content, err := readSmall()(ctx, e)
			return io.NopCloser(bytes.NewReader(content)), err
		})
	})
	if err := both.Wait(); err != nil {
		return err
	}
	return try.makeWhole(ctx, duplicates, func(_ context.Context, e hubapi.File) (io.ReadCloser, error) { return first[e.SHA256].Open() })
}

// makeWhole makes the targets with these indexes from whole contents, which source gives.
func (try *pullTry) makeWhole(ctx context.Context, indexes []int, source func(context.Context, hubapi.File) (io.ReadCloser, error)) error {
	const atOnce = 16
	return parallel.For(ctx, len(indexes), atOnce, func(ctx context.Context, n int) error {
		e := try.targets[indexes[n]].File
		needed, err := try.files[indexes[n]].EnsureWhole(ctx, func() (io.ReadCloser, error) { return source(ctx, e) })
		try.progress.Done.Add(e.Size)
		if !needed {
			try.local.Add(e.Size)
		}
		return err
	})
}
