package pack

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// covering returns the blocks that have any of the chunks [from, to).
func (x *Index) covering(from, to int) []block {
	if from >= to {
		return nil
	}
	blocks := x.blocks[sort.Search(len(x.blocks), func(i int) bool { return x.blocks[i].end > from }):]
	return blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].first >= to })]
}

// Widen extends the chunks [from, to) to whole blocks, which cost hardly more to rebuild.
func (x *Index) Widen(from, to int) (first, end int) {
	if blocks := x.covering(from, to); len(blocks) > 0 {
		return blocks[0].first, blocks[len(blocks)-1].end
	}
	return from, to
}

// Needs lists the chunks of plain bundles that Rebuild reads for the chunks [from, to). It reads only tables and indexes.
func (x *Index) Needs(src Source, from, to int) ([]Base, error) {
	return x.addNeeds(nil, src, from, to)
}

func (x *Index) addNeeds(needs []Base, src Source, from, to int) ([]Base, error) {
	blocks := x.covering(from, to)
	if len(blocks) == 0 {
		return needs, nil
	}
	last := blocks[len(blocks)-1]
	all := block{blocks[0].first, last.end, blocks[0].from, last.to}
	if all.from == all.to {
		return needs, nil
	}
	src = x.Over(src)
	_, first, end, err := locate(src, Stretch{x.pack, all.from, all.to})
	if err != nil {
		return nil, err
	}
	return addPlain(addChunks(needs, x.pack, first, end), src, x.request(all))
}

func (x *Index) request(b block) patch.Request {
	return x.Plan.Within(int64(x.Table.DecodedOffset(b.first)), int64(x.Table.DecodedOffset(b.end)))
}

// eachChunk rebuilds those of the chunks [from, to) that have not been dropped. It does not check them.
func (x *Index) eachChunk(src Source, from, to int, visit func(i int, chunk []byte) error) error {
	r := newReader(src)
	defer r.close()
	for _, b := range x.covering(from, to) {
		if b.from == b.to {
			continue
		}
		data, err := x.decode(r, b)
		if err != nil {
			return err
		}
		start := x.Table.DecodedOffset(b.first)
		for i := max(from, b.first); i < min(to, b.end); i++ {
			if err := visit(i, data[x.Table.DecodedOffset(i)-start:x.Table.DecodedOffset(i+1)-start]); err != nil {
				return err
			}
		}
	}
	return nil
}

// decode returns the chunks of a block, in r's memory.
func (x *Index) decode(r *reader, b block) (_ []byte, err error) {
	defer func(outer Source) { r.src = outer }(r.src)
	r.src = x.Over(r.src)
	if r.base, err = r.appendBase(r.base[:0], x.request(b)); err != nil {
		return nil, err
	}
	return r.base, x.decodeOn(r, patch.Pieces{r.base}, r.base, b)
}

// decodeOn fills data with the chunks of a block, given their base.
func (x *Index) decodeOn(r *reader, base patch.Pieces, data []byte, b block) (err error) {
	if r.coded, err = r.appendStretch(r.coded[:0], Stretch{x.pack, b.from, b.to}); err != nil {
		return err
	} else if err := base.Decode(data, r.coded); err != nil {
		return fmt.Errorf("chunks %d to %d: %w: %w", b.first, b.end, err, bundle.ErrCorrupt)
	}
	return nil
}

// blockAt returns the block that has the start of a stretch.
func (x *Index) blockAt(s Stretch) (block, error) {
	i := sort.Search(len(x.blocks), func(i int) bool { return x.Table.DecodedOffset(x.blocks[i].end) > s.From })
	if s.From < 0 || i == len(x.blocks) || x.blocks[i].from == x.blocks[i].to {
		return block{}, fmt.Errorf("bundle %s does not have the bytes %d to %d", s.Bundle, s.From, s.To)
	}
	return x.blocks[i], nil
}

// Rebuild fills dst with the frames of the chunks [from, to), and checks them against the table.
func (x *Index) Rebuild(src Source, from, to int, dst []byte) error {
	start := x.Table.Offset(from)
	if want := x.Table.Offset(to) - start; len(dst) != want {
		return fmt.Errorf("chunks %d to %d take %d bytes, not %d", from, to, want, len(dst))
	}
	return x.eachChunk(src, from, to, func(i int, chunk []byte) error {
		at := x.Table.Offset(i) - start
		return x.Table.Check(i, i+1, xet.AppendUncompressed(dst[at:at], chunk))
	})
}

// EachFrame rebuilds the frames of the chunks [from, to), and does not check them. Each is valid only during its visit.
func (x *Index) EachFrame(src Source, from, to int, visit func(i int, frame []byte) error) error {
	frame := frameBuffers.Get()
	defer frameBuffers.Put(frame)
	return x.eachChunk(src, from, to, func(i int, chunk []byte) error {
		*frame = xet.AppendUncompressed((*frame)[:0], chunk)
		return visit(i, *frame)
	})
}

var frameBuffers pool.Of[[]byte]

// Verify rebuilds the whole bundle, and checks it against every hash and checksum in the table.
func (x *Index) Verify(src Source) error {
	if err := x.checkBases(src); err != nil {
		return err
	}
	chunks := chunksOf(x.Table)
	found := newEntries(chunks)
	if err := x.eachChunk(src, 0, len(chunks), func(i int, chunk []byte) error { return found.check(i, chunks[i].Hash, chunk) }); err != nil {
		return err
	}
	table, err := found.table(chunks)
	if err == nil && !bytes.Equal(table, x.Table) {
		return corrupt("the chunks do not give their table")
	}
	return err
}

// checkBases fails unless Bases lists the chunks that are read, since those are the ones that the catalog keeps.
func (x *Index) checkBases(src Source) error {
	read, err := addBases(nil, x.Over(src), x.Plan)
	if err == nil && !slices.EqualFunc(read, x.Bases, func(a, b Base) bool { return a.Hash == b.Hash && bytes.Equal(a.Chunks, b.Chunks) }) {
		return corrupt("the index lists the wrong chunks of its bases")
	}
	return err
}
