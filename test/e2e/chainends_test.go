package e2e

import (
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/format/pack"
)

func TestChainsEndBetweenStepsIfThereIsACalm(t *testing.T) {
	c := start(t)
	r := holding{&training{t, c, newCheckpoint(t, 4*mib, 1)}, newPusher(t, c)}
	ended := func(when string) float64 {
		return metric(t, c.Nodes("stager"), `granary_chains_ended_total{when="`+when+`"}`)
	}
	step := func() {
		r.cp = r.cp.Next(checkpoint.SmallStep)
		r.trainer.push(anyAmount, repo, contentsOf(t, r.cp).inFolder(t))
	}
	step()
	for range pack.MaxDepth + 1 {
		step()
		r.until("the stagers are ready for the next step", func() bool { return len(r.where("granary_holding_waiting_bundles", 0)) == 0 })
	}
	if between, during := ended("between"), ended("during"); between == 0 || during > 0 {
		t.Errorf("%v chains ended between steps, and %v during them", between, during)
	}

	// Now steps meet ends that are under way, or leave no time for them.
	for range pack.MaxDepth {
		step()
	}
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, r.cp)
	granary(t, c, "fsck", "--deep") // It rebuilds every version.
}
