package lifecycle

// This file keeps a name private after a private repository has given it up.
//
// A job goes on uploading to the name that it was given, and its upload creates the repository if there is none. So the next
// repository of such a name is private unless its creator asks for a public one, and no public repository can be moved there.
// If the repository that gave the name up is made public, the name still leads to it, but only for reading.
//
// A name is judged across all types of repository, because an upload that forgets to say the type makes a model.

import (
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trash"
	"granary/internal/frozen"
)

// PrivateName refuses a change that has come to a public repository through a private name.
const PrivateName catalog.Code = "PrivateName"

func init() {
	catalog.RegisterQuery(catalog.V3, "IsPrivateName", IsPrivateName{})
	catalog.RegisterQuery(catalog.V4, "CheckNaming", CheckNaming{})
	catalog.RegisterNamingCheck(func(v *catalog.View, n catalog.Naming) error {
		_, err := CheckNaming(n).Run(v)
		return err
	})
}

// IsPrivateName asks whether a name is private. If a repository of this type has it as its present name, that one decides.
// Otherwise the name is private if it leads to a private repository of any type, or was last given up by one.
type IsPrivateName struct {
	Type repos.RepoType
	Name string
}

// Run implements Query.
func (q IsPrivateName) Run(v *catalog.View) (bool, error) {
	private, inUse := judgeName(v, q.Type, q.Name)
	if inUse || !v.Has(catalog.PrivateNamesSpanTypes) {
		return private, nil
	}
	for _, other := range []repos.RepoType{repos.Model, repos.Dataset, repos.Bucket} {
		if !private && other != q.Type && (other != repos.Bucket || v.Has(catalog.BucketsExist)) {
			private, _ = judgeName(v, other, q.Name)
		}
	}
	return private, nil
}

// judgeName says whether a name is private among the repositories of one type, and whether it is the present name of one.
func judgeName(v *catalog.View, t repos.RepoType, name string) (private, inUse bool) {
	repo, err := repos.GetRepo{Type: t, Name: name}.Run(v)
	inUse = err == nil && frozen.EqualFold(repo.Name, name)
	if repo.Private || inUse {
		return repo.Private, inUse
	}
	if private, recorded := repos.WasPrivate(v, t, name); recorded {
		return private, false
	}
	return wasPrivateInTrail(v, string(t)+"/"+name), false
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
	if !wouldPublish(v, repo, repo.Name) {
		return nil
	}
	because := "was last the name of a private repository"
	if v.Has(catalog.BucketsExist) {
		because = "is or was the name of a private model, dataset or bucket"
	} else if v.Has(catalog.PrivateNamesSpanTypes) {
		because = "is or was the name of a private model or dataset"
	}
	return catalog.Refuse(catalog.Invalid, "%s %s, and this one is public, "+
		"so a job that still uploads to that name would publish its files: %s", repo.Name, because, advice)
}

// CheckNaming asks whether a repository may be changed under a name. It may be cached by Versions.Names.
type CheckNaming catalog.Naming

// Run refuses with PrivateName if not.
func (q CheckNaming) Run(v *catalog.View) (none struct{}, _ error) {
	if repo, exists := repos.ByID(v, q.Repo); exists && wouldPublish(v, repo, q.Name) {
		return none, catalog.Refuse(PrivateName, "%s is a private name, but its repository is now public, as %s. Nothing was changed: "+
			"use that name if you mean to publish, or create %[1]s again to stay private", q.Name, repo.Name)
	}
	return none, nil
}
