package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/clock"
)

// outageCmd times stock pushes while a node or a machine is lost, and while it comes back.
type outageCmd struct {
	Data    dataFlags     `embed:""`
	Events  []string      `default:"${outages}" enum:"${outages}" help:"Any of ${enum}."`
	AtOnce  int           `default:"12" help:"Pushes in each group."`
	Gap     time.Duration `default:"150ms" help:"The time between their starts. The event comes as the last starts, so it meets one in every phase."`
	Repeats int           `default:"1" help:"How often each event happens."`
	HAProxy string        `name:"haproxy" default:"/usr/sbin/haproxy" help:"The proxy's program."`
	Target  targetFlags   `embed:""`
}

const (
	outages = "kill-leader,freeze-leader,kill-stager,freeze-stager,kill-gateway,freeze-gateway,kill-host,freeze-host,kill-machine,freeze-machine,power-cut"
	// powerOff is how long a power cut lasts.
	powerOff = 2 * time.Second
)

func (c *outageCmd) Validate() error {
	if !c.Target.isNew() || c.Target.Gateways != 2 || c.AtOnce < 1 {
		return errors.New("outages need a new cluster with two gateways, and --at-once of at least 1")
	}
	return nil
}

func (c *outageCmd) Run(ctx context.Context, out *figures) error {
	rng, s := c.Data.random(out), &samples{}
	inUse := float64(c.AtOnce) * float64(c.Data.Size)
	err := c.Target.sized(2*inUse, inUse/3).with(func(hub *target) error {
		l := newStockLab(hub, c.Data, c.AtOnce, rng)
		_, err := l.pushFirst(ctx)
		if err == nil {
			_, err = hub.deploy(ctx, 0)
		}
		if err != nil {
			return err
		}
		return hub.behindHAProxy(ctx, c.HAProxy, func() error {
			for _, event := range slices.Repeat(c.Events, c.Repeats) {
				if err := c.measure(ctx, l, rng, event, s); err != nil {
					return err
				}
			}
			return l.check(ctx)
		})
	})
	s.print()
	out.set("undisturbed_s", s.median("undisturbed"))
	var worst float64
	for _, event := range c.Events {
		later := s.quantile(event, 1) - s.median("undisturbed")
		out.set(strings.ReplaceAll(event, "-", "_")+"_later_s", later)
		worst = max(worst, later)
	}
	out.set("worst_later_s", worst)
	return err
}

// measure runs three groups of pushes, and records the longest push of each: before the event, as the nodes fail, and
// as they come back.
func (c *outageCmd) measure(ctx context.Context, l *stockLab, rng *rand.Rand, event string, s *samples) error {
	hub := l.hub
	if _, err := hub.drain(); err != nil {
		return err
	}
	how, what, _ := strings.Cut(event, "-")
	nodes, err := hub.victims(what, rng)
	if err != nil {
		return err
	}
	leave := func() error { return hub.kill(nodes) }
	back := func() error { return hub.revive(nodes) }
	switch how {
	case "freeze":
		leave = func() error { return hub.signal(nodes, syscall.SIGSTOP) }
		back = func() error { return hub.signal(nodes, syscall.SIGCONT) }
	case "power":
		leave = func() error {
			err := hub.kill(nodes)
			clock.Sleep(ctx, powerOff)
			return errors.Join(err, hub.revive(nodes))
		}
		back = func() error { return nil }
	}
	for _, step := range []struct {
		series, name string
		do           func() error
	}{{"undisturbed", "before", func() error { return nil }}, {event, "lost", leave}, {event, "back", back}} {
		longest, refusals, err := c.pushAround(ctx, l, step.do)
		if err != nil {
			return fmt.Errorf("%s, %s: %w", event, step.name, err)
		}
		fmt.Printf("%-14s %-6s longest %6.2f s, %d run again\n", event, step.name, longest, refusals)
		s.add(step.series, longest)
	}
	return hub.awaitNodes(ctx)
}

// pushAround pushes to every repository, and runs event as the last push starts. Every fourth push is all new.
func (c *outageCmd) pushAround(ctx context.Context, l *stockLab, event func() error) (longest float64, refusals int, _ error) {
	group := make([]checkpoint.Push, c.AtOnce)
	for i := range group {
		group[i] = (checkpoint.Push{Repo: i, Change: checkpoint.Tensors, EmptyCache: i%2 == 0})
		if i%4 == 3 {
			group[i].Change = checkpoint.Everything
		}
	}
	happened := make(chan error, 1)
	l.gap = c.Gap
	results, err := l.pushTogether(ctx, group, func() error {
		time.AfterFunc(time.Duration(c.AtOnce-1)*c.Gap, func() { happened <- event() })
		return nil
	})
	if err != nil {
		return 0, 0, err
	}
	for _, r := range results {
		longest = max(longest, r.seconds)
		refusals += r.refusals
	}
	return longest, refusals, <-happened
}

// victims names the nodes that an event hits. A machine runs the leader, a stager and a gateway.
func (t *target) victims(what string, rng *rand.Rand) ([]string, error) {
	status, err := t.cluster.Status()
	anyOf := func(role string) string {
		names := t.cluster.Names(role)
		return names[rng.IntN(len(names))]
	}
	switch what {
	case "leader":
		return []string{status.Leader}, err
	case "machine":
		return []string{status.Leader, anyOf("stager"), anyOf("gateway")}, err
	case "cut":
		return slices.Concat(t.cluster.Names("control"), t.cluster.Names("stager")), err
	}
	return []string{anyOf(what)}, err
}
