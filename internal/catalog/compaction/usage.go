package compaction

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// mostRuns is how many runs may be in memory at once. That comes to 256 MB or, if it is more, to 24 bytes for each bundle,
// which is a third of what the leader's index of shards takes. If there are more runs, the catalog is read several times, each
// time for one window of bundles. The limit grows with the catalog because otherwise the number of windows would, and the time
// would grow with the square of its size.
func mostRuns(m *catalog.Meta) int { return max(1<<24, int(m.Bundles+m.Patched)*3/2) }

// run is chunks [from, to) of a bundle, which some recorded file or patch has.
type run struct {
	bundle   uint64 // the start of its hash; a collision only keeps more chunks
	from, to uint16
	holder   uint32
}

func shortHash(hash xet.Hash) uint64 { return catalog.Key(hash[:]).U64At(0) }

// window has the runs of every bundle whose short hash is in [first, last].
type window struct {
	first, last uint64
	runs        []run
	latest      []uint32 // by a hash of bundle and holder, where in runs the last such run may be
}

func (w *window) covers(bundle uint64) bool { return w.first <= bundle && bundle <= w.last }

// part is some chunks of a bundle, and a number for who has them.
type part struct {
	bundle xet.Hash
	chunks bundle.ChunkSet
	holder uint32
}

// yieldParts yields a file's part of each of its bundles, and reports whether to go on.
func yieldParts(recipe files.Recipe, holder uint32, yield func(part) bool) bool {
	for i, chunks := range recipe.Chunks() {
		if !yield(part{recipe.Bundles[i], chunks, holder}) {
			return false
		}
	}
	return true
}

// These are the holders that a plan tells apart.
const (
	staying          uint32 = iota // a wanted file, or the patch of a wanted bundle
	leaving                        // a file or patch that is recorded, and not wanted
	purgedFile                     // a leaving file that a user has purged
	patchToReplace                 // the patch of a wanted bundle that is to be compacted, or must leave a base
	baseOfWanted                   // a wanted bundle that leans on the chunks
	baseOfUnwanted                 // any other bundle that does
	retiredOfPatched               // nobody: they are the retired chunks of a patched bundle
)

// usage says which of a bundle's chunks are used in each way.
type usage struct {
	wanted   bundle.ChunkSet // are to stay
	live     bundle.ChunkSet // are needed to read some wanted file, though some may be on their way out
	recorded bundle.ChunkSet // must not be dropped, since some file or patch has them
	leanedOn bundle.ChunkSet // are the base of some patch
	purged   bundle.ChunkSet
}

func usageOf(runs []run) (u usage) {
	for _, r := range runs {
		if r.holder == retiredOfPatched {
			continue
		}
		from, to := int(r.from), int(r.to)
		u.recorded.Add(from, to)
		switch r.holder {
		case staying:
			u.wanted.Add(from, to)
		case purgedFile:
			u.purged.Add(from, to)
		case baseOfWanted, baseOfUnwanted:
			u.leanedOn.Add(from, to)
		}
		if r.holder == staying || r.holder == patchToReplace || r.holder == baseOfWanted {
			u.live.Add(from, to)
		}
	}
	return u
}

// eachPartlyUsed visits each generation that plannedFor yields, if it has a chunk which is not wanted.
// The argument most bounds the runs that are in memory at once.
func eachPartlyUsed(ctx context.Context, v *catalog.View, inUse storage.PatchedInUse, most int, visit func(bundle.Ref, usage)) error {
	generations := plannedFor(v, inUse)
	parts := func(yield func(part) bool) {
		for recipe, wanted := range files.Recorded(v) {
			holder := leaving
			if wanted {
				holder = staying
			}
			if !yieldParts(recipe, holder, yield) {
				return
			}
		}
		patchParts(v, inUse)(yield)
	}
	if m := v.Meta(); 2*int64(len(inUse.Wanted)) < m.Patched {
		parts = onlyOf(generations, int(m.Bundles)+len(inUse.Wanted), parts)
	}
	return eachGeneration(ctx, generations, most, parts, func(ref bundle.Ref, runs []run) {
		if len(runs) == 0 || runs[0].holder != staying || runs[0].from > 0 || int(runs[0].to) < ref.Chunks() || mayBeMarked(runs) {
			visit(ref, usageOf(runs))
		}
	})
}

// plannedFor yields the current generations, less the patched ones that cleanup deletes whole. Those have no bytes of
// their own and carry nothing, so there is nothing to plan for them.
func plannedFor(v *catalog.View, inUse storage.PatchedInUse) iter.Seq[bundle.Ref] {
	return func(yield func(bundle.Ref) bool) {
		for _, gen := range inUse.Wanted {
			if !yield(storage.PatchedByID(v, gen).Ref) {
				return
			}
		}
		storage.CurrentRefs(v)(yield)
	}
}

// onlyOf yields every part of the generations' bundles, and about a sixteenth of the others. n is about how many generations there are.
func onlyOf(generations iter.Seq[bundle.Ref], n int, parts iter.Seq[part]) iter.Seq[part] {
	bits := make([]uint16, n+1)
	bitOf := func(hash xet.Hash) (*uint16, uint16) {
		id := shortHash(hash)
		return &bits[id/16%uint64(len(bits))], 1 << (id % 16)
	}
	for ref := range generations {
		word, bit := bitOf(ref.Hash)
		*word |= bit
	}
	return func(yield func(part) bool) {
		for p := range parts {
			if word, bit := bitOf(p.bundle); *word&bit != 0 && !yield(p) {
				return
			}
		}
	}
}

// mayBeMarked reports whether a bundle's sorted runs are those of a base, or of a patched bundle with retired chunks. These are visited
// even if they are wanted whole, since an undo leaves chunks forsaken or retired, and either keeps a pack from being compacted.
func mayBeMarked(runs []run) bool { return runs[len(runs)-1].holder >= baseOfWanted }

// eachGeneration visits each of the generations with the runs of its bundle, sorted by
// holder and then by position. It may read the parts several times.
func eachGeneration(ctx context.Context, generations iter.Seq[bundle.Ref], most int, parts iter.Seq[part], visit func(bundle.Ref, []run)) error {
	for w := (window{}); ; w.first = w.last + 1 {
		if err := w.fill(ctx, parts, most); err != nil {
			return err
		}
		for ref := range generations {
			id := shortHash(ref.Hash)
			if !w.covers(id) {
				continue
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			visit(ref, w.runsOf(id))
		}
		if w.last == math.MaxUint64 {
			return nil
		}
	}
}

// fill reads every part, and makes the window as wide as its memory allows.
func (w *window) fill(ctx context.Context, parts iter.Seq[part], most int) error {
	w.last, w.runs = math.MaxUint64, w.runs[:0]
	for p := range parts {
		if err := ctx.Err(); err != nil {
			return err
		}
		r := run{bundle: shortHash(p.bundle), holder: p.holder}
		if !w.covers(r.bundle) {
			continue
		}
		for from, to := range p.chunks.Runs() {
			r.from, r.to = uint16(from), uint16(to)
			w.add(r)
		}
		if len(w.runs) >= most {
			w.shrinkTo(most * 3 / 4)
		}
	}
	w.merge()
	return nil
}

// add joins a run to the last of its bundle and holder, if that is still known and touches it. All of a base's dependants,
// or all the patches in a pack, then mostly take one run.
func (w *window) add(r run) {
	const mostKnown = 1 << 21
	if len(w.latest) <= min(len(w.runs), mostKnown/8) {
		w.latest = make([]uint32, 8*len(w.runs)+1)
	}
	at := &w.latest[(r.bundle+uint64(r.holder))%uint64(len(w.latest))]
	if int(*at) < len(w.runs) {
		if last := &w.runs[*at]; last.bundle == r.bundle && last.holder == r.holder && r.from <= last.to && last.from <= r.to {
			last.from, last.to = min(last.from, r.from), max(last.to, r.to)
			return
		}
	}
	*at, w.runs = uint32(len(w.runs)), append(w.runs, r)
}

// shrinkTo merges the runs. If more than n remain, it narrows the window to about n, and leaves the rest to a later one.
func (w *window) shrinkTo(n int) {
	w.merge()
	if len(w.runs) > n {
		for w.last = w.runs[n].bundle; n < len(w.runs) && w.runs[n].bundle == w.last; {
			n++
		}
		w.runs = w.runs[:n]
	}
}

// merge sorts the runs, and joins those that touch.
func (w *window) merge() {
	slices.SortFunc(w.runs, func(a, b run) int {
		if a.bundle != b.bundle {
			return cmp.Compare(a.bundle, b.bundle)
		}
		return cmp.Or(cmp.Compare(a.holder, b.holder), cmp.Compare(a.from, b.from))
	})
	out := w.runs[:0]
	for _, r := range w.runs {
		if n := len(out) - 1; n >= 0 && out[n].bundle == r.bundle && out[n].holder == r.holder && r.from <= out[n].to {
			out[n].to = max(out[n].to, r.to)
		} else {
			out = append(out, r)
		}
	}
	w.runs = out
}

func (w *window) runsOf(bundle uint64) []run {
	from, _ := slices.BinarySearchFunc(w.runs, bundle, func(r run, id uint64) int { return cmp.Compare(r.bundle, id) })
	to := from
	for to < len(w.runs) && w.runs[to].bundle == bundle {
		to++
	}
	return w.runs[from:to]
}
