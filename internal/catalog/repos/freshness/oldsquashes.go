package freshness

// This file makes up for the squashes of pull requests before version 5, which were not recorded as reassignments.
// A pull request's thread shows whether there has been one. It counts as made when the cluster rose to version 5.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/format/refname"
)

// riseKey is shorter than the key of any name.
var riseKey = catalog.Key{'v'}

func init() {
	catalog.OnReaching(catalog.OpeningsAreRecorded, func(tx *catalog.Tx) {
		reassignments.Put(tx, riseKey, Reassigned{Time: tx.Now, Command: tx.Meta().LastCommand})
	})
}

// unrecordedUntil says when to take an unrecorded squash to have been made. Before the rise no such bound is known, so the
// squash counts only against readers that may have begun at any time.
func unrecordedUntil(v *catalog.View) Reassigned {
	if rise, ok := reassignments.Get(v, riseKey); ok {
		return rise
	}
	return Reassigned{Command: 1}
}

// mayBeSquashed reports whether the ref is a pull request's, and may lack commits that were made in it.
func mayBeSquashed(v *catalog.View, repo catalog.RepoID, ref revisions.Ref) bool {
	if refname.PullNumber(ref.Name) == 0 {
		return false
	}
	d, _ := threads.ByRef(v, repo, ref.Name)
	head, _ := revisions.CommitByID(v, repo, ref.Commit)
	base, _ := revisions.CommitByID(v, repo, d.Base)
	return threads.MayHaveMorePushes(v, repo, d, head.Depth-base.Depth)
}
