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
func retain(ctx context.Context, t *tenure.Tenure, examine retention.Examiner, r *leaderapi.GCReport) error {
	var ruled []repos.Repo
	err := t.Read(func(v *catalog.View) {
		for repo := range repos.All(v) {
			if rule, _ := policies.RuleOf(v, repo); rule != (policies.Rule{}) {
				ruled = append(ruled, repo)
			}
		}
	})
	for _, repo := range ruled {
		e := expiry{step: purging.Expire{Repo: repo.ID}, examine: examine}
		err = e.run(ctx, t, r)
		if catalog.CodeOf(err) != "" {
			slog.Warn("a repository's retention waits for the next pass", "repo", repo.ID, "error", err)
			r.RetentionLeft, err = append(r.RetentionLeft, repo.DisplayName()), nil
		} else if err != nil {
			break
		}
	}
	return err
}

// expiry applies one repository's rule.
type expiry struct {
	step    purging.Expire
	examine retention.Examiner
	planner *retention.Planner
	left    []largefiles.LargeFile
	doubts  []leaderapi.Doubt
}

// run works out on a snapshot which files the rule takes, and then has the catalog purge them in steps. The catalog refuses a step
// with StaleCheck if a branch, a tag or the rule has changed since the snapshot. The plan is then mended on a new one.
func (e *expiry) run(ctx context.Context, t *tenure.Tenure, r *leaderapi.GCReport) error {
	const mostRefusalsInARow = 30
	plan := func(v *catalog.View) error { return e.plan(ctx, v) }
	err := t.View(plan)
	for refusals := 0; err == nil && len(e.left) > 0; {
		e.step.SHA256s = nil
		for _, f := range e.left[:min(len(e.left), largefiles.MaxLargeFiles)] {
			e.step.SHA256s = append(e.step.SHA256s, f.SHA256)
		}
		var did purging.Purged
		did, err = remote.Do(ctx, t.Cluster, e.step)
		r.ExpiredFiles, r.ExpiredBytes, e.left = r.ExpiredFiles+did.Files, r.ExpiredBytes+did.Bytes, e.left[did.Done:]
		if err == nil {
			refusals = 0
		} else if catalog.CodeOf(err) == repos.StaleCheck && refusals < mostRefusalsInARow {
			refusals++
			err = t.View(plan)
		}
	}
	r.RetentionDoubts = append(r.RetentionDoubts, e.doubts...)
	return err
}

// plan brings the files that are left up to date with a snapshot.
func (e *expiry) plan(ctx context.Context, v *catalog.View) (err error) {
	repo, exists := repos.ByID(v, e.step.Repo)
	switch rule, _ := policies.RuleOf(v, repo); {
	case !exists:
		e.left = nil
		return nil
	case e.planner == nil || rule != e.step.Rule:
		e.step.Rule, e.planner = rule, retention.Expiry{Rule: rule, Now: clock.Now(), Examine: e.examine}.Planner()
		e.left, err = e.planner.Plan(ctx, v, repo)
	default:
		e.left, err = e.planner.Mend(ctx, v, repo, e.left, e.step.Checked)
	}
	e.step.Checked, e.doubts = v.Meta().LastCommand, doubtsOf(e.planner, repo)
	return err
}

func doubtsOf(p *retention.Planner, repo repos.Repo) (out []leaderapi.Doubt) {
	for _, d := range p.Doubts() {
		out = append(out, leaderapi.Doubt{Repo: repo.DisplayName(), Branch: d.Branch, Uploads: d.Uploads, InPieces: d.InPieces, Why: d.Why})
	}
	return out
}
