package e2e

// The hub forgoes some savings if a node is a moment late, as on a loaded machine. This file lets their tests check that premise.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/hedge"
	"granary/test/cluster"
)

// countLate returns how many things of these kinds the hub's nodes have found late since they started.
func countLate(t *testing.T, c *cluster.Cluster, kinds ...hedge.Late) (sum float64) {
	for _, what := range kinds {
		sum += metric(t, slices.Concat(c.Nodes("control"), c.Nodes("stager"), c.Nodes("gateway")), fmt.Sprintf("granary_late_total{what=%q}", what))
	}
	return sum
}

// watchLate returns a function that counts those since this call. Only hosts may restart in between.
func watchLate(t *testing.T, c *cluster.Cluster, kinds ...hedge.Late) func() float64 {
	before := countLate(t, c, kinds...)
	return func() float64 { return countLate(t, c, kinds...) - before }
}

// miss says which saving a push has gone without. It is empty if the push has shown the saving.
type miss string

// missed fails the test at once, unless the hub has counted lateness that explains the miss.
func missed(t *testing.T, explained bool, format string, args ...any) miss {
	t.Helper()
	what := fmt.Sprintf(format, args...)
	if !explained {
		t.Fatal(what + ", and no lateness explains it")
	}
	return miss(what)
}

// savesOncePrompt goes on with a run of pushes until one shows its saving. Each must keep every other promise, and the same
// cluster must get over its lateness. All those pauses together outlast the longest time for which a node is passed over.
func savesOncePrompt(t *testing.T, push func() miss) {
	t.Helper()
	for range 14 {
		what := push()
		if what == "" {
			return
		}
		t.Log("a node was late, so", what)
		time.Sleep(hedge.LeastShun)
	}
	t.Fatal("the saving has not come back")
}

// The other tests meet a late stager only by chance. This one is frozen for long enough to be late, and wakes during the push or just after it.
func TestAStepIsSavedThoughItsBasesStagerIsLate(t *testing.T) {
	c := startStoring(t)
	r, trainer := &training{t, c.Cluster, newCheckpoint(t, 8*mib, 1)}, newPusher(t, c.Cluster)
	pushOwn := func() { trainer.push(anyAmount, repo, contentsOf(t, r.cp).inFolder(t)) }
	pushStock := func() { push(t, c.Cluster, repo, r.cp) }
	c.sent(pushOwn)
	for _, send := range []func(){pushOwn, pushStock} {
		r.cp = r.cp.Next(checkpoint.Step)
		keeper, woken := r.busiestKeeper()[0].Name, make(chan error, 1)
		c.sendsAtMost(0.1, r.cp.Size(), "a step with a late stager", func() {
			must(t, c.Pause(keeper))
			time.AfterFunc(3*time.Second, func() { woken <- c.Resume(keeper) })
			send()
			must(t, <-woken)
		})
		pull(t, c.Cluster, repo, r.cp)
	}
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, r.cp)
	granary(t, c.Cluster, "fsck", "--deep")
}
