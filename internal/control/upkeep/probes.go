package upkeep

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// refresh publishes a new picture.
func (l *leader) refresh() error {
	l.refreshing.Lock()
	defer l.refreshing.Unlock()
	var records []storage.Node
	var meta catalog.Meta
	var noted map[catalog.NodeID]storage.Silence
	first := l.picture.Load() == nil
	if err := l.View(func(v *catalog.View) (err error) {
		meta = *v.Meta()
		if first {
			noted = storage.Silences(v)
		}
		records, err = storage.ListNodes{}.Run(v)
		return err
	}); err != nil {
		return err
	}
	l.mu.Lock()
	now := time.Now()
	if first {
		l.live.sync(records, now)
		l.live.inherit(noted, now)
	}
	p := l.live.look(records, meta, now)
	l.mu.Unlock()
	if old := l.picture.Load(); old != nil {
		p.version = old.version
		if !slices.Equal(p.nodes, old.nodes) || p.domainCap != old.domainCap {
			p.version++
		}
		if p.cutOff && !old.cutOff {
			slog.Warn("most hosts are silent: none will be declared lost until that ends")
		}
	}
	l.picture.Store(p)
	return nil
}

func (l *leader) startProbes() error {
	if err := l.refresh(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, n := range l.live.nodes {
		if !n.probing && !now.Before(n.probeAt) {
			n.probing = true
			node, patience := n.Node, n.patience()
			l.work.Go(func() {
				l.probe(l.ctx, node, patience)
				l.mu.Lock()
				defer l.mu.Unlock()
				n.probing = false
			})
		}
	}
	return nil
}

// probe asks one node for its health, and notes the outcome unless ctx ends first.
func (l *leader) probe(ctx context.Context, n storage.Node, patience time.Duration) {
	began := time.Now()
	h, err := keepAsking(ctx, patience, func(ctx context.Context) (rpc.Health, error) { return l.probeWithKeys(ctx, n) })
	if ctx.Err() == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.live.observe(n.ID, h, err, n.Starts, began, time.Now())
	}
}

// keepAsking sends a probe several times while none is answered, and returns the first outcome. So a host that
// hangs on half its requests counts as slow, and not as down.
func keepAsking(ctx context.Context, patience time.Duration, ask func(context.Context) (rpc.Health, error)) (rpc.Health, error) {
	const asks = 8
	type outcome struct {
		rpc.Health
		err error
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	outcomes := make(chan outcome, 1)
	for {
		go func() {
			h, err := ask(ctx)
			select {
			case outcomes <- outcome{h, err}:
			default:
			}
		}()
		select {
		case o := <-outcomes:
			return o.Health, o.err
		case <-time.After(patience / asks):
		}
	}
}

// probeNow probes the chosen nodes out of turn, and waits for at most the given time.
func (l *leader) probeNow(ctx context.Context, wait time.Duration, choose func(*vitals) bool) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var probes sync.WaitGroup
	l.mu.Lock()
	for _, n := range l.live.nodes {
		if choose(n) {
			node, patience := n.Node, n.patience()
			probes.Go(func() { l.probe(ctx, node, patience) })
		}
	}
	l.mu.Unlock()
	probes.Wait()
	return l.refresh()
}

// recordNodes tells the catalog which nodes have restarted, returned, stayed silent or been lost.
func (l *leader) recordNodes() error {
	if err := l.noteSilences(); err != nil {
		return err
	}
	l.mu.Lock()
	booted, lost := l.live.changes(time.Now())
	doubted, boots := l.live.doubts(time.Now()), l.live.bootsCommand(booted)
	l.mu.Unlock()
	if len(booted)+len(lost)+len(doubted) == 0 {
		return nil
	}
	if len(doubted) > 0 {
		if _, err := remote.Do(l.ctx, l.Cluster, storage.NodesDoubted{IDs: slices.Collect(maps.Keys(doubted))}); err != nil {
			return err
		}
		for id, heard := range doubted {
			l.withVitals(id, func(v *vitals) { v.doubted = heard })
		}
	}
	if len(booted) > 0 {
		if _, err := remote.Do(l.ctx, l.Cluster, boots); err != nil {
			return err
		}
	}
	if len(lost) > 0 {
		if _, err := remote.Do(l.ctx, l.Cluster, storage.NodesLost{IDs: lost}); err != nil {
			return err
		}
		for _, id := range lost {
			slog.Warn("node is lost", "name", l.picture.Load().node(id).Name)
		}
	}
	return l.refresh()
}

// bootsCommand adds the disks to the incarnations that probes found.
func (l *liveness) bootsCommand(booted map[catalog.NodeID]uint64) storage.NodesBooted {
	c := storage.NodesBooted{BootIDs: booted}
	for id := range booted {
		n := l.nodes[id]
		if n.BootID == 0 && n.health.Disk == 0 && n.health.Used > 0 {
			// The catalog assumes that a node holds nothing at its first start, and verifies it without an inventory. This
			// node does hold something. So a different Boot is recorded first, and the real one then counts as a restart.
			booted[id] = n.health.Boot%2 + 1
		} else if disk := l.disk(n); disk != 0 {
			if c.Disks == nil { // an empty map would count as a field of the next version
				c.Disks = map[catalog.NodeID]uint64{}
			}
			c.Disks[id] = disk
		}
	}
	return c
}

func (l *leader) noteSilences() error {
	var noted map[catalog.NodeID]storage.Silence
	err := l.read(func(v *catalog.View) { noted = storage.Silences(v) })
	l.mu.Lock()
	hosts, due := l.live.silences(noted, time.Now())
	l.mu.Unlock()
	if err == nil && due {
		_, err = remote.Do(l.ctx, l.Cluster, storage.NoteSilences{Hosts: hosts})
	}
	return err
}

// moved reports whether the picture has an old address for the node. A roster with that address would make the
// node think that another process has its name.
func (l *leader) moved(id catalog.NodeID) (moved bool) {
	_ = l.read(func(v *catalog.View) { moved = storage.NodeByID(v, id).URL != l.picture.Load().node(id).URL }) // the next picture is right anyway
	return moved
}

func (l *leader) heartbeat(ctx context.Context, beat remote.Heartbeat) (remote.Roster, error) {
	if int(beat.Node) >= len(l.picture.Load().nodes) || beat.Node != 0 && l.moved(beat.Node) {
		if err := l.refresh(); err != nil {
			return remote.Roster{}, err
		}
	}
	var load uint64
	_ = catalog.Unmarshal(beat.Reports[leaderapi.LoadReport], &load) // a stager sends none
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := l.live.nodes[beat.Node]; n != nil {
		from := rpc.From(ctx)
		if from.Role != rpc.Control && from.Name != n.Name {
			return remote.Roster{}, from.Forbid("speak for %s", n.Name)
		}
		n.hasClusterKey = from.Role == rpc.Control
		if load != n.load {
			l.busyAt = time.Now()
		}
		if n.Role == storage.Gateway { // a heartbeat shows that a gateway is alive, even if probes cannot reach it
			n.excused = time.Now()
		}
		n.reports, n.load, n.clockOffset = beat.Reports, load, beat.ClockOffset
	}
	return l.picture.Load().roster.For(beat), nil
}
