package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/clock"
)

// startupScrub is the longest that a starting node waits for the check of its files before it asks for a seat.
const startupScrub = 2 * time.Second

// scrub checks every table's checksums when the store opens, and then spends a hundredth of the time doing so
// again. Otherwise rot in blocks that nobody reads would gather on all the nodes, and the first snapshot would
// find it on one sender after another.
func (s *store) scrub(ctx context.Context, checked func()) {
	for ctx.Err() == nil {
		start := time.Now()
		levels, _ := s.db.SSTables()
		tables, size := slices.Concat(levels...), uint64(0)
		for _, table := range tables {
			size += table.Size
		}
		s.tableBytes.Store(int64(size))
		for _, table := range tables {
			if ctx.Err() != nil {
				return
			}
			path := s.opts.FS.PathJoin(s.dir, "db", table.BackingSSTNum.String()+".sst")
			switch err := s.checkTable(ctx, path); {
			case err == nil || errors.Is(err, os.ErrNotExist) || ctx.Err() != nil: // compacted away, or stopping
			case isDamage(err):
				s.damaged(fmt.Errorf("%s: %w", path, err))
			default:
				slog.Warn("cannot check a catalog file", "path", path, "err", err)
			}
		}
		checked()
		clock.Sleep(ctx, max(10*time.Second, clock.Rest(start, 100, 6*time.Hour)))
	}
}

func (s *store) checkTable(ctx context.Context, path string) error {
	f, err := s.opts.FS.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	r, err := sstable.NewReader(ctx, readable, s.opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(r.ValidateBlockChecksums(), r.Close())
}
