package dispatch

import (
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"granary/internal/control/upkeep/plan"
)

var churnYears = flag.Float64("churn-years", 0, "years for each of the four seeds of the churn tables")

// overSeeds adds up four runs, made at once.
func (s scenario) overSeeds() (total outcome) {
	var runs [4]outcome
	var all sync.WaitGroup
	for i := range runs {
		s.seed++
		one := s
		all.Go(func() { runs[i] = one.run() })
	}
	all.Wait()
	for _, o := range runs {
		total.add(o)
	}
	return total
}

func TestDefaultsKeepUpWithChurn(t *testing.T) {
	s := scenario{climate: ordinary, sample: 200, years: 0.4, seed: 1}
	s.vanishes = 0
	o := s.run()
	if whole, weak := o.shareWithin(0), 1-o.shareWithin(2); whole < 0.7 || weak > 0.001 {
		t.Errorf("%.0f%% of bundles were whole, and %.2f%% lacked over two shards", 100*whole, 100*weak)
	}
	if o.oldestUnaudited > plan.DefaultAuditEvery {
		t.Errorf("a bundle waited %v for its audit", o.oldestUnaudited)
	}
	if share := (o.repairBytes + o.auditBytes) / o.seconds / (modelHosts * 12.5e6); share > 1.0/3 {
		t.Errorf("repair and audits took %.0f%% of the hosts' bandwidth", 100*share)
	}
}

func TestDefaultsOutlastTwoProvidersVanishingAtOnce(t *testing.T) {
	s := scenario{climate: ordinary, disaster: 2, sample: 200, years: 0.4, seed: 1}
	s.vanishes = 0
	o := s.run()
	// Two providers hold 6 of a bundle's shards on average, so rebuilding every bundle takes about three weeks.
	if days := 365 * s.years * (1 - o.shareWithin(3)); o.losses > 0 || days < 1 || days > 14 {
		t.Errorf("%d bundles were lost, and the average one lacked over three shards for %.1f days", o.losses, days)
	}
	if o.oldestUnaudited > plan.DefaultAuditEvery {
		t.Errorf("a bundle waited %v for its audit", o.oldestUnaudited)
	}
}

func TestEstimateOfLossIsNearTheCount(t *testing.T) {
	s := scenario{climate: ordinary, sample: 200, years: 0.4, seed: 1}
	s.rots = 6
	o := s.run()
	if ratio := o.estimate(s.climate, 12) / o.counted(); o.losses < 10 || ratio < 0.2 || ratio > 5 {
		t.Errorf("%d bundles were lost, and the estimate is %.2g times that", o.losses, ratio)
	}
}

type namedScenario struct {
	name   string
	change func(*scenario)
}

func longRuns(t *testing.T, cases []namedScenario, row func(scenario, outcome) string) {
	if *churnYears == 0 {
		t.Skip("it takes minutes; give -churn-years")
	}
	for _, c := range cases {
		t.Run(c.name, func(*testing.T) {
			s := scenario{climate: ordinary, sample: 500, years: *churnYears}
			c.change(&s)
			fmt.Printf("| %s | %s |\n", c.name, row(s, s.overSeeds()))
		})
	}
}

// TestChurnPolicies prints the table in journal/years-of-churn.md.
func TestChurnPolicies(t *testing.T) {
	lostAfter := func(d time.Duration) func(*scenario) { return func(s *scenario) { s.HostLostAfter = d } }
	batch := func(n int) func(*scenario) { return func(s *scenario) { s.batch = n } }
	busy := func(rate int64) func(*scenario) {
		return func(s *scenario) { s.RepairBandwidth = rate * 3 / busyThirds }
	}
	longRuns(t, []namedScenario{
		{"defaults", func(*scenario) {}},
		{"lost after 6 h", lostAfter(6 * time.Hour)},
		{"lost after 24 h", lostAfter(day)},
		{"450 MB/s, audits last", func(s *scenario) { busy(450e6)(s); s.noReserve = true }},
		{"1,200 MB/s", busy(1200e6)},
		{"1,800 MB/s", busy(1800e6)},
		{"batch of 2", batch(2)},
		{"batch of 3", batch(3)},
		{"batch of 5", batch(5)},
		{"batch of 10", batch(10)},
		{"audit in 1 year", func(s *scenario) { s.AuditEvery = year }},
		{"no provider vanishes", func(s *scenario) { s.vanishes = 0 }},
		{"5 providers", func(s *scenario) { s.providers = 5 }},
		{"5 providers, batch of 5", func(s *scenario) { s.providers, s.batch = 5, 5 }},
		{"twice the churn", func(s *scenario) { s.leaves *= 2; s.outages *= 2; s.vanishes *= 2 }},
		{"ten times the rot", func(s *scenario) { s.rots *= 10 }},
	}, func(s scenario, o outcome) string {
		loss := o.estimate(s.climate, o.deepest())
		return fmt.Sprintf("%.0f | %.0f | %.0f | %.0f%% | %.1f%% | %.0e | %.0e | %d", o.repairBytes/o.seconds/1e6, o.auditBytes/o.seconds/1e6,
			float64(o.oldestUnaudited)/float64(day), 100*o.shareWithin(0), 100*(1-o.shareWithin(2)), loss, loss*modelBundles, o.losses)
	})
}

// TestChurnEstimates compares the estimate with a count, in climates so harsh that bundles are lost.
func TestChurnEstimates(t *testing.T) {
	longRuns(t, []namedScenario{
		{"6 providers vanish a year, of 5", func(s *scenario) { s.providers, s.vanishes = 5, 6 }},
		{"24 providers vanish a year, of 10", func(s *scenario) { s.vanishes = 24 }},
		{"2 vanish a year, of 5; batch of 14", func(s *scenario) { s.batch, s.providers, s.vanishes = 14, 5, 2 }},
		{"hosts last a month; lost after 15 days", func(s *scenario) { s.leaves, s.HostLostAfter = 12, 15*day }},
		{"300 times the rot", func(s *scenario) { s.rots *= 300 }},
	}, func(s scenario, o outcome) string {
		return fmt.Sprintf("%d | %.1e | %.1e | %.1e", o.losses, o.counted(), o.estimate(s.climate, o.deepest()), o.estimate(s.climate, max(9, s.batch)))
	})
}
