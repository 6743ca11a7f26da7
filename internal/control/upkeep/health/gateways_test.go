package health

import (
	"slices"
	"testing"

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
		"each has another":           {[]*vitals{reaching(remote.Hosts, 0), reaching(remote.Stagers, 0)}, []remote.Stores{0, 0}},
		"one has both":               {[]*vitals{reaching(both, 0), reaching(remote.Hosts, 0)}, []remote.Stores{both, 0}},
		"the other is not sure":      {[]*vitals{reaching(remote.Hosts, 0), reaching(0, remote.Hosts)}, []remote.Stores{0, 0}},
		"the other is dead":          {[]*vitals{reaching(remote.Hosts, 0), dead}, []remote.Stores{0, 0}},
		"the other reports no reach": {[]*vitals{reaching(remote.Hosts, 0), {}}, []remote.Stores{0, 0}},
	} {
		l := &Liveness{nodes: map[catalog.NodeID]*vitals{1: c.gateways[0], 2: c.gateways[1]}}
		if got := []remote.Stores{l.cutFrom(c.gateways[0]), l.cutFrom(c.gateways[1])}; !slices.Equal(got, c.want) {
			t.Errorf("%s: they are cut from %q, want %q", name, got, c.want)
		}
	}
}
