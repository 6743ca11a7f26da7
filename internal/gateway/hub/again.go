package hub

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
)

// If a gateway is lost while it is asked to create a repository or a branch, the load balancer sends the request on to
// one of the routes in this file. They create nothing, because the first request may have succeeded, and somebody may
// have deleted the result since. They only say whether it exists now, and leave it to the client to try again.

func (c *call) createRepoAgain() error {
	req, t, name, err := c.named()
	if err != nil {
		return err
	}
	repo, err := c.existing(t, name)
	if catalog.CodeOf(err) == repos.RepoNotFound {
		return notFoundAfterLoss(name)
	} else if err != nil {
		return c.explainRefusal(req.visibility, t, name, err)
	}
	return c.exists(req, repo, existsAfterLoss("the repository "+repo.Name))
}

func (c *call) createBranchAgain() error {
	_, err := api.Fresh(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: refname.BranchPrefix + c.rev()})
	if catalog.CodeOf(err) == trees.RevisionNotFound {
		return notFoundAfterLoss("the branch " + c.rev())
	} else if err != nil {
		return err
	}
	return existsAfterLoss("the branch " + c.rev())
}

func existsAfterLoss(what string) error {
	return catalog.Refuse(catalog.Exists, "%s exists, perhaps from this request, whose first answer was lost", what)
}

func notFoundAfterLoss(what string) error {
	return api.Errorf(http.StatusNotFound, "%s was not found after a gateway was lost while it was asked to create it: try again", what)
}
