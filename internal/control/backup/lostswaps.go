package backup

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/piece"
)

const (
	redoEvery   = time.Second
	notesAtOnce = 32 // how many notes are read at once
)

// swapSearch finds the notes of swaps that lost commands made, and has the catalog make them again.
type swapSearch struct {
	*Writer
	found   map[piece.Name][]storage.Swap
	asked   int       // how often the hosts have been asked for notes
	nextAsk time.Time // the pauses grow, since a bundle may be lost for another reason
}

// redoLostSwaps runs until ctx ends. It asks the hosts only while a bundle that was staged before the last gap cannot be read.
func (w *Writer) redoLostSwaps(ctx context.Context) {
	s := &swapSearch{Writer: w, found: map[piece.Name][]storage.Swap{}}
	for pause := redoEvery; clock.Sleep(ctx, pause) == nil; {
		began := time.Now()
		oldest, err := s.oldestUnreadable(ctx)
		pause = max(redoEvery, 10*time.Since(began)) // a long backlog takes a while to read
		if oldest != 0 {
			err = s.redo(ctx, oldest)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("bringing back the patches that lost commands made failed", "err", err)
		}
	}
}

// RedoLostSwaps takes every step that is due now, with no pause. It reports whether it found notes. Their packs' shards are orphans,
// so more steps may come due once those have been adopted.
func (w *Writer) RedoLostSwaps(ctx context.Context) (found bool, _ error) {
	s := &swapSearch{Writer: w, found: map[piece.Name][]storage.Swap{}}
	oldest, err := s.oldestUnreadable(ctx)
	if err != nil || oldest == 0 {
		return false, err
	}
	if err := s.findNotes(ctx, oldest); err != nil {
		return false, err
	}
	mostSteps := 0
	for _, swaps := range s.found {
		for _, swap := range swaps {
			mostSteps += len(swap.Packs) + 1
		}
	}
	for range mostSteps {
		if took, err := s.takeDueSteps(ctx); err != nil || !took {
			return true, err
		}
	}
	return mostSteps > 0, nil
}

// readKnowingDown runs f on a view that knows which nodes are down, as a command's does.
func (s *swapSearch) readKnowingDown(f func(*catalog.View)) error {
	var down []catalog.NodeID
	for _, m := range s.cfg.Cluster.Roster().Members {
		if !m.Up {
			down = append(down, m.ID)
		}
	}
	slices.Sort(down)
	return s.read(func(v *catalog.View) error { f(v.Knowing(down)); return nil })
}

// oldestUnreadable returns the first generation that needs its swap done again, or zero.
func (s *swapSearch) oldestUnreadable(ctx context.Context) (gen uint64, _ error) {
	var anyStaged bool
	if err := s.read(func(v *catalog.View) error { anyStaged = storage.AnyStagedBeforeGap(v); return nil }); err != nil || !anyStaged {
		return 0, err
	}
	if err := s.cfg.Cluster.Refresh(ctx); err != nil {
		return 0, err
	}
	err := s.readKnowingDown(func(v *catalog.View) {
		for g := range storage.PerhapsSwapped(v) {
			if storage.Assess(v, g).Standing() < storage.ToRead {
				gen = g.Ref.Gen
				return
			}
		}
	})
	return gen, err
}

// redo takes the next step of each swap whose pack is newer than a generation.
func (s *swapSearch) redo(ctx context.Context, oldest uint64) error {
	if time.Now().After(s.nextAsk) {
		if err := s.findNotes(ctx, oldest); err != nil {
			return err
		}
		s.asked++
		s.nextAsk = time.Now().Add(clock.Doubling(redoEvery, 30*time.Second)(s.asked))
	}
	_, err := s.takeDueSteps(ctx)
	return err
}

// takeDueSteps takes the next step of each swap that has been found, and reports whether any had one.
func (s *swapSearch) takeDueSteps(ctx context.Context) (took bool, _ error) {
	var due []storage.RedoSwap
	if err := s.readKnowingDown(func(v *catalog.View) {
		for _, swaps := range s.found {
			for _, swap := range swaps {
				if step := (storage.RedoSwap{Swap: swap}); step.IsDue(v) {
					due = append(due, step)
				}
			}
		}
	}); err != nil {
		return false, err
	}
	for _, step := range due {
		if _, err := remote.Do(ctx, s.cfg.Cluster, step); err != nil {
			return false, err
		}
	}
	return len(due) > 0, nil
}

// findNotes reads the notes that lost commands wrote for packs that are newer than a generation.
func (s *swapSearch) findNotes(ctx context.Context, oldest uint64) error {
	_, up := s.hosts()
	listed := newClaims(s.store, s.cfg.Keys)
	listed.among = notesFrom(oldest)
	listed.ask(ctx, onEach, up)
	var wanted []piece.Name
	if err := s.read(func(v *catalog.View) error {
		for name := range listed.pieces {
			if s.found[name] == nil && storage.ResultMayBeLost(v, packOf(name)) {
				wanted = append(wanted, name)
			}
		}
		return nil
	}); err != nil {
		return err
	}
	var failed sync.Map // has the ids of the hosts that are not asked again this time, so that one that lies costs little
	var reads errgroup.Group
	reads.SetLimit(notesAtOnce)
	notes := make([][]storage.Swap, len(wanted))
	for i, name := range wanted {
		reads.Go(func() error {
			notes[i] = listed.readNote(ctx, name, &failed)
			return ctx.Err()
		})
	}
	err := reads.Wait()
	for i, name := range wanted {
		s.found[name] = notes[i]
	}
	return err
}

// readNote returns nil if no host gives a copy that opens.
func (s *claims) readNote(ctx context.Context, name piece.Name, failed *sync.Map) []storage.Swap {
	claimants := s.pieces[name]
	for _, i := range rand.Perm(len(claimants)) {
		h := claimants[i]
		if _, skip := failed.Load(h.host.ID); skip {
			continue
		}
		var swaps []storage.Swap
		sealed, err := s.fetch(ctx, name, h)
		if err == nil {
			_, err = open(s.keys, noteFormat, sealed, &swaps)
		}
		if err == nil && len(swaps) > 0 && len(swaps[0].Packs) > 0 && swaps[0].Packs[0].Ref.Gen == packOf(name) {
			return swaps
		}
		failed.Store(h.host.ID, true)
	}
	return nil
}
