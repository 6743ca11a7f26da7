// Package latest keeps the decoded bytes of the bundles that a stager has just checked. A run's next step is then one patch away,
// and needs neither the base nor the patches in between.
//
// The bytes lie outside Go's heap, in pages that the kernel may take back whenever it needs them, as it does those of its file cache.
// So whoever reads them must check them: see pack.Decoded. They are named by their bundle's hash, and so are never out of date.
package latest

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/linux"
)

const (
	// keptFor ends the bytes of a run that has stopped, and so those of a purged file.
	keptFor = 30 * time.Minute
	// One in so many bundles pushes the oldest out of a full Store. Runs come round in turn, so if all did, none would ever be found.
	pushesOneIn = 8
	// One part in so many of the limit is for bundles that are being written. The kernel cannot take those.
	writingShare = 8
	hugePage     = 2 << 20
)

// Store is safe for concurrent use. A nil Store keeps nothing.
type Store struct {
	limit int

	mu      sync.Mutex
	byHash  map[xet.Hash]*list.Element
	order   list.List // of *entry, the oldest first
	kept    int       // the bytes of the entries' mappings, also of those that are forgotten but still in use
	writing int       // the bytes that Rooms have
	yielded int       // how much less it keeps, since the kernel has taken some: see pressure.go
	spare   [][]byte  // mappings for the next Rooms
	// lastWait is how long the bundle that was last borrowed had been kept.
	lastWait time.Duration
	misses   int // the bundles that found it full
	overdue  int // the bundles that came before their last version was loaded
	putOff   []described
	wake     chan struct{} // says that putOff has grown
}

type described struct {
	hash  xet.Hash
	table bundle.Table
}

type entry struct {
	pack.Decoded
	hash    xet.Hash
	since   time.Time
	users   int  // the Store is one of them, until it forgets the entry
	isTaken bool // the kernel has some of its pages
}

// New returns a Store that maps at most limit bytes.
func New(limit int64) *Store {
	return &Store{limit: int(limit), byHash: map[xet.Hash]*list.Element{}, wake: make(chan struct{}, 1)}
}

// Borrow returns those of the bundles that the Store has. They must not be touched after release.
func (s *Store) Borrow(hashes []xet.Hash) (_ pack.Known, release func()) {
	if s == nil {
		return nil, func() {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known, borrowed := pack.Known{}, []*entry(nil)
	for _, hash := range hashes {
		if at := s.byHash[hash]; at != nil && !s.dropIfTaken(at.Value.(*entry)) {
			e := at.Value.(*entry)
			e.users, s.lastWait = e.users+1, time.Since(e.since)
			known[hash], borrowed = e.Decoded, append(borrowed, e)
		}
	}
	return known, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, e := range borrowed {
			s.letGo(e)
		}
	}
}

// Room is the memory for one bundle's bytes, which it takes only when they are first asked for. It must be closed.
type Room struct {
	store    *Store
	len      int
	replaces []xet.Hash
	bytes    []byte

	mayPutOff, isPutOff bool
}

// Room returns a Room of n bytes, for a bundle that is a later version of others.
func (s *Store) Room(n int, replaces []xet.Hash) *Room {
	return &Room{store: s, len: n, replaces: replaces, mayPutOff: true}
}

// Bytes returns nil if there is no room, or if the Store will load the bundle later: see load.go.
func (r *Room) Bytes() []byte {
	s, size := r.store, (r.len+hugePage-1)&^(hugePage-1)
	if s == nil || r.bytes != nil {
		return r.bytes
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	replacesKept := slices.ContainsFunc(r.replaces, func(hash xet.Hash) bool { return s.byHash[hash] != nil })
	isAdmitted := replacesKept || s.kept+s.writing+size <= s.mostKept() || !r.mayPutOff || s.claimsLeftover() || s.letsPush()
	if !isAdmitted || size > s.mostKept() || s.writing+size > s.limit/writingShare {
		return nil
	}
	mapping := s.takeSpare(size)
	r.isPutOff = mapping == nil && r.mayPutOff && !replacesKept && (!slices.ContainsFunc(s.putOff, r.isAfter) || !s.letsGrow())
	if mapping == nil && !r.isPutOff {
		mapping = s.newMapping(size)
	}
	if mapping != nil {
		r.bytes, s.writing = mapping[:r.len], s.writing+size
	}
	return r.bytes
}

func (r *Room) isAfter(b described) bool { return slices.Contains(r.replaces, b.hash) }

// claimsLeftover reports whether the oldest bundle has missed a step, as it does if its next version has gone to another stager.
// Each claim makes the next harder until a bundle is borrowed, or a slower run that does not fit would for ever push itself out.
func (s *Store) claimsLeftover() bool {
	if s.lastWait == 0 || s.order.Len() == 0 || time.Since(s.order.Front().Value.(*entry).since) <= 2*s.lastWait {
		return false
	}
	s.lastWait += s.lastWait / 16
	return true
}

func (s *Store) letsPush() bool {
	s.misses++
	return s.misses%pushesOneIn == 0
}

func (s *Store) mostKept() int { return max(s.limit-s.limit/writingShare-s.yielded, 0) }

func (s *Store) takeSpare(size int) (mapping []byte) {
	if i := slices.IndexFunc(s.spare, func(mapping []byte) bool { return len(mapping) == size }); i >= 0 {
		mapping = s.spare[i]
		s.spare = slices.Delete(s.spare, i, i+1)
	}
	return mapping
}

// newMapping returns nil if that would pass the limit.
func (s *Store) newMapping(size int) []byte {
	free := s.limit - s.kept - s.writing - size
	s.trimSpare(free)
	if free < 0 {
		return nil
	}
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, linux.HugePages) // this is only a hint
	return mapping
}

// trimSpare unmaps all but the newest spare mappings, of at most so many bytes.
func (s *Store) trimSpare(most int) {
	for i, mapping := range slices.Backward(s.spare) {
		most -= len(mapping)
		if most < 0 {
			_ = unix.Munmap(mapping) // it fails only for what is no mapping
			s.spare = slices.Delete(s.spare, i, i+1)
		}
	}
}

// Close forgets the earlier versions and keeps the Room's bytes, if they have become a member. Otherwise member is nil.
func (r *Room) Close(member *pack.Member) {
	if member == nil {
		r.close(nil)
	} else {
		r.close(&described{member.Ref(0).Hash, member.Table()})
	}
}

func (r *Room) close(b *described) {
	s, mapping := r.store, r.bytes[:cap(r.bytes)]
	if s == nil {
		return
	}
	isLent := mapping != nil && unix.Madvise(mapping, linux.FreeLazily) == nil
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writing -= len(mapping)
	if b != nil {
		s.putOff = slices.DeleteFunc(s.putOff, r.isAfter)
		for _, hash := range r.replaces {
			s.forget(hash)
		}
	}
	if b != nil && r.isPutOff {
		s.loadLater(*b)
	} else if b != nil && isLent {
		s.keep(b.hash, b.table, r.bytes)
	} else if isLent {
		s.spare = append(s.spare, mapping)
	} else if mapping != nil {
		_ = unix.Munmap(mapping)
	}
}

func (s *Store) keep(hash xet.Hash, table bundle.Table, bytes []byte) {
	s.forget(hash)
	for s.order.Len() > 0 && s.kept+cap(bytes) > s.mostKept() {
		s.forget(s.order.Front().Value.(*entry).hash)
	}
	s.byHash[hash] = s.order.PushBack(&entry{Decoded: pack.Decoded{Table: table, Bytes: bytes}, hash: hash, since: time.Now(), users: 1})
	s.kept += cap(bytes)
}

func (s *Store) forget(hash xet.Hash) {
	if at := s.byHash[hash]; at != nil {
		delete(s.byHash, hash)
		s.letGo(s.order.Remove(at).(*entry))
	}
}

func (s *Store) letGo(e *entry) {
	e.users--
	if e.users == 0 && e.isTaken {
		s.kept -= cap(e.Bytes)
		_ = unix.Munmap(e.Bytes[:cap(e.Bytes)])
	} else if e.users == 0 {
		s.kept, s.spare = s.kept-cap(e.Bytes), append(s.spare, e.Bytes[:cap(e.Bytes)])
	}
}

// Forget frees a bundle's room for others.
func (s *Store) Forget(hash xet.Hash) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.putOff = slices.DeleteFunc(s.putOff, func(b described) bool { return b.hash == hash })
	s.forget(hash)
}

// Drop forgets every bundle.
func (s *Store) Drop() {
	s.mu.Lock()
	s.putOff = nil
	s.mu.Unlock()
	s.dropBefore(time.Now())
}

func (s *Store) dropBefore(t time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for at := s.order.Front(); at != nil && !at.Value.(*entry).since.After(t); at = s.order.Front() {
		s.forget(at.Value.(*entry).hash)
	}
	if s.order.Len() == 0 {
		s.trimSpare(0)
	}
}
