package parts

// This file finds a step's branch. One that does not exist is made from main by the step's commit, and no sooner, so that nobody
// can take main's files for the step's.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// target returns the step's ref, if its user may commit to it or make it. A branch that is yet to be made has no commit.
func (s Step) target(v *catalog.View) (revisions.Ref, error) {
	_, ref, err := committing.Target(v, s.User, s.Repo, s.Rev, false)
	if catalog.CodeOf(err) != trees.RevisionNotFound || !v.Has(catalog.StepsMakeTheirBranch) || !refname.IsValid(s.Rev) {
		return ref, err
	} else if _, err := repos.OpenAs(v, s.User, s.Repo, accounts.Write); err != nil {
		return ref, err
	}
	return revisions.Ref{Name: refname.BranchPrefix + s.Rev}, revisions.CheckUsableName(v, s.Repo, s.Rev)
}

func (s *step) hasBranch() bool { return s.head != gitobj.Oid{} }

// historySearched is how many of a branch's commits hasHad looks at.
const historySearched = 1000

// hasHad reports whether the commit is in the history of the step's branch. It is also true if it would lie further back than is searched.
func (s *step) hasHad(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) bool {
	wanted, found := revisions.CommitByID(v, repo, id)
	at, _ := revisions.CommitByID(v, repo, s.head)
	if !found || at.Depth-wanted.Depth > historySearched {
		return found
	}
	for at.Depth > wanted.Depth {
		at, _ = revisions.CommitByID(v, repo, at.Parent)
	}
	return at.ID == id
}
