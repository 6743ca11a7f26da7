package plan_test

import (
	"maps"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/plan"
	"granary/internal/control/upkeep/upkeeptest"
)

func TestPlans(t *testing.T) {
	lose := func(from, to catalog.NodeID) func(*upkeeptest.Watch, *storage.Generation) {
		return func(w *upkeeptest.Watch, _ *storage.Generation) { w.Silence(from, to, true); w.Run(65) }
	}
	type want struct{ write, move, check int }
	for name, c := range map[string]struct {
		domains int
		g       *storage.Generation
		event   func(*upkeeptest.Watch, *storage.Generation)
		jobs    map[leaderapi.Kind]want
	}{
		"whole":                {g: upkeeptest.PlacedOn(1, 1)},
		"staged":               {g: upkeeptest.StagedOn(41, 42, 43), jobs: map[leaderapi.Kind]want{leaderapi.Place: {write: 30}}},
		"lost copy":            {g: upkeeptest.StagedOn(41, 42, 43), event: lose(41, 41), jobs: map[leaderapi.Kind]want{leaderapi.Copy: {}, leaderapi.Place: {write: 30}}},
		"no stager for a copy": {g: upkeeptest.StagedOn(41, 42, 43), event: lose(43, 45), jobs: map[leaderapi.Kind]want{leaderapi.Place: {write: 30}}},
		"every copy lost":      {g: upkeeptest.StagedOn(41, 42, 43), event: lose(41, 43)},
		"too few hosts":        {g: upkeeptest.StagedOn(41, 42, 43), event: lose(1, 15), jobs: map[leaderapi.Kind]want{leaderapi.Place: {write: 25}}},
		"lost hosts":           {g: upkeeptest.PlacedOn(1, 1), event: lose(1, 3), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 3}}},
		"few spare hosts":      {g: upkeeptest.PlacedOn(1, 1), event: lose(1, 20), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 10}}},
		"no spare host":        {g: upkeeptest.PlacedOn(1, 1), event: lose(30, 40)},
		"beyond repair":        {g: upkeeptest.PlacedOn(1, 1), event: lose(1, 21)},
		"host only down": {g: upkeeptest.PlacedOn(1, 1), event: func(w *upkeeptest.Watch, _ *storage.Generation) {
			w.Silent[1] = true
			w.Run(30)
		}},
		"host restarted": {g: upkeeptest.PlacedOn(1, 1), event: func(w *upkeeptest.Watch, _ *storage.Generation) {
			w.Records[0].Starts, w.Records[0].Verified = 2, false
		}},
		"draining": {g: upkeeptest.PlacedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {move: 1}},
			event: func(w *upkeeptest.Watch, _ *storage.Generation) { w.Records[4].Draining = true }},
		"draining and dead": {g: upkeeptest.PlacedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 1}}, event: func(w *upkeeptest.Watch, _ *storage.Generation) {
			w.Records[4].Draining, w.Silent[5] = true, true
			w.Run(5)
		}},
		"written off": {g: upkeeptest.PlacedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Recheck: {check: 21}}, event: func(_ *upkeeptest.Watch, g *storage.Generation) {
			for i := range 21 {
				g.Shards[i].Missing = true
			}
		}},
		"all domains full": {domains: 4, g: upkeeptest.PlacedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 2}}, event: func(w *upkeeptest.Watch, _ *storage.Generation) {
			for id := catalog.NodeID(1); id <= 40; id += 4 {
				w.Silent[id] = true
			}
			w.Run(65)
		}},
		"crowded domain": {domains: 4, g: upkeeptest.PlacedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {move: 2}}, event: func(_ *upkeeptest.Watch, g *storage.Generation) {
			g.Shards[2].Node, g.Shards[3].Node = 33, 37
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := upkeeptest.NewWatch(40, c.domains)
			w.Run(1)
			if c.event != nil {
				c.event(w, c.g)
			}
			jobs := map[leaderapi.Kind]want{}
			for kind := range leaderapi.Compact + 1 {
				if job, ok := plan.Job(w.Picture(), c.g, kind); ok {
					jobs[kind] = want{len(job.Write), len(job.Move), len(job.Check)}
				}
			}
			if !maps.Equal(jobs, c.jobs) {
				t.Fatalf("got %+v, want %+v", jobs, c.jobs)
			}
		})
	}
}

// Whatever a host has been through, a shard that commits refuse is replaced, and so
// is one that keeps a bundle in staging. A shard that counts costs no repair.
func TestRepairReplacesWhatCommitsRefuse(t *testing.T) {
	for _, sameDisk := range []bool{false, true} {
		for _, fate := range []string{"dies", "will not list"} {
			w := upkeeptest.NewWatch(40, 0)
			w.Run(1)
			host := &w.Records[0]
			host.Starts, host.Verified = 2, false
			if sameDisk {
				host.Carried = 2
			}
			placed, staged := upkeeptest.PlacedOn(1, 1), upkeeptest.PlacedOn(1, 1)
			staged.Copies = upkeeptest.StagedOn(41, 42, 43).Copies
			if _, early := plan.Job(w.Picture(), placed, leaderapi.Repair); early {
				t.Errorf("same disk %v: repair does not wait for an inventory that is under way", sameDisk)
			}
			w.Silent[1] = fate == "dies"
			if !w.Silent[1] {
				w.FailsToList(1, w.Now)
			}
			w.Run(12)
			p := w.Picture()
			_, repairs := plan.Job(p, placed, leaderapi.Repair)
			job, _ := plan.Job(p, staged, leaderapi.Place)
			if counts := host.Counts(placed.Shards[0]); host.Lost || counts != sameDisk || repairs == counts || !slices.Equal(job.Write, []uint8{0}) {
				t.Errorf("same disk %v, %s: counts %v, repaired %v, and placing writes %v", sameDisk, fate, counts, repairs, job.Write)
			}
		}
	}
}

func TestADrainingStagersCopyIsReplacedWhileTheHubLooksCutOff(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Records[40].Draining = true
	w.Silence(1, 30, true)
	w.Run(30)
	p, g := w.Picture(), upkeeptest.StagedOn(41, 42, 43)
	if _, copying := plan.Job(p, g, leaderapi.Copy); !p.CutOff || !copying || plan.Placing(p, g) {
		t.Errorf("cut off is %v, copying %v and placing %v", p.CutOff, copying, plan.Placing(p, g))
	}
}

// Hosts that answer probes may fail every write, so a drain does not wait long for the placement.
func TestADrainingStagersCopyIsReplacedWhileItsPlacementIsTried(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Run(30)
	w.Records[40].Draining = true
	for _, want := range []bool{false, true} {
		w.Run(15)
		p, g := w.Picture(), upkeeptest.StagedOn(41, 42, 43)
		if _, copying := plan.Job(p, g, leaderapi.Copy); copying != want || !plan.Placing(p, g) {
			t.Errorf("copying is %v and should be %v; placing is %v", copying, want, plan.Placing(p, g))
		}
	}
}

// A bundle that was placed during a cut has all its shards, and still its staged copies. A job's report gives up the shards of hosts that are down.
func TestPlacementGoesOnAfterACutWithoutAHostThatStaysDown(t *testing.T) {
	for hosts, want := range map[catalog.NodeID]bool{40: true, storage.Shards: false} {
		w, g := upkeeptest.NewWatch(int(hosts), 0), upkeeptest.PlacedOn(1, 1)
		g.Placed, g.Copies = false, upkeeptest.StagedOn(hosts+1, hosts+2, hosts+3).Copies
		planned := func() bool { _, ok := plan.Job(w.Picture(), g, leaderapi.Place); return ok }
		w.Run(1)
		w.Silence(1, hosts, true)
		w.Run(30)
		if planned() {
			t.Errorf("with %d hosts, shards are given up during the cut", hosts)
		}
		w.Silence(2, hosts, false)
		w.Run(10)
		if planned() {
			t.Errorf("with %d hosts, a shard is given up before its host has had time to answer", hosts)
		}
		w.Run(20)
		if planned() != want {
			t.Errorf("with %d hosts, whether a job is planned after the cut should be %v", hosts, want)
		}
	}
}
