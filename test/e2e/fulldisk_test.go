package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"granary/test/cluster"
)

// inOwnMounts reports whether the test may mount file systems. If not, it runs
// the test again in a process that has mounts of its own, and passes on the result.
func inOwnMounts(t *testing.T) bool {
	if cluster.HasOwnMounts() {
		return true
	}
	t.Parallel()
	binary, err := cluster.Binary()
	must(t, err)
	cmd := cluster.RerunWithOwnMounts(t.Context(), "-test.run=^"+t.Name()+"$")
	cmd.Env = append(cmd.Env, "GRANARY_BIN="+binary)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("running the test in a user namespace, where it may mount disks: %v\n%s", err, out)
	}
	return false
}

func TestControlNodesWaitOutAFullDisk(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	dir := t.TempDir()
	disk := filepath.Join(dir, "nodes", "control-0")
	c := cluster.New(t, cluster.Options{Dir: dir, Hosts: 30})
	must(t, c.Kill("control-0"))
	must(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=128m"))
	defer func() { must(t, syscall.Unmount(disk, syscall.MNT_DETACH)) }()
	votes := func(cluster.Status) bool { return metric(t, c.Nodes("control")[:1], "granary_control_voting") == 1 }
	saysWhy := func() bool {
		out, _ := c.Granary("control", "status", keyFlag(c))
		return strings.Contains(out, "disk is full")
	}
	filler := filepath.Join(disk, "filler")
	fill := func() {
		if err := os.WriteFile(filler, make([]byte, 128*mib), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk: %v", err)
		}
	}
	must(t, c.Revive("control-0"))
	await(t, c, votes)

	// It is full while the node runs, and still when it starts again.
	fill()
	cp := newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	eventually(t, "the running node says why it waits", saysWhy)
	must(t, c.Terminate("control-0"))
	fill()
	must(t, c.Revive("control-0"))
	eventually(t, "the starting node says why it waits", saysWhy)

	must(t, os.Remove(filler))
	await(t, c, votes)
	must(t, c.Kill("control-1", "control-2")) // so that nothing commits without it
	push(t, c, "admin/later", cp)
	pull(t, c, repo, cp)
}
