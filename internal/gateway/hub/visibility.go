package hub

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/client/hubapi"
	"granary/internal/gateway/api"
)

// visibility is how a request says public or private. Which field it uses depends on the client's
// version.
type visibility struct {
	Visibility string
	Private    *bool
}

// private reports whether the request asks for a private repository, or returns otherwise if it
// does not say. If its two fields disagree, private wins.
func (v visibility) private(otherwise bool) (bool, error) {
	switch {
	case v.Visibility != "" && v.Visibility != "public" && v.Visibility != "private":
		return false, api.Invalid("visibility must be public or private, not %.20q", v.Visibility)
	case v.Visibility == "" && v.Private == nil:
		return otherwise, nil
	}
	return v.Visibility == "private" || v.Private != nil && *v.Private, nil
}

// newPrivate decides whether a new repository of this name is private. If the request does not say, it is private if
// its owner's repositories are by default, or if the name has belonged to a private one. Older clients send `private:
// false` when their user has said nothing, so only the field `visibility` counts as asking for a public repository.
func (c *call) newPrivate(v visibility, t repos.RepoType, name string, otherwise bool) (bool, error) {
	private, err := v.private(otherwise)
	if private || err != nil || v.Visibility != "" {
		return private, err
	}
	owner, err := api.Fresh(c.Lookup, accounts.GetAccount{Name: repos.OwnerName(name)})
	if catalog.CodeOf(err) == catalog.NotFound {
		// The creation will be refused, unless the owner has been added just now. Private is then the safe choice.
		return true, nil
	}
	if owner.PrivateByDefault || err != nil {
		return true, err
	}
	return api.Read(c.Lookup, lifecycle.IsPrivateName{Type: t, Name: name})
}

// leadsTo finds the repository to which a name leads now, as its present name or a former one. It does not check
// whether the caller may see it.
func (c *call) leadsTo(t repos.RepoType, name string) (_ repos.Repo, found bool, _ error) {
	repo, err := api.Read(c.Lookup, repos.GetRepo{Type: t, Name: name})
	if catalog.CodeOf(err) == repos.RepoNotFound {
		return repo, false, nil
	}
	return repo, err == nil, err
}

// explainRefusal turns a refused creation into a 400 if the request asked for a private repository and the name leads
// to a public one. The stock client takes a 403 or a 409 to mean that the repository is there, and uploads to it.
func (c *call) explainRefusal(v visibility, t repos.RepoType, name string, refusal error) error {
	asked, _ := v.private(false)
	if code := catalog.CodeOf(refusal); !asked || code != catalog.Exists && code != catalog.Forbidden {
		return refusal
	}
	repo, found, err := c.leadsTo(t, name)
	if err != nil {
		return err
	}
	if !found || repos.Require(c.caller.Identity, repo, accounts.Read) != nil {
		return refusal
	}
	return c.refusePublic(v, repo, refusal)
}

// refusePublic is explainRefusal for a repository that the caller has found already. If only a restore has made it private,
// it is kept so.
func (c *call) refusePublic(v visibility, repo repos.Repo, refusal error) error {
	if asked, _ := v.private(false); !asked {
		return refusal
	}
	repo, err := c.keepPrivate(repo)
	if err != nil {
		return err
	}
	if !repo.Private {
		return api.Invalid("you asked for a private repository, but %s %s: "+
			"make it private first, choose another name, or do not ask for a private one", repo.Name, hubapi.ExistsAsPublic)
	}
	return refusal
}

// keepPrivate sees to it that `granary republish` does not publish a private repository to which the caller is about to upload.
// It returns the repository, which may have been published already.
func (c *call) keepPrivate(repo repos.Repo) (repos.Repo, error) {
	if !repo.Private {
		return repo, nil
	}
	atRisk, err := api.Read(c.Lookup, repos.MayBePublished{Repo: repo.ID})
	if atRisk {
		return api.Do(c.Lookup, repos.KeepPrivate{User: c.caller.ID, Repo: repo.ID})
	}
	return repo, err
}
