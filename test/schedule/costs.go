package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// Each run writes measuredCosts, and `make test-times` copies that to recordedCosts.
const (
	recordedCosts = "test/schedule/times.txt"
	measuredCosts = "bin/test/times.txt"
)

// cost is how long a job takes, and how many cores it keeps busy meanwhile, which is at least one.
type cost struct{ seconds, cores int }

// unknownCost starts a new test early, in case it is long.
var unknownCost = cost{seconds: 40, cores: 1}

// largeJobs need so much memory or disk that each takes the room of this many cores in the pool:
// one for each 2 GB of memory, or for each GB of disk if that is more.
var largeJobs = map[string]int{
	"known/patches/base_is_evicted_first_after_its_first_patch": 3,
}

func parseCosts(text string) (map[string]cost, error) {
	costs := map[string]cost{}
	for line := range strings.Lines(text) {
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &name, &c.seconds, &c.cores); err != nil {
			return nil, fmt.Errorf("%s: %q is not a job's name, seconds and cores: %w", recordedCosts, line, err)
		}
		costs[name] = c
	}
	return costs, nil
}

func formatCosts(results []result) string {
	var lines []string
	for _, r := range results {
		if r.err == nil {
			seconds := math.Ceil(r.took.Seconds())
			lines = append(lines, fmt.Sprintf("%s %.0f %.0f\n", r.job, seconds, max(r.cpu.Seconds()/seconds, 1)))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}
