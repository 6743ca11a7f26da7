package pack

import (
	"fmt"
	"slices"
	"sort"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// Source reads bundles. Any generation of a bundle will do, but its table and its frames must be of the same one.
type Source interface {
	Table(hash xet.Hash) (bundle.Table, error)
	// Frames returns the frames of the chunks [from, to), or of the first few if short reads are cheaper. They are only read, and
	// only until the next call.
	Frames(hash xet.Hash, from, to int) ([]byte, error)
	// Index returns nil, unless the bundle is to be rebuilt from its carriers wherever it serves as a base.
	Index(hash xet.Hash) (*Index, error)
}

// Stored is a whole bundle. It is stored as its body and then its table.
type Stored struct {
	Table bundle.Table
	Body  []byte
}

// packChunkLen is the length of a pack's chunks. A read is widened to whole chunks, and each costs 60 bytes.
const packChunkLen = 16 << 10

// write appends data as new chunks.
func (s *Stored) write(data []byte) {
	for chunk := range slices.Chunk(data, packChunkLen) {
		start := len(s.Body)
		s.Body = xet.AppendUncompressed(s.Body, chunk)
		s.Table = s.Table.Append(xet.ChunkHash(chunk), s.Body[start:], chunk)
	}
}

// Memory is a Source of the bundles that it holds.
type Memory map[xet.Hash]Stored

// Table implements Source.
func (m Memory) Table(hash xet.Hash) (bundle.Table, error) {
	s, ok := m[hash]
	if !ok {
		return nil, fmt.Errorf("bundle %s is not at hand", hash)
	}
	return s.Table, nil
}

// Frames implements Source.
func (m Memory) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	t, err := m.Table(hash)
	if err != nil {
		return nil, err
	} else if to > t.Chunks() {
		return nil, fmt.Errorf("bundle %s has no chunk %d", hash, to-1)
	}
	return m[hash].Body[t.Offset(from):t.Offset(to)], nil
}

// Index implements Source.
func (Memory) Index(xet.Hash) (*Index, error) { return nil, nil }

// Stretch is the decoded bytes [From, To) of a bundle.
type Stretch struct {
	Bundle   xet.Hash
	From, To int
}

// baseOf returns the stretch that a segment of a bundle's plan is compared with.
func baseOf(s patch.Segment) (Stretch, error) {
	hash, err := xet.ParseHash(s.Base)
	return Stretch{hash, int(s.BaseOffset), int(s.BaseOffset) + s.Len}, err
}

// locate returns the table of a stretch's bundle, and the chunks [from, to) that cover the stretch.
func locate(src Source, s Stretch) (t bundle.Table, from, to int, err error) {
	if t, err = tableOf(src, s.Bundle); err != nil {
		return nil, 0, 0, err
	}
	chunkAt := func(offset int) int {
		return sort.Search(t.Chunks(), func(i int) bool { return t.DecodedOffset(i+1) > offset })
	}
	if from, to = chunkAt(s.From), chunkAt(s.To-1)+1; s.From < 0 || s.From >= s.To || to > t.Chunks() || t.Lacks(from, to) {
		return nil, 0, 0, fmt.Errorf("bundle %s does not have the bytes %d to %d", s.Bundle, s.From, s.To)
	}
	return t, from, to, nil
}

// addBases adds to bases the chunks that the segments are compared with.
func addBases(bases []Base, src Source, segments []patch.Segment) ([]Base, error) {
	for _, s := range segments {
		if s.Base == "" {
			continue
		}
		stretch, err := baseOf(s)
		if err != nil {
			return nil, err
		}
		_, from, to, err := locate(src, stretch)
		if err != nil {
			return nil, err
		}
		bases = addChunks(bases, stretch.Bundle, from, to)
	}
	return bases, nil
}

func addChunks(bases []Base, hash xet.Hash, from, to int) []Base {
	i := slices.IndexFunc(bases, func(b Base) bool { return b.Hash == hash })
	if i < 0 {
		i, bases = len(bases), append(bases, Base{Hash: hash})
	}
	bases[i].Chunks.Add(from, to)
	return bases
}

// reader decodes stretches of a Source's bundles, and is the working memory of one call.
type reader struct {
	src                 Source
	decoder             xet.Decoder
	baseEdge, otherEdge edge
	base, coded         []byte

	inner   *reader // rebuilds the bases that are patched
	rebuilt edge    // the block that it rebuilt last, in its memory
}

// edge is the last chunk of which only a part was wanted. The next stretch usually starts in it.
type edge struct {
	at    Stretch
	chunk []byte
}

var readers pool.Of[reader]

func newReader(src Source) *reader {
	r := readers.Get()
	r.src, r.baseEdge.at, r.otherEdge.at = src, Stretch{}, Stretch{}
	return r
}

func (r *reader) close() {
	if r.inner != nil {
		r.inner.close()
	}
	r.src, r.inner, r.rebuilt = nil, nil, edge{}
	readers.Put(r)
}

// appendStretch appends the bytes of s to dst. It checks each frame after decoding it, so a Source need not.
func (r *reader) appendStretch(dst []byte, s Stretch) ([]byte, error) {
	return r.appendAfter(&r.otherEdge, dst, s)
}

func (r *reader) appendAfter(e *edge, dst []byte, s Stretch) ([]byte, error) {
	dst = e.take(dst, &s)
	if s.From == s.To {
		return dst, nil
	}
	t, from, to, err := locate(r.src, s)
	if err != nil {
		return nil, err
	}
	err = r.eachFrame(s.Bundle, t, from, to, func(i int, frame []byte) (err error) {
		if chunk := (Stretch{s.Bundle, t.DecodedOffset(i), t.DecodedOffset(i + 1)}); s.From == chunk.From && chunk.To <= s.To {
			dst, err = r.decoder.Append(dst, frame)
			s.From = chunk.To
		} else {
			e.chunk, err = r.decoder.Append(e.chunk[:0], frame)
			e.at = Stretch{s.Bundle, chunk.From, chunk.From + len(e.chunk)}
			dst = e.take(dst, &s)
		}
		if err != nil || t.Check(i, i+1, frame) != nil {
			return corrupt("chunk %d of bundle %s", i, s.Bundle)
		}
		return nil
	})
	return dst, err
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

// take moves as much of the start of s to dst as the edge has.
func (e *edge) take(dst []byte, s *Stretch) []byte {
	if at := e.at; at.Bundle == s.Bundle && at.From <= s.From && s.From < min(at.To, s.To) {
		dst = append(dst, e.chunk[s.From-at.From:min(s.To, at.To)-at.From]...)
		s.From = min(s.To, at.To)
	}
	return dst
}

// appendBase appends to dst the bytes that a request is compared with.
func (r *reader) appendBase(dst []byte, request patch.Request) ([]byte, error) {
	for _, s := range request {
		if s.Base == "" {
			dst = append(dst, make([]byte, s.Len)...)
			continue
		}
		stretch, err := baseOf(s)
		if err != nil {
			return nil, err
		}
		x, err := r.src.Index(stretch.Bundle)
		switch {
		case err != nil:
		case x != nil:
			dst, err = r.appendIntermediate(dst, x, stretch)
		default:
			dst, err = r.appendAfter(&r.baseEdge, dst, stretch)
		}
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}
