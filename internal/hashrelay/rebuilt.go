package hashrelay

// A stager that stores a pushed patch rebuilds the bundle to check it, and a moment later gets the leg that hashes the same
// bytes. So it leaves them with its worker, until legs have taken them all or rebuiltFor has passed. They take memory of the
// kind that a leg would have used to rebuild them again, and if there is none to spare, the leg does that.
//
// They are not checked a second time. A bit that flips in them gives a wrong state, which counts for nothing: see the package's comment.

import (
	"math/rand/v2"
	"sync"
	"time"

	"granary/internal/dev/sim/flip"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

const rebuiltFor = 3 * time.Second

// Rebuilt is room for the decoded bytes of one bundle.
type Rebuilt struct {
	Bytes []byte // nil if there was no room

	in    *rebuiltBundles
	table bundle.Table
	free  func()
	// These are guarded by in.mu.
	holders int // its maker, the list, and the legs
	unasked int // the bytes that no leg has taken yet
}

type rebuiltBundles struct {
	mu     sync.Mutex
	byHash map[xet.Hash]*Rebuilt
}

// RoomForRebuilt returns room for n bytes, without waiting. It must be closed.
func (w *Worker) RoomForRebuilt(n int) *Rebuilt {
	b := &Rebuilt{in: &w.rebuilt, holders: 1, unasked: n, free: func() {}}
	// Each is an owner by itself, so one push may use all idle memory. A leg that has its state never waits for this pool.
	if owner := rand.Uint64(); w.bodyRoom.ahead.TryAcquire(owner, int64(n)) {
		buffer, release := pool.Bytes(int64(n))
		b.Bytes, b.free = buffer, func() {
			release()
			w.bodyRoom.ahead.Release(owner, int64(n))
		}
	}
	return b
}

// Offer says that Bytes now has the checked bytes of a bundle, and will not be written again.
func (b *Rebuilt) Offer(hash xet.Hash, table bundle.Table) {
	flip.Draw(flip.Hashed).At(flip.Hashed, b.Bytes)
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	if b.Bytes == nil || b.in.byHash[hash] != nil {
		return
	} else if b.in.byHash == nil {
		b.in.byHash = map[xet.Hash]*Rebuilt{}
	}
	b.in.byHash[hash], b.table = b, table
	b.holders++
	in := b.in
	time.AfterFunc(rebuiltFor, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.drop(hash)
	})
}

// Close ends the caller's use of the bytes.
func (b *Rebuilt) Close() {
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	b.letGo()
}

// letGo and drop need the lock.
func (b *Rebuilt) letGo() {
	b.holders--
	if b.holders == 0 {
		b.free()
	}
}

func (bs *rebuiltBundles) drop(hash xet.Hash) {
	if b := bs.byHash[hash]; b != nil {
		delete(bs.byHash, hash)
		b.letGo()
	}
}

func (bs *rebuiltBundles) dropAll() {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	for hash := range bs.byHash {
		bs.drop(hash)
	}
}

// borrow takes those of the leg's bundles that have just been rebuilt, until release.
func (l *loading) borrow() {
	l.rebuilt.mu.Lock()
	defer l.rebuilt.mu.Unlock()
	l.borrowed = map[xet.Hash]*Rebuilt{}
	for _, t := range l.job.Terms {
		hash := l.job.Refs[t.Bundle].Hash
		b := l.rebuilt.byHash[hash]
		if b == nil {
			continue
		} else if l.borrowed[hash] == nil {
			b.holders++
			l.borrowed[hash], l.releases = b, append(l.releases, b.Close)
		}
		b.unasked -= int(t.Size)
		if b.unasked <= 0 {
			l.rebuilt.drop(hash)
		}
	}
}
