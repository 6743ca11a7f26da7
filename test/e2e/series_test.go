//go:build series

package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"granary/test/cluster"
)

// This test needs really trained weights. Give it a folder for each version, oldest first:
//
//	go test -tags series ./test/e2e -run TestARealSeries -v -args /run/step-{20..65..5}
func TestARealSeriesIsStoredAsPatchesAndOutlivesAWipe(t *testing.T) {
	const goal = 0.14
	if flag.NArg() < 10 {
		t.Fatal("name at least ten folders after -args")
	}
	c := startStoring(t, "--hosts=100", "--stagers=5", "--staging-size=1GiB", "--gateway-memory=768MiB")
	var raw, sent int64
	for n, dir := range flag.Args() {
		files := contentsOfFolder(t, dir)
		cost := c.sent(func() { files.publish(t, c.Cluster, repo) })
		_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; h.create_tag(sys.argv[1], tag=sys.argv[2])", repo, fmt.Sprint("v", n))
		must(t, err)
		t.Logf("%s sent the hosts %.4f of its size", dir, float64(cost)/float64(files.size()))
		raw, sent = raw+files.size(), sent+cost
	}
	share := float64(sent) / float64(raw)
	t.Logf("of %d bytes, the hosts were sent %.4f, and the status counts %.4f as stored", raw, share, float64(status(t, c.Cluster).UniqueBytes)/float64(raw))
	if share > goal {
		t.Errorf("the goal is %v", goal)
	}
	must(t, c.Wipe(append(c.Names("host")[:20], c.Names("stager")[:2]...)...))
	must(t, c.Sim("drop-caches"))
	for n, dir := range flag.Args() {
		t.Run(filepath.Base(dir), func(t *testing.T) {
			storing{c.Cluster, t}.serves(contentsOfFolder(t, dir), repo, "--revision", fmt.Sprint("v", n))
		})
	}
}

func contentsOfFolder(t *testing.T, dir string) contents {
	t.Helper()
	entries, err := os.ReadDir(dir)
	must(t, err)
	files := contents{}
	for _, e := range entries {
		files[e.Name()], err = os.ReadFile(filepath.Join(dir, e.Name()))
		must(t, err)
	}
	if files.size() == 0 {
		t.Fatalf("%s is empty", dir)
	}
	return files
}
