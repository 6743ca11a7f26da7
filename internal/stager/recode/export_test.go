package recode

import (
	"context"
	"sync"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/upload"
)

// MakePlain makes a new base at once.
func (r *Receiver) MakePlain(ctx context.Context, flow upload.Flow, patched bundle.Ref) error {
	return r.bases.makePlain(ctx, flow, patched)
}

// EndChains does at once what waits for a calm.
func (r *Receiver) EndChains(ctx context.Context) {
	r.steps.ended = time.Time{}
	r.holdings.endChains(ctx, r.holdings.takeLinks())
}

// HasLastLink reports whether a chain is waiting to be ended.
func (r *Receiver) HasLastLink() bool { return len(r.holdings.unended) > 0 }

// BeforeNextPack has do called when the next pack is about to be staged.
func (r *Receiver) BeforeNextPack(do func()) {
	r.batches.packer = interrupted{r.batches.packer, sync.OnceFunc(do)}
}

type interrupted struct {
	recorder
	before func()
}

func (i interrupted) record(ctx context.Context, flow upload.Flow, patches []Patch, opened opening) ([]bundle.Ref, error) {
	i.before()
	return i.recorder.record(ctx, flow, patches, opened)
}

// WantedBases is how many bundles are waiting to be made plain.
func (r *Receiver) WantedBases() int {
	r.bases.mu.Lock()
	defer r.bases.mu.Unlock()
	return len(r.bases.queue)
}

// HoldCores lets no span begin until release is called. bundles counts those that have come meanwhile.
func (r *Receiver) HoldCores() (bundles func() int, release func()) {
	r.turns.TryAcquire(0, 2*allTurns)
	return func() (n int) {
		r.batches.mu.Lock()
		defer r.batches.mu.Unlock()
		for _, f := range r.batches.flows {
			n += f.coding
		}
		return n
	}, func() { r.turns.Release(0, 2*allTurns) }
}
