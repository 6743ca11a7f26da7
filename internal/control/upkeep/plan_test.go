package upkeep

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/piece"
)

// placedOn returns a generation with shard i on host first+i.
func placedOn(gen uint64, first catalog.NodeID) *storage.Generation {
	g := &storage.Generation{Ref: bundle.Ref{Gen: gen, BodyLen: 1 << 20}, Placed: true}
	for i := range catalog.NodeID(storage.Shards) {
		g.Shards = append(g.Shards, storage.Piece{Node: first + i, Attempt: 1, NodeStarts: 1})
	}
	return g
}

func stagedOn(stagers ...catalog.NodeID) *storage.Generation {
	g := &storage.Generation{Ref: bundle.Ref{Gen: 1, BodyLen: 1 << 20}}
	for _, id := range stagers {
		g.Copies = append(g.Copies, storage.Piece{Node: id, Attempt: 1, NodeStarts: 1})
	}
	return g
}

func TestPlans(t *testing.T) {
	lose := func(from, to catalog.NodeID) func(*watch, *storage.Generation) {
		return func(w *watch, _ *storage.Generation) { w.silence(from, to, true); w.pass(65) }
	}
	type want struct{ write, move, check int }
	for name, c := range map[string]struct {
		domains int
		g       *storage.Generation
		event   func(*watch, *storage.Generation)
		jobs    map[leaderapi.Kind]want
	}{
		"whole":                {g: placedOn(1, 1)},
		"staged":               {g: stagedOn(41, 42, 43), jobs: map[leaderapi.Kind]want{leaderapi.Place: {write: 30}}},
		"lost copy":            {g: stagedOn(41, 42, 43), event: lose(41, 41), jobs: map[leaderapi.Kind]want{leaderapi.Copy: {}, leaderapi.Place: {write: 30}}},
		"no stager for a copy": {g: stagedOn(41, 42, 43), event: lose(43, 45), jobs: map[leaderapi.Kind]want{leaderapi.Place: {write: 30}}},
		"every copy lost":      {g: stagedOn(41, 42, 43), event: lose(41, 43)},
		"too few hosts":        {g: stagedOn(41, 42, 43), event: lose(1, 15), jobs: map[leaderapi.Kind]want{leaderapi.Place: {write: 25}}},
		"lost hosts":           {g: placedOn(1, 1), event: lose(1, 3), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 3}}},
		"few spare hosts":      {g: placedOn(1, 1), event: lose(1, 20), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 10}}},
		"no spare host":        {g: placedOn(1, 1), event: lose(30, 40)},
		"beyond repair":        {g: placedOn(1, 1), event: lose(1, 21)},
		"host only down": {g: placedOn(1, 1), event: func(w *watch, _ *storage.Generation) {
			w.silent[1] = true
			w.pass(30)
		}},
		"host restarted": {g: placedOn(1, 1), event: func(w *watch, _ *storage.Generation) { w.records[0].Starts, w.records[0].Verified = 2, false }},
		"draining": {g: placedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {move: 1}},
			event: func(w *watch, _ *storage.Generation) { w.records[4].Draining = true }},
		"draining and dead": {g: placedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 1}}, event: func(w *watch, _ *storage.Generation) {
			w.records[4].Draining, w.silent[5] = true, true
			w.pass(5)
		}},
		"written off": {g: placedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Recheck: {check: 21}}, event: func(_ *watch, g *storage.Generation) {
			for i := range 21 {
				g.Shards[i].Missing = true
			}
		}},
		"all domains full": {domains: 4, g: placedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {write: 2}}, event: func(w *watch, _ *storage.Generation) {
			for id := catalog.NodeID(1); id <= 40; id += 4 {
				w.silent[id] = true
			}
			w.pass(65)
		}},
		"crowded domain": {domains: 4, g: placedOn(1, 1), jobs: map[leaderapi.Kind]want{leaderapi.Repair: {move: 2}}, event: func(_ *watch, g *storage.Generation) {
			g.Shards[2].Node, g.Shards[3].Node = 33, 37
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatch(40, c.domains)
			w.pass(1)
			if c.event != nil {
				c.event(w, c.g)
			}
			jobs := map[leaderapi.Kind]want{}
			for kind := range kinds {
				if job, ok := w.picture().plan(c.g, kind); ok {
					jobs[kind] = want{len(job.Write), len(job.Move), len(job.Check)}
				}
			}
			if !maps.Equal(jobs, c.jobs) {
				t.Fatalf("got %+v, want %+v", jobs, c.jobs)
			}
		})
	}
}

func TestSurveyKeepsTheRepairsNearestToLoss(t *testing.T) {
	w := newWatch(100, 0)
	w.silence(1, 15, true)
	w.pass(65)
	c, n := newTally(w.picture()), 3*maxWaiting
	var v *catalog.View
	remotetest.New(t).View(func(empty *catalog.View) { v = empty })
	for gen := range n {
		first := catalog.NodeID(15) // one shard short
		if gen%1000 == 999 {
			first = 1
		}
		c.add(v, placedOn(uint64(gen+1), first))
		if len(c.repairs) > 2*maxWaiting {
			t.Fatal("the survey's memory has no bound")
		}
	}
	c.trim()
	urgent := n / 1000
	if c.short[15] != int64(urgent) || c.degraded() != int64(n) || c.waiting != int64(n) || c.lost != 0 {
		t.Fatalf("the census is %+v", c.census)
	}
	if len(c.repairs) != maxWaiting || c.repairs[urgent-1].rank != 5 || c.repairs[urgent].rank != 19 {
		t.Fatalf("%d repairs are queued, and the urgent ones do not lead", len(c.repairs))
	}
}

func TestMergingPagesFindsEveryDifference(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var want []expected
		var have []piece.Info
		var lacking, stray, lacks, extra []piece.Name
		for gen := range rng.Uint64N(40) {
			name := piece.Name{Gen: gen / 2, Attempt: gen}
			listed, held, size, missing := rng.IntN(3) > 0, rng.IntN(3) > 0, rng.Int64N(4)/3, rng.IntN(5) == 0
			if listed {
				want = append(want, expected{name, 0, missing})
			}
			if held {
				have = append(have, piece.Info{Name: name, Size: size})
			}
			if listed && !missing && (!held || size != 0) {
				lacking = append(lacking, name)
			} else if held && !listed {
				stray = append(stray, name)
			}
		}
		for more := true; more; {
			n := min(1+rng.IntN(10), len(have))
			more = n < len(have)
			var d difference
			want, d = mergePage(want, piece.ListPage{Pieces: have[:n], More: more})
			have, lacks = have[n:], append(lacks, d.lacks...)
			for _, e := range d.extra {
				extra = append(extra, e.Name)
			}
		}
		if !slices.Equal(lacks, lacking) || !slices.Equal(extra, stray) {
			t.Fatalf("seed %d: found %v lacking and %v stray, want %v and %v", seed, lacks, extra, lacking, stray)
		}
	}
}
