package e2e

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"granary/test/cluster"
)

var fullFor = flag.Duration("full-for", 45*time.Second, "how long staging stays full; the default is past the stock client's 30 s limit on an unread body")

// watchDisks fails the test if any stager's folder ever holds more than limit.
func watchDisks(t *testing.T, c *cluster.Cluster, limit int64) {
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			for _, n := range c.Nodes("stager") {
				// A walk is not a snapshot, so only what two walks both saw was there at once.
				first, size := fileSizes(n.Dir), int64(0)
				for path, now := range fileSizes(n.Dir) {
					size += min(now, first[path])
				}
				if size > limit {
					t.Errorf("%s holds %d bytes on disk, over its cap of %d", n.Name, size, limit)
					return
				}
			}
		}
	}()
}

func fileSizes(dir string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() { // files come and go meanwhile
			sizes[path] = cluster.Occupied(info)
		}
		return nil
	})
	return sizes
}

func awaitHeldBundles(t *testing.T, c *cluster.Cluster) {
	await(t, c, func(s cluster.Status) bool {
		return s.Bundles.Staged > 0 && metric(t, c.Nodes("gateway"), "granary_staging_waiting_bundles") > 0
	})
}

// The gateway has memory for two bundles and staging has room for one, so the
// upload is held in every way there is.
func TestFullStagingHoldsAnUploadLargerThanItself(t *testing.T) {
	c := start(t, "--staging-size=128MiB", "--cache-size=64MiB", "--gateway-memory=800MiB")
	watchDisks(t, c, 128*mib)
	must(t, c.Sim("set", "host", "--stall", "1"))

	big, client := newCheckpoint(t, 800*mib, 4), c.Client(cluster.Current)
	dir := filepath.Join(client.Home, "upload")
	must(t, os.MkdirAll(dir, 0o700))
	must(t, big.Write(dir, nil))
	pushed := make(chan []byte, 1)
	go func() {
		out, err := client.Command(t.Context(), "hf", "upload", repo, dir, ".").CombinedOutput()
		if err == nil {
			out = nil
		}
		pushed <- out
	}()
	awaitHeldBundles(t, c)

	small := newCheckpoint(t, 2*mib, 2)
	push(t, c, "admin/small", small)
	pull(t, c, "admin/small", small)

	select {
	case out := <-pushed:
		t.Fatalf("the upload ended while staging was full:\n%s", out)
	case <-time.After(*fullFor):
	}
	must(t, c.Sim("reset", "host"))
	select {
	case out := <-pushed:
		if out != nil {
			t.Fatalf("the held upload failed:\n%s", out)
		}
	case <-time.After(2 * cluster.Patience):
		t.Fatal("the held upload did not finish")
	}
	await(t, c, cluster.Drained)
	pull(t, c, repo, big)
}

func TestAbandonedUploadLeaksNothing(t *testing.T) {
	c := start(t, "--staging-size=128MiB", "--gc-grace=1s")
	must(t, c.Sim("set", "host", "--stall", "1"))
	client := c.Client(cluster.Current)
	dir := filepath.Join(client.Home, "upload")
	must(t, os.MkdirAll(dir, 0o700))
	must(t, newCheckpoint(t, 300*mib, 2).Write(dir, nil))
	hf := client.Command(t.Context(), "hf", "upload", repo, dir, ".")
	must(t, hf.Start())
	awaitHeldBundles(t, c)
	must(t, hf.Process.Kill())
	_ = hf.Wait() // it reports the kill

	must(t, c.Sim("reset", "host"))
	await(t, c, func(s cluster.Status) bool {
		granary(t, c, "gc")
		return cluster.Drained(s) && s.UniqueBytes == 0 && metric(t, c.Nodes("gateway"), "granary_staging_memory_bytes") == 0
	})
	await(t, c, func(cluster.Status) bool {
		hosts, _, err := c.Stats()
		return err == nil && hosts.StoredBytes == 0
	})
}

// onSmallDisk restarts a node on a file system of its own, and returns a function that fills or frees it.
func onSmallDisk(t *testing.T, c *cluster.Cluster, name string) (setFull func(bool)) {
	dir := c.NodeDir(name)
	must(t, c.Wipe(name))
	must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=512m"))
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	must(t, c.Revive(name))
	return func(full bool) {
		filler := filepath.Join(dir, "filler")
		if !full {
			must(t, os.RemoveAll(filler))
			return
		}
		f, err := os.Create(filler)
		must(t, err)
		defer f.Close()
		for block := make([]byte, mib); err == nil; {
			_, err = f.Write(block)
		}
	}
}

func TestFullDisksCostNoData(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := start(t)
	var disks []func(bool)
	for _, name := range []string{"control-0", "stager-0", "stager-1", "gateway-1", "host-0", "host-1"} {
		disks = append(disks, onSmallDisk(t, c, name))
	}
	before, during := newCheckpoint(t, 40*mib, 2), newCheckpoint(t, 120*mib, 2)
	push(t, c, "admin/before", before)
	for _, setFull := range disks {
		setFull(true)
	}
	push(t, c, "admin/during", during)
	await(t, c, cluster.Drained)
	pull(t, c, "admin/during", during)

	for _, setFull := range disks {
		setFull(false)
	}
	must(t, c.Revive(c.Names("")...))
	must(t, c.Wipe("control-3"))
	must(t, c.Wipe("control-4"))
	must(t, c.Revive("control-3", "control-4"))
	must(t, c.Sim("drop-caches"))
	pull(t, c, "admin/before", before)
	pull(t, c, "admin/during", during)
	await(t, c, cluster.Whole)
	granary(t, c, "fsck", "--deep")
}
