package e2e

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/format/progress"
	"granary/test/cluster"
)

func TestAFollowerThatWakesToOldNewsFetchesEachStepOnce(t *testing.T) {
	c := start(t)
	trainer, cp := newPusher(t, c), newCheckpoint(t, 12*mib, 1)
	step := func() contents {
		cp = cp.Next(checkpoint.Step)
		files := contentsOf(t, cp)
		trainer.push(anyAmount, repo, files.inFolder(t), "--early")
		return files
	}
	var counts routeCounts
	var watches atomic.Int64
	files := step()
	server := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/early/main") {
			watches.Add(1)
		}
		counts.see(w, r, hub)
	}).follow("--no-peers")
	server.next(files)
	server.await("its watch", func() bool { return watches.Load() > 0 })
	must(t, server.cmd.Process.Signal(syscall.SIGSTOP))
	counts.take()
	step()
	files = step()
	time.Sleep(6 * progress.PulseEvery) // A shorter pause does not count.
	must(t, server.cmd.Process.Signal(syscall.SIGCONT))
	server.next(files)
	counts.expect(t, map[string]int{"plans": 1, "patch": 2})
}

// The proxy stands for a load balancer that has not noticed anything. It sends only new requests to the other gateway.
func TestAFollowerLeavesAFrozenGatewayBeforeItsRequestRunsOut(t *testing.T) {
	c := cluster.New(t, cluster.Options{})
	step := stepper(t, c)
	files := step()
	var gateway, pulses atomic.Int64
	var leftInTime atomic.Bool
	gateway.Store(1)
	server := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		chosen, began := gateway.Load(), time.Now()
		to, _ := url.Parse(c.Gateways()[chosen])
		if chosen == 1 && r.URL.Query().Has("known") {
			w = writeCounter{w, &pulses}
			defer func() { leftInTime.Store(r.Context().Err() != nil && time.Since(began) < progress.Hold) }()
		}
		httputil.NewSingleHostReverseProxy(to).ServeHTTP(w, r)
	}).follow("--no-peers")
	server.next(files)
	pulses.Store(0)
	server.await("pulses", func() bool { return pulses.Load() >= 2 })
	gateway.Store(0)
	must(t, c.Pause(c.Names("gateway")[1]))
	defer c.Resume(c.Names("gateway")[1])
	server.next(step())
	if !leftInTime.Load() {
		t.Error("the follower has waited for its request to run out")
	}
}

type writeCounter struct {
	http.ResponseWriter
	writes *atomic.Int64
}

func (w writeCounter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w writeCounter) Write(p []byte) (int, error) {
	w.writes.Add(1)
	return w.ResponseWriter.Write(p)
}

func TestWeightFilesOf100kBArePulledAsPatches(t *testing.T) {
	c := start(t)
	trainer, server, cp := newPusher(t, c), newPuller(t, c, cluster.Current), newCheckpoint(t, 4_000_000, 40)
	for _, share := range []int64{anyAmount, 400_000} {
		cp = cp.Next(checkpoint.Step)
		files := contentsOf(t, cp)
		trainer.push(share, repo, files.inFolder(t))
		server.pull(files, share, repo, "--no-peers")
	}
}
