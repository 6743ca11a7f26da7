package e2e

import (
	"slices"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

func TestChangedCheckpointCostsOnlyItsChanges(t *testing.T) {
	c := start(t)
	received := func() int64 { return int64(metric(t, c.Nodes("gateway"), "granary_gateway_received_bytes_total")) }
	// Tensors differ in size, so one in 20 of them can be anything from 2% to 7% of the bytes.
	var first, second *checkpoint.Checkpoint
	for second == nil || second.Changed*22 < second.Size() || second.Changed*18 > second.Size() {
		first = newCheckpoint(t, 256*mib, 4)
		second = first.Next(checkpoint.Tensors)
	}
	push(t, c, repo, first)
	_, err := c.Client(cluster.Current).HF("repos", "tag", "create", repo, "first")
	must(t, err)
	sentBefore, storedBefore := received(), status(t, c).UniqueBytes
	if sentBefore < first.Size()/2 || storedBefore < first.Size()/2 {
		t.Fatalf("the first push of %d bytes sent %d and stored %d", first.Size(), sentBefore, storedBefore)
	}

	push(t, c, repo, second)
	sent := float64(received()-sentBefore) / float64(sentBefore)
	stored := float64(status(t, c).UniqueBytes-storedBefore) / float64(storedBefore)
	changed := float64(second.Changed) / float64(second.Size())
	t.Logf("%.1f%% changed, %.1f%% sent, %.1f%% stored", 100*changed, 100*sent, 100*stored)
	// The chunks at each changed tensor's two ends are new too.
	if max(sent, stored) > changed+0.02 || min(sent, stored) < changed-0.01 {
		t.Error("what was sent and stored should be about what changed")
	}

	pull(t, c, repo, first, "--revision", "first")
	pull(t, c, repo, second)
}

func TestPushCommitsWhileEveryHostIsStalled(t *testing.T) {
	c := start(t, "--placement-wait=1s")
	must(t, c.Sim("set", "host", "--stall", "1"))
	cp := newCheckpoint(t, 96*mib, 2)
	push(t, c, repo, cp)
	if st := status(t, c); st.Bundles.Staged == 0 || st.Bundles.Placed != 0 || st.Staging.Used < 3*st.UniqueBytes {
		t.Fatalf("every bundle should have three staged copies and no placement: %+v", st)
	}
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)

	must(t, c.Sim("reset", "host"))
	if st := await(t, c, cluster.Whole); st.Bundles.Placed == 0 {
		t.Fatalf("nothing was placed: %+v", st)
	}
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestCommitSurvivesTwoControlNodesAndTwoStagers(t *testing.T) {
	c := start(t)
	must(t, c.Sim("set", "host", "--stall", "1")) // so that the file depends on staging
	cp := newCheckpoint(t, 96*mib, 2)
	push(t, c, repo, cp)
	file, err := c.Inspect(repo, cp.Files[0].Name)
	must(t, err)
	leader := status(t, c).Leader
	followers := slices.DeleteFunc(c.Names("control"), func(name string) bool { return name == leader })
	must(t, c.Wipe(leader, followers[0], file.Bundles[0].Stagers[0], file.Bundles[0].Stagers[1]))

	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
	next := cp.Next(checkpoint.Everything)
	push(t, c, repo, next)
	must(t, c.Sim("reset", "host"))
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, next)
}

func TestFileSurvivesTwentyOfItsThirtyHosts(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 96*mib, 2)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	file, err := c.Inspect(repo, cp.Files[0].Name)
	must(t, err)
	bundle := file.Bundles[0]
	if file.SHA256 != cp.Files[0].SHA256() || file.Size != cp.Files[0].Size() || bundle.State != "placed" ||
		len(bundle.Stagers) != 0 || len(slices.Compact(slices.Sorted(slices.Values(bundle.Hosts)))) != 30 {
		t.Fatalf("inspect: %+v", file)
	}
	must(t, c.Wipe(bundle.Hosts[:20]...)) // all of the data shards
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
	if sum, _, err := c.Stats(); err != nil || sum.BytesOut < cp.Size()/2 {
		t.Errorf("the pull should have come from the hosts: %+v, %v", sum, err)
	}
	granary(t, c, "fsck")
}

func TestUploadLargerThanStagingThroughTinyCaches(t *testing.T) {
	c := start(t, "--staging-size=128MiB", "--cache-size=64MiB")
	cp := newCheckpoint(t, 400*mib, 2) // three copies are far more than the five stagers hold
	push(t, c, repo, cp)
	next := cp.Next(checkpoint.Tensors)
	push(t, c, repo, next)
	pull(t, c, repo, next)
	if st := await(t, c, cluster.Whole); st.Staging.Capacity != 5*128*mib {
		t.Errorf("staging holds %d bytes", st.Staging.Capacity)
	}
}
