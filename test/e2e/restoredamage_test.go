package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestARestoreDoesNotForgetDamageThatWasFound(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 30})
	contents{"a.bin": noise(1, mib)}.publish(t, c, repo)
	await(t, c, cluster.Whole)
	granary(t, c, "fsck", "--deep")
	takeBackup(t, c)
	must(t, c.Sim("drop-caches"))
	shards, err := filepath.Glob(filepath.Join(c.NodeDir("host-*"), "pieces-v1", "*", "0*"))
	if err != nil || len(shards) != 30 {
		t.Fatalf("found %d shards: %v", len(shards), err)
	}
	for _, path := range shards[:21] {
		flipFirstBit(t, path)
	}
	expectLoss := func(command ...string) {
		t.Helper()
		if out, err := c.Granary(command...); err == nil || !strings.Contains(fmt.Sprint(out, err), "LOST") {
			t.Fatalf("%s says: %s%v", command, out, err)
		}
	}
	expectLoss("fsck", "--deep")
	eventually(t, "the hosts have been told", func() bool { return len(filesIn(t, c, "doubts", c.Names("host")...)) == 21 })
	restoreCatalog(t, c, c.Nodes("host")[0])
	expectLoss("fsck")
}
