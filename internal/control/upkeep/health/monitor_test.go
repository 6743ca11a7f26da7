package health_test

import (
	"testing"
	"time"

	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestStatusCallsNoNodeUpThatHasNotAnswered(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 0)
	r.Place(upkeeptest.InOrder)
	expect := func(when string, lastHost leaderapi.NodeState, pending leaderapi.Pending) {
		t.Helper()
		st := must.Get(r.Reporter.Describe())
		if got := st.Nodes[32].State; got != lastHost {
			t.Errorf("%s the host is %s, want %s", when, got, lastHost)
		}
		if st.Pending != pending {
			t.Errorf("%s %+v is pending, want %+v", when, st.Pending, pending)
		}
	}
	expect("before any probe", leaderapi.Unknown, leaderapi.Pending{Census: true, Hosts: 30, Stagers: 3})
	r.Hear(0)
	must.Get(r.Surveyor.Recount(r.Ctx))
	expect("after its answer", leaderapi.Up, leaderapi.Pending{})
	r.Health.SetProbeDue(33, time.Now().Add(-3*time.Second))
	expect("while its probe hangs", leaderapi.Unknown, leaderapi.Pending{Hosts: 1})
	r.Hear(1)
	expect("before the next census", leaderapi.Down, leaderapi.Pending{Hosts: 1})
	must.Get(r.Surveyor.Recount(r.Ctx))
	expect("after it", leaderapi.Down, leaderapi.Pending{})
}

func TestNewLeaderTakesOverAHostsSilence(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 0)
	for leader := range 2 { // each watches for 40 minutes, of a delay of 60
		r.Elect()
		r.Hear(1)
		r.Health.LengthenSilence(33, 40*time.Minute)
		for range 3 { // a stalled leader rightly does nothing
			must.Do(r.Health.Refresh())
			must.Do(r.Health.RecordNodes())
		}
		if lost := r.Picture().Node(33).Lost; lost != (leader == 1) {
			t.Fatalf("under leader %d, lost is %v", leader, lost)
		}
	}
}

func TestStatusKnowsOfAKillAtOnce(t *testing.T) {
	r := upkeeptest.NewRig(t, 30, 29) // nothing listens for the last
	r.Place(upkeeptest.InOrder)
	r.Health.AssumeProbed() // and found up, a moment ago
	must.Do(r.Health.LookAround(r.Ctx, time.Minute))
	must.Get(r.Surveyor.Recount(r.Ctx))
	if st := must.Get(r.Reporter.Describe()); st.Bundles.Degraded != 1 {
		t.Fatalf("the status has %+v", st.Bundles)
	}
}
