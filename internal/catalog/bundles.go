package catalog

import (
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// bundleRow ties a hash to its current generation.
type bundleRow struct {
	Gen    uint64 `cbor:"1,keyasint"`
	Refs   int64  `cbor:"2,keyasint"`           // committed files that use it
	Single bool   `cbor:"3,keyasint,omitempty"` // it has one chunk
}

// NotDurable refuses a step that would rest on too few pieces. Staging the
// bundles again cures it.
const NotDurable Code = "NotDurable"

var (
	bundles     = newTable[bundleRow](0x18) // hash
	idleBundles = newTable[idle](0x19)      // hash of a bundle with no references

	// A one-chunk bundle's hash is its chunk's, so a manifest's verification
	// hash proves nothing about it. These say who may use one.
	singleUploaders = newTable[struct{}](0x1a) // hash, user
	singleFiles     = newTable[struct{}](0x1b) // hash, repository, SHA-256
)

func init() {
	registerCommand(V1, "OpenUpload", OpenUpload{})
	registerCommand(V1, "RecordUpload", RecordUpload{})
	registerCommand(V1, "ForgetBundles", ForgetBundles{})
	registerQuery(V1, "GetBundles", GetBundles{})
	registerQuery(V1, "MayUseSingles", MayUseSingles{})
}

// current is the generation that a hash stands for, or the zero Generation.
func (v *View) current(hash xet.Hash) Generation {
	b, _ := bundles.get(v, hash[:])
	g, _ := v.Generation(b.Gen)
	return g
}

// reviveBundle gives an unreferenced bundle a whole grace period again.
func (tx *Tx) reviveBundle(hash xet.Hash) {
	if row, ok := idleBundles.get(tx.View, hash[:]); ok && row.retired() {
		idleBundles.put(tx, hash[:], idle{})
		tx.dataChanged()
	}
}

// refBundles adds delta to the references of bundles that are known to exist.
func (tx *Tx) refBundles(hashes []xet.Hash, delta int64) {
	for _, hash := range hashes {
		b, ok := bundles.get(tx.View, hash[:])
		if !ok || b.Refs+delta < 0 {
			panic("catalog: reference count of bundle " + hash.String() + " is broken")
		}
		if b.Refs == 0 {
			tx.reviveBundle(hash)
			idleBundles.delete(tx, hash[:])
		}
		if b.Refs += delta; b.Refs == 0 {
			idleBundles.put(tx, hash[:], idle{})
		}
		bundles.put(tx, hash[:], b)
	}
}

// OpenUpload opens a generation, and its first attempt under the same number.
type OpenUpload struct {
	Hash  xet.Hash
	Owner NodeID
}

// Upload is an open generation.
type Upload struct {
	Gen uint64
	// Stored means that the bundle is durable already: the body needs checking but no staging.
	Stored bool
	// Weak is the bundle's generation if that can be read but is not durable. An
	// upload of the very same bytes should add its copies to that one.
	Weak *bundle.Ref `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c OpenUpload) Apply(tx *Tx) (Upload, error) {
	id := tx.newID()
	tx.openAttempt(id, id, c.Owner)
	g := tx.current(c.Hash)
	health := tx.Health(g)
	out := Upload{Gen: id, Stored: health.Durable()}
	if tx.Version() >= V2 && health.Readable() && !out.Stored {
		out.Weak = &g.Ref
	}
	return out, nil
}

// RecordUpload says that User sent the bundle, every chunk was checked, and it
// is staged as the receipts say. The first generation recorded for a hash wins,
// unless it is no longer durable. So the hash is durable after every upload.
type RecordUpload struct {
	Ref      bundle.Ref
	Key      [32]byte
	Single   bool
	User     UserID
	Receipts []Receipt
}

// Uploaded is the state of the hash after an upload.
type Uploaded struct {
	Ref       bundle.Ref // the winner
	Condemned []Location // the loser's pieces, which the caller should delete
}

// Apply leaves the attempt open if it refuses with NotDurable.
func (c RecordUpload) Apply(tx *Tx) (out Uploaded, _ error) {
	hash, o := c.Ref.Hash, Outcome{c.Ref.Gen, c.Ref.Gen, c.Receipts}
	if a, _ := attempts.get(tx.View, key{}.u64(o.Attempt)); a.ID == 0 || a.Gen != a.ID {
		return out, refuse(AttemptClosed, "the upload of bundle %s took too long", hash)
	}
	attempts.delete(tx, key{}.u64(o.Attempt))
	tx.resultArrived(o.Attempt)

	winner := tx.current(hash)
	if health := tx.Health(winner); !health.Readable() || tx.Version() >= V2 && !health.Durable() {
		fresh := tx.merge(Generation{Ref: c.Ref, Key: c.Key}, o)
		if !tx.Health(fresh).Durable() {
			return out, refuse(NotDurable, "bundle %s has fewer than %d staged copies", hash, Copies)
		}
		b, exists := bundles.get(tx.View, hash[:])
		if !exists {
			idleBundles.put(tx, hash[:], idle{})
		}
		b.Single = c.Single
		bundles.put(tx, hash[:], b)
		out.Condemned, winner = tx.replaceGeneration(winner, fresh), fresh
	}
	tx.reviveBundle(hash)
	if c.Single {
		singleUploaders.put(tx, key(hash[:]).u64(uint64(c.User)), struct{}{})
	}
	return Uploaded{winner.Ref, append(out.Condemned, tx.unused(o)...)}, nil
}

// ForgetBundles changes the epoch, because a client named a bundle that is gone
// or unreadable and will not send it again until it forgets.
type ForgetBundles struct {
	Epoch uint64 // the client's; nothing changes if that one is already past
}

// Apply implements Command.
func (c ForgetBundles) Apply(tx *Tx) (struct{}, error) {
	if c.Epoch >= tx.meta.Epoch {
		tx.newEpoch()
	}
	return struct{}{}, nil
}

// Bundle is a hash's current generation. Ref.Gen is zero if there is none.
type Bundle struct {
	Ref     bundle.Ref
	Retired bool // keep it out of dedup answers
	// Health and Placed change without advancing any version: ignore them in a cached answer.
	Health Health
	Placed bool
}

// Bundle looks a hash up.
func (v *View) Bundle(hash xet.Hash) Bundle {
	g := v.current(hash)
	row, _ := idleBundles.get(v, hash[:])
	return Bundle{g.Ref, row.retired(), v.Health(g), g.Placed}
}

// GetBundles looks hashes up.
type GetBundles struct{ Hashes []xet.Hash }

// Run answers in order.
func (q GetBundles) Run(v *View) ([]Bundle, error) {
	out := make([]Bundle, len(q.Hashes))
	for i, hash := range q.Hashes {
		out[i] = v.Bundle(hash)
	}
	return out, nil
}

// maxHolders bounds the search for a readable repository that holds something.
const maxHolders = 1024

// MayUseSingles asks, of one-chunk bundles, whether User has uploaded or can read each.
type MayUseSingles struct {
	User   UserID
	Hashes []xet.Hash
}

// Run answers in order.
func (q MayUseSingles) Run(v *View) ([]bool, error) {
	out, f := make([]bool, len(q.Hashes)), v.finder(q.User)
	for i, hash := range q.Hashes {
		if out[i] = singleUploaders.has(v, key(hash[:]).u64(uint64(q.User))); out[i] {
			continue
		}
		n := 0
		for k := range singleFiles.scan(v, hash[:], nil) {
			_, out[i] = f.visible(RepoID(k.u64At(32)), SHA256(k[40:]))
			if n++; out[i] || n == maxHolders {
				break
			}
		}
	}
	return out, nil
}
