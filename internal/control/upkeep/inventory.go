package upkeep

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/piece"
)

// A window holds at most this many pieces and generations, which bounds an inventory's memory.
var windowPieces, windowGens = 1 << 20, 1 << 17

const (
	windowTime   = 2 * time.Minute // for one node's part of a window, so that a host cannot list for ever
	callTime     = 15 * time.Second
	callTries    = 4
	nodesAtOnce  = 256
	stepPieces   = 512 // in one catalog step, or one call to delete
	inventories  = 8   // the most that run at once for one role
	stagersEvery = 2 * time.Second
)

var errRestarted = errors.New("the node restarted during its inventory")

// window is what the catalog lists on some nodes, for generations [from, to).
type window struct {
	from, to uint64
	last     bool
	pieces   map[catalog.NodeID][]expected
}

// inventoried is the outcome of an inventory.
type inventoried struct {
	findings
	failed map[catalog.NodeID]error
}

// findings count what a comparison did.
type findings struct {
	missing int // pieces marked
	strays  int // unlisted pieces deleted
	spared  int // unlisted pieces left alone
}

// inventory compares what nodes of one role hold with the catalog. It marks
// what they lack, deletes their strays, and lets their pieces count again.
//
// The catalog has no index by host: that would be 30 more rows for each bundle.
// Instead generations and listings are both in order, so one walk serves any
// number of nodes, a window at a time. Each window is read before its nodes are
// asked, so a piece that is in it but not in a listing is truly absent.
func (l *leader) inventory(ctx context.Context, role storage.Role, nodes []storage.Node) (inventoried, error) {
	out := inventoried{failed: map[catalog.NodeID]error{}}
	var mu sync.Mutex
	nodes = l.recognised(ctx, nodes, out.failed)
	places, spared := make(chan struct{}, nodesAtOnce), map[catalog.NodeID]int{}
	defer l.noteSpared(spared, out.failed)
	for w := (window{}); !w.last && len(nodes) > 0; {
		from := w.to
		if err := l.read(func(v *catalog.View) { w = readWindow(v, role, nodes, from) }); err != nil {
			return out, err
		}
		var calls sync.WaitGroup
		for _, n := range nodes {
			if acquire(ctx, places) != nil {
				break
			}
			calls.Go(func() {
				defer func() { <-places }()
				found, err := l.compare(ctx, n, w)
				if err == nil && w.last {
					l.listed.Store(n.ID, true)
				}
				if err == nil && w.last && !n.Verified {
					_, err = remote.Do(ctx, l.Cluster, storage.NodesVerified{NodeStarts: map[catalog.NodeID]uint32{n.ID: n.Starts}})
				}
				mu.Lock()
				spared[n.ID] += found.spared
				matches := w.last && spared[n.ID] == 0
				mu.Unlock()
				if err == nil && matches && l.healthOf(n).WantsStamp {
					err = l.call(ctx, n, func(ctx context.Context) error { return l.stores.Stamp(ctx, n.Peer(), n.BootID) })
				}
				mu.Lock()
				defer mu.Unlock()
				out.missing += found.missing
				out.strays += found.strays
				if err != nil {
					out.failed[n.ID] = err
				}
			})
		}
		calls.Wait()
		if ctx.Err() != nil {
			return out, ctx.Err()
		}
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n storage.Node) bool { return out.failed[n.ID] != nil })
	}
	return out, nil
}

func readWindow(v *catalog.View, role storage.Role, nodes []storage.Node, from uint64) window {
	w := window{from: from, to: v.Meta().LastID + 1, last: true, pieces: make(map[catalog.NodeID][]expected, len(nodes))}
	for _, n := range nodes {
		w.pieces[n.ID] = nil
	}
	walk := storage.Generations(v, from)
	if role == storage.Stager {
		walk = storage.StagedGenerations(v, from)
	}
	pieces, gens := 0, 0
	for g := range walk {
		if gens++; gens > windowGens || pieces >= windowPieces {
			w.to, w.last = g.Ref.Gen, false
			break
		}
		for at, listed := range g.Pieces() {
			if list, ok := w.pieces[at.Node]; ok {
				w.pieces[at.Node] = append(list, expected{piece.NameAt(at), pieceLen(g.Ref, at), listed.Missing})
				pieces++
			}
		}
	}
	return w
}

// compare does one node's part of a window: it marks what the node lacks, and deletes its strays.
func (l *leader) compare(ctx context.Context, n storage.Node, w window) (found findings, err error) {
	want := w.pieces[n.ID] // in order, as a node has at most one piece of a generation
	var absent, back []storage.Location
	strays := &straySweep{leader: l, node: n}
	defer func() { found.strays, found.spared = strays.deleted, strays.spared }()
	listing, cancel := context.WithTimeout(ctx, windowTime)
	defer cancel()
	for page, err := range l.pages(listing, n, piece.Range{FromGen: w.from, ToGen: w.to}) {
		if err != nil {
			return found, err
		}
		var d difference
		want, d = mergePage(want, page)
		absent, back = append(absent, locate(n.ID, d.lacks...)...), append(back, locate(n.ID, d.back...)...)
		if err := strays.add(listing, d.extra); err != nil {
			return found, err
		}
	}
	if err := l.welcomeBack(ctx, n, back); err != nil {
		return found, err
	}
	if found.missing, err = l.markAbsent(ctx, absent); err != nil {
		return found, err
	}
	return found, strays.finish(ctx)
}

// startInventories starts the regular inventories of all nodes. It returns a step that gives a node one of its own
// as soon as it comes back.
func (l *leader) startInventories() func() error {
	// A stray on a stager takes room from uploads, so those are looked for often.
	l.sweepStrays(storage.Stager, stagersEvery)
	l.sweepStrays(storage.Host, 4*l.HostLostAfter)
	places := map[storage.Role]chan struct{}{}
	for _, role := range []storage.Role{storage.Stager, storage.Gateway, storage.Host} {
		places[role] = make(chan struct{}, inventories)
	}
	return func() error {
		for role, places := range places {
			// In a large catalog an inventory of hosts takes a core for a minute. So only two run at once, and hosts that
			// return meanwhile share the next.
			long := role == storage.Host && l.picture.Load().bundles > int64(windowGens)
			if len(places) == cap(places) || long && len(places) >= 2 {
				continue
			}
			if nodes := l.returned(role); len(nodes) > 0 {
				places <- struct{}{}
				l.work.Go(func() {
					defer func() { <-places }()
					l.verify(role, nodes)
				})
			}
		}
		return nil
	}
}

func (l *leader) sweepStrays(role storage.Role, pause time.Duration) {
	l.work.Go(func() {
		for took := time.Duration(0); clock.Sleep(l.ctx, max(pause, min(4*took, 4*pause))) == nil; {
			began := time.Now()
			_, err := l.inventory(l.ctx, role, l.picture.Load().reachable(role))
			l.failed("an inventory", err)
			took = time.Since(began)
		}
	})
}

// returned lists the nodes that are due an inventory of their own, and notes that they are having one.
func (l *leader) returned(role storage.Role) (nodes []storage.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, n := range l.live.nodes {
		// A node that was away but did not restart waits for the regular inventory, unless the catalog is small.
		owes := !n.Verified || n.health.WantsStamp && n.listedIn != n.Starts || n.owesList && l.picture.Load().bundles <= int64(windowGens)
		if n.Role == role && owes && !n.listing && !n.Lost && n.up() && n.BootID != 0 && n.health.Boot == n.BootID && !now.Before(n.listAt) {
			n.listing, n.owesList = true, false
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

func (l *leader) verify(role storage.Role, nodes []storage.Node) {
	var found inventoried
	var err error
	if role == storage.Gateway { // it holds no pieces
		lives := map[catalog.NodeID]uint32{}
		for _, n := range nodes {
			lives[n.ID] = n.Starts
		}
		_, err = remote.Do(l.ctx, l.Cluster, storage.NodesVerified{NodeStarts: lives})
	} else {
		found, err = l.inventory(l.ctx, role, nodes)
	}
	l.failed("an inventory", errors.Join(err, l.refresh()))
	if found.missing > 0 {
		slog.Warn("nodes came back without some of their pieces", "pieces", found.missing)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, node := range nodes {
		n := l.live.nodes[node.ID]
		if n == nil {
			continue
		}
		n.listing = false
		if err == nil && found.failed[n.ID] == nil {
			n.listedIn = node.Starts // a node that asks for a stamp gets at most one inventory in each life
		}
		if failure := found.failed[n.ID]; (err != nil || failure != nil) && n.Starts == node.Starts {
			n.listAt = now.Add(time.Second)
			if n.whyWrong != "" {
				n.listAt = now.Add(min(l.live.delay(n)/4, time.Minute)) // a restart or another folder ends the wait
			} else if failure != nil && !n.Verified && n.unlistable.IsZero() {
				n.unlistable = now
				l.failed("an inventory", fmt.Errorf("%s: %w", n.Name, failure))
			}
		}
	}
}
