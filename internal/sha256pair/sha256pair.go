// Package sha256pair computes SHA-256, for less processor time when a process hashes several files at once.
//
// Each round of SHA-256 needs the result of the one before, so one stream leaves the processor's SHA unit idle half of
// the time. When two goroutines add large blocks at about the same time, one of them therefore hashes both, while the
// other sleeps. On a processor without those instructions, this is just crypto/sha256.
package sha256pair

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync/atomic"
	"time"

	"granary/internal/must"
)

const (
	// minPaired is the length below which waking another goroutine costs more than it saves.
	minPaired = 64 << 10
	// A block waits for a partner as long as patience for each other stream, up to mostPatience. After a wait in vain, a Hash
	// does not wait for its next few blocks. Their number grows up to mostSkipped, so stalled streams cost little.
	patience, mostPatience = 2 * time.Millisecond, 16 * time.Millisecond
	mostSkipped            = 256
)

var (
	// partners carries a waiting block to the goroutine that will hash it.
	partners = make(chan *Hash)
	// between counts the hashes that are neither finished nor in Add, and so may soon bring a block.
	between atomic.Int64
)

// Hash is one stream. Finish must be called, even if the sum is not needed.
type Hash struct {
	plain           hash.Hash
	length          uint64
	skip, lastSkips int

	waiting []byte   // the block that is offered to a partner
	hashed  chan int // how much of it the partner has hashed
}

// New starts a stream.
func New() *Hash {
	between.Add(1)
	return &Hash{plain: sha256.New(), hashed: make(chan int, 1)}
}

// Add appends data. It gains most with blocks of 256 KiB or more.
func (h *Hash) Add(data []byte) {
	between.Add(-1)
	defer between.Add(1)
	data = h.addAlone(data, min(len(data), int(-h.length%sha256.BlockSize)))
	for canPair && len(data) >= minPaired {
		n := h.addWithPartner(data)
		if n == 0 {
			break
		}
		data, h.skip, h.lastSkips = data[n:], 0, 0
	}
	h.addAlone(data, len(data))
}

// Finish returns the sum.
func (h *Hash) Finish() [sha256.Size]byte {
	between.Add(-1)
	return [sha256.Size]byte(h.plain.Sum(nil))
}

func (h *Hash) addAlone(data []byte, n int) (rest []byte) {
	h.plain.Write(data[:n])
	h.length += uint64(n)
	return data[n:]
}

// addWithPartner returns how much of data has been hashed, which is nothing if no partner came.
func (h *Hash) addWithPartner(data []byte) int {
	select {
	case other := <-partners:
		return h.addBoth(data, other)
	default:
	}
	h.skip--
	if h.skip >= 0 || between.Load() == 0 {
		return 0
	}
	h.waiting = data
	select {
	case other := <-partners:
		return h.addBoth(data, other)
	case partners <- h:
		n := <-h.hashed
		between.Add(-1)
		return n
	case <-time.After(min(patience*time.Duration(between.Load()), mostPatience)):
		h.skip, h.lastSkips = h.lastSkips, min(4*h.lastSkips+1, mostSkipped)
		return 0
	}
}

// addBoth hashes as much of data as of the other's waiting block, and wakes the other.
func (h *Hash) addBoth(data []byte, other *Hash) int {
	n := min(len(data), len(other.waiting)) &^ (sha256.BlockSize - 1)
	a, b := h.state(), other.state()
	for at := 0; at < n; at += minPaired { // Assembly cannot be preempted, so each call is short.
		hashTwo(&a, &b, data[at:min(at+minPaired, n)], other.waiting[at:])
	}
	h.advance(a, n)
	other.advance(b, n)
	between.Add(1) // The other is worth waiting for even before it has woken.
	other.hashed <- n
	return n
}

// state is the eight words of a hash, in the order in which the SHA instructions take them.
type state [8]uint32

// wordAt has the offset of each word of a state in the saved form of a crypto/sha256 hash, which Go keeps stable.
var wordAt = [8]int{24, 20, 8, 4, 32, 28, 16, 12}

func (h *Hash) saved() []byte { return must.Get(h.plain.(encoding.BinaryMarshaler).MarshalBinary()) }

func (h *Hash) state() (s state) {
	saved := h.saved()
	for i, at := range wordAt {
		s[i] = binary.BigEndian.Uint32(saved[at:])
	}
	return s
}

// advance takes the state after n more bytes.
func (h *Hash) advance(s state, n int) {
	saved := h.saved()
	for i, at := range wordAt {
		binary.BigEndian.PutUint32(saved[at:], s[i])
	}
	h.length += uint64(n)
	binary.BigEndian.PutUint64(saved[len(saved)-8:], h.length)
	must.Do(h.plain.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved))
}
