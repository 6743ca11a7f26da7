package piece

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"granary/internal/fsync"
)

// scansAtOnce is how many buckets are read in parallel.
const scansAtOnce = 16

// load starts an incarnation: it removes unfinished pieces and counts the others.
func (s *Store) load() (err error) {
	var disk uint64
	if s.folder != nil {
		if disk, err = s.folder.Disk(); err != nil {
			return err
		}
	}
	if err := s.prepare(); err != nil {
		return err
	}
	entries, err := s.fs.List(s.root)
	if err != nil {
		return err
	}
	var stored atomic.Int64
	var group errgroup.Group
	group.SetLimit(scansAtOnce)
	buckets := map[uint64]bool{}
	for _, entry := range entries {
		b, ok := parseBucket(entry)
		if !ok {
			continue
		}
		buckets[b] = true
		group.Go(func() error {
			room, err := s.count(b)
			stored.Add(room)
			// A killed process may have renamed a piece into the bucket without syncing it, and a list must show only synced pieces.
			return errors.Join(err, fsync.Dir(s.fs, s.bucket(b)))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.begin(disk, stored.Load(), buckets)
}

// begin makes the incarnation's folder for unfinished pieces, which is also its marker. If the disk is full or
// read-only, the store is cramped: it serves what it has and takes nothing, and the folder's stamp is the marker.
func (s *Store) begin(stamped uint64, stored int64, buckets map[uint64]bool) (err error) {
	boot, disk := newID(), stamped
	// A folder without pieces counts as a new disk even if it has a stamp, so it gets a new stamp at once. One that has
	// pieces but no disk id waits for Store.Stamp.
	if s.folder != nil && stored == 0 {
		if disk, err = s.folder.Stamp(); err == nil {
			stamped = disk
		} else {
			disk = 0
		}
	}
	marker := s.tmp(boot)
	if err == nil {
		err = s.fs.MkdirAll(marker, 0o700)
	}
	if err != nil {
		if stamped == 0 || !refusesWrites(err) {
			return err
		}
		marker = s.folder.path(stamped)
	}
	s.boot, s.marker, s.cramped, s.disk, s.stored, s.buckets = boot, marker, err, disk, stored, buckets
	return nil
}

func refusesWrites(err error) bool {
	return saysFull(err) || errors.Is(err, syscall.EROFS)
}

// Recount counts the pieces on disk again, and so frees the room of any that the disk has lost or cut short.
// Deleting them would not, since their sizes are no longer known. It counts without the lock, and discards its
// result if a piece was added or removed meanwhile.
func (s *Store) Recount() error {
	s.mu.Lock()
	boot, changes, buckets := s.boot, s.changes, slices.Collect(maps.Keys(s.buckets))
	s.mu.Unlock()
	var stored int64
	for _, b := range buckets {
		room, err := s.count(b)
		if err != nil {
			return err
		}
		stored += room
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.boot == boot && s.changes == changes && !s.lacks(s.marker) {
		s.stored = stored
	}
	return nil
}

// count returns the room that the pieces in bucket b take.
func (s *Store) count(b uint64) (int64, error) {
	pieces, err := s.scan(context.Background(), b, Range{ToGen: math.MaxUint64}, math.MaxInt)
	return chargeAll(pieces), err
}

// prepare makes the root folder durable and removes what earlier incarnations left unfinished.
func (s *Store) prepare() error {
	dir := filepath.Dir(s.root)
	entries, err := s.fs.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := checkFormat(entries); err != nil {
		return err
	}
	if err := s.fs.MkdirAll(s.root, 0o700); err != nil {
		return err
	}
	for d := s.root; ; d = filepath.Dir(d) {
		// Skip a folder that this process may not open, or that is on a read-only file system. It cannot have been
		// created here, so it needs no sync.
		if err := fsync.Dir(s.fs, d); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
		if d == filepath.Dir(d) {
			break
		}
	}
	if err := s.fs.RemoveAll(filepath.Join(s.root, "tmp")); !refusesWrites(err) {
		return err
	}
	return nil
}

// checkFormat takes the names in a node's folder.
func checkFormat(entries []string) error {
	for _, entry := range entries {
		if strings.HasPrefix(entry, formatPrefix) && entry != formatDir {
			return fmt.Errorf("%s has a format that this release cannot read", entry)
		}
	}
	return nil
}

// List returns the first page of r.
func (s *Store) List(r Range) (ListPage, error) { return firstPage(context.Background(), s, r) }

func firstPage(ctx context.Context, s backend, r Range) (page ListPage, _ error) {
	from := r.FromGen
	if r.After != nil {
		from = max(from, r.After.Gen)
	}
	boot, err := s.inOneIncarnation(ctx, func(buckets []uint64) error {
		for _, b := range buckets {
			if b < from>>bucketBits || b > r.ToGen>>bucketBits {
				continue
			}
			pieces, err := s.scan(ctx, b, r, r.limit()+1-len(page.Pieces))
			if err != nil {
				return err
			}
			page.Pieces = append(page.Pieces, pieces...)
			if len(page.Pieces) > r.limit() {
				page.Pieces, page.More = page.Pieces[:r.limit()], true
				break
			}
		}
		return nil
	})
	if err != nil {
		return ListPage{}, err
	}
	page.Boot = boot
	return page, nil
}

func (s *Store) inOneIncarnation(_ context.Context, read func(buckets []uint64) error) (boot uint64, _ error) {
	s.mu.Lock()
	h, err := s.health()
	buckets, marker := slices.Sorted(maps.Keys(s.buckets)), s.marker
	s.mu.Unlock()
	if err == nil {
		err = read(buckets)
		s.noteFailure(err)
	}
	if err == nil && s.lacks(marker) {
		err = errors.New("the folder changed while it was being listed")
	}
	return h.Boot, err
}

func (s *Store) scan(_ context.Context, b uint64, r Range, limit int) ([]Info, error) {
	entries, err := s.fs.List(s.bucket(b))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(entries)
	var pieces []Info
	for _, entry := range entries {
		n, ok := parseName(entry)
		if !ok || n.Gen>>bucketBits != b || !r.includes(n) {
			continue
		}
		info, err := s.fs.Stat(s.path(n))
		if errors.Is(err, fs.ErrNotExist) {
			continue // deleted since the folder was read
		} else if err != nil {
			return nil, err
		}
		pieces = append(pieces, Info{n, info.Size()})
		if len(pieces) == limit {
			break
		}
	}
	return pieces, nil
}
