package cache

// This file serves a bundle to clients that cannot read its byte planes. The cache has only the stored form, so each request decodes.

import (
	"context"
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/bulksend"
	"granary/internal/pool"
)

// A BodyReader calls send with bytes [off, end) of a generation's body.
type BodyReader func(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error

// expansion is the memory of one request. Its batch takes several frames, since a write for each would cost more than decoding it.
type expansion struct{ batch [3 * xet.MaxFrameLen]byte }

var expansions pool.Of[expansion]

// Expanded returns a reader of the expanded form of the body that the table describes. See bundle.Table.ExpandedOffsets.
func (read BodyReader) Expanded(table bundle.Table) BodyReader {
	offsets := table.ExpandedOffsets()
	return func(ctx context.Context, ref bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) error {
		first, _ := slices.BinarySearch(offsets, off+1)
		last, _ := slices.BinarySearch(offsets, end)
		x, spare := expansions.Get(), spares.Get()
		defer expansions.Put(x)
		defer spares.Put(spare)
		batch, at := x.batch[:0], offsets[first-1] // at is where the batch starts
		flush := func() error {
			wanted := batch[max(off-at, 0):min(end-at, len(batch))]
			batch, at = batch[:0], at+len(batch)
			return send(wanted, bulksend.Extent{})
		}
		j := joiner{table: table, chunk: first - 1, split: spare[:0]}
		err := read(ctx, ref, table.Offset(first-1), table.Offset(last), func(stored []byte, _ bulksend.Extent) error {
			return j.join(stored, func(frames []byte) (err error) {
				for len(frames) > 0 && err == nil {
					bulksend.InTurn(func() { batch, frames, err = expandInto(batch, frames) })
					if len(frames) > 0 && err == nil {
						err = flush()
					}
				}
				return err
			})
		})
		if err != nil {
			return err
		}
		return flush()
	}
}

// expandInto appends as many of the frames as the batch has room for, and returns the rest.
func expandInto(batch, frames []byte) (_, rest []byte, _ error) {
	d := xet.Decoders.Get()
	defer xet.Decoders.Put(d)
	for len(frames) > 0 && cap(batch)-len(batch) >= xet.MaxFrameLen {
		h, err := xet.ParseFrameHeader(frames)
		if err != nil {
			return nil, nil, err
		}
		if h.Scheme != xet.BytePlanes {
			batch = append(batch, frames[:h.Len]...)
		} else if batch, err = d.Append(xet.AppendUncompressedHeader(batch, h.Size), frames[:h.Len]); err != nil {
			return nil, nil, err
		}
		frames = frames[h.Len:]
	}
	return batch, frames, nil
}
