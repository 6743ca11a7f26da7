package e2e

import (
	"slices"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

func restaged(t *testing.T, c *cluster.Cluster) float64 {
	return metric(t, c.Nodes("gateway"), "granary_restaged_bytes_total")
}

func TestPushWaitsForMissingShardsAndStagesNothingAgain(t *testing.T) {
	c := start(t)
	cp, hosts := placed(t, c)
	next := cp.Next(checkpoint.Rows)
	must(t, c.Sim("set", "host", "--latency", "1s")) // so that the push arrives before any repair has ended
	must(t, c.Wipe(hosts[0]))
	granary(t, c, "remove", "--force", hosts[0])
	push(t, c, repo, next)
	if bytes := restaged(t, c); bytes > 0 {
		t.Errorf("%.0f bytes were staged again", bytes)
	}
	must(t, c.Sim("reset", "host"))
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, next)
}

func TestPushStagesAgainIfNoHostCanTakeAShard(t *testing.T) {
	c := start(t, "--hosts=30")
	cp, hosts := placed(t, c)
	must(t, c.Wipe(hosts[0]))
	granary(t, c, "remove", "--force", hosts[0])
	next := cp.Next(checkpoint.Rows)
	push(t, c, repo, next)
	if slices.ContainsFunc(whereabouts(t, c, next), func(b leaderapi.BundleInfo) bool { return len(b.Stagers) < 3 }) || restaged(t, c) == 0 {
		t.Error("the commit rests on a bundle with 29 shards")
	}
}

func TestRestartedHostsCostAPushNothing(t *testing.T) {
	c := start(t)
	cp, hosts := placed(t, c)
	before := whereabouts(t, c, cp)
	must(t, c.Kill(hosts[:4]...))
	must(t, c.Revive(hosts[:4]...))
	push(t, c, repo+"-fork", cp.Next(checkpoint.Rows))
	await(t, c, cluster.Whole)
	same := slices.EqualFunc(before, whereabouts(t, c, cp), func(a, b leaderapi.BundleInfo) bool { return slices.Equal(a.Hosts, b.Hosts) })
	if rebuilt := fullStatus(t, c).Repair.ShardsRebuilt; !same || rebuilt > 0 || restaged(t, c) > 0 {
		t.Errorf("%d shards were rebuilt, and %.0f bytes staged again", rebuilt, restaged(t, c))
	}
}

// heldPush loses a host, and pushes while no other can take its shards. It returns a bundle whose shard is then held.
func heldPush(t *testing.T, c *cluster.Cluster) (*checkpoint.Checkpoint, leaderapi.BundleInfo) {
	cp, hosts := placed(t, c)
	must(t, c.Sim("set", "host", "--bandwidth", "1000"))
	must(t, c.Wipe(hosts[0]))
	granary(t, c, "remove", "--force", hosts[0])
	next := cp.Next(checkpoint.Rows)
	push(t, c, repo, next)
	bundles := whereabouts(t, c, next)
	i := slices.IndexFunc(bundles, func(b leaderapi.BundleInfo) bool { return len(b.Hosts) == 29 })
	if i < 0 || len(bundles[i].Held) < 3 || restaged(t, c) > 0 {
		t.Fatalf("no shard is held on three stagers: %+v", bundles)
	}
	return next, bundles[i]
}

func TestHeldShardsSurviveTwentyHostsAndTwoStagers(t *testing.T) {
	c := start(t)
	next, b := heldPush(t, c)
	must(t, c.Wipe(slices.Concat(b.Hosts[:20], b.Held[:2])...))
	if st := awaitStatus(t, c, func(s leaderapi.Status) bool { return slices.Max(s.ShardsLeft[:11]) > 0 }); slices.Max(st.ShardsLeft[:10]) > 0 {
		t.Fatalf("the status leaves out the held shard: %v", st.ShardsLeft)
	}
	must(t, c.Sim("reset", "host"))
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, next)
}

func TestHeldShardsReachHostsAfterAPowerCut(t *testing.T) {
	c := start(t)
	next, _ := heldPush(t, c)
	hub := slices.Concat(c.Names("control"), c.Names("stager"))
	must(t, c.Kill(hub...))
	must(t, c.Sim("reset", "host"))
	must(t, c.Revive(hub...))
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, next)
}

func TestAShardOnOneStagerAddsNoMarginUntilItIsCopiedAgain(t *testing.T) {
	c := start(t)
	next, b := heldPush(t, c)
	others := slices.DeleteFunc(c.Names("stager"), func(name string) bool { return name == b.Held[2] })
	must(t, c.Kill(others...))
	must(t, c.Wipe(b.Held[:2]...))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.ShardsLeft[29] > 0 })

	// The hosts are still too slow to take the shard, so only stagers can restore the margin.
	must(t, c.Revive(slices.DeleteFunc(others, func(name string) bool { return slices.Contains(b.Held[:2], name) })...))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.ShardsLeft[29] == 0 })
	bundles := whereabouts(t, c, next)
	now := bundles[slices.IndexFunc(bundles, func(other leaderapi.BundleInfo) bool { return other.Hash == b.Hash })]
	if len(now.Hosts) != 29 || now.Reach.SafelyHeld != 1 {
		t.Fatalf("the shard was not copied to other stagers: %+v", now)
	}

	// A new copy is the tenth shard.
	must(t, c.Wipe(append(b.Hosts[:20], b.Held[2])...))
	must(t, c.Sim("reset", "host"))
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, next)
}
