package cleanup

import (
	"context"
	"log/slog"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/retention"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/tenure"
)

// retain purges what the retention rules do not keep, and adds to the report.
func retain(ctx context.Context, t *tenure.Tenure, r *leaderapi.GCReport) error {
	var ruled []repos.Repo
	err := t.Read(func(v *catalog.View) {
		for repo := range repos.All(v) {
			if rule, _ := policies.RuleOf(v, repo); rule != (policies.Rule{}) {
				ruled = append(ruled, repo)
			}
		}
	})
	for _, repo := range ruled {
		const tries = 10
		for try := 1; ; try++ {
			err = expire(ctx, t, repo.ID, r)
			if catalog.CodeOf(err) != repos.StaleCheck || try == tries {
				break
			}
		}
		if catalog.CodeOf(err) != "" {
			slog.Warn("a repository's retention waits for the next pass", "repo", repo.ID, "error", err)
			r.RetentionLeft, err = append(r.RetentionLeft, repo.DisplayName()), nil
		} else if err != nil {
			break
		}
	}
	return err
}

// expire works out on a snapshot which files a repository's rule takes, and then has the catalog purge them in steps.
// The catalog refuses a step with StaleCheck if the repository has changed since the snapshot.
func expire(ctx context.Context, t *tenure.Tenure, id catalog.RepoID, r *leaderapi.GCReport) error {
	step := purging.Expire{Repo: id}
	var left []catalog.SHA256
	err := t.View(func(v *catalog.View) error {
		repo, _ := repos.ByID(v, id)
		step.Rule, _ = policies.RuleOf(v, repo)
		step.Checked = v.Meta().LastCommand
		doomed, err := retention.Expiry{Rule: step.Rule, Now: clock.Now()}.Plan(ctx, v, repo)
		for _, f := range doomed {
			left = append(left, f.SHA256)
		}
		return err
	})
	for err == nil && len(left) > 0 {
		var did purging.Purged
		step.SHA256s = left[:min(len(left), largefiles.MaxLargeFiles)]
		did, err = remote.Do(ctx, t.Cluster, step)
		r.ExpiredFiles, r.ExpiredBytes, left = r.ExpiredFiles+did.Files, r.ExpiredBytes+did.Bytes, left[did.Done:]
	}
	return err
}
