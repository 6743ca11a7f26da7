package pullapi

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
)

// releaseLatest is releaseOnce, and begins again if a squash takes away the commit that the revision named while that is checked.
func (c *call) releaseLatest(req progress.Release, tag releasing.Tag, loaded releasing.Loaded) (releasing.Released, error) {
	if req.Back {
		return c.releaseOnce(req, tag, loaded)
	}
	const tries = 3 // Each asks the leader, since the squash came after this request's confirmation.
	for range tries {
		at, err := api.Read(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: req.Revision})
		if err != nil {
			return releasing.Released{}, err
		}
		ofCommit := req
		ofCommit.Revision = at.ID.String()
		done, err := c.releaseOnce(ofCommit, tag, loaded)
		if err == nil {
			return done, nil
		} else if _, gone := api.Read(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: ofCommit.Revision}); catalog.CodeOf(gone) != trees.RevisionNotFound {
			return done, err
		}
	}
	return releasing.Released{}, api.Errorf(http.StatusServiceUnavailable, "%s was squashed each time that it was checked: try again", req.Revision)
}
