package branching

import (
	"cmp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V1, "Squash", Squash{}) }

// Squash replaces a branch's history with one commit. It also deletes the refs of the pull requests that were merged into the
// branch, and of outsiders' closed ones, since those would keep the old history. Send trash.Reclaim afterwards to learn what was freed.
// Branch may also name an open pull request: see discussions.SquashPull.
type Squash struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Branch  string
	Summary string
	// Request is a random number, by which trash.Reclaim tells what this squash frees from what other changes do.
	Request uint64 `cbor:",omitzero" since:"5"`
}

// Apply implements Command.
func (c Squash) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	id, err := c.squash(tx)
	if err == nil && c.Request != 0 {
		trash.StartReport(tx, c.Repo, c.Request)
	}
	return id, err
}

func (c Squash) squash(tx *catalog.Tx) (gitobj.Oid, error) {
	repo, ref, err := committing.Target(tx.View, c.User, c.Repo, c.Branch, false)
	if err != nil {
		return gitobj.Oid{}, err
	}
	if c.Request == 0 {
		trash.StartSharedReport(tx, c.Repo)
	}
	if strings.HasPrefix(ref.Name, refname.PullPrefix) && tx.Has(catalog.PullsOwnTheirCommits) {
		if tx.Has(catalog.OpeningsAreRecorded) {
			freshness.NoteRefReassigned(tx, c.Repo, ref.Name) // its history will not show that any commit is missing
		}
		id, err := discussions.SquashPull(tx, &repo, c.User, ref.Name, c.Summary)
		return id, cmp.Or(err, committing.CheckMessage(c.Summary, ""), trash.SettleRefs(tx, c.User, c.Repo, "squash"))
	} else if !strings.HasPrefix(ref.Name, refname.BranchPrefix) {
		return gitobj.Oid{}, catalog.Refuse(catalog.Invalid, "only a branch can be squashed")
	}
	for pull := range revisions.Refs(tx.View, repo.ID, refname.PullPrefix) {
		if d, _ := threads.ByRef(tx.View, repo.ID, pull.Name); d.Status == threads.Merged && d.Target == ref.Name {
			revisions.DropRef(tx, &repo, pull)
		}
	}
	if tx.Has(catalog.SquashesDropClosedPulls) {
		discussions.DropClosed(tx, &repo, ref.Name)
	}
	head, _ := revisions.CommitByID(tx.View, repo.ID, ref.Commit)
	next := head.WithSameFiles(c.Summary)
	if tx.Has(catalog.SquashesKeepTheirSteps) {
		next.SquashOf = ref.Name
	}
	next = committing.Append(tx, &repo, c.User, ref.Name, next)
	revisions.InheritUnfinished(tx, repo.ID, head.ID, next.ID)
	revisions.NoteReplaced(tx, repo.ID, head, next)
	return next.ID, cmp.Or(committing.CheckMessage(c.Summary, ""), trash.SettleRefs(tx, c.User, c.Repo, "squash"))
}

// Audit implements catalog.Audited.
func (c Squash) Audit(tx *catalog.Tx, _ gitobj.Oid) { auditRefs(tx, c.User, c.Repo, "squash") }

// RestsOn implements recovery.Resting. It lists the bundles of the files that squashing a pull request commits again.
// Squashing a branch commits none.
func (c Squash) RestsOn(v *catalog.View) []xet.Hash {
	_, ref, err := committing.Target(v, c.User, c.Repo, c.Branch, false)
	if err != nil || !strings.HasPrefix(ref.Name, refname.PullPrefix) {
		return nil
	}
	d, _ := threads.ByRef(v, c.Repo, ref.Name)
	return discussions.ProposedBundles(v, c.Repo, d)
}
