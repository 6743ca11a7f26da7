package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// load pushes and pulls without pause until stop is called. A single failed try
// fails the test, even one that a client would have repeated. settle returns once
// some more rounds have passed.
func (s *site) load() (settle, stop func()) {
	transport := stockmimic.NewTransport()
	// As with the stock client, connections idle out within the gateways' --stop-notice.
	transport.TLSClientConfig, transport.IdleConnTimeout = s.trust, time.Second
	var rounds, requests atomic.Int64
	var stopped atomic.Bool
	var workers sync.WaitGroup
	for i := range 3 {
		client := &stockmimic.Client{Endpoint: s.endpoint, Token: s.token, Transport: transport, Observe: func(try stockmimic.Try) {
			requests.Add(1)
			if miss := try.Step == stockmimic.StepDedup && hubapi.Status(try.Err) == http.StatusNotFound; try.Err != nil && !miss {
				s.Errorf("a %s request failed: %v", try.Step, try.Err)
			}
		}}
		repo := fmt.Sprintf("admin/load-%d", i)
		must(s, client.CreateRepo(s.Context(), repo, false))
		workers.Go(func() {
			for !stopped.Load() && !s.Failed() {
				if err := pushAndPull(context.Background(), client, repo); err != nil {
					s.Error(err)
				}
				rounds.Add(1)
				time.Sleep(50 * time.Millisecond) // which bounds what a long test stores
			}
		})
	}
	stop = sync.OnceFunc(func() {
		stopped.Store(true)
		workers.Wait()
		s.Logf("%d pushes and pulls in %d requests", rounds.Load(), requests.Load())
	})
	s.Cleanup(stop)
	return func() {
		want := rounds.Load() + 3
		eventually(s.T, "the load has moved on", func() bool { return rounds.Load() >= want || s.Failed() })
	}, stop
}

func pushAndPull(ctx context.Context, client *stockmimic.Client, repo string) error {
	data := make([]byte, 200<<10)
	rand.Read(data)
	added, err := client.Upload(ctx, repo, []stockmimic.Source{stockmimic.Bytes("weights.bin", data)})
	if err != nil {
		return err
	}
	commit, err := client.Commit(ctx, repo, stockmimic.Commit{Summary: "load", Add: added, Once: true})
	if err != nil {
		return err
	}
	head, err := client.Snapshot(ctx, repo, "main")
	if err != nil {
		return err
	}
	i := slices.IndexFunc(head.Files, func(e hubapi.Entry) bool { return e.LFS.OID == added[0].SHA256 })
	if head.Commit != commit || i < 0 {
		return fmt.Errorf("%s is at %s after commit %s", repo, head.Commit, commit)
	}
	_, err = head.Download(ctx, head.Files[i], io.Discard)
	return err
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	s := newSite(t)
	cp := newCheckpoint(t, 32*mib, 2)
	must(t, upload(s.client(), repo, cp))
	settle, stop := s.load()
	for _, name := range slices.Concat(numbered("control", 5), numbered("stager", 4), numbered("gateway", 2), numbered("host", 4)) {
		s.stop(name)
		settle()
		s.start(name)
		s.awaitReady(name)
		settle()
	}
	stop()
	s.await(cluster.Whole)
	must(t, download(s.client(), repo, cp))
	s.run("fsck", "--deep")
}

func TestEveryKindOfNodeIsReplacedUnderLoad(t *testing.T) {
	s := newSite(t)
	cp := newCheckpoint(t, 32*mib, 2)
	must(t, upload(s.client(), repo, cp))
	s.await(cluster.Whole)
	settle, stop := s.load()

	_, err := s.try("remove", "host-0")
	refused(t, err, "may still hold data")
	_, err = s.try("remove", "gateway-0")
	refused(t, err, "is running")
	s.addHosts("host-32", "host-33")
	s.start("stager-4")
	s.start("gateway-2")
	s.awaitReady("stager-4", "gateway-2")
	s.destroy("host-1")
	s.run("drain", "host-0", "host-1", "stager-0")
	s.stop("gateway-0")
	eventually(t, "the stopped gateway is removed", func() bool { _, err := s.try("remove", "gateway-0"); return err == nil })
	for _, name := range []string{"host-0", "host-1", "stager-0"} {
		s.run("remove", name)
	}
	s.destroy("host-0")
	s.destroy("stager-0")
	_, err = s.try("drain", "stager-1", "stager-2", "--no-wait")
	refused(t, err, "that would leave 2 stagers")
	s.run("drain", "stager-1", "--cancel")
	settle()

	// One control node dies and is replaced; another hands its seat over.
	controls := func(names ...string) string { return "--controls=" + strings.Join(s.peers(names...), ",") }
	s.destroy("control-0")
	s.start("control-5", controls("control-1", "control-2", "control-3", "control-4", "control-5"))
	s.run("control", "replace", "control-0", s.peers("control-5")[0])
	s.awaitReady("control-5")
	s.start("control-6", controls("control-1", "control-2", "control-3", "control-4", "control-5", "control-6"))
	s.run("control", "add", s.peers("control-6")[0])
	s.awaitReady("control-6")
	s.stop("control-1")
	settle()
	s.run("control", "remove", "control-1")
	settle()
	stop()

	s.await(cluster.Whole)
	out := s.run("status")
	for _, want := range []string{"Safe: every bundle is on 30 hosts", "5 of 5 vote", "2 of 2 answer", "4 of 4 answer", "32 of 32 answer"} {
		if !strings.Contains(out, want) {
			t.Errorf("the status lacks %q:\n%s", want, out)
		}
	}
	next := cp.Next(checkpoint.Tensors)
	must(t, upload(s.client(), repo, next))
	must(t, download(s.client(), repo, next))
	s.run("fsck", "--deep")

	logs, _ := os.ReadFile(s.path("gateway-1.log"))
	if text := string(logs); !strings.Contains(text, `"request":"`) || strings.Contains(text, s.token) {
		t.Error("a gateway's log should hold request ids, and no token")
	}
}
