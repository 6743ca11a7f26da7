package storage

// These are the catalog's steps of compaction. Package compaction explains why they are safe.

import (
	"bytes"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterCommand(catalog.V2, "RetireChunks", RetireChunks{})
	catalog.RegisterCommand(catalog.V2, "RecordCompaction", RecordCompaction{})
}

// Retirement lists the chunks of a bundle that no file wanted at a cleanup pass, and that compaction may drop later.
type Retirement struct {
	ID     uint64          // it is new after every RetireChunks, which may have added to Chunks
	Chunks bundle.ChunkSet // recording a file takes its chunks out
	Since  time.Time       // when the first of them was retired
}

// ChunkState is what the catalog knows of a bundle's chunks.
type ChunkState struct {
	Dropped bundle.ChunkSet `cbor:",omitempty"` // the current generation lacks these
	Retired Retirement      `cbor:",omitzero"`
}

// ChunksOf reads a bundle's ChunkState.
func ChunksOf(v *catalog.View, hash xet.Hash) ChunkState {
	b, _ := bundles.Get(v, hash[:])
	return b.Chunks
}

// keepChunks takes chunks out of the retired ones. It reports false if compaction has dropped one of them already.
func keepChunks(tx *catalog.Tx, hash xet.Hash, b bundleRow, chunks bundle.ChunkSet) bool {
	if retired := &b.Chunks.Retired; retired.Chunks.Meets(chunks) {
		retired.Chunks = retired.Chunks.Minus(chunks)
		if len(retired.Chunks) == 0 {
			*retired = Retirement{}
		}
		bundles.Put(tx, hash[:], b)
	}
	return !b.Chunks.Dropped.Meets(chunks)
}

// Unwanted is the chunks of a bundle's current generation that no file wants.
type Unwanted struct {
	Hash   xet.Hash
	Gen    uint64
	Chunks bundle.ChunkSet
}

// RetireChunks replaces the retired chunks of some bundles. The sender names at most SweepDeletes of them. Retiring drops
// nothing, so the command is harmless if it is wrong or late.
type RetireChunks struct{ Bundles []Unwanted }

// Apply skips bundles that have another generation by now.
func (c RetireChunks) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, u := range c.Bundles {
		b, _ := bundles.Get(tx.View, u.Hash[:])
		if b.Gen != u.Gen || b.Gen == 0 {
			continue
		}
		was, now := b.Chunks.Retired, Retirement{}
		if chunks := u.Chunks.Minus(b.Chunks.Dropped); len(chunks) > 0 {
			now = (Retirement{tx.NewID(), chunks, was.Since})
			if was.ID == 0 {
				now.Since = tx.Now
			}
		}
		b.Chunks.Retired = now
		bundles.Put(tx, u.Hash[:], b)
		if m := tx.Meta(); !tx.Has(catalog.OnlySendersForget) && len(now.Chunks.Minus(was.Chunks)) > 0 && m.DedupEpochPass != m.CleanupPass {
			m.DedupEpochPass = m.CleanupPass
			NewDedupEpoch(tx)
		}
	}
	return struct{}{}, nil
}

// Compaction is a decision to drop chunks. It was made from one state of the catalog, in
// which they were all retired and no recorded file had any of them. The new generation is always plain, so
// a Compaction that drops nothing is the way back for a patched bundle.
type Compaction struct {
	Hash       xet.Hash
	Gen        uint64
	Drop       bundle.ChunkSet
	Retirement uint64 // the bundle's Retirement.ID, in that state
	Gap        uint64 // LastGap.To, in that state
}

// StillValid reports whether the chunks have stayed retired since the decision, which proves that no file has any of them.
func (c Compaction) StillValid(v *catalog.View) bool {
	b, _ := bundles.Get(v, c.Hash[:])
	if b.Patched && b.Gen == c.Gen && len(c.Drop) == 0 {
		return true
	}
	retired := b.Chunks.Retired
	return c.Gap == LastGap(v).To && b.Gen == c.Gen && retired.ID != 0 && retired.ID == c.Retirement && len(c.Drop.Minus(retired.Chunks)) == 0
}

// StaleCompaction refuses a compaction that is no longer valid.
const StaleCompaction catalog.Code = "Overtaken"

// RecordCompaction replaces a bundle's generation with a compacted one. The sender has opened the new generation with
// OpenUpload, written its 30 shards and read them back. To make a patched bundle plain, it may stage three copies instead, as an
// upload does.
type RecordCompaction struct {
	Compaction Compaction
	Ref        bundle.Ref
	Key        [32]byte
	Dropped    bundle.ChunkSet // all that the new generation's table lacks
	Receipts   []Receipt
}

// Apply leaves the attempt open if it refuses. The old generation is superseded, and so stays for backups and downloads.
func (c RecordCompaction) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	hash, o := c.Compaction.Hash, Outcome{c.Ref.Gen, c.Ref.Gen, c.Receipts}
	if err := closeUpload(tx, c.Ref); err != nil {
		return none, err
	}
	if !c.Compaction.StillValid(tx.View) {
		return none, catalog.Refuse(StaleCompaction, "bundle %s has changed, or a file has come to use its retired chunks", hash)
	}
	b, _ := bundles.Get(tx.View, hash[:])
	if c.Ref.Hash != hash || !bytes.Equal(c.Dropped.Minus(b.Chunks.Dropped), c.Compaction.Drop) || len(b.Chunks.Dropped.Minus(c.Dropped)) > 0 {
		return none, catalog.Refuse(catalog.Invalid, "generation %d is not what the compaction of bundle %s gives", c.Ref.Gen, hash)
	}
	fresh := mergeOutcome(tx.View, Generation{Ref: c.Ref, Key: c.Key}, o)
	if isNewBase := b.Patched && len(c.Compaction.Drop) == 0; !fresh.Placed && (!isNewBase || Assess(tx.View, fresh).Standing() < ToKeepSent) {
		return none, catalog.Refuse(NotDurable, "the compacted bundle %s has fewer than %d shards", hash, Shards)
	}
	old := CurrentGeneration(tx.View, hash)
	// Chunks that are waiting for a patch to be replaced stay retired, so that their time does not start again.
	waiting := b.Chunks.Retired
	waiting.Chunks = waiting.Chunks.Minus(c.Dropped)
	if len(waiting.Chunks) == 0 || !b.Patched && b.Base.Dependants == 0 {
		waiting = Retirement{}
	}
	if len(b.Base.Forsaken.Chunks.Minus(c.Dropped)) == 0 {
		b.Base.Forsaken = Forsaken{}
	}
	b.Chunks = ChunkState{Retired: waiting, Dropped: c.Dropped}
	bundles.Put(tx, hash[:], b)
	replaceGeneration(tx, old, fresh)
	return none, nil
}
