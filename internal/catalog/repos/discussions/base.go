package discussions

// A merge brings only the changes that a pull request has made since its base. That base may itself have changes which the target
// lacks, since a pull request can start from any commit, and a branch can be moved back. Its files would then not arrive as they were reviewed.

import (
	"cmp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
)

// arrivals says which commits have reached the head of a branch.
type arrivals struct {
	v       *catalog.View
	repo    catalog.RepoID
	forest  *trees.Forest
	head    revisions.Commit
	lineage *revisions.Lineage
}

// checkBaseHasArrived refuses to merge the changes into target if that may leave out some from which they started.
func checkBaseHasArrived(v *catalog.View, repo catalog.RepoID, d threads.Discussion, target revisions.Commit, changes []trees.Difference) error {
	a := arrivals{v, repo, trees.NewForest(v, repo), target, revisions.LineageOf(v, repo, target)}
	own := map[string]bool{trees.AttributesPath: true} // the merge itself adds the rules that the large files need
	for _, c := range changes {
		own[c.Path] = true
	}
	var lacking []string
	for _, c := range a.inDoubt(d) {
		// A squash that has not arrived may still have files from commits that have.
		if !own[c.Path] && !trees.SameFile(a.forest.File(target.Root, c.Path), c.New) && !a.hasHad(c.New) {
			lacking = append(lacking, c.Path)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return catalog.Refuse(catalog.Exists, "cannot merge: this pull request started from the commit %.12s, and the branch's history does not show "+
		"that commit's state of %.1000s. Merge those changes first, or open a pull request from the branch's head",
		d.Base.String(), strings.Join(slices.Compact(slices.Sorted(slices.Values(lacking))), ", "))
}

// hasHad reports whether a version of a file was written by a commit of the lineage.
func (a arrivals) hasHad(file trees.TreeEntry) bool {
	has, _ := a.lineage.Has(file.Seq)
	return file.IsFile() && has
}

// inDoubt lists the changes up to a pull request's base that the head cannot be shown to have received. New is what the base has.
func (a arrivals) inDoubt(d threads.Discussion) []trees.Difference {
	base, _ := revisions.CommitByID(a.v, a.repo, d.Base)
	c := base
	for range revisions.LineageDepth {
		has, known := a.has(c)
		switch {
		case has:
			return a.forest.Diff(c.Root, base.Root)
		case !known:
			return append(a.forest.Diff(c.Root, base.Root), a.inDoubtByFiles(d, c, base)...)
		case c.Depth <= 1:
			return a.forest.Diff(a.forkBehind(c).Root, base.Root)
		}
		c, _ = revisions.CommitByID(a.v, a.repo, c.Parent)
	}
	return a.forest.Diff(a.head.Root, base.Root)
}

// has reports whether c is part of the lineage, or the commit that merged its pull request is.
func (a arrivals) has(c revisions.Commit) (has, known bool) {
	if has, known = a.lineage.Has(c.Seq); has {
		return true, true
	}
	pull, _, proposed := committing.PullOf(a.v, a.repo, c)
	if !proposed || pull.Status != threads.Merged {
		return false, known
	}
	if pull.MergeSeq == 0 {
		merge, _ := revisions.CommitByID(a.v, a.repo, pull.Merge)
		pull.MergeSeq = merge.Seq
	}
	if pull.MergeSeq == 0 {
		return false, false
	}
	return a.lineage.Has(pull.MergeSeq)
}

// forkBehind returns a commit with the files that the head and first last had in common. first has no parent, and has not arrived.
// If squashes have taken those files it returns the head, so that every difference is in doubt.
func (a arrivals) forkBehind(first revisions.Commit) revisions.Commit {
	if len(first.Replaces) == 0 && first.Count == 0 {
		return first // It started from nothing.
	} else if isIn(a.lineage, first) {
		return first
	}
	replaced, c := revisions.LineageOf(a.v, a.repo, first), a.head
	for range revisions.LineageDepth {
		if isIn(replaced, c) {
			return c
		} else if c.Depth <= 1 {
			break
		}
		c, _ = revisions.CommitByID(a.v, a.repo, c.Parent)
	}
	return a.head
}

// isIn reports whether a lineage has c, or the commit whose files c took as a squash.
func isIn(l *revisions.Lineage, c revisions.Commit) bool {
	has, _ := l.Has(c.Seq)
	if !has && len(c.Replaces) > 0 {
		has, _ = l.Has(c.Replaces[0].Newest)
	}
	return has
}

// inDoubtByFiles is inDoubt for a base whose ancestor c, or which itself, is older than all that is known of the lineage.
// A file that the head has written since is in no doubt. One that it does not have may have been deleted, or may never have come.
func (a arrivals) inDoubtByFiles(d threads.Discussion, c, base revisions.Commit) []trees.Difference {
	stayed := !freshness.RefMayBeReassignedSince(a.v, a.repo, d.Target, d.Opened)
	if stayed && d.AtHead {
		return nil
	}
	pull, pullsBase, proposed := committing.PullOf(a.v, a.repo, c)
	if proposed && pull.Status == threads.Merged {
		c, proposed = pullsBase, false // It cannot have deleted what the branch added meanwhile.
	}
	// Before version 7 no pull request recorded where it was opened, and nearly all are opened at the head.
	trusted := stayed && d.Opened == 0 && !proposed
	changes := a.forest.Diff(a.head.Root, base.Root)
	if !trusted && trees.TooManyToCommit(a.v, changes) {
		return changes // The list is cut short.
	}
	return slices.DeleteFunc(changes, func(change trees.Difference) bool {
		if !change.Old.IsFile() {
			return trusted
		}
		return change.Old.Seq > cmp.Or(change.New.Seq, c.Seq)
	})
}
