package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/test/cluster"
)

// releaseCmd runs a crowd through a load balancer, once undisturbed and once with something else going on.
type releaseCmd struct {
	With       string      `default:"kill" enum:"kill,pushes,lookups" help:"Kill a gateway halfway through the release, or time stock pushes or metadata requests beside it."`
	Latecomers int         `default:"1000" help:"With lookups, the clients that arrive over 10 s and stop after the reconstructions."`
	Pushes     int         `default:"20" help:"Pushes to time without the release, and as many with it."`
	Cores      int         `default:"6" help:"With pushes or lookups, the cores of all gateways. The crowd gets twice as many, and the timed clients and the other nodes the rest."`
	Data       dataFlags   `embed:""`
	Crowd      crowd       `embed:""`
	Target     targetFlags `embed:""`
	Slow       slowFlags   `embed:""`
}

func (c *releaseCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	return c.Target.with(func(t *target) error {
		repo, cp := t.repo(), c.Data.checkpoint(rng)
		if _, err := push(ctx, t.client(0, nil), repo, cp.Files); err != nil {
			return err
		}
		if _, err := t.drain(); err != nil {
			return err
		}
		sums, next := digests(cp), c.Data.checkpoint(rng)
		return c.Slow.on(t, rng).during(func() error {
			switch c.With {
			case "kill":
				return c.withKill(ctx, t, repo, sums, out)
			case "lookups":
				return c.withLookups(ctx, t, repo, out)
			}
			return c.withPushes(ctx, t, repo, next, out)
		})
	})
}

func (c *releaseCmd) withKill(ctx context.Context, t *target, repo string, sums map[string]string, out *figures) error {
	if t.cluster == nil {
		return errors.New("killing a gateway needs a cluster on this machine")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	go balance(listener, t.endpoints)
	t.endpoints = []string{"http://" + listener.Addr().String()}
	run := func(name string) (float64, error) {
		if err := t.dropCaches(); err != nil {
			return 0, err
		}
		p, err := c.Crowd.pull(ctx, t, repo, sums)
		if err == nil {
			out.set(name+"_last_s", p.seconds)
			out.set(name+"_failed_tries", p.failedTries)
			out.set(name+"_host_bytes_x", float64(p.spent.hostOut)/float64(p.stored))
		}
		return p.seconds, err
	}
	calm, err := run("calm")
	if err != nil {
		return err
	}
	killed := make(chan error, 1)
	time.AfterFunc(time.Duration(calm/2*float64(time.Second)), func() { killed <- t.cluster.Kill("gateway-1") })
	seconds, err := run("killed")
	out.set("killed_x", seconds/calm)
	return errors.Join(err, <-killed)
}

// balance gives connections to the gateways in turn, skipping those that refuse.
func balance(listener net.Listener, gateways []string) {
	for turn := 0; ; turn++ {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func(i int) {
			defer client.Close()
			for range 10 * len(gateways) {
				gateway, err := net.Dial("tcp", strings.TrimPrefix(gateways[i%len(gateways)], "http://"))
				if err != nil {
					i = rand.IntN(len(gateways))
					continue
				}
				go func() { _, _ = io.Copy(gateway, client); gateway.Close() }()
				_, _ = io.Copy(client, gateway)
				return
			}
		}(turn)
	}
}

// divideCores gives each gateway cores of its own, leaves twice as many in all for the crowd, and puts everything else on the rest.
func (c *releaseCmd) divideCores(t *target) (err error) {
	each := c.Cores / len(t.endpoints)
	if !t.local || each == 0 || 3*c.Cores >= runtime.NumCPU() {
		return errors.New("this needs a cluster of its own, a core for each gateway, and cores left over")
	}
	taken := 0
	for _, n := range append(t.cluster.Nodes(""), cluster.Node{PID: os.Getpid()}) {
		if n.Role == "gateway" {
			err = errors.Join(err, pin(n.PID, taken, taken+each))
			taken += each
		} else {
			err = errors.Join(err, pin(n.PID, 3*c.Cores, runtime.NumCPU()))
		}
	}
	return err
}

// duringRelease runs job while the crowd pulls again and again. The crowd runs in another process, so that it can be
// kept on other cores.
func (c *releaseCmd) duringRelease(ctx context.Context, t *target, repo string, out *figures, job func() error) error {
	crowd := exec.CommandContext(ctx, "taskset", "-c", fmt.Sprintf("%d-%d", c.Cores, 3*c.Cores-1), os.Args[0], "pull", "--attach", t.cluster.Dir,
		"--binary", c.Target.Binary, "--work", t.work, "--repo", repo, "--caches=kept", "--slow-share=0", "--passes=1000", "--pullers", strconv.Itoa(c.Crowd.Pullers))
	crowd.Stderr = os.Stderr
	if err := crowd.Start(); err != nil {
		return err
	}
	clock.Sleep(ctx, 3*c.Crowd.Spread)
	var seconds float64
	spent, err := t.measureUsage(func() (err error) {
		seconds, err = timed(job)
		return err
	})
	_, _ = crowd.Process.Kill(), crowd.Wait()
	if crowd.ProcessState.Exited() {
		return errors.New("the crowd ended too soon")
	}
	out.set("gateway_cores_busy", spent.cpu["gateway"]/seconds)
	return err
}

// withLookups times the metadata requests of clients that arrive during the release. They fetch no file's bytes, so
// that their own processor time does not distort the figures.
func (c *releaseCmd) withLookups(ctx context.Context, t *target, repo string, out *figures) error {
	if err := errors.Join(c.divideCores(t), t.dropCaches()); err != nil {
		return err
	}
	m, late := &meter{}, crowd{Pullers: c.Latecomers, Spread: 10 * time.Second, AtOnce: 8, NoBytes: true}
	err := c.duringRelease(ctx, t, repo, out, func() error { return late.run(ctx, t, repo, nil, m, &sync.Map{}) })
	m.print()
	out.set("metadata_p50_ms", 1000*m.median("metadata_s"))
	out.set("metadata_p99_ms", 1000*m.quantile("metadata_s", 0.99))
	out.set("failed_tries", m.failedTries)
	return err
}

func (c *releaseCmd) withPushes(ctx context.Context, t *target, repo string, cp *checkpoint.Checkpoint, out *figures) error {
	f, err := t.folder(cp)
	if err := errors.Join(err, c.divideCores(t)); err != nil {
		return err
	}
	user, times := t.researcher(t.repo()), &samples{}
	pushes := func(name string, n int) error {
		for i := range n {
			if err := f.change(checkpoint.Tensors); err != nil {
				return err
			}
			seconds, err := user.upload(ctx, i, f)
			if err != nil {
				return err
			}
			times.add(name, seconds)
		}
		return nil
	}
	if err := errors.Join(pushes("first_s", 1), pushes("usual_s", c.Pushes)); err != nil {
		return err
	}
	err = c.duringRelease(ctx, t, repo, out, func() error { return pushes("during_s", c.Pushes) })
	times.print()
	out.set("usual_p99_s", times.quantile("usual_s", 0.99))
	out.set("during_p99_s", times.quantile("during_s", 0.99))
	out.set("during_x", times.quantile("during_s", 0.99)/times.quantile("usual_s", 0.99))
	return err
}
