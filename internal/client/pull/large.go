package pull

// This file makes the files that have recipes. A step's weights need none: they come as the trainer's own patches.

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/patching"
	"granary/internal/format/pullpatch"
	"granary/internal/parallel"
	"granary/internal/sha256lanes"
)

// makeLarge makes and checks the files. It calls planned once it knows that the disk has room for all the targets.
func (try *pullTry) makeLarge(ctx context.Context, files []*assemble.File, planned func()) error {
	defer try.endAttempt()
	plans := try.askForPlans(ctx, files, try.lookups.preview().Plans, pullpatch.MostSteps)
	room := sync.OnceValues(func() (int64, error) {
		// A follower that has been cut off hears old news first, and must not spend its spares on that.
		if err := try.checkGuess(); err != nil {
			return 0, err
		}
		try.takeSpares(files)
		try.reuseMemory(ctx, files, plans)
		spare, err := try.folder.CheckRoom(try.rev, try.targets, 0)
		if err == nil {
			planned()
		}
		return spare, err
	})
	patched, chained := plans.AsPushed()
	if len(patched) == 0 || slices.ContainsFunc(patched, (*assemble.File).HasEarlierDraft) {
		try.endAttempt()
		try.takeSpares(files)
		try.reuseMemory(ctx, files, plans)
	} else if err := try.makeAsPushed(ctx, files, patched, plans, room); err == nil {
		try.wasPatched, try.parts = true, &servedParts{load: func(ctx context.Context) (*assemble.Set, error) { return try.partsForPeers(ctx, files) }}
		spare, _ := room()
		return try.mendPatched(ctx, patched, chained, spare)
	} else if _, refusal := room(); folder.Shortfall(refusal) == 0 { // If room is short, recipes may show that files can share blocks.
		return err
	}
	set, err := try.planParts(ctx, files, plans)
	if err != nil {
		return err
	}
	spare, err := try.folder.CheckRoom(try.rev, try.targets, set.Shareable())
	if err != nil {
		return err
	}
	planned()
	try.parts = &servedParts{}
	try.parts.set.Store(set)
	return try.fill(ctx, set, plans, spare)
}

func (try *pullTry) askForPlans(ctx context.Context, files []*assemble.File, unasked pullpatch.Unasked, steps int) *patching.Plans {
	localDir, _ := filepath.Abs(try.LocalDir) // If this could fail, the pull would have ended already.
	return patching.Ask(ctx, try.Hub, unasked, steps, files, try.bases, localDir)
}

// makeAsPushed applies the plans to the patched files, and meanwhile makes the others. Only those of them that have changed need
// their recipes.
func (try *pullTry) makeAsPushed(ctx context.Context, files, patched []*assemble.File, plans *patching.Plans, room func() (int64, error)) error {
	both, ctx := errgroup.WithContext(ctx)
	try.hasAdopted = try.attempt.Offer(plans, try.lookups.preview().Plans.Early)
	both.Go(func() error { return try.patchAfterEarly(ctx, patched, plans, room) })
	both.Go(func() error {
		if _, err := room(); err != nil {
			return err
		}
		others := slices.DeleteFunc(slices.Clone(files), func(f *assemble.File) bool { return slices.Contains(patched, f) })
		if err := parallel.For(ctx, len(others), sha256lanes.MostLanes, func(ctx context.Context, i int) error {
			err := others[i].CheckInPlace(ctx)
			if others[i].IsChecked() {
				try.progress.Done.Add(others[i].Size)
				try.local.Add(others[i].Size)
			}
			return err
		}); err != nil {
			return err
		}
		return try.makeFromParts(ctx, slices.DeleteFunc(others, (*assemble.File).IsChecked), &patching.Plans{}, 0)
	})
	return both.Wait()
}

// mendPatched makes those files in another way that the trainer's patches have failed to give. It keeps the parts that are right.
func (try *pullTry) mendPatched(ctx context.Context, patched []*assemble.File, chained bool, spare int64) error {
	wrong, plans := slices.DeleteFunc(patched, (*assemble.File).IsChecked), &patching.Plans{}
	for _, f := range wrong {
		f.ForgetPatches(&try.progress.Done)
	}
	if chained { // One step of several may have been at fault.
		plans = try.askForPlans(ctx, wrong, pullpatch.Unasked{}, 1)
	}
	return try.makeFromParts(ctx, wrong, plans, spare)
}

func (try *pullTry) makeFromParts(ctx context.Context, files []*assemble.File, plans *patching.Plans, spare int64) error {
	if len(files) == 0 {
		return nil
	}
	set, err := try.planParts(ctx, files, plans)
	if err != nil {
		return err
	}
	return try.fill(ctx, set, plans, spare)
}

// planParts fetches the files' recipes. It returns the set of their parts, which knows what local files can supply.
func (try *pullTry) planParts(ctx context.Context, files []*assemble.File, plans *patching.Plans) (*assemble.Set, error) {
	recipes, err := try.ownRecipes(ctx, files)
	if err != nil {
		return nil, err
	}
	for i, f := range files {
		try.recipes[f.SHA256] = recipes[i]
	}
	set, err := assemble.New(ctx, try.Hub, files, recipes, &try.progress.Done)
	if err != nil {
		return nil, err
	}
	return set, try.offerBases(ctx, set, plans)
}

// fill patches, fetches and copies the set's parts. spare is how many bytes of the disk will still be free afterwards.
func (try *pullTry) fill(ctx context.Context, set *assemble.Set, plans *patching.Plans, spare int64) error {
	defer func() { try.local.Add(set.Local()) }()
	if len(set.Wanted()) > 0 {
		if err := try.patch(ctx, set.Patching(), plans, func() (int64, error) { return spare, nil }); err != nil {
			return err
		}
	}
	received, err := set.Fill(ctx, try.fetcher())
	try.peers.Add(received.Peers)
	return err
}

func (try *pullTry) patch(ctx context.Context, into *assemble.Patching, plans *patching.Plans, room func() (int64, error)) error {
	f := &patching.Fetcher{Plans: plans, Next: try.fetcher(), Shared: try.Fetcher != nil && !try.job.filledTheDisk, Spools: &try.spools, Density: &try.density,
		Ready: room, Fetched: try.job.nearlyDone, Say: try.Say}
	received, err := f.Fetch(ctx, into)
	try.peers.Add(received.Peers)
	return err
}

func (try *pullTry) fetcher() parts.Fetcher {
	if try.Fetcher == nil {
		return timedFetcher{parts.HubOnly{}, try.times}
	}
	return timedFetcher{try.Fetcher(try.rev.Commit), try.times}
}

// servedParts is the parts of a revision's large files, as peers can fetch them.
type servedParts struct {
	set  atomic.Pointer[assemble.Set]
	load func(context.Context) (*assemble.Set, error) // makes the set, if the pull had no need of it
}

// partsForPeers is called after the try has succeeded.
func (try *pullTry) partsForPeers(ctx context.Context, files []*assemble.File) (*assemble.Set, error) {
	recipes, err := try.ownRecipes(ctx, files)
	if err != nil {
		return nil, err
	}
	return assemble.ForPeers(ctx, files, recipes)
}
