package upkeep

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/must"
)

func (r *rig) lives() map[catalog.NodeID]uint32 {
	lives := map[catalog.NodeID]uint32{}
	for _, n := range r.picture.Load().nodes {
		lives[n.ID] = n.Starts
	}
	return lives
}

func TestWrongShardCountsAgainOnlyAfterAComparison(t *testing.T) {
	r := newRig(t, 30, 1)
	shard := r.place(inOrder)
	must.Do(r.recordFindings(r.ctx, leaderapi.Result{Wrong: shard}, r.lives()))
	must.Do(r.recordFindings(r.ctx, leaderapi.Result{Good: shard}, r.lives()))
	must.Get(remote.Do(r.ctx, r.Cluster, storage.RestorePieces{Pieces: shard, NodeStarts: r.lives()}))
	must.Get(r.inventory(r.ctx, storage.Host, []storage.Node{r.restart(shard[0].Node)}))
	if !slices.Equal(r.missing(), shard) || r.live.nodes[shard[0].Node].strikes > 0 {
		t.Fatalf("%v are missing, or the host is blamed", r.missing())
	}
	must.Do(r.recordFindings(r.ctx, leaderapi.Result{Good: shard, Right: shard}, r.lives()))
	if missing := r.missing(); len(missing) > 0 {
		t.Fatalf("%v are still missing", missing)
	}
}

// The host answers probes and lists every shard, so only reading shows anything.
func TestHostThatDropsShardsLaterIsFoundOut(t *testing.T) {
	r := newRig(t, 30, 1)
	var shards []storage.Location
	for range 10 {
		shards = append(shards, r.place(inOrder)...)
		must.Do(r.recordFindings(r.ctx, leaderapi.Result{Written: shards[len(shards)-1:]}, nil))
	}
	must.Do(r.spotCheck(time.Now()))
	if len(r.queue.waiting[leaderapi.Audit]) > 0 {
		t.Fatal("a shard was checked before its host could have dropped it")
	}
	read := r.check(t, func(at storage.Location) bool { return slices.Contains(shards[4:], at) })
	for deadline := time.Now().Add(time.Minute); len(r.missing()) < 6 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		must.Do(r.spotCheck(time.Now().Add(r.HostLostAfter)))
		must.Do(r.auditSuspects())
	}
	r.work.Wait()
	read()
	must.Do(r.refresh())
	if missing, state := r.missing(), r.picture.Load().node(shards[0].Node).state(); !slices.Equal(missing, shards[4:]) || state != leaderapi.Sick {
		t.Fatalf("%v are missing, and the host is %s", missing, state)
	}
}
