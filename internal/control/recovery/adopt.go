package recovery

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
	"granary/internal/shardio"
)

const (
	orphansAtOnce  = 32 // the most orphans that are read at once
	orphanFailures = 4  // after this many failed reads, a node's other orphans wait for the next round
)

// Adopt reads each waiting orphan that its generation has a use for, and has the catalog list the good ones. An orphan
// that has no use yet waits until its generation is whole, since the piece in its place may yet be found missing.
func (o *Orphans) Adopt(ctx context.Context) error {
	if err := o.adopting.Acquire(ctx, 1); err != nil {
		return err
	}
	defer o.adopting.Release(1)
	var waiting []storage.Location
	o.mu.Lock()
	for _, n := range o.nodes {
		waiting = slices.AppendSeq(waiting, maps.Keys(n.waiting))
	}
	o.mu.Unlock()
	slices.SortFunc(waiting, func(a, b storage.Location) int { return cmp.Compare(a.Gen, b.Gen) })
	total, failures := 0, map[catalog.NodeID]int{}
	for batch := range slices.Chunk(waiting, tenure.StepItems) {
		cmd, wanted, err := o.sortOrphans(batch)
		if err != nil {
			return err
		}
		cmd.Found = o.goodOrphans(ctx, wanted, cmd.NodeStarts, failures)
		if len(cmd.Found)+len(cmd.Spare) == 0 {
			continue
		}
		adopted, err := remote.Do(ctx, o.tenure.Cluster, cmd)
		o.marker.NoteChange()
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
func (o *Orphans) sortOrphans(batch []storage.Location) (cmd storage.AdoptPieces, wanted map[storage.Location]storage.Generation, err error) {
	cmd.NodeStarts, wanted = map[catalog.NodeID]uint32{}, map[storage.Location]storage.Generation{}
	err = o.tenure.Read(func(v *catalog.View) {
		p := o.picture()
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, at := range batch {
			g, _ := storage.GenerationByID(v, at.Gen)
			n, node, whole := o.on(at.Node), storage.NodeByID(v, at.Node), o.whole(v, p, &g)
			starts, damaged := n.damaged[at]
			switch {
			case !storage.IsOrphan(v, at) || node.ID == 0 || whole && !storage.OnStager(v, at):
				delete(n.waiting, at)
				delete(n.damaged, at)
			case whole:
				cmd.Spare = append(cmd.Spare, at)
			case p.Node(at.Node).Up && storage.WantsOrphan(v, at) && (!damaged || starts != node.Starts):
				wanted[at], cmd.NodeStarts[at.Node] = g, node.Starts
			}
		}
	})
	return cmd, wanted, err
}

// goodOrphans reads the pieces, and returns those that are intact. It counts failures by node, so that one bad host
// delays no others.
func (o *Orphans) goodOrphans(ctx context.Context, pieces map[storage.Location]storage.Generation, starts map[catalog.NodeID]uint32, failures map[catalog.NodeID]int) (good []storage.Location) {
	p := o.picture()
	hosts := o.disks.Shards()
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
			err := o.checkOrphan(ctx, hosts, g, at)
			if shardio.Damaged(err) { // a byte may have flipped on the way
				err = o.checkOrphan(ctx, hosts, g, at)
			}
			o.mu.Lock()
			defer o.mu.Unlock()
			if err == nil {
				good = append(good, at)
				return nil
			}
			failures[at.Node]++
			if shardio.Damaged(err) {
				o.on(at.Node).damaged[at] = starts[at.Node]
				slog.Warn("a piece that lost commands wrote is damaged, and is left alone", "on", p.Node(at.Node).Name, "piece", piece.NameAt(at).String())
			}
			return nil
		})
	}
	_ = reads.Wait() // no read returns an error
	return good
}

// checkOrphan reads a whole piece, and checks it against the generation's key or chunk table.
func (o *Orphans) checkOrphan(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, at storage.Location) error {
	if at.Index != storage.CopyIndex {
		_, err := hosts.Check(ctx, g.WithOnly(at), int(at.Index))
		return err
	}
	o.copying.Lock()
	defer o.copying.Unlock()
	_, err := o.disks.ReadCopy(ctx, g.Ref, at)
	return err
}
