package e2e

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

func loseEveryShard(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	must(t, c.Sim("drop-caches")) // or a kept copy would save the file
	must(t, c.Wipe(c.Names("host")...))
	must(t, c.Revive("host"))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	granary(t, c, "gc") // which asks every host what it holds
}

// The client leaves out a file that it would send inside the commit, if the hub says that it has the same.
func TestUploadingLostTextFilesAgainHealsEveryRepository(t *testing.T) {
	c := start(t)
	client, dir := c.Client(cluster.Current), t.TempDir()
	hf := func(args ...string) {
		t.Helper()
		_, err := client.HF(args...)
		must(t, err)
	}
	vocabulary, merges := bytes.Repeat([]byte(rand.Text()), 1000), bytes.Repeat([]byte(rand.Text()), 1000)
	must(t, os.WriteFile(filepath.Join(dir, "vocab.txt"), vocabulary, 0o600))
	hf("upload", "admin/other", dir, ".")
	await(t, c, cluster.Whole)
	loseEveryShard(t, c)

	// With a second file it lands in a different bundle.
	must(t, os.WriteFile(filepath.Join(dir, "merges.txt"), merges, 0o600))
	for range 2 {
		hf("upload", repo, dir, ".")
		await(t, c, func(s cluster.Status) bool { return cluster.Drained(s) && s.Bundles.Lost == 0 })
		must(t, c.Sim("drop-caches"))
		out := t.TempDir()
		_, err := c.Client(cluster.Current).HF("download", "admin/other", "--local-dir", out)
		must(t, err)
		if got, err := os.ReadFile(filepath.Join(out, "vocab.txt")); err != nil || !bytes.Equal(got, vocabulary) {
			t.Fatalf("read %d bytes of the healed file: %v", len(got), err)
		}
		granary(t, c, "fsck")
		loseEveryShard(t, c)
	}
}

func TestAKeptCopySavesABundleThatHasLostEveryShard(t *testing.T) {
	c := start(t)
	w := pushWeights(t, c, "model")
	await(t, c, cluster.Whole)
	must(t, c.Wipe(c.Names("host")...))
	must(t, c.Revive("host"))
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return s.Repair.ShardsRebuilt >= 20 && s.Bundles.Lost+s.Bundles.Degraded == 0
	})
	w.pull()
}

func TestAGatewaysCacheSavesABundleThatHasLostEveryShard(t *testing.T) {
	c := start(t)
	w := pushWeights(t, c, "model")
	await(t, c, cluster.Whole)
	w.pull() // which drops the kept copies, and fills a gateway's cache
	must(t, c.Wipe(c.Names("host")...))
	must(t, c.Revive("host"))
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return s.Repair.ShardsRebuilt >= 20 && s.Bundles.Lost+s.Bundles.Degraded == 0
	})
	w.pull()
}

func TestOperatorGivesUpHostsThatLookLikeACutInTheNetwork(t *testing.T) {
	c := start(t, "--placement-wait=100ms")
	cp, hosts := placed(t, c)
	must(t, c.Wipe(c.Names("host")...))
	_, err := c.Granary("remove", hosts[0])
	refused(t, err, "may still hold data")
	for _, name := range c.Names("host") {
		granary(t, c, "remove", "--force", name)
	}
	_, err = c.Granary("fsck")
	refused(t, err, cp.Files[0].Name)
	_, err = c.Granary("control", "give-up", keyFlag(c)) // a backup of lost commits might be the only way to that file
	refused(t, err, "nothing was given up")

	push(t, c, repo, cp)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost == 0 })
	granary(t, c, "fsck")
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestUploadHealsWhileMostHostsAreSilent(t *testing.T) {
	c := start(t, "--placement-wait=100ms")
	cp, _ := placed(t, c)
	must(t, c.Wipe(c.Names("host")...))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	push(t, c, repo, cp)
	granary(t, c, "fsck")
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}
