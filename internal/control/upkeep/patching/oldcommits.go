package patching

// This file reads from the catalog what there is to recode in one earlier commit.

import (
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// ancestorsSearched bounds the search for the previous version. Retention may have taken all the versions in between.
const ancestorsSearched = 1024

// A nextVersion finds a repository's first version after the one with a Seq, and describes its bundles as stepsToRecode does.
// ready is also false if there is no such version.
type nextVersion func(v *catalog.View, seq uint64) (next uint64, steps []leaderapi.OldCommit, ready bool)

// lastVersion is the Seq of a repository's newest version.
func lastVersion(v *catalog.View, repo repos.Repo) uint64 {
	if repo.Type == repos.Bucket {
		return buckets.LastBatch(v, repo.ID)
	}
	return repo.Commits
}

// versionsOf reads a bucket at once, and any other repository as its commits are asked for.
func versionsOf(v *catalog.View, id catalog.RepoID) nextVersion {
	if repo, _ := repos.ByID(v, id); repo.Type == repos.Bucket {
		return readBucket(v, id).after
	}
	return func(v *catalog.View, seq uint64) (_ uint64, steps []leaderapi.OldCommit, ready bool) {
		c, ready := revisions.CommitAfter(v, id, seq)
		if ready {
			steps, ready = stepsToRecode(v, id, c.Author, addedWeights(v, id, c.ID))
		}
		previous := sync.OnceValue(func() gitobj.Oid { return previousVersion(v, id, c) })
		for i := range steps {
			steps[i].Previous = previous()
		}
		return c.Seq, steps, ready
	}
}

// stepsToRecode describes the bundles of a version's new weights that might be stored as patches, or as other patches than they
// are. It has an entry for each training step that has any. ready is false if some of them should be looked at later.
func stepsToRecode(v *catalog.View, repo catalog.RepoID, author string, weights []trees.TreeEntry) (steps []leaderapi.OldCommit, ready bool) {
	var before []trees.TreeEntry
	for _, added := range bySteps(weights) {
		old, ready := stepToRecode(v, repo, author, added)
		if !ready {
			return nil, false
		} else if len(old.Bundles) > 0 {
			old.User, old.StepBefore = senderOf(v, repo, old.Bundles), before
			steps = append(steps, old)
		}
		before = added
	}
	return steps, true
}

// bySteps groups files by the training steps in their paths, in order. A squash puts many into one commit, and so does an
// upload of a whole run's folder.
func bySteps(added []trees.TreeEntry) (groups [][]trees.TreeEntry) {
	steps := map[string][]int{}
	for _, e := range added {
		steps[e.Name], _ = checkpoint.SplitStep(e.Name)
	}
	slices.SortStableFunc(added, func(a, b trees.TreeEntry) int { return slices.Compare(steps[a.Name], steps[b.Name]) })
	for i, e := range added {
		if i == 0 || !slices.Equal(steps[e.Name], steps[added[i-1].Name]) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], e)
	}
	return groups
}

func stepToRecode(v *catalog.View, repo catalog.RepoID, author string, added []trees.TreeEntry) (old leaderapi.OldCommit, ready bool) {
	old.Repo = repo
	chosen := map[xet.Hash]bool{}
	for _, e := range added {
		if info, _ := files.Committed(v, repo, e.SHA256); info.NewBytes == 0 {
			continue // it is a copy
		}
		hashes := files.BundlesOf(v, repo, e.SHA256)
		for _, hash := range hashes {
			b := storage.BundleByHash(v, hash)
			if chosen[hash] || !b.MayBePatched() || b.Standing() <= storage.Lost || b.Carriers != nil && !storage.IsStranded(v, hash) || !isOwn(v, repo, author, b) {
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
	return old, true
}

// senderOf returns a writer of the repository who has sent all the bundles, or zero.
func senderOf(v *catalog.View, repo catalog.RepoID, hashes []xet.Hash) catalog.UserID {
	senders := func(hash xet.Hash) []catalog.UserID {
		return storage.SendersOf(v, storage.CurrentGeneration(v, hash).Ref.Gen)
	}
	for _, id := range senders(hashes[0]) {
		if _, err := repos.OpenAnyAs(v, id, repo, accounts.Write); err == nil &&
			!slices.ContainsFunc(hashes, func(hash xet.Hash) bool { return !slices.Contains(senders(hash), id) }) {
			return id
		}
	}
	return 0
}

// isOwn reports whether only the commit's author and the repository's writers have sent a bundle. Nobody may have
// another's bundle recoded by committing a file that has it.
func isOwn(v *catalog.View, repo catalog.RepoID, author string, b storage.Bundle) bool {
	return !slices.ContainsFunc(storage.SendersOf(v, b.Ref.Gen), func(id catalog.UserID) bool {
		sender := accounts.ByID(v, id)
		_, mayNotWrite := repos.OpenAnyAs(v, sender.ID, repo, accounts.Write)
		return (author == "" || sender.Name != author) && mayNotWrite != nil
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
