package repair_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// hearAndList has every node give a listing, after which the last few hosts fall silent.
func hearAndList(r *upkeeptest.Rig, silent int) {
	r.Hear(0)
	for _, n := range r.Picture().Nodes {
		r.Health.NoteListing(n.ID, true)
	}
	r.Hear(silent)
}

// listStager gives the first stager a new folder with these pieces, and an inventory.
func listStager(t *testing.T, r *upkeeptest.Rig, pieces ...storage.Location) {
	r.Dirs[1] = t.TempDir()
	r.Restart(1)
	r.Intercept(t, 1, func(http.ResponseWriter, *http.Request) bool { return false })
	for _, at := range pieces {
		r.Put(at, 9)
	}
	must.Do(must.Get(r.Inventory.Take(r.Ctx, storage.Stager, []storage.Node{r.Picture().Node(1).Node})).Failed[1])
	must.Do(r.Health.Refresh())
}

// drained starts to drain a node, and returns its status after a fresh census.
func drained(r *upkeeptest.Rig, id catalog.NodeID) leaderapi.NodeStatus {
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: r.Picture().Node(id).Name, Draining: true}))
	must.Do(r.Health.Refresh())
	r.Surveyor = repair.NewSurveyor(r.Tenure, r.Picture, r.Index, r.Dispatcher, r.Marker) // the last one may be resting
	must.Get(r.Surveyor.Recount(r.Ctx))
	return must.Get(r.Reporter.Describe()).Nodes[id-1]
}

// loseCommands leaves a gap, after which no backup is found, and all nodes but the last few hosts are verified and searched.
func loseCommands(r *upkeeptest.Rig, lossy bool, silent int) (gap storage.Gap) {
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.LeaveGap{Era: 1, Lossy: lossy}))
	r.Control.View(func(v *catalog.View) { gap = storage.LastGap(v) })
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.AdoptBackups{Gap: gap.To}))
	must.Do(r.Health.Refresh())
	searched, verified := storage.NodesSearched{Gap: gap.To}, storage.NodesVerified{NodeStarts: map[catalog.NodeID]uint32{}}
	nodes := r.Picture().Roster.Members
	for _, n := range nodes[:len(nodes)-silent] {
		searched.IDs, verified.NodeStarts[n.ID] = append(searched.IDs, n.ID), n.Starts
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, searched))
	must.Get(remote.Do(r.Ctx, r.Cluster, verified))
	must.Do(r.Health.Refresh())
	hearAndList(r, silent)
	return gap
}

func TestASilentUnsearchedHostIsNotEmptyWhileADeletedFileMayBeOnIt(t *testing.T) {
	for silent, want := range map[int]int64{storage.ShardsNeeded: 1, storage.ShardsNeeded - 1: 0} {
		r := upkeeptest.NewRig(t, storage.Shards, 0)
		upload := storage.RecordUpload{Ref: bundle.Ref{Hash: xet.Hash{1}, BodyLen: 100, TableLen: 48}}
		upload.Ref.Gen = must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: upload.Ref.Hash})).Gen
		var freed storage.RecordListing // lost commands placed the bundle
		for id := catalog.NodeID(1); id <= storage.Copies; id++ {
			upload.Receipts = append(upload.Receipts, storage.Receipt{Node: id, BootID: 1, Index: storage.CopyIndex})
			freed.Absent = append(freed.Absent, storage.Location{Node: id, Gen: upload.Ref.Gen, Attempt: upload.Ref.Gen, Index: storage.CopyIndex})
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, upload))
		loseCommands(r, false, silent)
		must.Get(remote.Do(r.Ctx, r.Cluster, freed))
		if n := drained(r, upkeeptest.InOrder(storage.Shards-1)); n.PiecesLeft != want || n.PiecesStuck != want {
			t.Errorf("with %d silent hosts, %d pieces are left and %d stuck, want %d", silent, n.PiecesLeft, n.PiecesStuck, want)
		}
	}
}

func TestAShardThatWasMarkedBecauseItsHostWasDownIsNotTakenForGone(t *testing.T) {
	r := upkeeptest.NewRig(t, storage.Shards, 1)
	shard := r.Place(upkeeptest.InOrder)[0]
	hearAndList(r, storage.Shards-storage.ShardsNeeded)
	host := r.Picture().Node(shard.Node).Node
	r.Health.Observe(host, rpc.Health{}, context.DeadlineExceeded, time.Now(), time.Now().Add(fleet.HostPatience))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordListing{Absent: []storage.Location{shard}})) // a top-up leaves the same mark
	if left := drained(r, host.ID).PiecesLeft; left != 1 {
		t.Errorf("while the host is down, %d pieces are left", left)
	}
	r.Hear(storage.Shards - storage.ShardsNeeded)
	if left := drained(r, host.ID).PiecesLeft; left != 1 {
		t.Errorf("once the host is back, %d pieces are left", left)
	}
	r.Health.NoteListing(host.ID, true)
	if left := drained(r, host.ID).PiecesLeft; left != 0 {
		t.Errorf("once its listing has lacked the shard, %d pieces are left", left)
	}
}

func TestWhatLostCommandsWroteHoldsUpADrainUntilItIsGivenUp(t *testing.T) {
	for silent, mayHideBackup := range map[int]bool{storage.ShardsNeeded: true, storage.ShardsNeeded - 1: false} {
		r := upkeeptest.NewRig(t, storage.Shards, 0)
		gap, silentHost := loseCommands(r, true, silent), upkeeptest.InOrder(storage.Shards-1)
		if n := drained(r, 1); n.PiecesLeft != -1 {
			t.Errorf("before this leader has listed the stager, it has %d pieces left", n.PiecesLeft)
		}
		staged := storage.Location{Node: 1, Gen: gap.From, Attempt: gap.From, Index: storage.CopyIndex}
		listStager(t, r, staged)
		if n := drained(r, 1); n.PiecesLeft != 1 || n.PiecesStuck != 1 || !n.AwaitsGiveUp {
			t.Errorf("the stager is %+v", n)
		}
		if n := drained(r, silentHost); (n.PiecesLeft != 0) != mayHideBackup || n.AwaitsGiveUp != mayHideBackup {
			t.Errorf("one of %d silent hosts is %+v", silent, n)
		}
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.GiveUpLostCommands{Through: gap.To}))
		listStager(t, r, staged)
		if stager, host := drained(r, 1).PiecesLeft, drained(r, silentHost).PiecesLeft; stager != 0 || host != 0 {
			t.Errorf("after giving up, the stager has %d pieces left and the host %d", stager, host)
		}
	}
}

func TestADrainWaitsForAReplacedBundleOfABackupUntilItIsRebuiltFromTheNewUpload(t *testing.T) {
	r := upkeeptest.NewRig(t, 40, 40)
	frame := []byte("the only chunk")
	table := bundle.Table(nil).Append(xet.ChunkHash(frame), frame, frame)
	hosts := r.Picture().Roster.WithRole(storage.Host)
	sealOn := func(hosts []remote.Member) storage.Generation {
		return r.SealOn(remote.NewRoster(hosts, 0), table.Ref(0, xet.ChunkHash(frame)), append(frame, table...))
	}
	old, refusing := sealOn(hosts[:storage.Shards]), hosts[0].ID
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.BeginBackup{KeepFor: time.Hour}))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: shardio.Locations(old)}))
	sealOn(hosts[1:])
	r.Hear(0)
	if n := drained(r, refusing); n.PiecesLeft != 1 {
		t.Errorf("a host that refuses the old shard has %d pieces left", n.PiecesLeft)
	}
	must.Do(r.Rescuer.RescueNow(r.Ctx))
	if shards := r.Counting(old.Ref.Gen); shards < storage.ShardsNeeded {
		t.Errorf("after a rescue, the old generation has %d shards", shards)
	}
	if n := drained(r, refusing); n.PiecesLeft != 0 {
		t.Errorf("after a rescue, the host has %d pieces left", n.PiecesLeft)
	}
}
