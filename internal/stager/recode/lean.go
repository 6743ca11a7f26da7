package recode

import (
	"context"
	"maps"
	"slices"
	"sync"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/parallel"
)

// Leaning is how a bundle's patch leans on other bundles.
type Leaning struct {
	Plan  patch.Plan  // it names plain bundles and intermediates
	Needs []pack.Base // the chunks of plain bundles that it takes to read those

	bases         map[xet.Hash]storage.Bundle // has the previous version and its carriers
	previous      map[xet.Hash]*pack.Index    // of the previous version's bundles that are patched
	intermediates map[xet.Hash]*pack.Index    // those that Plan names
	through       []*storage.Patch            // the catalog's records of those
	matched       int                         // how many of the bundle's bytes the previous version has a match for
}

// announce says that a bundle with this plan will soon be leaned. The question includes the intermediates of the previous
// version, if this stager has made it.
func (c *Coder) announce(plan patch.Plan) *question {
	var hashes []xet.Hash
	for hash := range (leaderapi.BundlePlan{Plan: plan}).Named() {
		intermediates, _ := c.intermediates.Get(hash)
		hashes = append(append(hashes, hash), intermediates...)
	}
	return c.lineages.announce(hashes)
}

// remember notes the intermediates of a new patch on which the next group may lean, for announce.
func (c *Coder) remember(src pack.Source, m *pack.Member) {
	var first []xet.Hash
	_ = descend(src, m.Index(), 0, func(hash xet.Hash, l level) { // the patch was made from them, so they are open
		if l.index.Depth() == 1 {
			first = append(first, hash)
		}
	})
	c.intermediates.Add(m.Ref(0).Hash, first)
}

// lean turns a plan that compares a bundle with the previous version into one that a patch may have. Where that version is
// patched, the new plan names an intermediate or else the plain bases. It leaves out the bases that can carry no more patches.
// With mayChain it may also name the previous version itself, however deep that is.
// The patch must be coded from src, which learns of the intermediates. lean fails with errNewBase if any patch would be dear to read.
func (c *Coder) lean(ctx context.Context, src *bundleread.Source, plan patch.Plan, announced *question, mayChain bool) (l Leaning, _ error) {
	l.matched = bytesWithBase(plan)
	lineage, err := announced.answer(ctx)
	if err != nil {
		return l, err
	} else if err := l.openPrevious(ctx, src, plan, lineage); err != nil {
		return l, err
	}
	if mayChain {
		if isChained, err := l.chain(src, plan, lineage); isChained || err != nil {
			return l, err
		}
	}
	err = l.choosePlan(src, plan, func(hashes []xet.Hash) (found []storage.Candidate, err error) {
		if slices.ContainsFunc(hashes, func(hash xet.Hash) bool { return lineage[hash].Hash != hash }) {
			lineage, err = c.lineages.announce(hashes).answer(ctx)
		}
		for _, hash := range hashes {
			found = append(found, lineage.Candidate(hash))
		}
		return found, err
	})
	return l, err
}

// leaningSource is a bundleread.Source.
type leaningSource interface {
	pack.Source
	LeanOn(intermediates map[xet.Hash]*pack.Index)
}

// chain gives l the plan as it is, if that extends the chain which ends in the previous version.
func (l *Leaning) chain(src leaningSource, onPrevious patch.Plan, lineage storage.Lineage) (bool, error) {
	for hash, x := range l.previous {
		if len(l.previous) > 1 || !extendsChain(src, hash, x, lineage.Candidate(hash)) {
			return false, nil
		}
		isDear, err := l.try(src, onPrevious, l.previous)
		return !isDear, err
	}
	return false, nil
}

// try gives l a plan, and reports whether that would be dear to read.
func (l *Leaning) try(src leaningSource, plan patch.Plan, intermediates map[xet.Hash]*pack.Index) (isDear bool, _ error) {
	src.LeanOn(intermediates)
	l.intermediates = intermediates
	if err := l.leaveOutClosed(src, plan); err != nil {
		return false, err
	}
	return pack.IsDear(src, l.Plan)
}

// choosePlan gives l the plan of chooseLevel, or the one on plain bases alone if only that is cheap to read.
func (l *Leaning) choosePlan(src leaningSource, onPrevious patch.Plan, ask candidates) error {
	for _, ask := range []candidates{ask, noCandidates} {
		plan, intermediates, err := chooseLevel(src, onPrevious, l.previous, ask)
		if err != nil {
			return err
		} else if isDear, err := l.try(src, plan, intermediates); !isDear {
			return err
		}
	}
	return errNewBase
}

// openPrevious takes from the lineage the bundles that a plan names and their carriers, and opens the indexes of the patched ones.
func (l *Leaning) openPrevious(ctx context.Context, src *bundleread.Source, plan patch.Plan, lineage storage.Lineage) error {
	l.bases, l.previous = map[xet.Hash]storage.Bundle{}, map[xet.Hash]*pack.Index{}
	learn := func(d storage.Described) {
		if d.Generation.Ref.Gen != 0 {
			l.bases[d.Hash] = d.Bundle
			src.Learn(d.Generation)
		}
	}
	var patched []storage.Generation
	for hash := range (leaderapi.BundlePlan{Plan: plan}).Named() {
		learn(lineage[hash])
		if g := lineage[hash].Generation; g.Patch != nil {
			patched, l.through = append(patched, g), append(l.through, g.Patch)
			for _, carrier := range g.Patch.Carriers {
				learn(lineage[carrier.Hash])
			}
		}
	}
	var mu sync.Mutex
	return parallel.For(ctx, len(patched), indexesAtOnce, func(_ context.Context, i int) error {
		own := src.Fork()
		defer own.Close()
		x, err := own.IndexOf(patched[i])
		mu.Lock()
		defer mu.Unlock()
		l.previous[patched[i].Ref.Hash] = x
		return err
	})
}

const indexesAtOnce = 8

// leaveOutClosed gives l the plan without the plain bases that can carry no more patches, and what that needs.
func (l *Leaning) leaveOutClosed(src pack.Source, plan patch.Plan) error {
	needs, err := pack.NeedsOf(src, plan)
	if err != nil {
		return err
	}
	closed := map[string]patch.Plan{}
	for _, need := range needs {
		if !l.bases[need.Hash].MayCarry(need.Chunks) {
			closed[need.Hash.String()] = nil
		}
	}
	l.Plan = plan.Through(closed)
	l.Needs, err = pack.NeedsOf(src, l.Plan)
	return err
}

func bytesWithBase(plan patch.Plan) (n int) {
	for _, s := range plan {
		if s.Base != "" {
			n += s.Len
		}
	}
	return n
}

// costOfDrift estimates how far the previous version is from what the new patch leans on, as a patch's size over its bundle's. That is
// at most the patches in between, together.
func (l Leaning) costOfDrift(src pack.Source) (most float64) {
	for hash, x := range l.previous {
		if l.intermediates[hash] != nil {
			continue
		}
		most = max(most, x.Cost())
		_ = descend(src, x, 0, func(hash xet.Hash, inner level) { // lean has opened them
			if l.intermediates[hash] == nil {
				most = max(most, inner.lastCost+inner.index.Cost())
			}
		})
	}
	return most
}

// weakCarriers returns those that the patch reads, and that could not have carried it when they were looked up.
func (l Leaning) weakCarriers() map[xet.Hash]storage.Bundle {
	weak := map[xet.Hash]storage.Bundle{}
	for _, need := range l.Needs {
		if b := l.bases[need.Hash]; b.Standing() < storage.ToKeepSent {
			weak[need.Hash] = b
		}
	}
	return weak
}

// isOutdated reports whether one of the patch's intermediates has been replaced or closed since it was looked up.
func (c *Coder) isOutdated(ctx context.Context, l Leaning) bool {
	if len(l.intermediates) == 0 {
		return false
	}
	hashes := slices.Collect(maps.Keys(l.intermediates))
	now, err := c.lineages.announce(hashes).answer(ctx)
	return err == nil && slices.ContainsFunc(hashes, func(hash xet.Hash) bool { return now.Candidate(hash).Site != storedSite(l.intermediates[hash].Site()) })
}

// isAllowedBy reports whether the leader knew of every carrier when it checked what the plan's user may read.
func (l Leaning) isAllowedBy(b leaderapi.BundlePlan) bool {
	named := b.Named()
	return !slices.ContainsFunc(l.Needs, func(need pack.Base) bool { return named[need.Hash] == 0 && b.Foreign[need.Hash] == 0 })
}

// HasLostMuch reports whether over a sixteenth of the bytes that the previous version matches have no base. Every later version
// would pay for those again.
func (l Leaning) HasLostMuch() bool { return bytesWithBase(l.Plan) < l.matched-l.matched/16 }

// wornOut is how many times its own size the patches on a base may take before it is replaced in any case. Patches that
// start large and hardly grow, as when a run takes small steps far from its base, never come to cost more than the mean.
const wornOut = 4

// NeedsNewBase reports whether later versions would gain more from having the bundle as their base than its patch saves now.
// That is so once the patch costs more than the mean version has since the last base, that base included. But a cheap
// patch can serve as an intermediate, and so does as much for them at a fraction of the price.
func (l Leaning) NeedsNewBase(m *pack.Member) bool {
	var mean, wear, chunks float64
	for _, need := range l.Needs {
		base, n := l.bases[need.Hash], float64(need.Chunks.Len())
		if base.Pack {
			continue
		}
		mean += n * base.MeanCost()
		wear += n * float64(base.Base.Stored) / float64(base.Ref.Len())
		chunks += n
	}
	return float64(m.Len())/float64(m.Ref(0).BodyLen) > max(mean/chunks, cheapIntermediate) || wear/chunks > wornOut
}
