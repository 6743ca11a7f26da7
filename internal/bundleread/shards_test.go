package bundleread

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/dev/sim"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// placeWrongly moves the bundle to the hosts as the first release did after a flip at off,
// which the shards below index wrong have. Only the first few shards are kept.
func (r *rig) placeWrongly(off, wrong, kept int) {
	g, stored := r.generation(), make([]byte, r.ref.Len())
	must.Do(r.Stored(r.ctx, r.ref, stored))
	shards, flipped := erasuretest.Shards(g.Ref, g.Key, stored), erasuretest.Flipped(g.Ref, g.Key, stored, off)
	copy(shards[:], flipped[:wrong])
	attempt := must.Get(remote.Do(r.ctx, r.cluster, storage.OpenAttempts{Owner: 1, Gens: []uint64{r.ref.Gen}}))[0].Attempt
	outcome := storage.Outcome{Attempt: attempt, Gen: r.ref.Gen}
	for i, shard := range shards {
		at := storage.Location{Node: catalog.NodeID(storage.Copies + 1 + i), Gen: r.ref.Gen, Attempt: attempt, Index: uint8(i)}
		disk := r.holders[at.Node].store
		receipt := must.Get(disk.Put(piece.Put{Name: nameOf(at), Len: int64(len(shard))}, bytes.NewReader(shard)))
		outcome.Receipts = append(outcome.Receipts, storage.Receipt{Node: at.Node, BootID: receipt.Boot, Index: at.Index})
		if i >= kept {
			must.Do(disk.Delete(nameOf(at)))
		}
	}
	staged := r.copies()
	must.Get(remote.Do(r.ctx, r.cluster, storage.RecordPieces{Outcomes: []storage.Outcome{outcome}}))
	for _, at := range staged {
		must.Do(r.holders[at.Node].store.Delete(nameOf(at)))
	}
	r.Drop()
}

func TestReadGetsRoundWronglySealedShards(t *testing.T) {
	for _, inTable := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			r, off := newRig(t, storage.Shards), 700_000
			if inTable {
				off = len(r.body) + 100
			}
			r.placeWrongly(off, 28, 30)
			r.readRanges()
			must.Do(r.read(700_000, 1))
			must.Do(r.read(700_001, 1)) // right, but in a frame that is not
			for told := false; !told; time.Sleep(time.Millisecond) {
				must.Do(r.ctx.Err())
				_, told = r.suspects.Load(r.copies()[15])
			}
		})
	}
}

func TestWrongBytesAreRefusedAndTheRestIsServed(t *testing.T) {
	r := newRig(t, storage.Shards)
	r.placeWrongly(700_000, 30, 30)
	for _, span := range [][2]int{{0, len(r.body)}, {700_000, 1}, {699_999, 1}, {700_001, 1}} {
		if err := r.read(span[0], span[1]); !errors.Is(err, ErrUnreadable) || !errors.Is(err, shardio.ErrWrongBytes) {
			t.Fatalf("%d bytes at %d gave %v", span[1], span[0], err)
		}
	}
	must.Do(r.read(0, 500_000))
	must.Do(r.read(900_000, 500_000))
}

func TestALongReadTakesWholeStripesOnlyWhereItWantsThem(t *testing.T) {
	const stripe = erasure.StripeLen
	ref := bundle.Ref{BodyLen: 9*stripe + 7}
	for wanted, want := range map[[2]int64][2]int64{
		{5, stripe + 5}:      {5, stripe + 5},
		{stripe, 5 * stripe}: {stripe, 5 * stripe},
		{5, 4*stripe + 5}:    {stripe, 4 * stripe},
		{5, 9*stripe + 7}:    {stripe, 9*stripe + 7},
	} {
		from, to := newTarget(&target{ref: ref}, wanted[0], nil, make([]byte, wanted[1]-wanted[0]), nil).middle()
		if [2]int64{from, to} != want {
			t.Errorf("the middle of %v is %d to %d, and not %v", wanted, from, to, want)
		}
	}
}

func TestTooFewShardsAreNotCalledWrong(t *testing.T) {
	r := newRig(t, storage.Shards)
	r.placeWrongly(700_000, 30, storage.ShardsNeeded-1)
	if err := r.read(700_000, 1); !errors.Is(err, ErrUnreadable) || errors.Is(err, shardio.ErrWrongBytes) {
		t.Fatalf("got %v", err)
	}
}

func TestAFailedReadReportsHostsThatRefuse(t *testing.T) {
	r := newRig(t, storage.Shards)
	r.placeWrongly(0, 0, storage.Shards)
	shards := shardio.Locations(r.generation())
	for _, at := range shards[:storage.Shards-storage.ShardsNeeded+1] {
		must.Do(r.holders[at.Node].Set(sim.Change{Error: new(1.0)}))
	}
	if err := r.read(0, len(r.body)); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("the read gave %v", err)
	}
	for _, told := r.suspects.Load(shards[0]); !told; _, told = r.suspects.Load(shards[0]) {
		if clock.Sleep(r.ctx, time.Millisecond) != nil {
			t.Fatal("the leader was not told")
		}
	}
}

func TestAFailedReadForACheckAsksForNoOtherCheck(t *testing.T) {
	r := newRig(t, storage.Shards)
	r.placeWrongly(0, 0, storage.Shards)
	shards := shardio.Locations(r.generation())
	for _, at := range shards[:storage.Shards-storage.ShardsNeeded+1] {
		must.Do(r.holders[at.Node].Set(sim.Change{Error: new(1.0)}))
	}
	if err := r.Stored(ForCheck(r.ctx), r.ref, make([]byte, r.ref.Len())); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("the read gave %v", err)
	}
	for range cap(r.telling) { // this waits for the reports that are under way
		r.telling <- struct{}{}
	}
	if _, told := r.suspects.Load(shards[0]); told {
		t.Fatal("the leader was asked for a check")
	}
}
