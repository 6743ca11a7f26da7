package recovery_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

var _ recovery.Preparing = files.PrepareFiles{}

// on is a command that is prepared with a bundle, and then rests on it.
type on xet.Hash

func (c on) WillRestOn(*catalog.View) []xet.Hash { return []xet.Hash{xet.Hash(c)} }
func (c on) RestsOn(*catalog.View) []xet.Hash    { return []xet.Hash{xet.Hash(c)} }

func TestACommitTakesOnlyTheSuccessOfAnEarlyRoundSinceTheLastGap(t *testing.T) {
	r := upkeeptest.NewRigAt(t, catalog.Latest, 30, 30)
	shards := r.Place(func(i int) catalog.NodeID { return catalog.NodeID(4 + i) })
	generation := func() (g storage.Generation) {
		must.Do(r.Tenure.Read(func(v *catalog.View) { g, _ = storage.GenerationByID(v, shards[0].Gen) }))
		return g
	}
	cmd, up, down := on(generation().Ref.Hash), r.Picture(), *r.Picture()
	down.Nodes = slices.Clone(down.Nodes)
	for _, at := range shards {
		down.Node(at.Node).Up = false
	}
	var picture atomic.Pointer[fleet.Picture]
	c := recovery.NewConfirmer(r.Tenure, picture.Load, r.Disks, r.Marker, r.Inventory)
	want := func(want error, when string) {
		t.Helper()
		if err := c.Confirm(r.Ctx, cmd); !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", when, err, want)
		}
	}

	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1}))
	must.Do(r.Stores[shards[7].Node].Delete(piece.NameAt(shards[7])))
	picture.Store(up)
	c.AskEarly(cmd)
	want(nil, "with the hosts up")
	if !generation().Shards[7].Missing {
		t.Fatal("the commit did not wait until the deleted shard was marked")
	}
	picture.Store(&down)
	want(nil, "once the early round has its answers")

	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 2}))
	want(recovery.ErrUnconfirmed, "after another gap")
	c.AskEarly(cmd)
	want(recovery.ErrUnconfirmed, "after an early round that failed")
}
