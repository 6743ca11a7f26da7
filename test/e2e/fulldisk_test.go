package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"granary/test/cluster"
)

// inOwnMounts reports whether the test may mount file systems. If not, it runs
// the test again in a process that has mounts of its own, and passes on the result.
func inOwnMounts(t *testing.T) bool {
	const marker = "GRANARY_TEST_OWN_MOUNTS"
	if os.Getenv(marker) != "" {
		return true
	}
	t.Parallel()
	binary, err := cluster.Binary()
	must(t, err)
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), marker+"=1", "GRANARY_BIN="+binary)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}}
	out, err := cmd.CombinedOutput()
	if _, ran := errors.AsType[*exec.ExitError](err); ran {
		t.Fatalf("%v\n%s", err, out)
	} else if err != nil {
		t.Skipf("this machine allows no user namespaces: %v", err)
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
