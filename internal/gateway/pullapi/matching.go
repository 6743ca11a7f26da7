package pullapi

// This file plans the patches that no trainer has pushed, from samples of the files. planFile is its entrance.

import (
	"context"
	"errors"
	"slices"

	"granary/internal/catalog/files"
	"granary/internal/format/likeness"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
)

const (
	// minChanged is how many bytes of a file must be in new chunks to make a patch worth planning, unless half of it is.
	minChanged = 1 << 20
	// A patch of less than sparseShare of its file is cut into the longest pieces, so that requests do not cost more than
	// their bytes. Any other has pieces of densePieceLen, which pass from peer to peer sooner.
	sparseShare, densePieceLen = 0.04, 4 << 20
	// worthCoding is the share of its data above which a patch is not worth a stager's work. It admits fp32 adapters.
	worthCoding = 0.7
	matchTime   = patchTime / 2
)

// pieceLenFor returns the length of the pieces of a patch that is this share of its data.
func pieceLenFor(share float64) int64 {
	if share < sparseShare {
		return patch.MaxPieceLen
	}
	return densePieceLen
}

// heldFiles are the files that a server holds, the likeliest bases first.
type heldFiles struct {
	all   []namedFile
	sizes map[string]int64 // by SHA-256
	user  uint64           // whose share of the stagers the matching takes

	matcher *likeness.Matcher
}

// planFile returns the plan for a file, which is empty unless a sample shows that a patch pays.
func (p *patcher) planFile(ctx context.Context, target namedFile, held *heldFiles) (plan pullpatch.Plan, _ error) {
	if len(held.matcher.Bases) == 0 || !p.stagers.IsOn() {
		return plan, nil
	}
	changed, err := p.changedRanges(ctx, target.Located, held.all)
	if err != nil || changed.Len() < min(minChanged, int(target.Size/2)+1) {
		return plan, err
	}
	segments, err := p.match(ctx, target, held)
	if err != nil || segments == nil {
		return plan, err
	}
	// What counts is the bytes that the server cannot simply copy, which may have changed more than the whole file.
	var lacking patch.Plan
	for _, r := range changed {
		lacking = append(lacking, segments.Within(int64(r.From), int64(r.To))...)
	}
	sources, sample := piece{target: target.Located, bases: map[string]files.Located{}}, lacking.Sample()
	for _, f := range held.all {
		sources.bases[f.SHA256.String()] = f.Located
	}
	both := make([]byte, 2*sample.Len())
	if err := p.read(ctx, held.user, slices.Concat(sources.sides(sample)), both); err != nil {
		return plan, err
	}
	data, base := both[:sample.Len()], both[sample.Len():]
	share := patch.Estimate(sample, base, data)
	if len(sample.Bases()) == 0 || share > worthCoding {
		return plan, nil
	}
	return pullpatch.Plan{Segments: segments, Ends: pullpatch.Cut(segments, target.Size, pieceLenFor(share)), Sample: sample, SampleSum: patch.BaseSum(base)}, nil
}

// changedRanges returns the byte ranges of the target's terms that have a chunk which no held file has.
func (p *patcher) changedRanges(ctx context.Context, target files.Located, held []namedFile) (changed recipe.Runs, _ error) {
	heldChunks := map[xet.Hash]recipe.Runs{}
	for _, hash := range target.Bundles {
		heldChunks[hash] = nil
	}
	isShared := func(hash xet.Hash) bool { _, ok := heldChunks[hash]; return ok }
	for _, f := range held {
		if !slices.ContainsFunc(f.Bundles, isShared) {
			continue
		}
		if err := p.reader.EachPart(ctx, f.Located, 0, f.Size, func(part fileread.Layout, _ int64) error {
			more := map[xet.Hash]recipe.Runs{}
			for _, t := range part.Terms {
				if hash := f.Bundles[t.Bundle]; isShared(hash) {
					more[hash] = append(more[hash], recipe.Run{From: int(t.Start), To: int(t.End)})
				}
			}
			for hash, runs := range more {
				heldChunks[hash] = recipe.Merge(append(runs, heldChunks[hash]...))
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	err := p.reader.EachPart(ctx, target, 0, target.Size, func(part fileread.Layout, at int64) error {
		for _, t := range part.Terms {
			if !heldChunks[target.Bundles[t.Bundle]].Covers(recipe.Run{From: int(t.Start), To: int(t.End)}) {
				changed = append(changed, recipe.Run{From: int(at), To: int(at) + int(t.Size)})
			}
			at += int64(t.Size)
		}
		return memory.Use(ctx, int64(len(part.Terms))*fileread.TermSize)
	})
	return recipe.Merge(changed), err
}

// matcherOf returns what compares the wanted files with the held ones. Those of other repositories are of no use to a dataset.
func (p *patcher) matcherOf(user uint64, wanted, held []namedFile, isDataset bool) *likeness.Matcher {
	all := map[string]files.Located{}
	m := &likeness.Matcher{Hub: fileread.Matched{Reader: p.reader, Files: all}}
	m.Read = func(ctx context.Context, stretches patch.Request, into []byte) error {
		_, ranges := piece{bases: all}.sides(stretches)
		return p.read(ctx, user, ranges, into)
	}
	for _, f := range held {
		if !isDataset || len(wanted) > 0 && f.Repo == wanted[0].Repo {
			m.Bases, all[f.SHA256.String()] = append(m.Bases, f.described()), f.Located
		}
	}
	for _, f := range wanted {
		m.Size, all[f.SHA256.String()] = m.Size+f.Size, f.Located
	}
	return m
}

// match makes do with what it has found in matchTime.
func (p *patcher) match(ctx context.Context, target namedFile, held *heldFiles) (patch.Plan, error) {
	limited, cancel := context.WithTimeout(ctx, matchTime)
	defer cancel()
	found, err := held.matcher.Plan(limited, target.described())
	if errors.Is(err, memory.ErrBusy) || found.IsUnsure && found.Plan == nil { // An empty plan would be cached.
		return nil, err
	}
	return found.Plan, ctx.Err() // An old file that the hosts cannot give now must not cost the patch from the others.
}

func (f namedFile) described() likeness.File {
	return likeness.File{ID: f.SHA256.String(), Path: f.path, Size: f.Size}
}
