package undoing

import (
	"cmp"
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// undoRef puts a branch, a tag or a pull request's ref back where it was.
func (u *step) undoRef() (done bool, err error) {
	tx, ref := u.tx, u.Undoing.Ref
	kind, name := refname.Split(ref.Name)
	name = cmp.Or(u.As, name)
	var twin string
	if kind != "pull" || u.As != "" {
		ref.Name, twin = refname.Full(name, kind == "tag")
		kind, _ = refname.Split(ref.Name)
	}
	now, exists := revisions.RefByName(tx.View, u.Repo, ref.Name)
	needsForce := kind != "tag" || tx.Has(catalog.UndoNeedsForceForTags)
	byState := tx.Has(catalog.UndosFollowTheirChange) && u.As == ""
	isStale := byState && (now.Commit != u.Undoing.Left || !u.Undoing.IsCurrent(tx.View))
	switch {
	case mirrors.Is(tx.View, u.Repo):
		return false, catalog.Refuse(catalog.Invalid, "%s is a mirror, whose branches follow the upstream hub", u.Row.Name)
	case kind != "pull" && !refname.IsValid(name):
		return false, revisions.RefuseName(name)
	case !exists && kind == "tag" && revisions.HasRef(tx.View, u.Repo, twin), exists && u.As != "":
		return false, catalog.Refuse(catalog.Exists, "the name %s is in use: give another with --as", name)
	case !exists && kind != "pull":
		if err := revisions.CheckUsableName(tx.View, u.Repo, name); err != nil {
			return false, catalog.Refuse(catalog.Exists, "%v. Give another name with --as", err)
		} else if kind == "tag" && tx.Has(catalog.UndosMakeNoReleases) {
			if err := policies.CheckNewTag(tx.View, u.Repo, ref.Name); err != nil {
				return false, err
			}
		}
		if u.As == "" && !u.Force && tx.Has(catalog.UndosRespectLaterReleases) && (isStale || u.wasDeletedLater()) {
			return false, catalog.Refuse(catalog.Exists, "the %s %s has been deleted since: undo that first, give another name with --as, "+
				"or bring it back at %.12s all the same with --force", kind, name, ref.Commit)
		}
	case exists && !u.Force && (isStale || needsForce && now.Commit != u.Undoing.Left && now.Commit != ref.Commit):
		return false, catalog.Refuse(catalog.Exists, "the %s %s has changed since: give another name with --as, or move it back all the same with --force", kind, name)
	case exists && now != ref:
		if err := policies.ProtectionsOf(tx.View, u.Row).RefuseIfCovered(ref.Name); err != nil {
			return false, err
		}
	}
	reopens := kind == "pull" && u.Undoing.Proposal != quotas.Proposal{}
	if kind == "pull" && tx.Has(catalog.ProposalsFollowTheirFiles) {
		d, _ := threads.ByRef(tx.View, u.Repo, ref.Name)
		u.ForPull = reopens || d.Status == threads.Open || quotas.IsRevived(tx.View, u.Repo, d.Num)
	}
	if done, err = u.Restore(objects.OfCommit(ref.Commit)); !done || err != nil {
		return false, err
	}
	if done, err = u.RestorePulls(); !done || err != nil {
		return false, err
	}
	head, _ := revisions.CommitByID(tx.View, u.Repo, ref.Commit)
	var base revisions.Commit
	if kind == "pull" && tx.Has(catalog.PurgesOutlastOtherChanges) {
		d, _ := threads.ByRef(tx.View, u.Repo, ref.Name)
		base, _ = revisions.CommitByID(tx.View, u.Repo, d.Base)
	}
	if done, err = u.reviveTree(head.Root, base.Root); !done || err != nil {
		return false, err
	}
	var withdrawn []gitobj.Oid
	if u.As == "" && kind == "tag" && tx.Has(catalog.UndosRespectLaterReleases) {
		withdrawn = u.withdrawnReleases(now.Commit)
	}
	if isStale {
		withdrawn = slices.DeleteFunc(withdrawn, func(commit gitobj.Oid) bool { return now.Commit == ref.Commit || u.cameBefore(commit) })
	}
	if exists {
		revisions.SetRef(tx, u.Repo, ref)
		revisions.NotePlaced(tx, u.Repo, ref)
	} else if err := revisions.AddRef(tx, &u.Row, ref); err != nil {
		return false, err
	}
	if reopens {
		quotas.UndoClose(tx, u.Repo, refname.PullNumber(ref.Name), u.Undoing.Proposal)
	}
	revisions.NoteMoved(tx, &u.Row, ref.Name, head)
	freshness.NoteRefReassigned(tx, u.Repo, ref.Name)
	u.result = fmt.Sprintf("the %s %s is at %s", kind, name, ref.Commit)
	err = trash.SettleRefs(tx, u.User, u.Repo, "move")
	if byState {
		trash.NoteRefUndone(tx, u.Undoing, !isStale)
	}
	for _, commit := range withdrawn {
		revisions.ForgetEarlier(tx, u.Repo, ref.Name, commit)
	}
	return true, err
}

// wasDeletedLater reports whether the change's ref, which does not exist, went by another change than this one.
func (u *step) wasDeletedLater() bool {
	held := revisions.EarlierCommits(u.tx.View, u.Repo, u.Undoing.Ref.Name)
	return u.Undoing.Left != (gitobj.Oid{}) || len(held) > 0 && held[0] != u.Undoing.Ref.Commit
}

// withdrawnReleases lists the commits that a tag has had since the one to which the undo returns it. No rollback may go to them.
// The undo of a rollback withdraws none, since it returns to a release that the tag had let go of.
// now is the tag's commit, or zero if it has been deleted.
func (u *step) withdrawnReleases(now gitobj.Oid) []gitobj.Oid {
	held := revisions.EarlierCommits(u.tx.View, u.Repo, u.Undoing.Ref.Name)
	if i := slices.Index(held, u.Undoing.Ref.Commit); i >= 0 {
		held = held[:i]
	} else if now == u.Undoing.Left && now != (gitobj.Oid{}) {
		if u.Undoing.Back || u.Undoing.Earlier == nil { // Below version 8 a change does not say which way it went.
			return nil
		}
		held = nil // Later releases, since undone, have made the tag let go of the commit.
	} else if i := slices.Index(held, u.Undoing.Left); i >= 0 {
		held = held[:i+1]
	}
	return append(held, now)
}

// cameBefore reports whether a commit was released before the one to which the undo returns the tag. A rollback leads to such a one.
func (u *step) cameBefore(commit gitobj.Oid) bool {
	c := u.Undoing
	return slices.Contains(c.Earlier, commit) || commit == c.Left && c.Back
}

// reviveTree revives the files of a tree that have been purged since the change. The ref would have prevented
// that if it had been there. If there is another purge between two steps, the search starts again.
// A pull request would have kept only what it adds, so the files of base, the tree that it started from, are left out.
func (u *step) reviveTree(root, base trees.PageID) (done bool, _ error) {
	if u.Purges != u.Row.Purges {
		u.Purges, u.After = u.Row.Purges, ""
	} else if u.Purges == u.Undoing.Purges {
		return true, nil
	}
	f := trees.NewForest(u.tx.View, u.Repo)
	for {
		list, err := browsing.ListTree{Repo: u.Repo, Root: root, Recursive: true, After: u.After, Limit: 64}.Run(u.tx.View)
		for _, e := range list.Entries {
			if err == nil && e.Kind.InBundles() {
				if u.tx.Spent() {
					return false, nil
				}
				if base == (trees.PageID{}) || f.File(base, e.Name).SHA256 != e.SHA256 {
					err = u.Revive(e.SHA256)
				}
			}
		}
		u.After = list.Next
		if list.Next == "" || err != nil || u.tx.Spent() {
			return list.Next == "", err
		}
	}
}
