package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull"
	"granary/internal/clock"
	"granary/internal/must"
	"granary/test/cluster"
)

// switchCmd times releases and rollbacks to prepared followers. The followers run in this process, each with its own
// connections and cache. A switch reads no file, so the checkpoint is small enough for all of them to have a copy.
type switchCmd struct {
	Followers int         `default:"2500" help:"Servers that follow the tag."`
	Rounds    int         `default:"3" help:"Each round prepares a revision, releases it, and rolls it back."`
	Data      dataFlags   `embed:"" set:"size=128kB"`
	Target    targetFlags `embed:""`
}

// switched is one follower's switch.
type switched struct {
	pull.Result
	at time.Time
}

func (c *switchCmd) Run(ctx context.Context, out *figures) error {
	live := c.Data.checkpoint(c.Data.random(out))
	out.set("followers", c.Followers)
	return c.Target.with(func(t *target) error {
		if t.cluster == nil {
			return errors.New("this needs a cluster: a new one, or --attach")
		}
		repo, switches := t.repo(), make(chan switched, c.Followers)
		if _, err := push(ctx, t.client(0, nil), repo, live.Files); err != nil {
			return err
		}
		if _, err := t.cluster.Granary("release", repo, "prod", "main"); err != nil {
			return err
		}
		ctx, stop := context.WithCancel(ctx)
		all, ctx := errgroup.WithContext(ctx)
		pulling := make(chan struct{}, 128)
		for i := range c.Followers {
			all.Go(func() error { return follow(ctx, t, repo, i, pulling, switches) })
		}
		err := c.measure(ctx, t, repo, live, switches, out)
		stop()
		return errors.Join(err, all.Wait())
	})
}

// follow limits its connections, and waits for a place in pulling, so that 20,000 descriptors do for all followers.
func follow(ctx context.Context, t *target, repo string, i int, pulling chan struct{}, switches chan<- switched) error {
	name := fmt.Sprint("follower-", i)
	hub := &hubcall.Client{Endpoint: t.endpoint(i), Token: func() string { return t.token }, Type: "model", Repo: repo, HTTP: must.Get(hubapi.NewHTTP(""))}
	hub.HTTP.Transport.(*http.Transport).MaxConnsPerHost = 3
	p := pull.Puller{Hub: hub, Revision: "prod", CacheDir: filepath.Join(t.work, name), Keep: 2, Say: func(message string) {
		if i == 0 {
			fmt.Fprintln(os.Stderr, message)
		}
	}}
	p.Watch = func(*pull.Progress) func() {
		pulling <- struct{}{}
		return func() { <-pulling }
	}
	defer p.Report(pull.Server{Name: name, Follows: true})()
	return p.Follow(ctx, func(r pull.Result) error {
		switches <- switched{r, time.Now()}
		return nil
	})
}

func (c *switchCmd) measure(ctx context.Context, t *target, repo string, live *checkpoint.Checkpoint, switches <-chan switched, out *figures) error {
	var times samples
	// release runs the command with --wait, and checks every follower's files afterwards.
	release := func(name string, want *checkpoint.Checkpoint, args ...string) error {
		began, cpu := time.Now(), ownCPUSeconds()
		if _, err := t.cluster.Granary(append([]string{"release", repo, "prod", "--wait"}, args...)...); err != nil {
			return err
		}
		times.add(name+"_wait_s", time.Since(began).Seconds())
		times.add(name+"_follower_cpu_ms", 1000*(ownCPUSeconds()-cpu)/float64(c.Followers))
		last, err := c.checkSwitches(ctx, switches, want)
		times.add(name+"_last_s", last.Sub(began).Seconds())
		return err
	}
	if _, err := c.checkSwitches(ctx, switches, live); err != nil {
		return err
	}
	const idle, calls = 10 * time.Second, "granary_catalog_request_seconds_count"
	before, err1 := cluster.Metric(t.cluster.Nodes("control"), calls)
	err2 := clock.Sleep(ctx, idle)
	after, err3 := cluster.Metric(t.cluster.Nodes("control"), calls)
	out.set("idle_leader_calls_per_s", (after-before)/idle.Seconds())
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	next := live
	for range c.Rounds {
		next = next.Next(checkpoint.Everything)
		if _, err := push(ctx, t.client(0, nil), repo, next.Files); err != nil {
			return err
		}
		if _, err := t.cluster.Granary("release", repo, "prod", "main", "--prepare", "--wait"); err != nil {
			return err
		}
		if err := release("switch", next, "main"); err != nil {
			return err
		}
		if err := release("back", live, "--back"); err != nil {
			return err
		}
	}
	times.print()
	for _, name := range []string{"switch_last_s", "switch_wait_s", "back_last_s", "back_wait_s", "switch_follower_cpu_ms"} {
		out.set("worst_"+name, times.quantile(name, 1))
	}
	return nil
}

// checkSwitches takes one switch of each follower, and returns when the last of them happened.
func (c *switchCmd) checkSwitches(ctx context.Context, switches <-chan switched, want *checkpoint.Checkpoint) (last time.Time, _ error) {
	for range c.Followers {
		select {
		case s := <-switches:
			if err := want.Check(s.Path); err != nil {
				return last, err
			} else if s.at.After(last) {
				last = s.at
			}
		case <-ctx.Done():
			return last, context.Cause(ctx)
		}
	}
	return last, nil
}

func ownCPUSeconds() float64 {
	var used syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
}
