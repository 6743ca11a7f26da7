package pack

import (
	"encoding/binary"
	"fmt"
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/fields"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// An index is a layout, which is enough to rebuild the chunks, and then the sums, which complete their table.
const indexVersion = 1

// Index describes a patched bundle. It never changes, and is safe for concurrent use.
type Index struct {
	Table bundle.Table // of the bundle as it is served
	Bases []Base
	Plan  patch.Plan // only the segments that have a base, and without their kinds

	pack          xet.Hash
	place         Place
	storedLen     int
	depth         int
	blocks        []block
	intermediates map[xet.Hash]*intermediate
	sweepLen      int // see Sweeping
}

// Cost is the size of the patch over that of the bundle.
func (x *Index) Cost() float64 {
	return float64(x.storedLen) / float64(x.Table.Offset(x.Table.Chunks()))
}

// ChunkCosts returns, for each chunk, the size of its block's patch over that of the block.
func (x *Index) ChunkCosts() (costs []float32) {
	for _, b := range x.blocks {
		cost := float32(b.to-b.from) / float32(x.Table.DecodedOffset(b.end)-x.Table.DecodedOffset(b.first))
		costs = append(costs, slices.Repeat([]float32{cost}, b.end-b.first)...)
	}
	return costs
}

// block rebuilds the chunks [first, end) from the bytes [from, to) of the pack.
type block struct{ first, end, from, to int }

// Open reads the index of the patched bundle ref from its place in a pack, and checks the table against ref.
func Open(src Source, ref bundle.Ref, pack xet.Hash, at Place) (*Index, error) {
	x, err := open(src, pack, at)
	if err != nil {
		return nil, err
	} else if x.Table, err = bundle.ParseTable(ref, x.Table); err != nil {
		return nil, err
	}
	return x, nil
}

func open(src Source, pack xet.Hash, at Place) (*Index, error) {
	x, r, err := openLayout(src, pack, at)
	if err != nil {
		return nil, err
	}
	table := make(bundle.Table, 0, len(x.Table))
	for i := range x.Table.Chunks() {
		e := x.Table.Entry(i)
		if e.FrameLen > 0 {
			var checksum [4]byte
			copy(e.Hash[:], r.Take(len(e.Hash)))
			copy(checksum[:], r.Take(len(checksum)))
			copy(e.Lead[:], r.Take(len(e.Lead)))
			e.Checksum = binary.LittleEndian.Uint32(checksum[:])
		}
		table = table.AppendEntry(e)
	}
	if !r.Done() {
		return nil, corrupt("the sums of an index in pack %s", pack)
	}
	x.Table = table
	return x, nil
}

func appendSums(dst []byte, t bundle.Table) []byte {
	for i := range t.Chunks() {
		if e := t.Entry(i); e.FrameLen > 0 {
			dst = append(binary.LittleEndian.AppendUint32(append(dst, e.Hash[:]...), e.Checksum), e.Lead[:]...)
		}
	}
	return dst
}

func appendLayout(dst []byte, chunks []Chunk, blocks []Block, bases []Base, patched map[xet.Hash]*Index, plan patch.Plan) []byte {
	dst = fields.Append(dst, indexVersion, len(chunks))
	for _, c := range chunks {
		dst = fields.Append(dst, c.Len)
	}
	dst = fields.Append(dst, len(blocks))
	for _, b := range blocks {
		dst = fields.Append(dst, b.Chunks, len(b.Coded))
	}
	dst = fields.Append(dst, len(bases))
	number := map[string]int{}
	for i, b := range bases {
		dst = append(dst, b.Hash[:]...)
		if x := patched[b.Hash]; x != nil {
			dst = append(fields.Append(dst, x.depth), x.pack[:]...)
			dst = fields.Append(dst, int(x.place.First), int(x.place.Index), int(x.place.End))
		} else {
			dst = fields.Append(dst, 0)
		}
		dst = append(fields.Append(dst, len(b.Chunks)), b.Chunks...)
		number[b.Hash.String()] = i
	}
	leaning := asIndexed(plan)
	dst = fields.Append(dst, len(leaning))
	for _, s := range leaning {
		dst = fields.Append(dst, int(s.Offset), s.Len, number[s.Base], int(s.BaseOffset))
	}
	return dst
}

// asIndexed returns what an index keeps of a plan.
func asIndexed(plan patch.Plan) (leaning patch.Plan) {
	for _, s := range plan {
		s.Kind, s.Lead = patch.Unknown, 0
		if s.Base != "" {
			leaning = leaning.Append(s)
		}
	}
	return leaning
}

// openLayout returns an index whose table has only lengths, and a reader of what follows the layout.
func openLayout(src Source, pack xet.Hash, at Place) (*Index, *fields.Reader, error) {
	t, err := src.Table(pack)
	if err != nil {
		return nil, nil, err
	} else if at.First > at.Index || at.Index >= at.End || int(at.End) > t.Chunks() {
		return nil, nil, corrupt("pack %s has no member at chunk %d", pack, at.First)
	}
	from, to := t.DecodedOffset(int(at.Index)), t.DecodedOffset(int(at.End))
	reader := newReader(src)
	defer reader.close()
	raw, err := reader.appendStretch(nil, Stretch{pack, from, to})
	if err != nil {
		return nil, nil, err
	} else if raw[0] != indexVersion {
		return nil, nil, fmt.Errorf("an index in pack %s has version %d, which this release cannot read", pack, raw[0])
	}
	x, r := &Index{pack: pack, place: at, depth: 1, storedLen: to - t.DecodedOffset(int(at.First))}, &fields.Reader{Rest: raw[1:]}
	x.readBlocks(r, t.DecodedOffset(int(at.First)), from)
	x.readBases(r)
	if r.Failed || !x.Plan.Valid() {
		return nil, nil, corrupt("an index in pack %s", pack)
	}
	return x, r, nil
}

// readBlocks reads the chunks' lengths and the blocks, which must fill the bytes [from, to) of the pack.
func (x *Index) readBlocks(r *fields.Reader, from, to int) {
	lengths := make([]int, r.Number(xet.MaxBundleChunks))
	for i := range lengths {
		lengths[i] = r.Number(xet.MaxChunkLen)
	}
	x.Table = make(bundle.Table, 0, bundle.TableLen(len(lengths)))
	b := block{to: from}
	for range r.Number(len(lengths)) {
		b.first, b.end = b.end, b.end+r.Number(len(lengths)-b.end)
		b.from, b.to = b.to, b.to+r.Number(to-b.to)
		for _, n := range lengths[b.first:b.end] {
			e := bundle.Entry{Len: n}
			if b.from < b.to {
				e.FrameLen = xet.FrameHeaderLen + n
			}
			x.Table = x.Table.AppendEntry(e)
		}
		if n := x.Table.DecodedOffset(b.end) - x.Table.DecodedOffset(b.first); n == 0 || n > patch.MaxLen || b.to-b.from > patch.MaxWireLen(n) {
			r.Fail()
		}
		x.blocks = append(x.blocks, b)
	}
	if b.end == 0 || b.end < len(lengths) || b.to < to || slices.Contains(lengths, 0) || x.Table.DecodedOffset(b.end) > xet.MaxBundleDecoded {
		r.Fail()
	}
}

func (x *Index) readBases(r *fields.Reader) {
	x.Bases = make([]Base, r.Number(MaxBases))
	names := make([]string, len(x.Bases))
	for i := range x.Bases {
		b := &x.Bases[i]
		copy(b.Hash[:], r.Take(len(b.Hash)))
		if depth := r.Number(MaxDepth - 1); depth > 0 {
			x.readIntermediate(r, b.Hash, depth)
		}
		b.Chunks, names[i] = slices.Clone(r.Take(r.Number(xet.MaxBundleChunks/8))), b.Hash.String()
	}
	// Each run of dropped chunks can cut a segment in two.
	for range r.Number(MaxSegments + xet.MaxBundleChunks) {
		offset, n, base := r.Number(xet.MaxBundleDecoded), r.Number(xet.MaxBundleDecoded), r.Number(MaxBases)
		if base >= len(names) {
			r.Fail()
			return
		}
		x.Plan = append(x.Plan, patch.Segment{Offset: int64(offset), Len: n, Base: names[base], BaseOffset: int64(r.Number(xet.MaxBundleDecoded))})
	}
}

func (x *Index) readIntermediate(r *fields.Reader, hash xet.Hash, depth int) {
	var at Site
	copy(at.Pack[:], r.Take(len(at.Pack)))
	for _, chunk := range []*uint16{&at.Place.First, &at.Place.Index, &at.Place.End} {
		*chunk = uint16(r.Number(xet.MaxBundleChunks))
	}
	if x.intermediates == nil {
		x.intermediates = map[xet.Hash]*intermediate{}
	}
	x.intermediates[hash], x.depth = &intermediate{site: at, depth: depth}, max(x.depth, depth+1)
	if len(x.intermediates) > MaxIntermediates || x.depth > 2 && len(x.intermediates) > 1 {
		r.Fail()
	}
}
