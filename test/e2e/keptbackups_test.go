package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

func takeBackup(t *testing.T, c *cluster.Cluster) (id string) {
	t.Helper()
	return strings.Fields(granary(t, c, "control", "backup", keyFlag(c)))[1]
}

// backupHas is a condition on the shards of the first backup. The leader takes another if it finds that one beyond repair.
func backupHas(ok func(shards int) bool) func(cluster.Status) bool {
	return func(s cluster.Status) bool { return len(s.Backups) > 0 && ok(s.Backups[0].Shards) }
}

func allShards(n int) bool { return n == 30 }

func TestDrainMovesEveryKeptBackup(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 60})
	old, fresh := c.Names("host")[:30], c.Names("host")[30:]
	granary(t, c, append([]string{"drain"}, fresh...)...)
	older := takeBackup(t, c)
	cp := newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	newer := takeBackup(t, c)
	restoreCatalog(t, c, c.Nodes("host")[0], "--backup", older) // so that only a backup knows the file

	granary(t, c, append([]string{"drain", "--cancel"}, fresh...)...)
	granary(t, c, append([]string{"drain"}, old...)...)
	must(t, c.Wipe(old...))
	restoreCatalog(t, c, c.Nodes("host")[30], "--backup", newer)
	granary(t, c, "fsck", "--deep")
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestHostIsNotRemovedWhileABackupCannotLeaveIt(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 31})
	host, spare := c.Names("host")[0], c.Names("host")[30]
	granary(t, c, "drain", spare)
	takeBackup(t, c)
	must(t, c.RefuseWrites(spare))
	granary(t, c, "drain", "--cancel", spare)
	granary(t, c, "drain", "--no-wait", host)
	if _, err := c.Granary("remove", host); err == nil {
		t.Fatal("a host was removed with a backup's shard on it")
	}
	await(t, c, func(cluster.Status) bool {
		var s leaderapi.Status
		must(t, c.JSON(&s, "status", "--json"))
		return slices.ContainsFunc(s.Nodes, func(n leaderapi.NodeStatus) bool { return n.Name == host && n.PiecesLeft == 1 && n.PiecesStuck == 1 })
	})
}

func TestBackupIsMendedPastAStalledHostAndItsLossIsReported(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 32})
	hosts := c.Names("host")
	takeBackup(t, c)
	await(t, c, backupHas(allShards))

	must(t, c.Sim("set", hosts[31], "--stall", "1"))
	must(t, c.Wipe(hosts[:16]...))
	await(t, c, backupHas(func(n int) bool { return n <= 16 }))
	if out := granary(t, c, "status"); !strings.Contains(out, "backups are short of shards") {
		t.Fatalf("status says:\n%s", out)
	}
	began := time.Now()
	must(t, c.Revive(hosts[:16]...))
	await(t, c, backupHas(func(n int) bool { return n >= 29 }))
	if took := time.Since(began); took > 15*time.Second { // a call to the stalled host takes 20 s
		t.Fatalf("mending took %v", took)
	}

	must(t, c.Sim("reset", "host"))
	must(t, c.Wipe(hosts[:25]...))
	must(t, c.Revive(hosts[:25]...))
	for _, command := range []string{"fsck", "status"} {
		if out := granary(t, c, command); !strings.Contains(out, "cannot be restored") {
			t.Fatalf("%s says:\n%s", command, out)
		}
	}
}

func TestABackupsShardsDoNotComeBackWithEmptiedHosts(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 30})
	emptied := c.Names("host")[:21]
	takeBackup(t, c)
	await(t, c, backupHas(allShards))
	must(t, c.Wipe(emptied...))
	await(t, c, backupHas(func(n int) bool { return n == 9 }))

	revived := make(chan error, 1)
	go func() { revived <- c.Revive(emptied...) }()
	for after := 0; after < 20; after += len(revived) { // while they start, and 20 times more
		var s cluster.Status
		must(t, c.JSON(&s, "status", "--json"))
		if s.Backups[0].Shards > 9 {
			t.Errorf("the status counts %d shards, and the hosts have 9", s.Backups[0].Shards)
			break
		}
	}
	must(t, <-revived)
}
