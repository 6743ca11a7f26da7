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
	"granary/internal/clock"
	"granary/internal/piece"
)

// A window ends at whichever of these comes first. They bound an inventory's memory.
var windowPieces, windowGens = 1 << 20, 1 << 17

const (
	windowTime   = 2 * time.Minute // for one node, so that a host cannot list for ever
	callTime     = 15 * time.Second
	callTries    = 4
	nodesAtOnce  = 256
	stepPieces   = 512 // in one catalog step, or one call to delete
	inventories  = 8   // at once
	stagersEvery = 2 * time.Second
)

var errRestarted = errors.New("the node restarted during its inventory")

// expected is a piece that the catalog lists on a node.
type expected struct {
	name    piece.Name
	size    int64
	missing bool
}

// window is what the catalog lists on some nodes, for generations [from, to).
type window struct {
	from, to uint64
	last     bool
	pieces   map[catalog.NodeID][]expected
}

// stock is the outcome of an inventory.
type stock struct {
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
func (s *spell) inventory(ctx context.Context, role catalog.Role, nodes []catalog.Node) (stock, error) {
	out := stock{failed: map[catalog.NodeID]error{}}
	var mu sync.Mutex
	nodes = s.recognised(ctx, nodes, out.failed)
	places, spared := make(chan struct{}, nodesAtOnce), map[catalog.NodeID]int{}
	defer s.noteSpared(spared, out.failed)
	for w := (window{}); !w.last && len(nodes) > 0; {
		from := w.to
		if err := s.read(func(v *catalog.View) { w = readWindow(v, role, nodes, from) }); err != nil {
			return out, err
		}
		var calls sync.WaitGroup
		for _, n := range nodes {
			if acquire(ctx, places) != nil {
				break
			}
			calls.Go(func() {
				defer func() { <-places }()
				found, err := s.compare(ctx, n, w)
				if err == nil && w.last && !n.Verified {
					_, err = remote.Do(ctx, s.Cluster, catalog.NodesVerified{Lives: map[catalog.NodeID]uint32{n.ID: n.Life}})
				}
				mu.Lock()
				spared[n.ID] += found.spared
				matches := w.last && spared[n.ID] == 0
				mu.Unlock()
				if err == nil && matches && s.healthOf(n).WantsStamp {
					err = s.call(ctx, n, func(ctx context.Context) error { return s.stores.Stamp(ctx, n.Peer(), n.Boot) })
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
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(n catalog.Node) bool { return out.failed[n.ID] != nil })
	}
	return out, nil
}

func readWindow(v *catalog.View, role catalog.Role, nodes []catalog.Node, from uint64) window {
	w := window{from: from, to: v.Meta().LastID + 1, last: true, pieces: make(map[catalog.NodeID][]expected, len(nodes))}
	for _, n := range nodes {
		w.pieces[n.ID] = nil
	}
	walk := v.Generations(from)
	if role == catalog.Stager {
		walk = v.StagedGenerations(from)
	}
	pieces, gens := 0, 0
	for g := range walk {
		if gens++; gens > windowGens || pieces >= windowPieces {
			w.to, w.last = g.Ref.Gen, false
			break
		}
		for at, piece := range g.Pieces() {
			if list, ok := w.pieces[at.Node]; ok {
				w.pieces[at.Node] = append(list, expected{PieceName(at), pieceLen(g.Ref, at), piece.Missing})
				pieces++
			}
		}
	}
	return w
}

// compare does one node's part of a window.
func (s *spell) compare(ctx context.Context, n catalog.Node, w window) (found findings, err error) {
	want := w.pieces[n.ID] // in order, as a node has at most one piece of a generation
	var absent, back []catalog.Location
	listing, cancel := context.WithTimeout(ctx, windowTime)
	defer cancel()
	for r := (piece.Range{FromGen: w.from, ToGen: w.to}); ; {
		page, err := s.list(listing, n, r)
		if err != nil {
			return found, err
		}
		back = append(back, locate(n.ID, reappeared(want, page))...)
		var lacks, extra []piece.Name
		want, lacks, extra = mergePage(want, page)
		absent = append(absent, locate(n.ID, lacks)...)
		strays, spared, err := s.sortStrays(listing, n, extra, page)
		if err != nil {
			return found, err
		}
		deleted, err := s.deleteCondemned(listing, n, strays)
		if found.strays, found.spared = found.strays+deleted, found.spared+spared; err != nil {
			return found, err
		}
		if !page.More {
			break
		}
		r.After = &page.Pieces[len(page.Pieces)-1].Name
	}
	if err := s.welcomeBack(ctx, n, back); err != nil {
		return found, err
	}
	found.missing, err = s.markAbsent(ctx, absent)
	return found, err
}

// list returns a page from the incarnation of the node that n describes.
func (s *spell) list(ctx context.Context, n catalog.Node, r piece.Range) (page piece.Page, err error) {
	err = s.call(ctx, n, func(ctx context.Context) (err error) {
		page, err = s.stores.List(ctx, n.Peer(), r)
		return err
	})
	if err == nil && page.Boot != n.Boot {
		err = errRestarted
	}
	return page, err
}

// reappeared lists the pieces that are marked as missing, and are on the page with the right size.
func reappeared(want []expected, page piece.Page) (names []piece.Name) {
	for _, have := range page.Pieces {
		i, ok := slices.BinarySearchFunc(want, have.Name, func(e expected, n piece.Name) int { return e.name.Compare(n) })
		if ok && want[i].missing && want[i].size == have.Size {
			names = append(names, have.Name)
		}
	}
	return names
}

// welcomeBack lets pieces count again that only a listing had missed. The others
// were written off by a read, or before V2, and only a read can clear them.
func (s *spell) welcomeBack(ctx context.Context, n catalog.Node, pieces []catalog.Location) error {
	for batch := range slices.Chunk(pieces, stepPieces) {
		var back []catalog.Location
		var reads []*task
		err := s.read(func(v *catalog.View) {
			for _, at := range batch {
				if piece, listed := v.Piece(at); piece.OnlyAbsent() {
					back = append(back, at)
				} else if listed && !n.Verified {
					g, _ := v.Generation(at.Gen)
					reads = append(reads, s.picture.Load().check(&g, Recheck, []catalog.Location{at}, rebuilt))
				}
			}
		})
		if s.offer(reads...); err == nil && len(back) > 0 {
			_, err = remote.Do(ctx, s.Cluster, catalog.RecordListing{Life: n.Life, Back: back})
			s.marks.Add(1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mergePage matches a page with the start of want. It returns the rest of want,
// what the node newly lacks, and what it holds besides.
func mergePage(want []expected, page piece.Page) (rest []expected, lacks, extra []piece.Name) {
	pass := func(good bool) {
		if !good && !want[0].missing {
			lacks = append(lacks, want[0].name)
		}
		want = want[1:]
	}
	for _, have := range page.Pieces {
		for len(want) > 0 && want[0].name.Compare(have.Name) < 0 {
			pass(false)
		}
		if len(want) > 0 && want[0].name == have.Name {
			pass(want[0].size == have.Size)
		} else {
			extra = append(extra, have.Name)
		}
	}
	for !page.More && len(want) > 0 {
		pass(false)
	}
	return want, lacks, extra
}

// markMissing stops counting those of the pieces that are still listed, and says how many that is.
func (s *spell) markMissing(ctx context.Context, pieces []catalog.Location) (marked int, err error) {
	return s.mark(ctx, pieces, func(batch []catalog.Location) catalog.Command[struct{}] { return catalog.MarkPieces{Missing: batch} })
}

// markAbsent is markMissing for pieces that a later listing may bring back.
func (s *spell) markAbsent(ctx context.Context, pieces []catalog.Location) (marked int, err error) {
	if m, err := s.meta(); err != nil || m.Version < catalog.V2 {
		return s.markMissing(ctx, pieces)
	}
	return s.mark(ctx, pieces, func(batch []catalog.Location) catalog.Command[struct{}] { return catalog.RecordListing{Absent: batch} })
}

func (s *spell) mark(ctx context.Context, pieces []catalog.Location, command func([]catalog.Location) catalog.Command[struct{}]) (marked int, err error) {
	for batch := range slices.Chunk(pieces, stepPieces) {
		if batch, err = s.listed(batch, false); err == nil && len(batch) > 0 {
			_, err = remote.Do(ctx, s.Cluster, command(batch))
			s.marks.Add(1)
		}
		if err != nil {
			return marked, err
		}
		marked += len(batch)
		s.badPieces.Add(int64(len(batch)))
		piecesMissing.Add(float64(len(batch)))
	}
	return marked, nil
}

// listed keeps the pieces that the catalog lists, and has marked as missing or not.
func (s *spell) listed(pieces []catalog.Location, missing bool) (kept []catalog.Location, err error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	err = s.read(func(v *catalog.View) {
		for _, at := range pieces {
			if p, ok := v.Piece(at); ok && p.Missing == missing {
				kept = append(kept, at)
			}
		}
	})
	return kept, err
}

// deleteCondemned is the one way in which the keeper deletes from a node.
func (s *spell) deleteCondemned(ctx context.Context, n catalog.Node, pieces []catalog.Location) (deleted int, _ error) {
	if s.picture.Load().node(n.ID).stranger {
		return 0, nil
	}
	for batch := range slices.Chunk(pieces, stepPieces) {
		var names []piece.Name
		err := s.read(func(v *catalog.View) {
			for _, at := range batch {
				if v.Condemned(at) {
					names = append(names, PieceName(at))
				} else {
					s.noteOrphan(v, at)
				}
			}
		})
		if err == nil {
			err = s.call(ctx, n, func(ctx context.Context) error { return s.stores.Delete(ctx, n.Peer(), names) })
		}
		if err != nil {
			return deleted, err
		}
		deleted += len(names)
		piecesDeleted.Add(float64(len(names)))
	}
	return deleted, nil
}

// call tries a few times, and gives up as soon as probes find the node down.
func (s *spell) call(ctx context.Context, n catalog.Node, do func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, 2*tick) == nil && s.picture.Load().node(n.ID).up {
		}
		cancel()
	}()
	return clock.Retry(ctx, callTries, clock.Steady(tick), func() error {
		ctx, stop := context.WithTimeout(ctx, callTime)
		defer stop()
		return do(ctx)
	})
}

// reachable lists the nodes of a role that an inventory can ask.
func (p *picture) reachable(role catalog.Role) (nodes []catalog.Node) {
	for _, n := range p.nodes {
		if n.Role == role && n.up && !n.Lost && n.Boot != 0 {
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

// startInventories returns a step that takes stock at once of nodes that have
// come back, and from time to time of all.
func (s *spell) startInventories() func() error {
	// A stray on a stager takes room from uploads, so those are looked for often.
	s.sweepStrays(catalog.Stager, stagersEvery)
	s.sweepStrays(catalog.Host, 4*s.HostLostAfter)
	places := map[catalog.Role]chan struct{}{}
	for _, role := range []catalog.Role{catalog.Stager, catalog.Gateway, catalog.Host} {
		places[role] = make(chan struct{}, inventories)
	}
	return func() error {
		for role, places := range places {
			// A long walk takes a core for a minute. Hosts that return meanwhile share the next.
			long := role == catalog.Host && s.picture.Load().bundles > int64(windowGens)
			if len(places) == cap(places) || long && len(places) >= 2 {
				continue
			}
			if nodes := s.returned(role); len(nodes) > 0 {
				places <- struct{}{}
				s.work.Go(func() {
					defer func() { <-places }()
					s.verify(role, nodes)
				})
			}
		}
		return nil
	}
}

func (s *spell) sweepStrays(role catalog.Role, pause time.Duration) {
	s.work.Go(func() {
		for took := time.Duration(0); clock.Sleep(s.ctx, max(pause, min(4*took, 4*pause))) == nil; {
			began := time.Now()
			_, err := s.inventory(s.ctx, role, s.picture.Load().reachable(role))
			s.failed("an inventory", err)
			took = time.Since(began)
		}
	})
}

// returned claims the nodes that are due an inventory of their own.
func (s *spell) returned(role catalog.Role) (nodes []catalog.Node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, n := range s.live.nodes {
		// One that was only away can wait for the next sweep, unless the walk is short.
		owes := !n.Verified || n.health.WantsStamp && n.listedIn != n.Life || n.owesList && s.picture.Load().bundles <= int64(windowGens)
		if n.Role == role && owes && !n.listing && !n.Lost && n.up() && n.Boot != 0 && n.health.Boot == n.Boot && !now.Before(n.listAt) {
			n.listing, n.owesList = true, false
			nodes = append(nodes, n.Node)
		}
	}
	return nodes
}

func (s *spell) verify(role catalog.Role, nodes []catalog.Node) {
	var found stock
	var err error
	if role == catalog.Gateway { // it holds no pieces
		lives := map[catalog.NodeID]uint32{}
		for _, n := range nodes {
			lives[n.ID] = n.Life
		}
		_, err = remote.Do(s.ctx, s.Cluster, catalog.NodesVerified{Lives: lives})
	} else {
		found, err = s.inventory(s.ctx, role, nodes)
	}
	s.failed("an inventory", errors.Join(err, s.refresh()))
	if found.missing > 0 {
		slog.Warn("nodes came back without some of their pieces", "pieces", found.missing)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, node := range nodes {
		n := s.live.nodes[node.ID]
		if n == nil {
			continue
		}
		n.listing = false
		if err == nil && found.failed[n.ID] == nil {
			n.listedIn = node.Life // so that asking for a stamp costs the leader one walk at most
		}
		if failure := found.failed[n.ID]; (err != nil || failure != nil) && n.Life == node.Life {
			n.listAt = now.Add(time.Second)
			if n.strange != "" {
				n.listAt = now.Add(min(s.live.delay(n)/4, time.Minute)) // a restart or another folder ends the wait
			} else if failure != nil && !n.Verified && n.unlistable.IsZero() {
				n.unlistable = now
				s.failed("an inventory", fmt.Errorf("%s: %w", n.Name, failure))
			}
		}
	}
}
