package e2e

import (
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

const grace = time.Second

// collect runs the pass that retires and the pass that deletes.
func collect(t *testing.T, c *cluster.Cluster) (r leaderapi.GCReport) {
	t.Helper()
	granary(t, c, "gc")
	time.Sleep(grace)
	must(t, c.JSON(&r, "gc", "--json"))
	return r
}

func deleteRepo(t *testing.T, c *cluster.Cluster, name string) {
	t.Helper()
	_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub; huggingface_hub.delete_repo(sys.argv[1])", name)
	must(t, err)
}

func TestDeletingARepositoryFreesOnlyWhatNoOtherUses(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	kept, hosts := placed(t, c)
	before := status(t, c).UniqueBytes
	push(t, c, "admin/twin", kept.Next(checkpoint.Tensors))
	push(t, c, "admin/other", newCheckpoint(t, 16*mib, 2))
	await(t, c, cluster.Whole)

	hasPack := storing{c, t}.leaderStatus().Patches.Bundles > 0 // The chunks around small tensors can make a patch pay.
	deleteRepo(t, c, "admin/twin")
	deleteRepo(t, c, "admin/other")
	if hasPack {
		collect(t, c) // A pack's grace begins when its last patch is deleted.
	}
	if r := collect(t, c); r.DeletedBundles == 0 || status(t, c).UniqueBytes != before {
		t.Fatalf("the pass did %+v, and left %d bytes of %d", r, status(t, c).UniqueBytes, before)
	}
	tight(t, c)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, kept)

	// A host that misses the deletes is swept when it returns.
	must(t, c.Kill(hosts[0]))
	deleteRepo(t, c, repo)
	if r := collect(t, c); len(r.Unreached) != 1 {
		t.Fatalf("the pass did %+v", r)
	}
	must(t, c.Revive(hosts[0]))
	await(t, c, func(s cluster.Status) bool {
		sum, all, err := c.Stats()
		return err == nil && len(all) == 40 && sum.StoredBytes == 0 && s.UniqueBytes == 0 && s.LogicalBytes == 0
	})
}

func TestClientWhoseCacheNamesCollectedBundles(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	for _, version := range []string{cluster.Current, cluster.V132} {
		client, cp := c.Client(version), newCheckpoint(t, 16*mib, 2)
		must(t, upload(client, repo, cp))
		deleteRepo(t, c, repo)
		if r := collect(t, c); r.DeletedBundles == 0 || status(t, c).UniqueBytes != 0 {
			t.Fatalf("the pass did %+v", r)
		}
		must(t, upload(client, repo, cp)) // even at the first try, since the epoch has changed
		must(t, c.Sim("drop-caches"))
		pull(t, c, repo, cp)
		deleteRepo(t, c, repo)
	}
}
