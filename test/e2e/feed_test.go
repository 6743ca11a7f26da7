package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

// trainingRun pushes a run's steps.
type trainingRun struct {
	pusher
	c       *cluster.Cluster
	repo    string
	weights master
	steps   uint64
}

func newTrainingRun(t *testing.T, c *cluster.Cluster, repo string, tensors int) *trainingRun {
	return &trainingRun{pusher: newPusher(t, c), c: c, repo: repo, weights: newMaster(uint64(len(repo)), tensors)}
}

const smallStep, denseStep = 5e-6, 3e-4

func (s *trainingRun) step(deviation float64) contents {
	s.steps++
	s.weights = s.weights.moved(s.steps, deviation)
	files := s.weights.saved(s.t, 1)
	s.push(anyAmount, s.repo, files.inFolder(s.t))
	return files
}

// server returns one that has these files.
func (s *trainingRun) server(files contents) puller {
	p := newPuller(s.t, s.c, cluster.Current)
	p.pull(files, anyAmount, s.repo, "--no-peers")
	return p
}

func feedFiles(c *cluster.Cluster) []string {
	paths, _ := filepath.Glob(filepath.Join(c.NodeDir("stager-*"), "feed", "*"))
	return paths
}

// awaitRecords waits until no record is arriving, and returns all.
func awaitRecords(t *testing.T, c *cluster.Cluster) (paths []string) {
	eventually(t, "the records have arrived", func() bool {
		paths = feedFiles(c)
		return !strings.Contains(strings.Join(paths, " "), "/arriving-")
	})
	return paths
}

func patchesCoded(t *testing.T, c *cluster.Cluster) float64 {
	return metric(t, c.Nodes("gateway"), "granary_gateway_patches_made_total")
}

func TestADensePatchReachesServersThroughRestartsAndAFrozenStager(t *testing.T) {
	c := start(t)
	s := newTrainingRun(t, c, repo, 14)
	files := s.step(smallStep)
	servers := []puller{s.server(files), s.server(files)}
	files = s.step(denseStep)
	records := awaitRecords(t, c)
	if info, err := os.Stat(records[0]); err != nil || len(records) != 2 || info.Size() < 5*mib {
		t.Fatalf("the feed has %v, and the first is %v (%v)", records, info, err)
	}

	all := append(c.Names("stager"), c.Names("gateway")...)
	must(t, c.Kill(all...))
	must(t, c.Revive(all...))
	_, err := c.Await(cluster.Whole)
	must(t, err)
	for i, p := range servers {
		p.Endpoint = c.Gateways()[i]
		holder := filepath.Base(filepath.Dir(filepath.Dir(records[i])))
		must(t, c.Pause(holder))
		p.pull(files, files.size()/2, repo, "--no-peers")
		must(t, c.Resume(holder))
		_, err := c.Await(cluster.Whole)
		must(t, err)
	}
	if n := patchesCoded(t, c); n != 0 {
		t.Errorf("%v patches were coded again", n)
	}
}

func TestAPatchThatIsStoredPlainIsInTheFeed(t *testing.T) {
	c := start(t)
	source := newTrainingRun(t, c, repo, 3)
	files := source.step(smallStep)
	p, base := source.server(files), files.inFolder(t)
	files = source.weights.moved(9, smallStep).saved(t, 1)
	source.push(files.size()/10, "admin/fork", files.inFolder(t), "--base", base) // No stager takes a patch against another repository.
	p.pull(files, files.size()/10, "admin/fork", "--no-peers")
	if n := patchesCoded(t, c); n != 0 || len(awaitRecords(t, c)) != 2 {
		t.Errorf("%v patches were coded again, and the feed has %v", n, feedFiles(c))
	}
}

func TestAPullIsRightWhateverBecomesOfTheFeed(t *testing.T) {
	c := start(t)
	s := newTrainingRun(t, c, repo, 6)
	p := s.server(s.step(smallStep))
	for what, spoil := range map[string]func(path string, size int64){
		"lost":      func(path string, _ int64) { must(t, os.Remove(path)) },
		"cut short": func(path string, size int64) { must(t, os.Truncate(path, size/2)) },
		"flipped":   func(path string, size int64) { flipByte(t, path, size/2) },
		"garbled":   func(path string, size int64) { must(t, os.WriteFile(path, noise(1, int(size)), 0)) },
	} {
		must(t, c.Sim("drop-caches"))
		files, before := s.step(smallStep), patchesCoded(t, c)
		for _, path := range awaitRecords(t, c) {
			info, err := os.Stat(path)
			must(t, err)
			spoil(path, info.Size())
		}
		p.pull(files, files.size()/10, repo, "--no-peers")
		if patchesCoded(t, c) == before {
			t.Errorf("records that were %s gave a patch", what)
		}
	}
}

func TestAPurgeOrDeletionRemovesOnlyItsOwnRecords(t *testing.T) {
	c := start(t)
	purged, deleted := newTrainingRun(t, c, repo, 2), newTrainingRun(t, c, "admin/another-model", 2)
	for range 2 {
		purged.step(smallStep)
		deleted.step(smallStep)
	}
	expect := func(n int) {
		t.Helper()
		eventually(t, "the feed has the right records", func() bool { return len(awaitRecords(t, c)) == 2*n })
	}
	expect(2)
	_, err := purged.Python(`import sys, huggingface_hub as h
api, repo = h.HfApi(), sys.argv[1]
head = {f.lfs.sha256 for f in api.list_repo_tree(repo) if f.lfs}
api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid not in head], rewrite_history=False)`, repo)
	must(t, err)
	expect(1)
	p := purged.server(purged.weights.saved(t, 1))
	files := purged.step(smallStep)
	expect(2)
	_, err = deleted.Python(`import sys, huggingface_hub as h
h.delete_repo(sys.argv[1])`, deleted.repo)
	must(t, err)
	expect(1)
	p.pull(files, files.size()/10, repo, "--no-peers")
	if patchesCoded(t, c) != 0 {
		t.Error("the record of a push after the purge is gone")
	}
}
