package repos

// This file counts the bytes that outsiders, who may read a repository but not write to it, bring in pull requests.
//
// They are in Repo.Bytes like any others, but a quota leaves them out when it judges the owner's own changes, so
// no outsider can block those. An outsider's commit needs room with them counted. Merging makes them the owner's, as
// does taking them in another way (taking.go), and closing gives them up.
//
// The count is by pull request and not by file. It stays too high if a file is purged or squashed away. That favours
// the owner, by at most the quota, and ends with the pull request.

import (
	"slices"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// Repositories and accounts draw their ids from one counter, so they can share the table.
var proposals = catalog.NewTable[int64](0xd7).AddedIn(catalog.V3) // one of the keys below: bytes. See also broughtKey

// proposalKey is for one open pull request, proposedKey for all that a repository counts, and closedKey for the
// part of that which is closed and waits to be released.
func proposalKey(author catalog.UserID, repo catalog.RepoID, num int) catalog.Key {
	return catalog.IDKey(author).Bytes(discussionKey(repo, num))
}
func proposedKey(repo catalog.RepoID) catalog.Key { return catalog.IDKey(repo) }
func closedKey(repo catalog.RepoID) catalog.Key   { return catalog.IDKey(repo).Str("c") }

func addBytes(tx *catalog.Tx, k catalog.Key, bytes int64) {
	had, _ := proposals.Get(tx.View, k)
	if had+bytes != 0 {
		proposals.Put(tx, k, had+bytes)
	} else if had != 0 {
		proposals.Delete(tx, k)
	}
}

func takeBytes(tx *catalog.Tx, k catalog.Key) int64 {
	bytes, _ := proposals.Get(tx.View, k)
	addBytes(tx, k, -bytes)
	return bytes
}

// proposedIn is how many of a repository's bytes outsiders have proposed.
func proposedIn(v *catalog.View, repo catalog.RepoID) int64 {
	if v.Version() < catalog.V3 {
		return 0
	}
	bytes, _ := proposals.Get(v, proposedKey(repo))
	return bytes
}

// proposedBy is how many bytes a user has in open pull requests. A deleted repository's do not count.
func proposedBy(v *catalog.View, author catalog.UserID) (sum int64) {
	for k, bytes := range proposals.Scan(v, catalog.IDKey(author), nil) {
		if repoRows.Has(v, catalog.IDKey(k.U64At(8))) {
			sum += bytes
		}
	}
	return sum
}

func addProposed(tx *catalog.Tx, repo Repo, bytes int64) {
	if bytes != 0 {
		addBytes(tx, proposedKey(repo.ID), bytes)
		addToQuota(tx, repo.Owner, repo.ID, 0, bytes)
	}
}

// admitCommitted refuses the bytes that a commit to ref brings, unless there is room for them.
func admitCommitted(tx *catalog.Tx, repo Repo, user catalog.UserID, ref string, more int64, named []namedFile) error {
	if tx.Version() < catalog.V3 || pullNumber(ref) == 0 || mayWrite(tx.View, user, repo) {
		taken := takeFiles(tx, repo.ID, ref, named)
		err := checkQuota(tx.View, repo.Owner, more+taken)
		addProposed(tx, repo, -taken)
		return err
	}
	if more <= 0 {
		return nil
	}
	owners, _ := quotas.Get(tx.View, catalog.IDKey(repo.Owner))
	if owners.Limit != 0 && max(owners.Used, owners.Proposed)+more > owners.Limit {
		return catalog.Refuse(OverQuota, "%s's quota of %s has no room for %s more in pull requests: close some, or ask one of its members to",
			owners.Owner, humanize.Bytes(uint64(owners.Limit)), humanize.Bytes(uint64(more)))
	}
	author := accounts.Holder(tx.View, user)
	own, _ := quotas.Get(tx.View, catalog.IDKey(author))
	if own.Limit != 0 && proposedBy(tx.View, author)+more > own.Limit {
		return catalog.Refuse(OverQuota, "your open pull requests can hold only as much as your quota of %s, and have no room for %s more: close some",
			humanize.Bytes(uint64(own.Limit)), humanize.Bytes(uint64(more)))
	}
	addBytes(tx, proposalKey(author, repo.ID, pullNumber(ref)), more)
	addProposed(tx, repo, more)
	noteBrought(tx, repo.ID, pullNumber(ref), named)
	return nil
}

func mayWrite(v *catalog.View, user catalog.UserID, repo Repo) bool {
	return AccessOf(accounts.IdentityOf(v, user), repo) >= accounts.Write
}

// acceptProposal makes a pull request's bytes the owner's, if there is room.
func acceptProposal(tx *catalog.Tx, repo Repo, d Discussion) error {
	if tx.Version() < catalog.V3 {
		return nil
	}
	author, _ := accounts.ByName(tx.View, d.Author)
	bytes := takeBytes(tx, proposalKey(author.ID, repo.ID, d.Num))
	err := checkQuota(tx.View, repo.Owner, bytes)
	addProposed(tx, repo, -bytes)
	return err
}

// closeProposal gives up the commits of an outsider's pull request that is being closed, if they take any room. An admin can undo that.
func closeProposal(tx *catalog.Tx, repo Repo, user catalog.UserID, d Discussion) {
	author, _ := accounts.ByName(tx.View, d.Author)
	bytes := takeBytes(tx, proposalKey(author.ID, repo.ID, d.Num))
	addBytes(tx, closedKey(repo.ID), bytes)
	ref, _ := refs.Get(tx.View, refKey(repo.ID, PullRef(d.Num)))
	if bytes == 0 && (mayWrite(tx.View, author.ID, repo) || !bringsFiles(tx, repo.ID, ref, d)) {
		return
	}
	dropRef(tx, &repo, ref)
	putRepo(tx, repo)
	remember(tx, change{User: user, Action: "pull.close", Repo: repo.ID, Ref: ref, Purges: repo.Purges})
	if !isBeingUndone(tx.View, repo.ID) {
		reclaim(tx, repo.ID)
	}
}

// bringsFiles reports whether any commit of a pull request, or of one that it started from, has added a file that is kept
// in bundles. Those from before version 3 are in no count. A pull request that is too long to search is taken to have one.
func bringsFiles(tx *catalog.Tx, repo catalog.RepoID, ref Ref, d Discussion) bool {
	f := newForest(tx.View, repo)
	base, _ := commitByID(tx.View, repo, d.Base)
	for c, ok := commitByID(tx.View, repo, ref.Commit); ok && (c.Seq > base.Seq || c.Pull != 0); {
		var parent Commit
		parent, ok = commitByID(tx.View, repo, c.Parent)
		if tx.Spent() || slices.ContainsFunc(f.diff(nil, "", parent.Root, c.Root), func(d Difference) bool { return d.New.Kind.InBundles() }) {
			return true
		}
		c = parent
	}
	return false
}

// settleClosed ends the count of closed pull requests, once the repository has nothing left to release.
// Ending it sooner would let their bytes block the owner in between.
func settleClosed(tx *catalog.Tx, id catalog.RepoID) {
	if tx.Version() >= catalog.V3 {
		repo, _ := ByID(tx.View, id)
		addProposed(tx, Repo{ID: id, Owner: repo.Owner}, -takeBytes(tx, closedKey(id)))
	}
}
