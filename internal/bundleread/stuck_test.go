package bundleread

import (
	"context"
	"errors"
	"testing"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/dev/sim"
	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestAReadOfSilentCopiesEndsOnceTheBundleIsPlaced(t *testing.T) {
	r := newRig(t, storage.Shards)
	stored, staged := make([]byte, r.ref.Len()), r.generation()
	must.Do(r.Stored(r.ctx, r.ref, stored))
	opened := must.Get(remote.Do(r.ctx, r.cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{r.ref.Gen}}))[0]
	placed := must.Get(r.fleet.Place(r.ctx, staged, opened.Attempt, stored, nil))
	must.Get(remote.Do(r.ctx, r.cluster, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: opened.Attempt, Gen: r.ref.Gen, Receipts: placed.Receipts}}}))
	for _, p := range staged.Copies {
		must.Do(r.holders[p.Node].Set(sim.Change{Stall: new(1.0)}))
	}
	if err := r.fromCopies(r.ctx, staged, tableTarget(r.ref, stored[r.ref.BodyLen:]), stallAlone); !errors.Is(err, context.Canceled) {
		t.Error("the read ended with:", err)
	}
}

// hungCopy ends the request during a read, which itself ends only with the test.
type hungCopy struct {
	ownCopy
	endRequest func()
	test       context.Context
}

func (c hungCopy) ReadAt([]byte, int64) (int, error) {
	c.endRequest()
	<-c.test.Done()
	return 0, c.test.Err()
}

func TestAHungReadOfAnOwnCopyEndsWithItsRequest(t *testing.T) {
	r := newRig(t, 0)
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	src := r.Source(ctx, r.ref)
	defer src.Close()
	src.gathered.own = map[xet.Hash]ownCopy{r.ref.Hash: hungCopy{endRequest: cancel, test: r.ctx}}
	if _, err := src.Frames(r.ref.Hash, 0, 1); !errors.Is(err, context.Canceled) || r.ctx.Err() != nil {
		t.Errorf("the read gave %v, and the test's time %v", err, r.ctx.Err())
	}
}
