package faults

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/test/cluster"
)

var (
	plant    = flag.Bool("planted", false, "run TestPlantedBugsAreCaught")
	allParts = flag.Bool("all-parts", false, "give each planted bug every client and fault, and not only those that it needs")
)

// mostFaults is how many faults a planted bug may take to be caught.
const mostFaults = 240

// TestPlantedBugsStillBuild fails as soon as a change to the product leaves a bug behind.
func TestPlantedBugsStillBuild(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			o := newOverlay(t, bug.edits)
			o.build(t, os.DevNull, o.packages...)
		})
	}
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plant {
		t.Skip("run `make planted`")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			binary := filepath.Join(t.TempDir(), "granary")
			newOverlay(t, bug.edits).build(t, binary, "./cmd/granary")
			t.Parallel() // only now, since the many processes of a cluster would starve the compiler
			plan := Plan{Seed: cmp.Or(*soakSeed, 1), Storms: mostFaults / faultsInRound, Only: parts(), Seeks: &bug.breaks}
			if *only == "" && !*allParts {
				plan.Only = strings.Split(bug.needs, ",")
			}
			if bug.restore {
				plan.Restore, plan.Storms = true, 1
			}
			if bug.ailment != "" {
				plan = halfWorking(plan.Seed, 6)
				plan.Only, plan.Seeks = []string{bug.ailment}, &bug.breaks
			}
			opts := plan.Options()
			opts.Binary = binary
			c, err := cluster.Start(opts)
			cluster.Must(t, err)
			defer c.Close()
			result, err := Run(t.Context(), c, plan, func(string, ...any) {})
			i := slices.IndexFunc(result.Violations, func(v Violation) bool { return v.Promise == bug.breaks })
			if i < 0 {
				t.Fatalf("promise %d seems to hold: %.1000v, %v", bug.breaks, result.Violations, err)
			}
			t.Logf("caught after %d faults: %.1000v", result.Injected(), result.Violations[i])
		})
	}
}
