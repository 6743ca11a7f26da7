package bundleread

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/storage"
	"granary/internal/shardio"
)

var wrongRebuilds = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_wrong_rebuilds_total",
	Help: "Chunks that came out of authentic shards wrong, because of a wrongly sealed shard or this node's memory."})

// fromShards fills the rest of the target from the hosts.
//
// The target's middle and its two ends are read in parallel, each by a read of its own. An end is short, so reading it takes
// only the blocks of the data shards that contain it. One longer read would instead take ten blocks at each end.
func (r *Reader) fromShards(ctx context.Context, g storage.Generation, t *target) error {
	ctx, cancel := context.WithCancel(ctx)
	var reads sync.WaitGroup
	defer reads.Wait()
	defer cancel()

	type section struct {
		end    int64
		filled atomic.Int64 // the bytes before this offset have arrived
		failed chan error
	}
	var sections []*section
	moved, from := make(chan struct{}, 1), t.checked
	middle, middleEnd := t.middle()
	for _, end := range []int64{middle, middleEnd, t.end()} {
		if end <= from {
			continue
		}
		s, start := &section{end: end, failed: make(chan error, 1)}, from
		s.filled.Store(start)
		sections, from = append(sections, s), end
		var dst [][]byte
		for _, part := range t.between(start, end) {
			dst = append(dst, part)
		}
		reads.Go(func() {
			bad, err := r.fleet.ReadParts(ctx, g, start, dst, func(n int) {
				s.filled.Store(start + int64(n))
				select {
				case moved <- struct{}{}:
				default:
				}
			})
			if len(bad) > 0 {
				r.report(bad)
			}
			if err != nil {
				s.failed <- err
			}
		})
	}

	for _, s := range sections {
		for {
			filled := s.filled.Load()
			if err := r.checkOrSalvage(ctx, g, t, filled); err != nil {
				return err
			}
			if filled == s.end {
				break
			}
			select {
			case <-moved:
			case err := <-s.failed:
				return err
			}
		}
	}
	return nil
}

// checkOrSalvage checks the frames that end by byte filled, and rebuilds wrong ones from other shards.
func (r *Reader) checkOrSalvage(ctx context.Context, g storage.Generation, t *target, filled int64) error {
	for t.checkUpTo(filled) != nil {
		wrongRebuilds.Inc()
		off, frame := t.checked, make([]byte, t.frameEnd()-t.checked)
		err := r.fleet.Salvage(ctx, g, off, frame, func() error { return t.put(off, frame) })
		slog.Warn("a chunk came out of its shards wrong, so others were tried", "generation", g.Ref.Gen, "offset", off, "error", err)
		// Only the whole bundle shows which shards are wrong. So report them all, and a stager will compare each
		// with it.
		r.report(shardio.Locations(g))
		if err != nil {
			return err
		}
	}
	return nil
}
