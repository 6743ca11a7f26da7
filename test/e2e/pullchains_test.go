package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/format/pullpatch"
	"granary/internal/format/recipe"
	"granary/test/cluster"
)

// routeCounts counts a server's requests for listings, recipes, plans, pieces and plain parts.
type routeCounts struct {
	mu sync.Mutex
	n  map[string]int
}

func (c *routeCounts) see(w http.ResponseWriter, r *http.Request, hub http.Handler) {
	c.mu.Lock()
	for _, route := range []string{"tree", "recipes", "plans", "patch", "frames"} {
		if strings.Contains(r.URL.Path, "/"+route) && c.n != nil {
			c.n[route]++
		}
	}
	c.mu.Unlock()
	hub.ServeHTTP(w, r)
}

// take returns the counts since it was last called.
func (c *routeCounts) take() (n map[string]int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, c.n = c.n, map[string]int{}
	return n
}

func (c *routeCounts) expect(t *testing.T, want map[string]int) {
	t.Helper()
	if got := c.take(); !maps.Equal(got, want) {
		t.Errorf("the server made the requests %v, want %v", got, want)
	}
}

func TestAServerThatIsBehindAppliesTheTrainersPatchesInTurn(t *testing.T) {
	c := start(t, trustLoopback)
	step := stepper(t, c)
	files := step()
	holder := func() puller {
		p := newPuller(t, c, cluster.Current)
		p.pull(files, anyAmount, repo, "--no-peers")
		return p
	}
	lone, amongPeers, upToDate := holder(), holder(), holder()
	const steps = 6
	var oneStep int64
	for range steps - 1 {
		files = step()
		oneStep = upToDate.pull(files, anyAmount, repo, "--no-peers").Bytes.Hub
	}
	files = step()

	var counts routeCounts
	counts.take()
	lone.through(counts.see).pull(files, steps*oneStep*11/10, repo, "--no-peers")
	counts.expect(t, map[string]int{"tree": 1, "plans": 1, "patch": steps * len(files)})

	upToDate.stay().has(files)
	if got := amongPeers.stay().has(files); got.Peers < oneStep*3/4 || got.Hub+got.Peers > steps*oneStep*12/10 {
		t.Errorf("beside a peer that has the last step, of %d bytes, it received %+v", oneStep, got)
	}
	if coded := patchesCoded(t, c); coded != 0 {
		t.Errorf("the hub coded %v pieces", coded)
	}
}

func TestABrokenChainEndsInARightPull(t *testing.T) {
	c := start(t)
	trainer, cp := newPusher(t, c), newCheckpoint(t, 12*mib, 1)
	name := cp.Files[0].Name
	var sums []string
	var files contents
	var servers []puller
	var held string
	for range 4 {
		files = contentsOf(t, cp)
		trainer.push(anyAmount, repo, files.inFolder(t))
		for len(servers) < 4 {
			servers = append(servers, newPuller(t, c, cluster.Current))
			held = servers[len(servers)-1].pull(files, anyAmount, repo, "--no-peers").Path
		}
		sums, cp = append(sums, fmt.Sprintf("%x", sha256.Sum256(files[name]))), cp.Next(checkpoint.Step)
	}

	swapped := false
	servers[0].through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if !strings.HasSuffix(r.URL.Path, "/plans") {
			hub.ServeHTTP(w, r)
			return
		}
		honest := httptest.NewRecorder()
		hub.ServeHTTP(honest, r)
		answer, _ := pullpatch.ParseAnswer(honest.Body.Bytes(), []int64{files.size()})
		swapped = swapped || len(answer.Plans[0].Earlier) == 2
		slices.Reverse(answer.Plans[0].Earlier)
		w.Write(append(answer.Start(), answer.Plans[0].MarshalWithEarlier()...))
	}).pull(files, files.size()/4, repo, "--no-peers")
	if !swapped {
		t.Error("no steps were put out of order")
	}

	servers[1].through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/patch/1/"+sums[2]) {
			w.WriteHeader(http.StatusGone)
			return
		}
		hub.ServeHTTP(w, r)
	}).pull(files, files.size()/4, repo, "--no-peers")

	flipByte(t, filepath.Join(held, name), 9*mib)
	servers[3].pull(files, files.size()/4+recipe.MaxPartLen, repo, "--no-peers")

	// No patch leads through a version that has been purged, although the gateways have had it in their caches.
	_, err := c.Client(cluster.Current).Python(`import sys, huggingface_hub as h
api, repo = h.HfApi(), sys.argv[1]
api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid == sys.argv[2]], rewrite_history=False)`, repo, sums[1])
	must(t, err)
	servers[2].through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		answer := httptest.NewRecorder()
		hub.ServeHTTP(answer, r)
		if answer.Code == http.StatusOK && (strings.Contains(r.URL.String(), sums[1]) || bytes.Contains(answer.Body.Bytes(), []byte(sums[1]))) {
			t.Errorf("%.80s has given something of the purged version", r.URL)
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}).pull(files, files.size()/4, repo, "--no-peers")
}

func TestAFollowerOfSomeFilesAsksOnlyForTheirPieces(t *testing.T) {
	c := start(t)
	trainer, cp := newPusher(t, c), newCheckpoint(t, 96*mib, 4)
	name := cp.Files[1].Name
	step := func() contents {
		cp = cp.Next(checkpoint.Step)
		files := contentsOf(t, cp)
		trainer.push(anyAmount, repo, files.inFolder(t))
		return contents{name: files[name]}
	}
	var counts routeCounts
	files := step()
	server := newPuller(t, c, cluster.Current).through(counts.see).follow("--no-peers", "--include", name)
	server.next(files)
	counts.take()
	files = step()
	if got := server.next(files).Bytes; got.Hub > files.size()/50 {
		t.Errorf("the step took %+v", got)
	}
	counts.expect(t, map[string]int{"patch": 1})
}

func TestSmallFilesComeInListsAndFrozenWeightsAreNotCoded(t *testing.T) {
	c := start(t)
	trainer, cp := newPusher(t, c), newCheckpoint(t, 48*mib, 128)
	w := newMaster(1, 6)
	step := func(seed uint64) contents {
		cp, w = cp.Next(checkpoint.Step), slices.Concat(w[:2].moved(seed, 5e-6), w[2:4], w[4:].moved(seed, 5e-6))
		files := contentsOf(t, cp).with(w.saved(t, 1))
		trainer.push(anyAmount, repo, files.inFolder(t))
		return files
	}
	var counts routeCounts
	p := newPuller(t, c, cluster.Current).through(counts.see)
	p.pull(step(2), anyAmount, repo, "--no-peers")
	counts.take()
	files := step(3)
	p.pull(files, files.size()/25, repo, "--no-peers")
	if got := counts.take(); got["patch"] > len(files)/3 || got["recipes"]+got["frames"] > 0 || patchesCoded(t, c) > 0 {
		t.Errorf("%d files took the requests %v, and the hub coded %v pieces", len(files), got, patchesCoded(t, c))
	}
}

func TestAFollowerServesAStepWholeOnceItHasItsRecipes(t *testing.T) {
	c := start(t, trustLoopback)
	step := stepper(t, c)
	files := step()
	follower := newPuller(t, c, cluster.Current).follow("--linger=0")
	follower.next(files)
	files = step()
	follower.next(files)
	follower.await("the recipes", func() bool {
		// Its one session and its fleet are left.
		return metric(t, c.Nodes("gateway"), "granary_gateway_recipes_made_total") >= float64(2*len(files)) &&
			metric(t, c.Nodes("gateway"), "granary_gateway_tracked_servers") == 2
	})
	if got := newPuller(t, c, cluster.Current).pull(files, anyAmount, repo, "--linger=0").Bytes; got.Hub > files.size()/10 {
		t.Errorf("a server that joined received %+v", got)
	}
}
