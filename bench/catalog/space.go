package main

import (
	"context"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/control/leaderapi"
)

// space times setting a quota, counting what deletions would free, and a dry run over every repository.
// The quota stays, so later commits are checked against it.
func (c *runCmd) space(ctx context.Context, note *notes) (err error) {
	steps := 0
	for q := (quotas.Quota{}); q.Limit == 0 && err == nil; steps++ {
		q, err = remote.Do(ctx, c.catalog, repos.SetQuota{By: admin, Owner: "admin", Limit: 1 << 62})
	}
	note.lap("quota")
	var counted leaderapi.Freeable
	for counted.Counted.IsZero() && err == nil {
		counted, err = remote.CallLong(ctx, c.catalog, leaderapi.FreeableMethod, struct{}{})
	}
	note.lap("count")
	if err != nil {
		return err
	}
	plan, err := remote.CallLong(ctx, c.catalog, leaderapi.DryRunMethod, policies.SetRule{User: admin, Owner: admin, Rule: &policies.Rule{Last: 2}})
	note.lap("dry_run")
	note.add("quota_steps=%d freeable_tb=%.1f expiring_files=%d", steps, float64(counted.Owners[admin])/1e12, plan.Files)
	return err
}
