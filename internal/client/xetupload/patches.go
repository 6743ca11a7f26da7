package xetupload

// This file sends a file's new chunks as patches against an earlier version. Its chunks stay what they would have been.

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"granary/internal/filemap"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// Base is what a file is compared with.
type Base struct {
	// Plan names each base in any way that the functions below understand.
	Plan patch.Plan
	Read pushed.BaseReader
	// InPlace, if set, is used in place of the content's Data, and mostly of Read. Push closes it.
	InPlace InPlace
	// SHA256 returns the name by which the hub knows a base, in hexadecimal.
	SHA256 func(base string) (string, error)
	// ReadAgain reads the file itself, for a bundle whose patches the hub has refused.
	ReadAgain func(into []byte, offset int64) error
	// Refused is told why a bundle is sent plain after all.
	Refused func(why error)

	isUnreadable atomic.Bool // a run of the file has no patch, since its mapping has failed
}

// patching is what an upload needs to send patches.
type patching struct {
	plainTurns *semaphore.Weighted // bounds the bundles that are sent plain after all
	refusals   atomic.Int64        // of bundles, since the last that the hub took as patches
}

// mostRefusals in a row end the sending of patches, since each may have taken the hub a long wait.
const mostRefusals = bundlesAtOnce

// maxSharedRuns keeps a bundle of small files within pushed.MaxBases.
const maxSharedRuns = pushed.MaxBases / patch.MaxBases

// A bundle takes a wholeTurn of upload.turns, and its patches take their size. They wait mostly for the hub's work, which each
// of its stagers can take a part of, so up to patchedAtOnce may be under way.
const wholeTurn, patchedAtOnce = xet.MaxBundleDecoded, 256

func turnFor(patches []*run) (size int64) {
	for _, r := range patches {
		r.encoded.Wait()
		size += int64(len(r.body))
	}
	return min(max(size, bundlesAtOnce*wholeTurn/patchedAtOnce), wholeTurn)
}

// workspace is the memory for coding one run.
type workspace struct {
	coded []byte
	_     [64 - 24]byte // starts base at a line of the cache
	base  [blockLen]byte
}

var workspaces pool.Of[workspace]

// encodePatch codes a run against its base. If that cannot be read, it codes the run against nothing.
func (r *run) encodePatch() {
	w := workspaces.Get()
	defer workspaces.Put(w)
	base, end := w.base[:len(r.data)], r.offset+int64(len(r.data))
	r.request = r.bare.leaveBare(r.base.Plan.Within(r.offset, end))
	isCoded := false
	if r.request.Fits() {
		view := r.base.viewOf(r.request)
		isCoded = view != nil && r.codeAgainst(w, view) || r.base.Read.Fill(base, r.request) == nil && r.codeAgainst(w, base)
	}
	if !isCoded {
		r.request = patch.Plan{}.Within(r.offset, end)
		clear(base)
		isCoded = r.codeAgainst(w, base)
	}
	if !isCoded {
		r.base.isUnreadable.Store(true)
	}
	r.body, r.release = slices.Clone(w.coded), func() {}
}

// endsAsBase reports whether the last bytes of a block, which starts at the offset, are those of the base.
func (b *Base) endsAsBase(block []byte, offset int64) (same bool) {
	w := workspaces.Get()
	defer workspaces.Put(w)
	base, end := w.base[:min(xet.MinChunkLen, len(block))], offset+int64(len(block))
	if b.Read.Fill(base, b.Plan.Within(end-int64(len(base)), end)) == nil {
		filemap.Touch(func() { same = bytes.HasSuffix(block, base) })
	}
	return same
}

// densest is the share of its data above which a patch saves too little beside the plain frames. It admits a training state.
const densest = 0.8

// areWorthSending is false for the patches of tensors that were replaced. The hub would read their base for nothing.
func areWorthSending(patches []*run) bool {
	var coded, alike, size int
	for _, r := range patches {
		coded, size = coded+len(r.body), size+r.request.Len()
		if r.isAlike {
			alike += r.request.Len()
		}
	}
	return float64(coded) <= densest*float64(size) && 4*alike >= size
}

// sendPatched sends a bundle whose runs are patches. If they gain little, or the hub cannot use them, it sends the bundle plain.
func (u *upload) sendPatched(ctx context.Context, hash xet.Hash, runs []*run) error {
	if slices.ContainsFunc(runs, func(r *run) bool { return r.base.isUnreadable.Load() }) {
		return filemap.ErrUnreadable
	}
	if areWorthSending(runs) && u.patches.refusals.Load() < mostRefusals {
		refused := true
		patched, err := asPatched(runs)
		if err == nil {
			refused, err = u.own.SendPatched(ctx, hash, patched.Pieces())
		}
		if !refused {
			u.patches.refusals.Store(0)
			return err
		}
		u.patches.refusals.Add(1)
		runs[0].base.Refused(err)
	}
	if err := u.patches.plainTurns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.patches.plainTurns.Release(1)
	buffer := blockBuffers.Get()
	defer blockBuffers.Put(buffer)
	for _, r := range runs {
		r.data = buffer[:r.request.Len()]
		if err := r.base.ReadAgain(r.data, r.offset); err != nil {
			return err
		}
		r.base = nil
		r.encodeFrames()
	}
	return u.sendFrames(ctx, hash, runs)
}

func asPatched(runs []*run) (patched pushed.Bundle, err error) {
	for _, r := range runs {
		request := slices.Clone(r.request)
		for i, s := range request {
			if s.Base == "" {
				continue
			} else if request[i].Base, err = r.base.SHA256(s.Base); err != nil {
				return nil, err
			}
		}
		patched = append(patched, pushed.Block{File: r.fileID, Request: request, Chunks: r.chunks, Coded: r.body,
			Waypoints: r.waypoints.Within(r.offset, r.offset+int64(request.Len()))})
	}
	return patched, nil
}
