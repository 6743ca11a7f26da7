package e2e

import (
	"bytes"
	"math/rand/v2"
	"os"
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
	must(t, c.Reinstate())
	await(t, c, cluster.Whole)
	run("token", "create", "ann")
}

// flipFirstBit never shortens the file. The leader would see that in a listing, and mend the backup while the test was still spoiling it.
func flipFirstBit(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	must(t, err)
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	_, err = f.Write([]byte{data[0] ^ 1})
	must(t, err)
}

func TestABackupBeyondRepairShowsAsSuchToEveryLeaderUntilItReadsWell(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 30})
	takeBackup(t, c)
	shards, err := filepath.Glob(filepath.Join(c.NodeDir("host-*"), "pieces-v1", "*", "8*-8000000000000001-*"))
	if err != nil || len(shards) != 30 {
		t.Fatalf("found %d shards: %v", len(shards), err)
	}
	flip := func() {
		for _, path := range shards[:21] {
			flipFirstBit(t, path)
		}
	}
	expect := func(lost bool, command ...string) {
		t.Helper()
		if out := granary(t, c, command...); strings.Contains(out, "cannot be restored") != lost {
			t.Fatalf("%s says:\n%s", command, out)
		}
	}
	flip()
	expect(true, "fsck", "--deep")
	expect(true, "fsck")
	// A rotten shard must not count again because its host is too slow to list it.
	must(t, c.Sim("set", filepath.Base(filepath.Join(shards[0], "../../..")), "--latency", "1500ms"))
	expect(true, "fsck")
	must(t, c.Sim("reset", "host"))
	must(t, c.Kill(c.Names("control")...))
	must(t, c.Revive(c.Names("control")...))
	await(t, c, cluster.Whole)
	expect(true, "fsck")
	flip()
	expect(false, "fsck", "--deep")
	expect(false, "fsck")
}

func TestABackupBeyondRepairIsReplaced(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 30})
	takeBackup(t, c)
	shards, err := filepath.Glob(filepath.Join(c.NodeDir("host-*"), "pieces-v1", "*", "8*-8000000000000001-*"))
	if err != nil || len(shards) != 30 {
		t.Fatalf("found %d shards: %v", len(shards), err)
	}
	for _, path := range shards[:21] {
		flipFirstBit(t, path)
	}
	granary(t, c, "user", "add", "ann")
	granary(t, c, "fsck", "--deep")
	await(t, c, func(s cluster.Status) bool { return len(s.Backups) == 2 && s.Backups[1].Shards == 30 })
	restoreCatalog(t, c, c.Nodes("host")[0])
	granary(t, c, "token", "create", "ann")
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

func TestABackupsShardThatWasRebuiltElsewhereDoesNotCountWhereItRotted(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Hosts: 32})
	takeBackup(t, c)
	copies := func(name string) []string {
		paths, err := filepath.Glob(filepath.Join(c.NodeDir("host-*"), "pieces-v1", "*", name))
		must(t, err)
		return paths
	}
	hostOf := func(path string) string { return filepath.Base(filepath.Dir(filepath.Dir(filepath.Dir(path)))) }
	rotten := copies("8*-8000000000000001-*")[0]
	flipFirstBit(t, rotten)
	data, err := os.ReadFile(rotten)
	must(t, err)
	elsewhere := func() []string {
		return slices.DeleteFunc(copies(filepath.Base(rotten)), func(path string) bool { return path == rotten })
	}
	must(t, c.RefuseWrites(hostOf(rotten)))
	granary(t, c, "fsck", "--deep")
	must(t, c.AllowWrites(hostOf(rotten)))
	rebuilt := elsewhere()
	if len(rebuilt) == 0 {
		t.Fatal("the shard was not rebuilt")
	}
	granary(t, c, "drain", hostOf(rebuilt[0]))
	now, err := os.ReadFile(rotten)
	must(t, err)
	if bytes.Equal(now, data) && !slices.ContainsFunc(elsewhere(), func(path string) bool { return path != rebuilt[0] }) {
		t.Error("the only good copy is on the host that was drained")
	}
}
