package upkeep

import (
	"context"
	"testing"
	"time"

	"granary/internal/control/leaderapi"
	"granary/internal/must"
	"granary/internal/rpc"
)

// elect gives the rig a new leader, which has only the catalog to go by.
func (r *rig) elect() {
	r.leader = newLeader(r.ctx, r.Config)
	must.Do(r.refresh())
}

// hear ends a probe of every node. The last few hosts time out.
func (r *rig) hear(silent int) {
	for id, n := range r.live.nodes {
		now := time.Now()
		if int(id) > len(r.live.nodes)-silent {
			r.live.observe(id, rpc.Health{}, context.DeadlineExceeded, n.Starts, now, now.Add(hostPatience))
		} else {
			r.live.observe(id, rpc.Health{Boot: n.BootID, Capacity: 1 << 30}, nil, n.Starts, now, now.Add(time.Hour))
		}
	}
	must.Do(r.refresh())
}

func TestStatusCallsNoNodeUpThatHasNotAnswered(t *testing.T) {
	r := newRig(t, 30, 0)
	r.place(inOrder)
	expect := func(when string, lastHost leaderapi.NodeState, pending leaderapi.Pending) {
		t.Helper()
		st := must.Get(r.describe())
		if got := st.Nodes[32].State; got != lastHost {
			t.Errorf("%s the host is %s, want %s", when, got, lastHost)
		}
		if st.Pending != pending {
			t.Errorf("%s %+v is pending, want %+v", when, st.Pending, pending)
		}
	}
	expect("before any probe", leaderapi.Unknown, leaderapi.Pending{Census: true, Hosts: 30, Stagers: 3})
	r.hear(0)
	must.Get(r.recount(r.ctx))
	expect("after its answer", leaderapi.Up, leaderapi.Pending{})
	r.live.nodes[33].probeAt = time.Now().Add(-3 * time.Second)
	expect("while its probe hangs", leaderapi.Unknown, leaderapi.Pending{Hosts: 1})
	r.hear(1)
	expect("before the next census", leaderapi.Down, leaderapi.Pending{Hosts: 1})
	must.Get(r.recount(r.ctx))
	expect("after it", leaderapi.Down, leaderapi.Pending{})
}

func TestNewLeaderTakesOverAHostsSilence(t *testing.T) {
	r := newRig(t, 30, 0)
	for leader := range 2 { // each watches for 40 minutes, of a delay of 60
		r.elect()
		r.hear(1)
		n := r.live.nodes[33]
		n.heard, n.excused = n.heard.Add(-40*time.Minute), n.excused.Add(-40*time.Minute)
		for range 3 { // a stalled leader rightly does nothing
			must.Do(r.refresh())
			must.Do(r.recordNodes())
		}
		if lost := r.picture.Load().node(33).Lost; lost != (leader == 1) {
			t.Fatalf("under leader %d, lost is %v", leader, lost)
		}
	}
}

func TestRepairDoesNotYieldWithHalfTheMarginGone(t *testing.T) {
	r := newRig(t, 40, 0)
	idle := r.limits(r.busyAt.Add(busyFor)).rate
	for shards := 29; shards >= 10; shards-- {
		r.queue.replace(leaderapi.Repair, []*task{{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: 1}, rank: shards - 10}})
		if full := r.limits(r.busyAt).rate == idle; full != (shards <= 20) {
			t.Errorf("with %d shards left, having the whole budget is %v", shards, full)
		}
	}
}
