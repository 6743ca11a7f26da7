package quotas

// This file keeps the counts of proposed bytes right as single files leave a repository and come back.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos/threads"
)

// Origin says which outsider's pull request brought a file. It is zero if none did.
//
// Its low bits are the pull request's number. The others say how often a writer had taken that pull request's commits by
// then. Doing so makes all its files the owner's, however many they are, and it may go on to bring more.
type Origin int64

const pullBits = 32

// takenKey is for how often a writer has taken a pull request's commits.
func takenKey(repo catalog.RepoID, pull int) catalog.Key {
	return catalog.IDKey(repo).Str("t").U64(uint64(pull))
}

// nextOrigin is that of the files which a pull request brings from now on.
func nextOrigin(v *catalog.View, repo catalog.RepoID, pull int) Origin {
	var taken int64
	if v.Has(catalog.ProposalsFollowTheirFiles) {
		taken, _ = proposals.Get(v, takenKey(repo, pull))
	}
	return Origin(taken<<pullBits | int64(pull))
}

// endOrigin disowns the files that a pull request has brought so far.
func endOrigin(tx *catalog.Tx, repo catalog.RepoID, d threads.Discussion) {
	if !tx.Has(catalog.ProposalsFollowTheirFiles) {
		return
	}
	if author, _ := accounts.ByName(tx.View, d.Author); proposals.Has(tx.View, proposalKey(author.ID, repo, d.Num)) {
		addBytes(tx, takenKey(repo, d.Num), 1)
	}
}

func originOf(v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) Origin {
	origin, _ := proposals.Get(v, broughtKey(repo, sum))
	return Origin(origin)
}

// pull is the number of the pull request, or zero if a writer has taken its commits since.
func (o Origin) pull(v *catalog.View, repo catalog.RepoID) int {
	if pull := int(o % (1 << pullBits)); pull != 0 && o == nextOrigin(v, repo, pull) {
		return pull
	}
	return 0
}

func forgetFile(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256) {
	if k := broughtKey(repo, sum); proposals.Has(tx.View, k) {
		proposals.Delete(tx, k)
	}
}

// Withdraw stops counting a file that has been purged or released, and by which the repository has shrunk by the given bytes.
// It returns what Repropose needs. ownerOf is asked only about a proposed file.
func Withdraw(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, bytes int64, ownerOf func(*catalog.View, catalog.RepoID) catalog.UserID) (origin Origin) {
	if !tx.Has(catalog.ProposalsFollowTheirFiles) {
		forgetFile(tx, repo, sum)
		return 0
	}
	if origin = originOf(tx.View, repo, sum); origin != 0 {
		proposals.Delete(tx, broughtKey(repo, sum))
	}
	pull := origin.pull(tx.View, repo)
	if pull == 0 || bytes == 0 {
		return 0
	}
	taken := takeUpTo(tx, countOf(tx.View, repo, pull), bytes)
	if taken == 0 {
		return 0
	}
	addProposed(tx, Repo{repo, ownerOf(tx.View, repo)}, -taken)
	return origin
}

// Repropose counts a file that an undo has brought back for the pull request that had brought it, and reports whether it did.
// The same command must go on to call AdmitRestored.
func Repropose(tx *catalog.Tx, repo catalog.RepoID, f File, origin Origin) bool {
	pull := origin.pull(tx.View, repo)
	if pull == 0 || !f.IsNew {
		return false
	}
	if d, _ := threads.ByNum(tx.View, repo, pull); d.Status == threads.Merged {
		return false
	}
	proposals.Put(tx, broughtKey(repo, f.SHA256), int64(origin))
	addBytes(tx, countOf(tx.View, repo, pull), f.Size)
	return true
}

// HasRoomForProposed reports whether outsiders' pull requests can take back that many bytes.
func (q Quota) HasRoomForProposed(more int64) bool {
	return q.Limit == 0 || more == 0 || q.Proposed+more <= q.Limit
}

// AdmitRestored refuses a step of an undo unless there is room for the bytes that it brings back, of which some are proposed.
func AdmitRestored(tx *catalog.Tx, repo Repo, bytes, proposed int64) error {
	q, _ := quotaRows.Get(tx.View, catalog.IDKey(repo.Owner))
	if !q.HasRoomForProposed(proposed) {
		return q.refuseProposed(proposed)
	}
	addProposed(tx, repo, proposed)
	return q.Admit(bytes - proposed)
}
