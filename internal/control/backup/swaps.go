package backup

// This file backs up the one kind of command that cannot wait for the next backup: see storage.Swap. The swaps of one pack make a
// note, which is sealed like an index, and stored whole on so many hosts that any 20 may be lost. Notes are not repaired, and expire with the grace.

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/hedge"
	"granary/internal/piece"
)

const (
	// noteBits are set in the generation number of each note, which is otherwise that of its pack.
	noteBits = Reserved | Reserved>>1
	// noteFormat is a note's first byte. It differs from an index's, so that neither opens as the other.
	noteFormat = 2
	// noteGrace is how long the slower hosts get, once enough have taken a note.
	noteGrace = 100 * time.Millisecond
)

// noteName has the time in place of an attempt, so that pruning need not read the note.
func noteName(pack uint64, written time.Time) piece.Name {
	return piece.Name{Gen: noteBits | pack, Attempt: Reserved | uint64(written.Unix())}
}

func packOf(note piece.Name) uint64 { return note.Gen &^ noteBits }

// notesFrom is the range of the notes of this pack and of all later ones.
func notesFrom(pack uint64) piece.Range {
	return piece.Range{FromGen: noteBits | pack, ToGen: math.MaxUint64}
}

// NoteSwaps must succeed before a command is proposed. It refuses one that swaps staged bundles if too few hosts take its
// note. The bundles are then placed plain.
func (w *Writer) NoteSwaps(ctx context.Context, command any) error {
	record, isPack := command.(interface {
		StagedSwaps(*catalog.View) []storage.Swap
	})
	if !isPack {
		return nil
	}
	var swaps []storage.Swap
	if err := w.read(func(v *catalog.View) error { swaps = record.StagedSwaps(v); return nil }); err != nil || len(swaps) == 0 {
		return err
	}
	if err := w.cfg.Cluster.Refresh(ctx); err != nil {
		return err
	}
	name, sealed := noteName(swaps[0].Pack.Gen, clock.Now()), seal(w.cfg.Keys, noteFormat, swaps)
	all, up := w.hosts()
	needed := max(min(mostLiars+1, len(all)), 1)
	rand.Shuffle(len(up), func(i, j int) { up[i], up[j] = up[j], up[i] })
	ctx, cutoff := hedge.WithCutoff(ctx, hedge.FixedGrace(noteGrace))
	defer cutoff.Stop()
	took := successes(onEach(ctx, up[:min(len(up), storage.Shards)], func(ctx context.Context, host storage.Node) error {
		err := w.put(ctx, host, name, sealed)
		if err == nil {
			cutoff.Count(needed)
		}
		return err
	}))
	if took < needed {
		return catalog.Refuse(storage.NotDurable, "only %d hosts took the note of a pack, and it needs %d", took, needed)
	}
	return nil
}

// mayPruneNote reports whether a note on this host is this catalog's, has outlived the grace, and is not needed.
func (w *Writer) mayPruneNote(v *catalog.View, host storage.Node, note piece.Name) bool {
	written := time.Unix(int64(note.Attempt&^Reserved), 0)
	return packOf(note) > host.Unexplained && v.Age(written, clock.Now()) >= w.cfg.GCGrace && !storage.NeedsSwapsOf(v, packOf(note))
}
