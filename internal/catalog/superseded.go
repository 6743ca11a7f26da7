package catalog

import "time"

// supersession marks a generation that no hash stands for any more, because an
// upload replaced it or cleanup deleted its bundle. A backup knows only that
// generation's key, and a download under way knows only its number.
//
// So it stays a generation like any other, which is read, audited and repaired,
// but is left out of the counters. Cleanup drops it once no backup needs it.
// That follows from the order of steps: a backup needs it only if it was begun
// by the time of LastUse, and numbers only rise.
type supersession struct {
	LastUse  uint64    // Meta.LastID when a file could last have used it
	Replaced time.Time `cbor:",omitzero"` // downloads get a grace period from then
}

var superseded = newTable[supersession](0x37).addedIn(V2) // generation

// Superseded reports whether a generation is kept only for backups and downloads under way.
func (v *View) Superseded(gen uint64) bool { return superseded.has(v, key{}.u64(gen)) }

// replaceGeneration makes fresh the generation of its hash in place of old, which may be the zero Generation.
// It returns the pieces that this condemns, which are none from version 2 on.
func (tx *Tx) replaceGeneration(old, fresh Generation) (condemned []Location) {
	switch {
	case old.Ref.Gen == 0:
	case tx.Version() >= V2:
		tx.supersede(old, supersession{tx.meta.LastID, tx.Now})
	default:
		condemned = tx.changeGeneration(old, Generation{})
	}
	hash := fresh.Ref.Hash
	b, _ := bundles.get(tx.View, hash[:])
	b.Gen = fresh.Ref.Gen
	bundles.put(tx, hash[:], b)
	tx.changeGeneration(Generation{}, fresh)
	return condemned
}

func (tx *Tx) supersede(g Generation, s supersession) {
	tx.tally(g, -1)
	superseded.put(tx, key{}.u64(g.Ref.Gen), s)
	tx.dataChanged()
}

// dropGeneration deletes a generation for good, and returns its pieces.
func (tx *Tx) dropGeneration(g Generation) []Location {
	k := key{}.u64(g.Ref.Gen)
	condemned := tx.changeGeneration(g, Generation{})
	if superseded.has(tx.View, k) {
		superseded.delete(tx, k)
	}
	for orphan := range formerOrphans.scan(tx.View, k, nil) {
		formerOrphans.delete(tx, orphan)
	}
	return condemned
}

// sweepSuperseded is the last part of a cleanup pass.
func (c Sweep) sweepSuperseded(tx *Tx) (out Swept) {
	kept, rows, dropped := tx.Backups(), 0, 0
	for k, s := range superseded.scan(tx.View, nil, c.From) {
		if rows++; rows > sweepRows || dropped == sweepDeletes || tx.spent() {
			c.From, out.Next = k, &c
			break
		}
		switch g, _ := tx.Generation(k.u64At(0)); {
		case kept.need(g.Ref.Gen, s.LastUse):
			out.BytesForBackups += int64(g.Ref.BodyLen)
		case tx.Now.Sub(s.Replaced) >= c.Grace:
			out.Condemned = append(out.Condemned, tx.dropGeneration(g)...)
			dropped++
		}
	}
	return out
}
