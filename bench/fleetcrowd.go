package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm"
	"granary/internal/clock"
	"granary/test/liar"
)

// crowdSpec describes the servers that one process runs. They use the real swarm code and the real gateways, but keep
// their parts in memory. Each part is checked by SHA-256 as it arrives and then discarded, and peers are served from
// one copy that all the servers share.
type crowdSpec struct {
	Endpoint, Token, Repo string
	Seed, Run             uint64
	Size, Link            int64
	Part, RackSize        int
	Servers               []serverSpec
}

type crowdFleet struct {
	spec       crowdSpec
	perProcess int
}

func (c crowdFleet) run(ctx context.Context, specs []serverSpec, started func()) (results []served, cpu float64, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.spec.Run = rand.Uint64()
	var workers []*worker
	for c.spec.Servers = range slices.Chunk(specs, c.perProcess) {
		w, err := startWorker(exec.CommandContext(ctx, self(), "fleet-crowd"))
		if err == nil {
			err = json.NewEncoder(w.in).Encode(c.spec)
		}
		if err != nil {
			return nil, 0, err
		}
		workers = append(workers, w)
	}
	for _, w := range workers {
		if _, err := w.line(); err != nil {
			return nil, 0, err
		}
	}
	started()
	for _, w := range workers {
		fmt.Fprintln(w.in, "true")
	}
	for _, w := range workers {
		var some []served
		line, err := w.line()
		if err == nil {
			err = json.Unmarshal(line, &some)
		}
		if err != nil {
			return nil, 0, err
		}
		results = append(results, some...)
	}
	for _, w := range workers {
		cpu += w.stop()
	}
	return results, cpu, nil
}

type fleetCrowdCmd struct{}

func (fleetCrowdCmd) Run(ctx context.Context) error {
	var spec crowdSpec
	in := json.NewDecoder(os.Stdin)
	if err := in.Decode(&spec); err != nil {
		return err
	}
	shared := newMemoryParts(spec)
	fmt.Println("ready")
	if err := in.Decode(new(bool)); err != nil {
		return err
	}
	var mu sync.Mutex
	var results []served
	var g errgroup.Group
	for _, server := range spec.Servers {
		g.Go(func() error {
			r, err := spec.pull(ctx, server, shared)
			if server.Flaw == killed {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			results = append(results, r)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(results); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, os.Stdin) // the servers go on serving until the run is over
	return err
}

func (c crowdSpec) pull(ctx context.Context, server serverSpec, shared *memoryParts) (served, error) {
	up := c.Link
	switch server.Flaw {
	case slowed:
		up /= 10
	case killed:
		var kill func()
		ctx, kill = context.WithCancel(ctx)
		time.AfterFunc(server.Death, kill)
	}
	if err := clock.Sleep(ctx, server.Start); err != nil {
		return served{}, err
	}
	start := time.Now()
	link, err := newCappedLink(ctx, server.Index, up, c.Link)
	if err != nil {
		return served{}, err
	}
	var crossed atomic.Int64
	link.counter = func(from net.Addr) *atomic.Int64 {
		ip := from.(*net.TCPAddr).IP.To4()
		isPeer, index := ip[1] != 0, int(binary.BigEndian.Uint16(ip[2:])) // see loopbackOf
		if c.RackSize > 0 && isPeer && index/c.RackSize != server.Index/c.RackSize {
			return &crossed
		}
		return nil
	}
	hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return c.Token }, Type: "model", Repo: c.Repo,
		HTTP: &http.Client{Transport: struct{ http.RoundTripper }{&http.Transport{DialContext: link.dial, MaxIdleConnsPerHost: 32}}}}
	var fetcher parts.Fetcher = swarm.New(swarm.Config{Hub: hub, Listener: link, Dial: link.dial, Rack: server.Rack,
		Say: func(message string) { fmt.Fprintln(os.Stderr, message) }})
	if server.Flaw == lying {
		fetcher = liar.Fetcher{Fetcher: fetcher, Lies: new(atomic.Int64)}
	}
	set := &memorySet{shared, hub, make([]atomic.Bool, len(shared.data))}
	received, err := fetcher.Fetch(ctx, set)
	if err == nil && len(set.Wanted()) > 0 {
		err = fmt.Errorf("server %d lacks parts", server.Index)
	}
	return served{server.Index, time.Since(start).Seconds(), received.Hub + received.Peers, received.Hub + crossed.Load()}, err
}
