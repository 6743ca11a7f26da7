package dispatch_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestLeaderTopsUpWhatAPushLacksAndRemembersTheRest(t *testing.T) {
	r := upkeeptest.NewRig(t, 36, 1)
	// on places a bundle on host 4, and on the 29 that follow another.
	on := func(after catalog.NodeID) uint64 {
		return r.Place(func(i int) catalog.NodeID {
			if i == 0 {
				return 4
			}
			return after + catalog.NodeID(i)
		})[0].Gen
	}
	lose := func(from, to catalog.NodeID) {
		for id := from; id <= to; id++ {
			must.Get(remote.Do(r.Ctx, r.Cluster, storage.NodesLost{IDs: []catalog.NodeID{id}}))
		}
		must.Do(r.Health.Refresh())
	}
	weak, whole, cold := on(4), on(6), on(6)
	early := r.TopUps.RepairPushed
	r.Hear(0)
	lose(5, 5)
	got := must.Get(r.TopUps.Serve(r.Ctx, leaderapi.TopUp{User: 1, Gens: []uint64{weak, whole}}))
	must.Do(early())
	if !slices.Equal(got.Pending, []uint64{weak}) || got.Stuck != nil || r.Dispatcher.WaitingTopUps() != 1 || r.Dispatcher.Tasks() != 1 {
		t.Fatalf("the answer is %+v, and %d tasks wait", got, r.Dispatcher.Tasks())
	}

	lose(35, 35)
	must.Do(early())
	if !r.Dispatcher.HasRepair(whole) || r.Dispatcher.HasRepair(cold) {
		t.Error("only the pushed bundle should be queued before a census")
	}

	lose(6, 14) // which leaves fewer than 30 hosts
	if got := must.Get(r.TopUps.Serve(r.Ctx, leaderapi.TopUp{User: 1, Gens: []uint64{weak}, Wait: true})); len(got.Stuck) != 1 {
		t.Errorf("the answer is %+v", got)
	}
}
