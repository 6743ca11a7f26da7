package upgrade

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/test/cluster"
)

// balancer sends each request to the next gateway that is in service, so one
// upload or download meets both releases.
type balancer struct {
	gateways []cluster.Node
	inUse    []sync.RWMutex // read-locked by requests, and locked while the gateway restarts
	turn     atomic.Uint64
}

func (b *balancer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	i := b.take()
	defer b.inUse[i].RUnlock()
	b.forward(i, w, r)
}

// serveFollower keeps no gateway from restarting, since a follower always has a request open.
func (b *balancer) serveFollower(w http.ResponseWriter, r *http.Request) {
	i := b.take()
	b.inUse[i].RUnlock()
	b.forward(i, w, r)
}

// take read-locks the next gateway that is in service.
func (b *balancer) take() (i int) {
	for ok := false; !ok; ok = b.inUse[i].TryRLock() {
		i = int(b.turn.Add(1)) % len(b.gateways)
	}
	return i
}

func (b *balancer) forward(i int, w http.ResponseWriter, r *http.Request) {
	target, _ := url.Parse(b.gateways[i].URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	proxy.ServeHTTP(w, r)
}

// without runs f while the named node, if it is a gateway, gets no requests.
func (b *balancer) without(name string, f func()) {
	if i := slices.IndexFunc(b.gateways, func(n cluster.Node) bool { return n.Name == name }); i >= 0 {
		b.inUse[i].Lock()
		defer b.inUse[i].Unlock()
	}
	f()
}

// tourist is a stock client that goes round the tour until it is stopped. It ends at its first failed call.
type tourist struct {
	record string
	stop   io.Closer
	ended  chan struct{}
}

func (in installation) startTourist(endpoint string, env ...string) *tourist {
	client := in.Client(cluster.Current)
	client.Endpoint, client.Env = endpoint, append(env, "HF_HUB_DISABLE_PROGRESS_BARS=1")
	tr := &tourist{record: filepath.Join(in.t.TempDir(), "record"), ended: make(chan struct{})}
	cmd := client.Command(in.t.Context(), "python", "-c", tour, "make", tr.record)
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	var err error
	tr.stop, err = cmd.StdinPipe()
	must(in.t, err)
	must(in.t, cmd.Start())
	go func() {
		defer close(tr.ended)
		if err := cmd.Wait(); err != nil && in.t.Context().Err() == nil {
			in.t.Errorf("a client failed: %v\n%s", err, &output)
		}
	}()
	in.t.Cleanup(func() { <-tr.ended })
	return tr
}

func (tr *tourist) rounds() int {
	record, _ := os.ReadFile(tr.record)
	return bytes.Count(record, []byte("\n"))
}

func (in installation) eventually(what string, ok func() bool) {
	in.t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !ok(); time.Sleep(50 * time.Millisecond) {
		if in.t.Failed() || time.Now().After(deadline) {
			in.t.Fatal("gave up waiting for " + what)
		}
	}
}

func (in installation) stopAndStart(names ...string) {
	must(in.t, in.Terminate(names...))
	must(in.t, in.Revive(names...))
}

// restart does what docs/operations.md says: stop, start, and wait for /readyz.
func (in installation) restart(nodes ...cluster.Node) {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	in.stopAndStart(names...)
	in.awaitReady(nodes...)
}

func (in installation) awaitReady(nodes ...cluster.Node) {
	for _, n := range nodes {
		in.eventually(n.Name+" to be ready", func() bool {
			resp, err := http.Get(n.Ops + "/readyz")
			return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
		})
	}
}

// awaitVersion waits until the status gives the version. The status fails while the cluster is below the floor.
func (in installation) awaitVersion(want int) {
	in.t.Helper()
	in.eventually(fmt.Sprint("version ", want), func() bool {
		var status struct{ Version int }
		return in.JSON(&status, "status", "--json") == nil && status.Version == want
	})
}

func (in installation) version() int {
	var status struct{ Version int }
	must(in.t, in.JSON(&status, "status", "--json"))
	return status.Version
}

// upgradeAllButOneGateway leaves the cluster at the version that it had. It returns the gateway that is not upgraded.
func (in installation) upgradeAllButOneGateway() (old cluster.Node) {
	in.install(cluster.Binary)
	gateways := in.Nodes("gateway")
	for _, n := range slices.Concat(in.Nodes("control"), in.Nodes("stager"), gateways[:len(gateways)-1]) {
		in.restart(n)
	}
	return gateways[len(gateways)-1]
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	for _, roles := range [][]string{{"control", "stager", "gateway", "host"}, {"host", "gateway", "stager", "control"}} {
		t.Run(roles[0]+"s first", func(t *testing.T) { upgradeInOrder(t, seventhRelease, roles) })
	}
}

func upgradeInOrder(t *testing.T, from release, roles []string) {
	in := start(t, from, "--gc-grace=30s")
	front := &balancer{gateways: in.Nodes("gateway"), inUse: make([]sync.RWMutex, len(in.Gateways()))}
	server, forFollowers := httptest.NewServer(front), httptest.NewServer(http.HandlerFunc(front.serveFollower))
	t.Cleanup(server.Close)
	t.Cleanup(forFollowers.Close)
	training := in.startTraining(server.URL, forFollowers.URL)
	tourists := []*tourist{in.startTourist(server.URL), in.startTourist(server.URL, "HF_HUB_DISABLE_XET=1")}
	// Each mix of releases meets every operation, and a cleanup pass.
	dwell := func() {
		before := tourists[0].rounds()
		training.beside(func() {
			in.granary("gc")
			in.leaveLab().undoAndCheck()
		})
		in.eventually("a whole round", func() bool { return tourists[0].rounds() >= before+2 })
	}
	dwell()

	in.install(cluster.Binary)
	left := len(in.Names("")) - len(in.Names("host"))
	for _, role := range roles {
		if role == "host" { // ten stay as they were, since hosts do not keep the version from rising
			for batch := range slices.Chunk(in.Nodes(role)[10:], 10) {
				training.beside(func() { in.restart(batch...) })
			}
			dwell()
			continue
		}
		for _, n := range in.Nodes(role) {
			if version := in.version(); version != from.version {
				t.Fatalf("the version is %d while %d nodes are still to be upgraded", version, left)
			}
			training.beside(func() { front.without(n.Name, func() { in.restart(n) }) })
			left--
			dwell()
		}
	}
	in.awaitVersion(latest)
	training.expectPatchesDuring(func() {
		for _, n := range in.Nodes("control") { // no request may fail while this release stops in order, as leader or not
			training.beside(func() { in.restart(n) })
		}
		dwell()
	})
	training.expectFollowersToReport()
	for _, tr := range tourists {
		tr.stop.Close()
		<-tr.ended
	}
	in.expectSound()
	for _, tr := range tourists {
		in.tour(in.Token, "check", tr.record)
	}
	in.tour(in.Token, "make", filepath.Join(in.t.TempDir(), "after")) // nothing may be refused any more
	in.expectNoWayBack()
}

// expectNoWayBack starts a node of each role from the released binary again.
func (in installation) expectNoWayBack() {
	in.install(in.from.binary)
	for name, why := range map[string]string{"control-0": "written by a newer release", "stager-0": "install a newer one", "gateway-1": "install a newer one"} {
		must(in.t, in.Kill(name))
		_ = in.Revive(name) // it may listen for a moment first
		in.eventually(name+" to be refused", func() bool {
			log, _ := os.ReadFile(in.Log(name))
			return !in.Alive(name) && strings.Contains(string(log), why)
		})
	}
}
