package revisions

// This file says which commits a squash may have taken from a branch that has been made, moved or restored since they were made.

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/format/refname"
)

// placings has the Seq of the commit at which a branch was last put, other than by a commit of its own.
var placings = catalog.NewTable[uint64](0x66).AddedIn(catalog.V7).ByRepo() // repository, name

// NotePlaced records that a ref has been put at a commit that existed already.
func NotePlaced(tx *catalog.Tx, repo catalog.RepoID, ref Ref) {
	if tx.Has(catalog.SquashesKeepTheirSteps) && strings.HasPrefix(ref.Name, refname.BranchPrefix) {
		at, _ := CommitByID(tx.View, repo, ref.Commit)
		placings.Put(tx, refKey(repo, ref.Name), at.Seq)
	}
}

// MayHaveSquashed reports whether a squash of the branch may have taken in the commit with this Seq, which is older than the branch's
// last placing. It cannot have if the branch was put at a commit from before that one.
func MayHaveSquashed(v *catalog.View, repo catalog.RepoID, branch string, seq uint64) bool {
	ref, _ := RefByName(v, repo, branch)
	head, _ := CommitByID(v, repo, ref.Commit)
	root, _ := CommitBySeq(v, repo, head.FirstSeq)
	placed, _ := placings.Get(v, refKey(repo, branch))
	return root.SquashOf == branch && seq < root.Seq && seq <= placed
}
