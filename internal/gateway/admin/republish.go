package admin

import (
	"net/http"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
)

// RepublishRoute makes public again what a restore has made private. The catalog decides who may.
const RepublishRoute Route[Republish, Republished] = "republish"

// Republish names an owner, or with All means every owner.
type Republish struct {
	Owner  string `json:"owner"`
	All    bool   `json:"all"`
	DryRun bool   `json:"dry_run"`
	// Upstream says that no account is missing, so that the upstream hub's names are served again. It needs no owner.
	Upstream bool `json:"upstream,omitempty"`
}

// Republished lists the repositories that are public again, and those that stay private because they have changed since the restore.
type Republished struct {
	Public  []string `json:"public"`
	Changed []string `json:"changed"`
}

func (s *Server) republish(r *http.Request, c api.Caller, in Republish) (Republished, error) {
	l, out := s.lookup(r), Republished{[]string{}, []string{}}
	onlyUpstream := in.Upstream && !in.All && in.Owner == ""
	if in.All == (in.Owner != "") && !onlyUpstream {
		return out, api.Invalid("name one owner, or ask for all")
	}
	if in.Upstream && !in.DryRun {
		if _, err := api.Do(l, repos.ConfirmOwners{By: c.ID}); err != nil {
			return out, err
		}
	}
	if onlyUpstream {
		return out, nil
	}
	cmd := repos.Republish{By: c.ID, Owner: in.Owner, DryRun: in.DryRun}
	for more := true; more; more = cmd.From != 0 {
		step, err := api.Do(l, cmd)
		if err != nil {
			return out, err
		}
		out.Public, out.Changed, cmd.From = append(out.Public, step.Public...), append(out.Changed, step.Changed...), step.Next
	}
	var err error
	for done := in.DryRun; !done && err == nil; {
		done, err = api.Do(l, accounts.ReleaseDefaults{By: c.ID, Owner: in.Owner})
	}
	return out, err
}
