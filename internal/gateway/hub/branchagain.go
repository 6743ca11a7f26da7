package hub

import (
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/refnames"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
)

// createBranchAgain is where the load balancer sends the creation of a branch whose answer was lost. It creates
// nothing, since the first copy may have, and somebody may have deleted that branch since.
func (c *call) createBranchAgain() error {
	refs, err := api.Fresh(c.Lookup, revisions.ListRefs{Repo: c.repo.ID})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(refs, func(ref revisions.Ref) bool { return ref.Name == refnames.BranchPrefix+c.rev() }) {
		return catalog.Refuse(catalog.Exists, "the branch %s exists, perhaps from this request, whose first answer was lost", c.rev())
	}
	return api.Errorf(http.StatusNotFound, "the branch %s was not found after a gateway was lost while it was asked to create it: try again", c.rev())
}
