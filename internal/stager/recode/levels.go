package recode

// This file decides whether a version leans on a patched one, or on the plain bases. journal/second-level.md and journal/chains.md have the figures.
//
// A pushed version is stored as it came, on the previous one, so a run's versions form chains. A chain ends after a few steps, since a
// reader applies all of its patches. Its last version is then coded again between steps, or else the next one as it comes. So is every one that was not pushed as a patch.
//
// Those versions form groups. The first of each leans on the plain bases, and is the intermediate on which the others lean.
// Their patches grow as training moves on. Once one has cost more than the group's mean version, the next begins a new group.

import (
	"slices"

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

// A chain's depth when it ends is equally likely to be any of these. So a part of each step's bundles is coded again, and of none all.
const shortestChain, longestChain = 5, pack.MaxDepth

// level is a patched bundle that the previous version is or leans on.
type level struct {
	index *pack.Index
	// lastCost is what the patches from it to the previous version have cost together.
	lastCost float64
}

// descend visits the intermediates of x at every depth, given what the patches above x have cost.
func descend(src pack.Source, x *pack.Index, above float64, visit func(xet.Hash, level)) error {
	intermediates, err := x.Intermediates(src)
	for hash, inner := range intermediates {
		if err == nil {
			visit(hash, level{inner, above + x.Cost()})
			err = descend(src, inner, above+x.Cost(), visit)
		}
	}
	return err
}

// extendsChain reports whether a version is to lean on a previous one that has an intermediate itself.
func extendsChain(src pack.Source, hash xet.Hash, previous *pack.Index, c storage.Candidate) bool {
	depth, aboveFirst := previous.Depth(), 0.0
	if depth == 1 || endsChain(hash, depth) || c.Site != storedSite(previous.Site()) || c.Bases > mostBasesOfIntermediate {
		return false
	}
	err := descend(src, previous, 0, func(_ xet.Hash, l level) { aboveFirst = max(aboveFirst, l.lastCost) })
	return err == nil && aboveFirst <= cheapIntermediate
}

// endsChain draws by the bundle's hash, so that every stager decides alike.
func endsChain(hash xet.Hash, depth int) bool {
	return depth >= longestChain || depth >= shortestChain && int(hash[0])%(longestChain-depth+1) == 0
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

// toFirstLevel replaces each deeper patch that a plan names with what it leans on. It also returns the patched bundles that the
// plan may then name.
func toFirstLevel(src pack.Source, plan patch.Plan, previous map[xet.Hash]*pack.Index) (patch.Plan, map[xet.Hash]level, error) {
	first := map[xet.Hash]level{}
	var byDepth [pack.MaxDepth + 1]map[string]patch.Plan
	note := func(hash xet.Hash, l level) {
		if depth := l.index.Depth(); depth == 1 && l.lastCost >= first[hash].lastCost {
			first[hash] = l
		} else if depth > 1 && byDepth[depth] == nil {
			byDepth[depth] = map[string]patch.Plan{hash.String(): l.index.Plan}
		} else if depth > 1 {
			byDepth[depth][hash.String()] = l.index.Plan
		}
	}
	for hash, x := range previous {
		note(hash, level{index: x})
		if err := descend(src, x, 0, note); err != nil {
			return nil, nil, err
		}
	}
	for _, plans := range slices.Backward(byDepth[2:]) {
		plan = plan.Through(plans)
	}
	return plan, first, nil
}

func storedSite(s pack.Site) storage.Site {
	return storage.Site{Pack: s.Pack, Place: storage.Place(s.Place)}
}
