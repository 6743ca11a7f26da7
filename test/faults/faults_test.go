package faults

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"granary/test/cluster"
)

var (
	soakFaults   = flag.Int("faults", 0, "faults that TestSoak injects into each cluster")
	soakClusters = flag.Int("clusters", 4, "clusters that TestSoak runs side by side")
	soakSeed     = flag.Uint64("seed", 0, "the seed of TestSoak's first cluster (default: random)")
)

func TestPromisesHoldUnderFaults(t *testing.T) { survive(t, Plan{Seed: 1, Faults: 2 * faultsInStorm}) }

func TestSoak(t *testing.T) {
	if *soakFaults == 0 {
		t.Skip("run `make soak`")
	}
	first := cmp.Or(*soakSeed, rand.Uint64N(1e6))
	for i := range uint64(*soakClusters) {
		t.Run(fmt.Sprint("seed-", first+i), func(t *testing.T) {
			t.Parallel()
			plan := []Plan{{Heavy: true}, {}, {Domains: 5}, {}}[(first+i)%4]
			plan.Seed, plan.Faults = first+i, *soakFaults
			if plan.Heavy {
				plan.Faults /= 3 // it needs far more time and space for each
			}
			survive(t, plan)
		})
	}
}

func survive(t *testing.T, plan Plan) {
	result, err := Run(t.Context(), cluster.New(t, plan.Options()), plan, t.Logf)
	for _, v := range result.Violations[:min(len(result.Violations), 10)] {
		t.Error(v)
	}
	t.Logf("%d faults: %v", result.Injected(), result.Faults)
	t.Logf("calls %v", result.Events)
	t.Logf("%d checks of the disks, %d cleanup passes, longest recovery %v, fullest stager %d MiB",
		result.DiskChecks, result.Cleanups, result.Recovery, result.Staged>>20)
	cluster.Must(t, err)
	if result.Events["commit_ok"] == 0 || result.Events["fetch_ok"] == 0 || result.DiskChecks == 0 || result.Cleanups == 0 {
		t.Error("the run did too little to show anything")
	}
}
