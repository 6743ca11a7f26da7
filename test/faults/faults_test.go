package faults

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"granary/test/cluster"
)

var (
	soakStorms   = flag.Int("storms", 0, "storms that TestSoak gives each cluster")
	soakClusters = flag.Int("clusters", 5, "clusters that TestSoak runs side by side")
	soakSeed     = flag.Uint64("seed", 0, "the seed of TestSoak's first cluster (default: random), or another for the storms of failing disks, of object storage and of half-working nodes")
	only         = flag.String("only", "", "narrow the runs to these parts, separated by commas: see Plan.Only")
)

func parts() []string { return strings.FieldsFunc(*only, func(r rune) bool { return r == ',' }) }

// These storms have every mishap and trial.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	survive(t, Plan{Seed: 1, Storms: (len(allMishaps) + mishapsInStorm - 1) / mishapsInStorm})
}

// These storms have disks of every role that fail or hang, among the everyday faults.
func TestSoakOfFailingDisks(t *testing.T) {
	if *soakStorms == 0 {
		t.Skip("run `make soak`")
	}
	t.Parallel()
	survive(t, Plan{Seed: cmp.Or(*soakSeed, 3), Storms: len(diskMishaps) / mishapsInStorm, FaultyDisks: true})
}

func TestPromisesHoldWithHostsInObjectStorage(t *testing.T) {
	t.Parallel()
	survive(t, Plan{Seed: cmp.Or(*soakSeed, 5), Storms: 1, ObjectStorage: true})
}

func TestNoClientWaitsLongWhileNodesHalfWork(t *testing.T) {
	t.Parallel()
	survive(t, halfWorking(cmp.Or(*soakSeed, 4), 1))
}

func TestSoakOfHalfWorkingNodes(t *testing.T) {
	if *soakStorms == 0 {
		t.Skip("run `make soak`")
	}
	t.Parallel()
	seed := cmp.Or(*soakSeed, rand.Uint64N(1e6))
	t.Log("seed", seed)
	survive(t, halfWorking(seed, 2))
}

// halfWorking has so few failure domains that the other three cannot take a bundle under the usual cap.
// It leaves out the clients that cost the most, since it runs beside the other storms.
func halfWorking(seed uint64, storms int) Plan {
	plan := Plan{Seed: seed, Storms: storms, Domains: 4, HalfWorking: true, Only: []string{"releases", "guests", "tuning"}}
	for _, a := range allAilments {
		plan.Only = append(plan.Only, a.name)
	}
	return plan
}

func TestRestoreBringsBackWhatTheBackupHeld(t *testing.T) {
	t.Parallel()
	survive(t, Plan{Seed: 2, Storms: 1, Restore: true})
}

func TestSoak(t *testing.T) {
	if *soakStorms == 0 {
		t.Skip("run `make soak`")
	}
	first := cmp.Or(*soakSeed, rand.Uint64N(1e6))
	for seed := first; seed < first+uint64(*soakClusters); seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			plan := []Plan{{Heavy: true}, {}, {Domains: 5}, {}, {Restore: true}}[seed%5]
			plan.Seed, plan.Storms = seed, *soakStorms
			if !plan.Restore {
				survive(t, plan)
				return
			}
			// A restore ends a run, so this cluster starts afresh every few storms.
			const between = 3
			for left := *soakStorms; left > 0 && !t.Failed(); left -= between {
				plan.Storms = min(left, between)
				t.Run(fmt.Sprint("restore-", plan.Seed), func(t *testing.T) { survive(t, plan) })
				plan.Seed += 5
			}
		})
	}
}

func survive(t *testing.T, plan Plan) {
	if *only != "" {
		plan.Only = parts()
	}
	result, err := Run(t.Context(), cluster.New(t, plan.Options()), plan, t.Logf)
	for _, v := range result.Violations[:min(len(result.Violations), 10)] {
		t.Error(v)
	}
	t.Logf("the storms made %d faults and %d calls, with %d commits and %d downloads that succeeded",
		result.Injected(), total(result.Events), result.Events["commit_ok"], result.Events["fetch_ok"])
	t.Logf("faults %v", result.Faults)
	t.Logf("calls %v", result.Events)
	t.Logf("servers %v", result.Pulls)
	t.Logf("%d checks of the disks, %d cleanup passes, %d compactions, %d expired files, longest recovery %v, fullest stager %d MiB, all folders %d MiB",
		result.DiskChecks, result.Cleanups, result.Compacted, result.Expired, result.Recovery, result.Staged>>20, result.Space>>20)
	t.Logf("%d versions were patched, %d of them on a patched one, and %d patched files met the bad day", result.Patched, result.Deep, result.PatchedAtEnd)
	if plan.HalfWorking {
		t.Logf("longest waits %v", result.Waits)
	}
	cluster.Must(t, err)
	if result.Events["commit_ok"] == 0 || result.Events["fetch_ok"] == 0 || result.DiskChecks == 0 || result.Cleanups == 0 {
		t.Error("the run did too little to show anything")
	}
	if plan.has("tuning") && (result.Patched == 0 || result.PatchedAtEnd == 0) {
		t.Error("the run patched nothing or kept no patch to its end, so it shows too little about patches")
	}
	if plan.has("pruning") && result.Compacted == 0 || plan.has("retention") && result.Expired == 0 {
		t.Error("the run gave no space back, so it shows nothing about compaction or retention")
	}
}
