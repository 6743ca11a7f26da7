package health_test

import (
	"testing"

	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/rpc"
)

func TestListingsMustFailForAWholeDelayToLoseAVerifiedHost(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Run(1)
	for step, c := range []struct {
		given         bool
		seconds, lost int
	}{{false, 200, 0}, {true, 1, 0}, {false, 50, 0}, {false, 400, 0}, {false, 1, 1}, {false, 200, 1}, {false, 60, 0}} {
		w.NoteListing(9, c.given, w.Now)
		if lost := w.Run(c.seconds); len(lost) != c.lost {
			t.Fatalf("after step %d the lost nodes are %v", step, lost)
		}
	}
}

func TestUnwritableNodeIsReadAndGetsNothingNew(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Run(1)
	w.Observe(9, rpc.Health{Boot: 1, Capacity: 1 << 30, Unwritable: "read-only"}, nil, 1, w.Now, w.Now)
	p := w.Picture()
	m, _ := p.Roster.Member(9)
	if n := p.Node(9); n.State() != leaderapi.Unwritable || n.Target || !m.Avoided || !m.Up || !p.Reaches(upkeeptest.PlacedOn(1, 9).Shards[0]) {
		t.Fatalf("the node is %+v, and the roster has %+v", n, m)
	}
}
