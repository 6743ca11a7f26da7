package storage

// This file has what the catalog knows of a plain bundle as the carrier of patched ones.

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V6, "MarkForsaken", MarkForsaken{}) }

// BaseState is zero for a bundle that has never been a carrier or an intermediate.
type BaseState struct {
	Dependants int64 `cbor:"1,keyasint,omitzero"` // the patched bundles that it carries
	// Served and Stored are its share of the bytes of all the bundles that have ever leaned on it, and of their patches.
	Served   int64    `cbor:"2,keyasint,omitzero"`
	Stored   int64    `cbor:"3,keyasint,omitzero"`
	Forsaken Forsaken `cbor:"4,keyasint,omitzero"`
	// Former has the patches that it had as an intermediate. Others may still lean on those.
	Former []Site `cbor:"5,keyasint,omitempty"`
}

// Forsaken is the chunks of a base that only patches have been keeping, since no file wants them. Package compaction says
// how they go. A Retirement cannot time that, because each new patch takes its chunks out of the retired ones.
type Forsaken struct {
	Chunks bundle.ChunkSet
	Since  time.Time // when a cleanup pass found the first of them
	Closed bool      // no new patch may lean on them
	// Closing is set some time before Closed, and stays. A run that still leans on them should then start a new base.
	Closing bool `cbor:",omitzero"`
}

// IsClosing reports whether any of the chunks is closed, or soon will be.
func (f Forsaken) IsClosing(chunks bundle.ChunkSet) bool { return f.Closing && f.Chunks.Meets(chunks) }

func (f Forsaken) closes(chunks bundle.ChunkSet) bool { return f.Closed && f.Chunks.Meets(chunks) }

// IsStranded reports whether a bundle is patched, and leans on chunks that are closed.
func IsStranded(v *catalog.View, hash xet.Hash) bool {
	p := PatchOf(v, hash)
	return p != nil && anyClosed(v, p.Bases())
}

func anyClosed(v *catalog.View, carriers []Carrier) bool {
	return slices.ContainsFunc(carriers, func(c Carrier) bool { return BaseOf(v, c.Hash).Forsaken.closes(c.Chunks) })
}

// BaseOf reads a bundle's BaseState.
func BaseOf(v *catalog.View, hash xet.Hash) BaseState {
	b, _ := bundles.Get(v, hash[:])
	return b.Base
}

// changeBase edits a bundle's BaseState, if the bundle exists.
func changeBase(tx *catalog.Tx, hash xet.Hash, edit func(*BaseState)) {
	if b, ok := bundles.Get(tx.View, hash[:]); ok {
		old := b
		edit(&b.Base)
		changeBundle(tx, hash[:], old, b)
	}
}

// addToCosts divides a new patched generation's bytes among its bases, and once more among its intermediates.
func addToCosts(tx *catalog.Tx, m Member, supports []support) {
	add := func(hash xet.Hash, share int64) {
		changeBase(tx, hash, func(s *BaseState) {
			s.Served += int64(m.Ref.BodyLen) * share / whole
			s.Stored += int64(m.Len) * share / whole
		})
	}
	for _, s := range supports {
		add(s.Hash, s.share)
	}
	for _, i := range m.Intermediates {
		add(i.Hash, m.shareOf(i.Chunks))
	}
}

// MeanCost is the bytes stored for each byte served, over the bundle and all that have ever leaned on it. Patches grow as
// training moves away from their base. Once one costs more than this, a new base is cheaper.
func (b Bundle) MeanCost() float64 {
	own := max(int64(b.Ref.BodyLen), 1)
	return float64(own+b.Base.Stored) / float64(own+b.Base.Served)
}

// MayCarry reports whether a new patch may lean on these chunks of the bundle, provided that it has them and is Safe.
func (b Bundle) MayCarry(chunks bundle.ChunkSet) bool {
	return b.Ref.Gen != 0 && b.Carriers == nil && !b.Pack && !b.Base.Forsaken.closes(chunks)
}

// MayBePatched reports whether a stored bundle's generation may be replaced with a patched one. Retired bytes must not get
// into a new pack, where they would stay for longer.
func (b Bundle) MayBePatched() bool {
	return b.Ref.Gen != 0 && !b.Pack && b.Base.Dependants == 0 && !b.Retired && !b.PartlyRetired
}

// ForsakenBase is what a cleanup pass has found of one base. The chunks are empty if files want them again.
type ForsakenBase struct {
	Hash            xet.Hash
	Chunks          bundle.ChunkSet
	Closed, Closing bool
}

// MarkForsaken replaces the Forsaken of at most SweepDeletes bases. It drops nothing, so it is harmless if it is wrong or late.
type MarkForsaken struct{ Bases []ForsakenBase }

// Apply implements Command.
func (c MarkForsaken) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, f := range c.Bases {
		changeBase(tx, f.Hash, func(s *BaseState) {
			switch {
			case len(f.Chunks) == 0:
				s.Forsaken = Forsaken{}
			case len(s.Forsaken.Chunks) == 0:
				s.Forsaken = Forsaken{f.Chunks, tx.Now, f.Closed, f.Closing}
			default:
				s.Forsaken.Chunks, s.Forsaken.Closed, s.Forsaken.Closing = f.Chunks, f.Closed, f.Closing
			}
		})
	}
	return struct{}{}, nil
}
