package discussions

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
)

// settlePull does what follows from closing or reopening a pull request. d has the new status.
func settlePull(tx *catalog.Tx, repo repos.Repo, user catalog.UserID, d threads.Discussion) error {
	switch {
	case !tx.Has(catalog.ProposalsCountApart):
	case d.Status == threads.Closed:
		closeProposal(tx, repo, user, d)
	case revisions.HasRef(tx.View, repo.ID, refname.PullRef(d.Num)):
	case tx.Has(catalog.SquashesDropClosedPulls):
		return catalog.Refuse(catalog.Invalid, "pull request %d gave up its files when it was closed, or when its branch was squashed: "+
			"open a new one, or ask an admin for `granary undo`", d.Num)
	default:
		return catalog.Refuse(catalog.Invalid, "pull request %d gave up its files when it was closed: open a new one, or ask an admin for `granary undo`", d.Num)
	}
	if d.Status == threads.Open && tx.Has(catalog.PurgesAreChecked) {
		repos.NoteRefsChanged(tx, &repo)
		repos.Put(tx, repo)
	}
	return nil
}

// closeProposal gives up the commits of a pull request that is being closed, if an outsider's files take up room in them.
// An admin can undo that.
func closeProposal(tx *catalog.Tx, repo repos.Repo, user catalog.UserID, d threads.Discussion) {
	author, had := quotas.Close(tx, repo.ID, d)
	ref, _ := revisions.RefByName(tx.View, repo.ID, refname.PullRef(d.Num))
	if had.Bytes == 0 && (repos.MayWrite(tx.View, author, repo) || !bringsFiles(tx, repo.ID, ref, d, tx.Spent)) {
		return
	}
	revisions.DropRef(tx, &repo, ref)
	repos.Put(tx, repo)
	trash.RememberClosedPull(tx, user, repo, ref, had)
	if tx.Has(catalog.ProposalsFollowTheirFiles) {
		threads.Put(tx, repo.ID, d) // the status says which count the released files leave
	}
	trash.ReclaimStep(tx, repo.ID)
}

// workForClosed is the work after which a squash leaves the other closed pull requests to the next one.
const workForClosed = catalog.CommandBudget / 8

// DropClosed deletes the refs that outsiders' pull requests to a branch kept on being closed, because they had only tiny files.
// They would keep the history that a squash of the branch gives up, and so may those to a branch that is gone. The caller stores the repository's row.
func DropClosed(tx *catalog.Tx, repo *repos.Repo, branch string) {
	limit := min(tx.WorkDone()+workForClosed, catalog.CommandBudget/2)
	tooLong := func() bool { return tx.WorkDone() > limit }
	for pull := range revisions.Refs(tx.View, repo.ID, refname.PullPrefix) {
		if tooLong() {
			return
		}
		d, _ := threads.ByRef(tx.View, repo.ID, pull.Name)
		if d.Status != threads.Closed || d.Target != branch && revisions.HasRef(tx.View, repo.ID, d.Target) {
			continue
		}
		author, _ := accounts.ByName(tx.View, d.Author)
		if !repos.MayWrite(tx.View, author.ID, *repo) && !bringsFiles(tx, repo.ID, pull, d, tooLong) {
			revisions.DropRef(tx, repo, pull)
		}
	}
}

// bringsFiles reports whether any commit of a pull request, or of another that it started from, has added a file in bundles.
// The count of proposed bytes cannot tell, since it lacks those from before version 3. If the search is too long, the answer is yes.
func bringsFiles(tx *catalog.Tx, repo catalog.RepoID, ref revisions.Ref, d threads.Discussion, tooLong func() bool) bool {
	f := trees.NewForest(tx.View, repo)
	base, _ := revisions.CommitByID(tx.View, repo, d.Base)
	for c, ok := revisions.CommitByID(tx.View, repo, ref.Commit); ok && (c.Seq > base.Seq || c.Pull != 0); {
		var parent revisions.Commit
		parent, ok = revisions.CommitByID(tx.View, repo, c.Parent)
		if tooLong() || slices.ContainsFunc(f.Diff(parent.Root, c.Root), func(d trees.Difference) bool { return d.New.Kind.InBundles() }) {
			return true
		}
		c = parent
	}
	return false
}
