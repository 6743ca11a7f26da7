package recode

// This file decides whether a version leans on a patched one, or on the plain bases. journal/second-level.md has the figures.
//
// A run's versions form groups. The first of each leans on the plain bases, and is the intermediate on which the others lean.
// Their patches grow as training moves on. Once one has cost more than the group's mean version, the next begins a new group.

import (
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

const (
	// These are patches' sizes over their bundles'. A cold read fetches the intermediate's patch too. So one that is not cheap serves only
	// while those on it cost under half as much, as when a run takes small steps far from its base. The first of them finds that out.
	cheapIntermediate, dearestIntermediate = 0.1, 1.0 / 3
	// mostBasesOfIntermediate keeps a patch within the catalog's limit on carriers.
	mostBasesOfIntermediate = (storage.MaxBases-pack.MaxBases)/storage.MaxIntermediates - 1
)

// firstLevel is a patch that leans only on plain bundles.
type firstLevel struct {
	index *pack.Index
	// lastCost is what the previous version's patch on it has cost, or zero if it is of the previous version itself.
	lastCost float64
}

// candidates is storage.Lineage.Candidate, for each hash in order.
type candidates func([]xet.Hash) ([]storage.Candidate, error)

func noCandidates([]xet.Hash) ([]storage.Candidate, error) { return nil, nil }

// chooseLevel rewrites a plan that names the previous version, whose patched bundles are given. The only patched bundles
// that the result names are the intermediates that it returns.
func chooseLevel(src pack.Source, plan patch.Plan, previous map[xet.Hash]*pack.Index, ask candidates) (patch.Plan, map[xet.Hash]*pack.Index, error) {
	plan, first, err := toFirstLevel(src, plan, previous)
	if err != nil {
		return nil, nil, err
	}
	// An intermediate brings all its carriers, so it must serve a good part of the bundle.
	var large []xet.Hash
	passedOver := map[string]patch.Plan{}
	named, matched := leaderapi.BundlePlan{Plan: plan}.Named(), bytesWithBase(plan)
	for hash, f := range first {
		passedOver[hash.String()] = f.index.Plan
		if named[hash] > matched/pack.MaxIntermediates {
			large = append(large, hash)
		}
	}
	var candidates []storage.Candidate
	if len(large) > 0 {
		candidates, err = ask(large)
	}
	chosen := map[xet.Hash]*pack.Index{}
	for i, c := range candidates {
		// If the bundle has another patch by now, nobody has checked that the user may read what that leans on.
		if f := first[large[i]]; c.Site == storedSite(f.index.Site()) && isWorthLeaningOn(c, f.lastCost) {
			chosen[large[i]] = f.index
			delete(passedOver, large[i].String())
		}
	}
	return plan.Through(passedOver), chosen, err
}

func isWorthLeaningOn(c storage.Candidate, lastCost float64) bool {
	isFair := c.Cost <= cheapIntermediate || c.Cost <= dearestIntermediate && lastCost < c.Cost/2
	return isFair && lastCost < c.MeanCost && c.Bases <= mostBasesOfIntermediate
}

// toFirstLevel replaces each patch of the second level that a plan names with what it leans on. It also returns the
// patched bundles that the plan may then name.
func toFirstLevel(src pack.Source, plan patch.Plan, previous map[xet.Hash]*pack.Index) (patch.Plan, map[xet.Hash]firstLevel, error) {
	first, deep := map[xet.Hash]firstLevel{}, map[string]patch.Plan{}
	for hash, x := range previous {
		for _, base := range x.Bases {
			if inner, err := x.Over(src).Index(base.Hash); err != nil {
				return nil, nil, err
			} else if inner != nil {
				first[base.Hash], deep[hash.String()] = firstLevel{inner, max(x.Cost(), first[base.Hash].lastCost)}, x.Plan
			}
		}
		if _, isDeep := deep[hash.String()]; !isDeep && first[hash].index == nil {
			first[hash] = firstLevel{index: x}
		}
	}
	return plan.Through(deep), first, nil
}

func storedSite(s pack.Site) storage.Site {
	return storage.Site{Pack: s.Pack, Place: storage.Place(s.Place)}
}
