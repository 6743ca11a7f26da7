package health

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
)

func TestAGatewayStepsAsideOnlyForABetterOne(t *testing.T) {
	const both = remote.Stagers | remote.Hosts
	reaching := func(lacks, doubts remote.Stores) *vitals {
		return &vitals{reach: &remote.Reach{Lacks: lacks, Doubts: lacks | doubts}}
	}
	dead := reaching(0, 0)
	dead.failures = probeTries
	for name, c := range map[string]struct {
		gateways []*vitals
		want     []remote.Stores
	}{
		"the other is well":          {[]*vitals{reaching(remote.Hosts, 0), reaching(0, 0)}, []remote.Stores{remote.Hosts, 0}},
		"both have the same trouble": {[]*vitals{reaching(remote.Hosts, 0), reaching(remote.Hosts, 0)}, []remote.Stores{0, 0}},
		"each has another":           {[]*vitals{reaching(remote.Hosts, 0), reaching(remote.Stagers, 0)}, []remote.Stores{remote.Hosts, remote.Stagers}},
		"and one is not sure":        {[]*vitals{reaching(remote.Hosts, remote.Stagers), reaching(remote.Stagers, 0)}, []remote.Stores{0, 0}},
		"one has both":               {[]*vitals{reaching(both, 0), reaching(remote.Hosts, 0)}, []remote.Stores{both, 0}},
		"the other is not sure":      {[]*vitals{reaching(remote.Hosts, 0), reaching(0, remote.Hosts)}, []remote.Stores{0, 0}},
		"the other is dead":          {[]*vitals{reaching(remote.Hosts, 0), dead}, []remote.Stores{0, 0}},
		"the other reports no reach": {[]*vitals{reaching(remote.Hosts, 0), {}}, []remote.Stores{0, 0}},
	} {
		l := &Liveness{nodes: map[catalog.NodeID]*vitals{1: c.gateways[0], 2: c.gateways[1]}}
		var got []remote.Stores
		for _, g := range c.gateways {
			cut, _ := l.cutFrom(g)
			got = append(got, cut)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: they are cut from %q, want %q", name, got, c.want)
		}
	}
}

func TestTheGatewayThatLooksLastAfterAnOutageDoesNotStepAside(t *testing.T) {
	first, last, began := &vitals{}, &vitals{}, time.Now()
	l := &Liveness{nodes: map[catalog.NodeID]*vitals{1: first, 2: last}}
	last.noteReach(&remote.Reach{Lacks: remote.Stagers, Doubts: remote.Stagers}, began)
	for _, c := range []struct {
		after        time.Duration
		doubts, want remote.Stores
	}{{0, 0, remote.Stagers}, {time.Second, remote.Stagers, 0}, {2 * time.Second, 0, 0}, {8 * time.Second, 0, 0}, {time.Second + settleTime, 0, remote.Stagers}} {
		first.noteReach(&remote.Reach{Doubts: c.doubts}, began.Add(c.after))
		if cut, _ := l.cutFrom(last); cut != c.want {
			t.Errorf("after %v it is cut from %q, want %q", c.after, cut, c.want)
		}
	}
}

func TestGatewaysThatEachLackARoleShareTheWorkUntilOneIsWhole(t *testing.T) {
	lacking := func(s remote.Stores) *vitals { return &vitals{reach: &remote.Reach{Lacks: s, Doubts: s}} }
	l := &Liveness{nodes: map[catalog.NodeID]*vitals{1: lacking(remote.Hosts), 2: lacking(remote.Stagers)}}
	want := func(id catalog.NodeID, takesClients, fetches bool) {
		t.Helper()
		var m remote.Member
		m.CutFrom, m.Covers = l.cutFrom(l.nodes[id])
		if m.TakesClients() != takesClients || m.Fetches() != fetches {
			t.Errorf("without %v, it takes clients: %v, and fetches: %v", l.nodes[id].reach.Lacks, m.TakesClients(), m.Fetches())
		}
	}
	want(1, true, false)
	want(2, false, true)
	l.nodes[3] = lacking(0)
	want(1, false, false)
	want(2, false, false)
	want(3, true, true)
}
