package discussions

// A merge brings only the changes that a pull request has made since its base. That base may itself have changes which the target
// lacks, since a pull request can start from any commit, such as another one's head. Its files would then not arrive as they were reviewed.

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
)

// forkDepth is how far back fork follows each of the two histories.
const forkDepth = 1000

// checkBaseHasArrived refuses to merge the changes into target if that would leave out some from which they started.
func checkBaseHasArrived(v *catalog.View, repo catalog.RepoID, d threads.Discussion, target revisions.Commit, changes []trees.Difference) error {
	base, _ := revisions.CommitByID(v, repo, d.Base)
	own := map[string]bool{}
	for _, c := range changes {
		own[c.Path] = true
	}
	var lacking []string
	f := trees.NewForest(v, repo)
	for _, c := range f.Diff(fork(v, repo, d, base, target).Root, base.Root) {
		// The merge itself adds the rules that the large files need.
		if !own[c.Path] && c.Path != trees.AttributesPath && !trees.SameFile(f.File(target.Root, c.Path), c.New) {
			lacking = append(lacking, c.Path)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return catalog.Refuse(catalog.Exists, "cannot merge: this pull request started from the commit %.12s, whose changes to %.1000s the branch lacks. "+
		"Merge those first, or open a pull request from the branch's head", d.Base.String(), strings.Join(lacking, ", "))
}

// fork returns the newest of base and its ancestors that has reached the target, as part of its history or by a merge. A squash or
// forkDepth can hide the target's older history. Only pull requests' commits are then known to be no part of it.
func fork(v *catalog.View, repo catalog.RepoID, d threads.Discussion, base, target revisions.Commit) revisions.Commit {
	known, passed := true, 0
	for range forkDepth {
		for ; known && target.Seq > base.Seq; passed++ {
			target, known = revisions.CommitByID(v, repo, target.Parent)
			known = known && passed < forkDepth
		}
		pull, err := threads.ByNum(v, repo, base.Pull)
		merged := err == nil && pull.Status == threads.Merged && pull.Target == d.Target
		parent, hasParent := revisions.CommitByID(v, repo, base.Parent)
		if base.ID == target.ID || merged || !known && err != nil || !hasParent {
			break
		}
		base = parent
	}
	return base
}
