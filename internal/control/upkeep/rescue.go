package upkeep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// A piece that repair has replaced is condemned, and can never be listed again: an order to delete it may be on its
// way. But the sweep spares it while its bundle is weak, and it can be read. A rescue reads a lost bundle from such
// pieces, and writes enough shards under a new attempt for repair to do the rest.

const (
	maxUnreadable = 1 << 20 // the most generations that a census remembers for rescue
	rescueTime    = 5 * time.Minute
	rescueReads   = 3
)

// rescuer returns a step that tries the rescues again when anything has changed, and now and then regardless.
func (l *leader) rescuer() func() error {
	type state struct {
		version       int
		marks, spares int64
	}
	var tried state
	var triedAt time.Time
	return paced(func() error {
		c := l.census.Load()
		if c == nil {
			return nil
		}
		now := state{c.by.version, c.marks, l.spares.Load()}
		if now == tried && time.Since(triedAt) < l.HostLostAfter/12 {
			return nil
		}
		tried, triedAt = now, time.Now()
		return l.rescueAll(l.ctx, c.unreadable)
	})
}

// rescueAll brings back those of the generations that it can, one at a time.
func (l *leader) rescueAll(ctx context.Context, gens []uint64) error {
	if len(gens) == 0 {
		return nil
	}
	if err := acquire(ctx, l.rescuing); err != nil {
		return err
	}
	defer func() { <-l.rescuing }()
	nodes, witnesses := l.mayHoldStrays(), l.newWitnesses()
	for _, gen := range gens {
		if len(nodes) == 0 || ctx.Err() != nil {
			break
		}
		l.failed("rescuing a lost bundle", l.rescue(ctx, gen, nodes, witnesses))
	}
	return ctx.Err()
}

// mayHoldStrays lists the nodes whose last inventory spared something, and those that have had none from this leader.
func (l *leader) mayHoldStrays() []storage.Node {
	p := l.picture.Load()
	return slices.DeleteFunc(slices.Concat(p.reachable(storage.Host), p.reachable(storage.Stager)), func(n storage.Node) (clean bool) {
		l.withVitals(n.ID, func(v *vitals) { clean = v.swept && v.spared == 0 })
		return clean || p.node(n.ID).wrongFolder
	})
}

func (l *leader) rescue(ctx context.Context, gen uint64, nodes []storage.Node, witnesses *witnesses) error {
	ctx, cancel := context.WithTimeout(ctx, rescueTime)
	defer cancel()
	held := rpc.Each(nodes, func(n storage.Node) []piece.Info { return witnesses.piecesOf(ctx, n.ID, gen) })
	var g storage.Generation
	var strays []storage.Location
	if err := l.read(func(v *catalog.View) {
		g, _ = storage.GenerationByID(v, gen)
		for i, n := range nodes {
			for _, have := range held[i][:min(len(held[i]), storage.Shards)] { // a host may claim any number
				if seen, _ := identify(v, n.ID, have); seen.at.Gen == gen && seen.fits && (storage.IsCondemned(v, seen.at) || storage.MustStayOnHost(v, seen.at)) {
					strays = append(strays, seen.at)
				}
			}
		}
	}); err != nil || len(strays) == 0 {
		return err
	}
	p := l.picture.Load()
	write, _ := p.shortfall(&g)
	if len(write) == 0 || health(&g, p.holds).Readable() {
		return nil
	}
	hosts := l.shardReader(p)
	stored, err := l.readWithStrays(ctx, hosts, g, strays)
	if stored == nil {
		return err
	}
	return l.writeAnew(ctx, hosts, g, stored, write[:min(len(write), storage.ShardsNeeded)])
}

// readWithStrays returns g's checked bytes, or nil. There is no error if the pieces are simply too few.
func (l *leader) readWithStrays(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, strays []storage.Location) (_ []byte, failure error) {
	for _, at := range strays {
		if at.Index == storage.CopyIndex {
			stored, err := l.readCopy(ctx, g.Ref, at)
			if err == nil {
				return stored, nil
			}
			failure = err
		}
	}
	for range rescueReads {
		sources := l.picture.Load().withStrays(g, strays)
		if len(shardio.Locations(sources)) < storage.ShardsNeeded {
			break
		}
		stored := make([]byte, g.Ref.Len())
		check := func() error { return bundle.CheckStored(g.Ref, stored) }
		damaged, err := hosts.Read(ctx, sources, 0, stored, nil)
		if err == nil && check() != nil { // a shard may have been replaced because it was wrong
			err = hosts.Salvage(ctx, sources, 0, stored, check)
		}
		if err == nil {
			return stored, nil
		}
		failure, strays = err, slices.DeleteFunc(strays, func(at storage.Location) bool { return slices.Contains(damaged, at) })
	}
	return nil, failure
}

// withStrays returns g with the shards that are within reach, and a stray in each other slot that has one.
func (p *picture) withStrays(g storage.Generation, strays []storage.Location) storage.Generation {
	slots := make(storage.Pieces, storage.Shards)
	for _, i := range rand.Perm(len(strays)) {
		if at := strays[i]; at.Index < storage.Shards {
			slots[at.Index] = storage.Piece{Node: at.Node, Attempt: at.Attempt}
		}
	}
	for i, listed := range g.Shards {
		if p.reaches(listed) {
			slots[i] = listed
		}
	}
	g.Copies, g.Held, g.Shards = nil, nil, slots
	return g
}

// writeAnew places some of g's shards under a new attempt. What they displace is left to the sweep.
func (l *leader) writeAnew(ctx context.Context, hosts *shardio.Fleet, g storage.Generation, stored []byte, shards []uint8) error {
	opened, err := remote.Do(ctx, l.Cluster, storage.OpenAttempts{Gens: []uint64{g.Ref.Gen}})
	if err != nil || len(opened) == 0 {
		return err
	}
	var indexes []int
	for _, i := range shards {
		indexes = append(indexes, int(i))
	}
	attempt := opened[0].Attempt
	placed, failure := hosts.Place(ctx, g, attempt, stored, indexes)
	_, err = remote.Do(ctx, l.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{{Attempt: attempt, Gen: g.Ref.Gen, Receipts: placed.Receipts}}})
	l.marks.Add(1)
	if cmp.Or(failure, err) == nil {
		slog.Info("rescued a lost bundle from pieces that repair had replaced", "generation", g.Ref.Gen)
	}
	return errors.Join(failure, err)
}
