package consensus

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"
	"golang.org/x/time/rate"

	"granary/internal/must"
	"granary/internal/rpc"
)

// A snapshot replaces every key from keyApplied on.
var (
	keyVersion  = []byte{0x00}       // the version of the machine's state
	keyFirst    = []byte{0x00, 0x01} // set by a store's first write, unless an earlier release made that write
	keyHadFirst = []byte{0x00, 0x02} // says whether the store had keyFirst when keyVersion was last written
	keyTerm     = []byte{0x01}
	keyLoss     = []byte{0x01, 0x01}
	keyApplied  = []byte{0x02}
	keyBase     = []byte{0x03} // the entry before the first one in the log
	keyRoster   = []byte{0x04}
	keyFindings = []byte{0x04, 0x01} // those of the last order to hash a range
	keyMachine  = []byte{0x10}
)

const (
	prefixMarker = 0x05
	prefixLog    = 0x06
)

func numbered(prefix byte, n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefix}, n) }

var (
	errDamaged = errors.New("the catalog's files are damaged")
	errFormat  = errors.New("the catalog was written by a newer release")
)

// position names a log entry.
type position struct{ Term, Index uint64 }

func (p position) before(q position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Index < q.Index
}

// store holds the log and the machine's state in one Pebble database, so that
// whatever survives a crash is a prefix of what was written. Only log appends
// are synced; the state is rebuilt from them.
//
// Pebble checks every block, but takes a bad record in its MANIFEST for the end of the file. It can then drop a
// flushed table and replay newer writes on top, which leaves a hole in the middle of the writes. To detect that,
// each write adds a marker and deletes the one before. A store with a hole has two markers.
// A hole at the very start leaves one marker. It shows by the lack of keyVersion, or, if a later write
// has raised the version, by keyHadFirst without keyFirst.
type store struct {
	db   *pebble.DB
	opts *pebble.Options
	dir  string
	ctx  context.Context // ends at the first damage, failed read or failed write, with that cause
	fail context.CancelCauseFunc

	readers sync.RWMutex // Pebble's snapshots survive neither an excise nor Close
	closed  bool

	version    atomic.Int64 // the value of keyVersion
	hasFirst   bool         // whether it has keyFirst
	tableBytes atomic.Int64 // as of the last scrub

	writing sync.Mutex
	marker  uint64

	mu      sync.RWMutex
	term    uint64
	applied position
	base    position
	entries []entryInfo // of base.Index+1 onwards
	roster  []rpc.Peer  // as of applied
}

func pebbleOptions(fs vfs.FS, cacheSize int64) *pebble.Options {
	opts := &pebble.Options{
		FS:                          fs,
		CacheSize:                   max(cacheSize, 64<<20), // memtables are charged to it
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Logger:                      pebbleLogger{},
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	opts.Levels[0].IndexBlockSize = 64 << 10
	return opts
}

// unopenedStore stands in for a store that cannot be opened yet.
func unopenedStore() *store {
	s := &store{closed: true}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	return s
}

// openStore opens the store in dir. A damaged one is set aside and counts as empty.
func openStore(fs vfs.FS, dir string, cacheSize int64) (*store, error) {
	s, err := loadStore(fs, dir, cacheSize)
	if err == nil || !isDamage(err) {
		return s, err
	}
	if err := setAside(fs, dir, err); err != nil {
		return nil, err
	}
	return loadStore(fs, dir, cacheSize)
}

func loadStore(fs vfs.FS, dir string, cacheSize int64) (*store, error) {
	s := &store{dir: dir}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	s.opts = pebbleOptions(&watchedFS{fs, s.fail}, cacheSize)
	warnings := rate.Sometimes{Interval: 10 * time.Second} // Pebble tries again without a pause
	s.opts.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { s.damaged(info.Details) },
		BackgroundError: func(err error) {
			err = s.check(err)
			warnings.Do(func() { slog.Warn("catalog compaction failed", "err", err) })
		},
	}
	s.opts.EnsureDefaults()
	var err error
	if s.db, err = pebble.Open(fs.PathJoin(dir, "db"), s.opts); err != nil {
		return nil, cmp.Or(context.Cause(s.ctx), err)
	}
	if err := s.load(); err != nil {
		s.close()
		return nil, cmp.Or(context.Cause(s.ctx), err)
	}
	return s, nil
}

func (s *store) load() error {
	var version, markers int
	var hadFirst bool
	err := scan(s.db, []byte{prefixMarker}, []byte{prefixMarker + 1}, func(key, _ []byte) error {
		s.marker = binary.BigEndian.Uint64(key[1:])
		markers++
		return nil
	})
	if err = errors.Join(err, get(s.db, keyVersion, &version), get(s.db, keyFirst, &s.hasFirst), get(s.db, keyHadFirst, &hadFirst)); err != nil {
		return err
	}
	s.version.Store(int64(version))
	switch {
	case version == 0 && markers == 0:
		s.hasFirst = true
		return s.raiseVersion(1)
	case version > rpc.Supported:
		return fmt.Errorf("%w: it is at version %d, and this release supports %d", errFormat, version, rpc.Supported)
	case version == 0 || markers != 1 || hadFirst && !s.hasFirst:
		return errors.New("some writes are missing from the start or the middle")
	}
	return errors.Join(get(s.db, keyTerm, &s.term), get(s.db, keyApplied, &s.applied),
		get(s.db, keyBase, &s.base), get(s.db, keyRoster, &s.roster), s.loadLog())
}

// raiseVersion durably records a higher version. It must come before any state of that version is written, so that an
// older release refuses the store.
func (s *store) raiseVersion(version int) error {
	if int64(version) <= s.version.Load() {
		return nil
	}
	b := s.db.NewBatch()
	put(b, keyVersion, version)
	put(b, keyHadFirst, s.hasFirst)
	if s.version.Load() == 0 {
		put(b, keyFirst, true)
	}
	s.version.Store(int64(version))
	return errors.Join(s.commit(b), s.sync())
}

func (s *store) close() {
	s.readers.Lock()
	defer s.readers.Unlock()
	if s.closed {
		return
	}
	s.closed = true
	if err := s.db.Close(); err != nil {
		slog.Warn("closing the catalog", "err", err)
	}
}

// damaged fails the store, so that it is set aside. If err shows that the machine is at fault, it only ends the process.
func (s *store) damaged(err error) {
	if isDamage(err) {
		err = fmt.Errorf("%w: %w", errDamaged, err)
	}
	s.fail(err)
}

// check notes the damage that err reports, if any.
func (s *store) check(err error) error {
	if pebble.IsCorruptionError(err) {
		s.damaged(err)
	}
	return err
}

// absorb, when deferred, recovers from a panic if the store has failed. Raft and the machine both panic on a read
// error.
func (s *store) absorb() {
	if s.ctx.Err() != nil {
		_ = recover()
	}
}

// commit writes and closes b, without a sync. It refuses once damage has been
// seen, because b may have been computed from a failed read.
func (s *store) commit(b *pebble.Batch) error {
	defer b.Close()
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := context.Cause(s.ctx); err != nil {
		return err
	}
	_ = b.Delete(numbered(prefixMarker, s.marker), nil)
	s.marker++
	_ = b.Set(numbered(prefixMarker, s.marker), nil, nil)
	return b.Commit(pebble.NoSync)
}

func (s *store) sync() error { return s.db.LogData(nil, pebble.Sync) }

// view runs f on a snapshot, and discards its answer if a read met damage.
func (s *store) view(f func(pebble.Reader) error) (err error) {
	s.readers.RLock()
	defer s.readers.RUnlock()
	if s.closed {
		return ErrNotLeader
	}
	snap := s.db.NewSnapshot()
	defer func() {
		_ = snap.Close()
		if cause := context.Cause(s.ctx); cause != nil {
			err = fmt.Errorf("%w: %w", ErrNotLeader, cause)
		}
	}()
	defer s.absorb()
	return s.check(f(snap))
}

// room reports whether the disk is down to the reserve that Pebble needs to flush and compact, and whether half of
// that reserve is gone too. A node that stops taking changes there can go on voting and answering. It cannot do so
// once a write has to wait: see patientFS.
func (s *store) room() (full, spent bool) {
	usage, err := s.opts.FS.GetDiskUsage(s.dir)
	reserve := min(512<<20, usage.TotalBytes/4)
	return err == nil && usage.AvailBytes < reserve, err == nil && usage.AvailBytes < reserve/2
}

func encode(v any) []byte { return must.Get(cbor.Marshal(v)) }

func put(b *pebble.Batch, key []byte, v any) { _ = b.Set(key, encode(v), nil) }

// get leaves v alone if the key is absent.
func get(r pebble.Reader, key []byte, v any) error {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	return cbor.Unmarshal(value, v)
}

func scan(r pebble.Reader, from, to []byte, visit func(key, value []byte) error) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key(), value)
		}
	}
	return errors.Join(err, it.Close())
}
