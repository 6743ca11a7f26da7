package committing

// This file has the rules for repeated commits from before catalog.CommitsLandOnce, which replaying an older log needs.
// A request is a repeat if the newest receipt that includes it is an unanswered one of its own process, which has begun no
// upload of its path since. It is also one if a commit of the branch has its digest.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
)

var errMayBeOldRepeat = catalog.Refuse(StaleParent, "you have already made this commit, and its files have changed since. "+
	"It was not made again, since that would undo the change. If you mean to, run the upload again, or give it another commit message")

// judgeByOldRules is judge for versions 1 to 4.
func (c MakeCommit) judgeByOldRules(tx *catalog.Tx, at target) (verdict, error) {
	if c.Sender != nil {
		if earlier, err := c.findRepeated(tx, at.repo.Type, at.ref, at.head); err != nil || earlier != (gitobj.Oid{}) {
			return verdict{answer: Committed{ID: earlier, Repeated: true}}, err
		}
	}
	if c.NewPull {
		return verdict{}, nil
	}
	return verdict{answer: Committed{ID: findReplayed(tx.View, at)}}, nil
}

// An earlierCommit is a record that includes the request. It is zero if there is none.
type earlierCommit struct {
	sentCommit
	repo catalog.RepoID
	// begunSince says whether the sender has begun an upload of the request's path since, in which case the request may be new.
	begunSince Match
}

// findEarlier looks for the newest record that includes the request. The search of a repository ends as soon as the request is
// certainly newer than its records, which for a new upload is usually at the first.
func (c MakeCommit) findEarlier(tx *catalog.Tx, t repos.RepoType, ref string) (newest earlierCommit) {
	request, path, limit := c.sentCommit(tx, ref), shortHash([]byte(c.LastWritten())), tx.WorkDone()+sentCommitWork
	unfinished := slices.Clone(c.Sender.Uploads)
	for _, repo := range c.holders(tx.View, t) {
		for _, r := range sentCommits.Scan(tx.View, c.sentCommitsKey(repo), nil) {
			begunSince := No
			for _, u := range unfinished {
				if u.Began >= r.Command {
					begunSince = max(begunSince, u.Has)
				}
			}
			if begunSince == Yes || r.Command < newest.Command || tx.WorkDone() > limit {
				break
			}
			if r.includes(request) {
				newest = earlierCommit{r, repo, begunSince}
				break
			}
			// An upload that has already committed this path belongs to another of the client's threads, and not to this request.
			if _, wrote := r.find(path); wrote {
				unfinished = slices.DeleteFunc(unfinished, func(u Upload) bool { return u.ID == r.Upload })
			}
		}
	}
	return newest
}

// findRepeated returns the commit that the request has already made, or the zero id if the request is new.
func (c MakeCommit) findRepeated(tx *catalog.Tx, t repos.RepoType, ref string, head revisions.Commit) (gitobj.Oid, error) {
	earlier := c.findEarlier(tx, t, ref)
	if earlier.repo == 0 || slices.Contains(c.Sender.Heard, ShortIDOf(earlier.Commit)) {
		return gitobj.Oid{}, nil
	}
	// A commit that only deletes or copies has no preupload, so nothing shows whether it is new.
	uploads := earlier.Asked && c.LastWritten() != ""
	// Nor does a missing preupload show anything if the commit never reached this repository, which may have been made afresh.
	uploads = uploads && (earlier.repo == c.Repo || revisions.HasCommit(tx.View, c.Repo, earlier.Commit))
	sentIt := slices.ContainsFunc(c.Sender.Uploads, func(u Upload) bool { return u.ID == earlier.Upload })
	begunBefore := slices.ContainsFunc(c.Sender.Uploads, func(u Upload) bool { return u.Has != No && u.Began < earlier.Command })
	lostCookies := uploads && !begunBefore && earlier.begunSince == No
	switch {
	case sentIt && uploads && earlier.begunSince == No:
		return earlier.Commit, nil
	case !sentIt && !lostCookies:
		return gitobj.Oid{}, nil
	case c.isAppliedTo(tx.View, head):
		return earlier.Commit, nil
	case tx.Age(earlier.Time, tx.Now) < doubtFor:
		return gitobj.Oid{}, errMayBeOldRepeat
	}
	return gitobj.Oid{}, nil
}
