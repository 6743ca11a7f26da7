package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog/storage"
)

func reaching(gateways, stagers, hosts int) reachReport {
	return reachReport{Reach: reach{storage.Gateway: gateways, storage.Stager: stagers, storage.Host: hosts}}
}

func TestWhoIsBetterPlacedToLead(t *testing.T) {
	whole := reaching(2, 5, 32)
	for name, c := range map[string]struct {
		leader, other reachReport
		moves         bool
	}{
		"cut from the gateways":        {reaching(0, 5, 32), whole, true},
		"cut from the stagers":         {reaching(2, 0, 32), whole, true},
		"cut from the hosts":           {reaching(2, 5, 1), whole, true},
		"too few stagers for uploads":  {reaching(2, 2, 32), reaching(2, 3, 32), true},
		"cut from one gateway of two":  {reaching(1, 5, 32), whole, false},
		"some hosts are slow":          {reaching(2, 5, 25), whole, false},
		"the gateways are down":        {reaching(0, 5, 32), reaching(0, 5, 32), false},
		"each lacks another role":      {reaching(0, 5, 32), reaching(2, 0, 32), false},
		"the other has just stood off": {reaching(0, 5, 32), reachReport{whole.Reach, true}, false},
	} {
		if heirs := betterPlaced(map[string]reachReport{"leader": c.leader, "other": c.other}, "leader"); slices.Contains(heirs, "other") != c.moves {
			t.Errorf("%s: the heirs are %v", name, heirs)
		}
	}
}

func TestNoCutsMakeTheLeadCircle(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		reports := map[string]reachReport{}
		for i := range 5 {
			reports[fmt.Sprint(i)] = reaching(rng.IntN(4), rng.IntN(6), rng.IntN(33))
		}
		for moves, heirs := 0, betterPlaced(reports, "0"); len(heirs) > 0; moves++ {
			if moves == 3 {
				t.Fatalf("the lead keeps moving among %v", reports)
			}
			heirs = betterPlaced(reports, heirs[0])
		}
	}
}

func TestANodeThatKeepsHandingOverRestsLonger(t *testing.T) {
	var h handOvers
	now, turns := time.Now(), 0
	for end := now.Add(time.Hour); now.Before(end); now = now.Add(time.Second) {
		if !h.resting(now) {
			h, turns = h.with(now), turns+1
		}
	}
	if turns > 7 || h.with(now.Add(2*restMemory)).resting(now.Add(2*restMemory+firstRest)) {
		t.Errorf("it took the lead %d times in an hour, or never forgets that", turns)
	}
}
