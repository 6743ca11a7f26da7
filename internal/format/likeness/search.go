package likeness

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

const (
	// windowLen is how many bytes are searched at a time. Any version of them has a lead in there.
	windowLen = xet.MaxChunkLen
	// mostSkipped is how many times its own work a search skips at most, after windows in which it found nothing.
	mostSkipped = 127
	// windowsAfterRun is how many more windows are searched with no gaps after a run, since the next tensor may be too small to find.
	windowsAfterRun = 3
	// longestStride is how many leads a search goes on at a time, while they leave no doubt.
	longestStride = 16

	// A lead scores about 90 against the same weights, 20 against fp32 ones that are just worth a patch, and -45 against others.
	// The leads around a false hit reach certain less than once in 10^8 times.
	certain = 150
	// These are the losses of score at which a hit is given up, and a run.
	hitFails, runEnds = 25, 100

	// Work is counted in offsets searched. Bytes can be made so that a search would take hours, so it
	// ends after one unit for each of the bundle's bytes, and workPerFound more for each that has got a base. A window takes
	// about five times its length, and every tensor needs one.
	workPerLead, workPerFound = 64, 2
	// mostTwins is how many chunks of one slot are tried.
	mostTwins = 16
)

// Match is how some bytes resemble the files of an Index.
type Match struct {
	Plan     patch.Plan // its bases are bundles
	PatchLen int        // an estimate, in which bytes with no base count in full
}

// run is the bytes [from, to), which resemble the old chunks from first on.
type run struct {
	hit
	first, from, to int
	share           float64 // of its size that its patch will take
}

// search is the working memory of one call.
type search struct {
	*Index
	size      int
	bytesFrom func(at int) []byte // returns some of the new bytes, until the next call
	workLeft  int
	window    []byte
	keys      [windowLen]uint64
	// These are for a bundle's frames.
	decoder xet.Decoder
	decoded [32]struct {
		number int
		bytes  []byte
	}
}

var searches pool.Of[search]

func (s *search) end() {
	s.Index, s.bytesFrom = nil, nil
	searches.Put(s)
}

// Match compares the checked frames of a bundle, or of its first chunks, with the files.
func (x *Index) Match(table bundle.Table, frames []byte) Match {
	return x.MatchBy(table, func(i int) []byte { return frames[table.Offset(i):table.Offset(i+1)] })
}

// MatchBy is Match for frames that are read one by one. It asks for about a tenth of them, and takes nil for zeros.
func (x *Index) MatchBy(table bundle.Table, frame func(chunk int) []byte) Match {
	s, size := searches.Get(), table.DecodedOffset(table.Chunks())
	defer s.end()
	s.Index, s.size, s.workLeft = x, size, size+windowLen
	s.bytesFrom = func(at int) []byte { return s.decodeFrom(table, frame, at) }
	for i := range s.decoded {
		s.decoded[i].number = -1
	}
	runs := s.runs()
	if edited := x.editedChunks(table); lengthOf(edited) > lengthOf(runs) {
		runs = edited
	}
	m := Match{PatchLen: size}
	for _, r := range runs {
		m.Plan, m.PatchLen = x.appendRun(m.Plan, r), m.PatchLen-int((1-r.share)*float64(r.to-r.from))
	}
	return m
}

func lengthOf(runs []run) (n int) {
	for _, r := range runs {
		n += r.to - r.from
	}
	return n
}

// runs searches windows that lie ever further apart, until one has a hit. It goes on where that hit's run ends.
func (s *search) runs() (runs []run) {
	for at, skipped, gaplessTo := 0, 0, 0; at < s.size && s.workLeft > 0; {
		workBefore := s.workLeft
		h, found := s.bestHit(at, min(at+windowLen, s.size))
		if !found && at < gaplessTo {
			at += windowLen
			continue
		} else if !found {
			at, skipped = at+windowLen+skipped*(workBefore-s.workLeft), min(4*skipped+3, mostSkipped)
			continue
		}
		back, on := s.follow(h, -1, math.MaxInt, runEnds), s.follow(h, +1, math.MaxInt, runEnds)
		// The run starts somewhere in the chunk before its first lead. It leaves that chunk to an earlier run that may reach there,
		// because files, and the chunks that a client need not send, end where old chunks do.
		r := run{hit: h, first: max(back.last-1, 0), to: min(s.offsetOf(on.last+1, h), s.size)}
		r.from, r.share = max(s.offsetOf(r.first, h), 0), float64(back.bits+on.bits)/float64(64*max(back.leads+on.leads, 1))
		if len(runs) > 0 {
			earlier := &runs[len(runs)-1]
			earlier.to = max(min(earlier.to, s.offsetOf(back.last, h)), earlier.from)
			r.from = max(r.from, earlier.to)
		}
		s.workLeft += workPerFound * max(r.to-at, 0)
		runs, at, skipped, gaplessTo = append(runs, r), r.to, 0, r.to+windowsAfterRun*windowLen
	}
	return runs
}

// bestHit returns the hit in [from, to) that has the earliest chunk, of those that their neighbours make certain.
func (s *search) bestHit(from, to int) (best hit, found bool) {
	s.workLeft -= to - from
	for s.window = s.window[:0]; from+len(s.window) < min(to+7, s.size); {
		s.window = append(s.window, s.bytesFrom(from+len(s.window))...)
	}
	for _, i := range s.marked(s.window[:min(len(s.window), to-from+7)]) {
		key := keyOf(binary.LittleEndian.Uint64(s.window[i:]))
		slot, _ := s.slotOf(key)
		for c, twins := int(slot.last)-1, 0; c >= 0 && key != 0 && twins < mostTwins && s.workLeft > 0; c, twins = int(s.chunks[c].before)-1, twins+1 {
			s.workLeft -= workPerLead
			if h := (hit{c, from + int(i)}); (!found || c < best.chunk) && keyOf(s.chunks[c].lead) == key && s.isCertain(h) {
				best, found = h, true
			}
		}
	}
	return best, found
}

// marked lists the offsets in data at which a lead's key may start. Its second loop has no branch, so that the processor
// can wait for many slots at once.
func (s *search) marked(data []byte) []uint64 {
	keys := s.keys[:max(len(data)-7, 0)]
	for i := range keys {
		keys[i] = keyOf(binary.LittleEndian.Uint64(data[i:]))
	}
	offsets, n := keys, uint64(0)
	for i, key := range keys {
		slot, marks := s.slotOf(key)
		offsets[n] = uint64(i)
		n += (uint64(marks&^slot.marks) - 1) >> 63
	}
	return offsets[:n]
}

func (s *search) isCertain(h hit) bool {
	lacking := certain - s.follow(h, +1, certain, hitFails).score
	return s.follow(h, -1, lacking, hitFails).score >= lacking
}

// evidence is what the leads on one side of a hit show, up to the chunk last.
type evidence struct {
	last, score int
	leads, bits int // how many were compared, and their distances from the new bytes
}

// follow compares the leads on one side of a hit with the new bytes, and returns the evidence up to where its score is highest.
// It stops once that is enough, or the score has fallen by mostLost.
func (s *search) follow(h hit, direction, enough, mostLost int) evidence {
	now := evidence{last: h.chunk}
	best := now
	for stride := 1; best.score < enough && now.score > best.score-mostLost && s.workLeft > 0; {
		next := now.last + direction*stride
		near, far, ok := s.compare(next, h)
		isClear := 4*near < far
		if !isClear && stride > 1 {
			stride = 1
			continue
		} else if !ok {
			break
		}
		if now = (evidence{next, now.score + 2*far - 3*near, now.leads + 1, now.bits + near}); now.score > best.score {
			best = now
		}
		if isClear {
			stride = min(2*stride, longestStride)
		}
	}
	return best
}

// compare returns the distance of a chunk's lead from the new bytes at its place, and from the eight after those. The second
// shows how near unrelated bytes of that sort are, which for sparse or rounded weights is quite near.
func (s *search) compare(chunk int, h hit) (near, far int, ok bool) {
	if chunk < 0 || chunk >= len(s.chunks)-1 {
		return 0, 0, false
	}
	var words [16]byte
	at, lead := s.offsetOf(chunk, h), s.chunks[chunk].lead
	if at < 0 || at+len(words) > s.size {
		return 0, 0, false
	}
	for n := 0; n < len(words); {
		n += copy(words[n:], s.bytesFrom(at+n))
	}
	s.workLeft -= workPerLead
	return distance(lead, binary.LittleEndian.Uint64(words[:])), distance(lead, binary.LittleEndian.Uint64(words[8:])), true
}

// distance counts the bits of each byte from the highest that differs downwards. A patch needs about as many.
func distance(a, b uint64) int {
	d := a ^ b
	d |= d >> 1 & 0x7f7f7f7f7f7f7f7f
	d |= d >> 2 & 0x3f3f3f3f3f3f3f3f
	d |= d >> 4 & 0x0f0f0f0f0f0f0f0f
	return bits.OnesCount64(d)
}

// decodeFrom returns a bundle's bytes from an offset to the end of their chunk.
func (s *search) decodeFrom(table bundle.Table, frame func(chunk int) []byte, at int) []byte {
	i := sort.Search(table.Chunks(), func(i int) bool { return table.DecodedOffset(i+1) > at })
	d := &s.decoded[i%len(s.decoded)]
	if d.number != i {
		var err error
		if d.bytes, err = s.decoder.Append(d.bytes[:0], frame(i)); err != nil || len(d.bytes) != table.Entry(i).Len {
			d.bytes = make([]byte, table.Entry(i).Len) // A bit has flipped since the check, which whoever stores the frames will find.
		}
		d.number, s.workLeft = i, s.workLeft-len(d.bytes)/8
	}
	return d.bytes[at-table.DecodedOffset(i):]
}
