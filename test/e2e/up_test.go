package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/test/cluster"
)

// eventually polls until ok, and fails the test if that takes too long.
func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !ok(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// processesIn counts the processes whose command lines name dir.
func processesIn(dir string) (n int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if args, _ := os.ReadFile(path); strings.Contains(string(args), dir+"/") {
			n++
		}
	}
	return n
}

func TestRestartKeepsDataAndPortsAndLeavesNoProcess(t *testing.T) {
	c := start(t)
	placed, staged := newCheckpoint(t, 32*mib, 2), newCheckpoint(t, 32*mib, 2)
	push(t, c, "admin/placed", placed)
	await(t, c, cluster.Whole)
	must(t, c.Sim("set", "host", "--stall", "1"))
	push(t, c, "admin/staged", staged)
	before, token := c.Nodes(""), c.Token
	if n := processesIn(c.Dir); n != 52 {
		t.Fatalf("%d processes run, want one for each of the 52 nodes", n)
	}
	_, err := c.Granary("up", "--dir", c.Dir, "--port", "0")
	refused(t, err, "another granary process")

	for _, stop := range []func(){
		func() {
			must(t, c.Stop())
			if n := processesIn(c.Dir); n > 0 {
				t.Fatalf("Ctrl-C left %d processes", n)
			}
		},
		func() {
			c.Crash()
			eventually(t, "kill -9 has ended every node", func() bool { return processesIn(c.Dir) == 0 })
		},
	} {
		must(t, c.Pause("host-3", "control-1"))
		stop()
		must(t, c.Restart())
		if c.Token != token || !slices.EqualFunc(before, c.Nodes(""), func(a, b cluster.Node) bool { return a.URL == b.URL }) {
			t.Fatal("the token or the ports changed")
		}
		must(t, c.Sim("drop-caches"))
		pull(t, c, "admin/placed", placed)
		pull(t, c, "admin/staged", staged)
	}
	await(t, c, cluster.Whole)
}

func TestWipedControlNodesDoNotFoundAnEmptyHub(t *testing.T) {
	c := start(t)
	must(t, c.Wipe(c.Names("control")...))
	must(t, c.Kill("gateway-0")) // so that one which has never joined explains it
	must(t, c.Revive("control", "gateway-0"))
	_, err := c.Granary("status")
	refused(t, err, "the catalog is not available")
	refused(t, err, "granary control")
}

func TestPartitionOutlivesARestartAndHeals(t *testing.T) {
	c := start(t)
	leader := status(t, c).Leader
	must(t, c.Partition([]string{leader}, nil, true))
	await(t, c, func(st cluster.Status) bool { return st.Leader != leader })
	must(t, c.Kill(leader))
	must(t, c.Revive(leader))
	cp := newCheckpoint(t, 16*mib, 1)
	push(t, c, repo, cp)
	if out := granary(t, c, "status"); !strings.Contains(out, "4 of 5 vote") {
		t.Fatalf("%s is cut off, but the status is:\n%s", leader, out)
	}
	must(t, c.Heal())
	eventually(t, "all five vote", func() bool { return strings.Contains(granary(t, c, "status"), "5 of 5 vote") })
	pull(t, c, repo, cp)
}
