package pullapi

import (
	"context"

	"granary/internal/gateway/api"
	"granary/internal/gateway/tracker"
	"granary/internal/parallel"
)

// Track adds the route by which servers find each other.
func (s *Server) Track(mux api.Router, t *tracker.Tracker) {
	mux.Handle("POST "+Prefix+"/announce", s.patientRoute(func(c *call) error {
		return t.Serve(c.w, c.Request, tracker.Reader{User: c.caller.ID.Share(), Repo: c.repo.ID, MayRead: c.mayRead})
	}))
}

// mayRead refuses unless each file is in some repository that the caller can read.
func (c *call) mayRead(files []string) error {
	return parallel.For(c.Request.Context(), len(files), filesAtOnce, func(_ context.Context, i int) error {
		_, err := c.readable(files[i])
		return err
	})
}
