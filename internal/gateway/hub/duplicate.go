package hub

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/gateway/api"
)

type duplicateRequest struct {
	Repository, ResourceGroupID string
	visibility
}

func (c *call) duplicate(req duplicateRequest) error {
	if req.ResourceGroupID != "" {
		return notImplemented("resource groups")
	}
	private, err := c.newPrivate(req.visibility, c.kind, req.Repository, c.repo.Private)
	if err != nil {
		return err
	}
	id, err := api.Do(c.Lookup, lifecycle.BeginDuplicate{User: c.caller.ID, Source: c.repo.ID, Name: req.Repository, Private: private})
	if err == nil {
		var repo repos.Repo
		if repo, err = c.finishCopy(id); err == nil {
			return c.created(repo, nil)
		}
		if c.Cluster.Version() >= catalog.V2 {
			api.Abandon(c.Lookup, lifecycle.AbandonDuplicate{User: c.caller.ID, Repo: id})
		}
	}
	return c.created(repos.Repo{Type: c.kind, Name: req.Repository}, c.explainRefusal(req.visibility, c.kind, req.Repository, err))
}

// finishCopy runs a copy's steps, and stages again the files that they find weak.
func (c *call) finishCopy(id catalog.RepoID) (repos.Repo, error) {
	var lastWeak catalog.SHA256
	for tries := 0; ; {
		step, err := api.Do(c.Lookup, lifecycle.ContinueDuplicate{User: c.caller.ID, Repo: id})
		if err != nil || step.Done {
			return step.Repo, err
		}
		if len(step.Weak) == 0 {
			continue
		}
		tries++
		if step.Weak[0] != lastWeak {
			tries, lastWeak = 0, step.Weak[0]
		} else if tries == commitTries {
			return step.Repo, api.Errorf(http.StatusServiceUnavailable, "file %s is short of copies: try again later", lastWeak)
		}
		if err := c.Files.MakeDurable(c.Request.Context(), c.target(), step.Weak); err != nil {
			return step.Repo, err
		}
	}
}
