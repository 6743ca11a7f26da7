package shardio

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/dev/sim"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/must"
	"granary/internal/piece"
)

func TestReceiptCountsOnlyOnceItsShardIsReadBack(t *testing.T) {
	r := newRig(t, 39)
	for id := range catalog.NodeID(3) {
		r.hosts[id+1].Set(sim.Change{DropWrites: new(1.0)})
		r.hosts[id+4].Set(sim.Change{Corrupt: new(1.0)})

		// These take shards and never answer a read, which must hold nothing up.
		mux := http.NewServeMux()
		r.hosts[id+7].store.Register(mux)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if req.Method == http.MethodGet {
				<-req.Context().Done()
				return
			}
			mux.ServeHTTP(w, req)
		}))
		t.Cleanup(server.Close)
		r.members[id+6].URL = server.URL
	}
	g, stored := r.newBundle(testBody)
	p := must.Get(r.Place(r.ctx, g, r.lastID, stored, nil))
	if g = r.record(g, p); slices.ContainsFunc(g.Shards, func(p storage.Piece) bool { return p.Node <= 9 }) {
		t.Fatalf("a bad host has a shard: %v", g.Shards)
	}
	if slices.ContainsFunc(p.Unkept, func(at storage.Location) bool { return at.Node > 6 }) {
		t.Fatalf("a host is blamed wrongly: %v", p.Unkept)
	}
}

func TestHostThatKeepsNothingIsNamedAndNotAskedAgain(t *testing.T) {
	r := newRig(t, 30)
	r.hosts[7].Set(sim.Change{DropWrites: new(1.0)})
	g, stored := r.newBundle(100)
	p, err := r.Place(r.ctx, g, r.lastID, stored, nil)
	if !errors.Is(err, ErrTooFewHosts) || len(p.Receipts) != 29 || len(p.Unkept) != 1 || p.Unkept[0].Node != 7 {
		t.Fatalf("%d receipts, %v not kept, and %v", len(p.Receipts), p.Unkept, err)
	}
}

func TestOnlyBackupsAreSealedWithTheGenerationsKey(t *testing.T) {
	r := newRig(t, 30)
	for lastID, generationKeyed := range map[uint64]bool{piece.Reserved: true, 0: false} {
		r.lastID = lastID
		g, stored := r.placeNew(5000)
		if bytes.Equal(must.Get(os.ReadFile(r.path(g, 17))), erasuretest.Shards(g.Ref, g.Key, stored)[17]) != generationKeyed {
			t.Errorf("the shard of generation %#x has the other format", g.Ref.Gen)
		}
	}
}

func (r *rig) path(g storage.Generation, index int) string {
	f := must.Get(r.hostOf(g, index).store.Open(shardName(g, index)))
	defer f.Close()
	return f.Name()
}

func TestSalvageFindsTenRightShards(t *testing.T) {
	const flipped = 3<<16 + 5 // in data shard 3
	for name, c := range map[string]struct {
		wrong func(i int) bool
		want  error
	}{
		"one data shard":        {func(i int) bool { return i == 3 }, nil},
		"all parity":            {func(i int) bool { return i >= 10 }, nil},
		"all but one parity":    {func(i int) bool { return i != 22 }, nil},
		"the first nineteen":    {func(i int) bool { return i < 19 }, nil},
		"all that the flip hit": {func(int) bool { return true }, ErrWrongBytes},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 30)
			g, stored := r.placeNew(testBody)
			for i, shard := range erasuretest.Flipped(g.Ref, g.Key, stored, flipped) {
				if c.wrong(i) {
					must.Do(os.WriteFile(r.path(g, i), shard, 0o600))
				}
			}
			if c.want == nil && name != "all parity" {
				faults["stalled"](r.hostOf(g, erasure.Shards-1))
			}
			dst := make([]byte, 1000)
			err := r.Salvage(r.ctx, g, flipped-500, dst, func() error {
				if !bytes.HasPrefix(stored[flipped-500:], dst) {
					return bundle.ErrCorrupt
				}
				return nil
			})
			if !errors.Is(err, c.want) || err == nil && !bytes.HasPrefix(stored[flipped-500:], dst) {
				t.Fatalf("got %v", err)
			}
		})
	}
}
