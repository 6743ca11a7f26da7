package compaction

// This file decides when a base goes that only patches still want.
//
// Retention takes a run's oldest file first, which is the base of all the others. Starting a new base then would store a whole
// version every few pushes. Keeping the old one for ever would keep deleted bytes. So it goes in stages, which are timed
// from the pass that finds it forsaken:
//
//  1. After half a grace it is closed to new patches. Under retention, most of its dependants then expire by themselves.
//  2. After one grace, those that files still use are offered for recoding against another base.
//  3. After two graces, all that are left are made plain. Cleanup or compaction then takes the chunks, as it does any others.
//     One that cannot be read keeps its bases until its files are deleted or uploaded again. Nothing proves that it is lost for good:
//     a missing piece can turn up, and so can a host that was removed.
//
// A user's purge brings the first two stages at once, and the third with the next pass.
//
// The patch of an intermediate goes in the same way. It is wanted for as long as its own bundle is, and to the patches that lean on it,
// it is some chunks of a base that happens to be a pack.

import (
	"bytes"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// patchParts yields what patched bundles need of their carriers, their retired chunks, and what users have purged.
func patchParts(v *catalog.View, inUse storage.PatchedInUse) iter.Seq[part] {
	return func(yield func(part) bool) {
		if v.Meta().Patched == 0 {
			return
		}
		forsaken := forsakenChunks{}
		for g := range storage.PatchedGenerations(v) {
			var retired storage.Retirement
			if listed(inUse.PartlyRetired, g.Ref.Gen) {
				retired = storage.ChunksOf(v, g.Ref.Hash).Retired
			}
			ofBases, ofPack := baseOfUnwanted, leaving
			if listed(inUse.Wanted, g.Ref.Gen) {
				ofBases, ofPack = baseOfWanted, holderOfPatch(v, g, retired, forsaken)
			}
			if !yield(part{g.Patch.Pack().Hash, g.Patch.Pack().Chunks, ofPack}) || !yield(part{g.Ref.Hash, retired.Chunks, retiredOfPatched}) {
				return
			}
			for _, base := range g.Patch.Bases() {
				if !yield(part{base.Hash, base.Chunks, ofBases}) {
					return
				}
			}
		}
		byUser := func(repo catalog.RepoID, sum catalog.SHA256) bool { return largefiles.RemovalOf(v, repo, sum).By != "" }
		withItsPatches := func(p part) bool {
			return yield(p) && !slices.ContainsFunc(storage.SitesOf(v, p.bundle), func(s storage.Site) bool {
				return !yield(part{s.Pack, s.Chunks(), p.holder})
			})
		}
		for recipe := range files.GivenUp(v, byUser) {
			if !yieldParts(recipe, purgedFile, withItsPatches) {
				return
			}
		}
	}
}

// holderOfPatch says in which way a wanted patched generation has its pack's chunks.
//
// A patch has traces of its bundle's dead chunks, and of its forsaken bases. Its place in the pack is therefore retired along with
// those. If that began only once the patch had been replaced, the traces would stay for twice as long.
func holderOfPatch(v *catalog.View, g storage.Generation, retired storage.Retirement, forsaken forsakenChunks) uint32 {
	if retired.ID != 0 || slices.ContainsFunc(g.Patch.Bases(), func(base storage.Carrier) bool { return forsaken.of(v, base.Hash).Meets(base.Chunks) }) {
		return patchToReplace
	}
	return staying
}

// forsakenChunks remembers those of the bases that were last looked up. Many steps in a row lean on the same bases.
type forsakenChunks map[xet.Hash]bundle.ChunkSet

func (f forsakenChunks) of(v *catalog.View, base xet.Hash) bundle.ChunkSet {
	const mostRemembered = 1 << 19
	chunks, known := f[base]
	if !known {
		if len(f) == mostRemembered {
			clear(f)
		}
		chunks = storage.BaseOf(v, base).Forsaken.Chunks
		f[base] = chunks
	}
	return chunks
}

func listed(sorted []uint64, gen uint64) bool {
	_, found := slices.BinarySearch(sorted, gen)
	return found
}

// stage is what is to become of the patches that lean on forsaken chunks.
type stage uint8

const (
	leftAlone stage = iota
	recodeWanted
	plainWanted // the others are not worth it yet, since cleanup deletes them within a grace
	plainAll
)

// vacating is a base whose dependants must leave some of its chunks.
type vacating struct {
	chunks bundle.ChunkSet
	stage  stage
}

// planBase plans for the forsaken chunks of a bundle, whose dead chunks are given. It returns how long some of
// those that are to be dropped have been forsaken, or zero.
func (p *planner) planBase(ref bundle.Ref, dead, drop bundle.ChunkSet, u usage) (dropForsakenFor time.Duration) {
	was := storage.BaseOf(p.v, ref.Hash).Forsaken
	// Chunks stay forsaken after their last dependant has gone, so that compaction does not start to count anew.
	now := storage.ForsakenBase{Hash: ref.Hash, Chunks: dead.Minus(dead.Minus(u.leanedOn).Minus(was.Chunks))}
	var age time.Duration
	if len(was.Chunks) > 0 {
		age = p.v.Age(was.Since, p.now)
	}
	purged := now.Chunks.Meets(u.purged)
	now.Closed = len(now.Chunks) > 0 && (was.Closed || purged || age >= p.grace/2)
	now.Closing = now.Closed || len(now.Chunks) > 0 && age >= p.grace/3 // a daily pass sooner, so that no step waits for a new base
	if (now.Closed != was.Closed || now.Closing != was.Closing || !bytes.Equal(now.Chunks, was.Chunks)) && len(p.Forsaken) < mostPerPass {
		p.Forsaken = append(p.Forsaken, now)
	}

	reached := leftAlone
	switch {
	case was.Closed && age >= overdueGraces*p.grace:
		reached = plainAll
	case was.Closed && purged:
		reached = plainWanted
	case purged || age >= p.grace:
		reached = recodeWanted
	}
	if reached != leftAlone && now.Chunks.Meets(u.leanedOn) && len(p.vacating) < mostPerPass {
		p.vacating[ref.Hash] = vacating{now.Chunks, reached}
	}
	if !drop.Meets(was.Chunks) {
		return 0
	}
	return age
}

// WayBack is the compaction that only makes a patched generation plain.
func WayBack(patched bundle.Ref) Due {
	return Due{Compaction: storage.Compaction{Hash: patched.Hash, Gen: patched.Gen}, Ref: patched, Overdue: true}
}

// mends reports whether a patched generation is lost, and its intermediate has been uploaded again. Readers then take the intermediate's
// bytes from that upload, which nothing keeps for them. So the generation must be made plain.
func (p *planner) mends(intermediate xet.Hash, g storage.Generation) bool {
	return storage.Assess(p.v, g).Standing() == storage.Lost && storage.BundleByHash(p.v, intermediate).IsPlainAndReadable()
}

// planDependants finds the patched bundles that lean on the bases which planBase found to be vacated, and those that can be mended.
func (p *planner) planDependants(ctx context.Context, replaced map[xet.Hash][]storage.Intermediate) error {
	maps.DeleteFunc(replaced, func(pack xet.Hash, _ []storage.Intermediate) bool { return storage.BaseOf(p.v, pack).Dependants == 0 })
	if len(p.vacating)+len(replaced) == 0 {
		return nil
	}
	compacted := map[uint64]bool{} // which makes them plain too
	for _, d := range p.Due {
		compacted[d.Gen] = true
	}
	for g := range storage.PatchedGenerations(p.v) {
		if err := ctx.Err(); err != nil {
			return err
		}
		reached, mends := leftAlone, false
		for _, base := range g.Patch.Bases() {
			if going := p.vacating[base.Hash]; going.chunks.Meets(base.Chunks) {
				reached = max(reached, going.stage)
			}
			if slices.ContainsFunc(replaced[base.Hash], func(i storage.Intermediate) bool { return i.Site.Chunks().Meets(base.Chunks) && p.mends(i.Hash, g) }) {
				reached, mends = max(reached, plainWanted), true
			}
		}
		switch {
		case reached == leftAlone || compacted[g.Ref.Gen] || reached < plainAll && !storage.IsWanted(p.v, g.Ref.Hash):
		case reached >= plainWanted:
			due := WayBack(g.Ref)
			due.Mends = mends
			p.addDue(due)
		case len(p.Rebase) < mostPerPass:
			p.Rebase = append(p.Rebase, g.Ref.Hash)
		}
	}
	return nil
}
