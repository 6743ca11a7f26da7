package pack

// Making a patch reads each byte of a base up to three times: for the previous version, for coding, and for the check. A window
// lets them share one read, by holding the last few MiB of decoded chunks.
//
// A bit that flipped in the window would be wrong in the same way for coding and for the check, and give a useless patch that
// passes. So each use takes a copy of its own, and a chunk is checked when it leaves the window, after its last use.

import (
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

const (
	// windowLen covers a block, and the two of the previous version that overlap it.
	windowLen    = 5 << 19
	windowChunks = windowLen / xet.MinChunkLen
)

type window struct {
	ring  [windowLen]byte
	next  int         // where in ring the next chunk goes
	held  []heldChunk // the oldest first
	frame []byte      // of the intermediate's chunk that was rebuilt last
}

type heldChunk struct {
	bundle xet.Hash
	table  bundle.Table
	number int
	at     int // in the ring
	bytes  []byte
}

// append appends the bytes of s to dst. They are known to be right only once empty has succeeded. x is nil unless the bundle is an
// intermediate.
func (w *window) append(r *reader, dst []byte, x *Index, s Stretch) ([]byte, error) {
	t, from, to, err := locate(r.src, s)
	if err != nil {
		return nil, err
	}
	var frames []byte // of the chunks from i on, once one was missing
	for i := from; i < to; i++ {
		chunk, frameLen := w.find(s.Bundle, i), t.Offset(i+1)-t.Offset(i)
		if chunk == nil && x != nil {
			whole := Stretch{s.Bundle, t.DecodedOffset(i), t.DecodedOffset(i + 1)}
			if w.frame, err = r.appendIntermediate(xet.AppendUncompressedHeader(w.frame[:0], whole.To-whole.From), x, whole); err != nil {
				return nil, err
			}
			frames = w.frame
		} else if chunk == nil && frames == nil {
			if frames, err = r.frames(s.Bundle, t, i, to); err != nil {
				return nil, err
			}
		}
		if chunk == nil {
			if chunk, err = w.add(&r.decoder, heldChunk{bundle: s.Bundle, table: t, number: i}, frames[:frameLen]); err != nil {
				return nil, err
			}
		}
		frames = frames[min(frameLen, len(frames)):]
		start := t.DecodedOffset(i)
		dst = append(dst, chunk[max(s.From-start, 0):min(s.To-start, len(chunk))]...)
	}
	return dst, nil
}

func (w *window) find(bundle xet.Hash, number int) []byte {
	for i := len(w.held) - 1; i >= 0; i-- {
		if c := &w.held[i]; c.number == number && c.bundle == bundle {
			return c.bytes
		}
	}
	return nil
}

// add decodes a chunk into the ring, in place of the oldest ones.
func (w *window) add(decoder *xet.Decoder, c heldChunk, frame []byte) (_ []byte, err error) {
	n := c.table.Entry(c.number).Len
	c.at = w.next
	if c.at+n > windowLen {
		c.at = 0
	}
	ahead := func(at int) int { return (at - w.next + windowLen) % windowLen }
	for len(w.held) == windowChunks || len(w.held) > 0 && ahead(w.held[0].at) < ahead(c.at)+n {
		if err := w.dropOldest(); err != nil {
			return nil, err
		}
	}
	if c.bytes, err = decoder.Append(w.ring[c.at:c.at:c.at+n], frame); err != nil || len(c.bytes) != n {
		return nil, corrupt("chunk %d of bundle %s", c.number, c.bundle)
	}
	w.held, w.next = append(w.held, c), c.at+n
	return c.bytes, nil
}

// empty checks and drops all chunks.
func (w *window) empty() (err error) {
	for len(w.held) > 0 && err == nil {
		err = w.dropOldest()
	}
	return err
}

func (w *window) dropOldest() error {
	c := w.held[0]
	w.held = slices.Delete(w.held, 0, 1)
	if !c.isRight() {
		return corrupt("chunk %d of bundle %s does not have its hash", c.number, c.bundle)
	}
	return nil
}

// provenSums has, for each chunk of the latest bases, the checksum of decoded bytes that have matched its hash, or zero.
// Every step of a run reads the same bases, and a checksum costs a fraction of a hash. It covers 128 GiB in about 8 MiB.
var provenSums = must.Get(lru.New[xet.Hash, []atomic.Uint32](2048))

func (c heldChunk) isRight() bool {
	sums, ok := provenSums.Get(c.bundle)
	if !ok {
		sums = make([]atomic.Uint32, c.table.Chunks())
		provenSums.Add(c.bundle, sums)
	}
	sum := bundle.Checksum(c.bytes) // before the hash, so that it cannot include a later flip
	if (sum == 0 || sums[c.number].Load() != sum) && xet.ChunkHash(c.bytes) != c.table.Hash(c.number) {
		return false
	}
	sums[c.number].Store(sum)
	return true
}
