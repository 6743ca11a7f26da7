package tenure

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

const (
	// SnapshotGens is the most generations that are read from one snapshot of the catalog.
	SnapshotGens = 1 << 14
	// StepItems is the most pieces or attempts that go into one command, or into one call to delete.
	StepItems = 512
	// FewItems is how many pieces or files ReadInTurn looks up without waiting for a spare core.
	FewItems = 16
)

// SpareCores is how many cores background work may keep busy.
func SpareCores() int { return max(runtime.GOMAXPROCS(0)/2, 1) }

// Read is View for a function that cannot fail.
func (t *Tenure) Read(f func(*catalog.View)) error {
	return t.View(func(v *catalog.View) error { f(v); return nil })
}

// ReadInTurn is Read for work that hundreds of goroutines may have at once. Unless f looks up only a few items, it first
// waits for a spare core. If all such reads ran at once, Raft's own goroutines would wait behind them for so long that
// this node lost the lead, and the next leader would start the same work.
func (t *Tenure) ReadInTurn(ctx context.Context, items int, f func(*catalog.View)) error {
	if items > FewItems {
		if err := t.Stores.Cores.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.Stores.Cores.Release(1)
	}
	return t.Read(f)
}

// Meta returns the totals and counters of the local catalog.
func (t *Tenure) Meta() (m catalog.Meta, err error) {
	err = t.Read(func(v *catalog.View) { m = *v.Meta() })
	return m, err
}

// Confirm fails unless the local catalog has every command that anybody has seen so far. The catalog of a leader that
// has been deposed, and does not know it yet, may not. It does not wait for commands that are still being applied.
func (t *Tenure) Confirm(ctx context.Context) error {
	latest, err := t.Cluster.Versions(ctx)
	if err != nil {
		return err
	}
	if m, err := t.Meta(); err != nil || m.LastCommand < latest.LastCommand {
		return remote.ErrNotLeader
	}
	return nil
}

// Walk calls visit, which must not block, for up to limit generations, starting at the given number. It returns the
// number at which to go on, or 0 if there are no more.
func (t *Tenure) Walk(from uint64, limit int, visit func(*catalog.View, *storage.Generation)) (next uint64, err error) {
	err = t.Read(func(v *catalog.View) {
		for g := range storage.Generations(v, from) {
			limit--
			if limit < 0 {
				next = g.Ref.Gen
				return
			}
			visit(v, &g)
		}
	})
	return next, err
}

// ReadGenerations calls visit, which must not block, for each of the given generations that still exists.
func (t *Tenure) ReadGenerations(ctx context.Context, gens []uint64, visit func(*catalog.View, *storage.Generation)) error {
	for batch := range slices.Chunk(gens, SnapshotGens) {
		if err := cmp.Or(ctx.Err(), t.ReadInTurn(ctx, len(batch), func(v *catalog.View) {
			for _, gen := range batch {
				if g, ok := storage.GenerationByID(v, gen); ok {
					visit(v, &g)
				}
			}
		})); err != nil {
			return err
		}
	}
	return nil
}
