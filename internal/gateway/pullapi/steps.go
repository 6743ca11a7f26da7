package pullapi

import (
	"cmp"
	"net/http"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
	"granary/internal/gateway/steptimes"
)

// ServeSteps adds the route of `granary steps`.
func (s *Server) ServeSteps(mux api.Router, log *steptimes.Log) {
	mux.Handle("GET "+Prefix+"/steps", s.route(func(c *call) error {
		revision := cmp.Or(c.Request.URL.Query().Get("revision"), "main")
		head, err := api.Fresh(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: revision})
		if err != nil {
			return err
		}
		steps, err := log.Read(c.Lookup, c.caller.Identity, c.repo, revision, head.ID)
		if err != nil {
			return err
		}
		return api.JSON(c.w, http.StatusOK, steps)
	}))
}
