package e2e

// The hub forgoes some savings if a node is a moment late, as on a loaded machine. This file lets their tests check that premise.

import (
	"fmt"
	"slices"
	"testing"

	"granary/internal/hedge"
	"granary/test/cluster"
)

// watchLate returns a function that tells how many things of these kinds the hub has found late since this call.
// Only hosts may restart in between.
func watchLate(t *testing.T, c *cluster.Cluster, kinds ...hedge.Late) func() float64 {
	total := func() (sum float64) {
		for _, what := range kinds {
			sum += metric(t, slices.Concat(c.Nodes("control"), c.Nodes("stager"), c.Nodes("gateway")), fmt.Sprintf("granary_late_total{what=%q}", what))
		}
		return sum
	}
	before := total()
	return func() float64 { return total() - before }
}

// void says why a try has shown nothing. It is empty for a try that has passed.
type void string

// missed fails the test at once, unless the hub has counted lateness that explains the miss.
func missed(t *testing.T, explained bool, format string, args ...any) void {
	t.Helper()
	what := fmt.Sprintf(format, args...)
	if !explained {
		t.Fatal(what + ", and no lateness explains it")
	}
	return void(what)
}

// untilJudged is start for a test that may be void. That one is set up again, on a new cluster and with the same weights.
func untilJudged(t *testing.T, try func(*testing.T, *cluster.Cluster) void, flags ...string) {
	t.Parallel()
	for range 12 {
		checkpointsMade.Delete(t)
		c := cluster.New(t, cluster.Options{Args: flags})
		why := try(t, c)
		if why == "" || t.Failed() {
			return
		}
		t.Log("void, because a node was late:", why)
		must(t, c.Stop())
	}
	t.Fatal("a node was late in every try")
}
