package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/test/cluster"
)

// Every host's pieces rot in turn, so none that the backup began with is left.
func TestDeepCheckMendsARottingBackup(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	run := func(args ...string) {
		t.Helper()
		_, err := c.Granary(args...)
		must(t, err)
	}
	key, rng := "--key="+filepath.Join(c.Dir, "cluster.key"), rand.New(rand.NewPCG(1, 1))
	run("user", "add", "ann")
	run("control", "backup", key)
	for wave := range slices.Chunk(c.Names("host"), 10) {
		for _, host := range wave {
			if changed, err := c.Corrupt(host, 100, rng); err != nil || changed == 0 {
				t.Fatalf("damaged %d files of %s: %v", changed, host, err)
			}
		}
		run("fsck", "--deep")
	}
	must(t, c.Wipe(c.Names("control")...))
	seed := c.Nodes("host")[0]
	run("control", "restore", key, "--dir", c.NodeDir("control-0"), "--hosts", seed.Name+"="+seed.PeerURL)
	must(t, c.Revive(c.Names("control")...))
	await(t, c, cluster.Whole)
	run("token", "create", "ann")
}

func TestDeepCheckWaitsForASlowHostsBackupPiecesOrSaysSo(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 32})
	slow := c.Nodes("host")[0]
	takeBackup(t, c)
	if changed, err := c.Corrupt(slow.Name, 100, rand.New(rand.NewPCG(1, 1))); err != nil || changed == 0 {
		t.Fatalf("damaged %d files: %v", changed, err)
	}
	must(t, c.RefuseWrites(slow.Name))
	if out := granary(t, c, "fsck", "--deep"); !strings.Contains(out, "The backups are not fully checked and mended") {
		t.Fatalf("fsck says:\n%s", out)
	}
	must(t, c.AllowWrites(slow.Name))
	must(t, c.Sim("set", slow.Name, "--latency", "1500ms"))
	granary(t, c, "fsck", "--deep")
	must(t, c.Sim("reset", "host"))
	restoreCatalog(t, c, slow)
}
