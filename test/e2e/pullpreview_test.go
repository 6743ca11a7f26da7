package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/client/hubcall"
	client "granary/internal/client/pull"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm"
	"granary/internal/format/pullpatch"
	"granary/test/cluster"
)

// watched is what a proxy has seen of a follower's requests.
type watched struct {
	asked, wantedPreview atomic.Int64 // for listings, recipes and plans; for the next head
	waypoints            atomic.Int64 // in the first blocks of pieces
	lookups              turnstile    // of the head, when the follower does not wait for news
}

func (seen *watched) see(w http.ResponseWriter, r *http.Request, hub http.Handler) {
	if r.URL.Query().Get("preview") == "true" {
		seen.wantedPreview.Add(1)
	}
	if path := r.URL.Path; strings.Contains(path, "/tree/") || strings.HasSuffix(path, "/recipes") || strings.HasSuffix(path, "/plans") {
		seen.asked.Add(1)
	}
	if isPatch(r) {
		piece := httptest.NewRecorder()
		hub.ServeHTTP(piece, r)
		first, _ := pullpatch.NextBlock(piece.Body.Bytes())
		seen.waypoints.Add(int64(len(first.Waypoints)))
	}
	seen.lookups.before(func(r *http.Request) bool {
		return strings.Contains(r.URL.Path, "/revision/") && !r.URL.Query().Has("known")
	})(w, r, hub)
}

// stepper returns a function that pushes the next step of a small checkpoint.
func stepper(t *testing.T, c *cluster.Cluster) func() contents {
	trainer, cp := newPusher(t, c), newCheckpoint(t, 4*mib, 2)
	return func() contents {
		cp = cp.Next(checkpoint.Step)
		files := contentsOf(t, cp)
		trainer.push(anyAmount, repo, files.inFolder(t))
		return files
	}
}

func TestAStepComesWithItsListingAndPlans(t *testing.T) {
	c := start(t)
	step := stepper(t, c)
	var seen watched
	files := step()
	proxied, patches := newPuller(t, c, cluster.Current).through(seen.see).counting(isPatch)
	server := proxied.follow("--no-peers", "--local-dir", t.TempDir())
	dir := server.next(files).Path
	server.await("a request for a preview", func() bool { return seen.wantedPreview.Load() > 0 })

	seen.asked.Store(0)
	files = step()
	if got := server.next(files).Bytes; seen.asked.Load() > 0 || got.Hub > files.size()/10 {
		t.Errorf("the step took %d requests besides its patches, and %+v", seen.asked.Load(), got)
	}
	if seen.waypoints.Load() == 0 {
		t.Error("the trainer's waypoints did not reach the server")
	}

	// It fetches before the hub has confirmed the commit, and so must drop one that has been replaced by then.
	seen.lookups.shut.Store(true)
	patches.Store(0)
	step()
	server.await("a patch", func() bool { return patches.Load() > 0 })
	later := step()
	files.areIn(t, dir)
	seen.lookups.shut.Store(false)
	if got := server.next(later).Bytes; got.Hub > later.size()/5 {
		t.Errorf("two steps took %+v", got)
	}
}

func TestRecipesPassBetweenPeers(t *testing.T) {
	c := start(t, trustLoopback)
	files := contents{}
	for i := range 210 {
		files[fmt.Sprint(i, ".bin")] = []byte(strings.Repeat(fmt.Sprintf("%8d", i), 2<<10))
	}
	newPusher(t, c).push(anyAmount, repo, files.inFolder(t))
	pull := func() (whole, digests int64) {
		var wholes, digested atomic.Int64
		proxied := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if r.URL.Query().Has("digest") {
				digested.Add(1)
			} else if strings.HasSuffix(r.URL.Path, "/recipes") {
				wholes.Add(1)
			}
			hub.ServeHTTP(w, r)
		})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		hub := &hubcall.Client{Endpoint: proxied.Endpoint, Token: func() string { return c.Token }, Type: "model", Repo: repo, HTTP: &http.Client{}}
		node := swarm.New(swarm.Config{Hub: hub, Listener: listener, Dial: new(net.Dialer).DialContext, Say: func(string) {}})
		t.Cleanup(node.Close)
		server := &client.Puller{Hub: hub, Revision: "main", CacheDir: t.TempDir(), Say: func(message string) { t.Log(message) },
			Fetcher: func(string) parts.Fetcher { return node }, SharesRecipes: func() bool { return true }}
		got, err := server.Pull(t.Context())
		must(t, err)
		files.areIn(t, got.Path)
		return wholes.Load(), digested.Load()
	}
	if whole, digests := pull(); whole != digests || digests == 0 {
		t.Errorf("the first server asked the hub for %d batches of recipes, and for %d digests", whole, digests)
	}
	if whole, _ := pull(); whole > 0 {
		t.Errorf("the second server asked the hub for %d batches of recipes", whole)
	}
}
