package dispatch

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"granary/internal/control/upkeep/plan"
)

var longChurn = flag.Bool("long-churn", false, "run the model for years, and print the rows of its tables")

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
	s := scenario{climate: ordinary, disaster: 2, atRandom: true, sample: 200, years: 0.4, seed: 1}
	s.vanishes = 0
	o := s.run()
	// Two providers hold 6 of a bundle's shards on average, so rebuilding every bundle takes about three weeks.
	if days := 365 * s.years * (1 - o.shareWithin(3)); o.losses > 0 || days < 1 || days > 14 {
		t.Errorf("%d bundles were lost, and the average one lacked over three shards for %.1f days", o.losses, days)
	}
	if o.oldestUnaudited > plan.DefaultAuditEvery {
		t.Errorf("a bundle waited %v for its audit", o.oldestUnaudited)
	}
	// With even shares every bundle loses about 6. So none is spared, and far fewer come nearer to loss than that.
	s.atRandom = false
	even := s.run()
	if days := 365 * s.years * (1 - even.shareWithin(3)); days < 1 || days > 16 {
		t.Errorf("with even shares the average bundle lacked over three shards for %.1f days", days)
	}
	if deep, before := 1-even.shareWithin(8), 1-o.shareWithin(8); even.losses > 0 || deep > before/10 || even.oldestUnaudited > plan.DefaultAuditEvery {
		t.Errorf("with even shares %d bundles were lost, %.2g lacked over eight shards against %.2g, and one waited %v for its audit", even.losses, deep, before, even.oldestUnaudited)
	}
}

func TestEstimateOfLossIsNearTheCount(t *testing.T) {
	s := scenario{climate: ordinary, sample: 200, years: 0.4, seed: 1}
	s.rots = 6
	o := s.run()
	o.expectNearTheCount(t, o.estimate(s.climate, 12))
}

// estimateWithin is the factor by which an estimate of loss may differ from the count.
const estimateWithin = 5.0

func (o *outcome) expectNearTheCount(t *testing.T, estimate float64) {
	t.Helper()
	ratio := estimate / o.counted()
	if near := 1/estimateWithin <= ratio && ratio <= estimateWithin; o.losses < 10 || !near {
		t.Errorf("%d bundles were lost, and the estimate is %.2g times that", o.losses, ratio)
	}
}

// longRun runs the ordinary climate, with a change, for some years with each of four seeds.
func longRun(t *testing.T, years float64, change func(*scenario)) (scenario, outcome) {
	if !*longChurn {
		t.Skip("it takes minutes; give -long-churn")
	}
	s := scenario{climate: ordinary, sample: 500, years: years}
	change(&s)
	return s, s.overSeeds()
}

// TestChurnPolicies prints the first table in journal/years-of-churn.md, and fails if a risk has grown by
// an order of magnitude since that was recorded.
func TestChurnPolicies(t *testing.T) {
	lostAfter := func(d time.Duration) func(*scenario) { return func(s *scenario) { s.HostLostAfter = d } }
	batch := func(n int) func(*scenario) { return func(s *scenario) { s.batch = n } }
	busy := func(rate int64) func(*scenario) {
		return func(s *scenario) { s.RepairBandwidth = rate * 3 / busyThirds }
	}
	for _, c := range []struct {
		name     string
		mostLost float64 // the limit on the whole hub's expected loss, in bundles a year
		change   func(*scenario)
	}{
		{"defaults", 8e-4, func(*scenario) {}},
		{"lost after 6 h", 6e-4, lostAfter(6 * time.Hour)},
		{"lost after 24 h", 2e-3, lostAfter(day)},
		{"450 MB/s, audits last", 8e-1, func(s *scenario) { busy(450e6)(s); s.noReserve = true }},
		{"1,200 MB/s", 4e-2, busy(1200e6)},
		{"1,800 MB/s", 5e-3, busy(1800e6)},
		{"batch of 2", 2e-3, batch(2)},
		{"batch of 3", 1e-3, batch(3)},
		{"batch of 5", 1e-2, batch(5)},
		{"batch of 10", 1, batch(10)},
		{"audit in 1 year", 1e-3, func(s *scenario) { s.AuditEvery = year }},
		{"no provider vanishes", 1e-20, func(s *scenario) { s.vanishes = 0 }},
		{"5 providers", 600, func(s *scenario) { s.providers = 5 }},
		{"5 providers, batch of 5", 400, func(s *scenario) { s.providers, s.batch = 5, 5 }},
		{"15 providers", 8e-4, func(s *scenario) { s.providers = 15 }},
		{"at random", 1, func(s *scenario) { s.atRandom = true }},
		{"at random, 5 providers", 6000, func(s *scenario) { s.atRandom, s.providers = true, 5 }},
		{"at random, 15 providers", 1, func(s *scenario) { s.atRandom, s.providers = true, 15 }},
		{"twice the churn", 3e-2, func(s *scenario) { s.leaves *= 2; s.outages *= 2; s.vanishes *= 2 }},
		{"ten times the rot", 3e-3, func(s *scenario) { s.rots *= 10 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, o := longRun(t, 10, c.change)
			loss := o.estimate(s.climate, o.deepest())
			fmt.Printf("| %s | %.0f | %.0f | %.0f | %.0f%% | %.1f%% | %.0e | %.0e | %d |\n", c.name, o.repairBytes/o.seconds/1e6, o.auditBytes/o.seconds/1e6,
				float64(o.oldestUnaudited)/float64(day), 100*o.shareWithin(0), 100*(1-o.shareWithin(2)), loss, loss*modelBundles, o.losses)
			if o.losses > 0 || math.IsNaN(loss) || loss*modelBundles > c.mostLost {
				t.Errorf("the sample lost %d bundles, and the hub would lose %.0e a year, want none and at most %.0e", o.losses, loss*modelBundles, c.mostLost)
			}
			if s.RepairBandwidth == 0 && o.oldestUnaudited > cmp.Or(s.AuditEvery, plan.DefaultAuditEvery) {
				t.Errorf("with the default bandwidth, a bundle waited %v for its audit", o.oldestUnaudited)
			}
		})
	}
}

// A week of steps is patchedBundles. Each rests on its pack, on the packs of two intermediates, and on two bases.
// Every one could have a pack to itself.
const patchedBundles, carriersOfEach = 110e6, 5

// hubLoses is at most how many bundles the hub loses, patched ones included, given the chances for one plain bundle and one carrier.
func hubLoses(plain, carrier float64) float64 {
	return plain*modelBundles*3/4 + carrier*(modelBundles/4+patchedBundles*carriersOfEach)
}

// TestChurnWithPatches prints a table in journal/failure-domains.md.
func TestChurnWithPatches(t *testing.T) {
	for _, lead := range []bool{false, true} {
		t.Run(fmt.Sprint("lead ", lead), func(t *testing.T) {
			s, o := longRun(t, 10, func(s *scenario) { s.patched, s.noLead = true, !lead })
			plain, carrier := o.estimate(s.climate, o.deepest()), o.carriers.estimate(s.climate, o.carriers.deepest())
			hub := hubLoses(plain, carrier)
			fmt.Printf("| %v | %.0f%% | %.0f%% | %.0e | %.0e | %.0e |\n", lead, 100*o.shareWithin(0), 100*o.carriers.shareWithin(0), plain, carrier, hub)
			if safe := o.losses == 0 && hub <= 8e-4; lead && !safe {
				t.Errorf("the sample lost %d bundles, and the hub would lose %.0e a year", o.losses, hub)
			}
		})
	}
}

// byBursts counts the losses of many runs in which providers vanish in a burst. It gives the yearly chances that a plain bundle
// is lost, that a carrier is, and that any of the sample is. They are too high where bursts are so common that they overlap.
func (s scenario) byBursts(runs int) (plain, carrier, anything float64) {
	s.burst, s.patched, s.sample, s.years = true, true, 200, years(65*day)
	var o outcome
	for i := range uint64(runs / 4) {
		some := s
		some.seed += 4 * i
		o.add(some.overSeeds())
	}
	perYear := s.vanishes / float64(runs)
	return o.weighedPlain / (0.75 * float64(s.sample)) * perYear, o.weighedCarriers / (0.25 * float64(s.sample)) * perYear, o.weighedEvents * perYear
}

// TestChurnBursts prints the table of losses in journal/failure-domains.md. It needs no estimate, since it counts them.
// Each row has two halves with different seeds, whose difference shows the noise.
func TestChurnBursts(t *testing.T) {
	if !*longChurn {
		t.Skip("it takes minutes; give -long-churn")
	}
	for _, c := range []struct {
		providers          int
		vanishes, mostLost float64
	}{{10, 0.5, 1e-2}, {5, 0.5, 1e6}, {15, 0.5, 1e-2}, {10, 24, math.Inf(1)}, {10, 12, math.Inf(1)}, {5, 6, math.Inf(1)}} {
		t.Run(fmt.Sprint(c.vanishes, " of ", c.providers), func(t *testing.T) {
			for half := range uint64(2) {
				s := scenario{climate: ordinary, seed: half << 20}
				s.providers, s.vanishes = c.providers, c.vanishes
				plain, carrier, anything := s.byBursts(100)
				hub := hubLoses(plain, carrier)
				fmt.Printf("| %v of %d | %.1e | %.1e | %.1e | %.1e |\n", c.vanishes, c.providers, plain, carrier, anything, hub)
				if hub > c.mostLost {
					t.Errorf("the hub would lose %.0e bundles a year", hub)
				}
			}
		})
	}
}

// TestChurnEstimates prints the second table. It compares the estimate with a count, in climates so harsh that bundles are lost.
func TestChurnEstimates(t *testing.T) {
	for _, c := range []struct {
		name   string
		change func(*scenario)
	}{
		{"6 providers vanish a year, of 5", func(s *scenario) { s.providers, s.vanishes = 5, 6 }},
		{"24 providers vanish a year, of 10", func(s *scenario) { s.vanishes = 24 }},
		{"12 providers vanish a year, of 10", func(s *scenario) { s.vanishes = 12 }},
		{"2 vanish a year, of 5; batch of 14", func(s *scenario) { s.batch, s.providers, s.vanishes = 14, 5, 2 }},
		{"hosts last a month; lost after 15 days", func(s *scenario) { s.leaves, s.HostLostAfter = 12, 15*day }},
		{"300 times the rot", func(s *scenario) { s.rots *= 300 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s, o := longRun(t, 5, c.change)
			deep, shallow := o.estimate(s.climate, o.deepest()), o.estimate(s.climate, max(9, s.batch))
			fmt.Printf("| %s | %d | %.1e | %.1e | %.1e |\n", c.name, o.losses, o.counted(), deep, shallow)
			o.expectNearTheCount(t, deep)
			if cautious := shallow >= o.counted()/estimateWithin; !cautious {
				t.Errorf("the estimate from the shallow levels is only %.2g times the count", shallow/o.counted())
			}
		})
	}
}
