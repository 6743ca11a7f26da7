package repair_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

func TestLostBundleIsRescuedFromDisplacedShards(t *testing.T) {
	upkeeptest.AtEachVersion(t, func(t *testing.T, r *upkeeptest.Rig) {
		for _, c := range []struct {
			displaced, gone, wrong int
			rescued                bool
		}{{30, 0, 0, true}, {25, 20, 0, true}, {30, 19, 1, true}, {25, 21, 0, false}, {30, 20, 10, false}} {
			frame := []byte(rand.Text())
			table := bundle.Table(nil).Append(xet.ChunkHash(frame), frame, frame)
			stored := append(frame, table...)
			// A spare host could take a hedged send, and would then hold one shard more than the case says.
			thirty := remote.NewRoster(r.Picture().Roster.WithRole(storage.Host)[:storage.Shards], 0)
			g := r.SealOn(thirty, table.Ref(0, xet.ChunkHash(frame)), stored)
			r.Displace(g, c.displaced)
			for i, at := range shardio.Locations(g)[:c.gone+c.wrong] {
				must.Do(r.Stores[at.Node].Delete(piece.NameAt(at)))
				if i >= c.gone {
					shard := erasuretest.Flipped(g.Ref, g.Key, stored, 0)[i]
					must.Get(r.Stores[at.Node].Put(piece.Put{Name: piece.NameAt(at), Len: int64(len(shard))}, bytes.NewReader(shard)))
				}
			}
			must.Get(r.Fsck.Run(r.Ctx, leaderapi.FsckRequest{}))
			// The hosts that lost the shards must pass a check before the rescue may use them.
			if r.Picture().TargetHosts < storage.Shards {
				r.AdvanceTrials(storage.TrialOver)
				must.Get(r.Fsck.Run(r.Ctx, leaderapi.FsckRequest{}))
			}
			if got := r.Counting(g.Ref.Gen); got >= storage.ShardsNeeded != c.rescued {
				t.Fatalf("%+v: %d shards count", c, got)
			} else if !c.rescued {
				continue
			}
			// A late order deletes the displaced shards.
			for _, at := range shardio.Locations(g)[:c.displaced] {
				must.Do(r.Stores[at.Node].Delete(piece.NameAt(at)))
			}
			r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, g.Ref.Gen) })
			got := make([]byte, len(stored))
			if _, err := r.Disks.Shards().Read(r.Ctx, g, 0, got, nil); err != nil || !bytes.Equal(got, stored) {
				t.Fatalf("%+v: the new shards give other bytes (%v)", c, err)
			}
		}
	})
}

// lostBundle places a bundle on the first 30 hosts, and leaves only its first ten shards on the disks, as strays.
func lostBundle(r *upkeeptest.Rig) storage.Generation {
	frame := []byte(rand.Text())
	table := bundle.Table(nil).Append(xet.ChunkHash(frame), frame, frame)
	thirty := remote.NewRoster(r.Picture().Roster.WithRole(storage.Host)[:storage.Shards], 0)
	g := r.SealOn(thirty, table.Ref(0, xet.ChunkHash(frame)), append(frame, table...))
	r.Displace(g, storage.Shards)
	for _, at := range shardio.Locations(g)[storage.ShardsNeeded:] {
		must.Do(r.Stores[at.Node].Delete(piece.NameAt(at)))
	}
	return g
}

func TestRescueFindsTheGoodStrayInEachSlot(t *testing.T) {
	r := upkeeptest.NewRig(t, 40, 40)
	g := lostBundle(r)
	for range 3 {
		attempt := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{g.Ref.Gen}}))[0].Attempt
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{attempt}}))
		for _, at := range shardio.Locations(g)[:storage.ShardsNeeded] {
			at.Attempt = attempt
			r.Put(at, erasure.ShardLen(g.Ref))
		}
	}
	must.Get(r.Fsck.Run(r.Ctx, leaderapi.FsckRequest{}))
	if got := r.Counting(g.Ref.Gen); got < storage.ShardsNeeded {
		t.Fatalf("%d shards count", got)
	}
}

func TestRescueFindsTheRightStrayBesideAWrongOneInEachSlot(t *testing.T) {
	r := upkeeptest.NewRig(t, 40, 40)
	g := lostBundle(r)
	wrong := make([]byte, g.Ref.Len())
	_, _ = rand.Read(wrong)
	attempt := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{g.Ref.Gen}}))[0].Attempt
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.CloseAttempts{IDs: []uint64{attempt}}))
	for i, at := range shardio.Locations(g)[:storage.ShardsNeeded] {
		at.Attempt = attempt
		shard := erasuretest.Shards(g.Ref, g.Key, wrong)[i]
		must.Get(r.Stores[at.Node].Put(piece.Put{Name: piece.NameAt(at), Len: int64(len(shard))}, bytes.NewReader(shard)))
	}
	must.Get(r.Fsck.Run(r.Ctx, leaderapi.FsckRequest{}))
	if got := r.Counting(g.Ref.Gen); got < storage.ShardsNeeded {
		t.Fatalf("%d shards count", got)
	}
}
