package recode

import (
	"context"
	"maps"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// Leaning is how a bundle's patch leans on plain bundles.
type Leaning struct {
	Plan  patch.Plan
	Needs []pack.Base

	bases    map[xet.Hash]storage.Bundle
	previous map[xet.Hash]*pack.Index // of the previous version's bundles that are patched
	through  []uint64                 // the generations of those
	matched  int                      // how many of the bundle's bytes the previous version has a match for
}

// Lean turns a plan that compares a bundle with the previous version into one that a patch may have. Where that version is
// patched, the new plan names its bases. It leaves out the bases that can carry no more patches.
func (c *Coder) Lean(ctx context.Context, src pack.Source, plan patch.Plan) (l Leaning, _ error) {
	l.matched = bytesWithBase(plan)
	previous, err := c.lookUpNamed(ctx, plan)
	if err != nil {
		return l, err
	}
	l.previous = map[xet.Hash]*pack.Index{}
	inner := map[string]patch.Plan{}
	for hash, b := range previous {
		if b.Carriers != nil {
			index, err := c.bundles.Index(ctx, b.Ref)
			if err != nil {
				return l, err
			}
			l.previous[hash], inner[hash.String()] = index, index.Plan
			l.through = append(l.through, b.Ref.Gen)
		}
	}
	plan = plan.Through(inner)
	if l.bases, err = c.lookUpNamed(ctx, plan); err != nil {
		return l, err
	}
	needs, err := pack.BasesOf(src, plan)
	closed := map[string]patch.Plan{}
	for _, need := range needs {
		if l.bases[need.Hash].MayCarry(need.Chunks) {
			l.Needs = append(l.Needs, need)
		} else {
			closed[need.Hash.String()] = nil
		}
	}
	l.Plan = plan.Through(closed)
	return l, err
}

func (c *Coder) lookUpNamed(ctx context.Context, plan patch.Plan) (map[xet.Hash]storage.Bundle, error) {
	return lookUp(ctx, c.cluster, slices.Collect(maps.Keys(leaderapi.BundlePlan{Plan: plan}.Named())))
}

func bytesWithBase(plan patch.Plan) (n int) {
	for _, s := range plan {
		if s.Base != "" {
			n += s.Len
		}
	}
	return n
}

// isAllowedBy reports whether the leader knew of every base when it checked what the plan's user may read.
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
// That is so once the patch costs more than the mean version has since the last base, that base included.
func (l Leaning) NeedsNewBase(m *pack.Member) bool {
	var mean, wear, chunks float64
	for _, need := range l.Needs {
		base, n := l.bases[need.Hash], float64(need.Chunks.Len())
		mean += n * base.MeanCost()
		wear += n * float64(base.Base.Stored) / float64(base.Ref.Len())
		chunks += n
	}
	return float64(m.Len())/float64(m.Ref(0).BodyLen) > mean/chunks || wear/chunks > wornOut
}
