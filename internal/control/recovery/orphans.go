// Package recovery deals with what lost commands have left behind.
//
// A catalog loses commands when it is restored from a backup, or started from older disks. It then records a
// storage.Gap: a range of numbers that the lost commands may have used. Those commands may have done three things that
// the catalog no longer knows of.
//
// They may have written pieces. Orphans finds those, and has them adopted.
//
// They may have deleted pieces that the catalog still lists. Inventories find that out in time, and until then a
// Confirmer checks the pieces on which each new commit would rest.
//
// They may have taken backups. The functions in backups.go keep those from being deleted or overlooked, and Inherit
// brings in the generations that only they know.
//
// OtherCatalogs covers a related mistake: founding a new cluster where a restore was due. Throughout, the rule is to
// delete nothing, to refuse what is ambiguous, and to tell the operator.
package recovery

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/control/upkeep/verify"
)

// orphansPerNode is the most orphans that are remembered for one node. A later inventory finds the rest.
const orphansPerNode = 1 << 12

// Marker changes the catalog's marks on pieces. It is implemented by verify.Marker.
type Marker interface {
	// MarkAbsent stops counting pieces that their nodes do not have.
	MarkAbsent(context.Context, []storage.Location) (int, error)
	// NoteChange says that pieces have changed, so that the last census is out of date.
	NoteChange()
}

// Inventory compares nodes with the catalog. It is implemented by verify.Inventory, which gives the pieces that may be
// orphans to Orphans.Note.
type Inventory interface {
	Take(context.Context, storage.Role, []storage.Node) (verify.Outcome, error)
	// Listed reports whether a node has had a whole inventory from this leader.
	Listed(catalog.NodeID) bool
}

// Orphans finds the pieces that lost commands wrote, and has the catalog adopt those that it can use.
// Nothing here is needed for safety, since the catalog never condemns an orphan by itself. It is safe for concurrent use.
type Orphans struct {
	tenure  *tenure.Tenure
	picture func() *fleet.Picture
	disks   *disks.Client
	marker  Marker

	adopting *semaphore.Weighted // lets one call of Adopt run at a time
	copying  sync.Mutex          // lets one staged copy be in memory at a time

	mu    sync.Mutex
	nodes map[catalog.NodeID]*search
}

// NewOrphans returns an Orphans that knows of none yet.
func NewOrphans(t *tenure.Tenure, picture func() *fleet.Picture, d *disks.Client, marker Marker) *Orphans {
	return &Orphans{tenure: t, picture: picture, disks: d, marker: marker,
		adopting: semaphore.NewWeighted(1), nodes: map[catalog.NodeID]*search{}}
}

// search is the progress of this leader's search of one node for orphans.
type search struct {
	compared   bool                        // it has had an inventory, so what it lacks is marked
	starts     uint32                      // the node's Starts at that inventory
	round      uint64                      // the storage.SearchRound of that inventory
	overflowed bool                        // since then, an orphan was dropped because waiting was full
	waiting    map[storage.Location]bool   // orphans that have yet to be adopted or found spare
	damaged    map[storage.Location]uint32 // orphans that failed a read, with the node's Starts at that time
}

// on returns the search of a node, and starts one if need be. The caller has locked o.mu.
func (o *Orphans) on(id catalog.NodeID) *search {
	if o.nodes[id] == nil {
		o.nodes[id] = &search{waiting: map[storage.Location]bool{}, damaged: map[storage.Location]uint32{}}
	}
	return o.nodes[id]
}

// whole reports whether all of g's shards are within reach, on nodes that have had an inventory since the last gap.
// Only then is an orphan of g certain to be of no use. The caller has locked o.mu.
func (o *Orphans) whole(v *catalog.View, p *fleet.Picture, g *storage.Generation) bool {
	return fleet.Count(g, func(piece storage.Piece) bool {
		return p.Reaches(piece) && storage.NodeByID(v, piece.Node).Counts(piece) && (o.on(piece.Node).compared || storage.IsSearched(v, piece.Node))
	}).Shards == storage.Shards
}

// Note is given a piece that a node has, and that the catalog neither lists there nor has condemned. It remembers the
// piece if it is an orphan that could be of use.
func (o *Orphans) Note(v *catalog.View, at storage.Location) {
	if !storage.IsOrphan(v, at) {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	g, _ := storage.GenerationByID(v, at.Gen)
	switch n := o.on(at.Node); {
	case n.waiting[at] || !storage.OnStager(v, at) && o.whole(v, o.picture(), &g):
	case len(n.waiting) < orphansPerNode:
		n.waiting[at] = true
	default:
		n.overflowed = true
	}
}

// Search looks for orphans on the nodes of a role that answer and have not been searched since the last gap, by giving
// each an inventory. It must be called again and again. Once all of a node's orphans are dealt with, it records the node
// as searched in the catalog, so that a new leader goes on where this one stops.
func (o *Orphans) Search(inventory Inventory, role storage.Role) error {
	var due, fresh []storage.Node
	var done storage.NodesSearched
	if err := o.tenure.Read(func(v *catalog.View) {
		done.Gap = storage.SearchRound(v)
		if done.Gap != 0 {
			due = slices.DeleteFunc(o.picture().Reachable(role), func(n storage.Node) bool { return storage.IsSearched(v, n.ID) })
		}
	}); err != nil {
		return err
	}
	o.mu.Lock()
	for _, node := range due {
		switch n := o.on(node.ID); {
		case !n.compared || n.round != done.Gap || n.starts != node.Starts || n.overflowed && len(n.waiting) < orphansPerNode/2:
			fresh, n.overflowed = append(fresh, node), false
		case len(n.waiting) == 0:
			done.IDs = append(done.IDs, node.ID)
		}
	}
	o.mu.Unlock()
	found, err := inventory.Take(o.tenure.Context(), role, fresh)
	o.mu.Lock()
	for _, node := range fresh {
		n := o.on(node.ID)
		failure := found.Failed[node.ID]
		n.compared, n.starts, n.round = err == nil && (failure == nil || errors.Is(failure, verify.ErrUnswept)), node.Starts, done.Gap
	}
	o.mu.Unlock()
	if err == nil && len(done.IDs) > 0 {
		_, err = remote.Do(o.tenure.Context(), o.tenure.Cluster, done)
	}
	return err
}

// WantedOn counts a node's orphans that are about to be adopted, or have just been. A draining node must keep those.
// known is false until the node has been searched. None of a silent node's can be adopted.
func (o *Orphans) WantedOn(v *catalog.View, n *fleet.Node) (wanted int64, known bool) {
	if !n.Up || n.WrongFolder != "" || n.Role == storage.Gateway || storage.IsSearched(v, n.ID) {
		return 0, true
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	s := o.on(n.ID)
	for at := range s.waiting {
		if _, damaged := s.damaged[at]; !damaged && (storage.WantsOrphan(v, at) || !storage.IsOrphan(v, at)) {
			wanted++
		}
	}
	return wanted, s.compared && s.round == storage.SearchRound(v) && !s.overflowed
}
