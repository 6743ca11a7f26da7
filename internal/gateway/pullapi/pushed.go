package pullapi

// This file makes plans and pieces from the blocks that a trainer has pushed. Whatever those lack is left to coding.go.

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/gateway/memory"
)

func (p *patcher) plan(ctx context.Context, repo catalog.RepoID, target namedFile, held *heldFiles) (pullpatch.Plan, error) {
	plan, err := p.planAsPushed(ctx, repo, target, func(base string) int64 { return held.sizes[base] })
	if err != nil || len(plan.Ends) > 0 {
		return plan, err
	}
	return p.planFile(ctx, target, held)
}

// planAsPushed returns the plan of the pushed blocks, or an empty one unless those whose bases can be used cover most of the
// file. sizeOf gives 0 for any other base. It reads no file's bytes.
func (p *patcher) planAsPushed(ctx context.Context, repo catalog.RepoID, target namedFile, sizeOf func(base string) int64) (plan pullpatch.Plan, _ error) {
	isUnusable := func(s patch.Segment) bool {
		return s.Base != "" && (s.BaseOffset < 0 || s.BaseOffset+int64(s.Len) > sizeOf(s.Base))
	}
	var at, covered, coded int64
	// Bytes between blocks were not sent, mostly because they are unchanged. They are compared as their neighbour is.
	bridge := func(neighbour patch.Segment, to int64) {
		if gap := neighbour.Clip(at, to); gap.Len > 0 && !isUnusable(gap) {
			plan.Segments = plan.Segments.Append(gap)
		}
	}
	var ends []int64
	if err := p.pushed.Outline(ctx, repo, target.Located, func(r patch.Request, share float64) error {
		if slices.ContainsFunc(r, isUnusable) {
			return nil
		}
		bridge(r[0], r[0].Offset)
		for _, s := range r {
			plan.Segments, at = plan.Segments.Append(s), s.End()
		}
		ends, covered, coded = append(ends, at), covered+int64(r.Len()), coded+int64(share*float64(r.Len()))
		const perSegment = 128
		return memory.Use(ctx, int64(perSegment*len(r)))
	}); err != nil {
		return plan, err
	}
	if 2*covered <= target.Size || 2*coded > covered {
		return pullpatch.Plan{}, nil
	}
	bridge(plan.Segments[len(plan.Segments)-1], target.Size)
	plan.Ends = pullpatch.Cut(plan.Segments, target.Size, pieceLenFor(float64(coded)/float64(covered)), ends...)
	return plan, nil
}

// blocks returns a piece's blocks. A pushed block is used only where the request compares the same bytes with the same
// bytes of the same bases, to which the caller has shown access.
func (p *patcher) blocks(ctx context.Context, repo catalog.RepoID, user uint64, of piece) (blocks []byte, _ error) {
	whole := patch.Plan(of.request)
	at, end := whole[0].Offset, whole[len(whole)-1].End()
	if !whole.Valid() || end-at != int64(of.request.Len()) {
		return p.code(ctx, user, of)
	}
	codeTo := func(to int64) error {
		if at == to {
			return nil
		}
		more, err := p.code(ctx, user, piece{whole.Within(at, to), of.target, of.bases})
		if err != nil {
			return err
		}
		blocks = append(blocks, more...)
		return memory.Use(ctx, int64(len(more)))
	}
	err := p.pushed.Each(ctx, repo, of.target, at, end, func(b pushed.Block) error {
		r := b.Request
		from, to := r[0].Offset, r[len(r)-1].End()
		if !slices.Equal(pairing(r), pairing(whole.Within(from, to))) {
			return nil
		}
		if err := codeTo(from); err != nil {
			return err
		}
		blocks, at = pullpatch.AppendBlock(blocks, pullpatch.Block{Len: r.Len(), Coded: b.Coded, Waypoints: b.Waypoints}), to
		return memory.Use(ctx, int64(len(b.Coded)))
	})
	if err == nil {
		err = codeTo(end)
	}
	return blocks, err
}

// pairing returns which bytes a request compares with which, whatever their kinds.
func pairing(r patch.Request) (p patch.Plan) {
	for _, s := range r {
		s.Kind, s.Lead = patch.Bytes, 0
		p = p.Append(s)
	}
	return p
}
