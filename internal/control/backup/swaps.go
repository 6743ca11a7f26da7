package backup

// This file backs up the one kind of command that cannot wait for the next backup: see storage.Swap. The swaps of one pack make a
// note, which is sealed like an index, and stored whole on so many hosts that any 20 may be lost. Notes are not repaired. Each goes
// with its pack, or once it has outlived the grace.

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/hedge"
	"granary/internal/piece"
)

const (
	// noteBits are set in the generation number of each note, which is otherwise that of its pack.
	noteBits = Reserved | Reserved>>1
	// noteFormat is a note's first byte. It differs from an index's, so that neither opens as the other.
	noteFormat = 2

	noteEvery   = 50 * time.Millisecond // how often the catalog is asked for swaps that lack notes
	swapsAtOnce = 16 * storage.MaxMembers
	// noteGrace is how long the slower hosts get, once enough have taken a note.
	noteGrace = 100 * time.Millisecond
	// spareAfter is how long the hosts get before as many again are asked.
	spareAfter = time.Second
)

// noteName has the time in place of an attempt, so that pruning need not read the note.
func noteName(pack uint64, written time.Time) piece.Name {
	return piece.Name{Gen: noteBits | pack, Attempt: Reserved | uint64(written.UnixMicro())}
}

func packOf(note piece.Name) uint64 { return note.Gen &^ noteBits }

// notesFrom is the range of the notes of this pack and of all later ones.
func notesFrom(pack uint64) piece.Range {
	return piece.Range{FromGen: noteBits | pack, ToGen: math.MaxUint64}
}

// noteSwaps writes the note of each swap that awaits one, and then frees the plain bytes. It runs until ctx ends.
func (w *Writer) noteSwaps(ctx context.Context) {
	for pause, failures := noteEvery, 0; clock.Sleep(ctx, pause) == nil; {
		if err := w.noteOldest(ctx); err == nil {
			pause, failures = noteEvery, 0
		} else if ctx.Err() == nil {
			failures++
			pause = clock.Doubling(noteEvery, 2*time.Second)(failures)
			if failures&(failures-1) == 0 { // log only at each power of two
				slog.Warn("the plain bytes of new patches stay staged for now", "err", err)
			}
		}
	}
}

func (w *Writer) noteOldest(ctx context.Context) error {
	var byPack map[uint64][]storage.Swap
	if err := w.read(func(v *catalog.View) error { byPack = storage.UnnotedSwaps(v, swapsAtOnce); return nil }); err != nil || len(byPack) == 0 {
		return err
	}
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return err
	}
	var notes errgroup.Group
	notes.SetLimit(notesAtOnce)
	for pack, swaps := range byPack {
		notes.Go(func() error {
			if pack != 0 {
				if err := w.writeNote(ctx, pack, swaps); err != nil {
					return err
				}
			}
			return w.freePlain(ctx, swaps)
		})
	}
	return notes.Wait()
}

// writeNote asks 30 hosts to take a note, and more while too few have.
func (w *Writer) writeNote(ctx context.Context, pack uint64, swaps []storage.Swap) error {
	all, up := w.hosts()
	needed := max(min(mostLiars+1, len(all)), 1)
	if len(up) < needed {
		return fmt.Errorf("only %d hosts are up, and the note of a pack needs %d", len(up), needed)
	}
	name, sealed := noteName(pack, clock.Now()), seal(w.cfg.Keys, noteFormat, swaps)
	rand.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
	ctx, cutoff := hedge.WithCutoff(ctx, hedge.FixedGrace(noteGrace))
	defer cutoff.Stop()
	var took atomic.Int64
	var writes errgroup.Group
	for some := range slices.Chunk(up, storage.Shards) {
		writes.Go(func() error {
			onEach(ctx, some, func(ctx context.Context, host storage.Node) error {
				err := w.put(ctx, host, name, sealed)
				if err == nil {
					took.Add(1)
					cutoff.Count(needed)
				}
				return err
			})
			return nil
		})
		if clock.Sleep(ctx, spareAfter) != nil {
			break
		}
	}
	_ = writes.Wait() // none returns an error
	if n := int(took.Load()); n < needed {
		return fmt.Errorf("only %d hosts took the note of a pack, and it needs %d", n, needed)
	}
	return nil
}

// freePlain drops the generations that the swaps have replaced, and has their pieces deleted.
func (w *Writer) freePlain(ctx context.Context, swaps []storage.Swap) error {
	for some := range slices.Chunk(swaps, storage.MaxMembers) {
		var free storage.FreeSwapped
		for _, s := range some {
			free.Gens = append(free.Gens, s.Replaces)
		}
		condemned, err := remote.Do(ctx, w.cfg.Cluster, free)
		if err != nil {
			return err
		}
		go leaderapi.Discard(ctx, w.cfg.Cluster, condemned) // so that a stalled stager holds up no other note
	}
	return nil
}

// PruneNotes deletes the notes that are not needed any more. A host that is slow or away keeps its own until the next call.
func (w *Writer) PruneNotes(ctx context.Context) {
	if w.cfg.Cluster.Refresh(ctx) != nil { // A new leader may not have listed the hosts yet.
		return
	}
	w.pruneOn(ctx, onMost, notesFrom(0), func(v *catalog.View) func(piece.Name) bool {
		return func(note piece.Name) bool {
			pack, written := packOf(note), time.UnixMicro(int64(note.Attempt&^Reserved))
			_, exists := storage.GenerationByID(v, pack)
			return (!exists || v.Age(written, clock.Now()) >= w.cfg.GCGrace) && !storage.NeedsSwapsOf(v, pack)
		}
	})
}
