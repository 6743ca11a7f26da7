package shelf

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"granary/internal/crc32c"
	"granary/internal/pool"
)

// BlockLen is how much a Reader checks at once.
const BlockLen = 256 << 10

var errDamaged = errors.New("its bytes have changed since they were checked")

// File is a file as it was when the follower had checked it.
type File struct {
	SHA256, Path   string
	Size, Modified int64
	// CRC is its CRC-32C, if the follower remembers that. It is much cheaper to confirm than the SHA-256.
	CRC    uint32
	HasCRC bool
}

// held is a file on the shelf.
//
// A stock client does not hash what it downloads, and keeps what it has got when it resumes. So it is too late to find damage at the end
// of a download. The first reader of a file has it read once, which confirms the whole and gives a CRC for each block.
type held struct {
	File
	say func(string)

	scan      sync.Once
	scanned   chan struct{}
	blocks    []uint32
	isDamaged atomic.Bool
}

func (h *held) matches(info os.FileInfo, err error) bool {
	return err == nil && info.Size() == h.Size && info.ModTime().UnixNano() == h.Modified
}

func (h *held) isThere() bool { return h != nil && !h.isDamaged.Load() && h.matches(os.Stat(h.Path)) }

// open returns nil if h is nil, the file is no longer as it was, or ctx ends.
func (h *held) open(ctx context.Context) *Reader {
	f := h.openUnread()
	if f == nil {
		return nil
	}
	h.scan.Do(func() { // The scan outlives a client that leaves, since others wait for it.
		h.scanned = make(chan struct{})
		go h.readBlocks(h.openUnread())
	})
	select {
	case <-h.scanned:
		if !h.isDamaged.Load() {
			return &Reader{held: h, file: f, end: h.Size}
		}
	case <-ctx.Done():
	}
	f.Close()
	return nil
}

func (h *held) openUnread() *os.File {
	if h == nil || h.isDamaged.Load() {
		return nil
	}
	f, err := os.OpenFile(h.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // The path may lead to a pipe by now.
	if err != nil || !h.matches(f.Stat()) {
		f.Close()
		return nil
	}
	return f
}

// readBlocks fills in blocks, and closes f.
func (h *held) readBlocks(f *os.File) {
	defer close(h.scanned)
	if f == nil {
		h.isDamaged.Store(true)
		return
	}
	defer f.Close()
	room, release := pool.Bytes(BlockLen)
	defer release()
	whole, sum := uint32(0), sha256.New()
	for at := int64(0); at < h.Size; at += BlockLen {
		block := room[:min(BlockLen, h.Size-at)]
		if _, err := f.ReadAt(block, at); err != nil {
			_ = h.giveUp(err)
			return
		}
		h.blocks = append(h.blocks, crc32c.Update(0, block))
		if h.HasCRC {
			whole = crc32c.Update(whole, block)
		} else {
			sum.Write(block)
		}
	}
	if h.HasCRC && whole != h.CRC || !h.HasCRC && hex.EncodeToString(sum.Sum(nil)) != h.SHA256 {
		_ = h.giveUp(errDamaged)
	}
}

func (h *held) giveUp(why error) error {
	err := fmt.Errorf("cannot serve %q, so clients get it from the hub: %w", h.Path, why)
	if !h.isDamaged.Swap(true) {
		h.say("Warning: " + err.Error())
	}
	return err
}

// Reader reads a checked file, and fails rather than give a byte that has changed.
type Reader struct {
	held    *held
	file    *os.File
	at, end int64
}

// Select limits the reader to a range, and reports whether the file has that.
func (r *Reader) Select(offset, length int64) bool {
	r.at, r.end = offset, offset+length
	return offset >= 0 && length >= 0 && length <= r.held.Size-offset
}

// Read needs room for BlockLen bytes.
func (r *Reader) Read(p []byte) (int, error) {
	if r.at >= r.end {
		return 0, io.EOF
	} else if len(p) < BlockLen {
		return 0, io.ErrShortBuffer
	}
	start := r.at - r.at%BlockLen
	block := p[:min(BlockLen, r.held.Size-start)]
	if _, err := r.file.ReadAt(block, start); err != nil {
		return 0, r.held.giveUp(err)
	} else if crc32c.Update(0, block) != r.held.blocks[start/BlockLen] {
		return 0, r.held.giveUp(errDamaged)
	}
	block = block[r.at-start : min(int64(len(block)), r.end-start)]
	if r.at > start {
		copy(p, block)
	}
	r.at += int64(len(block))
	return len(block), nil
}

// Close closes the file.
func (r *Reader) Close() error { return r.file.Close() }
