package feed

// This file keeps records on a stager's disk.

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/piece"
)

var feedBytes = promauto.NewGauge(prometheus.GaugeOpts{Name: "granary_feed_bytes", Help: "Idle staging room that holds patches for servers."})

const (
	// maxRecords bounds the memory of the index, to about 100 MiB.
	maxRecords = 1 << 18
	// diskBlock is what a record's room is rounded up to.
	diskBlock = 4 << 10
)

// Store has the records of one stager, each in a file. It is the piece.Lodger of that stager's store, and the oldest records go first.
type Store struct {
	store *piece.Store
	dir   string
	size  atomic.Int64 // the room that the files take, or will once they are written

	mu       sync.Mutex // locked during every change to the folder
	boot     uint64     // the store's incarnation in which the folder was read
	byAge    list.List  // all entries, the oldest first
	whole    map[Key]*entry
	arriving map[Key]*entry // the latest of each key
}

// entry is a file. It is arriving until its writer has said that the bundle is right.
type entry struct {
	key     Key
	name    string
	size    int64
	written time.Time
	seen    uint64        // the latest command that its writer had heard of
	place   *list.Element // nil once it has been deleted
	settled chan struct{} // closed when it is no longer arriving
}

// NewStore returns a Store that uses a part of the piece store's idle room.
func NewStore(store *piece.Store) *Store {
	s := &Store{store: store, whole: map[Key]*entry{}, arriving: map[Key]*entry{}}
	s.dir = store.SetLodger(s)
	_ = s.change(s.makeRoom) // it is tried again at the next change
	return s
}

// Size implements piece.Lodger.
func (s *Store) Size() int64 { return s.size.Load() }

// GiveWay implements piece.Lodger.
func (s *Store) GiveWay() {
	if s.Size() > 0 {
		_ = s.change(s.makeRoom) // a disk that cannot delete files will fail the upload's own write too
	}
}

// Drop deletes every record.
func (s *Store) Drop() error { return s.forget(func(*entry) bool { return true }) }

func (s *Store) forget(isUnwanted func(*entry) bool) error {
	return s.change(func() (err error) {
		for _, e := range s.whole {
			if isUnwanted(e) {
				err = errors.Join(err, s.remove(e))
			}
		}
		return err
	})
}

// put writes a record of n bytes, and then asks for the verdict, which is zero unless the record is to be kept. Without room, it returns piece.ErrFull.
func (s *Store) put(k Key, n int64, written time.Time, record io.Reader, verdict func() (seen uint64)) error {
	e := &entry{key: k, name: fmt.Sprintf("arriving-%x", rand.Uint64()), size: roomFor(n), written: written, settled: make(chan struct{})}
	var f *os.File
	err := s.change(func() (err error) {
		if e.size > s.store.LodgerRoom() {
			return piece.ErrFull
		}
		s.add(e)
		s.arriving[k] = e
		if err := s.makeRoom(); err != nil || e.place == nil {
			return errors.Join(err, piece.ErrFull)
		}
		f, err = os.OpenFile(s.path(e), os.O_WRONLY|os.O_CREATE, 0o600)
		return err
	})
	if err == nil {
		s.store.LodgerHasGrown()
		_, err = io.CopyN(f, record, n)
		err = errors.Join(err, f.Close())
		_ = os.Chtimes(f.Name(), time.Time{}, written) // This only keeps its age through a restart.
	}
	var seen uint64
	if err == nil {
		seen = verdict()
	}
	return errors.Join(err, s.settle(e, seen))
}

// settle makes an arriving record whole, or deletes it if seen is zero.
func (s *Store) settle(e *entry, seen uint64) error {
	s.mu.Lock()
	defer s.unlock()
	defer close(e.settled)
	if s.arriving[e.key] == e {
		delete(s.arriving, e.key)
	}
	if seen == 0 || e.place == nil {
		return s.remove(e)
	}
	name := fmt.Sprintf("%s-%d", e.key, seen)
	err := s.remove(s.whole[e.key])
	if err == nil {
		err = os.Rename(s.path(e), filepath.Join(s.dir, name))
	}
	if err != nil {
		return errors.Join(err, s.remove(e))
	}
	e.name, e.seen, s.whole[e.key] = name, seen, e
	return nil
}

// open opens a record. If that is still arriving, it waits until ctx ends.
func (s *Store) open(ctx context.Context, k Key) (*os.File, error) {
	for {
		s.mu.Lock()
		whole, arriving := s.whole[k], s.arriving[k]
		s.mu.Unlock()
		if whole != nil {
			return os.Open(s.path(whole))
		} else if arriving == nil {
			return nil, fs.ErrNotExist
		}
		select {
		case <-arriving.settled:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// change calls do with the lock taken, after reading the folder again if it has been replaced. It fails if the folder is another node's.
func (s *Store) change(do func() error) error {
	s.mu.Lock()
	defer s.unlock()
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

func (s *Store) unlock() {
	feedBytes.Set(float64(s.Size()))
	s.mu.Unlock()
}

// load reads the folder, and deletes whatever is not a whole record.
func (s *Store) load() error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(s.dir)
	if err != nil {
		return err
	}
	for s.byAge.Len() > 0 {
		s.unlist(s.byAge.Front().Value.(*entry))
	}
	var found []*entry
	for _, file := range files {
		name := file.Name()
		k, isRecord := parseKey(name)
		seen, _ := strconv.ParseUint(strings.TrimPrefix(name, k.String()+"-"), 10, 64)
		if info, err := file.Info(); err == nil && isRecord && seen > 0 && s.whole[k] == nil {
			s.whole[k] = &entry{key: k, name: name, size: roomFor(info.Size()), written: info.ModTime(), seen: seen}
			found = append(found, s.whole[k])
		} else {
			_ = os.Remove(filepath.Join(s.dir, name)) // it is tried again at the next start
		}
	}
	slices.SortFunc(found, func(a, b *entry) int { return a.written.Compare(b.written) })
	for _, e := range found {
		s.add(e)
	}
	return nil
}

func (s *Store) makeRoom() error {
	for room := s.store.LodgerRoom(); s.Size() > room || s.byAge.Len() > maxRecords; {
		if err := s.remove(s.byAge.Front().Value.(*entry)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) add(e *entry) {
	e.place = s.byAge.PushBack(e)
	s.size.Add(e.size)
}

// remove deletes an entry and its file, if there is one.
func (s *Store) remove(e *entry) error {
	if e == nil || e.place == nil {
		return nil
	} else if err := os.Remove(s.path(e)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.unlist(e)
	return nil
}

func (s *Store) unlist(e *entry) {
	s.byAge.Remove(e.place)
	e.place = nil
	s.size.Add(-e.size)
	if s.whole[e.key] == e {
		delete(s.whole, e.key)
	}
}

func (s *Store) path(e *entry) string { return filepath.Join(s.dir, e.name) }

func roomFor(n int64) int64 { return (n/diskBlock + 1) * diskBlock }
