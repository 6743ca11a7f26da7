package xetupload

// This file tells the hub how a large file starts while the rest is still being sent. One file's SHA-256 cannot be shared
// between cores, so the hub would otherwise take as long again after the last bundle as the client took before it.
// Bundles that go as patches need none of this, since their waypoints let the hub hash them as they come.

import (
	"context"

	"granary/internal/format/xet"
)

// storedTerms is a file's next terms. Their bundles are stored once done has said so, if those of the earlier terms are.
type storedTerms struct {
	terms []xet.Term
	done  <-chan storedBundle
}

type storedBundle struct {
	hash      xet.Hash
	asPatches bool
}

// growthToTell is how many times longer than its new part a start may be when it is told. Each repeats the ones before.
const growthToTell = 16

// noteSent follows the sending of a bundle that the file has filled, so that all of its terms so far are complete.
func (f *file) noteSent(done <-chan storedBundle) {
	if len(f.starts) < cap(f.starts) {
		f.starts <- storedTerms{f.completeFrom(f.noted), done}
		f.noted = len(f.Terms)
	}
}

// tellStarts sends the hub longer and longer starts of one file. They are only hints, so it ignores any failure.
func (u *upload) tellStarts(ctx context.Context, stored <-chan storedTerms) {
	var start xet.File
	var size, told int64
	patched, isAllPatched := map[xet.Hash]bool{}, true
	for next := range stored {
		select {
		case b := <-next.done:
			patched[b.hash] = b.asPatches
		case <-ctx.Done():
			return
		}
		for _, t := range next.terms {
			start.Terms, size = append(start.Terms, t), size+int64(t.Size)
			isAllPatched = isAllPatched && patched[t.Bundle]
		}
		if !isAllPatched && size-told >= size/growthToTell {
			_ = u.own.SendStart(ctx, xet.AppendManifest(nil, []xet.File{start}, nil))
			told = size
		}
	}
}
