package e2e

import (
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/hedge"
)

// The first push finds neither the previous version's tables nor its bytes on a stager. The second finds the tables.
func TestAColdPushEndsBeforeItsBaseIsReadAndStillReachesTheHostsAsPatches(t *testing.T) {
	c := startStoring(t)
	cp := newCheckpoint(t, 24*mib, 2)
	c.sent(func() { push(t, c.Cluster, repo, cp) })
	var lateKeepers func() float64 // since the push that is to leave the base with them
	for i := range 2 {
		if i == 0 {
			must(t, c.Sim("drop-caches"))
		} else {
			must(t, c.Wipe(c.Names("stager")...))
			must(t, c.Revive(c.Names("stager")...))
		}
		lateKeepers = watchLate(t, c.Cluster, hedge.LateKeptCopy, hedge.LatePlacer, hedge.LateStager)
		cp = cp.Next(checkpoint.Trained)
		c.sendsAtMost(0.1, cp.Size(), "a cold push", func() {
			must(t, c.Sim("set", "host", "--bandwidth=500kB"))
			push(t, c.Cluster, repo, cp)
			if c.compared("patched") > 0 {
				t.Error("the client has waited for the hosts to give a base")
			}
			must(t, c.Sim("set", "host", "--bandwidth=0"))
		})
	}
	lateBundles, before := watchLate(t, c.Cluster, hedge.LateIndex, hedge.LateCoder), c.compared("later")
	savesOncePrompt(t, func() miss {
		cp = cp.Next(checkpoint.Trained)
		c.sendsAtMost(0.1, cp.Size(), "the next push", func() { push(t, c.Cluster, repo, cp) })
		if c.compared("patched") == 0 {
			explained := lateBundles() >= max(c.compared("later")-before, 1) || lateKeepers() > 0
			return missed(t, explained, "the stagers have not kept the base that they fetched")
		}
		return ""
	})
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, cp)
}

func TestEditedRowsReachTheHostsAsPatches(t *testing.T) {
	c := startStoring(t)
	cp := newCheckpoint(t, 64*mib, 2)
	c.sent(func() { push(t, c.Cluster, repo, cp) })
	for range 2 {
		cp = cp.Next(checkpoint.Rows)
		c.sendsAtMost(0.008, cp.Size(), "edited rows", func() { push(t, c.Cluster, repo, cp) }) // their chunks take 0.02
	}
	must(t, c.Sim("drop-caches"))
	pull(t, c.Cluster, repo, cp)
}
