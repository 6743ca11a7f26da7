package repair

// A draining node may leave a piece behind only if its bundle can be read without it, or nothing needs the bundle (see
// storage.IsNeeded), or the piece could not help to bring the bundle back.

import (
	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/plan"
)

// UnsearchedHosts returns the hosts that may have pieces and backups that lost commands wrote, and that the catalog does not know of.
func UnsearchedHosts(v *catalog.View, p *fleet.Picture) map[catalog.NodeID]bool {
	hosts := map[catalog.NodeID]bool{}
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.Role == storage.Host && !storage.IsSearched(v, n.ID) {
			hosts[n.ID] = true
		}
	}
	return hosts
}

// countDraining counts those of g's pieces that draining nodes may not leave behind, and reports whether there are any.
func (c *tally) countDraining(v *catalog.View, g *storage.Generation) (found bool) {
	p := c.p
	readable := c.countWithout(g, c.unreadShards[g.Ref.Gen]).Readable()
	sought := false
	if !readable && storage.IsNeeded(v, g) {
		// A file's bundle is never taken to be past saving, since hosts that the catalog does not know may have shards of it.
		inUse := !storage.IsSuperseded(v, g.Ref.Gen) && storage.IsReferenced(v, g.Ref.Hash)
		sought = inUse || c.mayReturn(v, g)
		if sought {
			c.Sought[storage.Host]++
		}
		if sought || !g.Placed {
			c.Sought[storage.Stager]++
		}
	}
	for at, piece := range g.Pieces() {
		mayHelp := p.Reaches(*piece) || readable && !piece.Missing || sought && !p.IsGone(*piece)
		if !p.Node(at.Node).Draining || !mayHelp {
			continue
		}
		found = true
		c.Draining[at.Node]++
		_, repairing := plan.Job(p, g, leaderapi.Repair)
		_, copying := plan.Job(p, g, leaderapi.Copy)
		if !plan.Placing(p, g) && !repairing && !(copying && at.Index == storage.CopyIndex) {
			c.Unmovable[at.Node]++
		}
	}
	return found
}

// mayReturn reports whether g could be rebuilt if every node came back, gave all that it may have, and each unsearched host had a shard
// of it. That is not so for a generation that a restored catalog lists although lost commands deleted it. A dead host cannot show
// that it lacks such a generation too, and could otherwise never be drained.
func (c *tally) mayReturn(v *catalog.View, g *storage.Generation) bool {
	if c.unsearched == nil {
		c.unsearched = UnsearchedHosts(v, c.p)
	}
	most := fleet.Count(g, func(piece storage.Piece) bool { return !c.p.IsGone(piece) && !c.unsearched[piece.Node] })
	most.Shards += len(c.unsearched)
	return most.Readable()
}
