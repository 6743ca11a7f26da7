package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Resting is a command that succeeds, or saves an upload, on the strength of bundles that are stored already.
type Resting interface {
	RestsOn(*catalog.View) []xet.Hash
}

var errUnconfirmed = errors.New("too few hosts have answered since the control nodes started again to show that a bundle is still there")

// Confirmer keeps commits from resting on pieces that lost commands have deleted.
//
// After a gap the catalog may list such pieces. Inventories find that out, but take a while. Until a node has had one,
// the leader asks it for the very pieces that a command would rest on, before it proposes the command.
// A Confirmer is safe for concurrent use.
type Confirmer struct {
	tenure    *tenure.Tenure
	picture   func() *fleet.Picture
	disks     *disks.Client
	marker    Marker
	inventory Inventory

	searched sync.Map // caches the ids of the nodes for which storage.IsSearched is true
}

// NewConfirmer returns a Confirmer that trusts a node once it has had an inventory.
func NewConfirmer(t *tenure.Tenure, picture func() *fleet.Picture, d *disks.Client, marker Marker, inventory Inventory) *Confirmer {
	return &Confirmer{tenure: t, picture: picture, disks: d, marker: marker, inventory: inventory}
}

// Confirm asks the nodes for the pieces on which a command would rest, and marks those that are gone. The pieces of a
// node that does not answer still count, as those of any absent node do. But Confirm fails if a bundle could not be read
// without them.
func (c *Confirmer) Confirm(ctx context.Context, cmd Resting) error {
	var doubtful map[catalog.NodeID][]disks.Expected
	if err := c.tenure.Read(func(v *catalog.View) { doubtful = c.doubtfulPieces(v, cmd) }); err != nil || len(doubtful) == 0 {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, fleet.HostPatience)
	defer cancel()
	asking, cutoff := hedge.WithCutoff(asking, hedge.FixedGrace(fleet.HubPatience)) // a few slow nodes must not delay every push
	defer cutoff.Stop()
	var answered sync.Map
	absent := rpc.Each(slices.Collect(maps.Keys(doubtful)), func(id catalog.NodeID) []storage.Location {
		n := c.picture().Node(id)
		if !n.Up {
			return nil
		}
		lacks, err := c.lacking(asking, n.Node, doubtful[id])
		answered.Store(id, err == nil)
		if err == nil {
			cutoff.Count(len(doubtful)/2 + 1)
		}
		return disks.Locate(id, lacks...)
	})
	if _, err := c.marker.MarkAbsent(ctx, slices.Concat(absent...)); err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	silent := map[storage.Location]bool{}
	for id, pieces := range doubtful {
		if ok, _ := answered.Load(id); ok != true {
			for _, p := range pieces {
				silent[p.Name.On(id)] = true
			}
		}
	}
	return c.checkReadableWithout(silent)
}

// checkReadableWithout fails if some generation is readable only by counting the given pieces.
func (c *Confirmer) checkReadableWithout(pieces map[storage.Location]bool) (unconfirmed error) {
	err := c.tenure.Read(func(v *catalog.View) {
		checked := map[uint64]bool{}
		for at := range pieces {
			if checked[at.Gen] {
				continue
			}
			checked[at.Gen] = true
			g, _ := storage.GenerationByID(v, at.Gen)
			listed := storage.HealthOf(v, g)
			for at, p := range g.Pieces() {
				p.Missing = p.Missing || pieces[at] // only in this copy of the record
			}
			if listed.Readable() && !storage.HealthOf(v, g).Readable() {
				unconfirmed = errUnconfirmed
			}
		}
	})
	return cmp.Or(err, unconfirmed)
}

// doubtfulPieces lists, by node, the pieces on which a command would rest and which lost commands may have deleted.
// Those are the pieces that count, are from before the last gap, and lie on a node that has had no inventory since.
func (c *Confirmer) doubtfulPieces(v *catalog.View, cmd Resting) map[catalog.NodeID][]disks.Expected {
	gap := storage.LastGap(v).To
	if gap == 0 {
		return nil
	}
	p, unlisted := c.picture(), map[catalog.NodeID]bool{}
	for _, m := range p.Roster.Members {
		if _, searched := c.searched.Load(m.ID); searched || c.inventory.Listed(m.ID) || m.Role == storage.Gateway || m.Lost {
			continue
		}
		if storage.IsSearched(v, m.ID) {
			c.searched.Store(m.ID, true)
		} else {
			unlisted[m.ID] = true
		}
	}
	if len(unlisted) == 0 {
		return nil
	}
	doubtful := map[catalog.NodeID][]disks.Expected{}
	for _, hash := range cmd.RestsOn(v) {
		g := storage.CurrentGeneration(v, hash)
		for at, listed := range g.Pieces() {
			if unlisted[at.Node] && at.Attempt <= gap && storage.NodeByID(v, at.Node).Counts(*listed) {
				doubtful[at.Node] = append(doubtful[at.Node], disks.Expected{Name: piece.NameAt(at), Size: disks.PieceLen(g.Ref, at)})
			}
		}
	}
	return doubtful
}

// lacking returns those of the pieces that the node does not have. After an error it returns those found so far.
// A checkpoint's generations lie close together, so one page answers for many of them.
//
// The node may have restarted since the catalog last heard, as after a power cut. Its pieces count all the same.
func (c *Confirmer) lacking(ctx context.Context, n storage.Node, want []disks.Expected) (lacks []piece.Name, _ error) {
	slices.SortFunc(want, disks.ByName)
	want = slices.Compact(want)
	for after := (*piece.Name)(nil); len(want) > 0; {
		var page piece.ListPage
		if err := c.disks.Call(ctx, n, func(ctx context.Context) (err error) {
			page, err = c.tenure.Stores.List(ctx, n.Peer(), piece.Range{FromGen: want[0].Name.Gen, ToGen: want[len(want)-1].Name.Gen + 1, After: after})
			return err
		}); err != nil {
			return lacks, err
		}
		var d disks.Difference
		want, d = disks.ComparePage(want, page)
		lacks = append(lacks, d.Lacks...)
		if page.More {
			after = &page.Pieces[len(page.Pieces)-1].Name
		}
	}
	return lacks, nil
}
