package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/hubcall"
	"granary/internal/clock"
	"granary/internal/format/peering"
	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
	"granary/internal/gateway/rollout"
	"granary/test/cluster"
)

// throngCmd loads a hub with more followers than one machine could run. Each asks for the head, announces and reports as
// `granary pull --follow` does, but fetches nothing and calls no peer.
type throngCmd struct {
	Followers int           `default:"25000" help:"Servers of one user that follow the tag, in racks of 40."`
	Watching  int           `default:"2500" help:"How many of them hold a request for the head, which takes a connection each. The others hear from these."`
	Sites     int           `default:"4" help:"Sites."`
	Rounds    int           `default:"2" help:"Releases."`
	Pause     time.Duration `default:"15s" help:"The time over which the followers start, and that before each release."`
	Data      dataFlags     `embed:"" set:"size=128kB"`
	Target    targetFlags   `embed:""`
}

// throng is the state of one run.
type throng struct {
	*throngCmd
	samples
	hub      *target
	repo     string
	running  sync.WaitGroup
	failures atomic.Int64 // of requests
	// These are for the present release: how many followers have finished, how many of them had no source, and when the last began.
	finished, alone, lastBegan atomic.Int64
}

func (c *throngCmd) Run(ctx context.Context, out *figures) error {
	return c.Target.with(func(hub *target) error {
		if hub.cluster == nil {
			return errors.New("this needs a cluster: a new one, or --attach")
		}
		t := &throng{throngCmd: c, hub: hub, repo: hub.repo()}
		ctx, cancel := context.WithCancel(ctx)
		defer t.running.Wait()
		defer cancel()
		if err := t.measure(ctx, c.Data.checkpoint(c.Data.random(out))); err != nil {
			return err
		}
		t.print()
		out.set("failed_requests", t.failures.Load())
		for _, name := range []string{"begun_s", "without_peers", "not_in_status", "status_s", "idle_leader_calls_per_s"} {
			out.set("worst_"+name, t.quantile(name, 1))
		}
		return nil
	})
}

func (t *throng) client(i int, over *http.Client) *hubcall.Client {
	return &hubcall.Client{Endpoint: t.hub.endpoint(i), Token: func() string { return t.hub.token }, Type: "model", Repo: t.repo, HTTP: over}
}

func (t *throng) measure(ctx context.Context, version *checkpoint.Checkpoint) error {
	if _, err := t.release(ctx, version); err != nil {
		return err
	}
	t.start(ctx)
	if err := t.awaitAll(ctx); err != nil {
		return err
	}
	for range t.Rounds {
		const calls = "granary_catalog_request_seconds_count"
		before, err1 := cluster.Metric(t.hub.cluster.Nodes("control"), calls)
		err2 := clock.Sleep(ctx, t.Pause)
		after, err3 := cluster.Metric(t.hub.cluster.Nodes("control"), calls)
		t.add("idle_leader_calls_per_s", (after-before)/t.Pause.Seconds())
		t.finished.Store(0)
		t.alone.Store(0)
		version = version.Next(checkpoint.Everything)
		moved, err := t.release(ctx, version)
		if err := errors.Join(err1, err2, err3, err); err != nil {
			return err
		}
		if err := errors.Join(t.awaitAll(ctx), clock.Sleep(ctx, time.Second), t.checkStatus()); err != nil {
			return err
		}
		t.add("begun_s", time.Unix(0, t.lastBegan.Load()).Sub(moved).Seconds())
		t.add("without_peers", float64(t.alone.Load()))
	}
	return nil
}

// release returns when it asked the hub to move the tag.
func (t *throng) release(ctx context.Context, version *checkpoint.Checkpoint) (asked time.Time, _ error) {
	var seen rollout.TagStatus
	hub := t.client(0, http.DefaultClient)
	commit, err := push(ctx, t.hub.client(0, nil), t.repo, version.Files)
	if err := errors.Join(err, hub.TagStatus(ctx, "prod", true, &seen)); err != nil {
		return asked, err
	}
	asked = time.Now()
	_, err = hub.Release(ctx, progress.Release{Tag: "prod", Revision: commit, SeenCommit: seen.Live.Commit, SeenSerial: seen.Serial, Request: rand.Uint64()})
	return asked, err
}

func (t *throng) awaitAll(ctx context.Context) (err error) {
	for err == nil && t.finished.Load() < int64(t.Followers) {
		err = clock.Sleep(ctx, 100*time.Millisecond)
	}
	return err
}

func (t *throng) checkStatus() error {
	var status struct {
		Releases []rollout.Release
		Tags     []rollout.TagStatus
	}
	took, err := timed(func() error { return t.hub.cluster.JSON(&status, "status", "--json") })
	if err != nil || len(status.Releases) == 0 || len(status.Tags) == 0 {
		return errors.Join(errors.New("the status shows no release"), err)
	}
	t.add("status_s", took)
	t.add("not_in_status", float64(t.Followers-min(int(status.Releases[0].Finished), status.Tags[0].Live.Finished())))
	return nil
}

// mockFollower is one server of a throng.
type mockFollower struct {
	*throng
	calls            *hubcall.Client
	key              ed25519.PrivateKey
	name, site, rack string
	news             chan progress.Head
}

func (t *throng) start(ctx context.Context) {
	const connections = 4096
	each := connections / len(t.hub.endpoints)
	shared := &http.Client{Transport: &http.Transport{MaxConnsPerHost: each, MaxIdleConnsPerHost: each}}
	groups := make([][]*mockFollower, min(t.Watching, t.Followers))
	for i := range t.Followers {
		_, key, _ := ed25519.GenerateKey(nil)
		f := &mockFollower{t, t.client(i, shared), key, fmt.Sprint("gpu-", i), fmt.Sprint(i / 40 % t.Sites), fmt.Sprint(i / 40), make(chan progress.Head, 1)}
		groups[i%len(groups)] = append(groups[i%len(groups)], f)
		t.running.Go(func() { f.run(ctx) })
	}
	for i, group := range groups {
		t.running.Go(func() { t.watch(ctx, t.client(i, &http.Client{Transport: &http.Transport{}}), group) })
	}
}

func (t *throng) watch(ctx context.Context, hub *hubcall.Client, group []*mockFollower) {
	_ = clock.Sleep(ctx, rand.N(t.Pause))
	for known := (progress.Head{}); ctx.Err() == nil; {
		head, _, err := hub.NextHead(ctx, "prod", known, &pullpatch.Wish{})
		if t.succeeded(ctx, err) && head != known {
			known = head
			t.lastBegan.Store(time.Now().UnixNano())
			for _, f := range group {
				f.news <- head
			}
		}
	}
}

// succeeded counts a failure, and pauses after it.
func (t *throng) succeeded(ctx context.Context, err error) bool {
	if err != nil && clock.Sleep(ctx, time.Second) == nil {
		t.failures.Add(1)
	}
	return err == nil
}

func (f *mockFollower) run(ctx context.Context) {
	// A real follower lists and plans before it announces, and then fetches.
	const planTime, fetchTime = 200 * time.Millisecond, 3 * time.Second
	report := progress.Report{Server: f.name, Name: f.name, Rack: f.rack, Revision: "prod", Follows: true, KnowsSerials: true}
	send := func(state progress.State) {
		report.State = state
		report.Millis++
		f.succeeded(ctx, f.calls.ReportProgress(ctx, report))
	}
	var live atomic.Value
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(progress.IdleEvery):
			send(progress.Finished)
		case head := <-f.news:
			report.Commit, report.Serial, report.Try = head.Commit, head.Serial, rand.Uint64()
			_ = clock.Sleep(ctx, planTime)
			send(progress.Pulling)
			began := time.Now()
			if !f.announce(ctx, "patch "+head.Commit, peering.Report{}, func(times int) bool { return times < 2 || time.Since(began) < fetchTime }) {
				f.alone.Add(1)
			}
			send(progress.Finished)
			f.finished.Add(1)
			if live.Swap(head) == nil {
				f.running.Go(func() { f.announce(ctx, "fleet", peering.Report{Idle: true}, func(int) bool { return true }) })
			}
			f.running.Go(func() {
				f.announce(ctx, head.Commit, peering.Report{Idle: true, Done: true}, func(int) bool { return live.Load() == head })
			})
		}
	}
}

// announce stays in a swarm while goesOn says so, and reports whether the tracker has ever named a source.
func (f *mockFollower) announce(ctx context.Context, set string, report peering.Report, goesOn func(times int) bool) (hadSource bool) {
	id := peering.InSite(sha256.Sum256([]byte(set)), f.site)
	a := peering.Announce{Key: peering.Key(f.key.Public().(ed25519.PublicKey)), Proof: ed25519.Sign(f.key, peering.ProofText(id[:])),
		Set: id[:], Port: 7411, Rack: f.rack, Report: report}
	for times, granted := 0, time.Now(); ctx.Err() == nil && goesOn(times); times++ {
		if time.Since(granted) > peering.TicketLife/2 {
			a.Ticket, granted = "", time.Now()
		}
		answer, err := f.calls.Announce(ctx, a)
		if f.succeeded(ctx, err) && answer.Grant != nil {
			a.Ticket = answer.Grant.Ticket
		}
		hadSource = hadSource || len(answer.Sources) > 0
		_ = clock.Sleep(ctx, answer.Again-rand.N(answer.Again/4+1))
	}
	return hadSource
}
