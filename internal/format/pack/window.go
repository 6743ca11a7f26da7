package pack

// Making a patch uses each byte of a base up to three times: for the previous version, for coding, and for the check. A window
// lets them share one read and make no copy. It holds a few slabs of decoded bytes, and the coder reads those where they lie.
//
// A bit that flipped in a slab would be wrong in the same way for coding and for the check, and give a useless patch that
// passes. So a slab that the new patch leans on is checked when it leaves the window, after its last use.

import (
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// mostLent is how many slabs one view reads in place. A block usually overlaps two of the version before.
const mostLent = 2

// mostFilling slabs are filled at once: one for each level of patches, and one of their plain base.
func mostFilling(depth int) int { return depth + 1 }
func mostSlabs(depth int) int   { return (mostLent+1)*mostFilling(depth) - 1 }

type window struct {
	reader   *reader
	leanedOn map[string]bool // the bases of the new patch
	known    Known
	depth    int     // of the deepest bundle that it rebuilds
	slabs    []*slab // the least recently used first
}

// slab is whole chunks of a bundle: one block if that is patched, and otherwise about as much as was asked for.
type slab struct {
	Stretch
	table      bundle.Table
	first, end int // chunks
	bytes      []byte
	release    func()
	isLeanedOn bool
	isKnown    bool // bytes is a part of a Decoded
	users      int
	isSpent    bool // if bytes are read in order, no later view wants it
}

// view is the base of one block.
type view struct {
	patch.Pieces
	slabs []*slab
}

// purpose says what a view is for.
type purpose struct {
	// index returns nil for a bundle that is read plain.
	index func(xet.Hash) (*Index, error)
	// isCheck says that this is the last use of the bytes that the new patch leans on.
	isCheck bool
}

// with calls use with what a request compares with. Some pieces may be the part of room that they stand for. The bytes that the new
// patch leans on are known to be right only once empty has succeeded.
func (w *window) with(request patch.Request, room []byte, p purpose, use func(patch.Pieces) error) (err error) {
	var v view
	for i := 0; i < len(request) && err == nil; i++ {
		err, room = w.extend(&v, request[i], room[:request[i].Len], p), room[request[i].Len:]
	}
	if err == nil {
		err = use(v.Pieces)
	}
	for _, s := range v.slabs {
		s.users--
	}
	for i := len(w.slabs) - 1; i >= 0 && err == nil; i-- {
		if s := w.slabs[i]; s.isSpent && s.users == 0 {
			err = w.drop(i)
		}
	}
	return err
}

func (w *window) extend(v *view, segment patch.Segment, room []byte, p purpose) error {
	if segment.Base == "" {
		clear(room)
		v.Pieces = append(v.Pieces, room)
		return nil
	}
	wanted, err := baseOf(segment)
	if err != nil {
		return err
	}
	x, err := p.index(wanted.Bundle)
	isLeanedOn := w.leanedOn[segment.Base]
	if err != nil {
		return err
	} else if x == nil && !isLeanedOn && !w.known.has(wanted.Bundle) { // It has only this use.
		v.Pieces = append(v.Pieces, room)
		return w.reader.fillFromPlain(&w.reader.baseEdge, &wants{wanted.Bundle, []want{{wanted.From, room}}})
	}
	for wanted.From < wanted.To {
		s, err := w.slabFor(x, wanted)
		if err != nil {
			return err
		}
		piece := s.bytes[wanted.From-s.From : min(wanted.To, s.To)-s.From]
		s.isLeanedOn, s.isSpent = isLeanedOn, wanted.To >= s.To && (p.isCheck || !isLeanedOn)
		if !slices.Contains(v.slabs, s) && len(v.slabs) < mostLent && w.inUse() < mostSlabs(w.depth)-mostFilling(w.depth) {
			v.slabs, s.users = append(v.slabs, s), s.users+1
		} else if !slices.Contains(v.slabs, s) {
			piece = room[:copy(room, piece)]
		}
		v.Pieces, room, wanted.From = append(v.Pieces, piece), room[len(piece):], wanted.From+len(piece)
	}
	return nil
}

func (w *window) inUse() (n int) {
	for _, s := range w.slabs {
		n += min(s.users, 1)
	}
	return n
}

// slabFor returns a slab that has the start of a stretch. x is nil unless the bundle is patched.
func (w *window) slabFor(x *Index, wanted Stretch) (s *slab, err error) {
	if i := slices.IndexFunc(w.slabs, func(s *slab) bool { return s.Bundle == wanted.Bundle && s.From <= wanted.From && wanted.From < s.To }); i >= 0 {
		s = w.slabs[i]
		w.slabs = append(slices.Delete(w.slabs, i, i+1), s)
		return s, nil
	}
	if w.known.has(wanted.Bundle) {
		return w.borrow(wanted)
	} else if x == nil {
		return w.read(wanted)
	}
	b, err := x.blockAt(wanted)
	if err != nil {
		return nil, err
	} else if s, err = w.add(wanted.Bundle, x.Table, b.first, b.end); err != nil {
		return nil, err
	}
	s.users++
	defer func() { s.users-- }()
	return s, w.with(x.request(b), s.bytes, purpose{index: x.Over(w.reader.src).Index}, func(base patch.Pieces) error {
		return x.decodeOn(w.reader, base, s.bytes, b)
	})
}

// borrow makes a slab of a known bundle, where its bytes lie.
func (w *window) borrow(wanted Stretch) (*slab, error) {
	d := w.known[wanted.Bundle]
	t, first, end, err := locate(Memory{wanted.Bundle: {Table: d.Table}}, wanted)
	if err != nil {
		return nil, err
	}
	s, err := w.place(wanted.Bundle, t, first, end)
	if err == nil {
		s.bytes, s.release, s.isKnown = d.Bytes[s.From:s.To], func() {}, true
	}
	return s, err
}

// read makes a slab of a plain bundle.
func (w *window) read(wanted Stretch) (*slab, error) {
	wanted.To = min(wanted.To, wanted.From+patch.BlockLen+xet.MaxChunkLen)
	t, first, end, err := locate(w.reader.src, wanted)
	if err != nil {
		return nil, err
	}
	s, err := w.add(wanted.Bundle, t, first, end)
	if err != nil {
		return nil, err
	}
	return s, w.reader.eachFrame(s.Bundle, t, first, end, func(i int, frame []byte) error {
		chunk := s.chunk(i)
		if got, err := w.reader.decoder.Append(chunk[:0], frame); err != nil || len(got) != len(chunk) {
			return corrupt("chunk %d of bundle %s", i, s.Bundle)
		}
		return nil
	})
}

func (s *slab) chunk(i int) []byte {
	from, to := s.table.DecodedOffset(i)-s.From, s.table.DecodedOffset(i+1)-s.From
	return s.bytes[from:to:to]
}

// add makes a slab that has yet to be filled.
func (w *window) add(hash xet.Hash, t bundle.Table, first, end int) (*slab, error) {
	s, err := w.place(hash, t, first, end)
	if err == nil {
		s.bytes, s.release = blockBuffer(s.To - s.From)
	}
	return s, err
}

// place makes a slab that has no memory yet.
func (w *window) place(hash xet.Hash, t bundle.Table, first, end int) (*slab, error) {
	if len(w.slabs) == mostSlabs(w.depth) {
		if err := w.drop(slices.IndexFunc(w.slabs, func(s *slab) bool { return s.users == 0 })); err != nil {
			return nil, err
		}
	}
	s := &slab{Stretch: Stretch{hash, t.DecodedOffset(first), t.DecodedOffset(end)}, table: t, first: first, end: end}
	w.slabs = append(w.slabs, s)
	return s, nil
}

// empty checks and drops all slabs.
func (w *window) empty() (err error) {
	for len(w.slabs) > 0 && err == nil {
		err = w.drop(0)
	}
	return err
}

func (w *window) drop(i int) error {
	s := w.slabs[i]
	w.slabs = slices.Delete(w.slabs, i, i+1)
	defer s.release()
	for i := s.first; i < s.end && (s.isLeanedOn || s.isKnown); i++ {
		if s.isKnown && !w.known[s.Bundle].isRight(i) || !s.isKnown && !s.isRight(i) {
			return corrupt("chunk %d of bundle %s does not have its hash", i, s.Bundle)
		}
	}
	return nil
}

// provenSums has, for each compressed chunk of the latest bases, the checksum of decoded bytes that have matched its hash, or zero.
// Every step of a run reads the same bases, and a checksum costs a fraction of a hash. It covers 128 GiB in about 8 MiB.
var provenSums = must.Get(lru.New[xet.Hash, []atomic.Uint32](2048))

func (s *slab) isRight(i int) bool {
	chunk, entry := s.chunk(i), s.table.Entry(i)
	if entry.FrameLen == xet.FrameHeaderLen+entry.Len && bundle.UncompressedEntry(entry.Hash, chunk) == entry {
		return true
	}
	sums, ok := provenSums.Get(s.Bundle)
	if !ok {
		sums = make([]atomic.Uint32, s.table.Chunks())
		provenSums.Add(s.Bundle, sums)
	}
	sum := bundle.Checksum(chunk) // before the hash, so that it cannot include a later flip
	if (sum == 0 || sums[i].Load() != sum) && xet.ChunkHash(chunk) != entry.Hash {
		return false
	}
	sums[i].Store(sum)
	return true
}
