package e2e

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	client "granary/internal/client/pull"
	"granary/internal/format/recipe"
	"granary/test/cluster"
)

func TestPatchesPassBetweenPeers(t *testing.T) {
	c := start(t, trustLoopback)
	w := newMaster(1, 12)
	old, files := w.saved(t, 1), w.tuned(2).saved(t, 1)
	old.publish(t, c, repo)
	var servers []puller
	var held string
	for range 3 {
		servers = append(servers, newPuller(t, c, cluster.Current))
		held = servers[len(servers)-1].pull(old, anyAmount, repo, "--no-peers").Path
	}
	flipByte(t, filepath.Join(held, onlyShard), 9*mib)
	files.publish(t, c, repo)

	var namedBase atomic.Bool
	first := servers[0].through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if a, ok := announceIn(r); ok && slices.Contains(a.Files, fmt.Sprintf("%x", sha256.Sum256(old[onlyShard]))) {
			namedBase.Store(true)
		}
		hub.ServeHTTP(w, r)
	})
	size := files.size()
	if got := first.stay().has(files); got.Hub > size/5 || !namedBase.Load() {
		t.Errorf("the first server received %+v; its ticket covers the base: %v", got, namedBase.Load())
	}
	if got := servers[1].stay().has(files); got.Hub > 4*onlyLists || got.Peers > size/5 {
		t.Errorf("the second server received %+v, want patches from the first", got)
	}
	if got := servers[2].stay().has(files); got.Hub > recipe.MaxPartLen/4 || got.Peers > size/5+recipe.MaxPartLen {
		t.Errorf("the server with an altered base received %+v, want patches and one plain part from peers", got)
	}
	newPuller(t, c, cluster.Current).stay().hasFromPeers(files)
}

func TestALyingPeerCostsNoPlainBytes(t *testing.T) {
	c := start(t)
	w := newMaster(1, 6)
	old, files := w.saved(t, 1), w.tuned(2).saved(t, 1)
	old.publish(t, c, repo)
	p := newPuller(t, c, cluster.Current)
	p.pull(old, anyAmount, repo, "--no-peers")
	pull, lies := newLiar(t, c)
	pull()
	files.publish(t, c, repo)
	pull()
	if got := p.stay().has(files); lies.Load() == 0 || got.Hub > files.size()/5 {
		t.Errorf("after %d lies, the server had received %+v", lies.Load(), got)
	}
}

func TestAServerThatJoinsBetweenStepsIsServedByItsSite(t *testing.T) {
	c := start(t)
	w := newMaster(1, 4)
	old, files := w.saved(t, 1), w.tuned(2).saved(t, 1)
	old.publish(t, c, repo)
	releaseProd(t, c, "main")
	follower := newPuller(t, c, cluster.Current).follow("--revision=prod", "--site=east", "--linger=0")
	follower.next(old)
	join := func(want contents, site string) client.Bytes {
		// Its one session and its fleet are left.
		follower.await("the step to end", func() bool { return metric(t, c.Nodes("gateway"), "granary_gateway_tracked_servers") == 2 })
		return newPuller(t, c, cluster.Current).pull(want, anyAmount, repo, "--linger=0", "--site", site).Bytes
	}
	files.publish(t, c, repo)
	releaseProd(t, c, "main")
	follower.next(files)
	if got := join(files, "east"); got.Hub > files.size()/10 {
		t.Errorf("a server of the follower's site received %+v", got)
	}
	if got := join(files, "west"); got.Peers > 0 {
		t.Errorf("a server of another site received %+v", got)
	}
}

func TestASiteThatWasCutOffCatchesUpByPatches(t *testing.T) {
	c := start(t, trustLoopback)
	step := stepper(t, c)
	files := step()
	var isCut atomic.Bool
	link := func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		answer := httptest.NewRecorder()
		hub.ServeHTTP(answer, r)
		if isCut.Load() {
			panic(http.ErrAbortHandler)
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}
	near := newPuller(t, c, cluster.Current).follow("--site=near")
	near.next(files)
	var far []*followingServer
	for range 2 {
		far = append(far, newPuller(t, c, cluster.Current).through(link).follow("--site=far"))
		far[len(far)-1].next(files)
	}
	isCut.Store(true)
	for range 2 {
		files = step()
		near.next(files)
	}
	isCut.Store(false)
	for _, server := range far {
		if got := server.next(files).Bytes; got.Hub+got.Peers > files.size()/5 {
			t.Errorf("two steps took %+v", got)
		}
	}
}
