package discussions

// A merge brings only the changes that a pull request has made since its base. That base may itself have changes which the target
// lacks, since a pull request can start from any commit, and a branch can be moved back. Its files would then not arrive as they were reviewed.

import (
	"cmp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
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

// checkBaseHasArrived refuses to merge the changes into target if that would leave out some from which they started.
func checkBaseHasArrived(v *catalog.View, repo catalog.RepoID, d threads.Discussion, target revisions.Commit, changes []trees.Difference) error {
	a := arrivals{v, repo, trees.NewForest(v, repo), target, revisions.LineageOf(v, repo, target)}
	base, _ := revisions.CommitByID(v, repo, d.Base)
	own := map[string]bool{trees.AttributesPath: true} // the merge itself adds the rules that the large files need
	for _, c := range changes {
		own[c.Path] = true
	}
	var lacking []string
	for _, c := range a.forest.Diff(a.fork(base).Root, base.Root) {
		// A squash that has not arrived may still have files from commits that have.
		if !own[c.Path] && !trees.SameFile(a.forest.File(target.Root, c.Path), c.New) && !a.hasHad(c.New) {
			lacking = append(lacking, c.Path)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return catalog.Refuse(catalog.Exists, "cannot merge: this pull request started from the commit %.12s, whose changes to %.1000s the branch lacks. "+
		"Merge those first, or open a pull request from the branch's head", d.Base.String(), strings.Join(lacking, ", "))
}

// hasHad reports whether a version of a file was written by a commit of the lineage.
func (a arrivals) hasHad(file trees.TreeEntry) bool {
	has, _ := a.lineage.Has(file.Seq)
	return file.IsFile() && has
}

// fork returns the newest of c and its ancestors that has arrived, or the zero commit if none has.
func (a arrivals) fork(c revisions.Commit) revisions.Commit {
	for range revisions.LineageDepth {
		if c.Seq == 0 || a.has(c) {
			break
		}
		c, _ = revisions.CommitByID(a.v, a.repo, c.Parent)
	}
	return c
}

// has reports whether c is part of the lineage, or the commit that merged its pull request is. Where that is not known, the files decide.
func (a arrivals) has(c revisions.Commit) bool {
	has, known := a.lineage.Has(c.Seq)
	if has {
		return true
	}
	pull, _, proposed := committing.PullOf(a.v, a.repo, c)
	if proposed && pull.Status == threads.Merged {
		proposed = false
		if pull.MergeSeq == 0 {
			merge, _ := revisions.CommitByID(a.v, a.repo, pull.Merge)
			pull.MergeSeq = merge.Seq
		}
		has, known = a.lineage.Has(pull.MergeSeq)
		known = known && pull.MergeSeq != 0
	}
	if known {
		return has
	}
	return !a.filesLack(c, proposed)
}

// filesLack reports whether the head has an older version of a file that c changed. A file that the head does not have may have
// been deleted since, so that counts only if c is no more than proposed.
func (a arrivals) filesLack(c revisions.Commit, proposed bool) bool {
	parent, _ := revisions.CommitByID(a.v, a.repo, c.Parent)
	for _, change := range a.forest.Diff(parent.Root, c.Root) {
		now, changedAt := a.forest.File(a.head.Root, change.Path), cmp.Or(change.New.Seq, c.Seq)
		if !trees.SameFile(now, change.New) && now.Seq < changedAt && (now.IsFile() || proposed) {
			return true
		}
	}
	return false
}
