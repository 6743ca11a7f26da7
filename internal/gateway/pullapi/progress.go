package pullapi

import (
	"net/http"

	"granary/internal/catalog/repos"
	"granary/internal/format/progress"
	"granary/internal/gateway/api"
	"granary/internal/gateway/rollout"
	"granary/internal/gateway/steptimes"
)

// maxReport bounds the bytes of a report. It is enough for the longest texts that are allowed, even if JSON escapes
// every byte.
const maxReport = 8 << 10

// maxAskedFor is more than the bytes of any repository's name.
const maxAskedFor = 256

// Watch adds the route by which servers report their progress.
func (s *Server) Watch(mux api.Router, board *rollout.Board, steps *steptimes.Log) {
	record := s.patientRoute(func(c *call) error {
		report, err := readReport(c.w, c.Request)
		if err != nil {
			return err
		}
		isOutsider := rollout.IsOutsider(c.caller.Identity, c.repo)
		board.Record(c.caller.Name, isOutsider, c.repo.DisplayName(), askedFor(c.Request), c.repo.ID, report)
		steps.Reported(c.repo.ID, c.caller.ID, isOutsider, report)
		c.w.WriteHeader(http.StatusNoContent)
		return nil
	})
	mux.Handle("POST "+Prefix+"/progress", api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		err := record(w, r)
		if err != nil {
			s.recordLateStop(w, r, board)
		}
		return err
	}))
}

// recordLateStop hears a follower that is stopped after its repository was deleted, so that a new one of that name does not wait
// for it. That changes only what the same user has reported before, and the answer stays the same.
func (s *Server) recordLateStop(w http.ResponseWriter, r *http.Request, board *rollout.Board) {
	report, err := readReport(w, r)
	if err != nil || !report.Stopped || len(askedFor(r)) > maxAskedFor {
		return
	}
	if _, caller, err := s.auth.Authenticate(r); err == nil && s.auth.MayBrowse(caller) == nil {
		board.RecordLateStop(caller.Name, askedFor(r), report)
	}
}

func readReport(w http.ResponseWriter, r *http.Request) (report progress.Report, _ error) {
	if err := api.ReadJSON(w, r, maxReport, &report); err != nil {
		return report, err
	} else if err := report.Check(); err != nil {
		return report, api.Invalid("%v", err)
	}
	return report, nil
}

// askedFor returns the name that a request gives its repository, in the form of DisplayName.
func askedFor(r *http.Request) string {
	return repos.Repo{Type: repos.RepoType(r.PathValue("type")), Name: r.PathValue("owner") + "/" + r.PathValue("name")}.DisplayName()
}
