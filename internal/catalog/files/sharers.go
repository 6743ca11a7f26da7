package files

// This file says which repositories have the same files or bundles. It is for the leader's background work, and checks no access.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// ReposUsing returns the repositories that have a committed file in any of the bundles. Unless there are no bundles it reads every
// recipe, so v must have no budget.
func ReposUsing(v *catalog.View, bundles []xet.Hash) map[catalog.RepoID]bool {
	if len(bundles) == 0 {
		return nil
	}
	sought, found := map[xet.Hash]bool{}, map[catalog.RepoID]bool{}
	for _, hash := range bundles {
		sought[hash] = true
	}
	for k, recipe := range recipes.Scan(v, nil, nil) {
		if slices.ContainsFunc(recipe.Bundles, func(hash xet.Hash) bool { return sought[hash] }) && !idleFiles.Has(v, k) {
			repo, _ := splitFileKey(k)
			found[repo] = true
		}
	}
	return found
}

// HasOriginalElsewhere reports whether a repository's file is a copy of one that another repository still has committed.
// Once only copies are left, the one in the oldest repository counts as the original.
func HasOriginalElsewhere(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) bool {
	if own, _ := Committed(v, repo, sum); own.NewBytes > 0 {
		return false
	}
	for k := range atMost(maxReposSearched, filesBySHA.Scan(v, sum[:], nil)) {
		other := catalog.RepoID(k.U64At(32))
		if info, isCommitted := Committed(v, other, sum); isCommitted && (other < repo || info.NewBytes > 0) {
			return true
		}
	}
	return false
}
