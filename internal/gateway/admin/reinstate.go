package admin

import (
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
)

// ReinstateRoute gives back the access that a restore has suspended, and lists it. The catalog decides who may.
const ReinstateRoute Route[Reinstate, []accounts.Standing] = "reinstate"

// Reinstate names a user, or with All means every user.
type Reinstate struct {
	User   string `json:"user"`
	All    bool   `json:"all"`
	DryRun bool   `json:"dry_run"`
}

func (s *Server) reinstate(r *http.Request, c api.Caller, in Reinstate) ([]accounts.Standing, error) {
	if in.All == (in.User != "") {
		return nil, api.Invalid("name one user, or ask for all")
	}
	all, cmd := []accounts.Standing{}, accounts.Reinstate{By: c.ID, User: in.User, DryRun: in.DryRun}
	for more := true; more; more = cmd.From != 0 {
		step, err := api.Do(s.lookup(r), cmd)
		if err != nil {
			return nil, err
		}
		all, cmd.From = append(all, step.Accounts...), step.Next
	}
	return all, nil
}
