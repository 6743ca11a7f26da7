package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/shardio"
)

const (
	orphansPerNode = 1 << 12 // the most that are remembered; a later inventory finds the rest
	orphansAtOnce  = 32      // the most that are read at once
	orphanFailures = 4       // failed reads after which a node's other orphans wait for the next round
)

// orphans holds the pieces that inventories have found and that lost commands
// wrote: see storage.Gap. Nothing here is needed for safety, since the catalog
// never condemns an orphan by itself.
type orphans struct {
	adopting chan struct{} // held during a round
	copying  sync.Mutex    // held while a staged copy is in memory

	mu    sync.Mutex
	nodes map[catalog.NodeID]*search
}

// search is the progress of this leader's search of one node for orphans.
type search struct {
	compared   bool                        // it has had an inventory, so what it lacks is marked
	life       uint32                      // the node's Starts at that inventory
	round      uint64                      // the storage.SearchRound of that inventory
	overflowed bool                        // since then, an orphan was dropped because waiting was full
	waiting    map[storage.Location]bool   // orphans that have yet to be adopted or found spare
	damaged    map[storage.Location]uint32 // the life in which each was read
}

func newOrphans() *orphans {
	return &orphans{adopting: make(chan struct{}, 1), nodes: map[catalog.NodeID]*search{}}
}

// on returns the search of a node, and starts one if need be. The caller holds o.mu.
func (o *orphans) on(id catalog.NodeID) *search {
	if o.nodes[id] == nil {
		o.nodes[id] = &search{waiting: map[storage.Location]bool{}, damaged: map[storage.Location]uint32{}}
	}
	return o.nodes[id]
}

// whole reports whether all of g's shards are within reach, and have been seen since the last gap. The caller
// holds o.mu.
func (o *orphans) whole(v *catalog.View, p *picture, g *storage.Generation) bool {
	return health(g, func(piece storage.Piece) bool {
		return p.reaches(piece) && storage.NodeByID(v, piece.Node).Counts(piece) && (o.on(piece.Node).compared || storage.IsSearched(v, piece.Node))
	}).Shards == storage.Shards
}

// noteOrphan is given a piece that a node holds and that is not condemned. It remembers the piece if it is an
// orphan that could be of use.
func (l *leader) noteOrphan(v *catalog.View, at storage.Location) {
	if !storage.IsOrphan(v, at) {
		return
	}
	o := l.orphans
	o.mu.Lock()
	defer o.mu.Unlock()
	g, _ := storage.GenerationByID(v, at.Gen)
	switch n := o.on(at.Node); {
	case n.waiting[at] || !storage.OnStager(v, at) && o.whole(v, l.picture.Load(), &g):
	case len(n.waiting) < orphansPerNode:
		n.waiting[at] = true
	default:
		n.overflowed = true
	}
}

// paced makes a step rest for four times as long as it last took.
func paced(step func() error) func() error {
	var next time.Time
	return func() error {
		began := time.Now()
		if began.Before(next) {
			return nil
		}
		defer func() { next = time.Now().Add(clock.Rest(began, 4, time.Minute)) }()
		return step()
	}
}

// searchForOrphans gives each node of a role an inventory after a gap, whenever
// it first answers. The catalog is told once none of the node's orphans waits
// any more, so a new leader goes on where this one stops.
func (l *leader) searchForOrphans(role storage.Role) error {
	var due, fresh []storage.Node
	var done storage.NodesSearched
	if err := l.read(func(v *catalog.View) {
		done.Gap = storage.SearchRound(v)
		if done.Gap != 0 {
			due = slices.DeleteFunc(l.picture.Load().reachable(role), func(n storage.Node) bool { return storage.IsSearched(v, n.ID) })
		}
	}); err != nil {
		return err
	}
	o := l.orphans
	o.mu.Lock()
	for _, node := range due {
		switch n := o.on(node.ID); {
		case !n.compared || n.round != done.Gap || n.life != node.Starts || n.overflowed && len(n.waiting) < orphansPerNode/2:
			fresh, n.overflowed = append(fresh, node), false
		case len(n.waiting) == 0:
			done.IDs = append(done.IDs, node.ID)
		}
	}
	o.mu.Unlock()
	found, err := l.inventory(l.ctx, role, fresh)
	o.mu.Lock()
	for _, node := range fresh {
		n := o.on(node.ID)
		n.compared, n.life, n.round = err == nil && found.failed[node.ID] == nil, node.Starts, done.Gap
	}
	o.mu.Unlock()
	if err == nil && len(done.IDs) > 0 {
		_, err = remote.Do(l.ctx, l.Cluster, done)
	}
	return err
}

// adoptOrphans reads each waiting orphan that its generation has a use for, and
// has the good ones listed. One that has no use yet waits until its generation
// is whole, since the piece in its place may yet be found missing.
func (l *leader) adoptOrphans(ctx context.Context) error {
	o := l.orphans
	if err := acquire(ctx, o.adopting); err != nil {
		return err
	}
	defer func() { <-o.adopting }()
	var waiting []storage.Location
	o.mu.Lock()
	for _, n := range o.nodes {
		waiting = slices.AppendSeq(waiting, maps.Keys(n.waiting))
	}
	o.mu.Unlock()
	slices.SortFunc(waiting, func(a, b storage.Location) int { return cmp.Compare(a.Gen, b.Gen) })
	total, failures := 0, map[catalog.NodeID]int{}
	for batch := range slices.Chunk(waiting, stepPieces) {
		cmd, wanted, err := l.sortOrphans(batch)
		if err != nil {
			return err
		}
		cmd.Found = l.goodOrphans(ctx, wanted, cmd.NodeStarts, failures)
		if len(cmd.Found)+len(cmd.Spare) == 0 {
			continue
		}
		adopted, err := remote.Do(ctx, l.Cluster, cmd)
		l.marks.Add(1)
		total += adopted
		if err != nil {
			return err
		}
	}
	if total > 0 {
		slog.Info("adopted pieces that lost commands wrote", "pieces", total)
	}
	return ctx.Err()
}

// sortOrphans forgets the orphans that are settled. It returns a command that names the spare ones, and the
// orphans that could be adopted once they have been read, with their generations.
func (l *leader) sortOrphans(batch []storage.Location) (cmd storage.AdoptPieces, wanted map[storage.Location]storage.Generation, err error) {
	cmd.NodeStarts, wanted = map[catalog.NodeID]uint32{}, map[storage.Location]storage.Generation{}
	err = l.read(func(v *catalog.View) {
		p, o := l.picture.Load(), l.orphans
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, at := range batch {
			g, _ := storage.GenerationByID(v, at.Gen)
			n, node, whole := o.on(at.Node), storage.NodeByID(v, at.Node), o.whole(v, p, &g)
			life, damaged := n.damaged[at]
			switch {
			case !storage.IsOrphan(v, at) || node.ID == 0 || whole && !storage.OnStager(v, at):
				delete(n.waiting, at)
				delete(n.damaged, at)
			case whole:
				cmd.Spare = append(cmd.Spare, at)
			case p.node(at.Node).up && storage.WantsOrphan(v, at) && (!damaged || life != node.Starts):
				wanted[at], cmd.NodeStarts[at.Node] = g, node.Starts
			}
		}
	})
	return cmd, wanted, err
}

// goodOrphans reads the pieces. It counts failures by node, so that one bad host holds up no others.
func (l *leader) goodOrphans(ctx context.Context, pieces map[storage.Location]storage.Generation, lives map[catalog.NodeID]uint32, failures map[catalog.NodeID]int) (good []storage.Location) {
	p, o := l.picture.Load(), l.orphans
	hosts := l.shardReader(p)
	var reads errgroup.Group
	reads.SetLimit(orphansAtOnce)
	for at, g := range pieces {
		o.mu.Lock()
		skip := failures[at.Node] >= orphanFailures
		o.mu.Unlock()
		if skip {
			continue
		}
		reads.Go(func() error {
			err := l.checkOrphan(ctx, hosts, g, at)
			if shardio.Damaged(err) { // a byte may have flipped on the way
				err = l.checkOrphan(ctx, hosts, g, at)
			}
			o.mu.Lock()
			defer o.mu.Unlock()
			if err == nil {
				good = append(good, at)
			} else if failures[at.Node]++; shardio.Damaged(err) {
				o.on(at.Node).damaged[at] = lives[at.Node]
				slog.Warn("a piece that lost commands wrote is damaged, and is left alone", "on", p.node(at.Node).Name, "piece", piece.NameAt(at).String())
			}
			return nil
		})
	}
	_ = reads.Wait() // no read returns an error
	return good
}

// checkOrphan reads a whole piece, and checks it against the generation's key or chunk table.
func (l *leader) checkOrphan(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, at storage.Location) error {
	if at.Index != storage.CopyIndex {
		_, err := hosts.Check(ctx, g.WithOnly(at), int(at.Index))
		return err
	}
	l.orphans.copying.Lock()
	defer l.orphans.copying.Unlock()
	_, err := l.readCopy(ctx, g.Ref, at)
	return err
}

// readCopy reads a staged copy, listed or not, and checks it against its chunk table.
func (l *leader) readCopy(ctx context.Context, ref bundle.Ref, at storage.Location) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	body, err := l.stores.Get(ctx, l.picture.Load().node(at.Node).Peer(), piece.NameAt(at), 0, ref.Len())
	if err != nil {
		return nil, err
	}
	defer body.Close()
	stored := make([]byte, ref.Len())
	return stored, bundle.ReadStored(ref, body, stored)
}

// orphanWarnings tells the operator what lost commands have left.
func orphanWarnings(v *catalog.View, p *picture, c *census) []string {
	return append(searchWarnings(v, p, c), lostBackupWarnings(v, c)...)
}

// searchWarnings says that bundles which look lost may yet be found.
func searchWarnings(v *catalog.View, p *picture, c *census) []string {
	gap, left := storage.LastGap(v), 0
	if gap.To == 0 || c.lost == 0 {
		return nil
	}
	for _, n := range p.nodes {
		if n.ID != 0 && n.Role != storage.Gateway && !storage.IsSearched(v, n.ID) {
			left++
		}
	}
	advice := "If `granary nodes` lacks a host, `granary host add` it."
	if left > 0 {
		advice = fmt.Sprintf("%d hosts and stagers have yet to be searched for them: start any that are down. %s", left, advice)
	}
	return []string{fmt.Sprintf("The catalog may not know of pieces that were written before it started again at %s. %s", gap.Time.Format(time.RFC3339), advice)}
}
