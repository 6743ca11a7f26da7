package patchplan

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/control/leaderapi"
	"granary/internal/format/likeness"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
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
	previous, err := m.lookUp(ctx, m.to.User, shortlist(added, previous))
	if err != nil {
		return err
	}
	all := map[string]files.Located{}
	matcher := &likeness.Matcher{Hub: fileread.Matched{Reader: m.Files, Files: all}}
	matcher.Read = func(ctx context.Context, stretches patch.Request, into []byte) error {
		return parallel.For(ctx, len(stretches), readsAtOnce, func(ctx context.Context, i int) error {
			s, at := stretches[i], stretches[:i].Len()
			return m.Files.Read(ctx, bytes.NewBuffer(into[at:at]), all[s.Base], s.BaseOffset, int64(s.Len))
		})
	}
	for _, f := range previous {
		matcher.Bases, m.bases[f.ID], all[f.ID] = append(matcher.Bases, f.File), f, *f.record
	}
	for _, f := range added {
		matcher.Size, all[f.ID] = matcher.Size+f.Size, *f.record
	}
	chosen := make([]likeness.Result, len(added))
	err = parallel.For(ctx, len(added), filesAtOnce, func(ctx context.Context, i int) (err error) {
		if chosen[i], err = matcher.Plan(ctx, added[i].File); errors.Is(err, memory.ErrBusy) {
			return err
		}
		return ctx.Err() // A file that the hosts cannot give now must not cost the others their patches.
	})
	for i := 0; i < len(added) && err == nil; i++ {
		err = m.adopt(ctx, added[i], chosen[i].Plan)
	}
	return err
}

// shortlist picks the old files that are worth opening: those whose path and size are most like a new file's, and the newest
// of each repository, in case the tensors have been dealt into files differently.
func shortlist(added, old []*file) []*file {
	const leastNewest = 8
	byPath, picked := &likeness.Matcher{}, map[string]bool{}
	for _, f := range old {
		byPath.Bases = append(byPath.Bases, f.File)
	}
	var size int64
	for _, f := range added {
		size += f.Size
		for _, base := range byPath.Likeliest(f.File) {
			picked[base.ID] = true
		}
	}
	count, taken := map[catalog.RepoID]int{}, map[catalog.RepoID]int64{}
	return slices.DeleteFunc(old, func(f *file) bool {
		if count[f.repo] < leastNewest || taken[f.repo] < 2*size {
			count[f.repo]++
			taken[f.repo] += f.Size
			return false
		}
		return !picked[f.ID]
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
