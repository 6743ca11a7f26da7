// Package sha256lanes computes SHA-256, for less processor time when a process hashes several files at once.
//
// Each round of SHA-256 needs the result of the one before, so one stream leaves much of a core idle. Callers therefore
// only queue their blocks, and workers hash those of several streams side by side: two with the SHA instructions, or
// sixteen with AVX-512. More lanes take less processor time in all, but make each stream slower, so workers.go chooses
// by the cores that are to be had.
package sha256lanes

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"

	"granary/internal/filemap"
	"granary/internal/must"
)

// Hash is one stream. It is for one goroutine at a time.
type Hash struct {
	length  uint64 // of all that has been added
	partial []byte // the end of that, which is less than one of SHA-256's blocks

	// A worker has these while the queue is not empty.
	state  state
	hashed uint64 // the length that the state stands for

	// The workers' lock guards these.
	queue    []queued
	unhashed int // how many of the added blocks are in the queue
	awaited  int // Wait is woken when unhashed falls to this
	progress sync.Cond
}

// queued is a whole number of SHA-256's blocks.
type queued struct {
	data      []byte
	endsAdd   bool
	waypoints *Waypoints // may be nil
}

// New starts a stream.
func New() *Hash { return must.Get(Resume(save(sha256.New()))) }

// Resume continues a stream from what Save, or the MarshalBinary of a crypto/sha256 hash, has returned.
func Resume(saved []byte) (*Hash, error) {
	if _, err := restore(saved); err != nil {
		return nil, err
	}
	h := &Hash{length: binary.BigEndian.Uint64(saved[lengthAt:]), state: stateIn(saved), progress: sync.Cond{L: &workers.mu}}
	h.partial = append(h.partial, saved[partialAt:][:h.length%sha256.BlockSize]...)
	h.hashed = h.length - uint64(len(h.partial))
	return h, nil
}

// Add queues a block, and returns at once. The block must not change until Wait has shown that it is hashed. Blocks of
// 256 KiB or more gain most, and so does a stream that has the next one queued before the last is done.
//
// A block may be mapped from a file. If it turns out to be unreadable, this stream's sum is wrong.
func (h *Hash) Add(block []byte) { h.add(block, nil) }

// cut counts a block as added. It returns the one of SHA-256's blocks that its start completes, if any, and the whole ones after that.
func (h *Hash) cut(block []byte) (completed, whole []byte) {
	h.length += uint64(len(block))
	if len(h.partial) > 0 {
		n := min(len(block), sha256.BlockSize-len(h.partial))
		h.partial, block = appendDespiteFaults(h.partial, block[:n]), block[n:]
		if len(h.partial) == sha256.BlockSize {
			completed, h.partial = h.partial, nil
		}
	}
	n := len(block) &^ (sha256.BlockSize - 1)
	h.partial = appendDespiteFaults(h.partial, block[n:])
	return completed, block[:n]
}

// appendDespiteFaults appends zeros for bytes that cannot be read, so that the stream keeps its length.
func appendDespiteFaults(dst, data []byte) []byte {
	dst = append(dst, make([]byte, len(data))...)
	filemap.Touch(func() { copy(dst[len(dst)-len(data):], data) })
	return dst
}

func (h *Hash) add(block []byte, w *Waypoints) {
	var whole []queued
	completed, rest := h.cut(block)
	for _, data := range [][]byte{completed, rest} {
		if len(data) > 0 {
			whole = append(whole, queued{data: data, waypoints: w})
		}
	}
	if len(whole) == 0 {
		whole = append(whole, queued{waypoints: w}) // It still takes a turn, since Wait counts it.
	}
	whole[len(whole)-1].endsAdd = true
	workers.add(h, whole)
}

// Wait returns once all of the added blocks but the last n are hashed. A caller bounds the queue by it.
func (h *Hash) Wait(n int) {
	workers.mu.Lock()
	defer workers.mu.Unlock()
	for h.awaited = n; h.unhashed > n; {
		h.progress.Wait()
	}
}

// Save waits for the added blocks, and returns the stream in the form that crypto/sha256 marshals.
func (h *Hash) Save() []byte {
	h.Wait(0)
	return h.state.saved(h.partial, h.length)
}

// Sum waits for the added blocks, and returns their SHA-256.
func (h *Hash) Sum() [sha256.Size]byte {
	return [sha256.Size]byte(must.Get(restore(h.Save())).Sum(nil))
}

// state is the eight words of a hash.
type state [8]uint32

// This is the layout of a marshalled crypto/sha256 hash, which Go keeps stable.
const (
	magic     = "sha\x03"
	partialAt = len(magic) + sha256.Size
	lengthAt  = partialAt + sha256.BlockSize
)

func save(plain hash.Hash) []byte { return must.Get(plain.(encoding.BinaryMarshaler).MarshalBinary()) }

func restore(saved []byte) (hash.Hash, error) {
	plain := sha256.New()
	return plain, plain.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved)
}

func stateIn(saved []byte) (s state) {
	for i := range s {
		s[i] = binary.BigEndian.Uint32(saved[len(magic)+4*i:])
	}
	return s
}

func (s *state) saved(partial []byte, length uint64) []byte {
	saved := append(make([]byte, 0, lengthAt+8), magic...)
	for _, word := range s {
		saved = binary.BigEndian.AppendUint32(saved, word)
	}
	return binary.BigEndian.AppendUint64(append(saved, partial...)[:lengthAt], length)
}

// lane is a stream's state, and the next of its data, which is a whole number of SHA-256's blocks.
type lane struct {
	state *state
	data  []byte
}

// hashEach advances the lanes one after another. It defines what hashTogether does.
func hashEach(lanes []lane) {
	for _, l := range lanes {
		plain := must.Get(restore(l.state.saved(nil, 0)))
		plain.Write(l.data)
		*l.state = stateIn(save(plain))
	}
}
