package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/retention"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// retain purges what the retention rules do not keep, and adds to the report.
func (l *leader) retain(ctx context.Context, r *leaderapi.GCReport) error {
	var ruled []catalog.RepoID
	err := l.read(func(v *catalog.View) {
		for repo := range repos.All(v) {
			if rule, _ := policies.RuleOf(v, repo); rule != (policies.Rule{}) {
				ruled = append(ruled, repo.ID)
			}
		}
	})
	for _, id := range ruled {
		const tries = 10
		for try := 1; ; try++ {
			if err = l.expire(ctx, id, r); catalog.CodeOf(err) != repos.StaleCheck || try == tries {
				break
			}
		}
		if catalog.CodeOf(err) != "" {
			slog.Warn("a repository's retention waits for the next pass", "repo", id, "error", err)
			err = nil
		} else if err != nil {
			break
		}
	}
	return err
}

// expire plans on a snapshot what a repository's rule takes, and has the catalog confirm and do it in steps.
func (l *leader) expire(ctx context.Context, id catalog.RepoID, r *leaderapi.GCReport) error {
	step := purging.Expire{Repo: id}
	var left []catalog.SHA256
	err := l.View(func(v *catalog.View) error {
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
		did, err = remote.Do(ctx, l.Cluster, step)
		r.ExpiredFiles, r.ExpiredBytes, left = r.ExpiredFiles+did.Files, r.ExpiredBytes+did.Bytes, left[did.Done:]
	}
	return err
}

// dryRun runs one at a time, since any writer may ask for one.
func (l *leader) dryRun(ctx context.Context, c policies.SetRule) (out leaderapi.DryRun, _ error) {
	if err := acquire(ctx, l.planning); err != nil {
		return out, err
	}
	defer func() { <-l.planning }()
	if err := l.confirm(ctx); err != nil {
		return out, err
	}
	err := l.View(func(v *catalog.View) (err error) {
		if err := c.Check(v); err != nil {
			return rpc.Errorf(http.StatusForbidden, "%v", err)
		}
		named := map[compaction.File]bool{}
		if out, err = foresee(ctx, v, c, retention.Expiry{Now: clock.Now()}, named); err != nil {
			return err
		}
		later, err := foresee(ctx, v, c, retention.Expiry{Eventually: true}, named)
		if later.Files > 0 {
			later.FreedBytes -= out.FreedBytes
			out.Later = &later
		}
		return err
	})
	return out, err
}

// foresee lists what would go under the command's rule and is not named yet, and adds it to named.
// FreedBytes is for all that is named then, since files can share their bytes.
func foresee(ctx context.Context, v *catalog.View, c policies.SetRule, x retention.Expiry, named map[compaction.File]bool) (out leaderapi.DryRun, err error) {
	out.Listed = []leaderapi.Expiring{}
	for repo := range repos.All(v) {
		if _, own := policies.RuleOf(v, repo); repo.ID != c.Repo && (c.Repo != 0 || repo.Owner != c.Owner || own) {
			continue
		}
		var inherited policies.Rule
		if c.Repo != 0 {
			inherited, _ = policies.RuleOf(v, repos.Repo{Owner: repo.Owner})
		}
		x.Rule = *cmp.Or(c.Rule, &inherited)
		if x.Eventually && x.Rule.Within == 0 {
			continue // Time changes nothing for this rule.
		}
		doomed, err := x.Plan(ctx, v, repo)
		if err != nil {
			return out, err
		}
		for _, f := range doomed {
			file := compaction.File{Repo: repo.ID, SHA256: f.SHA256}
			if named[file] {
				continue
			}
			named[file] = true
			out.Files++
			out.LogicalBytes += f.Size
			if len(out.Listed) < leaderapi.MaxListed {
				out.Listed = append(out.Listed, leaderapi.Expiring{
					Repo: repo.DisplayName(), Path: f.Path, SHA256: f.SHA256.String(), Size: f.Size, Pushed: f.Pushed})
			}
		}
	}
	if out.Files > 0 {
		out.FreedBytes, err = compaction.FreeableFiles(ctx, v, slices.Collect(maps.Keys(named)))
	}
	return out, err
}
