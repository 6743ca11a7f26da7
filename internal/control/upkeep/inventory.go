package upkeep

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/parallel"
	"granary/internal/piece"
)

const (
	windowPieces = 1 << 20         // the most locations that a pass holds in memory
	windowTime   = 2 * time.Minute // for one window, so that a host cannot list for ever
	callTime     = 15 * time.Second
	callTries    = 4
	nodesAtOnce  = 256
	stepPieces   = 512 // in one catalog step, or one call to delete
	stagersEvery = 2 * time.Second
)

var errRestarted = errors.New("the node restarted during its inventory")

// window is what the catalog lists on one node in a range of generations. It is in order.
// It is read before the node is asked, so a piece that the listing lacks is truly absent.
type window struct {
	piece.Range
	pieces []expected
	// listing is set if the node has been asked already. It and pieces then both leave out what is known to match.
	listing *piece.ListPage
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

// inventory compares what nodes of one role hold with the catalog. It marks what they lack,
// deletes their strays, and lets their pieces count again. No node waits for another.
func (l *leader) inventory(ctx context.Context, role storage.Role, nodes []storage.Node) (inventoried, error) {
	out := inventoried{failed: map[catalog.NodeID]error{}}
	if len(nodes) == 0 {
		return out, nil
	}
	windowsOf := l.differingWindows
	if role == storage.Stager {
		var err error
		if windowsOf, err = l.stagedWindows(); err != nil {
			return out, err
		}
	}
	var mu sync.Mutex
	err := parallel.For(ctx, len(nodes), nodesAtOnce, func(ctx context.Context, i int) error {
		found, err := l.inventoryOne(ctx, nodes[i], windowsOf(ctx, nodes[i]))
		mu.Lock()
		defer mu.Unlock()
		out.add(found)
		if err != nil {
			out.failed[nodes[i].ID] = err
		}
		return nil
	})
	return out, err
}

func (f *findings) add(more findings) {
	*f = findings{f.missing + more.missing, f.strays + more.strays, f.spared + more.spared}
}

func (l *leader) inventoryOne(ctx context.Context, n storage.Node, windows iter.Seq2[window, error]) (all findings, _ error) {
	if err := l.checkFolder(ctx, n); err != nil {
		return all, err
	}
	for w, err := range windows {
		if err != nil {
			return all, err
		}
		found, err := l.compare(ctx, n, w)
		all.add(found)
		if err != nil {
			return all, err
		}
	}
	l.listed.Store(n.ID, true)
	if !n.Verified {
		if err := l.recordVerified(ctx, n); err != nil {
			return all, err
		}
	}
	if all.spared == 0 && l.healthOf(n).WantsStamp {
		if err := l.call(ctx, n, func(ctx context.Context) error { return l.stores.Stamp(ctx, n.Peer(), n.BootID) }); err != nil {
			return all, err
		}
	}
	l.noteSpared(n.ID, all.spared)
	return all, nil
}

func (l *leader) recordVerified(ctx context.Context, n storage.Node) error {
	_, err := remote.Do(ctx, l.Cluster, storage.NodesVerified{NodeStarts: map[catalog.NodeID]uint32{n.ID: n.Starts}})
	return err
}

// stagedWindows reads the staged bundles, and gives each stager one window with all its pieces.
func (l *leader) stagedWindows() (func(context.Context, storage.Node) iter.Seq2[window, error], error) {
	var all piece.Range
	copies := map[catalog.NodeID][]expected{}
	err := l.read(func(v *catalog.View) {
		all.ToGen = v.Meta().LastID + 1
		for g := range storage.StagedGenerations(v, 0) {
			for at, listed := range g.Pieces() {
				if at.Index == storage.CopyIndex || g.Holds(at) {
					copies[at.Node] = append(copies[at.Node], expect(&g, at, listed))
				}
			}
		}
	})
	for _, pieces := range copies {
		slices.SortFunc(pieces, func(a, b expected) int { return a.name.Compare(b.name) })
	}
	return func(_ context.Context, n storage.Node) iter.Seq2[window, error] {
		return func(yield func(window, error) bool) { yield(window{Range: all, pieces: copies[n.ID]}, nil) }
	}, err
}

// compare lists one window of a node: it marks what the node lacks, and deletes its strays.
func (l *leader) compare(ctx context.Context, n storage.Node, w window) (found findings, err error) {
	want := w.pieces
	var absent, back []storage.Location
	strays := &straySweep{leader: l, node: n}
	defer func() { found.strays, found.spared = strays.deleted, strays.spared }()
	listing, cancel := context.WithTimeout(ctx, windowTime)
	defer cancel()
	pages := l.pages(listing, n, w.Range)
	if w.listing != nil {
		pages = func(yield func(piece.ListPage, error) bool) { yield(*w.listing, nil) }
	}
	for page, err := range pages {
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
	return func() error {
		for _, n := range l.returned() {
			l.work.Go(func() { l.verify(n) })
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
func (l *leader) returned() (nodes []storage.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, n := range l.live.nodes {
		owes := !n.Verified || n.health.WantsStamp && n.listedIn != n.Starts || n.owesList
		if owes && !n.listing && !n.Lost && n.up() && n.BootID != 0 && n.health.Boot == n.BootID && !now.Before(n.listAt) {
			n.listing, n.owesList = true, false
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

func (l *leader) verify(node storage.Node) {
	var found inventoried
	var err error
	if node.Role == storage.Gateway { // it holds no pieces
		err = l.recordVerified(l.ctx, node)
	} else {
		found, err = l.inventory(l.ctx, node.Role, []storage.Node{node})
	}
	l.failed("an inventory", errors.Join(err, l.refresh()))
	if found.missing > 0 {
		slog.Warn("a node came back without some of its pieces", "name", node.Name, "pieces", found.missing)
	}
	l.withVitals(node.ID, func(n *vitals) {
		now, failure := time.Now(), found.failed[n.ID]
		n.listing = false
		if err == nil && failure == nil {
			n.listedIn = node.Starts // a node that asks for a stamp gets at most one inventory in each life
		} else if n.Starts == node.Starts {
			n.listAt = now.Add(time.Second)
			if n.whyWrong != "" {
				n.listAt = now.Add(min(l.live.delay(n)/4, time.Minute)) // a restart or another folder ends the wait
			} else if failure != nil && !n.Verified && n.unlistable.IsZero() {
				n.unlistable = now
				l.failed("an inventory", fmt.Errorf("%s: %w", n.Name, failure))
			}
		}
	})
}
