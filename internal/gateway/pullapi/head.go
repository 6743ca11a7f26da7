package pullapi

import (
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/rollout"
)

// Follow adds the route by which a follower learns what its revision names. If it knows that already, the request is held
// until there is a change. The answer is then looked up afresh, with the caller's access, as for a request that has just come.
func (s *Server) Follow(mux api.Router, watcher *rollout.Watcher) {
	mux.Handle("GET "+Prefix+"/revision/{rev...}", api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		var rev releasing.GetHead
		var head progress.Head
		lookUp := s.route(func(c *call) error {
			rev = releasing.GetHead{Repo: c.repo.ID, Rev: r.PathValue("rev")}
			found, err := api.Fresh(c.Lookup, rev)
			if catalog.CodeOf(err) == catalog.Upgrading { // A gateway that has not been upgraded gives the same status.
				return api.Errorf(http.StatusNotImplemented, "%v", err)
			}
			head = rollout.HeadOf(c.repo.ID, found)
			return err
		})
		known := r.URL.Query().Get("known")
		if known != "" {
			_ = rollout.AwaitBeat(r.Context()) // If the caller has left, the lookup fails.
		}
		err := lookUp(w, r)
		if err == nil && head.Digest() == known {
			memory.Restart(r.Context())
			watcher.Await(r.Context(), rev, known)
			if r.Context().Err() != nil {
				return nil // A follower that stops is no failure of the hub's.
			}
			err = lookUp(w, r)
		}
		if err != nil {
			return err
		}
		w.Header().Set("Cache-Control", "no-store")
		return api.JSON(w, http.StatusOK, head)
	}))
}
