package verify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// tellTime limits one try at telling a host, so that a slow one holds up no fsck.
const tellTime = 3 * time.Second

// reviewTime is how long an fsck waits for the reads of doubted shards that their bundles can do without.
const reviewTime = 20 * time.Second

// Doubts makes the finding of a bad shard outlive the catalog's mark on it, which a restore or lost commands take away. Each host
// keeps the names of its shards that were found bad. After a gap, those that the catalog takes for good are read again. Only that read
// marks a shard, so neither a host's word nor a mistaken finding changes what counts.
//
// It stands in for the Marker as the Dispatcher's recorder, and is safe for concurrent use.
type Doubts struct {
	*Marker
	disks    *disks.Client
	patience time.Duration // reviewTime, except in tests

	mu       sync.Mutex
	untold   map[catalog.NodeID]map[piece.Name]bool // true for a shard that was bad, and false for one that was good after all
	reviewed map[catalog.NodeID]uint64              // the storage.SearchRound for which the host's list has been dealt with
}

// NewDoubts returns a Doubts that has asked no host yet.
func NewDoubts(m *Marker, d *disks.Client) *Doubts {
	return &Doubts{Marker: m, disks: d, patience: reviewTime,
		untold: map[catalog.NodeID]map[piece.Name]bool{}, reviewed: map[catalog.NodeID]uint64{}}
}

// RecordFindings is the Marker's, and also keeps the bad shards for Tell.
func (d *Doubts) RecordFindings(ctx context.Context, r leaderapi.Result, starts map[catalog.NodeID]uint32) error {
	d.note(slices.Concat(r.Bad, r.Wrong), true)
	return d.Marker.RecordFindings(ctx, r, starts)
}

func (d *Doubts) note(pieces []storage.Location, areBad bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, at := range pieces {
		if d.health.Picture().Node(at.Node).Role != storage.Host || len(d.untold[at.Node]) >= piece.MaxDoubts {
			continue
		}
		if d.untold[at.Node] == nil {
			d.untold[at.Node] = map[piece.Name]bool{}
		}
		d.untold[at.Node][piece.NameAt(at)] = areBad
	}
}

// Tell gives the hosts that answer what has been found of their shards. The next call tries again where this one fails.
func (d *Doubts) Tell(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tellTime)
	defer cancel()
	d.mu.Lock()
	hosts := slices.DeleteFunc(d.health.Picture().Reachable(storage.Host), func(n storage.Node) bool { return len(d.untold[n.ID]) == 0 })
	d.mu.Unlock()
	rpc.Each(hosts, func(n storage.Node) error { return d.tell(ctx, n) })
}

func (d *Doubts) tell(ctx context.Context, host storage.Node) error {
	d.mu.Lock()
	told := maps.Clone(d.untold[host.ID])
	d.mu.Unlock()
	var change piece.DoubtChange
	for name, isBad := range told {
		if isBad {
			change.Add = append(change.Add, name)
		} else {
			change.Drop = append(change.Drop, name)
		}
	}
	if _, err := d.tenure.Stores.ChangeDoubts(ctx, host.Peer(), change); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.untold[host.ID], func(name piece.Name, isBad bool) bool { was, ok := told[name]; return ok && was == isBad })
	return nil
}

// ReadAgain has the shards read that the hosts list as bad and the catalog does not. It asks each host once after a gap, and
// again only while some of its shards are left without a verdict.
func (d *Doubts) ReadAgain(a *Auditor) error {
	return d.review(d.tenure.Context(), a, forSickHost, newCheckup(false))
}

// review does the work of ReadAgain. It leaves out the hosts that c has as unreached. To c it adds those that do not give their
// lists, and the shards that get no verdict. An operator waits with no limit only for the reads that decide whether a bundle is lost.
func (d *Doubts) review(ctx context.Context, a *Auditor, rank int, c checkup) error {
	var round uint64
	if err := d.tenure.Read(func(v *catalog.View) { round = storage.SearchRound(v) }); err != nil || round == 0 {
		return err
	}
	d.mu.Lock()
	hosts := slices.DeleteFunc(d.health.Picture().Reachable(storage.Host), func(n storage.Node) bool {
		return d.reviewed[n.ID] == round || c.unreached[n.ID]
	})
	d.mu.Unlock()
	open := map[storage.Location]bool{}
	for i, list := range rpc.Each(hosts, func(n storage.Node) doubtList { return d.ask(ctx, n) }) {
		if list.err != nil {
			c.unreached[hosts[i].ID] = true
		} else if unmarked, err := d.matching(list.shards, notMissing); err != nil {
			return err
		} else {
			for _, at := range unmarked {
				open[at] = true
			}
		}
	}
	vital, others, err := d.audits(ctx, open, c.unreached)
	if err != nil {
		return err
	}
	take := func(t *dispatch.Task, r leaderapi.Result) {
		c.note(t, r)
		d.note(r.Good, false)
		for _, at := range slices.Concat(r.Good, r.Bad, r.Wrong, r.Silent) { // the Marker follows up the silent ones
			delete(open, at)
		}
	}
	a.runAll(ctx, vital, rank, take)
	limited := ctx
	if rank == forOperator {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, d.patience)
		defer cancel()
	}
	a.runAll(limited, others, rank, take)
	unfinished := maps.Clone(c.unreached)
	for at := range open {
		c.silent[at], unfinished[at.Node] = true, true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range hosts {
		if !unfinished[n.ID] {
			d.reviewed[n.ID] = round
		}
	}
	return ctx.Err()
}

type doubtList struct {
	shards []storage.Location
	err    error
}

func (d *Doubts) ask(ctx context.Context, host storage.Node) (list doubtList) {
	var names []piece.Name
	list.err = d.disks.Call(ctx, host, func(ctx context.Context) (err error) {
		names, err = d.tenure.Stores.ChangeDoubts(ctx, host.Peer(), piece.DoubtChange{})
		return err
	})
	for _, name := range names {
		list.shards = append(list.shards, name.On(host.ID))
	}
	return list
}

// audits returns tasks for those of the shards that can be read now. A task is vital if its bundle cannot be rebuilt without them.
func (d *Doubts) audits(ctx context.Context, shards map[storage.Location]bool, unreached map[catalog.NodeID]bool,
) (vital, others []*dispatch.Task, err error) {
	p, without := d.health.Picture(), checkup{unreached: unreached, silent: shards}
	if len(shards) == 0 || len(p.Reachable(storage.Stager)) == 0 {
		return nil, nil, nil
	}
	var gens []uint64
	for at := range shards {
		gens = append(gens, at.Gen)
	}
	slices.Sort(gens)
	err = d.tenure.ReadGenerations(ctx, slices.Compact(gens), func(_ *catalog.View, g *storage.Generation) {
		if pieces := slices.DeleteFunc(p.Readable(g, 0), func(at storage.Location) bool { return !shards[at] }); len(pieces) > 0 {
			t := dispatch.NewCheck(p, g, leaderapi.Audit, pieces, dispatch.Rebuilt)
			if without.health(p, g).Readable() {
				others = append(others, t)
			} else {
				vital = append(vital, t)
			}
		}
	})
	return vital, others, err
}
