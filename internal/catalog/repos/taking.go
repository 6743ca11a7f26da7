package repos

// This file charges an owner for what its writers take from an outsider's pull request without merging it.
//
// A commit takes the files that it names. A ref takes the whole of each pull request in its history, as a merge would.

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// A namedFile is a file in bundles that a commit names.
type namedFile struct {
	sum   catalog.SHA256
	size  int64
	isNew bool // the repository did not count it before
}

// broughtKey is for the row of proposals that holds the number of the pull request that brought a file.
func broughtKey(repo catalog.RepoID, sum catalog.SHA256) catalog.Key {
	return catalog.IDKey(repo).Str("f").Bytes(sum[:])
}

func noteBrought(tx *catalog.Tx, repo catalog.RepoID, pull int, named []namedFile) {
	for _, f := range named {
		if f.isNew {
			proposals.Put(tx, broughtKey(repo, f.sum), int64(pull))
		}
	}
}

func forgetBrought(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	if k := broughtKey(repo, sum); tx.Version() >= catalog.V3 && proposals.Has(tx.View, k) {
		proposals.Delete(tx, k)
	}
}

// takeFiles takes the files of a writer's commit to ref out of other pull requests' counts, and returns their size.
func takeFiles(tx *catalog.Tx, repo catalog.RepoID, ref string, named []namedFile) (taken int64) {
	if proposedIn(tx.View, repo) == 0 {
		return 0
	}
	for _, f := range named {
		pull, brought := proposals.Get(tx.View, broughtKey(repo, f.sum))
		if !brought || int(pull) == pullNumber(ref) {
			continue
		}
		forgetBrought(tx, repo, f.sum)
		if f.isNew {
			continue // the pull request's copy was purged
		}
		d, _ := discussionByNum(tx.View, repo, int(pull))
		author, _ := accounts.ByName(tx.View, d.Author)
		k := proposalKey(author.ID, repo, d.Num)
		left, _ := proposals.Get(tx.View, k)
		addBytes(tx, k, -min(f.size, left))
		taken += min(f.size, left)
	}
	return taken
}

// acceptHistory accepts the pull requests in which a commit and its ancestors were made, for a writer's ref that is to hold them.
func acceptHistory(tx *catalog.Tx, repo Repo, c Commit) error {
	for c.Pull != 0 && proposedIn(tx.View, repo.ID) != 0 {
		d, err := discussionByNum(tx.View, repo.ID, c.Pull)
		base, _ := commitByID(tx.View, repo.ID, d.Base)
		if err != nil || base.Seq >= c.Seq || c.Time.Before(d.Created.Truncate(time.Second)) {
			break // it was made in a pull request of the repository that this one was copied from
		}
		if err := acceptProposal(tx, repo, d); err != nil {
			return err
		}
		c = base
	}
	return nil
}
