package piece

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/parallel"
	"granary/internal/rpc"
)

// longestCheck bounds a check of object storage. It allows for counting all shards anew.
const longestCheck = 10 * time.Minute

// checkObject is what a check of writing writes, and then deletes.
const checkObject = "check"

// load starts an incarnation. As on a disk, a folder without pieces counts as a new one. So does one whose stamp
// has vanished under the running store, since a shard may have been written between its emptying and now.
func (s *ObjectStore) load(ctx context.Context) error {
	stamps, err := s.stamps(ctx)
	if err != nil {
		return err
	}
	disk := onlyDisk(stamps)
	stored, err := s.count(ctx)
	if h, _ := s.Health(); err == nil && (stored == 0 || h.Disk != 0 && len(stamps) == 0) {
		disk, err = s.stampAnew(ctx)
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.boot, s.disk, s.stored = newID(), disk, stored
	clear(s.unsure)
	return nil
}

// confirm checks that the folder is still the store's, and returns the incarnation, which is a new one if it has changed.
func (s *ObjectStore) confirm(ctx context.Context) (boot uint64, err error) {
	h, _ := s.Health()
	if _, err = s.objects.Size(ctx, s.owner.stamp(h.Disk)); errors.Is(err, fs.ErrNotExist) {
		err = s.reloadIfReplaced(ctx)
		h, _ = s.Health()
	}
	if err != nil {
		s.reading.wanted.Store(true)
	}
	return h.Boot, err
}

func (s *ObjectStore) reloadIfReplaced(ctx context.Context) error {
	if err := s.stamping.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.stamping.Release(1)
	stamps, err := s.stamps(ctx)
	if h, _ := s.Health(); err != nil || onlyDisk(stamps) == h.Disk {
		return err
	}
	return s.load(ctx)
}

// stillIn fails if the incarnation has ended.
func (s *ObjectStore) stillIn(ctx context.Context, boot uint64) error {
	now, err := s.confirm(ctx)
	if err == nil && now != boot {
		return fmt.Errorf("%v changed during the request", s.objects)
	}
	return err
}

// Stamp is like Store.Stamp.
func (s *ObjectStore) Stamp(boot uint64) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if err := s.stamping.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.stamping.Release(1)
	if h, _ := s.Health(); !h.WantsStamp {
		return nil
	} else if h.Boot != boot {
		return errChangedSinceListed
	}
	disk, err := s.stampAnew(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disk = disk
	return err
}

// stampAnew gives the folder a new disk id. Nothing locks a folder in object storage, so it writes its stamp first and
// then looks for others. Of two nodes that start on one empty folder, at least one therefore gives way.
func (s *ObjectStore) stampAnew(ctx context.Context) (uint64, error) {
	disk := newID()
	if err := s.objects.Put(ctx, s.owner.stamp(disk), 0, strings.NewReader("")); err != nil {
		return 0, err
	}
	stamps, err := s.stamps(ctx)
	if err != nil {
		return 0, errors.Join(err, s.objects.Delete(ctx, s.owner.stamp(disk)))
	}
	for _, old := range slices.DeleteFunc(stamps, func(id uint64) bool { return id == disk }) {
		if err := s.objects.Delete(ctx, s.owner.stamp(old)); err != nil {
			return 0, err
		}
	}
	return disk, nil
}

func (s *ObjectStore) stamps(ctx context.Context) ([]uint64, error) {
	entries, err := s.entries(ctx, "")
	if err == nil {
		err = checkFormat(entries)
	}
	if err != nil {
		return nil, err
	}
	return s.owner.stamps(s.objects.String(), entries)
}

func (s *ObjectStore) entries(ctx context.Context, folder string) (names []string, err error) {
	err = s.objects.List(ctx, folder, "", func(name string, _ int64) bool {
		names = append(names, strings.TrimSuffix(name, "/"))
		return true
	})
	return names, err
}

func (s *ObjectStore) buckets(ctx context.Context) (buckets []uint64, _ error) {
	entries, err := s.entries(ctx, formatDir)
	for _, entry := range entries {
		if b, ok := parseBucket(entry); ok {
			buckets = append(buckets, b)
		} else if entry == checkObject { // A check was cut short, and the next one removes what it left.
			s.writing.wanted.Store(true)
		}
	}
	slices.Sort(buckets)
	return slices.Compact(buckets), err
}

func (s *ObjectStore) inOneIncarnation(ctx context.Context, read func(buckets []uint64) error) (uint64, error) {
	boot, err := s.confirm(ctx)
	if err != nil {
		return 0, err
	}
	buckets, err := s.buckets(ctx)
	if err == nil {
		err = read(buckets)
	}
	if err != nil {
		return 0, err
	}
	return boot, s.stillIn(ctx, boot)
}

func (s *ObjectStore) scan(ctx context.Context, b uint64, r Range, limit int) (pieces []Info, err error) {
	after := fmt.Sprintf("%016x", r.FromGen)
	if r.After != nil {
		after = max(after, r.After.String())
	}
	err = s.objects.List(ctx, path.Join(formatDir, bucketName(b)), after, func(entry string, size int64) bool {
		n, ok := parseName(entry)
		if !ok || n.Gen>>bucketBits != b {
			return true
		}
		if r.includes(n) {
			pieces = append(pieces, Info{n, size})
		}
		return n.Gen < r.ToGen && len(pieces) < limit
	})
	return pieces, err
}

// count returns the room that all pieces take.
func (s *ObjectStore) count(ctx context.Context) (int64, error) {
	buckets, err := s.buckets(ctx)
	if err != nil {
		return 0, err
	}
	var room atomic.Int64
	err = parallel.For(ctx, len(buckets), scansAtOnce, func(ctx context.Context, i int) error {
		pieces, err := s.scan(ctx, buckets[i], Range{ToGen: math.MaxUint64}, math.MaxInt)
		room.Add(chargeAll(pieces))
		return err
	})
	return room.Load(), err
}

// Recount is like Store.Recount.
func (s *ObjectStore) Recount() error {
	ctx, cancel := context.WithTimeout(context.Background(), longestCheck)
	defer cancel()
	before, _ := s.Health()
	stored, err := s.count(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := s.health(); err == nil && now.Boot == before.Boot && now.Used == before.Used && s.reserved == 0 {
		s.stored = stored
		clear(s.unsure)
	}
	return err
}

// Health reports the incarnation and the room. It never fails.
func (s *ObjectStore) Health() (rpc.Health, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.health(), nil
}

func (s *ObjectStore) health() rpc.Health {
	return rpc.Health{Boot: s.boot, Used: s.stored + s.reserved, Capacity: s.capacity, Disk: s.disk, WantsStamp: s.disk == 0, Supports: rpc.Supported}
}

// WatchDisk is like Store.WatchDisk. Writes cost more than reads, so it tries one only each hour, and after one has failed.
func (s *ObjectStore) WatchDisk(ctx context.Context, every time.Duration) {
	var checks sync.WaitGroup
	watch := func(check *diskCheck, every time.Duration, try func(context.Context) error) {
		checks.Go(func() {
			check.repeat(ctx, every, func(func()) error {
				ctx, cancel := context.WithTimeout(ctx, longestCheck)
				defer cancel()
				return try(ctx)
			})
		})
	}
	watch(&s.reading, every, func(ctx context.Context) error { _, err := s.confirm(ctx); return err })
	watch(&s.writing, time.Hour, func(ctx context.Context) error {
		key := path.Join(formatDir, checkObject)
		if err := s.objects.Put(ctx, key, 1, strings.NewReader("x")); err != nil {
			return err
		}
		return errors.Join(s.objects.Delete(ctx, key), s.countUnsure(ctx))
	})
	checks.Wait()
}

// Probe is like Store.Probe. The leader blames a host that passes its probes and refuses a shard, so after a failed GET
// no probe passes until the service has answered.
func (s *ObjectStore) Probe(ctx context.Context) (rpc.Health, error) {
	if err := s.reading.failure(); err != nil {
		return rpc.Health{}, err
	}
	if s.doubted.Load() {
		if _, err := s.confirm(ctx); err != nil {
			return rpc.Health{}, err
		}
		s.doubted.Store(false)
	}
	h, _ := s.Health()
	return unwritableIf(s.writing.failure(), h), nil
}
