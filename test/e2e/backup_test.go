package e2e

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/test/cluster"
)

func TestRestoreAfterLosingEveryControlNode(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	client, source := c.Client(cluster.Current), t.TempDir()
	key := "--key=" + filepath.Join(c.Dir, "cluster.key")
	must := func(_ any, err error) { t.Helper(); cluster.Must(t, err) }
	contents := map[string][]byte{}
	push := func(name string) (generation uint64) {
		t.Helper()
		if contents[name] == nil {
			contents[name] = make([]byte, 3<<20)
			must(rand.NewChaCha8([32]byte{name[0]}).Read(contents[name]))
			cluster.Must(t, os.WriteFile(filepath.Join(source, name), contents[name], 0o600))
		}
		must(client.HF("upload", "admin/model", filepath.Join(source, name), name))
		var file struct{ Bundles []struct{ Generation uint64 } }
		cluster.Must(t, c.JSON(&file, "inspect", "admin/model", name, "--json"))
		return file.Bundles[0].Generation
	}
	expect := func(names ...string) {
		t.Helper()
		cluster.Must(t, c.Sim("drop-caches"))
		dir := t.TempDir()
		must(c.Client(cluster.Current).HF("download", "admin/model", "--local-dir", dir))
		for name, want := range contents {
			if got, _ := os.ReadFile(filepath.Join(dir, name)); bytes.Equal(got, want) != slices.Contains(names, name) {
				t.Fatalf("%s has %d bytes, and the repository should hold exactly %v", name, len(got), names)
			}
		}
	}

	// At the backup one file is on the hosts, and one only in staging.
	push("placed.bin")
	must(c.Await(cluster.Drained))
	cluster.Must(t, c.Partition(c.Names("stager"), c.Names("host"), false))
	push("staged.bin")
	if file, err := c.Inspect("admin/model", "staged.bin"); err != nil || file.Bundles[0].State != "staged" {
		t.Fatalf("the second file is not staged: %+v, %v", file, err)
	}
	for range 5 { // enough for one to be thinned out
		must(c.Granary("control", "backup", key))
	}

	// Afterwards the staged copies are freed, shards are rebuilt elsewhere, and a third file arrives.
	cluster.Must(t, c.Heal())
	lostGeneration := push("late.bin")
	must(c.Await(cluster.Drained))
	gone := c.Names("host")[:8]
	cluster.Must(t, c.Wipe(gone...))
	must(c.Await(func(s cluster.Status) bool {
		file, err := c.Inspect("admin/model", "placed.bin")
		return cluster.Whole(s) && err == nil && len(file.Bundles[0].Hosts) == 30 &&
			!slices.ContainsFunc(file.Bundles[0].Hosts, func(h string) bool { return slices.Contains(gone, h) })
	}))

	seed := c.Nodes("host")[20]
	restore := func() error {
		_, err := c.Granary("control", "restore", key, "--dir", c.NodeDir("control-3"), "--hosts", seed.Name+"="+seed.PeerURL)
		return err
	}
	if err := restore(); err == nil || !strings.Contains(err.Error(), "still has a catalog") {
		t.Fatalf("restoring beside a live cluster: %v", err)
	}
	cluster.Must(t, c.Wipe(c.Names("control")...))
	cluster.Must(t, restore())
	cluster.Must(t, c.Revive(c.Names("control")...))
	cluster.Must(t, c.Reinstate())

	must(c.Await(cluster.Whole))
	must(c.Granary("gc"))
	must(c.Granary("fsck", "--deep"))
	expect("placed.bin", "staged.bin")

	// Nothing is public until somebody says that it still should be.
	must(c.Granary("user", "add", "bob"))
	outsider := c.Client(cluster.Current)
	outsider.Token = granary(t, c, "token", "create", "bob")
	refused(t, errOf(outsider.HF("download", "admin/model", ".gitattributes")), "not found")
	mentions(t, granary(t, c, "republish", "--all"), "admin/model  public")
	must(outsider.HF("download", "admin/model", ".gitattributes"))

	// The client still remembers the lost file's bundle, and must send it again.
	if generation := push("late.bin"); generation <= lostGeneration {
		t.Fatalf("generation %d was issued after %d", generation, lostGeneration)
	}
	expect("placed.bin", "staged.bin", "late.bin")
}

func TestAcceptingLossReusesNoGeneration(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	must := func(_ any, err error) { t.Helper(); cluster.Must(t, err) }
	push := func(repo string) (generation uint64) {
		t.Helper()
		path, data := filepath.Join(t.TempDir(), "a.bin"), make([]byte, 1<<20)
		must(rand.NewChaCha8([32]byte{repo[len(repo)-1]}).Read(data))
		cluster.Must(t, os.WriteFile(path, data, 0o600))
		must(c.Client(cluster.Current).HF("upload", repo, path, "a.bin"))
		var file struct{ Bundles []struct{ Generation uint64 } }
		cluster.Must(t, c.JSON(&file, "inspect", repo, "a.bin", "--json"))
		return file.Bundles[0].Generation
	}
	controls := c.Names("control")
	push("admin/a")
	cluster.Must(t, c.Kill(controls[3:]...))
	lost := push("admin/b")
	cluster.Must(t, c.Wipe(controls[:3]...))
	cluster.Must(t, c.Revive(controls...))
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(100 * time.Millisecond) {
		_, err := c.Granary("control", "replace", controls[0], "--accept-loss", "--key="+filepath.Join(c.Dir, "cluster.key"))
		if err == nil {
			break
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
	if next := push("admin/c"); next <= lost {
		t.Fatalf("generation %d was issued after %d", next, lost)
	}
	must(c.Client(cluster.Current).HF("download", "admin/a"))
}
