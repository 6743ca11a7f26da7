package xetupload

// This file reads a file and cuts it into chunks. Without AVX-512 the search for their boundaries takes as long as SHA-256, so
// it is not done between reads: each stretch that has been read is searched by a goroutine of its own.

import (
	"io"
	"sync"

	"granary/internal/format/xet"
)

const (
	// readAhead is how many stretches are read before the first of them is cut.
	readAhead = 3
	// headroom comes before a stretch in its buffer, and takes what the last block has left uncut.
	headroom = xet.MaxChunkLen
)

// cutter reads a file in blocks.
type cutter struct {
	data  io.Reader
	ended bool // all has been read
	ahead []*uncut
	lead  [xet.MarkLead]byte // the last bytes that were read
	left  []byte             // lies in the last block's buffer, which must be kept until the next block has been made
}

// uncut is a stretch that has been read into buffer[headroom:end].
type uncut struct {
	buffer    *[blockLen]byte
	end       int
	searching sync.WaitGroup
	marks     []int // as offsets in the buffer
}

func (c *cutter) isEmpty() bool { return c.ended && len(c.ahead) == 0 }

func (c *cutter) next() (*block, error) {
	for !c.ended && len(c.ahead) < readAhead {
		if err := c.read(); err != nil {
			return nil, err
		}
	}
	u := c.ahead[0]
	c.ahead = c.ahead[1:]
	u.searching.Wait()
	b := &block{buffer: u.buffer, chunks: make([]xet.Chunk, 0, 24), placed: make(chan struct{})}
	begin := headroom - len(c.left)
	copy(b.buffer[begin:], c.left)
	cut := begin
	for cut < u.end {
		end := xet.CutAtMarks(u.marks, cut, u.end)
		if end == 0 && !c.isEmpty() {
			break
		} else if end == 0 {
			end = u.end
		}
		b.chunks, cut = append(b.chunks, xet.Chunk{Size: uint32(end - cut)}), end
	}
	b.data, c.left = b.buffer[begin:cut], b.buffer[cut:u.end]
	return b, nil
}

func (c *cutter) read() error {
	u := &uncut{buffer: blockBuffers.Get(), end: headroom}
	c.ahead = append(c.ahead, u)
	for u.end < blockLen && !c.ended {
		// io.ReadFull would hide the difference between the end, and a source that fails with io.ErrUnexpectedEOF.
		n, err := c.data.Read(u.buffer[u.end:])
		u.end, c.ended = u.end+n, err == io.EOF
		if err != nil && !c.ended {
			return err
		}
	}
	const from = headroom - xet.MarkLead
	copy(u.buffer[from:], c.lead[:])
	copy(c.lead[:], u.buffer[u.end-xet.MarkLead:])
	u.searching.Go(func() {
		u.marks = xet.Marks(u.buffer[from:u.end])
		for i := range u.marks {
			u.marks[i] += from
		}
	})
	return nil
}

// close gives back what has been read and not cut.
func (c *cutter) close() {
	for _, u := range c.ahead {
		u.searching.Wait()
		blockBuffers.Put(u.buffer)
	}
}
