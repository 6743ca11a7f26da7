package faults

import (
	"fmt"
	"slices"
	"time"

	"granary/test/cluster"
)

const (
	drawnInStorm   = 12
	mishapsInStorm = 4
	// faultsInRound counts a storm and the three trials that follow it.
	faultsInRound = drawnInStorm + mishapsInStorm + 3

	stagingCap = 128 << 20
	leastGrace = time.Second
)

// Plan is the size of a run.
type Plan struct {
	Seed   uint64 // decides faults and traffic, but not their timing
	Storms int
	// Heavy makes pushes fewer and so large that they fill staging and overflow the caches.
	Heavy bool
	// Domains is the number of failure domains, or 0 for none.
	Domains int
	// Restore puts a backup before the storms, and after them loses the catalog and restores it.
	Restore bool
	// FaultyDisks gives the storms diskMishaps in place of the other mishaps.
	FaultyDisks bool
	// ObjectStorage puts half of the hosts behind an S3 server, and gives the storms storageMishaps in place of the others.
	ObjectStorage bool
	// HalfWorking makes each storm one of every ailment, in place of all other faults and the trials.
	HalfWorking bool
	// Only, if set, narrows a run to these mishaps, ailments and trials, and to these of "drawn faults",
	// "stock clients", "servers", "ranks", "buckets", "releases", "undos", "pruning", "retention", "claims", "tuning" and "guests".
	// It is for finding the cause of a violation.
	Only []string
	// Seeks, if set, keeps the run going until this promise is broken or the hub is stuck. One bug often
	// breaks several promises, and which of them is seen first is a matter of timing.
	Seeks *Promise
}

func (p Plan) has(part string) bool { return len(p.Only) == 0 || slices.Contains(p.Only, part) }

// Options is the cluster that Run expects: small staging and caches, and cleanup with almost no grace.
func (p Plan) Options() cluster.Options {
	opts := cluster.Options{Gateways: 3, Args: []string{fmt.Sprint("--domains=", p.Domains), fmt.Sprint("--gc-grace=", leastGrace),
		fmt.Sprint("--staging-size=", stagingCap), "--cache-size=64MiB", "--host-latency=20ms"}}
	if p.HalfWorking {
		opts.Hosts = 12 * p.Domains
	}
	if p.ObjectStorage {
		opts.Hosts, opts.S3Hosts = 40, 20
	}
	return opts
}

func (p Plan) workload(c *cluster.Cluster, h *History) *Workload {
	w := &Workload{Endpoints: c.Gateways(), User: c.User, Token: c.Token, Seed: p.Seed,
		Clients: 12, Size: 2 << 20, Think: 180 * time.Millisecond, History: h}
	switch {
	case p.Heavy:
		w.Size, w.Think, w.Keep = 64<<20, time.Second, 768<<20
	case p.Restore:
		w.Size = 512 << 10 // nothing that the backup has is freed
	}
	return w
}

// Result is what a run did and found.
type Result struct {
	Violations []Violation
	Faults     map[string]int // by kind and role
	Events     map[string]int // by kind and outcome
	Pulls      map[string]int // what the servers that run `granary pull` did and suffered
	DiskChecks int
	Cleanups   int
	Compacted  int64 // bundles
	Expired    int64 // files that a retention rule took
	Staged     int64 // the most bytes seen on one stager
	Space      int64 // the most bytes seen in the cluster's folder
	// Patched counts the tuners' versions that were seen stored as patches, and PatchedAtEnd their files that were so on the bad day.
	Patched, PatchedAtEnd int64
	// Deep counts those versions that leaned on a patched one.
	Deep int64
	// Recovery is the longest time from the end of a storm until everything was repaired.
	Recovery time.Duration
	// Waits is, for each ailment, the longest that a push and its downloads took.
	Waits map[string]time.Duration
}

// Injected is the number of faults.
func (r Result) Injected() int { return total(r.Faults) }

func total(counts map[string]int) (n int) {
	for _, count := range counts {
		n += count
	}
	return n
}
