package hashrelay

// A stager that stores a pushed patch rebuilds the bundle to check it, and a moment later gets the leg that hashes the same
// bytes. So it hashes them in that pass, from the waypoints that the sender claims, and keeps only the bytes that have none.
// The worker has the result until legs have taken all of it, or rebuiltFor has passed. That takes memory of the kind that a leg
// would have used to rebuild the bytes again. If there is none to spare, or a waypoint was false, the leg does that.
//
// They are not checked a second time. A bit that flips in them gives a wrong state, which counts for nothing: see the package's comment.

import (
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/dev/sim/flip"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
)

// rebuiltFor covers a large file's wait for its earlier bundles, and a slow commit of a pack. A bundle whose bytes must all be kept
// stays for rebuiltBrieflyFor, and one that takes less memory stays longer in proportion.
const rebuiltFor, rebuiltBrieflyFor = 30 * time.Second, 3 * time.Second

// errDetour means that the sender's waypoints are not those of the file that is being hashed.
var errDetour = errors.New("a waypoint is false")

// Rebuilt takes the decoded bytes of one bundle.
type Rebuilt struct {
	shortcut *sha256lanes.Shortcut // nil if there was no room
	kept     []byte

	in       *rebuiltBundles
	table    bundle.Table
	tableSum [16]byte // as in the Ref of each generation that has this table
	free     func()
	shrink   func() // gives back the memory that condensing has freed
	// These are guarded by in.mu.
	holders int // its maker, the list, and the legs
	unasked int // the bytes that no leg has taken yet
}

type rebuiltBundles struct {
	mu      sync.Mutex
	byHash  map[xet.Hash]*Rebuilt
	expired xet.Hash // the last one whose time ran out

	written atomic.Int64
}

// RebuiltBytes counts all the bytes that have been given to a Rebuilt.
func (w *Worker) RebuiltBytes() int64 { return w.rebuilt.written.Load() }

// RoomForRebuilt returns room for a bundle that consists of these sections, without waiting. It must be closed.
func (w *Worker) RoomForRebuilt(sections []sha256lanes.Section) *Rebuilt {
	shortcut, kept := sha256lanes.NewShortcut(sections)
	b := &Rebuilt{in: &w.rebuilt, holders: 1, unasked: shortcut.Len(), free: func() {}}
	// Each is an owner by itself, so one push may use all idle memory. A leg that has its state never waits for this pool.
	owner, size := rand.Uint64(), int64(kept+shortcut.Overhead())
	if w.bodyRoom.ahead.TryAcquire(owner, size) {
		buffer, release := pool.Bytes(int64(kept))
		shortcut.Keep(buffer)
		b.shortcut, b.kept, b.free = shortcut, buffer, func() {
			release()
			w.bodyRoom.ahead.Release(owner, size)
		}
		b.shrink = func() {
			if spare := size - int64(kept+shortcut.Overhead()+len(b.table)); spare > 0 {
				w.bodyRoom.ahead.Release(owner, spare)
				size -= spare
			}
		}
	}
	return b
}

// Write takes checked bytes at a decoded offset. Any goroutine may call it.
func (b *Rebuilt) Write(at int, data []byte) {
	b.in.written.Add(int64(len(data)))
	if b.shortcut != nil {
		b.shortcut.Write(at, data)
	}
}

// Offer says that all the bytes of a bundle have been written.
func (b *Rebuilt) Offer(hash xet.Hash, table bundle.Table) {
	flip.Draw(flip.Hashed).At(flip.Hashed, b.kept)
	sum := table.Ref(0, hash).TableSum
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	if b.shortcut == nil || b.in.byHash[hash] != nil {
		return
	} else if b.in.byHash == nil {
		b.in.byHash = map[xet.Hash]*Rebuilt{}
	}
	b.in.byHash[hash], b.table, b.tableSum = b, table, sum
	b.shortcut.Condense()
	b.shrink()
	b.holders++
	in, stay := b.in, min(rebuiltFor, rebuiltBrieflyFor*time.Duration(b.unasked)/time.Duration(max(len(b.kept), 1)))
	time.AfterFunc(stay, func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		if in.byHash[hash] != nil {
			in.expired = hash
		}
		in.drop(hash)
	})
}

// Close ends the caller's use of the bytes.
func (b *Rebuilt) Close() {
	b.in.mu.Lock()
	defer b.in.mu.Unlock()
	b.letGo()
}

// hold returns a bundle that has been offered, or nil. It must be closed.
func (bs *rebuiltBundles) hold(hash xet.Hash) *Rebuilt {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b := bs.byHash[hash]
	if b != nil {
		b.holders++
	}
	return b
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
	l.borrowed = map[bundle.Ref]*Rebuilt{}
	for _, t := range l.job.Terms {
		ref := l.job.Refs[t.Bundle]
		b := l.rebuilt.byHash[ref.Hash]
		if b == nil {
			if ref.Hash == l.rebuilt.expired {
				hedge.LateCheck.Count(1)
			}
			continue
		} else if b.tableSum != ref.TableSum {
			continue // The hub had the bundle already, in other frames, which the rebuilt table does not describe.
		} else if l.borrowed[ref] == nil {
			b.holders++
			l.borrowed[ref], l.releases = b, append(l.releases, b.Close)
		}
		b.unasked -= int(t.Size)
		if b.unasked <= 0 {
			l.rebuilt.drop(ref.Hash)
		}
	}
}
