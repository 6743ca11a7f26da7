package storage

// A piece on a node that is down still counts, since most nodes return. This file has the two limits to that:
//
//   - Bytes that a client has sent are not dropped in favour of an exposed bundle.
//   - No commit rests on a bundle that is out of reach, and none is offered for reuse.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// Reach says what the nodes that are down take away from a bundle. It is zero if they make no difference.
type Reach struct {
	// Exposed means that some of its pieces are on such nodes, and the others are not durable.
	Exposed bool
	// OutOfReach means, in addition, that the others are not readable.
	OutOfReach bool
}

// HealthInReach is HealthOf without the pieces on nodes that are down.
func HealthInReach(v *catalog.View, g Generation) Health {
	return g.HealthBy(func(p Piece, _ uint8) bool { return pieceCounts(v, p) && !v.IsDown(p.Node) })
}

// ReachOf judges a generation by the nodes that are down.
func ReachOf(v *catalog.View, g Generation) Reach {
	if !v.AnyDown() {
		return Reach{}
	}
	near := HealthInReach(v, g)
	exposed := !near.Durable() && near != HealthOf(v, g)
	return Reach{Exposed: exposed, OutOfReach: exposed && !near.Readable()}
}

// UsableHealth is the health by which a commit judges a generation. That is HealthOf, or none at all if it is out of reach.
func UsableHealth(v *catalog.View, g Generation) Health {
	if ReachOf(v, g).OutOfReach {
		return Health{}
	}
	return HealthOf(v, g)
}

// markDownAbsent stops counting g's pieces on nodes that are down, so that they are written again elsewhere. They stay
// listed until then, and count again if their node returns and lists them first.
func (g *Generation) markDownAbsent(v *catalog.View, except []Receipt) {
	for _, p := range g.Pieces() {
		if v.IsDown(p.Node) && !p.Missing && !slices.ContainsFunc(except, func(r Receipt) bool { return r.Node == p.Node }) {
			p.Missing, p.NodeStarts = true, absentMark
		}
	}
}

// replaceDownPieces prepares g for an outcome that stages it anew. If g is exposed, the new copies take the place of the
// pieces that are down. They would otherwise be freed at once, in favour of 30 shards of which some cannot be read.
func replaceDownPieces(v *catalog.View, g Generation, o Outcome) Generation {
	if !ReachOf(v, g).Exposed {
		return g
	}
	marked := g.cloned()
	marked.markDownAbsent(v, o.Receipts)
	if HealthOf(v, mergeOutcome(v, marked, o)).Copies < Copies {
		return g
	}
	return marked
}

// DemandTopUp keeps a commit from resting on an exposed bundle until its pieces that are down have been written again.
// It leaves alone a bundle that is out of reach, from which nothing could be rebuilt.
func DemandTopUp(tx *catalog.Tx, hash xet.Hash) {
	old := CurrentGeneration(tx.View, hash)
	if reach := ReachOf(tx.View, old); reach.Exposed && !reach.OutOfReach {
		g := old.cloned()
		g.markDownAbsent(tx.View, nil)
		changeGeneration(tx, old, g)
	}
}
