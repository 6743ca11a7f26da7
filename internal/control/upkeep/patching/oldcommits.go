package patching

// This file reads from the catalog what there is to recode in one earlier commit.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/gitobj"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// ancestorsSearched bounds the search for the previous version. Retention may have taken all the versions in between.
const ancestorsSearched = 1024

// toRecode describes the bundles of a commit that might be stored as patches, or as other patches than they are.
// ready is false if some of them should be looked at later.
func toRecode(v *catalog.View, repo catalog.RepoID, c revisions.Commit) (old leaderapi.OldCommit, ready bool) {
	old.Repo = repo
	chosen := map[xet.Hash]bool{}
	for _, e := range addedWeights(v, repo, c.ID) {
		if info, _ := files.Committed(v, repo, e.SHA256); info.NewBytes == 0 {
			continue // it is a copy
		}
		hashes := files.BundlesOf(v, repo, e.SHA256)
		for _, hash := range hashes {
			b := storage.BundleByHash(v, hash)
			if chosen[hash] || !b.MayBePatched() || b.Standing() <= storage.Lost || b.Carriers != nil && !storage.IsStranded(v, hash) || !isOwn(v, repo, c, b) {
				continue
			}
			if !b.Placed {
				return old, false
			}
			chosen[hash], old.Bundles = true, append(old.Bundles, hash)
		}
		if slices.ContainsFunc(hashes, func(hash xet.Hash) bool { return chosen[hash] }) {
			old.Added = append(old.Added, e)
		}
	}
	if len(old.Bundles) > 0 {
		old.Previous = previousVersion(v, repo, c)
	}
	return old, true
}

// isOwn reports whether only the commit's author and the repository's writers have sent a bundle. Nobody may have
// another's bundle recoded by committing a file that has it.
func isOwn(v *catalog.View, repo catalog.RepoID, c revisions.Commit, b storage.Bundle) bool {
	return !slices.ContainsFunc(storage.SendersOf(v, b.Ref.Gen), func(id catalog.UserID) bool {
		sender := accounts.ByID(v, id)
		_, mayNotWrite := repos.OpenAs(v, sender.ID, repo, accounts.Write)
		return sender.Name != c.Author && mayNotWrite != nil
	})
}

// addedWeights lists the files of weights that a commit has added and the repository still has, named by their paths.
func addedWeights(v *catalog.View, repo catalog.RepoID, commit gitobj.Oid) (added []trees.TreeEntry) {
	changes, _ := browsing.Diff{Repo: repo, Commit: commit}.Run(v) // a commit that is gone has added nothing
	for _, c := range changes {
		if c.New.Kind.InBundles() && patch.HoldsTensors(c.Path) && files.IsCommitted(v, repo, c.New.SHA256) {
			c.New.Name = c.Path
			added = append(added, c.New)
		}
	}
	return added
}

// previousVersion is the nearest ancestor of c that has addedWeights, or zero.
func previousVersion(v *catalog.View, repo catalog.RepoID, c revisions.Commit) gitobj.Oid {
	for range ancestorsSearched {
		parent, exists := revisions.CommitByID(v, repo, c.Parent)
		if !exists || len(addedWeights(v, repo, parent.ID)) > 0 {
			return parent.ID
		}
		c = parent
	}
	return gitobj.Oid{}
}
