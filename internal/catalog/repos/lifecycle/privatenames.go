package lifecycle

// This file keeps a name private after a private repository has given it up.
//
// A job goes on uploading to the name that it was given, and its upload creates the repository if there is none. So the next
// repository of such a name is private unless its creator asks for a public one, and no public repository can be moved there.

import (
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trash"
)

// freedNames says whether each name was private when it was last given up. The rows stay for good, since a job
// may run again at any time.
var freedNames = catalog.NewTable[bool](0xd0).AddedIn(catalog.V3) // repos.NameKey

func init() { catalog.RegisterQuery(catalog.V3, "IsPrivateName", IsPrivateName{}) }

// noteFreed records whether a name that a repository gives up was private. A former name may have been private although
// the repository has been made public since, so only the present name is ever recorded as public.
func noteFreed(tx *catalog.Tx, repo repos.Repo, name string) {
	if repo.Private || name == repo.Name {
		freedNames.Put(tx, repos.NameKey(repo.Type, name), repo.Private)
	}
}

// IsPrivateName asks whether a name leads to a private repository, or was last given up by one.
type IsPrivateName struct {
	Type repos.RepoType
	Name string
}

// Run implements Query.
func (q IsPrivateName) Run(v *catalog.View) (bool, error) {
	repo, err := repos.GetRepo(q).Run(v)
	if err == nil && (repo.Private || strings.EqualFold(repo.Name, q.Name)) {
		return repo.Private, nil
	}
	if private, recorded := freedNames.Get(v, repos.NameKey(q.Type, q.Name)); recorded {
		return private, nil
	}
	return wasPrivateInTrail(v, string(q.Type)+"/"+q.Name), nil
}

// trailDepth bounds how many of a repository's audit entries are searched for its visibility.
const trailDepth = 10_000

// wasPrivateInTrail judges a name that was given up before version 3, of which only the audit trail has a record.
// If the trail shows that the name was in use but not that it was public, the name counts as private.
func wasPrivateInTrail(v *catalog.View, typedName string) bool {
	// After a move to another owner, the newest entry under the old name has no repository id. So two entries are read.
	named := catalog.Acts(v, 0, 2, catalog.OfRepoName(typedName))
	i := slices.IndexFunc(named, func(a catalog.Act) bool { return a.Repo != 0 })
	if i < 0 {
		return len(named) > 0
	}
	last := named[i]
	if deleted, ok := trash.LastDeleted(v, typedName); ok && deleted.ID == last.Repo && last.Action == "repo.delete" {
		return deleted.Private
	}
	history := catalog.Acts(v, 0, trailDepth, catalog.OfRepo(last.Repo))
	for _, a := range history {
		if a.Action == "repo.create" || a.Action == "repo.visibility" {
			// This is the newest entry that set the visibility. If it came after the name was given up, it changed the
			// visibility, so the repository was private on one side of it, and the name counts as private.
			return a.Number > last.Number || strings.HasPrefix(a.Detail, repos.Visibility(true))
		}
	}
	repo, exists := repos.ByID(v, last.Repo)
	return !exists || repo.Private || len(history) == trailDepth
}

// wouldPublish reports whether the name is private and the repository is not. If the repository
// had that name, the jobs that still upload to it would publish their files.
func wouldPublish(v *catalog.View, repo repos.Repo, name string) bool {
	if !v.Has(catalog.PrivateNamesStayPrivate) || repo.Private {
		return false
	}
	private, _ := IsPrivateName{repo.Type, name}.Run(v)
	return private
}

// RefusePrivateName refuses to give an existing public repository a private name. advice says what to do instead.
func RefusePrivateName(v *catalog.View, repo repos.Repo, advice string) error {
	if wouldPublish(v, repo, repo.Name) {
		return catalog.Refuse(catalog.Invalid, "%s was last the name of a private repository, and this one is public, "+
			"so a job that still uploads to that name would publish its files: %s", repo.Name, advice)
	}
	return nil
}
