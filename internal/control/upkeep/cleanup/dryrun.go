package cleanup

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/retention"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// DryRun serves leaderapi.DryRunMethod. Only one runs at a time, since any writer may ask for one.
func (e *Estimator) DryRun(ctx context.Context, c policies.SetRule) (out leaderapi.DryRun, _ error) {
	if err := e.dryRuns.Acquire(ctx, 1); err != nil {
		return out, err
	}
	defer e.dryRuns.Release(1)
	if err := e.tenure.Confirm(ctx); err != nil {
		return out, err
	}
	err := e.tenure.View(func(v *catalog.View) (err error) {
		if err := c.Check(v); err != nil {
			return rpc.Errorf(http.StatusForbidden, "%v", err)
		}
		named, examine := map[compaction.File]bool{}, e.examiner()
		if out, err = foresee(ctx, v, c, retention.Expiry{Now: clock.Now(), Examine: examine}, named); err != nil {
			return err
		}
		later, err := foresee(ctx, v, c, retention.Expiry{Eventually: true, Examine: examine}, named)
		if later.Files > 0 {
			later.FreedBytes -= out.FreedBytes
			out.Later = &later
		}
		return err
	})
	return out, err
}

// foresee lists the files that would go under the command's rule and are not in named yet, and adds them to named.
// FreedBytes is for everything in named, since files can share their bytes.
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
		planner := x.Planner()
		doomed, err := planner.Plan(ctx, v, repo)
		if err != nil {
			return out, err
		}
		if name := planner.Unread(); name != "" {
			return out, rpc.Errorf(http.StatusConflict, "%q of %s cannot be read now, so it is not known what would go: "+
				"try again once `granary status` shows the hosts healthy, or purge the file if it is lost", name, repo.DisplayName())
		}
		if !x.Eventually {
			out.Doubts = append(out.Doubts, doubtsOf(planner, repo)...)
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
		out.FreedBytes, err = compaction.FreeableFiles(ctx, v, slices.Collect(maps.Keys(named)), hiddenFrom(v, c.User))
	}
	return out, err
}
