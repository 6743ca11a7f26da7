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
func mostRuns(bundles int64) int { return max(1<<24, int(bundles)*3/2) }

// run is chunks [from, to) of a bundle, which some recorded file has.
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
}

func (w *window) covers(bundle uint64) bool { return w.first <= bundle && bundle <= w.last }

// labelledRecipes yields recipes, each with the number of its holder (see Freeable). It may be run several times.
type labelledRecipes = iter.Seq2[files.Recipe, uint32]

// eachPartlyUsed visits each current generation that has a chunk which no wanted file uses. It gives visit the chunks that
// wanted files use, and those that any recorded file uses. The argument most bounds the runs that are in memory at once.
func eachPartlyUsed(ctx context.Context, v *catalog.View, most int, visit func(ref bundle.Ref, wanted, recorded bundle.ChunkSet)) error {
	const staying, leaving = 0, 1
	recipes := func(yield func(files.Recipe, uint32) bool) {
		for recipe, wanted := range files.Recorded(v) {
			holder := uint32(leaving)
			if wanted {
				holder = staying
			}
			if !yield(recipe, holder) {
				return
			}
		}
	}
	return eachGeneration(ctx, storage.CurrentRefs(v), most, recipes, func(ref bundle.Ref, runs []run) {
		if len(runs) == 0 || runs[0].holder != staying || runs[0].from > 0 || int(runs[0].to) < ref.Chunks() {
			var wanted, recorded bundle.ChunkSet
			for _, r := range runs {
				recorded.Add(int(r.from), int(r.to))
				if r.holder == staying {
					wanted.Add(int(r.from), int(r.to))
				}
			}
			visit(ref, wanted, recorded)
		}
	})
}

// eachGeneration visits each of the generations with the runs that the recipes have of its bundle, sorted by
// holder and then by position.
func eachGeneration(ctx context.Context, generations iter.Seq[bundle.Ref], most int, recipes labelledRecipes, visit func(bundle.Ref, []run)) error {
	for w := (window{}); ; w.first = w.last + 1 {
		if err := w.fill(ctx, recipes, most); err != nil {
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

// fill reads every recipe, and makes the window as wide as its memory allows.
func (w *window) fill(ctx context.Context, recipes labelledRecipes, most int) error {
	w.last, w.runs = math.MaxUint64, w.runs[:0]
	for recipe, holder := range recipes {
		if err := ctx.Err(); err != nil {
			return err
		}
		for i, chunks := range recipe.Chunks() {
			r := run{bundle: shortHash(recipe.Bundles[i]), holder: holder}
			if !w.covers(r.bundle) {
				continue
			}
			for from, to := range chunks.Runs() {
				r.from, r.to = uint16(from), uint16(to)
				w.runs = append(w.runs, r)
			}
			if len(w.runs) >= most {
				w.shrinkTo(most * 3 / 4)
			}
		}
	}
	w.merge()
	return nil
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
