package storage

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// Idle marks a file or bundle that nothing references. Taking a reference
// removes the mark in the same command, and only marked things are ever deleted,
// so the grace period spares uploads in progress but safety does not rest on it.
type Idle struct {
	Pass    uint64    `cbor:",omitempty"` // the cleanup pass that retired it, or zero
	Retired time.Time `cbor:",omitzero"`
	LastID  uint64    `cbor:",omitzero" since:"2"` // Meta.LastID when it was retired
}

// IsRetired reports whether a cleanup pass has seen the mark, so that a later one may delete what it marks.
func (i Idle) IsRetired() bool { return i.Pass != 0 }

// One step of a cleanup pass looks at and deletes at most this many rows and generations.
const (
	SweepRows    = 2048
	SweepDeletes = 128
)

// DeleteBundle forgets a bundle that has had no reference since Meta.LastID was lastUse.
// It returns the bundle's size and the pieces that are now condemned.
func DeleteBundle(tx *catalog.Tx, hash xet.Hash, lastUse uint64) (size int64, condemned []Location) {
	if b, _ := bundles.Get(tx.View, hash[:]); b.Refs != 0 {
		panic("catalog: referenced bundle " + hash.String() + " is marked idle")
	}
	g := CurrentGeneration(tx.View, hash)
	if tx.Has(catalog.GenerationsStayForBackups) && ReadBackups(tx.View).need(g.Ref.Gen, lastUse) {
		supersede(tx, g, supersession{LastUse: lastUse})
	} else {
		condemned = dropGeneration(tx, g)
	}
	bundles.Delete(tx, hash[:])
	IdleBundles.Delete(tx, hash[:])
	for k := range singleUploaders.Scan(tx.View, hash[:], nil) {
		singleUploaders.Delete(tx, k)
	}
	return int64(g.Ref.BodyLen), condemned
}
