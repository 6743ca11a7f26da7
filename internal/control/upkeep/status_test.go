package upkeep

import (
	"net/http"
	"testing"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/must"
)

func TestStatusKnowsOfAKillAtOnce(t *testing.T) {
	r := newRig(t, 30, 29) // nothing listens for the last
	r.place(inOrder)
	for _, n := range r.live.nodes {
		n.probed = true // and found up, a moment ago
	}
	must.Do(r.lookAround(r.ctx, time.Minute))
	must.Get(r.recount(r.ctx))
	if st := must.Get(r.describe()); st.Bundles.Degraded != 1 {
		t.Fatalf("the status has %+v", st.Bundles)
	}
}

func TestStatusOutlivesAHostThatAnswersWithNoise(t *testing.T) {
	r := newRig(t, 1, 0)
	noisy := r.control.Serve(t, "node-4", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "\xff\xfe", http.StatusBadGateway)
	}))
	host := must.Get(remote.Do(r.ctx, r.Cluster, storage.AddNodes{Nodes: []storage.Node{{Name: noisy.Name, Role: storage.Host, URL: noisy.URL}}}))[0]
	r.probe(r.ctx, host, time.Minute)

	k := &Service{}
	k.current.Store(r.leader)
	handle(k, r.control.Mux, leaderapi.StatusMethod, (*leader).status)
	st, err := leaderapi.StatusMethod.Call(r.ctx, r.Cluster.RPC, r.Cluster.Leader(), struct{}{})
	if err != nil || st.Nodes[3].Error == "" {
		t.Fatalf("got %+v, %v", st.Nodes, err)
	}
}

func TestRepairYieldsToUsersUnlessABundleIsNearLoss(t *testing.T) {
	r := newRig(t, 40, 0)
	r.noteBusy()
	idle, busy := r.limits(r.busyAt.Add(busyFor)), r.limits(r.busyAt)
	if busy.rate != idle.rate*2/3 || busy.memory[leaderapi.Repair] != idle.memory[leaderapi.Repair]*2/3 || busy.memory[leaderapi.Place] != idle.memory[leaderapi.Place] {
		t.Errorf("beside users the limits are %+v, and without them %+v", busy, idle)
	}
	r.queue.offer(&task{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: 1}, rank: urgentRank})
	if urgent := r.limits(r.busyAt); urgent.rate != idle.rate || urgent.memory != idle.memory {
		t.Errorf("an urgent repair has the limits %+v", urgent)
	}
}

func TestNewLeaderNeitherSkipsNorRepeatsCleanup(t *testing.T) {
	r := newRig(t, 0, 0)
	passesAfterElection := func(every time.Duration) uint64 {
		cfg := r.Config
		cfg.GCEvery = every
		s := newLeader(r.ctx, cfg)
		must.Do(s.refresh())
		must.Do(s.cleanIfDue())
		return must.Get(s.meta()).CleanupPass
	}
	must.Get(remote.Do(r.ctx, r.Cluster, files.Sweep{})) // its leader died part-way
	if n := passesAfterElection(time.Hour); n != 2 {
		t.Fatalf("%d passes began, so the unfinished one was not made up for", n)
	}
	if n := passesAfterElection(time.Hour); n != 2 {
		t.Fatalf("%d passes began, so an election started one early", n)
	}
	if n := passesAfterElection(-time.Hour); n != 3 {
		t.Fatalf("%d passes began, so an election put off one that was due", n)
	}
}
