package latest

// Memory that is touched for the first time is dear: on a virtual machine it has cost more than all the rest of a step. So a bundle
// that would make the Store grow, as in a run's first step, is put off, and is loaded from its carriers once the step has ended.
// If next versions come sooner, a few of them take new memory at once. So a stager that never rests fills up over some steps.

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// Loader brings the bundles that were put off.
type Loader interface {
	// AwaitLull returns once no step needs the stager, or after a few seconds.
	AwaitLull(context.Context)
	// LoadDecoded fills dst with the chunks of a stored bundle, and checks them against the table.
	LoadDecoded(ctx context.Context, hash xet.Hash, table bundle.Table, dst []byte) error
}

const (
	growsOneIn  = 4
	mostLoaders = 4
)

func (s *Store) letsGrow() bool {
	s.overdue++
	return s.overdue%growsOneIn == 1
}

func (s *Store) loadLater(b described) {
	if len(s.putOff) < s.limit/max(b.len(), hugePage) {
		s.putOff = append(s.putOff, b)
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (b described) len() int { return b.table.DecodedOffset(b.table.Chunks()) }

// Run loads the bundles that were put off, and forgets those of runs that have stopped, until ctx ends.
func (s *Store) Run(ctx context.Context, loader Loader) {
	defer s.Drop()
	for tick := time.Tick(keptFor / 6); ctx.Err() == nil; {
		select {
		case <-s.wake:
			var loaders sync.WaitGroup
			for range min(max(runtime.GOMAXPROCS(0)/2, 1), mostLoaders, max(s.limit/writingShare/2/xet.MaxBundleDecoded, 1)) {
				loaders.Go(func() {
					for s.loadNext(ctx, loader) {
					}
				})
			}
			loaders.Wait()
		case <-tick:
			s.regain()
			s.dropBefore(time.Now().Add(-keptFor))
		case <-ctx.Done():
		}
	}
}

// loadNext reports whether there was a bundle to load.
func (s *Store) loadNext(ctx context.Context, loader Loader) bool {
	loader.AwaitLull(ctx)
	s.mu.Lock()
	if len(s.putOff) == 0 || ctx.Err() != nil {
		s.mu.Unlock()
		return false
	}
	b := s.putOff[0]
	s.putOff = s.putOff[1:]
	s.mu.Unlock()

	room := &Room{store: s, len: b.len()}
	if room.Bytes() == nil {
		return true
	} else if err := loader.LoadDecoded(ctx, b.hash, b.table, room.bytes); err != nil {
		slog.Debug("a bundle's next version will be rebuilt from its base", "bundle", b.hash.String(), "error", err)
		room.close(nil)
	} else {
		room.close(&b)
	}
	return true
}
