package pullapi

import (
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/rollout"
)

// maxReport bounds the bytes of a report. It is enough for the longest texts that are allowed, even if JSON escapes
// every byte.
const maxReport = 8 << 10

// Watch adds the route by which servers report their progress.
func (s *Server) Watch(mux api.Router, board *rollout.Board) {
	mux.Handle("POST "+Prefix+"/progress", s.patientRoute(func(c *call) error {
		var report progress.Report
		if err := api.ReadJSON(c.w, c.Request, maxReport, &report); err != nil {
			return err
		}
		if err := report.Check(); err != nil {
			return api.Invalid("%v", err)
		}
		role, _ := c.caller.AccessTo(c.repo.Owner, c.repo.ID)
		board.Record(c.caller.Name, role == accounts.NoAccess && !c.caller.Operator, c.repo.DisplayName(), c.repo.ID, report)
		c.w.WriteHeader(http.StatusNoContent)
		return nil
	}))
}
