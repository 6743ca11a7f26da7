package pack

// This file reads stored bundles for a patch between any two versions. Its plans say where some data lies: each segment's base is the
// bundle that has those bytes.

import (
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// TableOf returns the table of a bundle that is plain, or whose index the Source has.
func TableOf(src Source, hash xet.Hash) (bundle.Table, error) { return tableOf(src, hash) }

// Cursor reads plain and patched bundles, and checks every chunk against its table. It decodes a block or chunk only once if each
// read goes on where the last one ended. The Source must have the index of each patched bundle.
type Cursor struct{ reader *reader }

// NewCursor returns a Cursor, which must be closed.
func NewCursor(src Source) Cursor {
	c := Cursor{newReader(src)}
	c.reader.checksRebuilt = true
	return c
}

// Read fills dst with the bytes that the segments name, and with zeros where they name none.
func (c Cursor) Read(dst []byte, segments patch.Request) error {
	return c.reader.fillBase(dst, segments)
}

// Close gives back the Cursor's memory.
func (c Cursor) Close() { c.reader.close() }

// gives reports whether data is the chunks of a block.
func (x *Index) gives(b block, data []byte) bool {
	for i := b.first; i < b.end; i++ {
		if e := x.Table.Entry(i); bundle.UncompressedEntry(e.Hash, data[x.lenOf(b.first, i):x.lenOf(b.first, i+1)]) != e {
			return false
		}
	}
	return true
}

// StoredBlock is a block of a pack that gives the bytes [From, To) of some data.
type StoredBlock struct {
	From, To int64
	Coded    patch.Segment // where it lies, for a Cursor
}

// StoredBlocks returns, in order, the stored blocks that lie wholly in the data, and compare it with exactly the bytes that base does.
func StoredBlocks(src Source, data, base patch.Plan) (found []StoredBlock, _ error) {
	for _, s := range data {
		hash, err := xet.ParseHash(s.Base)
		if err != nil {
			return nil, err
		}
		x, err := src.Index(hash)
		if err != nil {
			return nil, err
		} else if x == nil {
			continue
		}
		shift := s.Offset - s.BaseOffset
		for _, b := range x.blocks {
			from, to := shift+int64(x.Table.DecodedOffset(b.first)), shift+int64(x.Table.DecodedOffset(b.end))
			if from < s.Offset || to > s.End() || b.from == b.to {
				continue
			}
			stored := x.request(b)
			for i := range stored {
				stored[i].Offset += shift
			}
			if slices.Equal(asIndexed(patch.Plan(stored)), asIndexed(patch.Plan(base.Within(from, to)))) {
				found = append(found, StoredBlock{from, to, patch.Segment{Len: b.to - b.from, Base: x.pack.String(), BaseOffset: int64(b.from)}})
			}
		}
	}
	return found, nil
}
