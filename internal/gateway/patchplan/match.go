package patchplan

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/control/leaderapi"
	"granary/internal/format/gitobj"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
	"granary/internal/parallel"
)

// matching is the work on one commit.
type matching struct {
	*Planner
	to      upload.Target
	commit  gitobj.Oid
	bases   map[string]*file // by ID
	bundles pack.Planner
	foreign map[xet.Hash]catalog.RepoID // the bundles of the bases that are in other repositories
}

func newMatching(p *Planner, to upload.Target, commit gitobj.Oid) *matching {
	return &matching{Planner: p, to: to, commit: commit, bases: map[string]*file{}, foreign: map[xet.Hash]catalog.RepoID{}}
}

// match plans each of a commit's files against the version before it, or failing that against the sources of a fork.
func (m *matching) match(ctx context.Context, added []*file) error {
	if len(added) == 0 {
		return nil
	}
	own, err := remote.Forever(ctx, m.Cluster, browsing.History{Repo: m.to.Repo, From: m.commit, Limit: 1})
	if err != nil {
		return err
	}
	return m.matchWith(ctx, added, own[0].Parent)
}

// matchWith is match, with the version before them taken from a given commit.
func (m *matching) matchWith(ctx context.Context, added []*file, earlier gitobj.Oid) error {
	previous, err := m.weightsUpTo(ctx, m.to.Repo, earlier, thorough)
	if err != nil {
		return err
	}
	if err := m.readTensors(ctx, added); err != nil {
		return err
	}
	candidates := map[*file][]patch.Plan{}
	if err := m.addCandidates(ctx, candidates, added, previous); err != nil {
		return err
	}
	// A file that shares no tensor's name with the previous version may only happen to have the size of one of its files.
	if unsure := slices.DeleteFunc(slices.Clone(added), func(f *file) bool { return slices.ContainsFunc(candidates[f], isByTensor) }); len(unsure) > 0 && m.to.User != theHub {
		if err := m.addCandidates(ctx, candidates, unsure, m.weightsOfSources(ctx, m.to, thorough)); err != nil {
			return err
		}
	}
	chosen := make([]patch.Plan, len(added))
	err = parallel.For(ctx, len(added), readsAtOnce/4, func(ctx context.Context, i int) error {
		chosen[i] = m.choose(ctx, added[i], candidates[added[i]])
		return nil
	})
	for i := 0; i < len(added) && err == nil; i++ {
		err = m.adopt(ctx, added[i], chosen[i])
	}
	return err
}

func isByTensor(plan patch.Plan) bool {
	return slices.ContainsFunc(plan, func(s patch.Segment) bool { return s.Kind != patch.Unknown })
}

// addCandidates adds the plans that compare the new files with some old ones.
func (m *matching) addCandidates(ctx context.Context, candidates map[*file][]patch.Plan, added, old []*file) error {
	old, err := m.lookUp(ctx, m.to.User, shortlist(added, old))
	if err != nil {
		return err
	}
	if slices.ContainsFunc(added, (*file).isSafetensors) {
		if err := m.readTensors(ctx, old); err != nil {
			return err
		}
	}
	for _, f := range old {
		m.bases[f.ID] = f
	}
	matcher := matcherOf(old)
	for _, f := range added {
		candidates[f] = append(candidates[f], matcher.Plans(f.File)...)
	}
	return nil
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
		if base.repo != m.to.Repo {
			for _, hash := range base.record.Bundles {
				m.foreign[hash] = base.repo
			}
		}
	}
	if err := m.locate(ctx, f); err != nil {
		return err
	}
	m.bundles.Add(plan, f.stretches, layouts)
	return nil
}

// plansFor returns the bundles' plans. That of a bundle for which no base was found is empty.
func (m *matching) plansFor(hashes []xet.Hash) (plans []leaderapi.BundlePlan) {
	for _, hash := range hashes {
		b := leaderapi.BundlePlan{Hash: hash, Plan: m.bundles.Plan(hash), Foreign: map[xet.Hash]catalog.RepoID{}}
		named := b.Named()
		if len(named) == 0 {
			b.Plan = nil
		}
		for base := range named {
			if repo, ok := m.foreign[base]; ok {
				b.Foreign[base] = repo
			}
		}
		plans = append(plans, b)
	}
	return plans
}
