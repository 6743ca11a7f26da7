package storage

import (
	"iter"

	"granary/internal/catalog"
)

// carrying lists the current generations of the bundles that have dependants. It lets repair put those first without
// reading every bundle's row. Nothing's safety rests on it.
var carrying = catalog.NewTable[struct{}](0x2f).AddedIn(catalog.V6).Followed() // generation

// IsCarrier reports whether patched bundles rest on a generation.
func IsCarrier(v *catalog.View, gen uint64) bool { return carrying.Has(v, catalog.IDKey(gen)) }

// CarriersFrom yields the generations for which IsCarrier is true, from the given one up.
func CarriersFrom(v *catalog.View, from uint64) iter.Seq[uint64] { return carrying.IDsFrom(v, from) }

// CarrierChange returns the generation that c makes a carrier, or ends as one. It is zero if c does neither.
// If the same command changes the generation itself, a Feed reports that change first.
func CarrierChange(c catalog.RowChange) (gen uint64, carries bool) {
	k, _, now := carrying.Change(c)
	if k == nil {
		return 0, false
	}
	return k.U64At(0), now != nil
}

// carryingGen is the generation that the table lists for the bundle, or zero.
func (b bundleRow) carryingGen() uint64 {
	if b.Base.Dependants == 0 || b.Patched {
		return 0
	}
	return b.Gen
}

// changeBundle stores a bundle's row whose generation or dependants may differ from before.
func changeBundle(tx *catalog.Tx, hash []byte, old, now bundleRow) {
	bundles.Put(tx, hash, now)
	was, is := old.carryingGen(), now.carryingGen()
	if was != is && was != 0 {
		carrying.Delete(tx, catalog.IDKey(was))
	}
	if was != is && is != 0 {
		carrying.Put(tx, catalog.IDKey(is), struct{}{})
	}
}
