package pullapi

// This file plans the patches that no trainer has pushed, from the files' headers and small samples. planFile is its entrance.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"granary/internal/catalog/files"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/internal/format/safetensors"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
)

const (
	// minChanged is how many bytes of a file must be in new chunks to make a patch worth planning, unless half of it is.
	minChanged = 1 << 20
	// A patch of less than sparseShare of its file is cut into the longest pieces, so that requests do not cost more than
	// their bytes. Any other has pieces of densePieceLen, which pass from peer to peer sooner.
	sparseShare, densePieceLen = 0.04, 4 << 20
	// memoryPerTensor is what a matcher needs for each tensor of a file, beside its text.
	memoryPerTensor = 512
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
	user  uint64           // whose cores the matching takes

	once    sync.Once // for the matcher of them all, which needs their headers
	matcher func() *patch.Matcher
	err     error
}

// planFile returns the plan for a file, which is empty unless a sample shows that a patch pays.
func (p *patcher) planFile(ctx context.Context, target namedFile, held *heldFiles) (plan pullpatch.Plan, _ error) {
	changed, err := p.changedRanges(ctx, target.Located, held.all)
	if err != nil || changed.Len() < min(minChanged, int(target.Size/2)+1) || len(held.all) == 0 || !p.stagers.IsOn() {
		return plan, err
	}
	candidates, err := p.match(ctx, target, held)
	if err != nil || len(candidates) == 0 {
		return plan, err
	}
	sources, pieceLen := piece{target: target.Located, bases: map[string]files.Located{}}, int64(0)
	for _, f := range held.all {
		sources.bases[f.SHA256.String()] = f.Located
	}
	var both []byte // the last sample's data, and then its base
	readSample := func(sample patch.Request, base, data []byte) (err error) {
		if !slices.Equal(sample, plan.Sample) {
			both = make([]byte, 2*len(base))
			err = p.read(ctx, held.user, slices.Concat(sources.sides(sample)), both)
		}
		copy(base, both[copy(data, both):])
		plan.Sample, plan.SampleSum, pieceLen = sample, patch.BaseSum(base), pieceLenFor(patch.Estimate(sample, base, data))
		return err
	}
	plan.Segments = candidates[0]
	if len(candidates) > 1 {
		if plan.Segments, err = patch.Choose(candidates, readSample); err != nil {
			return pullpatch.Plan{}, err
		}
	}
	// What counts is the bytes that the server cannot simply copy, which may have changed more than the whole file.
	var lacking patch.Plan
	for _, r := range changed {
		lacking = append(lacking, plan.Segments.Within(int64(r.From), int64(r.To))...)
	}
	if worth, err := patch.Choose([]patch.Plan{lacking}, readSample); worth == nil {
		return pullpatch.Plan{}, err
	}
	plan.Ends = pullpatch.Cut(plan.Segments, target.Size, pieceLen)
	return plan, nil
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

// match returns the plans that are worth a sample. It reads the headers of held files only if none has the target's layout.
func (p *patcher) match(ctx context.Context, target namedFile, held *heldFiles) ([]patch.Plan, error) {
	tensors, err := p.tensors(ctx, held.user, target.Located)
	if err != nil {
		return nil, err
	}
	defer memory.Done(ctx, textOf(tensors))
	var alike []patch.File
	layout := pullpatch.LayoutOf(tensors)
	for _, f := range held.all {
		if f.layout == layout && (layout == "" || f.Size == target.Size) {
			alike = append(alike, f.described(tensors))
		}
	}
	if len(alike) > 0 || layout == "" {
		return p.plansFrom(ctx, held.user, func() *patch.Matcher { return patch.NewMatcher(alike) }, len(alike)*len(tensors), target.described(tensors))
	}
	held.once.Do(func() { held.matcher, held.err = p.matcherOf(ctx, held.user, held.all) })
	if held.err != nil {
		return nil, held.err
	}
	return p.plansFrom(ctx, held.user, held.matcher, 0, target.described(tensors))
}

// plansFrom matches a file on one of the user's cores. newTensors is how many tensors the matcher needs memory for.
func (p *patcher) plansFrom(ctx context.Context, user uint64, matcher func() *patch.Matcher, newTensors int, f patch.File) ([]patch.Plan, error) {
	release, err := p.reserve(ctx, user, int64(memoryPerTensor*(newTensors+len(f.Tensors))))
	if err != nil {
		return nil, err
	}
	defer release()
	return matcher().Plans(f), nil
}

// reserve waits for one of the user's cores, and only then for memory. Requests that are queued therefore take none of
// the memory that pushes and downloads need.
func (p *patcher) reserve(ctx context.Context, user uint64, need int64) (release func(), _ error) {
	if err := p.cores.Acquire(ctx, user, 1); err != nil {
		return nil, err
	}
	if err := memory.Use(ctx, need); err != nil {
		p.cores.Release(user, 1)
		return nil, err
	}
	return func() {
		memory.Done(ctx, need)
		p.cores.Release(user, 1)
	}, nil
}

func (p *patcher) matcherOf(ctx context.Context, user uint64, held []namedFile) (func() *patch.Matcher, error) {
	bases := make([]patch.File, len(held))
	err := parallel.For(ctx, len(held), 2*filesAtOnce, func(ctx context.Context, i int) (err error) {
		var tensors []safetensors.Tensor
		if held[i].layout != "" {
			// An old file that the hosts cannot give now must not cost the patch from the others.
			if tensors, err = p.tensors(ctx, user, held[i].Located); errors.Is(err, memory.ErrBusy) {
				return err
			} else if err != nil {
				return ctx.Err()
			}
		}
		bases[i] = held[i].described(tensors)
		return memory.Use(ctx, int64(memoryPerTensor*len(tensors)))
	})
	return sync.OnceValue(func() *patch.Matcher { return patch.NewMatcher(bases) }), err
}

func (f namedFile) described(tensors []safetensors.Tensor) patch.File {
	return patch.File{ID: f.SHA256.String(), Path: f.path, Size: f.Size, Tensors: tensors}
}

// tensors returns none for a file that is not safetensors. The memory of their text stays in use.
func (p *patcher) tensors(ctx context.Context, user uint64, f files.Located) ([]safetensors.Tensor, error) {
	src := &headerReader{ctx: ctx, patcher: p, user: user, file: f}
	tensors, _ := safetensors.ReadTensors(src, f.Size)
	memory.Done(ctx, src.reserved)
	return tensors, cmp.Or(src.err, memory.Use(ctx, textOf(tensors)))
}

// textOf is the length of the tensors' names, dtypes and shapes, which a header may make as long as it likes.
func textOf(tensors []safetensors.Tensor) (n int64) {
	for _, t := range tensors {
		n += int64(len(t.Name) + len(t.Dtype) + len(t.Shape))
	}
	return n
}

// headerReader reads a file's header, and reserves the memory to parse it.
type headerReader struct {
	ctx      context.Context
	patcher  *patcher
	user     uint64
	file     files.Located
	reserved int64
	err      error // the first failure
}

func (h *headerReader) ReadAt(into []byte, offset int64) (int, error) {
	const memoryPerByte = 8
	n := int64(len(into))
	err := memory.Use(h.ctx, memoryPerByte*n)
	if err == nil {
		h.reserved += memoryPerByte * n
	}
	for part := range slices.Chunk(into, patch.MaxPieceLen) {
		if err == nil {
			err = h.patcher.read(h.ctx, h.user, []fileRange{{h.file, offset, offset + int64(len(part))}}, part)
		}
		offset += int64(len(part))
	}
	h.err = cmp.Or(h.err, err)
	return len(into), err
}
