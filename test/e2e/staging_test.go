package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"granary/test/cluster"
)

func TestCopiesThatADiskLosesGiveBackTheirRoom(t *testing.T) {
	c := start(t)
	must(t, c.Sim("set", "host", "--stall", "1"))
	cp := newCheckpoint(t, 16*mib, 1)
	push(t, c, repo, cp)
	file, err := c.Inspect(repo, cp.Files[0].Name)
	must(t, err)
	for i, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 100) }} {
		first := file.Bundles[0]
		copies, _ := filepath.Glob(fmt.Sprintf("%s/*/*/%016x-*", c.NodeDir(first.Stagers[i]), first.Generation))
		if len(copies) == 0 {
			t.Fatal("the stager holds no copy")
		}
		must(t, damage(copies[0]))
	}
	must(t, c.Sim("reset", "host"))
	await(t, c, cluster.Whole)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}
