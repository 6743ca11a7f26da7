package admin

import (
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/cache"
	"granary/internal/shardio"
)

func TestSafetyTellsTheWorstFirst(t *testing.T) {
	st := Status{Controls: []consensus.Member{{State: consensus.StateLeader}, {State: consensus.StateVoter}}}
	for _, step := range []struct {
		worsen func()
		safe   bool
		says   string
	}{
		{func() { st.ShardsLeft[30] = 5 }, true, "can lose any 20"},
		{func() { st.SickHolders = 2 }, true, "on 30 hosts. But that counts 2 sick hosts"},
		{func() { st.Bundles.Staged = 1 }, true, "in staging"},
		{func() { st.Controls[1].State = consensus.StateCatchingUp }, true, "1 of 2 control nodes"},
		{func() { st.Bundles.Degraded, st.ShardsLeft[27] = 1, 1 }, true, "can lose 17 more"},
		{func() { st.Bundles.Exposed = 1 }, false, "fewer than 3 copies"},
		{func() { st.ShardsLeft[9] = 1 }, false, "9 shards within reach"},
		{func() { st.Bundles.Lost = 1 }, false, "LOST"},
	} {
		step.worsen()
		if safe, why := st.Safety(); safe != step.safe || !strings.Contains(why, step.says) {
			t.Errorf("got %v, %q; want %v, %q", safe, why, step.safe, step.says)
		}
	}
}

func TestRepairIsIdleOnlyIfNothingNeedsIt(t *testing.T) {
	for i, c := range []struct {
		st     leaderapi.Status
		paused bool
	}{
		{leaderapi.Status{}, false},
		{leaderapi.Status{Pending: leaderapi.Pending{Census: true}}, true},
		{leaderapi.Status{Bundles: leaderapi.BundleCounts{Degraded: 1}}, true},
		{leaderapi.Status{Bundles: leaderapi.BundleCounts{Degraded: 1}, Repair: leaderapi.RepairStatus{Running: 1}}, false},
	} {
		if why := (Status{Status: c.st}).RepairPause(); (why != "") != c.paused {
			t.Errorf("case %d: %q", i, why)
		}
	}
}

func TestReportsOfLiveNodesAreCombined(t *testing.T) {
	gateway := func(state leaderapi.NodeState, slow ...shardio.HostScore) leaderapi.NodeStatus {
		return leaderapi.NodeStatus{State: state, Reports: map[string]cbor.RawMessage{
			CacheReport: catalog.Marshal(cache.Stats{Served: 10}), shardio.ScoresReport: catalog.Marshal(shardio.Scores{Slow: slow})}}
	}
	var st Status
	st.Nodes = []leaderapi.NodeStatus{
		gateway(leaderapi.Up, shardio.HostScore{Name: "host-1", Slowness: 20}, shardio.HostScore{Name: "host-2", Slowness: 2.5}),
		gateway(leaderapi.Up, shardio.HostScore{Name: "host-1", Slowness: 5}),
		gateway(leaderapi.Down, shardio.HostScore{Name: "host-3", Slowness: 50}),
		{Name: "host-1", State: leaderapi.Up},
	}
	st.addReports()
	if note := st.Note(st.Nodes[3]); st.Cache.Served != 20 || len(st.SlowHosts) != 1 || !strings.HasPrefix(note, "20 times slower") {
		t.Errorf("served %d, slow hosts %+v, note %q", st.Cache.Served, st.SlowHosts, note)
	}
}

func TestSafetyRestsOnNoAssumption(t *testing.T) {
	for pending, says := range map[leaderapi.Pending]string{
		{Census: true}: "Not known yet",
		{Hosts: 21}:    "Not known yet",
		{Stagers: 1}:   "Not known yet",
		{Hosts: 2}:     "at least 18 more",
	} {
		st := Status{Status: leaderapi.Status{Pending: pending, Bundles: leaderapi.BundleCounts{Staged: 1}}}
		if safe, why := st.Safety(); safe != (pending.Hosts == 2) || !strings.Contains(why, says) {
			t.Errorf("with %+v pending, safe is %v: %s", pending, safe, why)
		}
	}
}
