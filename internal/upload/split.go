package upload

// This file stores a bundle that decodes to over xet.MaxBundleDecoded as several. See split.go in package xet.

import (
	"cmp"
	"context"
	"errors"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// errSplit says that a sound bundle has several parts, so that what was sent to the stagers is of no use.
var errSplit = errors.New("the bundle must be stored as several")

// recordParts stores each part of a verified bundle as a bundle of its own.
func (w *Writer) recordParts(ctx context.Context, flow Flow, in *incoming) error {
	rest := in.buf
	for _, table := range in.parts {
		part, n := hashOf(table), table.Offset(table.Chunks())
		checked := alreadyChecked(rest[:n], table)
		_, err := w.record(ctx, Upload{Flow: flow, Hash: part}, checked, func(uint64) error { return ctx.Err() })
		in.readers.Go(checked.readers.Wait)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		rest = rest[n:]
	}
	return nil
}

func hashOf(table bundle.Table) xet.Hash {
	var tree xet.Tree
	for i := range table.Chunks() {
		tree.Add(table.Hash(i), table.DecodedOffset(i+1)-table.DecodedOffset(i))
	}
	return tree.BundleHash()
}
