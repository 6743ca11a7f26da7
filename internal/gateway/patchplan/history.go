package patchplan

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

// theHub stands for the user of an earlier commit whose sender is not known. It takes bases only from the commit's own repository.
const theHub catalog.UserID = 0

// Run plans the earlier commits that the leader hands out, until ctx ends.
func (p *Planner) Run(ctx context.Context) error {
	const shortestPause, longestPause = 50 * time.Millisecond, 5 * time.Second
	for pause := shortestPause; clock.Sleep(ctx, pause) == nil; pause = min(2*pause, longestPause) {
		if p.isOff() {
			continue
		}
		old, err := remote.Call(ctx, p.Cluster, leaderapi.OldCommitMethod, struct{}{})
		if err != nil || old.ID == 0 {
			continue
		}
		plans, err := p.planOld(ctx, old)
		if err != nil {
			slog.Warn("cannot plan an earlier commit's patches", "repo", old.Repo, "error", err)
		}
		// The leader asks again if this is lost.
		_, _ = remote.Call(ctx, p.Cluster, leaderapi.OldPlansMethod, leaderapi.OldPlans{ID: old.ID, Bundles: plans, Failed: err != nil})
		pause = shortestPause
	}
	return nil
}

func (p *Planner) planOld(ctx context.Context, old leaderapi.OldCommit) (plans []leaderapi.BundlePlan, err error) {
	ctx, cancel := context.WithTimeout(ctx, leaderapi.OldPlansWithin)
	defer cancel()
	ctx, account := memory.Open(ctx, p.budget, leaderapi.OldPlansWithin)
	defer account.Close()
	err = memory.Repeatable(ctx, func() error {
		m := &matching{Planner: p, to: upload.Target{User: old.User, Repo: old.Repo}, bases: map[string]*file{}, origins: origins{}}
		added, err := p.lookUpCommitted(ctx, filesOf(old.Repo, old.Added))
		if err != nil {
			return err
		}
		previous, err := p.before(ctx, m.to, old)
		if err != nil {
			return err
		} else if err := m.match(ctx, added, previous); err != nil {
			return err
		}
		shared := map[xet.Hash]bool{} // a bundle that the previous version has too is no new version of anything
		for _, base := range m.bases {
			for _, hash := range base.record.Bundles {
				shared[hash] = true
			}
		}
		plans = m.plansFor(slices.DeleteFunc(slices.Clone(old.Bundles), func(hash xet.Hash) bool { return shared[hash] }))
		return nil
	})
	return simplest(plans), err
}

// mostSegments keeps one answer to about 30 MB, since the leader holds it until its bundles are coded.
const mostSegments = 1 << 18

// simplest leaves out the plans with the most segments, until the rest have at most mostSegments. Those bundles stay as they are.
func simplest(plans []leaderapi.BundlePlan) []leaderapi.BundlePlan {
	isLeftOut, segments := map[xet.Hash]bool{}, 0
	for _, b := range slices.SortedStableFunc(slices.Values(plans), func(a, b leaderapi.BundlePlan) int { return len(a.Plan) - len(b.Plan) }) {
		segments += len(b.Plan)
		isLeftOut[b.Hash] = segments > mostSegments
	}
	return slices.DeleteFunc(plans, func(b leaderapi.BundlePlan) bool { return isLeftOut[b.Hash] })
}

// before lists the weights of which an earlier commit's may be a new version.
func (p *Planner) before(ctx context.Context, to upload.Target, old leaderapi.OldCommit) ([]*file, error) {
	stepBefore := filesOf(old.Repo, old.StepBefore)
	if old.Previous != (gitobj.Oid{}) {
		earlier, err := p.weightsUpTo(ctx, old.Repo, old.Previous, thorough)
		return append(stepBefore, earlier...), err
	} else if len(stepBefore) > 0 {
		return stepBefore, nil
	}
	// By now the user may have made forks of this repository, and those have higher ids.
	return slices.DeleteFunc(p.weightsOfSources(ctx, to), func(f *file) bool { return f.repo > old.Repo }), nil
}

func filesOf(repo catalog.RepoID, entries []trees.TreeEntry) (all []*file) {
	for _, e := range entries {
		all = append(all, newFile(repo, e))
	}
	return all
}

// lookUpCommitted is lookUp for theHub.
func (p *Planner) lookUpCommitted(ctx context.Context, all []*file) (committed []*file, _ error) {
	for _, f := range all {
		record, err := remote.Read(ctx, p.Cluster, files.GetFile{Repo: f.repo, SHA256: f.sum})
		if err == nil {
			f.record, committed = &record, append(committed, f)
		} else if catalog.CodeOf(err) != catalog.NotFound {
			return nil, err
		}
	}
	return committed, nil
}
