package storage

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// Idle is the row that a file or bundle has while nothing references it. The command that takes
// a reference deletes the row, and cleanup deletes only what has such a row. So safety does not
// rest on the grace period, which is only there to spare uploads in progress.
type Idle struct {
	Pass    uint64    `cbor:",omitempty"` // the cleanup pass that retired it, or zero
	Retired time.Time `cbor:",omitzero"`
	LastID  uint64    `cbor:",omitzero" since:"2"` // Meta.LastID when it was retired
}

// IsRetired reports whether a cleanup pass has found the file or bundle idle, so that a later one may delete it.
func (i Idle) IsRetired() bool { return i.Pass != 0 }

// One step of a cleanup pass looks at no more than SweepRows rows, and deletes no more than SweepDeletes generations.
const (
	SweepRows    = 2048
	SweepDeletes = 128
)

// PrefetchToSweep reads ahead what MakeSendersForget needs for the bundles of both lists, and DeleteBundle for the second.
func PrefetchToSweep(tx *catalog.Tx, forgotten, deleted []xet.Hash) {
	all := slices.Concat(deleted, forgotten)
	tx.Prefetch(BundleRowKeys(all))
	var keys [][]byte
	var ofPatched []catalog.Key
	for i, hash := range all {
		b := bundles.Peek(tx, hash[:])
		gen := catalog.IDKey(b.Gen)
		keys = append(keys, senders.RowKey(gen))
		if i < len(deleted) && b.Patched {
			keys, ofPatched = append(keys, patched.RowKey(gen)), append(ofPatched, gen)
		} else if i < len(deleted) {
			keys = append(keys, generations.RowKey(gen), superseded.RowKey(gen))
		}
	}
	tx.Prefetch(keys)
	var carriers []xet.Hash
	for _, gen := range ofPatched {
		row := patched.Peek(tx, gen)
		carriers = append(carriers, row.Pack)
		for _, other := range row.Others {
			carriers = append(carriers, other.Hash)
		}
	}
	tx.Prefetch(BundleRowKeys(carriers))
}

// DeleteBundle forgets a bundle that has had no reference since Meta.LastID was lastUse.
// It returns the bundle's size and the pieces that are now condemned.
func DeleteBundle(tx *catalog.Tx, hash xet.Hash, lastUse uint64) (size int64, condemned []Location) {
	b, _ := bundles.Get(tx.View, hash[:])
	if b.Refs != 0 {
		panic("catalog: referenced bundle " + hash.String() + " is marked idle")
	}
	g := CurrentGeneration(tx.View, hash)
	size = int64(g.Ref.BodyLen)
	switch {
	case g.Patch != nil:
		dropPatched(tx, g)
		size = 0 // its bytes are counted when they leave its pack
	case tx.Has(catalog.GenerationsStayForBackups) && ReadBackups(tx.View).need(g.Ref.Gen, lastUse):
		supersede(tx, g, supersession{LastUse: lastUse})
	default:
		condemned = dropGeneration(tx, g)
	}
	bundles.Delete(tx, hash[:])
	IdleBundles.Delete(tx, hash[:])
	senders.Delete(tx, catalog.IDKey(g.Ref.Gen))
	if b.Patched && !b.Single {
		return size, condemned // the scan would find nothing, and take as long as all the rest
	}
	for k := range singleUploaders.Scan(tx.View, hash[:], nil) {
		singleUploaders.Delete(tx, k)
	}
	return size, condemned
}
