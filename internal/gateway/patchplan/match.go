package patchplan

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/upload"
)

// matching is the work on one commit.
type matching struct {
	*Planner
	to      upload.Target
	bases   map[string]*file // by ID
	bundles pack.Planner
	origins origins
}

// match plans each of a commit's files against the previous version's.
func (m *matching) match(ctx context.Context, added, previous []*file) error {
	if len(added) == 0 || len(previous) == 0 {
		return nil
	}
	if err := m.readTensors(ctx, added); err != nil {
		return err
	}
	matcher, err := m.matcherFor(ctx, added, previous)
	if err != nil {
		return err
	}
	chosen := make([]patch.Plan, len(added))
	err = parallel.For(ctx, len(added), readsAtOnce/4, func(ctx context.Context, i int) error {
		chosen[i] = m.choose(ctx, added[i], matcher.Plans(added[i].File))
		return nil
	})
	for i := 0; i < len(added) && err == nil; i++ {
		err = m.adopt(ctx, added[i], chosen[i])
	}
	return err
}

// matcherFor opens those of the old files that the new ones may be versions of.
func (m *matching) matcherFor(ctx context.Context, added, old []*file) (*patch.Matcher, error) {
	old, err := m.lookUp(ctx, m.to.User, shortlist(added, old))
	if err == nil && slices.ContainsFunc(added, (*file).isSafetensors) {
		err = m.readTensors(ctx, old)
	}
	for _, f := range old {
		m.bases[f.ID] = f
	}
	return matcherOf(old), err
}

// shortlist picks the old files that are worth opening: those whose path and size are most like a new file's, and the newest
// safetensors of each repository, in case the tensors have been dealt into files differently.
func shortlist(added, old []*file) []*file {
	const leastNewest = 8
	byPath, picked := matcherOf(old), map[string]bool{}
	var size int64
	for _, f := range added {
		size += f.Size
		plans := byPath.Plans(f.File)
		if len(f.Tensors) > 0 {
			plans = plans[:min(len(plans), 1)]
		}
		for _, plan := range plans {
			for _, id := range patch.Request(plan).Bases() {
				picked[id] = true
			}
		}
	}
	count, taken := map[catalog.RepoID]int{}, map[catalog.RepoID]int64{}
	return slices.DeleteFunc(old, func(f *file) bool {
		if f.isSafetensors() && (count[f.repo] < leastNewest || taken[f.repo] < 2*size) {
			count[f.repo]++
			taken[f.repo] += f.Size
			return false
		}
		return !picked[f.ID]
	})
}

func matcherOf(old []*file) *patch.Matcher {
	bases := make([]patch.File, len(old))
	for i, f := range old {
		bases[i] = f.File
	}
	return patch.NewMatcher(bases)
}

// choose picks one of a file's plans by a sample. If none is good for the whole file it takes the likeliest, since the stager
// samples each bundle, and a file may have weights beside an optimizer's moments.
func (m *matching) choose(ctx context.Context, f *file, plans []patch.Plan) patch.Plan {
	if len(plans) == 0 {
		return nil
	} else if len(plans) > 1 {
		best, _ := patch.Choose(plans, func(sample patch.Request, base, data []byte) error { return m.readSample(ctx, f, sample, base, data) })
		if best != nil {
			return best
		}
	}
	return plans[0]
}

func (m *matching) readSample(ctx context.Context, f *file, sample patch.Request, base, data []byte) error {
	return parallel.For(ctx, len(sample), readsAtOnce, func(ctx context.Context, i int) error {
		s, at := sample[i], sample[:i].Len()
		if s.Base != "" && (reader{ctx, m.Files, m.bases[s.Base]}).fill(base[at:at+s.Len], s.BaseOffset) != nil {
			return patch.ErrOtherBase
		}
		return reader{ctx, m.Files, f}.fill(data[at:at+s.Len], s.Offset)
	})
}

// adopt passes a file's plan on to its bundles.
func (m *matching) adopt(ctx context.Context, f *file, plan patch.Plan) error {
	if plan == nil {
		return nil
	}
	layouts := map[string][]pack.Stretch{}
	for _, id := range patch.Request(plan).Bases() {
		base := m.bases[id]
		if err := m.locate(ctx, base); err != nil {
			return err
		}
		layouts[id] = base.stretches
		m.origins.note(base, m.to)
	}
	if err := m.locate(ctx, f); err != nil {
		return err
	}
	m.bundles.Add(plan, f.stretches, layouts)
	return nil
}

// plansFor returns the plans of those of the bundles for which a base was found.
func (m *matching) plansFor(hashes []xet.Hash) (plans []leaderapi.BundlePlan) {
	for _, hash := range hashes {
		if b := m.origins.describe(hash, m.bundles.Plan(hash)); len(b.Named()) > 0 {
			plans = append(plans, b)
		}
	}
	return plans
}
