package shardio

import (
	"slices"
	"testing"
	"time"
)

const fullShard = 6_400_000

var healthy = speed{latency: 0.05, pace: 1 / 12.5e6}

// at is a transfer of a full shard at the given age, which stops for good after stallAt bytes.
func at(age float64, s speed, stallAt int64) progress {
	p := progress{age: age, latency: min(age, s.latency), answered: age >= s.latency, total: fullShard}
	p.done = min(int64((age-p.latency)/s.pace), stallAt)
	switch {
	case p.done >= fullShard:
		p.done, p.age, p.finished = fullShard, s.time(fullShard), true
	case !p.answered:
		p.silence = age
	case p.done == stallAt:
		p.silence = age - s.time(stallAt)
	}
	return p
}

// firstLate is the age at which a transfer is first called late, or 0 if it never is.
func firstLate(others, own speed, stallAt int64, alike int) float64 {
	for age := 0.02; age < 60; age += 0.02 {
		t := at(age, own, stallAt)
		all := slices.Concat(slices.Repeat([]progress{t}, alike), slices.Repeat([]progress{at(age, others, fullShard)}, 30-alike))
		if packOf(all, healthy).late(t, fullShard) {
			return age
		}
	}
	return 0
}

func TestWhoIsLate(t *testing.T) {
	slow, far := speed{0.05, 20 * healthy.pace}, speed{3, healthy.pace}
	for name, c := range map[string]struct {
		others, own speed
		stallAt     int64
		alike       int
		by          float64 // 0 for never
	}{
		"a healthy host":                 {healthy, healthy, fullShard, 1, 0},
		"a host with two transfers":      {healthy, speed{0.05, 2 * healthy.pace}, fullShard, 1, 0},
		"a slow host":                    {healthy, slow, fullShard, 1, 0.25},
		"twenty slow hosts":              {healthy, slow, fullShard, 20, 0.25},
		"a far host":                     {healthy, far, fullShard, 1, 0.25},
		"a stall near the end":           {healthy, healthy, fullShard * 9 / 10, 1, 0.8},
		"a slow fleet":                   {slow, slow, fullShard, 1, 0},
		"a far fleet":                    {far, far, fullShard, 1, 0},
		"a stalled fleet":                {healthy, healthy, fullShard / 2, 30, 0},
		"a stalled host in a slow fleet": {slow, slow, 0, 1, 2},
	} {
		if got := firstLate(c.others, c.own, c.stallAt, c.alike); got > c.by || got == 0 && c.by > 0 {
			t.Errorf("%s is late at %.2f s, want %.2f s", name, got, c.by)
		}
	}
}

func TestEndlessProgressIsLate(t *testing.T) {
	liar := progress{age: 3, answered: true, latency: 0.05, done: fullShard - 1, total: fullShard}
	if !(pack{speed: healthy}).late(liar, fullShard) {
		t.Fatal("a host that claims a byte now and then holds the placement")
	}
}

func TestBudgetBoundsHedges(t *testing.T) {
	b := newBudget()
	hedges := 0
	for range 1000 {
		for b.Earn(30); b.Spend(); {
			hedges++
		}
	}
	if share := float64(hedges-budgetBurst) / 30_000; share > budgetShare || share < 0.99*budgetShare {
		t.Fatalf("hedged %.3f of the shards", share)
	}
}

func TestOnlyAHopelessTransferIsReplacedForFree(t *testing.T) {
	p := pack{speed: healthy}
	for own, want := range map[progress]bool{
		at(0.5, healthy, 1000):                             false,
		at(1.2, healthy, 1000):                             true,
		at(1.2, speed{0.05, 5 * healthy.pace}, fullShard):  false,
		at(1.2, speed{0.05, 20 * healthy.pace}, fullShard): true,
	} {
		if p.hopeless(own) != want {
			t.Errorf("%+v: want %v", own, want)
		}
	}
}

func TestSlowHostIsAvoidedAndLaterTriedAgain(t *testing.T) {
	s, now := newScores(), time.Now()
	observe := func(host string, v speed) { s.end(host, s.begin(host, now), at(60, v, fullShard), false, now) }
	for range 100 {
		observe("good", healthy)
	}
	observe("slow", speed{0.05, 20 * healthy.pace})
	ratio := func(host string, after time.Duration) float64 {
		return s.expect(host, fullShard, now.Add(after)) / s.expect("good", fullShard, now.Add(after))
	}
	if slow := s.report(now); len(slow) != 1 || slow[0].Name != "slow" {
		t.Errorf("reported %+v", slow)
	}
	s.begin("busy", now)
	if got := ratio("busy", 0); got < 1.5 {
		t.Errorf("a host with a transfer costs %.1f times as much", got)
	}
	if soon, later := ratio("slow", 10*time.Second), ratio("slow", 5*time.Minute); soon < 5 || later > 1.2 {
		t.Errorf("the slow host costs %.1f times as much soon, and %.1f later", soon, later)
	}
}

func TestReadsTellHostsApartOnlyIfOneIsFarSlower(t *testing.T) {
	s, now := NewWithRoster(nil, nil).gets, time.Now()
	cost := func(host string, slowness float64) float64 {
		s.end(host, s.begin(host, now), at(60, speed{slowness * healthy.latency, slowness * healthy.pace}, fullShard), false, now)
		return s.expect(host, fullShard, now) / s.expect("unknown", fullShard, now)
	}
	for range 100 {
		cost("good", 1)
	}
	if spared, busy, slow := cost("spared", 0.6), cost("busy", 1.6), cost("slow", 3); spared != 1 || busy != 1 || slow < 2.5 {
		t.Errorf("hosts of 0.6, 1.6 and 3 times the usual time cost %.2f, %.2f and %.2f", spared, busy, slow)
	}
}

func TestHostThatKeepsFailingIsTriedEverLessOften(t *testing.T) {
	s, now := newScores(), time.Now()
	var rests []int
	for range maxRelapses + 1 {
		s.end("bad", s.begin("bad", now), progress{}, true, now)
		rest := 0
		for ; s.expect("bad", fullShard, now) > 1.2*s.expect("good", fullShard, now); now = now.Add(time.Second) {
			rest++
		}
		rests = append(rests, rest)
	}
	if !slices.IsSorted(rests) || rests[maxRelapses] < 6*rests[0] || rests[maxRelapses] > 600 {
		t.Fatalf("it rested for %v seconds", rests)
	}
}

func TestFailuresAreNotReportedAsSlowness(t *testing.T) {
	s, now := newScores(), time.Now()
	s.usual = speed{latency: 0.001, pace: 1e-9}
	s.end("bad", s.begin("bad", now), progress{}, true, now)
	for seconds := range 120 {
		for _, h := range s.report(now.Add(time.Duration(seconds) * time.Second)) {
			if !h.Failing {
				t.Fatalf("after %d s a host that only failed is called %.0f times slower", seconds, h.Slowness)
			}
		}
	}
}
