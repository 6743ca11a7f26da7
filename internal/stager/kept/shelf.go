package kept

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/format/bundle"
	"granary/internal/linux"
	"granary/internal/must"
	"granary/internal/piece"
)

var (
	keptBytes = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_kept_bytes",
		Help: "Idle staging room that holds copies of placed bundles."})
	evictedBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_kept_evicted_bytes_total",
		Help: "Bytes of kept copies given up for room: spare ones, which only replaced versions had, extra ones, which their keeper has too, and wanted ones."}, []string{"kind"})
)

const (
	// maxCopies bounds the memory of the index, to about 100 MiB.
	maxCopies = 1 << 18
	// maxRetained is several steps of the packs and neighbours of 1 TB of bases.
	maxRetained = 1 << 16
	// writeSlack covers the blocks that a write fills only in part, and the file system's own.
	writeSlack = 32 << 10
)

// Shelf stores the kept copies of one stager. It is the piece.Tenant of that stager's store.
//
// A copy is a sparse file that is named after its generation, and laid out like a staged copy. The file system knows
// which parts of it exist, so reads need no lock, and a restart forgets only the advice, except which copies are bases or extra.
// Nothing is synced: whatever a crash leaves wrong fails its reader's check, and is written again.
type Shelf struct {
	// IsHolder, if it is set before the Shelf is used, reports whether this stager is among a generation's Holders.
	IsHolder func(gen uint64) bool

	store *piece.Store
	dir   string
	keeps func(gen uint64) bool
	size  atomic.Int64  // the room that the files take, with that of a write under way
	bases atomic.Int64  // the part of that which the bases of patches take
	fills chan struct{} // bounds the fills that are in memory

	retained *lru.Cache[uint64, struct{}] // see Retain

	mu     sync.Mutex // locked during every change to the files
	boot   uint64     // the store's incarnation in which the folder was read
	policy *policy
}

// NewShelf returns a shelf that uses the store's idle room. keeps reports whether this stager is a generation's keeper.
func NewShelf(store *piece.Store, keeps func(gen uint64) bool) *Shelf {
	s := &Shelf{store: store, keeps: keeps, fills: make(chan struct{}, 4), policy: newPolicy(),
		retained: must.Get(lru.New[uint64, struct{}](maxRetained))}
	s.dir = store.SetTenant(s)
	s.GiveWay()
	return s
}

// Size implements piece.Tenant.
func (s *Shelf) Size() int64 { return s.size.Load() }

// Claim implements piece.Tenant. It is the bases of running jobs, and an eighth more for the patches that are staged on them.
func (s *Shelf) Claim() int64 { return s.bases.Load() / 8 * 9 }

// GiveWay implements piece.Tenant.
func (s *Shelf) GiveWay() {
	// An error is ignored, since a disk that cannot delete files will fail the upload's own write too.
	_ = s.change(func() error { return s.makeRoom(true) })
}

// Wants implements piece.Tenant.
func (s *Shelf) Wants(n piece.Name) bool {
	return n.Index == piece.Copy && (s.keeps(n.Gen) || s.retained.Contains(n.Gen))
}

// Keeps reports whether this stager is a generation's keeper.
func (s *Shelf) Keeps(gen uint64) bool { return s.keeps(gen) }

// Retain makes the shelf want a generation that this stager's next patches will read, whoever its keeper is. It never waits for the disk.
func (s *Shelf) Retain(gen uint64) { s.retained.Add(gen, struct{}{}) }

// Renew says that a patch has read a copy. One that is unproven stays so, and counts as new. So a run's latest packs outlast its old ones,
// which give way to a base.
func (s *Shelf) Renew(gen uint64) {
	s.Retain(gen)
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.policy.copies[gen]; e != nil {
		s.policy.renew(e, time.Now())
	}
}

// Take implements piece.Tenant. It turns a staged copy into a kept one, if the shelf wants it. That includes
// the copy of an upload that was abandoned, which stays until Forget is called.
func (s *Shelf) Take(n piece.Name) {
	isExtra := !s.Wants(n)
	if isExtra && (n.Index != piece.Copy || s.IsHolder == nil || !s.IsHolder(n.Gen)) {
		return
	}
	_ = s.change(func() error { // if this fails, the store deletes the piece
		if err := s.store.MoveOut(n, s.path(n.Gen)); err != nil {
			return err
		}
		e := s.policy.add(n.Gen, time.Now())
		e.isForSteps = s.retained.Contains(n.Gen)
		s.measure(e)
		if isExtra && e.queue == &s.policy.unproven {
			s.policy.move(e, &s.policy.idleExtras, e.used)
			s.markForRestart(e)
		}
		return s.makeRoom(true)
	})
}

// Hold says that a step has leaned on a base, whose copy is to be filled if it is not here. Unless this stager is the keeper, that is an extra
// copy, and Hold returns piece.ErrFull if it would take the room of anything that is in use.
func (s *Shelf) Hold(base bundle.Ref) error {
	return s.change(func() error {
		now := time.Now()
		e := s.policy.add(base.Gen, now)
		defer s.markForRestart(e)
		if s.keeps(base.Gen) {
			s.policy.want(e, now, true)
			return nil
		}
		s.policy.move(e, &s.policy.extras, now)
		lacking := base.Len() - e.size
		if lacking <= 0 {
			return nil
		}
		err := s.evict(lacking+writeSlack, func() (*entry, Pages) { return s.policy.unused(now, true) })
		if err != nil && e.size == 0 {
			s.policy.remove(e)
		}
		return err
	})
}

// HasMost reports whether over half of a generation is here. It takes no lock.
func (s *Shelf) HasMost(gen uint64) bool {
	c, err := s.Open(gen)
	if err != nil {
		return false
	}
	defer c.Close()
	info, err := c.Stat()
	return err == nil && (onDisk(info) > info.Size()/2 || c.HoleAfter(0) > int(info.Size()/2))
}

// Generations lists the generations that have a copy here.
func (s *Shelf) Generations() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.policy.copies))
}

// Forget deletes copies.
func (s *Shelf) Forget(gens ...uint64) (err error) {
	for _, gen := range gens {
		err = errors.Join(err, s.change(func() error {
			if e := s.policy.copies[gen]; e != nil {
				return s.trim(e, AllPages)
			}
			return nil
		}))
	}
	return err
}

// Advise takes advice about the copies here.
func (s *Shelf) Advise(advice []Advice) error {
	return s.change(func() error {
		now := time.Now()
		for _, a := range advice {
			if s.policy.copies[a.Gen] == nil && (a.Wanted == Pages{} || !s.keeps(a.Gen)) {
				continue
			}
			// The advice about a push's new bundles arrives before their copies do, so there may be no entry yet.
			e := s.policy.add(a.Gen, now)
			s.policy.setSpare(e, e.spare.Plus(a.Spare).Minus(a.Wanted))
			if a.Wanted != (Pages{}) {
				s.policy.want(e, now, a.Base)
				s.markForRestart(e)
			}
		}
		return nil
	})
}

// These are the modes of the files of a base and of an extra copy. The others have 0o600.
const baseMode, extraMode = 0o700, 0o640

// markForRestart records in a copy's file how it ranks. A failure only costs the copy its rank at the next start.
func (s *Shelf) markForRestart(e *entry) {
	_ = os.Chtimes(s.path(e.gen), e.used, e.used)
	switch e.queue {
	case &s.policy.bases:
		_ = os.Chmod(s.path(e.gen), baseMode)
	case &s.policy.extras, &s.policy.idleExtras:
		_ = os.Chmod(s.path(e.gen), extraMode)
	}
}

// Drop deletes every copy.
func (s *Shelf) Drop() error { return s.Forget(s.Generations()...) }

// inSurge reports whether uploads are arriving faster than the hosts take them, going by the room that staged
// copies take.
func (s *Shelf) inSurge() bool {
	health, err := s.store.Health()
	return err == nil && health.Used > health.Capacity/16
}

// Fill writes checked bytes of a bundle's body at off, and its table. Without room, it returns piece.ErrFull.
func (s *Shelf) Fill(ref bundle.Ref, table bundle.Table, off int, body []byte) error {
	const step = 8 * PageLen // uploads that need room wait while a step is written
	for at, part := range cutAtMultiples(step, off, body) {
		if err := s.fill(ref.Gen, at, part, int(ref.BodyLen), table); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shelf) fill(gen uint64, off int, body []byte, bodyLen int, table []byte) error {
	return s.change(func() error {
		room := int64(len(body) + len(table) + writeSlack)
		s.size.Add(room)
		defer s.size.Add(-room)
		if err := s.makeRoom(false); err != nil {
			return err
		}
		f, err := os.OpenFile(s.path(gen), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		e := s.policy.add(gen, time.Now())
		defer s.measure(e)
		s.policy.setSpare(e, e.spare.Minus(Pages{}.With(off, off+len(body)).With(bodyLen, bodyLen+len(table))))
		_, bodyErr := f.WriteAt(body, int64(off))
		_, tableErr := f.WriteAt(table, int64(bodyLen))
		return errors.Join(bodyErr, tableErr, f.Close())
	})
}

// change calls do with the lock taken, after loading the folder again if it has been replaced. It fails if the
// folder is another node's.
func (s *Shelf) change(do func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() {
		keptBytes.Set(float64(s.Size()))
		s.bases.Store(s.policy.basesSize)
	}()
	s.policy.endRuns(time.Now())
	health, err := s.store.Health()
	if err != nil {
		return err
	}
	if health.Boot != s.boot {
		if err := s.load(); err != nil {
			return err
		}
		s.boot = health.Boot
	}
	return do()
}

func (s *Shelf) load() error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	var found []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			found = append(found, info)
		}
	}
	slices.SortFunc(found, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	s.policy = newPolicy()
	s.size.Store(0)
	for _, info := range found {
		if gen, err := strconv.ParseUint(info.Name(), 16, 64); err == nil && filepath.Base(s.path(gen)) == info.Name() {
			e := s.policy.add(gen, info.ModTime())
			switch info.Mode().Perm() {
			case baseMode:
				s.policy.want(e, info.ModTime(), true)
			case extraMode:
				s.policy.move(e, &s.policy.idleExtras, info.ModTime())
			}
			s.measure(e)
		}
	}
	return nil
}

// makeRoom evicts until the shelf fits in the store's idle room.
func (s *Shelf) makeRoom(forUpload bool) error {
	return s.evict(0, func() (*entry, Pages) { return s.policy.victim(time.Now(), forUpload, forUpload && s.inSurge()) })
}

// evict gives up victims until the shelf fits in the store's idle room with so many bytes to spare.
func (s *Shelf) evict(toSpare int64, victim func() (*entry, Pages)) error {
	for room := s.store.IdleRoom() - toSpare; s.Size() > room || len(s.policy.copies) > maxCopies; {
		e, pages := victim()
		if e == nil {
			return piece.ErrFull
		}
		kind, before := "wanted", s.Size()
		if pages == e.spare {
			kind = "spare"
		} else if e.queue == &s.policy.extras || e.queue == &s.policy.idleExtras {
			kind = "extra"
		} else {
			s.policy.displaced.Add(e.gen, struct{}{})
		}
		if err := s.trim(e, pages); err != nil {
			slog.Warn("cannot delete a kept copy", "generation", e.gen, "error", err)
			return err
		}
		evictedBytes.WithLabelValues(kind).Add(float64(max(before-s.Size(), 0)))
	}
	return nil
}

// trim evicts pages of a copy. If the file system cannot punch holes, it deletes the whole copy.
func (s *Shelf) trim(e *entry, pages Pages) error {
	if pages != AllPages && punch(s.path(e.gen), pages) == nil {
		s.policy.setSpare(e, Pages{})
		s.measure(e)
		return nil
	}
	if err := os.Remove(s.path(e.gen)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.size.Add(-e.size)
	s.policy.remove(e)
	return nil
}

func punch(path string, pages Pages) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for off, end := range pages.Runs() {
		err = errors.Join(err, linux.PunchHole(int(f.Fd()), int64(off), int64(end-off)))
	}
	return errors.Join(err, f.Close())
}

// measure brings an entry's size up to date.
func (s *Shelf) measure(e *entry) {
	if info, err := os.Stat(s.path(e.gen)); err == nil {
		s.size.Add(onDisk(info) - e.size)
		s.policy.resize(e, onDisk(info))
	}
}

func onDisk(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

func (s *Shelf) path(gen uint64) string { return filepath.Join(s.dir, fmt.Sprintf("%016x", gen)) }
