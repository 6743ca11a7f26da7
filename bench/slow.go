package main

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"granary/internal/clock"
)

// slowFlags describe the slow hosts.
type slowFlags struct {
	SlowShare  float64       `group:"Slow hosts" default:"0.05" help:"The share of hosts that are slow."`
	SlowFor    time.Duration `group:"Slow hosts" default:"30s" help:"How long a host stays slow before a healthy one takes its place."`
	SlowDelay  string        `group:"Slow hosts" default:"2s" help:"The latency of the third that are far away."`
	SlowStalls string        `group:"Slow hosts" default:"0.5" help:"The share of requests that hang, on the third that stall."`
}

// slowHosts keeps a share of the hosts slow while a job runs. A third have a
// twentieth of the bandwidth, a third seconds of latency, and a third stall.
// They recover one after another, and each time a healthy host turns slow
// without warning. Between jobs all are healthy, and the next job finds the
// same ones slow again.
type slowHosts struct {
	flags   slowFlags
	target  *target
	rng     *rand.Rand
	n, next int

	mu    sync.Mutex // locked while a host is changed
	hosts []string   // the first n are slow, and each one's index modulo 3 says in which way
}

func (f slowFlags) on(t *target, rng *rand.Rand) *slowHosts {
	s := &slowHosts{flags: f, target: t, rng: rand.New(rand.NewPCG(rng.Uint64(), 0))}
	if t.cluster != nil {
		s.hosts = t.liveHosts(s.rng)
		s.n = min(int(math.Round(f.SlowShare*float64(len(t.cluster.Names("host"))))), len(s.hosts))
	}
	return s
}

func (s *slowHosts) during(job func() error) (err error) {
	if s.n == 0 {
		return job()
	}
	s.target.slow = s
	defer func() {
		s.target.slow = nil
		err = errors.Join(err, s.lift())
	}()
	if err := s.impose(); err != nil {
		return err
	}
	return withBackground(job, s.move)
}

// suspended runs job while no host is slow or restarts. s may be nil.
func (s *slowHosts) suspended(job func() error) error {
	if s == nil {
		return job()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.lift(), job(), s.impose())
}

func (s *slowHosts) lift() error {
	return s.target.cluster.Sim(slices.Concat([]string{"reset"}, s.hosts[:s.n])...)
}

func (s *slowHosts) impose() error {
	for kind := range min(3, s.n) {
		var hosts []string
		for i := kind; i < s.n; i += 3 {
			hosts = append(hosts, s.hosts[i])
		}
		if err := s.set(kind, hosts...); err != nil {
			return err
		}
	}
	return nil
}

// withBackground runs job, and beside it background, which must return once done is closed.
func withBackground(job func() error, background func(done <-chan struct{}) error) error {
	done, ended := make(chan struct{}), make(chan error)
	go func() { ended <- background(done) }()
	err := job()
	close(done)
	return errors.Join(err, <-ended)
}

// onHealthy runs job on a random healthy host, which does not turn slow meanwhile.
func (s *slowHosts) onHealthy(job func(host string) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.n == len(s.hosts) {
		return errors.New("no host is healthy")
	}
	return job(s.hosts[s.n+s.rng.IntN(len(s.hosts)-s.n)])
}

func (s *slowHosts) set(kind int, hosts ...string) error {
	how := [][]string{
		{"--bandwidth", strconv.FormatInt(s.target.bandwidth/20, 10)},
		{"--latency", s.flags.SlowDelay},
		{"--stall", s.flags.SlowStalls},
	}[kind]
	return s.target.cluster.Sim(slices.Concat([]string{"set"}, hosts, how)...)
}

func (s *slowHosts) move(done <-chan struct{}) error {
	if s.n == len(s.hosts) {
		return nil
	}
	for tick := time.Tick(s.flags.SlowFor / time.Duration(s.n)); ; s.next = (s.next + 1) % s.n {
		select {
		case <-done:
			return nil
		case <-tick:
		}
		err := s.onHealthy(func(host string) error {
			i, j := s.next, slices.Index(s.hosts, host)
			s.hosts[i], s.hosts[j] = s.hosts[j], s.hosts[i]
			return errors.Join(s.set(i%3, s.hosts[i]), s.target.cluster.Sim("reset", s.hosts[j]))
		})
		if err != nil {
			return err
		}
	}
}

type slowCmd struct {
	Target   targetFlags   `embed:""`
	Slow     slowFlags     `embed:""`
	Seed     uint64        `default:"${seed}" help:"Decides which hosts are slow."`
	Duration time.Duration `default:"10m" help:"When to make them all healthy again."`
}

func (c *slowCmd) Run(ctx context.Context, out *figures) error {
	if c.Target.Attach == "" {
		return errors.New("name the cluster with --attach")
	}
	return c.Target.with(func(t *target) error {
		s := c.Slow.on(t, rand.New(rand.NewPCG(c.Seed, 0)))
		out.set("slow_hosts", s.n)
		return s.during(func() error {
			clock.Sleep(ctx, c.Duration)
			return nil
		})
	})
}
