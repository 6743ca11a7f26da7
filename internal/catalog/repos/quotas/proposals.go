package quotas

// This file counts proposed bytes: those that outsiders, who may read a repository but not write to it, bring in pull requests.
//
// They are part of the repository's size like any others, but the owner's own changes are judged without them, so that no
// outsider can block those. An outsider's commit needs room with them counted. They become the owner's when the pull request
// is merged, or when a writer takes its files or its commits in another way. Closing the pull request gives them up.
// A file is counted for the pull request that brought it. If that is closed while another outsider's has the file too, the
// bytes stay proposed until the other is closed or accepted.
//
// A file that is purged or released leaves the count. An undo that gives it back to a pull request counts it again: see origins.go.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos/threads"
	"granary/internal/frozen"
)

// The rows have seven kinds of key, which the functions named after them make. Repositories and
// accounts draw their ids from one counter, so keys that start with either cannot collide.
var proposals = catalog.NewTable[int64](0xd7).AddedIn(catalog.V3)

// proposalKey is for the bytes of one open pull request.
func proposalKey(author catalog.UserID, repo catalog.RepoID, num int) catalog.Key {
	return catalog.IDKey(author).U64(uint64(repo)).U64(uint64(num))
}

// proposedKey is for all the proposed bytes of a repository.
func proposedKey(repo catalog.RepoID) catalog.Key { return catalog.IDKey(repo) }

// closedKey is for the part of those that is in closed pull requests, and has not been released.
func closedKey(repo catalog.RepoID) catalog.Key { return catalog.IDKey(repo).Str("c") }

// broughtKey is for a file's Origin.
func broughtKey(repo catalog.RepoID, sum catalog.SHA256) catalog.Key {
	return catalog.IDKey(repo).Str("f").Bytes(sum[:])
}

// borrowersKey starts the keys that mark the outsiders' open pull requests which have files or commits of another.
func borrowersKey(repo catalog.RepoID) catalog.Key { return catalog.IDKey(repo).Str("b") }

// revivedKey marks a pull request whose closing has been undone. It has its own count again, even before it is reopened.
func revivedKey(repo catalog.RepoID, pull int) catalog.Key {
	return catalog.IDKey(repo).Str("r").U64(uint64(pull))
}

// IsRevived reports whether a pull request's latest closing has been undone.
func IsRevived(v *catalog.View, repo catalog.RepoID, pull int) bool {
	return proposals.Has(v, revivedKey(repo, pull))
}

func addBytes(tx *catalog.Tx, k catalog.Key, bytes int64) {
	had, _ := proposals.Get(tx.View, k)
	if had+bytes != 0 {
		proposals.Put(tx, k, had+bytes)
	} else if had != 0 {
		proposals.Delete(tx, k)
	}
}

// takeBytes sets a count to zero, and returns what it was.
func takeBytes(tx *catalog.Tx, k catalog.Key) int64 {
	bytes, _ := proposals.Get(tx.View, k)
	addBytes(tx, k, -bytes)
	return bytes
}

// takeUpTo lowers a count, though not below zero, and returns by how much.
func takeUpTo(tx *catalog.Tx, k catalog.Key, bytes int64) int64 {
	left, _ := proposals.Get(tx.View, k)
	addBytes(tx, k, -min(bytes, left))
	return min(bytes, left)
}

// proposedIn is how many of a repository's bytes outsiders have proposed.
func proposedIn(v *catalog.View, repo catalog.RepoID) int64 {
	bytes, _ := proposals.Get(v, proposedKey(repo))
	return bytes
}

// HasProposals reports whether a repository has any proposed bytes.
func HasProposals(v *catalog.View, repo catalog.RepoID) bool { return proposedIn(v, repo) != 0 }

// OwnBytes is how many of a repository's bytes are not proposed.
func OwnBytes(v *catalog.View, repo catalog.RepoID, all int64) int64 {
	if !v.Has(catalog.ProposalsStayApart) {
		return all
	}
	return max(all-proposedIn(v, repo), 0)
}

// CheckMove refuses unless a repository's new owner has room for its bytes, and room in pull requests for those that are proposed.
func CheckMove(v *catalog.View, to Repo, bytes int64) error {
	if err := Check(v, to.Owner, bytes); err != nil || !v.Has(catalog.ProposalsStayApart) {
		return err
	}
	q, _ := quotaRows.Get(v, catalog.IDKey(to.Owner))
	if proposed := proposedIn(v, to.ID); !q.HasRoomForProposed(proposed) {
		return q.refuseProposed(proposed)
	}
	return nil
}

// refuseProposed does not say what the quota is, since an outsider may get the refusal.
func (q Quota) refuseProposed(more int64) error {
	return catalog.Refuse(OverQuota, "%s's quota has no room for %s more in pull requests: close some, or ask one of its members to",
		q.Owner, frozen.Bytes(uint64(more)))
}

// AdmitFromOutsider is AdmitUpload with a refusal that an outsider may see.
func (q Quota) AdmitFromOutsider(more int64) error {
	if q.AdmitUpload(more) != nil {
		return q.refuseProposed(more)
	}
	return nil
}

// Repo is a repository and its owner.
type Repo struct {
	ID    catalog.RepoID
	Owner catalog.UserID
}

// addProposed changes the proposed bytes of a repository, and of its owner.
func addProposed(tx *catalog.Tx, repo Repo, bytes int64) {
	if bytes != 0 {
		addBytes(tx, proposedKey(repo.ID), bytes)
		addToQuota(tx, repo.Owner, repo.ID, 0, bytes)
	}
}

// Commit is what a quota needs to know of a commit.
type Commit struct {
	Repo       Repo
	Pull       int   // the pull request that it is made in, or zero
	ParentPull int   // the same for its parent
	Bytes      int64 // by how much it makes the repository grow
	Files      []File
}

// File is a file in bundles that a commit names.
type File struct {
	SHA256 catalog.SHA256
	Size   int64
	IsNew  bool // the repository did not count it before
}

// AdmitOwn refuses a writer's commit unless the owner has room for it, and for the files that it takes from pull requests.
func AdmitOwn(tx *catalog.Tx, c Commit) error {
	taken := takeFiles(tx, c)
	err := CheckUpload(tx.View, c.Repo.Owner, c.Bytes+taken)
	addProposed(tx, c.Repo, -taken)
	return err
}

// takeFiles removes a commit's files from the counts of the other pull requests that brought them, and returns their size.
func takeFiles(tx *catalog.Tx, c Commit) (taken int64) {
	repo := c.Repo.ID
	if proposedIn(tx.View, repo) == 0 {
		return 0
	}
	for _, f := range c.Files {
		pull := originOf(tx.View, repo, f.SHA256).pull(tx.View, repo)
		if pull == 0 || pull == c.Pull {
			continue
		}
		forgetFile(tx, repo, f.SHA256)
		if f.IsNew {
			continue // the pull request's file was purged, so this commit brings the bytes anew
		}
		taken += takeUpTo(tx, countOf(tx.View, repo, pull), f.Size)
	}
	return taken
}

// countOf is the key of the count that has the bytes which a pull request brought.
func countOf(v *catalog.View, repo catalog.RepoID, pull int) catalog.Key {
	d, _ := threads.ByNum(v, repo, pull)
	if d.Status == threads.Closed && v.Has(catalog.ProposalsStayApart) && !IsRevived(v, repo, pull) {
		return closedKey(repo)
	}
	author, _ := accounts.ByName(v, d.Author)
	return proposalKey(author.ID, repo, d.Num)
}

// borrows reports whether a commit in a pull request starts from another one, or names a file that another has brought.
func (c Commit) borrows(v *catalog.View) bool {
	return c.ParentPull != 0 && c.ParentPull != c.Pull || slices.ContainsFunc(c.Files, func(f File) bool {
		pull := originOf(v, c.Repo.ID, f.SHA256).pull(v, c.Repo.ID)
		return pull != 0 && pull != c.Pull && !f.IsNew
	})
}

// stopBorrowing takes a pull request's mark away, and reports whether it had one.
func stopBorrowing(tx *catalog.Tx, repo catalog.RepoID, pull int) bool {
	return tx.Has(catalog.ProposalsStayApart) && takeBytes(tx, borrowersKey(repo).U64(uint64(pull))) != 0
}

func hasBorrowers(v *catalog.View, repo catalog.RepoID) bool {
	if !v.Has(catalog.ProposalsStayApart) {
		return false
	}
	_, found := proposals.First(v, borrowersKey(repo))
	return found
}

// AdmitProposed counts an outsider's commit to a pull request. It refuses unless there is room in the owner's quota, and
// in the outsider's own, which limits all their open pull requests together. Only repositories that still exist count towards that.
func AdmitProposed(tx *catalog.Tx, user catalog.UserID, c Commit, exists func(*catalog.View, catalog.RepoID) bool) error {
	if tx.Has(catalog.ProposalsStayApart) && HasProposals(tx.View, c.Repo.ID) && c.borrows(tx.View) {
		proposals.Put(tx, borrowersKey(c.Repo.ID).U64(uint64(c.Pull)), 1)
	}
	if c.Bytes <= 0 {
		return nil
	}
	owners, _ := quotaRows.Get(tx.View, catalog.IDKey(c.Repo.Owner))
	if owners.Limit != 0 && max(owners.Charged(), owners.Proposed)+c.Bytes > owners.Limit {
		if tx.Has(catalog.QuotasAreNotToldToOutsiders) {
			return owners.refuseProposed(c.Bytes)
		}
		return catalog.Refuse(OverQuota, "%s's quota of %s has no room for %s more in pull requests: close some, or ask one of its members to",
			owners.Owner, frozen.Bytes(uint64(owners.Limit)), frozen.Bytes(uint64(c.Bytes)))
	}
	author := accounts.Holder(tx.View, user)
	own, _ := quotaRows.Get(tx.View, catalog.IDKey(author))
	if own.Limit != 0 && proposedBy(tx.View, author, exists)+c.Bytes > own.Limit {
		return catalog.Refuse(OverQuota, "your open pull requests can hold only as much as your quota of %s, and have no room for %s more: close some",
			frozen.Bytes(uint64(own.Limit)), frozen.Bytes(uint64(c.Bytes)))
	}
	addBytes(tx, proposalKey(author, c.Repo.ID, c.Pull), c.Bytes)
	addProposed(tx, c.Repo, c.Bytes)
	origin := nextOrigin(tx.View, c.Repo.ID, c.Pull)
	for _, f := range c.Files {
		if f.IsNew {
			proposals.Put(tx, broughtKey(c.Repo.ID, f.SHA256), int64(origin))
		}
	}
	return nil
}

// proposedBy is how many bytes a user has in open pull requests to repositories that exist.
func proposedBy(v *catalog.View, author catalog.UserID, exists func(*catalog.View, catalog.RepoID) bool) (sum int64) {
	for k, bytes := range proposals.Scan(v, catalog.IDKey(author), nil) {
		if exists(v, catalog.RepoID(k.U64At(8))) {
			sum += bytes
		}
	}
	return sum
}

// Accept makes a pull request's bytes the owner's. It refuses if there is no room for them.
func Accept(tx *catalog.Tx, repo Repo, d threads.Discussion) error {
	if !tx.Has(catalog.ProposalsCountApart) {
		return nil
	}
	author, _ := accounts.ByName(tx.View, d.Author)
	bytes := takeBytes(tx, proposalKey(author.ID, repo.ID, d.Num))
	if stopBorrowing(tx, repo.ID, d.Num) && !hasBorrowers(tx.View, repo.ID) {
		bytes += takeBytes(tx, closedKey(repo.ID))
	}
	err := Check(tx.View, repo.Owner, bytes)
	addProposed(tx, repo, -bytes)
	return err
}

// AcceptCommits is Accept for a writer who takes a pull request's commits as they are. Nothing then tells which files of
// closed pull requests those have, so if they may have any, all become the owner's.
func AcceptCommits(tx *catalog.Tx, repo Repo, d threads.Discussion) error {
	if stopBorrowing(tx, repo.ID, d.Num) {
		author, _ := accounts.ByName(tx.View, d.Author)
		addBytes(tx, proposalKey(author.ID, repo.ID, d.Num), takeBytes(tx, closedKey(repo.ID)))
	}
	endOrigin(tx, repo.ID, d)
	return Accept(tx, repo, d)
}

// Proposal is what was counted for a pull request when it was closed.
type Proposal struct {
	Bytes   int64
	Borrows bool // it had files or commits of another
}

// Close notes that a pull request is being closed, and returns its author and what it had proposed.
// The bytes go on counting as proposed until SettleClosed. Otherwise they would block the owner while they are being released.
func Close(tx *catalog.Tx, repo catalog.RepoID, d threads.Discussion) (author catalog.UserID, had Proposal) {
	account, _ := accounts.ByName(tx.View, d.Author)
	had.Bytes = takeBytes(tx, proposalKey(account.ID, repo, d.Num))
	addBytes(tx, closedKey(repo), had.Bytes)
	had.Borrows = stopBorrowing(tx, repo, d.Num)
	if tx.Has(catalog.ProposalsFollowTheirFiles) {
		takeBytes(tx, revivedKey(repo, d.Num))
	}
	return account.ID, had
}

// UndoClose is the reverse of Close. Call it once the pull request has its files and its ref again.
func UndoClose(tx *catalog.Tx, repo catalog.RepoID, pull int, had Proposal) {
	proposals.Put(tx, revivedKey(repo, pull), 1)
	addBytes(tx, countOf(tx.View, repo, pull), takeUpTo(tx, closedKey(repo), had.Bytes))
	if had.Borrows {
		proposals.Put(tx, borrowersKey(repo).U64(uint64(pull)), 1)
	}
}

// SettleClosed stops counting the bytes of closed pull requests, unless an outsider's open one may have them.
// Call it once the repository has nothing left to release.
func SettleClosed(tx *catalog.Tx, repo Repo) {
	if !hasBorrowers(tx.View, repo.ID) {
		addProposed(tx, repo, -takeBytes(tx, closedKey(repo.ID)))
	}
}

// Erase deletes the counts of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) { return proposals.EraseRepo(tx, repo) }
