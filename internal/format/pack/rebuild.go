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
	return x.addNeeds(nil, src, from, to, nil)
}

func (x *Index) addNeeds(needs []Base, src Source, from, to int, known Known) ([]Base, error) {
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
	needs, err := x.addCoded(needs, src, all)
	if err != nil {
		return nil, err
	}
	return addPlain(needs, src, x.request(all), known)
}

// request is what the blocks are compared with, end to end.
func (x *Index) request(blocks ...block) (request patch.Request) {
	for _, b := range blocks {
		request = append(request, x.Plan.Within(int64(x.Table.DecodedOffset(b.first)), int64(x.Table.DecodedOffset(b.end)))...)
	}
	return request
}

// lenOf is the decoded length of the chunks [from, to).
func (x *Index) lenOf(from, to int) int {
	return x.Table.DecodedOffset(to) - x.Table.DecodedOffset(from)
}

// addCoded adds to needs the chunks of the pack that have the blocks.
func (x *Index) addCoded(needs []Base, src Source, blocks ...block) ([]Base, error) {
	for _, b := range blocks {
		_, first, end, err := locate(src, Stretch{x.pack, b.from, b.to})
		if err != nil {
			return nil, err
		}
		needs = addChunks(needs, x.pack, first, end)
	}
	return needs, nil
}

// eachChunk rebuilds those of the chunks [from, to) that have not been dropped. It does not check them.
func (x *Index) eachChunk(src Source, from, to int, visit func(i int, chunk []byte) error) error {
	r := newReader(src)
	defer r.close()
	r.sweepLen = x.sweepLen
	return x.decode(r, x.sweeps(x.covering(from, to), x.sweepLen), func(b block, data []byte) error {
		for i := max(from, b.first); i < min(to, b.end); i++ {
			if err := visit(i, data[x.lenOf(b.first, i):x.lenOf(b.first, i+1)]); err != nil {
				return err
			}
		}
		return nil
	})
}

// decode shows visit the chunks of each block. They lie in r's memory, until r begins another sweep.
func (x *Index) decode(r *reader, sweeps [][]block, visit func(b block, data []byte) error) error {
	defer func(outer Source) { r.src = outer }(r.src)
	r.src = x.Over(r.src)
	for _, sweep := range sweeps {
		request := x.request(sweep...)
		rest := r.room(request.Len())
		if err := r.fillBase(rest, request); err != nil {
			return err
		}
		coded, err := x.addCoded(nil, r.src, sweep...)
		if err != nil {
			return err
		}
		r.src.ExpectFrames(coded)
		for _, b := range sweep {
			n := x.lenOf(b.first, b.end)
			data := rest[:n:n]
			if err := x.decodeOn(r, patch.Pieces{data}, data, b); err != nil {
				return err
			} else if err := visit(b, data); err != nil {
				return err
			}
			rest = rest[n:]
		}
	}
	return nil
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
