package pack

// This file bounds the work of reading a patch.
//
// A sweep is some blocks whose bases are fetched together, in one pass over each base. Nearly all patches follow their bases in
// order. Each of their blocks is a sweep by itself, and stays in the processor's cache. But once tensors have been reordered, every
// block wants a little of every chunk. Such a patch is scattered, and is read in sweeps as long as the caller has memory for.
//
// Even so each sweep may pass over all of the bases. IsDear finds the plans for which that costs too much, so that they are not stored.

import (
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

const (
	// LeastSweepLen is the length of sweep for which every reader has memory.
	LeastSweepLen = 4 << 20
	// Reading a new patch may decode mostWork times its bundle's length of the bases, and freeWork bytes more. The latter lets
	// a small bundle lean on a few whole blocks.
	mostWork, freeWork = 3, 4 << 20
)

// Sweeping returns an Index for reading the chunks [from, to). If the patch is scattered, or an intermediate that those chunks lean on, that
// Index reads in sweeps of n bytes, and takes SweepMemory. Sweeping reads only tables and indexes.
func (x *Index) Sweeping(src Source, from, to, n int) (*Index, error) {
	isScattered := x.isScattered()
	if len(x.intermediates) > 0 {
		bases, err := addBases(nil, x.Over(src), x.request(x.covering(from, to)...))
		if err != nil {
			return nil, err
		}
		for _, b := range bases {
			if i := x.intermediates[b.Hash]; i != nil && i.index.Load().isScattered() {
				isScattered = true
			}
		}
	}
	if !isScattered {
		return x, nil
	}
	sweeping := *x
	sweeping.sweepLen = n
	return &sweeping, nil
}

// SweepLen is zero if the Index reads block by block.
func (x *Index) SweepLen() int { return x.sweepLen }

// SweepMemory is the memory for the sweeps that rebuild the chunks [from, to), which must be among those that Sweeping was given.
func (x *Index) SweepMemory(from, to int) int64 {
	longest := 0
	for _, i := range x.intermediates {
		if inner := i.index.Load(); inner != nil {
			longest = max(longest, inner.lenOf(0, inner.Table.Chunks()))
		}
	}
	return int64(min(x.lenOf(x.Widen(from, to)), x.sweepLen) + min(longest, x.sweepLen))
}

// isScattered reports whether reading block by block might decode half of the bundle's length twice. A chunk or a block can
// be decoded again only where the plan goes back in a base, or returns to one that it had left. That costs up to two of them.
func (x *Index) isScattered() bool {
	unit := map[string]int{}
	for _, b := range x.Bases {
		unit[b.Hash.String()] = xet.MaxChunkLen
		if x.intermediates[b.Hash] != nil {
			unit[b.Hash.String()] = 2 * patch.BlockLen
		}
	}
	again, seen := 0, map[string]bool{}
	var last patch.Segment
	for _, s := range x.Plan {
		if seen[s.Base] && (s.Base != last.Base || s.BaseOffset < last.BaseOffset+int64(last.Len)) {
			again += unit[s.Base]
		}
		last, seen[s.Base] = s, true
	}
	return again > x.lenOf(0, x.Table.Chunks())/2
}

// sweeps groups blocks into sweeps of up to n bytes, or of one block. It leaves out the blocks of dropped chunks.
func (x *Index) sweeps(blocks []block, n int) (sweeps [][]block) {
	room := 0
	for _, b := range blocks {
		if b.from == b.to {
			continue
		} else if x.lenOf(b.first, b.end) > room {
			sweeps, room = append(sweeps, nil), n
		}
		sweeps[len(sweeps)-1], room = append(sweeps[len(sweeps)-1], b), room-x.lenOf(b.first, b.end)
	}
	return sweeps
}

// blocksWith returns the blocks that have any of the chunks.
func (x *Index) blocksWith(chunks bundle.ChunkSet) (blocks []block) {
	next := 0
	for from, to := range chunks.Runs() {
		blocks = append(blocks, x.covering(max(from, next), to)...)
		next = blocks[len(blocks)-1].end
	}
	return blocks
}

// IsDear reports whether a patch with this plan would take too much work to read, with the least memory that a reader has, or
// would break the limits of a plan. It reads only tables and indexes.
func IsDear(src Source, plan patch.Plan) (bool, error) {
	if len(plan) == 0 || exceedsLimits(plan) {
		return len(plan) > 0, nil
	}
	size := min(plan[len(plan)-1].End(), xet.MaxBundleDecoded)
	allowed := mostWork*int(size) + freeWork
	if _, deep, err := deepBaseOf(src, plan); err != nil {
		return false, err
	} else if deep != nil {
		return deep.isDearToExtend(src, plan, allowed+deep.depth*freeWork)
	}
	for at := int64(0); at < size && allowed >= 0; at += LeastSweepLen {
		work, err := workOfSweep(src, plan.Within(at, at+LeastSweepLen), LeastSweepLen)
		if err != nil {
			return false, err
		}
		allowed -= work
	}
	return allowed < 0, nil
}

// deepBaseOf returns a base of the plan that has an intermediate itself, or nil.
func deepBaseOf(src Source, plan patch.Plan) (none xet.Hash, _ *Index, _ error) {
	for _, name := range patch.Request(plan).Bases() {
		hash, err := xet.ParseHash(name)
		if err != nil {
			return none, nil, err
		} else if x, err := src.Index(hash); err != nil || x != nil && x.depth > 1 {
			return hash, x, err
		}
	}
	return none, nil, nil
}

// isDearToExtend is IsDear for a plan that would add a patch to the chain which ends in x. No reader has the memory for sweeps
// at so many levels. So the plan must follow x alone and in order, and nothing below may be scattered.
func (x *Index) isDearToExtend(src Source, plan patch.Plan, allowed int) (bool, error) {
	leaning := asIndexed(plan)
	for i, s := range leaning[1:] {
		if last := leaning[i]; s.Base != last.Base || s.BaseOffset < last.BaseOffset+int64(last.Len) {
			return true, nil
		}
	}
	if sweeping, err := x.Sweeping(src, 0, x.Table.Chunks(), LeastSweepLen); err != nil || sweeping != x || x.depth == MaxDepth {
		return true, err
	}
	work, err := workOfSweep(src, patch.Request(leaning), xet.MaxBundleDecoded)
	return work > allowed, err
}

// workOfSweep is how many bytes of plain bases reader.fillBase decodes for a request. An intermediate's blocks count for at least their length.
func workOfSweep(src Source, request patch.Request, sweepLen int) (work int, _ error) {
	bases, err := addBases(nil, src, request)
	if err != nil {
		return 0, err
	}
	for _, b := range bases {
		x, err := src.Index(b.Hash)
		if err != nil {
			return 0, err
		} else if x == nil {
			t, err := src.Table(b.Hash)
			if err != nil {
				return 0, err
			}
			for from, to := range b.Chunks.Runs() {
				work += t.DecodedOffset(to) - t.DecodedOffset(from)
			}
			continue
		}
		for _, sweep := range x.sweeps(x.blocksWith(b.Chunks), sweepLen) {
			inner := x.request(sweep...)
			n, err := workOfSweep(x.Over(src), inner, sweepLen)
			if err != nil {
				return 0, err
			}
			work += max(n, inner.Len())
		}
	}
	return work, nil
}
