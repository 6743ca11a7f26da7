package e2e

import (
	"slices"
	"syscall"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

func TestFailedDisksAndUnreadableShardsAreFound(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{Hosts: 32})
	cp := newCheckpoint(t, 4*mib, 1)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	file, err := c.Inspect(repo, cp.Files[slices.IndexFunc(cp.Files, func(f *checkpoint.File) bool { return f.Size() > mib })].Name)
	must(t, err)
	// With so many unreadable shards in one bundle, an audit cannot tell their silence from a fault of its own.
	scratched, dead := file.Bundles[0].Hosts[:11], file.Bundles[0].Hosts[11]
	faulty := slices.Concat(scratched, []string{dead, "stager-0"})
	for _, node := range faulty {
		must(t, c.GiveFaultyDisk(node))
	}
	must(t, c.Revive(faulty...))
	isIn := func(node string, states ...leaderapi.NodeState) func(leaderapi.Status) bool {
		return func(s leaderapi.Status) bool {
			return slices.ContainsFunc(s.Nodes, func(n leaderapi.NodeStatus) bool { return n.Name == node && slices.Contains(states, n.State) })
		}
	}
	for _, node := range faulty {
		awaitStatus(t, c, isIn(node, leaderapi.Up))
	}

	must(t, c.SetDiskFault(cluster.DiskFault{Of: cluster.Reads, Error: syscall.EIO, Beyond: 64 << 10}, scratched...))
	must(t, c.SetDiskFault(cluster.DiskFault{Of: cluster.Reads, Error: syscall.EIO}, dead))
	must(t, c.SetDiskFault(cluster.DiskFault{Of: cluster.Syncs, Error: syscall.EIO}, "stager-0"))
	eventually(t, "each host with an unreadable shard is blamed for it", func() bool {
		_, _ = c.Granary("fsck", "--deep") // what it finds shows in the status
		for _, n := range fullStatus(t, c).Nodes {
			if n.BadPieces > 0 {
				scratched = slices.DeleteFunc(scratched, func(host string) bool { return host == n.Name })
			}
		}
		return len(scratched) == 0
	})
	awaitStatus(t, c, isIn(dead, leaderapi.Down, leaderapi.Lost))
	awaitStatus(t, c, isIn("stager-0", leaderapi.Unwritable))
	pull(t, c, repo, cp)

	must(t, c.SetDiskFault(cluster.DiskFault{}, faulty...))
	awaitStatus(t, c, isIn(dead, leaderapi.Up, leaderapi.Sick))
	awaitStatus(t, c, isIn("stager-0", leaderapi.Up))
	await(t, c, cluster.Whole)
}
