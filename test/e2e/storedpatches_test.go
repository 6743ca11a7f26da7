package e2e

import (
	"fmt"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// storing is a cluster that stores new versions of weights as patches.
type storing struct {
	*cluster.Cluster
	t *testing.T
}

func startStoring(t *testing.T, flags ...string) storing {
	return storing{start(t, append(flags, "--store-patches")...), t}
}

// sent returns the bytes that the hosts receive during do and until staging is empty, before erasure coding.
func (c storing) sent(do func()) int64 {
	c.t.Helper()
	before, _, err := c.Stats()
	must(c.t, err)
	do()
	await(c.t, c.Cluster, cluster.Drained)
	after, _, err := c.Stats()
	must(c.t, err)
	return (after.BytesIn - before.BytesIn) / 3
}

// sendsAtMost fails unless do sends the hosts at most a share of size bytes.
func (c storing) sendsAtMost(share float64, size int64, what string, do func()) {
	c.t.Helper()
	got := float64(c.sent(do)) / float64(size)
	c.t.Logf("%s: %.4f", what, got)
	if got > share {
		c.t.Fatalf("%s sent the hosts %.3f of its size, and not at most %.3f", what, got, share)
	}
}

// pushTagged pushes a version, and tags it with its number.
func (c storing) pushTagged(n int, cp *checkpoint.Checkpoint) {
	c.t.Helper()
	push(c.t, c.Cluster, repo, cp)
	_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; h.create_tag(sys.argv[1], tag=sys.argv[2])", repo, fmt.Sprint("v", n))
	must(c.t, err)
}

func TestTrainedVersionsReachTheHostsAsPatchesAndOutliveThem(t *testing.T) {
	c := startStoring(t, "--gateway-memory=768MiB")
	versions := []*checkpoint.Checkpoint{newCheckpoint(t, 80*mib, 2)}
	c.sent(func() { c.pushTagged(0, versions[0]) })
	for n := 1; n < 3; n++ {
		versions = append(versions, versions[n-1].Next(checkpoint.Trained))
		c.sendsAtMost(0.05, versions[n].Size(), "a trained version", func() { c.pushTagged(n, versions[n]) })
	}
	must(t, c.Wipe(append(c.Names("host")[:20], c.Names("stager")[:2]...)...))
	must(t, c.Sim("drop-caches"))
	for n, cp := range versions {
		pull(t, c.Cluster, repo, cp, "--revision", fmt.Sprint("v", n))
	}
}
