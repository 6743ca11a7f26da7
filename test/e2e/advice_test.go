package e2e

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// The last push is on the three silent control nodes alone, so emptying their folders would lose it.
func TestAdviceWithThreeControlNodesDownKeepsEveryCommit(t *testing.T) {
	c := start(t)
	controls := c.Names("control")
	must(t, c.Kill(controls[:2]...))
	cp, _ := placed(t, c)
	must(t, c.Kill(controls[2:]...))
	must(t, c.Revive(controls[:2]...))
	for _, command := range [][]string{{"control", "status", keyFlag(c)}, {"status"}} {
		var said string
		eventually(t, "the silent nodes are named", func() bool {
			out, err := c.Granary(command...)
			if err != nil {
				said = out + err.Error()
			}
			return strings.Contains(said, "no answer from control-2, control-3, control-4.")
		})
		mentions(t, said, "every commit is safe as long as 3 of the 5 keep their folders")
		mentions(t, said, "start each one on its own folder, and empty none")
	}
	must(t, c.Revive(controls[2:]...))
	await(t, c, cluster.Whole)
	pull(t, c, repo, cp)
}

func TestAnOutageOfHostsIsNoReasonToGiveCommitsUp(t *testing.T) {
	c := start(t)
	cp, first := placed(t, c)
	replaced := first[:3]
	must(t, c.Kill(replaced...))
	awaitBundles(t, c, cp, wholeWithout(replaced...))

	// They return while their bundles are too weak to do without the shards that were replaced.
	must(t, c.Kill(first[3:18]...))
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return !slices.ContainsFunc(first[3:18], func(name string) bool { return slices.Contains(nodesIn(s, leaderapi.Up), name) })
	})
	must(t, c.Revive(replaced...))
	if said := strings.Join(awaitWarning(t, c, "does not list there").Warnings, "\n"); strings.Contains(said, "give-up") {
		t.Errorf("no commit was lost, and the status says:\n%s", said)
	}
}

func TestAURLIsNotTakenForAFolder(t *testing.T) {
	c := start(t)
	binary, err := cluster.Binary()
	must(t, err)
	host := exec.CommandContext(t.Context(), binary, "node", "host", "--name=host-0", "--dir=gs://bucket/x", "--listen=127.0.0.1:0",
		"--key="+c.Dir+"/config/host-0.key")
	host.Dir = t.TempDir()
	var said strings.Builder
	host.Stderr = &said
	must(t, host.Start())
	ended := make(chan error, 1)
	go func() { ended <- host.Wait() }()
	eventually(t, "the host is refused", func() bool {
		if made, _ := os.ReadDir(host.Dir); len(made) > 0 {
			t.Fatalf("the host has made a folder named %s", made[0].Name())
		}
		return len(ended) > 0
	})
	if err := <-ended; err == nil {
		t.Error("the host's exit status is 0")
	}
	mentions(t, said.String(), `--dir: "gs://bucket/x" is a URL`)
}
