// Package compaction decides which chunks to take out of bundles that files still use in part. From the same count of used
// chunks, it also estimates how many bytes a deletion would free (see Freeable).
//
// A compacted bundle keeps its hash and its chunks' numbers, so no file's terms change. It gets a new generation,
// with a new key, that lacks the dead chunks. The catalog counts no references to chunks. Instead each cleanup
// pass reads one snapshot of it, on the leader and outside the log, and compaction takes two passes as deletion does:
//
//  1. A pass retires the chunks that no file wants (storage.RetireChunks).
//  2. A later pass finds the retired chunks that no recorded file has. That decision is a storage.Compaction. By then the
//     clients that sent the bundle have been made to forget it.
//  3. A stager writes the bundle without them, reads all 30 shards back, and swaps it in (storage.RecordCompaction).
//     A few may stay unread if their hosts refuse the old shards too.
//
// # Why it is safe
//
// The invariant is that the current generation of a bundle has every chunk that any recorded file has in it,
// whether that file is committed, prepared, only uploaded, or purged and not yet forgotten. Two kinds of command could break it.
//
// Recording a file cannot. RecordFiles refuses a file that names a dropped chunk, and every other
// command that records a file copies a recipe that is recorded already.
//
// Nor can the swap. In the plan's snapshot its chunks were retired, and no recorded file had any of them. The
// first file to have one afterwards cannot be a copy, so it comes through RecordFiles, which in the same command
// takes that chunk out of the retired ones. Only RetireChunks puts chunks in, and it changes the retirement's ID.
// So if the ID is the same and the chunks are all still retired, no file has had one since. The swap is refused otherwise.
// It is also refused after a storage.Gap, since the snapshot may then be of commands that were lost.
//
// None of this rests on a clock, on which chunks were retired, or on the snapshot being recent. The grace
// only spares uploads in progress.
//
// # What follows from the other rules
//
//   - Until the swap the new shards belong to an open attempt. A crash at any step leaves only strays.
//   - The old generation is superseded, like one that an upload replaces. It is repaired, and stays until no kept backup
//     names it and the grace has passed. A download that outlasts it goes on by chunk numbers in the new one.
//   - An upload of the whole bundle replaces a compacted generation, and ends any retirement.
//   - A file whose term list lies in bundles has its chunks in Recipe.Listed. Until that is filled in, it has them all.
//
// # Patched bundles
//
// A patched bundle counts as a recorded file that has chunks of its carriers, and storage.RecordPack keeps those just as RecordFiles
// does. So the proof covers it. Compacting a patched bundle makes it plain, and may drop no chunk at all: see bases.go.
//
// Whatever is to be restorable must therefore keep its file's record, or else come back through RecordFiles.
package compaction

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const (
	// A bundle is rewritten once that would free this share of its chunks, so the stored bytes settle within
	// 1.25 times the live ones.
	worthwhile = 0.2
	// After this many grace periods a bundle is rewritten however little that frees, so that purged bytes are
	// gone within a known time.
	overdueGraces = 2
	// mostPerPass bounds each of a Plan's lists. It is 32 TB of full bundles.
	mostPerPass = 1 << 19
)

// Due is a compaction that should run now.
type Due struct {
	storage.Compaction
	Ref     bundle.Ref // of the generation to replace
	Yield   float64    // the share of its chunks that go
	Overdue bool
	Mends   bool // it only saves a patched bundle whose intermediate was lost, which then stays plain
}

// Plan is what one cleanup pass should do.
type Plan struct {
	Retire []storage.Unwanted
	Due    []Due // the overdue first, and then by yield
	// Forsaken has the changes to the bases that only patches want. Rebase has the patched bundles that should be recoded
	// against other bases, before they are due to be made plain.
	Forsaken []storage.ForsakenBase
	Rebase   []xet.Hash
	// Forget has the users who may remember a bundle that is due, or will be soon, each with the epoch that they must leave.
	Forget map[catalog.UserID]uint64
	// DeadBytes is the part of the bundles that no file wants. The catalog does not know
	// chunks' sizes, so each is taken to have the mean size of its bundle's.
	DeadBytes int64
}

// MakePlan decides what a cleanup pass retires and compacts. It reads every file's record and every generation,
// so v must be one snapshot, and have no budget.
func MakePlan(ctx context.Context, v *catalog.View, now time.Time, grace time.Duration) (Plan, error) {
	p := planner{Plan: Plan{Forget: map[catalog.UserID]uint64{}},
		v: v, now: now, grace: grace, gap: storage.LastGap(v).To, vacating: map[xet.Hash]vacating{}}
	inUse := storage.FindPatchedInUse(v)
	err := eachPartlyUsed(ctx, v, inUse, mostRuns(v.Meta()), p.planBundle)
	if err == nil {
		err = p.planDependants(ctx, inUse.Replaced)
	}
	p.keepBest()
	return p.Plan, err
}

// planner is a Plan that is being made.
type planner struct {
	Plan
	v        *catalog.View
	now      time.Time
	grace    time.Duration
	gap      uint64
	vacating map[xet.Hash]vacating
}

func (p *planner) planBundle(ref bundle.Ref, u usage) {
	state := storage.ChunksOf(p.v, ref.Hash)
	stored := bundle.Chunks(0, ref.Chunks()).Minus(state.Dropped)
	dead, retired := stored.Minus(u.wanted), state.Retired
	drop := retired.Chunks.Minus(u.recorded)
	var forsakenFor time.Duration
	if len(u.leanedOn)+len(drop) > 0 {
		forsakenFor = p.planBase(ref, dead, drop, u)
	}
	if patchOf(p.v, ref.Hash) == nil { // a patch is counted in its pack
		p.DeadBytes += int64(ref.BodyLen) * int64(stored.Minus(u.live).Len()) / int64(max(stored.Len(), 1))
	}
	if !storage.IsReferenced(p.v, ref.Hash) {
		return // cleanup deletes it whole
	}
	age := max(p.v.Age(retired.Since, p.now), forsakenFor)
	due := Due{Compaction: storage.Compaction{Hash: ref.Hash, Gen: ref.Gen, Drop: drop, Retirement: retired.ID, Gap: p.gap},
		Ref: ref, Yield: float64(drop.Len()) / float64(stored.Len()), Overdue: age >= overdueGraces*p.grace}
	// A carrier of which nothing is to stay is deleted whole too, once its dependants have gone. That takes up to two
	// graces, for which chunks that were retired earlier cannot wait.
	stays, wait := stored.Meets(u.wanted), p.grace
	if due.Yield < worthwhile || !stays {
		wait *= overdueGraces
	}
	if len(drop) > 0 && storage.IsTimeToForget(age, wait) {
		maps.Insert(p.Forget, storage.WhoRemembers(p.v, ref.Gen, p.now))
	}
	switch {
	case len(drop) > 0 && age >= wait:
		p.addDue(due)
	case stays && !bytes.Equal(dead, retired.Chunks) && len(p.Retire) < mostPerPass:
		p.Retire = append(p.Retire, storage.Unwanted{Hash: ref.Hash, Gen: ref.Gen, Chunks: dead})
	}
}

// patchOf is storage.PatchOf, and reads nothing in a hub that has no patches.
func patchOf(v *catalog.View, hash xet.Hash) *storage.Patch {
	if v.Meta().Patched == 0 {
		return nil
	}
	return storage.PatchOf(v, hash)
}

func (p *Plan) addDue(due Due) {
	p.Due = append(p.Due, due)
	if len(p.Due) == 2*mostPerPass {
		p.keepBest()
	}
}

func (p *Plan) keepBest() {
	rank := func(d Due) float64 {
		if d.Overdue {
			return 1 + d.Yield
		}
		return d.Yield
	}
	slices.SortFunc(p.Due, func(a, b Due) int { return cmp.Compare(rank(b), rank(a)) })
	p.Due = p.Due[:min(len(p.Due), mostPerPass)]
}
