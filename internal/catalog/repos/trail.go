package repos

import (
	"cmp"
	"fmt"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
)

// Act starts an audit entry about the repository.
func (r Repo) Act(user catalog.UserID, action, detail string) catalog.Act {
	return catalog.Act{User: user, Action: action, Detail: detail,
		Repo: r.ID, RepoName: r.typedName(), Owner: r.Owner, Creator: r.Creator}
}

func (r Repo) typedName() string { return string(r.Type) + "/" + r.Name }

// record adds an audit entry about a repository that exists.
func record(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, action, format string, args ...any) {
	repo, _ := ByID(tx.View, id)
	tx.Record(repo.Act(user, action, fmt.Sprintf(format, args...)))
}

// recordRoutine is record for everyday work.
func recordRoutine(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, action, format string, args ...any) {
	repo, _ := ByID(tx.View, id)
	act := repo.Act(user, action, fmt.Sprintf(format, args...))
	act.Routine = true
	tx.Record(act)
}

// recordScoped adds an audit entry about a repository, or if that is zero about all of an owner's.
func recordScoped(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, owner catalog.UserID, action, detail string) {
	if repo != 0 {
		record(tx, user, repo, action, "%s", detail)
	} else {
		tx.Record(catalog.Act{User: user, Action: action, Owner: owner, Detail: accounts.ByID(tx.View, owner).Name + ": " + detail})
	}
}

// repoBefore is the one repository whose row the command has changed, as it was.
func repoBefore(tx *catalog.Tx) (old Repo) {
	for _, w := range repoRows.Written(tx) {
		old = *w.Old
	}
	return old
}

func visibility(private bool) string {
	if private {
		return "private"
	}
	return "public"
}

// Audit implements catalog.Audited.
func (c CreateRepo) Audit(tx *catalog.Tx, repo Repo) {
	tx.Record(repo.Act(c.User, "repo.create", visibility(repo.Private)))
}

// Audit implements catalog.Audited.
func (c DeleteRepo) Audit(tx *catalog.Tx, _ struct{}) {
	repo := repoBefore(tx)
	tx.Record(repo.Act(c.User, "repo.delete", "main was at "+repo.Head.String()))
}

// Audit implements catalog.Audited. A move to another owner also leaves an entry under the old name.
func (c MoveRepo) Audit(tx *catalog.Tx, repo Repo) {
	old := repoBefore(tx)
	if old.Owner != repo.Owner {
		left := old.Act(c.User, "repo.leave", "to "+repo.Name)
		left.Repo = 0 // it is for the admins of the old owner, who are no longer the repository's
		tx.Record(left)
	}
	tx.Record(repo.Act(c.User, "repo.move", "from "+old.Name))
}

// Audit implements catalog.Audited.
func (c SetPrivate) Audit(tx *catalog.Tx, _ struct{}) {
	if repoBefore(tx).Private != c.Private {
		record(tx, c.User, c.Repo, "repo.visibility", "%s", visibility(c.Private))
	}
}

// auditCopy tells a private repository's admins where it has been copied to.
func auditCopy(tx *catalog.Tx, user catalog.UserID, job repoCopy) {
	if src, _ := ByID(tx.View, job.Source); src.Private {
		record(tx, user, job.Source, "repo.copy", "to %s, which is %s", job.Repo.Name, visibility(job.Repo.Private))
	}
}

// Audit implements catalog.Audited. From version 3 on, a copy is recorded only by the step that finishes it.
func (c BeginDuplicate) Audit(tx *catalog.Tx, id catalog.RepoID) {
	if tx.Version() < catalog.V3 {
		job, _ := repoCopies.Get(tx.View, catalog.IDKey(id))
		auditCopy(tx, c.User, job)
	}
}

// Audit implements catalog.Audited.
func (c ContinueDuplicate) Audit(tx *catalog.Tx, out Duplicated) {
	if !out.Done {
		return
	}
	if tx.Version() >= catalog.V3 {
		for _, job := range repoCopies.Written(tx) {
			auditCopy(tx, c.User, *job.Old)
		}
	}
	tx.Record(out.Repo.Act(c.User, "repo.create", visibility(out.Repo.Private)+", as a copy"))
}

// splitRef gives "branch", "tag" or "pull", and the name that users know.
func splitRef(full string) (kind, name string) {
	if name, ok := strings.CutPrefix(full, BranchPrefix); ok {
		return "branch", name
	}
	if name, ok := strings.CutPrefix(full, TagPrefix); ok {
		return "tag", name
	}
	return "pull", full
}

// auditRefs records each branch and tag that the command has made, deleted or moved. moved is the verb for the last.
func auditRefs(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, moved string) {
	for _, w := range refs.Written(tx) {
		switch kind, name := splitRef(cmp.Or(w.Now, w.Old).Name); {
		case kind == "pull" && (w.Old == nil || w.Now == nil):
		case w.Old == nil:
			record(tx, user, repo, kind+".create", "%s at %s", name, w.Now.Commit)
		case w.Now == nil:
			record(tx, user, repo, kind+".delete", "%s, was at %s", name, w.Old.Commit)
		case w.Now.Commit != w.Old.Commit:
			record(tx, user, repo, kind+"."+moved, "%s to %s, was at %s", name, w.Now.Commit, w.Old.Commit)
		}
	}
}

// Each of these implements catalog.Audited.
func (c CreateRef) Audit(tx *catalog.Tx, _ gitobj.Oid) { auditRefs(tx, c.User, c.Repo, "move") }
func (c SetBranch) Audit(tx *catalog.Tx, _ gitobj.Oid) { auditRefs(tx, c.User, c.Repo, "move") }
func (c DeleteRef) Audit(tx *catalog.Tx, _ struct{})   { auditRefs(tx, c.User, c.Repo, "move") }
func (c Squash) Audit(tx *catalog.Tx, _ gitobj.Oid)    { auditRefs(tx, c.User, c.Repo, "squash") }

// auditCommit records the commit that the command has made, if any.
func auditCommit(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, note string) {
	for _, w := range refs.Written(tx) {
		_, name := splitRef(w.Now.Name)
		recordRoutine(tx, user, repo, "commit", "%s on %s%s", w.Now.Commit, name, note)
	}
}

// Audit implements catalog.Audited.
func (c MakeCommit) Audit(tx *catalog.Tx, out Committed) {
	if out.Pull != 0 && tx.Version() >= catalog.V3 {
		// A new pull request that changes nothing is at somebody else's commit.
		if d, _ := discussionByNum(tx.View, c.Repo, out.Pull); d.Base == out.ID {
			OpenDiscussion{User: c.User, Repo: c.Repo}.Audit(tx, d)
			return
		}
	}
	deleted := 0
	for _, change := range c.Changes {
		if change.Kind == NoEntry {
			deleted++
		}
	}
	auditCommit(tx, c.User, c.Repo, fmt.Sprintf(": paths written %d, deleted %d", len(c.Changes)-deleted, deleted))
}

// Audit implements catalog.Audited.
func (c DropFiles) Audit(tx *catalog.Tx, _ Committed) {
	auditCommit(tx, c.User, c.Repo, ", which deletes files that are to be purged")
}

// Audit implements catalog.Audited.
func (c Merge) Audit(tx *catalog.Tx, head gitobj.Oid) {
	recordRoutine(tx, c.User, c.Repo, "pull.merge", "#%d as %s", c.Num, head)
}

// Audit implements catalog.Audited, for PurgeChecked too.
func (c Purge) Audit(tx *catalog.Tx, out Purged) {
	if out.Files > 0 {
		record(tx, c.User, c.Repo, purgeAction, "files %d, bytes %d", out.Files, out.Bytes)
	}
}

// Audit implements catalog.Audited. A writer can make a rule take files at every pass, so this is routine.
func (c Expire) Audit(tx *catalog.Tx, out Purged) {
	recordRoutine(tx, 0, c.Repo, purgeAction, "files %d, bytes %d, by the rule that keeps %s", out.Files, out.Bytes, c.Rule)
}

// Audit implements catalog.Audited.
func (c SetRule) Audit(tx *catalog.Tx, _ struct{}) {
	detail := "no rule"
	if c.Rule != nil {
		detail = "keeps " + c.Rule.String()
	}
	recordScoped(tx, c.User, c.Repo, c.Owner, "retention.set", detail)
}

// Audit implements catalog.Audited.
func (c SetQuota) Audit(tx *catalog.Tx, q Quota) {
	if owner, _ := accounts.ByName(tx.View, c.Owner); q.Uncounted == 0 {
		recordScoped(tx, c.By, 0, owner.ID, "quota.set", fmt.Sprintf("bytes %d", q.Limit))
	}
}

// Audit implements catalog.Audited.
func (c OpenDiscussion) Audit(tx *catalog.Tx, d Discussion) {
	recordRoutine(tx, c.User, c.Repo, "discussion.open", "#%d", d.Num)
}

// Audit implements catalog.Audited.
func (c Discuss) Audit(tx *catalog.Tx, e Event) {
	recordRoutine(tx, c.User, c.Repo, "discussion."+string(e.Type), "#%d", c.Num)
}

// Audit implements catalog.Audited.
func (c EditComment) Audit(tx *catalog.Tx, e Event) {
	action := "discussion.edit"
	if c.Hide {
		action = "discussion.hide"
	}
	recordRoutine(tx, c.User, c.Repo, action, "a comment by %s in #%d", e.Author, c.Num)
}
