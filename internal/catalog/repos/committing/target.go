package committing

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
)

func init() { catalog.RegisterQuery(catalog.V1, "MayCommit", MayCommit{}) }

// Target finds the repository and the ref that rev names. It refuses unless the user
// may commit to that ref or, if newPull is set, may open a pull request against it.
func Target(v *catalog.View, user catalog.UserID, id catalog.RepoID, rev string, newPull bool) (repos.Repo, revisions.Ref, error) {
	repo, err := repos.OpenAs(v, user, id, accounts.Read)
	if err != nil {
		return repo, revisions.Ref{}, err
	}
	ref, ok := revisions.FindRef(v, id, rev)
	switch {
	case user == 0:
		err = catalog.Refuse(catalog.Forbidden, "this needs a token")
	case !ok:
		err = catalog.Refuse(trees.RevisionNotFound, "there is no branch %.255q", rev)
	case strings.HasPrefix(ref.Name, refname.BranchPrefix):
		if !newPull && repos.AccessOf(accounts.IdentityOf(v, user), repo) < accounts.Write {
			err = catalog.Refuse(catalog.Forbidden, "you need write access to %s; without it, open a pull request with create_pr", repo.Name)
		}
	case v.Has(catalog.TagWinsOverBranch) && revisions.HasRef(v, id, refname.BranchPrefix+rev):
		err = catalog.Refuse(catalog.Invalid, "%s means the tag of that name: for the branch, give the revision %s", rev, refname.BranchPrefix+rev)
	case newPull || !strings.HasPrefix(ref.Name, refname.PullPrefix):
		err = catalog.Refuse(catalog.Invalid, "%s is not a branch", ref.Name)
	default:
		d, _ := threads.ByRef(v, id, ref.Name)
		if err = MayManage(v, user, repo, d.Author); err == nil && d.Status != threads.Open {
			err = catalog.Refuse(catalog.Invalid, "pull request %d is %s", d.Num, d.Status)
		}
	}
	return repo, ref, err
}

// MayCommit makes MakeCommit's checks of the caller and the branch, so that a
// doomed upload fails before its bytes are sent. It may be cached by Versions.Names.
type MayCommit struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Rev     string
	NewPull bool
}

// Run returns the branch's head.
func (q MayCommit) Run(v *catalog.View) (revisions.Commit, error) {
	_, ref, err := Target(v, q.User, q.Repo, q.Rev, q.NewPull)
	head, _ := revisions.CommitByID(v, q.Repo, ref.Commit)
	return head, err
}
