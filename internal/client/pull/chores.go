package pull

// This file has what a follower does between two steps, so that a step does not wait for it.

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/spare"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/linux"
)

// choresAfter is how long after a switch the cores are left to the model's server, and to peers that are still pulling.
const choresAfter = 500 * time.Millisecond

// startChores does nothing if they are running.
func (f *follower) startChores(ctx context.Context) {
	if f.endChores != nil {
		return
	}
	reload, held := f.reload, []*checkedRevision{f.live, f.prepared}
	f.spares.RoomIn = linux.RoomInMemory
	if f.memory == nil {
		f.spares.RoomOnDisk = linux.RoomOnDisk
	}
	f.endAttempt()
	mayPatchEarly := f.live != nil && !f.live.head.Tag
	f.endChores = inBackground(ctx, func(ctx context.Context) {
		var beside sync.WaitGroup
		defer beside.Wait()
		beside.Go(func() { f.readyParts(ctx, held) })
		beside.Go(func() { f.keepWarm(ctx) })
		for pause := choresAfter; clock.Sleep(ctx, pause) == nil; pause = checkEvery {
			f.clearRetired(ctx)
			f.spools.CloseIdle()
			if reload.isRunning() && f.memory == nil { // It may need the memory.
				continue
			}
			f.spares.Tend(ctx)
			if mayPatchEarly {
				stock := f.spares.Inventory()
				mayPatchEarly = false
				beside.Go(func() { f.patchEarly(ctx, stock) })
			}
		}
	})
}

// readyParts fetches the recipes that the pulls of these revisions did not need, and that serving their files to peers does.
func (f *follower) readyParts(ctx context.Context, held []*checkedRevision) {
	pause := clock.Doubling(checkEvery, 5*time.Minute)
	for _, c := range held {
		for failures := 0; f.Hold != nil && c != nil && c.parts.set.Load() == nil; failures++ {
			if clock.Sleep(ctx, choresAfter) != nil {
				return
			}
			if set, err := c.parts.load(ctx); err == nil {
				c.parts.set.Store(set)
			} else if !hubapi.Transient(err) || clock.Sleep(ctx, pause(failures+1)) != nil {
				break
			}
			select {
			case f.canServe <- struct{}{}:
			default:
			}
		}
	}
}

// expectSteps notes how many connections the pull that has just ended has used, if it was a step that another is likely to follow.
func (p *Puller) expectSteps(wasStep bool) {
	p.warm.connections, p.warm.until = min(p.Hub.TakeMostAtOnce(), parts.MostPatchesAtOnce), time.Time{}
	if wasStep {
		p.warm.until = time.Now().Add(spare.Life)
	}
}

// keepWarm keeps those connections open. Each would cost the next step two round trips, and the hub a handshake.
func (p *Puller) keepWarm(ctx context.Context) {
	for clock.Sleep(ctx, hubcall.WarmEvery) == nil && time.Now().Before(p.warm.until) {
		p.Hub.Warm(ctx, p.warm.connections)
	}
}

func (f *follower) stopChores() {
	if f.endChores != nil {
		f.endChores()
		f.endChores = nil
	}
}

// finishChores leaves nothing behind that only takes room.
func (f *follower) finishChores(ctx context.Context) {
	f.stopChores()
	f.endAttempt()
	f.spares.GiveUp()
	f.clearRetired(context.WithoutCancel(ctx))
}

func (f *follower) clearRetired(ctx context.Context) {
	if f.LocalDir != "" {
		folder.ClearRetired(ctx, f.LocalDir, &f.hashed, f.Say)
	}
}

// discardUnwanted deletes what the last job has fetched and not put in place, once the hub no longer asks for its commit.
func (f *follower) discardUnwanted(ctx context.Context, head progress.Head) {
	if f.drafted != "" && f.drafted != head.Commit && f.drafted != head.Prepared {
		f.tidy(ctx, folder.Folder.DiscardDrafts)
		f.drafted = ""
	}
}

// tidy removes something from the folder between two pulls. If it cannot lock the folder, the next pull does that.
func (p *Puller) tidy(ctx context.Context, remove func(folder.Folder)) {
	place, err := p.destination(nil)
	if err != nil {
		return
	}
	defer place.Close()
	if place.Lock(ctx, p.Say) == nil {
		remove(place)
	}
}

// takeSpares makes the spares into the drafts of those files that they fit.
func (try *pullTry) takeSpares(files []*assemble.File) {
	var drafts []spare.Draft
	var takers []*assemble.File
	for _, f := range files {
		if root, isFolder := f.Root.(*os.Root); isFolder && !f.InPlace.Load() && f.Size >= spare.MinSize {
			drafts, takers = append(drafts, spare.Draft{Name: f.Name, Size: f.Size, Root: root, Path: f.Draft}), append(takers, f)
		}
	}
	for i, given := range try.spares.Give(drafts) {
		takers[i].Spare = given
	}
	try.attempt.KeepTo(files)
}

// orderSpares says that the targets are live, and should have spares.
func (try *pullTry) orderSpares() {
	var live []spare.Original
	var draftsDir string
	for _, t := range try.targets {
		if t.Size >= spare.MinSize {
			live = append(live, spare.Original{Name: t.Path, SHA256: t.SHA256, Size: t.Size, Path: t.Final})
			draftsDir = filepath.Join(t.Root.Name(), filepath.Dir(t.Draft))
		}
	}
	try.spares.Follow(draftsDir, live)
}
