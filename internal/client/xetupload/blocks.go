package xetupload

// This file gives a file's bytes in blocks, and cuts those into chunks. A boundary depends only on the 64 bytes before it, so
// each block is searched by itself, and only the choice among its marks waits for the block before.

import (
	"io"
	"sync"

	"granary/internal/filemap"
	"granary/internal/format/xet"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
)

const (
	// blockLen leaves room for the frames' headers, so that an encoded block fits in a buffer of 1 MiB.
	blockLen = 1<<20 - 4<<10
	// headroom comes before a block's own bytes, and has what the last block has left uncut.
	headroom = xet.MaxChunkLen
)

var blockBuffers pool.Of[[blockLen]byte]

// block is a stretch of a file, and then the chunks that end in it.
type block struct {
	buffer *[blockLen]byte // is nil if the bytes are used in place
	window []byte          // the headroom, and from own on the block's own bytes
	own    int
	isLast bool

	cut        chan struct{} // is closed once the next four are set
	data, left []byte        // its chunks, and what follows them
	chunks     []xet.Chunk
	waypoints  *sha256lanes.Waypoints

	placed  chan struct{} // is closed once its chunks are in the file
	working sync.WaitGroup
}

// source gives a file's blocks.
type source interface {
	// next returns the next block. Its bytes are there once load has returned, which any goroutine may call.
	next() (b *block, load func() error, _ error)
}

// copying is a source that reads a stream into buffers.
type copying struct {
	data io.Reader
	lead [xet.MarkLead]byte // the last bytes that were read
}

func (c *copying) next() (*block, func() error, error) {
	b, end := &block{buffer: blockBuffers.Get(), own: headroom}, headroom
	for end < blockLen && !b.isLast {
		// io.ReadFull would hide the difference between the end, and a source that fails with io.ErrUnexpectedEOF.
		n, err := c.data.Read(b.buffer[end:])
		end, b.isLast = end+n, err == io.EOF
		if err != nil && !b.isLast {
			return nil, nil, err
		}
	}
	b.window = b.buffer[:end]
	copy(b.window[headroom-xet.MarkLead:], c.lead[:])
	copy(c.lead[:], b.window[end-xet.MarkLead:])
	return b, func() error { return nil }, nil
}

// viewing is a source for a file that is used in place.
type viewing struct {
	file       InPlace
	done, size int64
}

func (v *viewing) next() (*block, func() error, error) {
	from, to := max(v.done-headroom, 0), min(v.done+blockLen-headroom, v.size)
	b := &block{own: int(v.done - from), isLast: to == v.size}
	v.done = to
	return b, func() (err error) {
		b.window, err = v.file.View(from, to)
		return err
	}, nil
}

// findMarks returns offsets in the window.
func (b *block) findMarks() (marks []int, _ error) {
	from := max(b.own-xet.MarkLead, 0)
	if !filemap.Touch(func() { marks = xet.Marks(b.window[from:]) }) {
		return nil, filemap.ErrUnreadable
	}
	for i := range marks {
		marks[i] += from
	}
	return marks, nil
}

// cutAt sets the block's chunks, but for their hashes. left is what the block before has left.
func (b *block) cutAt(marks []int, left []byte) {
	begin := b.own - len(left)
	if b.buffer != nil {
		copy(b.window[begin:], left)
	}
	cut := begin
	b.chunks = make([]xet.Chunk, 0, 24)
	for cut < len(b.window) {
		end := xet.CutAtMarks(marks, cut, len(b.window))
		if end == 0 && !b.isLast {
			break
		} else if end == 0 {
			end = len(b.window)
		}
		b.chunks, cut = append(b.chunks, xet.Chunk{Size: uint32(end - cut)}), end
	}
	b.data, b.left = b.window[begin:cut], b.window[cut:]
}

func (b *block) hashChunks() {
	rest := b.data
	for i, c := range b.chunks {
		b.chunks[i].Hash, rest = xet.ChunkHash(rest[:c.Size]), rest[c.Size:]
	}
}

// retire waits until nothing needs the block's bytes, but for what it has left.
func (b *block) retire() {
	b.working.Wait()
	if b.waypoints != nil {
		b.waypoints.Wait()
	}
}
