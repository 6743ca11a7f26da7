package retention_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

const longCommits, longFiles = 100, 200

var lastThree = retention.Expiry{Rule: policies.Rule{Last: 3}}

// longHistory makes a repository in which each commit overwrites every file, with one of five versions.
func longHistory(t *testing.T) (*catalogtest.Rig, catalog.RepoID) {
	r := catalogtest.New(t)
	id := r.NewRepo("admin/run")
	var versions [5][]trees.Change
	for i := range longCommits {
		v := &versions[i%len(versions)]
		for n := len(*v); n < longFiles; n++ {
			*v = append(*v, r.Put(id, fmt.Sprint("rank-", n), trees.Large, fmt.Sprint(i, "/", n)))
		}
		r.Commit(id, *v...)
	}
	return r, id
}

// heapWatch notes the most live memory at any twentieth time that a walk asks whether it is to stop.
type heapWatch struct {
	context.Context
	calls int
	peak  int64
}

func (w *heapWatch) Err() error {
	if w.calls%20 == 0 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		w.peak = max(w.peak, int64(m.HeapAlloc))
	}
	w.calls++
	return nil
}

func TestAPlanHoldsLittleForEachFileOfEachCommit(t *testing.T) {
	r, id := longHistory(t)
	repo, _ := repos.ByID(r.View(), id)
	before, during := &heapWatch{Context: t.Context()}, &heapWatch{Context: t.Context()}
	must.Do(before.Err())
	must.Get(lastThree.Plan(during, r.View(), repo))
	if each := (during.peak - before.peak) / (longCommits * longFiles); each > 100 {
		t.Errorf("it holds %d bytes for each", each)
	}
}

func TestAHistoryIsReadOnceForAllBranchesAndNotAgainForATag(t *testing.T) {
	r, id := longHistory(t)
	repo, _ := repos.ByID(r.View(), id)
	var p *retention.Planner
	plan := func() {
		p = lastThree.Planner()
		must.Get(p.Plan(t.Context(), r.View(), repo))
	}
	alone := testing.AllocsPerRun(1, plan)
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: id, Tag: true, Name: "v1"})
	if mending := testing.AllocsPerRun(1, func() { must.Get(p.Mend(t.Context(), r.View(), repo, nil, 0)) }); mending > alone/10 {
		t.Errorf("a plan allocates %v times, and mending it %v times", alone, mending)
	}
	for i := range 20 {
		history(r, id, []string{fmt.Sprintf("@eval%d results:%[1]d", i)})
	}
	if branched := testing.AllocsPerRun(1, plan); branched > 2*alone {
		t.Errorf("a plan allocates %v times, and with 20 more branches %v times", alone, branched)
	}
}

func TestABranchForEachStepCostsInProportionToTheSteps(t *testing.T) {
	allocated := func(steps int) uint64 {
		r := catalogtest.New(t)
		id := r.NewRepo("admin/run")
		for step := range steps {
			history(r, id, []string{fmt.Sprint("@train model.safetensors=", 1000+step)})
			catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: id, Name: fmt.Sprint("step", 1000+step), From: "train"})
		}
		repo, _ := repos.ByID(r.View(), id)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		must.Get(lastThree.Plan(t.Context(), r.View(), repo))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(100), allocated(800); many > 16*few {
		t.Errorf("a plan allocates %d bytes, and with eight times the steps %d", few, many)
	}
}
