package patching

// This file reads from the catalog what there is to recode in one earlier commit.

import (
	"errors"
	"slices"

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
	"granary/internal/format/xet"
)

// ancestorsSearched bounds the search for the previous version. Retention may have taken all the versions in between.
const ancestorsSearched = 1024

// leastPatched is the size of the smallest file that may be weights. Whether it resembles another is for its bytes to show.
const leastPatched = 256 << 10

// version is a commit, or a bucket's batch.
type version struct {
	repo    catalog.RepoID
	seq     uint64
	added   []trees.TreeEntry // its new weights, named by their paths
	commit  revisions.Commit  // zero in a bucket
	earlier []trees.TreeEntry // a bucket's weights from before, the newest first
}

// A nextVersion finds a repository's first version after the one with a Seq.
type nextVersion func(v *catalog.View, seq uint64) (_ version, exists bool)

// lastVersion is the Seq of a repository's newest version.
func lastVersion(v *catalog.View, repo repos.Repo) uint64 {
	if repo.Type == repos.Bucket {
		return buckets.LastBatch(v, repo.ID)
	}
	return repo.Commits
}

func versionsOf(v *catalog.View, id catalog.RepoID) nextVersion {
	if repo, _ := repos.ByID(v, id); repo.Type == repos.Bucket {
		return (&bucketHistory{repo: id}).after
	}
	return func(v *catalog.View, seq uint64) (version, bool) {
		c, exists := revisions.CommitAfter(v, id, seq)
		return version{repo: id, seq: c.Seq, added: addedWeights(v, id, c.ID), commit: c}, exists
	}
}

// errNotPlaced means that a version should be looked at again later.
var errNotPlaced = errors.New("a bundle is not on the hosts yet")

// eachStep describes the bundles of the new weights that might be stored as patches, or as other patches than they are. It calls recode
// for each training step that has any. A version may have thousands of steps that each name thousands of files and bundles, so it
// describes a step only when the one before is done.
func (ver version) eachStep(read func(func(*catalog.View)) error, recode func(leaderapi.OldCommit) error) error {
	var before []trees.TreeEntry
	var previous *gitobj.Oid
	seen := map[catalog.SHA256]bool{}
	for _, added := range bySteps(ver.added) {
		var old leaderapi.OldCommit
		isPlaced := false
		fresh := slices.DeleteFunc(slices.Clone(added), func(e trees.TreeEntry) bool { return seen[e.SHA256] })
		err := read(func(v *catalog.View) {
			if old, isPlaced = stepToRecode(v, ver.repo, ver.commit.Author, fresh); !isPlaced || len(old.Bundles) == 0 {
				return
			}
			if previous == nil {
				previous = new(previousVersion(v, ver.repo, ver.commit))
			}
			old.User, old.StepBefore, old.Previous = senderOf(v, ver.repo, old.Bundles), slices.Concat(before, ver.earlier), *previous
		})
		switch {
		case err != nil:
		case !isPlaced:
			err = errNotPlaced
		case len(old.Bundles) > 0:
			err = recode(old)
		}
		if err != nil {
			return err
		}
		for _, e := range added {
			seen[e.SHA256] = true
		}
		before = added
	}
	return nil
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

func stepToRecode(v *catalog.View, repo catalog.RepoID, author string, added []trees.TreeEntry) (old leaderapi.OldCommit, isPlaced bool) {
	old.Repo = repo
	chosen := map[xet.Hash]bool{}
	for _, e := range added {
		if files.HasOriginalElsewhere(v, repo, e.SHA256) {
			continue // it is recoded there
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
		if c.New.Kind.InBundles() && c.New.Size >= leastPatched && files.IsCommitted(v, repo, c.New.SHA256) {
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
