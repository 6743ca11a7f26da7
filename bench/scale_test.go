package main

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math"
	"net"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/must"
)

func TestAServerThatMissedStepsCatchesUpAfterTheNext(t *testing.T) {
	c := scaleCmd{Steps: 5, Servers: 2}
	must.Do(c.Faults.UnmarshalText([]byte("2-3:missed,3:slow")))
	var got []string
	for _, e := range c.episodes()[2:] {
		if c.sleeps(seat{"server", 0}, e) {
			t.Errorf("the prompt server sleeps in %s", e)
		}
		got = append(got, e.String()+map[bool]string{true: " asleep"}[c.sleeps(seat{"server", 1}, e)])
	}
	if want := []string{"step 1", "step 2 asleep", "step 3 asleep", "step 4 asleep", "catching up 4", "step 5", "end 5"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	for _, bad := range []string{"slow", "0:slow", "3-2:slow", "3:slower", "x:dead"} {
		if c.Faults.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestAServerMustHaveJustItsShareOfTheTrainersFiles(t *testing.T) {
	trainers := map[string]string{"a": "1", "b": "2", "c": "3", "d": "4"}
	r := scaleRun{scaleCmd: &scaleCmd{runs: []*trainingRun{{name: "run", files: 4, parts: 2}}}, trainers: map[string]map[string]string{"run": trainers}}
	if err := r.checkCopy(seat{"server", 3}, copyOf{Run: "run", Part: 1, Sums: map[string]string{"b": "2", "d": "4"}}); err != nil {
		t.Error(err)
	}
	for _, wrong := range []map[string]string{nil, {"b": "2"}, {"b": "2", "d": "0"}, {"a": "1", "c": "3"}, trainers} {
		if r.checkCopy(seat{"server", 3}, copyOf{Run: "run", Part: 1, Sums: wrong}) == nil {
			t.Errorf("%v was accepted", wrong)
		}
	}
}

func TestTheLimitOfAStepAtFullSize(t *testing.T) {
	r := scaleRun{scaleCmd: &scaleCmd{Ranks: 20, Servers: 20, Stagers: 20, Files: 40}, gb: 140}
	floors := map[string]float64{"serial SHA-256": 0.58, "trainer": 1.26, "hub": 1.4, "server": 0.5}
	for role, link := range map[string]float64{"rank": 0, "stager": 0.27e9, "server": 0.14e9} {
		r.machines = append(r.machines, &machine{seat: seat{Role: role}, Cores: 8, Floors: floors, Link: link, RoundTrip: 0.08})
	}
	if got, want := r.limitFor(1.26e9).seconds, 0.58*3.5+0.1+0.16+0.45; math.Abs(got-want) > 0.001 {
		t.Errorf("got %.3f s, want %.3f", got, want)
	}

	start := time.Now()
	halfStolen := &account{Samples: []sample{{At: start}, {At: start.Add(8 * time.Second)}}}
	halfStolen.Samples[1].All, halfStolen.Samples[1].Stolen = 64, 32
	e := &record{Start: start, Work: make([]*work, 3), Accounts: []*account{halfStolen, halfStolen, halfStolen}}
	e.Work[r.of("rank")[0]], r.limit = &work{Began: start}, r.limitFor(1.26e9)
	e.Work[r.of("rank")[0]].Seconds = map[string]float64{"read": 8}
	if got, want := r.slowestLimit(e), r.limit.seconds+0.58*3.5; math.Abs(got-want) > 0.001 {
		t.Errorf("with a rank that lost half of its time, got %.3f s, want %.3f", got, want)
	}
}

func TestAMeetingEndsOnceAllHaveComeOrOneHasFailed(t *testing.T) {
	c := must.Get(newChair(0, "secret", 3, time.Minute))
	defer c.close()
	_, port, _ := net.SplitHostPort(c.server.Addr)
	url := "http://127.0.0.1:" + port
	var g errgroup.Group
	seeds := make([]uint64, 3)
	for i := range seeds {
		g.Go(func() error {
			answer, err := meet(t.Context(), url, "secret", word{Index: i, Meeting: meetHello, Machine: &machine{Cores: i}})
			seeds[i] = answer.Seed
			return err
		})
	}
	must.Do(c.hold(t.Context(), meetHello, func(words []word) (cue, error) { return cue{Seed: uint64(words[2].Machine.Cores)}, nil }))
	if err := g.Wait(); err != nil || !slices.Equal(seeds, []uint64{2, 2, 2}) {
		t.Errorf("got %v: %v", seeds, err)
	}
	if _, err := meet(t.Context(), url, "another", word{Meeting: meetReady}); err == nil {
		t.Error("another secret was accepted")
	}
	_, _ = meet(t.Context(), url, "secret", word{Index: 1, Failure: "no room"})
	if err := c.hold(t.Context(), meetReady, nil); err == nil || !strings.Contains(err.Error(), "machine 1: no room") {
		t.Errorf("got %v", err)
	}
}

//go:noinline
func awaitEnd(ctx context.Context) { <-ctx.Done() }

func TestWaitingGoroutinesAreCountedByFunction(t *testing.T) {
	for range 50 {
		go awaitEnd(t.Context())
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) { // until they have all started
		var profile bytes.Buffer
		must.Do(pprof.Lookup("goroutine").WriteTo(&profile, 1))
		if counts := countStacks(profile.String()); counts["bench.awaitEnd"] == 50 && counts[running] > 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("got %v", counts)
		}
	}
}

func TestSocketsTellWhatAProcessSent(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	from, to := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	defer from.Close()
	defer to.Close()
	before := sentBySocket(os.Getpid())
	go from.Write(make([]byte, 3<<20))
	must.Get(io.CopyN(io.Discard, to, 3<<20))
	after := maps.Clone(before)
	maps.Copy(after, sentBySocket(os.Getpid()))
	if got := total(after) - total(before); got != 3<<20 {
		t.Errorf("got %.0f bytes", got)
	}
}
