package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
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
// the leader asks it for the very pieces that a command would rest on, before it proposes the command. For a large commit it
// asks while the commit is being prepared (early.go).
// A Confirmer is safe for concurrent use.
type Confirmer struct {
	tenure    *tenure.Tenure
	picture   func() *fleet.Picture
	disks     *disks.Client
	marker    Marker
	inventory Inventory

	searched sync.Map // caches the ids of the nodes for which storage.IsSearched is true
	early    *earlyRounds
	// allListed is the last roster that was found to have no unlisted node. It spares each command a look at every node.
	allListed atomic.Pointer[remote.Roster]
}

// NewConfirmer returns a Confirmer that trusts a node once it has had an inventory.
func NewConfirmer(t *tenure.Tenure, picture func() *fleet.Picture, d *disks.Client, marker Marker, inventory Inventory) *Confirmer {
	return &Confirmer{tenure: t, picture: picture, disks: d, marker: marker, inventory: inventory, early: newEarlyRounds()}
}

// Confirm asks the nodes for the pieces on which a command would rest, and marks those that are gone. The pieces of a
// node that does not answer still count, as those of any absent node do. But Confirm fails if a bundle could not be read
// without them.
func (c *Confirmer) Confirm(ctx context.Context, cmd Resting) error {
	hashes, gap, err := c.inDoubt(cmd.RestsOn)
	if err != nil {
		return err
	}
	return c.ask(ctx, slices.DeleteFunc(hashes, func(hash xet.Hash) bool { return c.early.confirmed(ctx, hash, gap) }))
}

// inDoubt returns the bundles that list gives, unless every node has had an inventory. It also returns the end of the last gap.
func (c *Confirmer) inDoubt(list func(*catalog.View) []xet.Hash) (hashes []xet.Hash, gap uint64, _ error) {
	err := c.tenure.Read(func(v *catalog.View) {
		gap = storage.LastGap(v).To
		if gap != 0 && c.anyUnlisted(v) {
			hashes = list(v)
		}
	})
	return hashes, gap, err
}

// ask is Confirm for some bundles.
func (c *Confirmer) ask(ctx context.Context, hashes []xet.Hash) error {
	if len(hashes) == 0 {
		return nil
	}
	var doubtful map[catalog.NodeID][]disks.Expected
	if err := c.tenure.Read(func(v *catalog.View) { doubtful = c.doubtfulPieces(v, hashes) }); err != nil || len(doubtful) == 0 {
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

func (c *Confirmer) anyUnlisted(v *catalog.View) bool {
	roster := c.picture().Roster
	if c.allListed.Load() == roster {
		return false
	}
	if slices.ContainsFunc(roster.Members, func(m remote.Member) bool { return c.isUnlisted(v, m) }) {
		return true
	}
	c.allListed.Store(roster)
	return false
}

// isUnlisted reports whether a node that stores pieces has had no inventory since the last gap.
func (c *Confirmer) isUnlisted(v *catalog.View, m remote.Member) bool {
	if _, searched := c.searched.Load(m.ID); searched || c.inventory.Listed(m.ID) || m.Role == storage.Gateway || m.Lost {
		return false
	}
	if storage.IsSearched(v, m.ID) {
		c.searched.Store(m.ID, true)
		return false
	}
	return true
}

// doubtfulPieces lists, by node, the bundles' pieces which lost commands may have deleted.
// Those are the pieces that count, are from before the last gap, and lie on a node that has had no inventory since.
func (c *Confirmer) doubtfulPieces(v *catalog.View, hashes []xet.Hash) map[catalog.NodeID][]disks.Expected {
	gap, unlisted := storage.LastGap(v).To, map[catalog.NodeID]bool{}
	var gens []storage.Generation
	for _, hash := range hashes {
		gens = append(gens, storage.Carriers(v, hash)...)
	}
	slices.SortFunc(gens, func(a, b storage.Generation) int { return cmp.Compare(a.Ref.Gen, b.Ref.Gen) })
	gens = slices.CompactFunc(gens, func(a, b storage.Generation) bool { return a.Ref.Gen == b.Ref.Gen })
	if len(gens) == 0 { // as for every new upload
		return nil
	}
	for _, m := range c.picture().Roster.Members {
		unlisted[m.ID] = c.isUnlisted(v, m)
	}
	doubtful := map[catalog.NodeID][]disks.Expected{}
	for _, g := range gens {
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
