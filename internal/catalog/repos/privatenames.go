package repos

// A job keeps uploading to the name that it was given, and its upload creates the repository if there is none.
// So a name that a private repository has given up stays private: the next repository of that name is private
// unless its creator asks for a public one, and no public repository can be moved there.

import (
	"slices"
	"strings"

	"granary/internal/catalog"
)

// freedNames says whether each name was private when it was last given up. The rows stay for good, since a job
// may run again at any time.
var freedNames = catalog.NewTable[bool](0xd0).AddedIn(catalog.V3) // repoNameKey

func init() { catalog.RegisterQuery(catalog.V3, "IsPrivateName", IsPrivateName{}) }

// noteFreed records that a repository gives up a name. A former name that was private stays so when the
// repository is published under its new name, so only the present name is ever recorded as public.
func noteFreed(tx *catalog.Tx, repo Repo, name string) {
	if tx.Version() >= catalog.V3 && (repo.Private || name == repo.Name) {
		freedNames.Put(tx, repoNameKey(repo.Type, name), repo.Private)
	}
}

// IsPrivateName asks whether a name leads to a private repository, or was last given up by one.
type IsPrivateName struct {
	Type RepoType
	Name string
}

// Run implements Query.
func (q IsPrivateName) Run(v *catalog.View) (bool, error) {
	repo, err := GetRepo(q).Run(v)
	if err == nil && (repo.Private || strings.EqualFold(repo.Name, q.Name)) {
		return repo.Private, nil
	}
	if private, recorded := freedNames.Get(v, repoNameKey(q.Type, q.Name)); recorded {
		return private, nil
	}
	return wasPrivateInTrail(v, string(q.Type)+"/"+q.Name), nil
}

// trailDepth bounds how many of a repository's audit entries are searched for its visibility.
const trailDepth = 10_000

// wasPrivateInTrail judges a name that was given up before version 3, of which only the audit trail has a record.
// If the trail shows that the name was in use but not that it was public, the name counts as private.
func wasPrivateInTrail(v *catalog.View, typedName string) bool {
	// The entry that a move to another owner leaves under the old name has no repository, so two are read.
	named := catalog.Acts(v, 0, 2, catalog.OfRepoName(typedName))
	i := slices.IndexFunc(named, func(a catalog.Act) bool { return a.Repo != 0 })
	if i < 0 {
		return len(named) > 0
	}
	last := named[i]
	for _, id := range catalog.Newest(v, changeIndex, 0, 1, catalog.OfRepoName(typedName)) {
		if c, _ := changes.Get(v, catalog.IDKey(id)); c.Repo == last.Repo && last.Action == "repo.delete" {
			return c.Deleted.Private // the deletion can still be undone, so the row is there
		}
	}
	history := catalog.Acts(v, 0, trailDepth, catalog.OfRepo(last.Repo))
	for _, a := range history {
		if a.Action == "repo.create" || a.Action == "repo.visibility" {
			// A change after the name was given up means that the repository was private either before or after it.
			return a.Number > last.Number || strings.HasPrefix(a.Detail, visibility(true))
		}
	}
	repo, exists := ByID(v, last.Repo)
	return !exists || repo.Private || len(history) == trailDepth
}

// wouldPublish reports whether the name is private and the repository is not, so that
// the jobs that still upload to the name would publish their files in the repository.
func wouldPublish(v *catalog.View, repo Repo, name string) bool {
	if v.Version() < catalog.V3 || repo.Private {
		return false
	}
	private, _ := IsPrivateName{repo.Type, name}.Run(v)
	return private
}

// refusePrivateName refuses to give an existing public repository a private name. advice says what to do instead.
func refusePrivateName(v *catalog.View, repo Repo, advice string) error {
	if wouldPublish(v, repo, repo.Name) {
		return catalog.Refuse(catalog.Invalid, "%s was last the name of a private repository, and this one is public, "+
			"so a job that still uploads to that name would publish its files: %s", repo.Name, advice)
	}
	return nil
}
