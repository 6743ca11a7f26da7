package admin

import (
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/api"
)

// RetainRoute shows a rule to the owner of what it covers, and to that owner's members. The catalog decides who may change or try one.
const RetainRoute Route[Retain, Retention] = "retain"

// Retain asks about a repository's retention rule, or an owner's default. With neither Rule nor Remove, it changes nothing.
type Retain struct {
	Type   repos.RepoType `json:"type"`
	Repo   string         `json:"repo"`
	Owner  string         `json:"owner"` // if Repo is empty
	Rule   *policies.Rule `json:"rule"`
	Remove bool           `json:"remove"`
	DryRun bool           `json:"dry_run"`
}

// Retention is the rule in force, which a dry run leaves as it was.
type Retention struct {
	Rule policies.Rule `json:"rule"`
	// Own is false if the rule is the owner's default.
	Own    bool              `json:"own"`
	DryRun *leaderapi.DryRun `json:"dry_run,omitempty"`
	// Doubts come with a dry run. They name the branches on which its rule keeps more than it asks for.
	Doubts []leaderapi.Doubt `json:"doubts,omitempty"`
}

func (s *Server) retain(r *http.Request, c api.Caller, in Retain) (out Retention, _ error) {
	l, changes := s.lookup(r), in.Rule != nil || in.Remove
	if in.Rule != nil && in.Remove {
		return out, api.Invalid("a rule cannot be both set and removed")
	}
	repo, owner, err := s.findScope(&l, c, Scope{in.Type, in.Repo, in.Owner}, changes)
	if err != nil {
		return out, err
	}
	cmd := policies.SetRule{User: c.ID, Repo: repo, Owner: owner, Rule: in.Rule}
	if changes && !in.DryRun {
		if err := c.MayChange(); err != nil {
			return out, err
		}
		if _, err := api.Do(l, cmd); err != nil {
			return out, err
		}
	}
	now, err := api.Read(l, policies.GetRule{Repo: repo, Owner: owner})
	out.Rule, out.Own = now.Rule, now.Own
	if err != nil || !in.DryRun {
		return out, err
	}
	if !changes {
		cmd.Rule = &now.Rule
	}
	plan, err := remote.CallLong(r.Context(), s.cluster, leaderapi.DryRunMethod, cmd)
	out.DryRun, out.Doubts = &plan, plan.Doubts
	return out, err
}
