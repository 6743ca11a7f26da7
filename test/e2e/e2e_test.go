// Package e2e drives whole clusters with the stock client.
package e2e

import (
	"flag"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

const (
	repo = "admin/model"
	mib  = 1 << 20
)

var must = cluster.Must

// start runs a cluster beside those of other tests.
func start(t *testing.T, flags ...string) *cluster.Cluster {
	t.Parallel()
	return cluster.New(t, cluster.Options{Args: flags})
}

var (
	weightsSeed     = flag.Uint64("weights", 0, "Give every test other generated weights.")
	checkpointsMade sync.Map // from a *testing.T to an *atomic.Uint64
)

// newCheckpoint returns new weights, which are the same in every run. The weights decide what the hub stores as a patch.
func newCheckpoint(t *testing.T, size int64, files int) *checkpoint.Checkpoint {
	made, _ := checkpointsMade.LoadOrStore(t, new(atomic.Uint64))
	seed := rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(t.Name())))<<32|made.(*atomic.Uint64).Add(1), *weightsSeed).Uint64()
	t.Logf("checkpoint seed %d", seed)
	return checkpoint.New(seed, size, files)
}

// push uploads with an empty client cache.
func push(t *testing.T, c *cluster.Cluster, repo string, cp *checkpoint.Checkpoint) {
	t.Helper()
	must(t, upload(c.Client(cluster.Current), repo, cp))
}

func upload(client *cluster.Client, repo string, cp *checkpoint.Checkpoint, flags ...string) error {
	dir := filepath.Join(client.Home, "upload")
	defer os.RemoveAll(dir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := cp.Write(dir, nil); err != nil {
		return err
	}
	_, err := client.HF(append([]string{"upload", repo, dir, "."}, flags...)...)
	return err
}

// pull downloads through the last gateway with an empty client cache, and checks every file.
func pull(t *testing.T, c *cluster.Cluster, repo string, want *checkpoint.Checkpoint, flags ...string) {
	t.Helper()
	client, gateways := c.Client(cluster.Current), c.Gateways()
	client.Endpoint = gateways[len(gateways)-1]
	must(t, download(client, repo, want, flags...))
}

func download(client *cluster.Client, repo string, want *checkpoint.Checkpoint, flags ...string) error {
	dir := filepath.Join(client.Home, "download")
	defer os.RemoveAll(dir)
	if _, err := client.HF(append([]string{"download", repo, "--local-dir", dir}, flags...)...); err != nil {
		return err
	}
	return want.Check(dir)
}

func await(t *testing.T, c *cluster.Cluster, ok func(cluster.Status) bool) cluster.Status {
	t.Helper()
	st, err := c.Await(ok)
	must(t, err)
	return st
}

func status(t *testing.T, c *cluster.Cluster) cluster.Status {
	t.Helper()
	st, err := c.Status()
	must(t, err)
	return st
}

func granary(t *testing.T, c *cluster.Cluster, args ...string) string {
	t.Helper()
	out, err := c.Granary(args...)
	must(t, err)
	return out
}

// refused checks that something failed, and said why.
func refused(t *testing.T, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("got %v, want a refusal that says %q", err, why)
	}
}

// metric sums the series whose names and labels start with prefix, over the nodes.
func metric(t testing.TB, nodes []cluster.Node, prefix string) (sum float64) {
	t.Helper()
	sum, err := cluster.Metric(nodes, prefix)
	must(t, err)
	return sum
}

// needProgram finds a program that Debian packages under its own name. The test fails if there is none.
func needProgram(t *testing.T, name string) string {
	for _, name := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Fatal("this test needs a program: apt-get install " + name)
	return ""
}
