package committing

// This file has what a commit needs of pull requests: it can open one, be listed in one, or start from one's commits.

import (
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

const (
	maxDiscussions = 100_000 // in one repository
	// pullsUpTo is how many refs a repository may have before it takes no more pull requests.
	// Any reader can open one, so the rest of revisions.MaxRefs is left for the writers' branches and tags.
	pullsUpTo = revisions.MaxRefs - 5000
)

// OpenThread starts a discussion with its first comment. If it has a target, it is a pull request, and gets
// a ref at the commit base. The caller must then store the repository's row.
func OpenThread(tx *catalog.Tx, repo *repos.Repo, user catalog.UserID, title, text, target string, base gitobj.Oid) (threads.Discussion, error) {
	repo.Discussions++
	d := threads.Discussion{Num: repo.Discussions, Title: title, Author: accounts.IdentityOf(tx.View, user).Name, Status: threads.Open, Created: tx.Now}
	err := threads.CheckTitle(title)
	if d.Num > maxDiscussions {
		err = catalog.Refuse(catalog.Invalid, "a repository can have at most %d discussions", maxDiscussions)
	}
	if target != "" && repo.Refs >= pullsUpTo && tx.Has(catalog.PullsLeaveRoomForRefs) {
		err = catalog.Refuse(catalog.Invalid, "a repository with %d branches, tags and pull requests takes no more pull requests", pullsUpTo)
	}
	if err == nil && target != "" {
		d.Target, d.Base = target, base
		if tx.Has(catalog.MergesNeedTheirBase) {
			head, _ := revisions.RefByName(tx.View, repo.ID, target)
			d.Opened, d.AtHead = tx.Meta().LastCommand, head.Commit == base
		}
		err = revisions.AddRef(tx, repo, revisions.Ref{Name: refname.PullRef(d.Num), Commit: base})
	}
	if err == nil {
		_, err = threads.AddEvent(tx, repo.ID, &d, threads.Event{Type: threads.Commented, Author: d.Author, Text: text})
	}
	return d, err
}

// AuditOpened records that a discussion was opened.
func AuditOpened(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, d threads.Discussion) {
	repos.RecordRoutine(tx, user, repo, "discussion.open", "#%d", d.Num)
}

// MayManage refuses everyone but the repository's writers, and the author of the discussion or comment in question.
func MayManage(v *catalog.View, user catalog.UserID, repo repos.Repo, author string) error {
	if who := accounts.IdentityOf(v, user); who.Name != author {
		return repos.Require(who, repo, accounts.Write)
	}
	return nil
}

// NotePullCommit lists a new commit in its pull request's thread. It does nothing if the ref is a branch.
func NotePullCommit(tx *catalog.Tx, repo catalog.RepoID, ref string, c revisions.Commit) error {
	if !strings.HasPrefix(ref, refname.PullPrefix) {
		return nil
	}
	d, _ := threads.ByRef(tx.View, repo, ref)
	return threads.AddPush(tx, repo, &d, c.Author, c.Summary, c.ID)
}

// AcceptHistory is called before a writer puts a ref on the commit c. If c or its ancestors were made in outsiders'
// pull requests, the ref keeps their files as a merge would. So their bytes become the owner's, if there is room.
func AcceptHistory(tx *catalog.Tx, repo repos.Repo, c revisions.Commit) error {
	for c.Pull != 0 && quotas.HasProposals(tx.View, repo.ID) {
		d, base, ok := PullOf(tx.View, repo.ID, c)
		if !ok {
			break
		}
		if err := quotas.AcceptCommits(tx, repo.ForQuota(), d); err != nil {
			return err
		}
		c = base
	}
	return nil
}

// PullOf returns the pull request that c was made in, and its base. There is none if c was made on a branch, or in a
// pull request of the repository that this one was copied from.
func PullOf(v *catalog.View, repo catalog.RepoID, c revisions.Commit) (d threads.Discussion, base revisions.Commit, ok bool) {
	d, err := threads.ByNum(v, repo, c.Pull)
	base, _ = revisions.CommitByID(v, repo, d.Base)
	return d, base, err == nil && base.Seq < c.Seq && !c.Time.Before(d.Created.Truncate(time.Second))
}
