package pack

// This file fetches the bytes that segments are compared with. A chunk can only be decoded whole, and so can a block of an
// intermediate. So the segments are sorted by where they lie in their bases, and each chunk or block is decoded once and handed
// to all the segments that want a part of it.

import (
	"cmp"
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// reader decodes stretches of a Source's bundles, and is the working memory of one call.
type reader struct {
	src                 Source
	sweepLen            int // see Index.Sweeping
	decoder             xet.Decoder
	baseEdge, otherEdge edge
	coded               []byte
	release             func() // gives back the last room

	inner   *reader // rebuilds the bases that are patched
	rebuilt edge    // the block that it rebuilt last, in its memory

	checksRebuilt bool // see Cursor
}

// edge is the last chunk or block of which only a part was wanted. The next stretch usually starts in it.
type edge struct {
	at    Stretch
	bytes []byte
}

var readers pool.Of[reader]

func newReader(src Source) *reader {
	r := readers.Get()
	r.src, r.sweepLen, r.baseEdge.at, r.otherEdge.at = src, 0, Stretch{}, Stretch{}
	r.release, r.checksRebuilt = func() {}, false
	return r
}

func (r *reader) close() {
	if r.inner != nil {
		r.inner.close()
	}
	r.release()
	r.src, r.release, r.inner, r.rebuilt = nil, nil, nil, edge{}
	readers.Put(r)
}

// room returns n bytes, which last until the next call.
func (r *reader) room(n int) (bytes []byte) {
	r.release()
	bytes, r.release = blockBuffer(n)
	return bytes
}

// blockBuffer is pool.Bytes, but nearly all single blocks get buffers of one size, and so the one that was last in the cache.
func blockBuffer(n int) (bytes []byte, release func()) {
	bytes, release = pool.Bytes(int64(max(n, patch.BlockLen+1)))
	return bytes[:n], release
}

// want is memory that is to be filled with a bundle's decoded bytes, from an offset on.
type want struct {
	from int
	dst  []byte
}

// wants is all that is still wanted of one bundle, by rising offset. The stretches may overlap.
type wants struct {
	bundle xet.Hash
	list   []want
}

// wantsOf divides dst among the bases of a request, in the order in which it first names them. It clears the parts that have no base.
func wantsOf(request patch.Request, dst []byte) (all []*wants, _ error) {
	byName := map[string]*wants{}
	for _, s := range request {
		part := dst[:s.Len]
		dst = dst[s.Len:]
		if s.Base == "" {
			clear(part)
			continue
		}
		if byName[s.Base] == nil {
			hash, err := xet.ParseHash(s.Base)
			if err != nil {
				return nil, err
			}
			byName[s.Base] = &wants{bundle: hash}
			all = append(all, byName[s.Base])
		}
		byName[s.Base].list = append(byName[s.Base].list, want{int(s.BaseOffset), part})
	}
	for _, w := range all {
		slices.SortFunc(w.list, func(a, b want) int { return cmp.Compare(a.from, b.from) })
	}
	return all, nil
}

// take copies what is wanted of the bundle's bytes from an offset on. Nothing before that offset may still be wanted.
func (w *wants) take(from int, bytes []byte) {
	end := from + len(bytes)
	begun, _ := slices.BinarySearchFunc(w.list, end, func(one want, end int) int { return cmp.Compare(one.from, end) })
	done := begun
	for _, one := range slices.Backward(w.list[:begun]) {
		if n := copy(one.dst, bytes[one.from-from:]); n < len(one.dst) {
			done--
			w.list[done] = want{end, one.dst[n:]}
		}
	}
	w.list = w.list[done:]
}

// takeEdge is take, if the edge has the first byte that is wanted.
func (w *wants) takeEdge(e *edge) {
	if len(w.list) > 0 && e.at.Bundle == w.bundle && e.at.From <= w.list[0].from && w.list[0].from < e.at.To {
		w.take(e.at.From, e.bytes)
	}
}

// chunks returns the bundle's table, and the chunks that have wanted bytes.
func (w *wants) chunks(src Source) (t bundle.Table, chunks bundle.ChunkSet, err error) {
	for _, one := range w.list {
		var from, to int
		if t, from, to, err = locate(src, Stretch{w.bundle, one.from, one.from + len(one.dst)}); err != nil {
			return nil, nil, err
		}
		chunks.Add(from, to)
	}
	return t, chunks, nil
}

// fillBase fills dst with the bytes that a request is compared with.
func (r *reader) fillBase(dst []byte, request patch.Request) error {
	all, err := wantsOf(request, dst)
	if err != nil {
		return err
	}
	var plain []*wants
	for _, w := range all {
		if x, err := r.src.Index(w.bundle); err != nil {
			return err
		} else if x == nil {
			plain = append(plain, w)
		} else if err := r.fillFromIntermediate(x, w); err != nil {
			return err
		}
	}
	var expected []Base
	for _, w := range plain {
		w.takeEdge(&r.baseEdge)
		_, chunks, err := w.chunks(r.src)
		if err != nil {
			return err
		}
		expected = append(expected, Base{w.bundle, chunks})
	}
	r.src.ExpectFrames(expected)
	for _, w := range plain {
		if err := r.fillFromPlain(&r.baseEdge, w); err != nil {
			return err
		}
	}
	return nil
}

// fillFromIntermediate rebuilds the blocks of x that have wanted bytes, and checks them only for a Cursor.
func (r *reader) fillFromIntermediate(x *Index, w *wants) error {
	if r.inner == nil {
		r.inner = newReader(r.src)
	}
	w.takeEdge(&r.rebuilt)
	_, chunks, err := w.chunks(r.src)
	if err != nil || len(w.list) == 0 {
		return err
	}
	r.rebuilt = edge{}
	return x.decode(r.inner, x.sweeps(x.blocksWith(chunks), r.sweepLen), func(b block, data []byte) error {
		if r.checksRebuilt && !x.gives(b, data) {
			return corrupt("the rebuilt chunks %d to %d of bundle %s", b.first, b.end, w.bundle)
		}
		start := x.Table.DecodedOffset(b.first)
		r.rebuilt = edge{Stretch{w.bundle, start, start + len(data)}, data}
		w.take(start, data)
		return nil
	})
}

// fillFromPlain decodes the chunks that have wanted bytes. It checks each frame after decoding it, so a Source need not.
func (r *reader) fillFromPlain(e *edge, w *wants) error {
	w.takeEdge(e)
	t, chunks, err := w.chunks(r.src)
	if err != nil {
		return err
	}
	visit := func(i int, frame []byte) (err error) {
		var chunk []byte
		start, n := t.DecodedOffset(i), t.DecodedOffset(i+1)-t.DecodedOffset(i)
		if first := w.list[0]; first.from == start && len(first.dst) >= n { // It is decoded where it is wanted, which spares a copy.
			chunk, err = r.decoder.Append(first.dst[:0:n], frame)
		} else {
			chunk, err = r.decoder.Append(e.bytes[:0], frame)
			*e = edge{Stretch{w.bundle, start, start + len(chunk)}, chunk}
		}
		if err != nil || len(chunk) != n || t.Check(i, i+1, frame) != nil {
			return corrupt("chunk %d of bundle %s", i, w.bundle)
		}
		w.take(start, chunk)
		return nil
	}
	for from, to := range chunks.Runs() {
		if err := r.eachFrame(w.bundle, t, from, to, visit); err != nil {
			return err
		}
	}
	return nil
}

// appendStretch appends to dst the bytes of a stretch of a plain bundle.
func (r *reader) appendStretch(dst []byte, s Stretch) ([]byte, error) {
	n := s.To - s.From
	if n == 0 {
		return dst, nil
	}
	all := slices.Grow(dst, n)[:len(dst)+n]
	return all, r.fillFromPlain(&r.otherEdge, &wants{s.Bundle, []want{{s.From, all[len(dst):]}}})
}

// eachFrame reads the frames of the chunks [from, to) of a bundle, whose table is t.
func (r *reader) eachFrame(hash xet.Hash, t bundle.Table, from, to int, visit func(i int, frame []byte) error) error {
	for from < to {
		frames, err := r.src.Frames(hash, from, to)
		if err != nil {
			return err
		}
		for first := from; from == first || len(frames) > 0; from++ {
			if from == to || len(frames) < t.Offset(from+1)-t.Offset(from) {
				return corrupt("the frames of bundle %s do not fit its table", hash)
			}
			n := t.Offset(from+1) - t.Offset(from)
			if err := visit(from, frames[:n]); err != nil {
				return err
			}
			frames = frames[n:]
		}
	}
	return nil
}
