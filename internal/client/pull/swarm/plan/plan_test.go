//go:build !race

package plan_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"
)

// A set is 1 GB and links carry 100 MB/s, unless a scenario says otherwise.
const usualParts = 250

const disturbed = 1.5 * 1.25 // a calm swarm of 500 takes 1.25

func TestSwarmsMeetTheGoals(t *testing.T) {
	for name, c := range map[string]struct {
		scenario
		hubCopies, last float64
	}{
		"alone":             {scenario{servers: 1}, 1.001, 1.01},
		"two":               {scenario{servers: 2}, 1.2, 1.1},
		"eight":             {scenario{servers: 8}, 1.5, 1.2},
		"slow links":        {scenario{servers: 200, speed: .25}, 3, 1.5},
		"racks":             {scenario{servers: 400, rackSize: 40}, 3, 1.5},
		"racks of one":      {scenario{servers: 100, rackSize: 1}, 3, 1.5},
		"old versions":      {scenario{servers: 300, holds: []float64{0, .5, .95}}, 1, 1.5},
		"spread out":        {scenario{servers: 150, spread: 10 * time.Minute, stay: time.Minute}, 3, 1.5},
		"leaving at once":   {scenario{servers: 300, stay: step}, 3, 1.5},
		"slow":              {scenario{servers: 500, flaws: []flaw{slow}}, 3, disturbed},
		"killed":            {scenario{servers: 500, flaws: []flaw{killed}}, 3, disturbed},
		"frozen":            {scenario{servers: 500, flaws: []flaw{frozen}}, 3, disturbed},
		"lying":             {scenario{servers: 500, flaws: []flaw{lying}}, 3, disturbed},
		"behind firewalls":  {scenario{servers: 500, flaws: []flaw{walled}}, 3, disturbed},
		"four cut off":      {scenario{servers: 20, flaws: []flaw{cutOff}}, 3 + 4, 1.5},
		"offering nothing":  {scenario{servers: 500, flaws: []flaw{hoarder}}, 3, 3}, // only starving shows them
		"a fleet":           {scenario{servers: 16, parts: 64, follow: true, spread: 200 * time.Millisecond}, 1.001, 1.5},
		"a fleet in racks":  {scenario{servers: 400, rackSize: 40, follow: true}, 1.05, 1.5},
		"a fleet with gaps": {scenario{servers: 16, follow: true, flaws: []flaw{absent}}, 1.2, 1.5},
		"a disturbed fleet": {scenario{servers: 200, rackSize: 40, follow: true, flaws: []flaw{absent, slow, killed, lying, walled}}, 1.5, disturbed},
		"a slow site":       {scenario{servers: 100, rackSize: 20, follow: true, hubSpeed: .05}, 1.5, 1.5 / (gateways * .05)},
		"a slow new site":   {scenario{servers: 100, rackSize: 20, hubSpeed: .05}, 1.5, 1.5 / (gateways * .05)},
		"a slow hub":        {scenario{servers: 50, parts: 64, hubSpeed: .02}, 3, 3 / (gateways * .02)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.parts = cmp.Or(c.parts, usualParts)
			r := simulate(c.scenario, 1)
			t.Log(r)
			if r.hubCopies > c.hubCopies || r.last > c.last || c.rackSize > 0 && r.crossings > 1.2 {
				t.Errorf("want at most %v from the hub, %v for the last server, and 1.2 into a rack", c.hubCopies, c.last)
			}
		})
	}
}

func TestARelease(t *testing.T) {
	t.Parallel()
	sc := scenario{servers: 2500, parts: usualParts}
	calm := simulate(sc, 1)
	sc.flaws, sc.gatewayDies = []flaw{slow, killed, lying}, 2*time.Second
	disturbed := simulate(sc, 1)
	t.Logf("calm: %v\ndisturbed: %v", calm, disturbed)
	if max(calm.hubCopies, disturbed.hubCopies) > 3 || calm.last > 1.5 || disturbed.last > 1.5*calm.last || max(calm.received, disturbed.received) > 1.1 {
		t.Error("a goal is missed")
	}
	if calm.announces > sc.servers*sc.parts/10 {
		t.Error("the tracker is called too often")
	}
}

// A step is 64 MB on links of 200 MB/s, with the hub 80 ms away. A tenth of the fleet has the flaw.
func TestASilentPeerCostsAStepAFewRoundTrips(t *testing.T) {
	const away = 80 * time.Millisecond
	for _, rackSize := range []int{0, 20} {
		for seed := range uint64(6) {
			sc := scenario{servers: 16 + 4*rackSize, rackSize: rackSize, parts: 96, speed: 12, follow: true, isStep: true, away: away, spread: 20 * time.Millisecond}
			calm := simulate(sc, seed)
			for _, f := range []flaw{absent, frozen, killed} {
				sc.flaws = []flaw{f, sound}
				r := simulate(sc, seed)
				t.Logf("racks of %d, seed %d, flaw %d: %.2f s against %.2f; %v", rackSize, seed, f, r.seconds, calm.seconds, r)
				if r.seconds > calm.seconds+3*away.Seconds() || r.hubCopies > 1.25 || calm.hubCopies > 1.001 {
					t.Error("a goal is missed")
				}
			}
		}
	}
}

func TestASeedReplaysARun(t *testing.T) {
	sc := scenario{servers: 40, parts: 64, rackSize: 10, flaws: []flaw{slow, killed, lying, frozen}}
	if a, b := simulate(sc, 7), simulate(sc, 7); a != b {
		t.Errorf("%v, then %v", a, b)
	}
}

// In a rack or swarm of up to 16, every server may hold its share of the stripes already.
func TestNoFlawStopsASmallSwarm(t *testing.T) {
	for _, servers := range []int{3, 6, 10, 16, 30, 100} {
		for _, rackSize := range []int{0, 3, 10} {
			for f, limit := range map[flaw]float64{slow: disturbed, killed: disturbed, frozen: disturbed, lying: disturbed, walled: disturbed, hoarder: 3} {
				t.Run(fmt.Sprintf("%d in racks of %d, flaw %d", servers, rackSize, f), func(t *testing.T) {
					t.Parallel()
					r := simulate(scenario{servers: servers, parts: usualParts, rackSize: rackSize, flaws: []flaw{f}}, 1)
					t.Log(r)
					if r.last > limit || r.hubCopies > 3 {
						t.Error("a goal is missed")
					}
				})
			}
		}
	}
}
