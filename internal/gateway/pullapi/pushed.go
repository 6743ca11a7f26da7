package pullapi

// This file makes plans and pieces from the blocks that a trainer has pushed. Whatever those lack is left to coding.go.

import (
	"cmp"
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
)

const (
	// pieceWire is about the most bytes of patch in one piece. A longer one would pass from peer to peer too late.
	pieceWire = 2 << 20
	// shortestPiece is the length of the pieces of the densest patch.
	shortestPiece = 4 << 20
)

// planning is what a plan depends on, besides its file and the held ones.
type planning struct {
	repo    catalog.RepoID
	steps   int  // as in pullpatch.StepsParameter, or 0 for the short form
	records bool // a piece may be all of a bundle's blocks
}

// planAsPushed returns the plan of the pushed blocks, and what they have shrunk the file to. The plan is empty unless those whose
// bases can be used cover most of the file. sizeOf gives 0 for any other base. It reads no file's bytes.
func (p *patcher) planAsPushed(ctx context.Context, how planning, target files.Located, sizeOf func(base string) int64) (plan pullpatch.Plan, share float64, _ error) {
	isUnusable := func(s patch.Segment) bool {
		return s.Base != "" && (s.BaseOffset < 0 || s.BaseOffset+int64(s.Len) > sizeOf(s.Base))
	}
	var at, covered, coded int64
	// Bytes between blocks were not sent, mostly because they are unchanged. They are compared as their neighbour is.
	var neighbour patch.Segment
	bridge := func(to int64) {
		if gap := neighbour.Clip(at, to); gap.Len > 0 && !isUnusable(gap) {
			plan.Segments = plan.Segments.Append(gap)
		}
	}
	var ends []int64
	var used int64
	defer func() { memory.Done(ctx, used) }() // One request may plan hundreds of files, each in several steps.
	if err := p.pushed.Outline(ctx, how.repo, target, func(r patch.Request, share float64) error {
		if r = patch.Request(pullpatch.Pairing(r)); slices.ContainsFunc(r, isUnusable) {
			return nil
		}
		if i := slices.IndexFunc(r, func(s patch.Segment) bool { return s.Base != "" }); i >= 0 {
			neighbour = r[i]
		}
		bridge(r[0].Offset)
		for _, s := range r {
			plan.Segments, at = plan.Segments.Append(s), s.End()
			if s.Base != "" {
				neighbour = s
			}
		}
		ends, covered, coded = append(ends, at), covered+int64(r.Len()), coded+int64(share*float64(r.Len()))
		const perSegment, perEnd = 128, 16
		more := int64(perSegment*len(plan.Segments)+perEnd*len(ends)) - used
		err := memory.Use(ctx, more)
		if err == nil {
			used += more
		}
		return err
	}); err != nil || 2*covered <= target.Size || 10*coded > 9*covered {
		return pullpatch.Plan{}, 0, err
	}
	bridge(target.Size)
	share = float64(max(coded, 1)) / float64(covered)
	if !how.records {
		plan.Ends = pullpatch.Cut(plan.Segments, target.Size, pieceLenFor(share), ends...)
		return plan, share, nil
	}
	records, err := p.recordEnds(ctx, target)
	plan.Ends = pullpatch.CutEach(plan.Segments, records, max(int64(pieceWire/share), shortestPiece), ends)
	return plan, share, err
}

// recordEnds divides a file where it passes from one bundle to another, into stretches of at most a bundle's length.
func (p *patcher) recordEnds(ctx context.Context, f files.Located) (ends []int64, _ error) {
	var start int64
	err := p.reader.EachPart(ctx, f, 0, f.Size, func(part fileread.Layout, at int64) error {
		for _, t := range part.Terms {
			if at+int64(t.Size)-start > patch.MaxRecordLen && at > start {
				ends, start = append(ends, at), at
			}
			at += int64(t.Size)
		}
		return nil
	})
	return append(ends, f.Size), err
}

// blocks returns a piece's blocks. A pushed block is used only where the request compares the same bytes with the same
// bytes of the same bases, to which the caller has shown access.
func (p *patcher) blocks(ctx context.Context, repo catalog.RepoID, user uint64, of piece) (blocks []byte, _ error) {
	whole := patch.Plan(of.request)
	at, end := whole[0].Offset, whole[len(whole)-1].End()
	codeAll := func(r patch.Request) error {
		for len(r) > 0 {
			var some patch.Request
			some, r = r.Split(patch.MaxPieceLen)
			more, err := p.code(ctx, user, piece{some, of.target, of.bases})
			if err = cmp.Or(err, memory.Use(ctx, int64(len(more)))); err != nil {
				return err
			}
			blocks = append(blocks, more...)
		}
		return nil
	}
	if !whole.Valid() || end-at != int64(of.request.Len()) {
		err := codeAll(of.request)
		return blocks, err
	}
	codeTo := func(to int64) error {
		unchanged, err := p.unchanged(ctx, piece{whole.Within(at, to), of.target, of.bases})
		for i := 0; i < len(unchanged) && err == nil; i++ {
			err, at = codeAll(whole.Within(at, int64(unchanged[i].From))), int64(unchanged[i].To)
			for n := unchanged[i].Len(); n > 0; n -= patch.BlockLen {
				blocks = pullpatch.AppendBlock(blocks, pullpatch.Block{Len: min(n, patch.BlockLen)})
			}
		}
		if err != nil {
			return err
		}
		return codeAll(whole.Within(at, to))
	}
	err := p.pushed.Each(ctx, repo, of.target, at, end, func(b pushed.Block) error {
		r := b.Request
		from, to := r[0].Offset, r[len(r)-1].End()
		if !slices.Equal(pullpatch.Pairing(r), pullpatch.Pairing(whole.Within(from, to))) {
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
