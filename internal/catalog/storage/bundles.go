// Package storage is the part of the catalog that says where bytes lie: nodes,
// bundles, the pieces of each, and which backups the hosts keep.
//
// A bundle's hash stands for one Generation, which lists its staged copies and its
// shards, or else is a patch that other bundles carry (patched.go). Three rules keep them safe, and each is explained in one place:
//
//   - Node.Counts says which pieces add to a bundle's durability.
//   - Attempt says when a piece may be deleted.
//   - Gap says what changes when the catalog itself has lost commands.
package storage

import (
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// bundleRow ties a hash to its current generation.
type bundleRow struct {
	Gen    uint64 `cbor:"1,keyasint"`
	Refs   int64  `cbor:"2,keyasint"`           // committed or prepared files that use it, and patched bundles that it carries
	Single bool   `cbor:"3,keyasint,omitempty"` // it has one chunk

	Chunks ChunkState `cbor:"4,keyasint,omitzero" since:"2"`

	Patched bool      `cbor:"5,keyasint,omitzero" since:"6"` // Gen is in the table of patched generations
	Pack    bool      `cbor:"6,keyasint,omitzero" since:"6"` // it has patches, and no file may name it
	Base    BaseState `cbor:"7,keyasint,omitzero" since:"6"`
	// FirstUse is notYet until the bundle gets a reference, and then at most what Meta.LastID was. It tells which backups
	// cannot have seen the bundle in use.
	FirstUse uint64 `cbor:"8,keyasint,omitzero" since:"6"`
}

const notYet = math.MaxUint64

// generation reads the bundle's current generation, which is the zero Generation for the zero row.
func (b bundleRow) generation(v *catalog.View) Generation {
	if b.Patched {
		return PatchedByID(v, b.Gen)
	}
	g, _ := GenerationByID(v, b.Gen)
	return g
}

// putNewBundle stores the row of a hash that had none. The caller goes on to give it a generation.
func putNewBundle(tx *catalog.Tx, hash xet.Hash, b bundleRow) {
	if tx.Has(catalog.BundlesMayBePatched) {
		b.FirstUse = notYet
	}
	IdleBundles.Put(tx, hash[:], Idle{})
	bundles.Put(tx, hash[:], b)
}

// NotDurable refuses a step that would rest on too few pieces. The step can succeed once the
// missing shards have been rebuilt, or the bundles have been uploaded again.
const NotDurable catalog.Code = "NotDurable"

var (
	bundles     = catalog.NewTable[bundleRow](0x18) // hash
	IdleBundles = catalog.NewTable[Idle](0x19)      // hash of a bundle with no references

	// A manifest proves that its sender has some chunks by giving a hash that is computed from the chunks' hashes. But a bundle
	// of one chunk has the same hash as that chunk, so anyone who knows the bundle's hash could give the proof. This table
	// therefore records who has really uploaded each such bundle.
	singleUploaders = catalog.NewTable[struct{}](0x1a) // hash, user
)

func init() { catalog.RegisterQuery(catalog.V1, "GetBundles", GetBundles{}) }

// CurrentGeneration is the generation that a hash stands for, or the zero Generation.
func CurrentGeneration(v *catalog.View, hash xet.Hash) Generation {
	g, _ := CurrentWithDropped(v, hash)
	return g
}

// CurrentWithDropped also returns the chunks that compaction has taken out of that generation.
func CurrentWithDropped(v *catalog.View, hash xet.Hash) (Generation, bundle.ChunkSet) {
	b, _ := bundles.Get(v, hash[:])
	return b.generation(v), b.Chunks.Dropped
}

// IsReferenced reports whether a committed file, or one whose commit is prepared, uses the bundle,
// or a patched bundle does.
func IsReferenced(v *catalog.View, hash xet.Hash) bool {
	b, _ := bundles.Get(v, hash[:])
	return b.Refs > 0
}

// IsWanted reports whether the bundle is referenced, or is a new one whose commit may still come.
func IsWanted(v *catalog.View, hash xet.Hash) bool {
	b, _ := bundles.Get(v, hash[:])
	return b.isWanted(v, hash)
}

func (b bundleRow) isWanted(v *catalog.View, hash xet.Hash) bool {
	if b.FirstUse == notYet {
		idle, _ := IdleBundles.Get(v, hash[:])
		return !idle.IsRetired()
	}
	return b.Refs > 0
}

// IsSingle reports whether the bundle has only one chunk.
func IsSingle(v *catalog.View, hash xet.Hash) bool {
	b, _ := bundles.Get(v, hash[:])
	return b.Single
}

// UploadedSingle reports whether the user has sent this one-chunk bundle.
func UploadedSingle(v *catalog.View, hash xet.Hash, user catalog.UserID) bool {
	return singleUploaders.Has(v, catalog.Key(hash[:]).U64(uint64(user)))
}

// KeepBundle reports whether the bundle is stored, is no pack, and still has these chunks. If cleanup
// has retired the bundle or the chunks, that is undone, since a file is about to use them.
func KeepBundle(tx *catalog.Tx, hash xet.Hash, chunks bundle.ChunkSet) bool {
	b, ok := bundles.Get(tx.View, hash[:])
	ok = ok && !b.Pack
	if ok && b.Refs == 0 {
		reviveBundle(tx, hash)
	}
	return ok && keepChunks(tx, hash, b, chunks)
}

// reviveBundle gives an unreferenced bundle a whole grace period again.
func reviveBundle(tx *catalog.Tx, hash xet.Hash) {
	if row, ok := IdleBundles.Get(tx.View, hash[:]); ok && row.IsRetired() {
		IdleBundles.Put(tx, hash[:], Idle{})
		tx.DataChanged()
	}
}

// RefBundles adds delta to the references of bundles that are known to exist.
func RefBundles(tx *catalog.Tx, hashes []xet.Hash, delta int64) {
	for _, hash := range hashes {
		bundles.Put(tx, hash[:], referenced(tx, hash, delta))
	}
}

// referenced does all of RefBundles for one bundle, but leaves it to the caller to store the row.
func referenced(tx *catalog.Tx, hash xet.Hash, delta int64) bundleRow {
	b, ok := bundles.Get(tx.View, hash[:])
	if !ok || b.Refs+delta < 0 {
		panic("catalog: reference count of bundle " + hash.String() + " is broken")
	}
	if b.Refs == 0 {
		reviveBundle(tx, hash)
		IdleBundles.Delete(tx, hash[:])
		b.Base.Forsaken = Forsaken{} // no cleanup pass would lift that from a bundle without dependants
	}
	b.FirstUse = min(b.FirstUse, tx.Meta().LastID)
	b.Refs += delta
	if b.Refs == 0 {
		IdleBundles.Put(tx, hash[:], Idle{})
	}
	return b
}

// GetBundles looks hashes up.
type GetBundles struct{ Hashes []xet.Hash }

// Run answers in order.
func (q GetBundles) Run(v *catalog.View) ([]Bundle, error) {
	out := make([]Bundle, len(q.Hashes))
	for i, hash := range q.Hashes {
		out[i] = BundleByHash(v, hash)
	}
	return out, nil
}

// PrefetchGenerations reads ahead the bundles' current generations.
func PrefetchGenerations(tx *catalog.Tx, hashes []xet.Hash) {
	tx.Expect(2 * len(hashes))
	prefetchGenerations(tx, hashes)
}

// PrefetchBundles reads ahead the bundles' rows, idle rows and current generations.
func PrefetchBundles(tx *catalog.Tx, hashes []xet.Hash) {
	tx.Prefetch(append(BundleRowKeys(hashes), idleRowKeys(hashes)...))
	prefetchGenerations(tx, hashes)
}

func prefetchGenerations(tx *catalog.Tx, hashes []xet.Hash) {
	keys := make([][]byte, len(hashes))
	for i, hash := range hashes {
		if b := bundles.Peek(tx, hash[:]); b.Patched {
			keys[i] = patched.RowKey(catalog.IDKey(b.Gen))
		} else {
			keys[i] = generations.RowKey(catalog.IDKey(b.Gen))
		}
	}
	tx.Prefetch(keys)
}

// PrefetchIdle reads ahead the idle rows of those bundles that have one.
func PrefetchIdle(tx *catalog.Tx, hashes []xet.Hash) {
	tx.Prefetch(idleRowKeys(slices.DeleteFunc(slices.Clone(hashes), func(hash xet.Hash) bool { return bundles.Peek(tx, hash[:]).Refs > 0 })))
}

func idleRowKeys(hashes []xet.Hash) (keys [][]byte) {
	for _, hash := range hashes {
		keys = append(keys, IdleBundles.RowKey(hash[:]))
	}
	return keys
}

// BundleRowKeys names the bundles' rows for Tx.Prefetch.
func BundleRowKeys(hashes []xet.Hash) (keys [][]byte) {
	for _, hash := range hashes {
		keys = append(keys, bundles.RowKey(hash[:]))
	}
	return keys
}
