package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

func keyFlag(c *cluster.Cluster) string { return "--key=" + filepath.Join(c.Dir, "cluster.key") }

// pushToStagingOnly leaves the stagers cut off from the hosts.
func pushToStagingOnly(t *testing.T, c *cluster.Cluster) *checkpoint.Checkpoint {
	t.Helper()
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false))
	cp := newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	if s := status(t, c); s.Bundles.Staged == 0 || s.Bundles.Placed > 0 {
		t.Fatalf("the file is not in staging alone: %+v", s)
	}
	return cp
}

// expectIntact runs cleanup, and then checks that the file can be read from the hosts.
func expectIntact(t *testing.T, c *cluster.Cluster, cp *checkpoint.Checkpoint) {
	t.Helper()
	granary(t, c, "gc")
	granary(t, c, "fsck", "--deep")
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

// restoreCatalog wipes the control nodes and starts them from a backup.
func restoreCatalog(t *testing.T, c *cluster.Cluster, seed cluster.Node, flags ...string) {
	t.Helper()
	must(t, c.Wipe(c.Names("control")...))
	granary(t, c, append([]string{"control", "restore", keyFlag(c), "--dir", c.NodeDir("control-0"), "--hosts", seed.Name + "=" + seed.PeerURL}, flags...)...)
	must(t, c.Revive(c.Names("control")...))
	must(t, c.Reinstate())
}

func TestAcceptingLossKeepsShardsThatWerePlacedLater(t *testing.T) {
	c := start(t)
	controls, hosts := c.Names("control"), c.Nodes("host")
	unheardOf, down := hosts[:5], c.Names("host")[5:33]
	addAgain := []string{"host", "add"}
	for _, host := range unheardOf {
		granary(t, c, "remove", "--force", host.Name)
		addAgain = append(addAgain, host.Name+"="+host.PeerURL)
	}
	cp := pushToStagingOnly(t, c)

	// Two control nodes hold the commit. The other three alone learn of five hosts and of the shards.
	await(t, c, func(cluster.Status) bool { return metricsAgree(t, c, "granary_raft_applied_index") })
	must(t, c.Kill(controls[3:]...))
	granary(t, c, addAgain...)
	must(t, c.Heal())
	await(t, c, cluster.Whole)
	must(t, c.Wipe(controls[:3]...))
	must(t, c.Kill(down...))
	must(t, c.Revive(controls...))
	eventually(t, "the loss is accepted", func() bool {
		_, err := c.Granary("control", "replace", controls[0], "--accept-loss", keyFlag(c))
		return err == nil
	})

	// Too few hosts are there to rebuild the file. The others return under another leader.
	granary(t, c, "gc")
	await(t, c, func(cluster.Status) bool { return metric(t, c.Nodes("control"), "granary_control_voting") == 5 })
	must(t, c.Terminate(status(t, c).Leader))
	must(t, c.Revive(down...))
	granary(t, c, addAgain...)
	await(t, c, cluster.Whole) // with no further command
	expectIntact(t, c, cp)
}

// metricsAgree reports whether all control nodes give one value.
func metricsAgree(t *testing.T, c *cluster.Cluster, name string) bool {
	var values []float64
	for node := range slices.Chunk(c.Nodes("control"), 1) {
		values = append(values, metric(t, node, name))
	}
	return slices.Min(values) == slices.Max(values)
}

func TestOldControlDisksKeepShardsThatWerePlacedLater(t *testing.T) {
	c := start(t)
	controls := c.Names("control")
	cp := pushToStagingOnly(t, c)
	must(t, c.Pause(controls...))
	for _, name := range controls {
		must(t, c.Snapshot(name))
	}
	must(t, c.Resume(controls...))
	must(t, c.Heal())
	await(t, c, cluster.Whole)
	must(t, c.Kill(controls...))
	for _, name := range controls {
		must(t, c.Rollback(name))
	}
	must(t, c.Revive(controls...))
	push(t, c, "admin/other", newCheckpoint(t, 2*mib, 1)) // which must not get the numbers of those shards
	expectIntact(t, c, cp)
}

func TestBackupOutlivesTheReplacementOfItsBundles(t *testing.T) {
	c := start(t)
	cp, hosts := newCheckpoint(t, 2*mib, 1), c.Names("host")
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	granary(t, c, "control", "backup", keyFlag(c))

	must(t, c.Kill(hosts[6:]...))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	eventually(t, "the file is stored again", func() bool {
		push(t, c, "admin/elsewhere", cp)
		return status(t, c).Bundles.Lost == 0
	})
	must(t, c.Revive(hosts[6:]...))
	await(t, c, cluster.Whole)
	granary(t, c, "gc")

	restoreCatalog(t, c, c.Nodes("host")[0])
	expectIntact(t, c, cp)
}

func TestBackupOutlivesItsHosts(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 32})
	cp, hosts := newCheckpoint(t, 2*mib, 1), c.Names("host")
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	first := takeBackup(t, c)
	before, _, err := c.Stats()
	must(t, err)
	for half := range slices.Chunk(hosts, 16) {
		must(t, c.Wipe(half...))
		must(t, c.Revive(half...))
		await(t, c, func(s cluster.Status) bool {
			now, _, err := c.Stats()
			return err == nil && cluster.Whole(s) && now.StoredBytes >= before.StoredBytes
		})
		// One spare shard of the bundle outweighs what the backup has lost, so the bytes do not show that it is mended.
		await(t, c, backupHas(allShards))
	}
	restoreCatalog(t, c, c.Nodes("host")[0], "--backup", first)
	expectIntact(t, c, cp)
}

func TestCleanupFreesWhatAnExpiredBackupHeld(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	push(t, c, repo, newCheckpoint(t, 2*mib, 1))
	await(t, c, cluster.Whole)
	granary(t, c, "control", "backup", keyFlag(c))
	deleteRepo(t, c, repo)
	time.Sleep(grace)
	collect(t, c)
	if sum, _, err := c.Stats(); err != nil || sum.StoredBytes > 2*mib {
		t.Fatalf("the hosts still hold %d bytes (%v)", sum.StoredBytes, err)
	}

	// Whichever backup is kept now, none of its files is missing.
	restoreCatalog(t, c, c.Nodes("host")[0])
	granary(t, c, "fsck")
}

func TestRestoringTheWrongBackupCanBeUndone(t *testing.T) {
	c := start(t)
	backUp := func() string { return strings.Fields(granary(t, c, "control", "backup", keyFlag(c)))[1] }
	older, cp := backUp(), newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	newer := backUp()

	restoreCatalog(t, c, c.Nodes("host")[0], "--backup", older)
	if s := await(t, c, cluster.Whole); s.UniqueBytes != 0 {
		t.Fatalf("the older backup has %+v", s)
	}
	backUp()
	granary(t, c, "gc")
	restoreCatalog(t, c, c.Nodes("host")[0], "--backup", newer)
	expectIntact(t, c, cp)
}
