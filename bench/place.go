package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// placeCmd calls package shardio directly against a cluster's hosts. It deletes each bundle once it has read it back,
// so it can place more full bundles than the machine could store.
type placeCmd struct {
	Seed     uint64        `default:"${seed}" help:"Decides all data, the arrivals and which hosts are slow."`
	Bundle   size          `default:"64MB" help:"Size of a bundle."`
	Rate     float64       `default:"9" help:"Bundles a second, arriving at random whether or not the last is done."`
	Duration time.Duration `default:"30s" help:"Of each case."`
	Cases    []string      `default:"0,0.05" help:"Run in turn. Each is a share of slow hosts, or xN for a whole fleet that turns N times slower."`
	Target   targetFlags   `embed:""`
	Slow     slowFlags     `embed:""`
}

func (c *placeCmd) Run(ctx context.Context, out *figures) error {
	fmt.Println("seed", c.Seed)
	out.set("seed", c.Seed)
	return c.Target.with(func(t *target) error {
		control, secret, err := t.connectAsNode()
		if err != nil {
			return err
		}
		p := &placer{placeCmd: c, secret: secret, rng: rand.New(rand.NewPCG(c.Seed, 0)), data: make([]byte, 2*c.Bundle+1<<20)}
		_, _ = rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32d", c.Seed)))).Read(p.data)
		if p.roster, err = hostsUp(ctx, control); err != nil {
			return err
		}
		for _, condition := range c.Cases {
			if err := p.runCase(ctx, t, condition, out); err != nil {
				return err
			}
		}
		return nil
	})
}

func hostsUp(ctx context.Context, c *remote.Client) (*remote.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; ; clock.Sleep(ctx, 100*time.Millisecond) {
		if err := c.Refresh(ctx); err != nil {
			return nil, err
		}
		if r := c.Roster(); !slices.ContainsFunc(r.WithRole(storage.Host), func(m remote.Member) bool { return !m.Up || m.BootID == 0 }) {
			return r, nil
		}
	}
}

// placer stands in for the stagers and gateways, each of which scores the hosts for itself. Its roster always shows
// every host as healthy, so only those scores can reveal a slow one.
type placer struct {
	*placeCmd
	secret            rpc.Secret
	roster            *remote.Roster
	rng               *rand.Rand
	data              []byte
	stagers, gateways []*shardio.Fleet
	deletes           sync.WaitGroup
}

func (p *placer) runCase(ctx context.Context, t *target, condition string, out *figures) error {
	client := rpc.NewClient(p.secret, "bench")
	defer client.Close()
	fleets := func(n int) (all []*shardio.Fleet) {
		for range n {
			all = append(all, shardio.NewWithRoster(client, func() *remote.Roster { return p.roster }))
		}
		return all
	}
	p.stagers, p.gateways = fleets(len(p.roster.WithRole(storage.Stager))), fleets(p.Target.Gateways)
	for i, m := range p.roster.WithRole(storage.Stager) {
		p.stagers[i].Self = func() catalog.NodeID { return m.ID }
	}
	hosts := piece.Client{RPC: client}
	if err := p.offer(ctx, hosts, 2*time.Second, &samples{}); err != nil { // The scores are first trained on healthy hosts, so that the slow ones come as a surprise.
		return err
	}
	s := &samples{}
	spent, err := t.measureUsage(func() error {
		return p.under(t, condition, func() error { return p.offer(ctx, hosts, p.Duration, s) })
	})
	p.deletes.Wait()
	n := s.count("place")
	shards := float64(n) * float64(erasure.ShardLen(p.ref()))
	fmt.Printf("case %s: %d bundles\n", condition, n)
	for _, step := range []string{"place", "read"} {
		out.set(condition+"_"+step+"_p50_s", s.median(step))
		out.set(condition+"_"+step+"_p99_s", s.quantile(step, 0.99))
	}
	out.set(condition+"_put_x", float64(spent.hostIn)/shards/erasure.Shards)
	out.set(condition+"_get_x", float64(spent.hostOut)/shards/erasure.Data)
	return err
}

func (p *placer) under(t *target, condition string, job func() error) (err error) {
	number, whole := strings.CutPrefix(condition, "x")
	x, err := strconv.ParseFloat(number, 64)
	if err != nil || x < 0 || whole && x < 1 {
		return fmt.Errorf("%q is neither a share nor xN", condition)
	}
	if !whole {
		slow := p.Slow
		slow.SlowShare = x
		return slow.on(t, p.rng).during(job)
	}
	all := t.cluster.Names("host")
	if err := t.cluster.Sim(slices.Concat([]string{"set"}, all, []string{"--bandwidth", fmt.Sprint(int64(float64(t.bandwidth) / x))})...); err != nil {
		return err
	}
	return errors.Join(job(), t.cluster.Sim(append([]string{"reset"}, all...)...))
}

// ref describes a bundle of random bytes, which has no chunk table. Its generation is one that the catalog will never
// reach, so the hub leaves its shards alone.
func (p *placer) ref() bundle.Ref {
	return bundle.Ref{Gen: 1<<62 + p.rng.Uint64N(1<<16), BodyLen: uint32(p.Bundle)}
}

func (p *placer) offer(ctx context.Context, hosts piece.Client, d time.Duration, s *samples) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, next, end := 0, time.Now(), time.Now().Add(d); next.Before(end) && ctx.Err() == nil; i++ {
		g, attempt := storage.Generation{Ref: p.ref(), Shards: make(storage.Pieces, erasure.Shards)}, 1<<62+p.rng.Uint64N(1<<62)
		copy(g.Key[:], fmt.Sprint(attempt))
		stored := p.data[p.rng.Int64N(int64(len(p.data))-g.Ref.Len()):][:g.Ref.Len()]
		group.Go(func() error { return p.cycle(ctx, hosts, i, g, attempt, stored, s) })
		next = next.Add(time.Duration(p.rng.ExpFloat64() / p.Rate * float64(time.Second)))
		clock.Sleep(ctx, time.Until(next))
	}
	return group.Wait()
}

var readBuffers sync.Pool

// cycle places one bundle, reads it back and deletes it.
func (p *placer) cycle(ctx context.Context, hosts piece.Client, i int, g storage.Generation, attempt uint64, stored []byte, s *samples) error {
	start := time.Now()
	placed, err := p.stagers[i%len(p.stagers)].Place(ctx, g, attempt, stored, nil)
	if err != nil {
		return err
	}
	s.add("place", time.Since(start).Seconds())
	for _, r := range placed.Receipts {
		placed.Strays = append(placed.Strays, storage.Location{Node: r.Node, Index: r.Index})
		g.Shards[r.Index] = storage.Piece{Node: r.Node, Attempt: attempt}
	}
	got, ok := readBuffers.Get().(*[]byte)
	if !ok {
		got = new(make([]byte, len(stored)))
	}
	defer readBuffers.Put(got)
	start = time.Now()
	if _, err := p.gateways[i%len(p.gateways)].Read(ctx, g, 0, *got, nil); err != nil {
		return err
	}
	s.add("read", time.Since(start).Seconds())
	if !bytes.Equal(*got, stored) {
		return errors.New("a bundle read back wrong")
	}
	for _, at := range placed.Strays {
		host, _ := p.roster.Member(at.Node)
		p.deletes.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
			defer cancel()
			// A stalled host deletes too: only its answer hangs.
			_ = hosts.Delete(ctx, host.Peer(), []piece.Name{piece.NameAt(at)})
		})
	}
	return nil
}
