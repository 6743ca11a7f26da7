package patching_test

import (
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/patching"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// rig is a Scheduler with a catalog, and five stagers of 1 GiB.
type rig struct {
	*patching.Scheduler
	t       *testing.T
	catalog *catalogtest.Rig
	nodes   *upkeeptest.Watch
	repo    catalog.RepoID
	tasks   []*dispatch.Task
}

func inBubble(t *testing.T, test func(*testing.T, *rig)) {
	c := catalogtest.New(t)
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, catalog: c, nodes: upkeeptest.NewWatch(0, 0), repo: c.NewRepo("admin/run")}
		r.nodes.Run(1)
		for _, name := range []string{"stager-1", "stager-2", "stager-3"} {
			catalogtest.Do(c, storage.AddNodes{Nodes: []storage.Node{{Name: name, Role: storage.Stager, URL: "http://" + name, BootID: 1}}})
		}
		leading := tenure.New(t.Context(), remote.New(nil, nil), func(f func(*catalog.View) error) error { return f(c.View()) })
		r.Scheduler = patching.New(leading, r.nodes.Picture, func(tasks ...*dispatch.Task) { r.tasks = append(r.tasks, tasks...) })
		test(t, r)
	})
}

func (r *rig) expect(e leaderapi.Expect) {
	e.Repo = r.repo
	must.Get(r.Expect(r.t.Context(), e))
}

// upload announces a full bundle, and stages it.
func (r *rig) upload(n byte) xet.Hash {
	hash := xet.Hash{1, n}
	r.expect(leaderapi.Expect{Hash: hash})
	gen := catalogtest.Do(r.catalog, storage.OpenUpload{Hash: hash}).Gen
	record := storage.RecordUpload{User: r.catalog.Admin, Ref: bundle.Ref{Gen: gen, Hash: hash, BodyLen: 60 << 20, TableLen: uint32(bundle.TableLen(2))}}
	for id := range catalog.NodeID(storage.Copies) {
		record.Receipts = append(record.Receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	catalogtest.Do(r.catalog, record)
	return hash
}

func (r *rig) commit(hash xet.Hash) {
	f := files.File{FileInfo: files.FileInfo{SHA256: catalog.SHA256(hash), Hash: hash, Size: 9},
		Recipe: files.Recipe{Bundles: []xet.Hash{hash}, Terms: []files.Term{{End: 2, Size: 9}}}}
	catalogtest.Do(r.catalog, files.RecordFiles{Repo: r.repo, User: r.catalog.Admin, Files: []files.File{f}})
	r.catalog.Commit(r.repo, trees.Change{Path: "w.bin", Kind: trees.Large, SHA256: f.SHA256, Size: f.Size})
}

func (r *rig) plan(hash xet.Hash, bases ...xet.Hash) {
	b := leaderapi.BundlePlan{Hash: hash}
	for i, base := range bases {
		b.Plan = append(b.Plan, patch.Segment{Offset: int64(i), Len: 1, Base: base.String()})
	}
	must.Get(r.TakePlans(r.t.Context(), leaderapi.Plans{User: r.catalog.Admin, Repo: r.repo, Bundles: []leaderapi.BundlePlan{b}}))
}

func (r *rig) holds(hash xet.Hash) bool {
	g := storage.CurrentGeneration(r.catalog.View(), hash)
	return r.Holds(r.catalog.View(), r.nodes.Picture(), &g)
}

// heldFor returns how long a bundle stays held, if meanwhile is called every second.
func (r *rig) heldFor(hash xet.Hash, meanwhile func(since time.Duration)) time.Duration {
	began := time.Now()
	for r.holds(hash) && time.Since(began) < time.Hour {
		time.Sleep(time.Second)
		meanwhile(time.Since(began))
	}
	return time.Since(began)
}

func TestHeldBundlesTakeAQuarterOfStagingAtMost(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		for n := range byte(6) {
			if held := r.holds(r.upload(n)); held != (n < 4) {
				t.Fatalf("bundle %d is held: %t", n, held)
			}
		}
		first := xet.Hash{1, 0}
		r.plan(first)
		if r.holds(first) || !r.holds(r.upload(9)) || r.Held() != 4 {
			t.Error("a bundle with no base has not made room for another")
		}
	})
}

func TestEveryHoldEnds(t *testing.T) {
	uploading := func(r *rig, _ time.Duration) { r.expect(leaderapi.Expect{}) }
	for name, c := range map[string]struct {
		committed bool
		meanwhile func(*rig, time.Duration)
		want      time.Duration
	}{
		"an abandoned upload":          {false, func(*rig, time.Duration) {}, leaderapi.HoldFor},
		"an upload that never ends":    {false, uploading, 10 * time.Minute},
		"a commit whose gateway died":  {true, uploading, leaderapi.PlanWithin},
		"the same among other commits": {true, func(r *rig, _ time.Duration) { r.expect(leaderapi.Expect{Planning: time.Second}) }, 2 * leaderapi.PlanWithin},
		"planning that never ends":     {true, func(r *rig, since time.Duration) { r.expect(leaderapi.Expect{Planning: since}) }, 10 * time.Minute},
	} {
		inBubble(t, func(t *testing.T, r *rig) {
			hash := r.upload(0)
			if c.committed {
				r.commit(hash)
			}
			if got := r.heldFor(hash, func(since time.Duration) { c.meanwhile(r, since) }); got != c.want+time.Second {
				t.Errorf("%s: its bundle was held for %v", name, got)
			}
		})
	}
}

func TestABundleIsNotHeldOnAFailingOrDrainingStager(t *testing.T) {
	for name, fail := range map[string]func(*upkeeptest.Watch){
		"silent":   func(w *upkeeptest.Watch) { w.Silence(1, 1, true) },
		"draining": func(w *upkeeptest.Watch) { w.Records[0].Draining = true },
	} {
		inBubble(t, func(t *testing.T, r *rig) {
			hash := r.upload(0)
			before := r.holds(hash)
			fail(r.nodes)
			r.nodes.Run(4)
			if !before || r.holds(hash) {
				t.Errorf("a %s stager does not end the hold", name)
			}
		})
	}
}

func TestAVersionIsCodedOnlyAfterTheOneBefore(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		base, second, third := r.upload(0), r.upload(1), r.upload(2)
		r.plan(base)
		r.plan(second, base)
		r.plan(third, second)
		if len(r.tasks) != 1 {
			t.Fatalf("%d jobs have started at once", len(r.tasks))
		}
		time.Sleep(leaderapi.HoldFor / 2)
		must.Do(r.StartJobs())
		if len(r.tasks) != 2 {
			t.Error("a job that never ends holds up the next version")
		}
	})
}

func TestSendingAStoredBundleAgainDoesNotHaveItRecoded(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		stored, base := r.upload(0), r.upload(1)
		r.plan(stored)
		r.plan(base)
		r.expect(leaderapi.Expect{Hash: stored})
		r.plan(stored, base)
		if len(r.tasks) > 0 {
			t.Error("a job has started")
		}
	})
}
