package storage

import (
	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "OpenUpload", OpenUpload{})
	catalog.RegisterCommand(catalog.V1, "RecordUpload", RecordUpload{})
}

// OpenUpload opens a generation, and its first attempt under the same number.
type OpenUpload struct {
	Hash  xet.Hash
	Owner catalog.NodeID
}

// Upload is an open generation.
type Upload struct {
	Gen uint64
	// Stored means that the bundle is durable already, on nodes that are up: the body needs checking but no staging.
	Stored bool
	// Weak is the bundle's generation if that is plain and readable, but exposed or not durable. An
	// upload of the very same bytes should add its copies to that one.
	Weak *bundle.Ref `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c OpenUpload) Apply(tx *catalog.Tx) (Upload, error) {
	id := tx.NewID()
	openAttempt(tx, id, id, c.Owner)
	g, dropped := CurrentWithDropped(tx.View, c.Hash)
	standing := Assess(tx.View, g).Standing()
	if len(dropped) > 0 {
		return Upload{Gen: id}, nil // a compacted generation cannot stand in for the upload
	}
	out := Upload{Gen: id, Stored: standing >= ToKeepSent}
	if tx.Has(catalog.UploadsMendWeakBundles) && standing > Lost && !out.Stored && g.Patch == nil {
		out.Weak = &g.Ref
	}
	return out, nil
}

// RecordUpload says that User sent the bundle, every chunk was checked, and it
// is staged as the receipts say. The first generation recorded for a hash wins,
// unless it is exposed, is no longer durable or has been compacted. So the hash is durable and whole after every upload.
type RecordUpload struct {
	Ref      bundle.Ref
	Key      [32]byte
	Single   bool
	User     catalog.UserID
	Receipts []Receipt
}

// Uploaded is the state of the hash after an upload.
type Uploaded struct {
	Ref       bundle.Ref // the generation that the hash now stands for
	Condemned []Location // the pieces that are not needed, usually the upload's own; the caller should delete them
}

// Apply leaves the attempt open if it refuses with NotDurable.
func (c RecordUpload) Apply(tx *catalog.Tx) (out Uploaded, _ error) {
	hash, o := c.Ref.Hash, Outcome{c.Ref.Gen, c.Ref.Gen, c.Receipts}
	if err := closeUpload(tx, c.Ref); err != nil {
		return out, err
	}
	b, exists := bundles.Get(tx.View, hash[:])
	compacted := len(b.Chunks.Dropped) > 0
	if compacted || !isSalvage(tx, c.User) {
		b.wantEveryChunk(tx, hash)
	}
	winner := CurrentGeneration(tx.View, hash)
	if standing := Assess(tx.View, winner).Standing(); compacted || standing < ToRead || tx.Has(catalog.UploadsMendWeakBundles) && standing < ToKeepSent {
		fresh := mergeOutcome(tx.View, Generation{Ref: c.Ref, Key: c.Key}, o)
		if !HealthOf(tx.View, fresh).Durable() {
			return out, catalog.Refuse(NotDurable, "bundle %s has fewer than %d staged copies", hash, Copies)
		}
		b.Single = c.Single
		if exists {
			bundles.Put(tx, hash[:], b)
		} else {
			putNewBundle(tx, hash, b)
		}
		out.Condemned, winner = replaceGeneration(tx, winner, fresh), fresh
	}
	noteUpload(tx, winner.Ref, c.User, c.Single)
	return Uploaded{winner.Ref, append(out.Condemned, unusedPieces(tx.View, o)...)}, nil
}

// wantEveryChunk forgets which of an uploaded bundle's chunks were to go or had gone, since the manifest that follows may name
// any. The caller must replace a compacted generation.
func (b *bundleRow) wantEveryChunk(tx *catalog.Tx, hash xet.Hash) {
	if len(b.Chunks.Dropped) > 0 || b.Chunks.Retired.ID != 0 || len(b.Base.Forsaken.Chunks) > 0 {
		b.Chunks, b.Base.Forsaken = ChunkState{}, Forsaken{}
		bundles.Put(tx, hash[:], *b)
	}
}

// isSalvage reports whether an upload is the leader's, which no manifest follows.
func isSalvage(tx *catalog.Tx, user catalog.UserID) bool {
	return user == 0 && tx.Has(catalog.LostFilesAreSalvaged)
}

// noteUpload records that a user has sent the bundle whose generation this now is.
func noteUpload(tx *catalog.Tx, ref bundle.Ref, user catalog.UserID, single bool) {
	reviveBundle(tx, ref.Hash)
	if isSalvage(tx, user) {
		return
	}
	noteSender(tx, ref, user)
	if single {
		singleUploaders.Put(tx, catalog.Key(ref.Hash[:]).U64(uint64(user)), struct{}{})
	}
}

// closeUpload takes the result of the attempt that OpenUpload opened, if it is still open.
func closeUpload(tx *catalog.Tx, ref bundle.Ref) error {
	if a, _ := attempts.Get(tx.View, catalog.IDKey(ref.Gen)); a.ID == 0 || a.Gen != a.ID {
		return catalog.Refuse(AttemptClosed, "the upload of bundle %s took too long", ref.Hash)
	}
	attempts.Delete(tx, catalog.IDKey(ref.Gen))
	resultArrived(tx, ref.Gen)
	return nil
}

// RestsOn implements recovery.Resting. It names the bundle, because the upload is not staged if the
// stored generation is durable.
func (c OpenUpload) RestsOn(*catalog.View) []xet.Hash { return []xet.Hash{c.Hash} }

// RestsOn implements recovery.Resting. It names the bundle, because the upload is discarded if the
// stored generation is durable.
func (c RecordUpload) RestsOn(*catalog.View) []xet.Hash { return []xet.Hash{c.Ref.Hash} }
