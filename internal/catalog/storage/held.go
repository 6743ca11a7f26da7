package storage

import (
	"slices"

	"granary/internal/catalog"
)

// HeldShard is a shard that a stager holds until a host has it. It has the name and the bytes that it would have on a host.
//
// A push that builds on a bundle with lost shards thus waits for no host. Once three stagers hold each
// of those shards, the bundle can again lose any 20 hosts and any two stagers.
type HeldShard struct {
	Index uint8
	Piece Piece
}

// Staged reports whether g has pieces on stagers.
func (g *Generation) Staged() bool { return len(g.Copies)+len(g.Held) > 0 }

// Holds reports whether the piece is one of g's held shards.
func (g *Generation) Holds(at Location) bool {
	return slices.ContainsFunc(g.Held, func(h HeldShard) bool { return g.locate(h.Piece, h.Index) == at })
}

// Holders lists the stagers that hold one of g's shards, counting only the pieces for which test is true.
func (g *Generation) Holders(index uint8, test func(Piece) bool) (stagers []catalog.NodeID) {
	for _, h := range g.Held {
		if h.Index == index && test(h.Piece) {
			stagers = append(stagers, h.Piece.Node)
		}
	}
	return stagers
}

// WithHeld returns g as a reader should see it: each usable held shard takes the place of the one that is listed on a host.
func (g Generation) WithHeld(usable func(HeldShard) bool) Generation {
	g.Shards = slices.Clone(g.Shards)
	for _, h := range g.Held {
		if usable(h) {
			g.Shards[h.Index] = h.Piece
		}
	}
	return g
}

// hold lists a stager's shard, in place of any that it held with that index.
func (g *Generation) hold(index uint8, p Piece) {
	g.Held = slices.DeleteFunc(g.Held, func(h HeldShard) bool { return h.Index == index && h.Piece.Node == p.Node })
	g.Held = append(g.Held, HeldShard{index, p})
}

// freeHeld drops the held shards that hosts have shown that they have.
func (g *Generation) freeHeld(shown func(p Piece, index uint8) bool) {
	g.Held = slices.DeleteFunc(g.Held, func(h HeldShard) bool { return shown(g.Shards[h.Index], h.Index) })
	if len(g.Held) == 0 {
		g.Held = nil
	}
}

// OnStager reports whether a piece, listed or not, takes room in staging.
func OnStager(v *catalog.View, at Location) bool {
	return at.Index == CopyIndex || NodeByID(v, at.Node).Role == Stager
}
