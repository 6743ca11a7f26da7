package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/catalog/storage"
)

func reaching(gateways, stagers, hosts int) reachReport {
	return reachReport{Reach: reach{storage.Gateway: gateways, storage.Stager: stagers, storage.Host: hosts}}
}

func betterPlaced(reports map[string]reachReport, leader string) []string {
	var s standings
	s.add(reports, leader)
	return s.betterPlaced(leader)
}

// verdicts counts the hand-overs in some rounds, while each control node's calls get through with the same chance.
func verdicts(rounds, leadersGateways int, stager, host float64) (count int) {
	var mu sync.Mutex
	rng := rand.New(rand.NewPCG(1, 1))
	answers := func(nodes int, chance float64) (count int) {
		for range nodes {
			if rng.Float64() < chance {
				count++
			}
		}
		return count
	}
	var s standings
	for range rounds {
		count += min(1, len(s.round("0", func() map[string]reachReport {
			mu.Lock()
			defer mu.Unlock()
			reports := map[string]reachReport{}
			for i, gateways := range []int{leadersGateways, 2, 2, 2, 2} {
				reports[fmt.Sprint(i)] = reaching(gateways, 2+answers(1, stager), answers(32, host))
			}
			return reports
		})))
	}
	return count
}

func TestNodesThatFailCallsAtRandomNeitherMoveTheLeadNorHoldIt(t *testing.T) {
	for _, chance := range [][2]float64{{0.3, 1}, {0.5, 1}, {1, 0.02}, {1, 0.05}, {1, 0.2}} {
		if moves := verdicts(1000, 2, chance[0], chance[1]); moves > 0 {
			t.Errorf("with chances of %v the lead moved %d times", chance, moves)
		}
		if verdicts(10*cutRounds, 0, chance[0], chance[1]) == 0 {
			t.Errorf("with chances of %v a leader that no gateway reaches stayed", chance)
		}
	}
}

func TestAMissedComparisonDoesNotHoldTheLeadButAMissedRoundDoes(t *testing.T) {
	for _, silent := range []string{"leader", "other"} {
		for missed, moves := range map[int]bool{comparisonsInRound - 1: true, comparisonsInRound: false} {
			var s standings
			var heirs []string
			for round := range cutRounds {
				var calls atomic.Int64
				heirs = s.round("leader", func() map[string]reachReport {
					reports := map[string]reachReport{"leader": reaching(0, 3, 32), "other": reaching(2, 3, 32)}
					if round == cutRounds-1 && int(calls.Add(1)) <= missed {
						delete(reports, silent)
					}
					return reports
				})
			}
			if slices.Contains(heirs, "other") != moves {
				t.Errorf("the %s missed %d comparisons, and the heirs are %v", silent, missed, heirs)
			}
		}
	}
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

func TestAGatewayThatGetsNoAnswersIsNotReached(t *testing.T) {
	gateway := storage.Node{Name: "gateway-0", Role: storage.Gateway}
	for unanswered, want := range map[time.Duration][2]bool{0: {true, true}, time.Second: {true, false}, time.Minute: {false, false}} {
		var n Node
		n.callers.Store(gateway.Name, lastCall{at: time.Now().Add(time.Hour)})
		n.unanswered.Store(gateway.Name, unanswered)
		if got := [2]bool{n.serves(gateway, true), n.serves(gateway, false)}; got != want {
			t.Errorf("after %v without an answer, a leader and a follower count it as reached: %v", unanswered, got)
		}
	}
}
