package xetupload

// This file tells the hub how a large file starts while the rest is still being sent. One file's SHA-256 cannot be shared
// between cores, so the hub would otherwise take as long again after the last bundle as the client took before it.

import (
	"context"

	"granary/internal/format/xet"
)

// storedTerms is a file's next terms. Their bundles are stored once done is closed, if those of the earlier terms are.
type storedTerms struct {
	terms []xet.Term
	done  <-chan struct{}
}

// growthToTell is how many times longer than its new part a start may be when it is told. Each repeats the ones before.
const growthToTell = 16

// noteSent follows the sending of a bundle that the file has filled, so that all of its terms so far are complete.
func (f *file) noteSent(done <-chan struct{}) {
	if len(f.starts) < cap(f.starts) {
		f.starts <- storedTerms{f.completeFrom(f.noted), done}
		f.noted = len(f.Terms)
	}
}

// tellStarts sends the hub longer and longer starts of one file. They are only hints, so it ignores any failure.
func (u *upload) tellStarts(ctx context.Context, stored <-chan storedTerms) {
	var start xet.File
	var size, told int64
	for next := range stored {
		select {
		case <-next.done:
		case <-ctx.Done():
			return
		}
		for _, t := range next.terms {
			start.Terms, size = append(start.Terms, t), size+int64(t.Size)
		}
		if size-told >= size/growthToTell {
			_ = u.own.SendStart(ctx, xet.AppendManifest(nil, []xet.File{start}, nil))
			told = size
		}
	}
}
