package piece

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"granary/internal/clock"
	"granary/internal/fsync"
	"granary/internal/rightofway"
	"granary/internal/rpc"
)

const (
	formatPrefix  = "pieces-v"
	formatDir     = formatPrefix + "1"
	bucketBits    = 16      // a bucket is a folder for the pieces of all generations that differ only in this many low bits
	diskBlock     = 4 << 10 // a piece's size is rounded up to whole blocks, as on the disk
	repairReserve = 8       // one part in this many of the capacity is reserved for repair

	putIdle = 30 * time.Second // a PUT that sends nothing for this long loses its reservation
)

// Store is a folder of pieces that never grows beyond a set capacity.
//
// The file system is the only index. The format's version is in a folder's name, and each piece's name and size are
// those of its file. The store never parses a file's contents, so no flipped byte can stop it. Readers check what
// they read.
//
// A piece is written under tmp, synced, and renamed into its bucket, which is then synced too. So a piece is either
// whole or absent, and a Receipt survives a power cut. Deletes are not synced: a piece that comes back after a
// power cut is a stray, which the leader finds and deletes again.
//
// An incarnation is a period in which the folder has lost nothing that the store could notice. It is identified by a
// random number, called Boot. A new one begins at every start, and whenever the folder is emptied or swapped under a
// running store. While the folder has another node's stamp, the store refuses to list, write or delete pieces, and
// never reports one as absent.
type Store struct {
	// Way, if it is set before the store is used, holds up large uploads.
	Way *rightofway.Way
	// Rebuilt, if it is set before the store is used, gives that field of a probe's answer.
	Rebuilt func() int64
	// Fetch, if it is set before the store is used, lets it take part in chains.
	Fetch Fetcher

	fs       vfs.FS
	root     string
	folder   *Folder // nil if the store neither checks nor writes a stamp
	tenant   Tenant
	lodger   Lodger
	capacity int64
	idle     time.Duration // putIdle, except in tests
	priority priority
	spools   *semaphore.Weighted // counts the pieces that have large blocks
	arrivals sync.Map            // from Name to *arrival

	reading, writing diskCheck           // see WatchDisk
	probing          *semaphore.Weighted // counts the probes that wait for the disk

	mu       sync.Mutex // it also covers renames and removals, so that stored is exact
	boot     uint64
	marker   string // the path whose vanishing ends the incarnation
	cramped  error  // why the incarnation has no folder for unfinished pieces, if it has none: see begin
	disk     uint64 // the disk id in the folder's stamp, or zero
	stored   int64  // the room that finished pieces take
	changes  uint64 // how often stored has changed, for Recount
	reserved int64  // the room promised to Puts under way
	headroom int64  // the part of reserved that they will not write
	turn     turn
	buckets  map[uint64]bool // the buckets whose folders exist and are synced
}

// OpenFolder opens or creates the store in a node's folder. A capacity of 0 means the whole disk.
func OpenFolder(f Folder, capacity int64) (*Store, error) { return open(f.fs, f.dir, capacity, &f) }

// Open is like OpenFolder, for a store that neither checks nor writes a stamp. Tests and benchmarks use it.
func Open(dir string, capacity int64) (*Store, error) { return open(vfs.Default, dir, capacity, nil) }

func open(fsys vfs.FS, dir string, capacity int64, folder *Folder) (*Store, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if capacity <= 0 {
		capacity = math.MaxInt64
	}
	s := &Store{fs: fsys, root: filepath.Join(dir, formatDir), folder: folder, tenant: noTenant{}, lodger: noTenant{}, capacity: capacity, idle: putIdle,
		spools: semaphore.NewWeighted(largeSpools), probing: semaphore.NewWeighted(1)}
	if err := s.load(); errors.Is(err, ErrForeign) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("opening the piece store in %s: %w", dir, err)
	}
	return s, nil
}

// Health reports the incarnation and the room.
func (s *Store) Health() (rpc.Health, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.health()
}

func (s *Store) health() (rpc.Health, error) {
	if err := s.reloadIfReplaced(); err != nil {
		return rpc.Health{}, err
	}
	disk, err := s.fs.GetDiskUsage(s.root)
	if err != nil {
		return rpc.Health{}, err
	}
	h := rpc.Health{Boot: s.boot, Used: s.stored + s.reserved, Capacity: min(s.capacity, s.stored+s.lent()+int64(disk.AvailBytes)),
		Disk: s.disk, WantsStamp: s.folder != nil && s.disk == 0 && s.cramped == nil, Supports: rpc.Supported}
	if s.cramped != nil {
		h.Capacity = h.Used
		if why := s.explainFull(s.cramped); blamesDisk(why) {
			h.Unwritable = fmt.Sprintf("%.*s", maxReason, why)
		}
	}
	return h, nil
}

// Used is the room that pieces take or have reserved. Unlike Health, it does not ask the disk.
func (s *Store) Used() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stored + s.reserved
}

// reloadIfReplaced starts a new incarnation if the folder has been emptied or swapped, or if a cramped store can
// write again. The caller must have locked s.mu.
func (s *Store) reloadIfReplaced() error {
	if _, err := s.fs.Stat(s.marker); err == nil && s.cramped != nil && s.fs.MkdirAll(s.tmp(s.boot), 0o700) == nil {
		return s.load()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Swapping folders takes several renames, between which the folder does not exist. Creating it then would spoil
	// the swap, so wait briefly for it to come back.
	for range clock.Tries(context.Background(), 51, clock.Steady(10*time.Millisecond)) {
		if !s.lacks(filepath.Dir(s.root)) {
			break
		}
	}
	return s.load()
}

func (s *Store) lacks(path string) bool {
	_, err := s.fs.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Room returns the length of the longest piece that a store which reports h would accept.
func Room(h rpc.Health, repair bool) int64 {
	room := h.Capacity - h.Used
	if !repair {
		room -= h.Capacity / repairReserve
	}
	return max(room, 0) / diskBlock * diskBlock
}

// Put stores body, and returns once it is synced. Without room, it returns
// ErrFull before it reads body. If body fails, nothing is kept.
func (s *Store) Put(p Put, body io.Reader) (Receipt, error) {
	boot, err := s.reserve(p)
	if err != nil {
		return Receipt{}, err
	}
	s.lodger.GiveWay()
	s.tenant.GiveWay()
	tmp := filepath.Join(s.tmp(boot), strconv.FormatUint(rand.Uint64(), 16))
	var a *arrival
	if p.InChain {
		var forget func()
		a, forget = s.announce(p.Name, tmp)
		defer forget()
	}
	size, err := s.write(tmp, p, body, a)
	if err == nil {
		err = s.publish(tmp, p, size)
	}
	if errors.Is(err, errTaken) && s.sameBytes(tmp, s.path(p.Name)) { // the sender is repeating a PUT whose answer it missed
		p.keepOld = false
		err = s.publish(tmp, p, size)
	}
	if err != nil {
		s.discard(tmp, p)
	} else {
		err = fsync.Dir(s.fs, s.bucket(p.Name.Gen>>bucketBits))
	}
	if saysFull(err) {
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	if err != nil {
		s.noteFailure(err)
		return Receipt{}, err
	}
	s.writing.answered.Store(true)
	return Receipt{Boot: boot}, nil
}

func (s *Store) reserve(p Put) (boot uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, err := s.health()
	if err != nil {
		return 0, err
	}
	need := max(p.Len, 1) + s.leftToTenant(h, p)
	isRefused := p.Len < 0 || need < 0 || !s.turn.fits(p, need, Room(h, p.Repair))
	if s.turn.isRival(p) && need <= Room(rpc.Health{Capacity: h.Capacity}, false) {
		s.turn.ask(p, need, isRefused)
	}
	if isRefused {
		return 0, ErrFull
	}
	s.reserved += charge(p.Len)
	s.headroom += p.Headroom
	return s.boot, nil
}

func (s *Store) write(path string, p Put, body io.Reader, a *arrival) (size int64, err error) {
	f, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	size, err = s.spool(&blockWriter{file: f, arrival: a}, p, io.LimitReader(body, p.Len))
	if err != nil {
		return 0, err
	}
	// Only a clean end of the body shows that the sender did not give up.
	extra, err := io.CopyN(io.Discard, body, 1)
	if extra > 0 || size < p.Len && !p.AtMost {
		return 0, errWrongLength(p.Len)
	}
	if !errors.Is(err, io.EOF) {
		return 0, err
	}
	a.advance(0, io.EOF)
	return size, f.Sync()
}

func errWrongLength(declared int64) error {
	return rpc.Errorf(400, "the piece does not have its declared length of %d bytes", declared)
}

// discard gives up the file and the reservation of a Put that has failed.
func (s *Store) discard(tmp string, p Put) {
	_ = s.fs.Remove(tmp) // if this fails, the next start removes the file
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reserved -= charge(p.Len)
	s.headroom -= p.Headroom
}

// publish turns a synced file and its reservation into a piece.
func (s *Store) publish(tmp string, p Put, size int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := p.Name.Gen >> bucketBits; !s.buckets[b] {
		if err := s.fs.MkdirAll(s.bucket(b), 0o700); err != nil {
			return err
		}
		if err := fsync.Dir(s.fs, s.root); err != nil {
			return err
		}
		s.buckets[b] = true
	}
	replaced := s.charged(p.Name)
	if p.keepOld && !s.lacks(s.path(p.Name)) {
		return errTaken
	}
	if err := s.fs.Rename(tmp, s.path(p.Name)); err != nil {
		return err
	}
	s.stored += charge(size) - replaced
	s.changes++
	s.reserved -= charge(p.Len)
	s.headroom -= p.Headroom
	if s.turn.isRival(p) {
		s.turn = turn{}
	}
	return nil
}

// Open opens a piece for reading, or returns ErrNotFound or ErrUnreadable.
func (s *Store) Open(n Name) (*os.File, error) {
	f, err := os.Open(s.path(n))
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := s.Health(); err != nil {
			// The folder is unusable, or another node's is mounted here. The piece may still be in this node's own, so it
			// must not be reported as absent.
			return nil, err
		}
		return nil, fmt.Errorf("%v: %w", n, ErrNotFound)
	}
	return f, s.unreadable(err)
}

// Delete removes pieces. One that is not there is no error.
func (s *Store) Delete(names ...Name) error {
	for _, n := range names {
		s.tenant.Take(n)
		if err := s.remove(n); err != nil {
			s.noteFailure(err)
			return err
		}
	}
	return nil
}

func (s *Store) remove(n Name) error {
	// Freeing a large file's blocks is slow, and happens when the file is last closed. Keeping it open here delays
	// that until s.mu has been unlocked.
	if f, err := s.fs.Open(s.path(n)); err == nil {
		defer f.Close()
	}
	if err := s.release(n, s.fs.Remove); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// release calls dispose to delete or move a piece's file, and then counts the piece's room as free.
func (s *Store) release(n Name, dispose func(path string) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.reloadIfReplaced(); err != nil {
		return err
	}
	freed := s.charged(n)
	if err := dispose(s.path(n)); err != nil {
		return err
	}
	s.stored = max(s.stored-freed, 0)
	s.turn.noteFreed(freed)
	s.changes++
	return nil
}

// charged returns the room that a piece takes, or 0 if it is absent.
func (s *Store) charged(n Name) int64 {
	info, err := s.fs.Stat(s.path(n))
	if err != nil {
		return 0
	}
	return charge(info.Size())
}

func charge(size int64) int64 { return (max(size, 1) + diskBlock - 1) / diskBlock * diskBlock }

func chargeAll(pieces []Info) (room int64) {
	for _, p := range pieces {
		room += charge(p.Size)
	}
	return room
}

// tmp is the folder for one incarnation's unfinished pieces.
func (s *Store) tmp(boot uint64) string {
	return filepath.Join(s.root, "tmp", strconv.FormatUint(boot, 16))
}

func (s *Store) bucket(b uint64) string { return filepath.Join(s.root, bucketName(b)) }

func bucketName(b uint64) string { return fmt.Sprintf("%012x", b) }

// parseBucket accepts exactly what bucketName returns.
func parseBucket(name string) (uint64, bool) {
	b, err := strconv.ParseUint(name, 16, 64)
	return b, err == nil && bucketName(b) == name
}

func (s *Store) path(n Name) string { return filepath.Join(s.bucket(n.Gen>>bucketBits), n.String()) }
