package storage

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// supersession is the row of a generation that no hash stands for any more, because an upload
// or compaction replaced it, or cleanup deleted its bundle. A backup knows only that
// generation's key, and a download under way knows only its number.
//
// So it stays a generation like any other, which is read, audited and repaired, but is left out of the counters. Cleanup drops
// it once no backup needs it. No clock is involved in that: unless a backup is Adopted, it can need the generation only if its
// number is at most LastUse, and backups that begin later get higher numbers.
type supersession struct {
	LastUse  uint64    // Meta.LastID when a file could last have used it
	Replaced time.Time `cbor:",omitzero"` // downloads get a grace period from then
	// StandsInFor lists the staged generations whose patches need this one, which is a pack: see RedoSwap.
	StandsInFor []uint64 `cbor:",omitzero" since:"7"`
}

// isInherited reports whether no file of this catalog has ever used the generation: see InheritGenerations.
func (s supersession) isInherited() bool { return s.LastUse == 0 }

var superseded = catalog.NewTable[supersession](0x37).AddedIn(catalog.V2).Followed() // generation

// IsSuperseded reports whether a generation is kept only for backups and downloads under way.
func IsSuperseded(v *catalog.View, gen uint64) bool { return superseded.Has(v, catalog.IDKey(gen)) }

// replaceGeneration makes fresh the generation of its hash in place of old, which may be the zero Generation.
// It returns the pieces that this condemns.
func replaceGeneration(tx *catalog.Tx, old, fresh Generation) (condemned []Location) {
	switch {
	case old.Ref.Gen == 0:
	case old.Patch != nil:
		dropPatched(tx, old)
	case fresh.Patch != nil && !old.Placed && !backupsMayUse(tx.View, old.Ref):
		condemned = giveWayToPatch(tx, old, fresh) // so that the hosts are never sent the plain bytes
	case tx.Has(catalog.GenerationsStayForBackups):
		supersede(tx, old, supersession{LastUse: tx.Meta().LastID, Replaced: tx.Now})
	default:
		condemned = changeGeneration(tx, old, Generation{})
	}
	hash := fresh.Ref.Hash
	b, _ := bundles.Get(tx.View, hash[:])
	before := b
	b.Base.noteReplaced(tx.View, old.Patch)
	b.Gen, b.Patched = fresh.Ref.Gen, fresh.Patch != nil
	changeBundle(tx, hash[:], before, b)
	if b.Patched {
		putPatched(tx, fresh)
	} else {
		changeGeneration(tx, Generation{}, fresh)
	}
	moveSenders(tx, old.Ref.Gen, fresh.Ref.Gen)
	return condemned
}

// backupsMayUse reports whether some backup may have a bundle's current generation, from a time when the bundle had been referenced.
func backupsMayUse(v *catalog.View, current bundle.Ref) bool {
	b, _ := bundles.Get(v, current.Hash[:])
	kept := ReadBackups(v)
	byLostCommands := kept.need(current.Gen, 0) // of whose references this catalog knows nothing
	return byLostCommands || b.FirstUse != notYet && kept.need(max(current.Gen, b.FirstUse), v.Meta().LastID)
}

func supersede(tx *catalog.Tx, g Generation, s supersession) {
	tally(tx, g, -1)
	superseded.Put(tx, catalog.IDKey(g.Ref.Gen), s)
	tx.DataChanged()
}

// dropGeneration deletes a generation for good, and returns its pieces.
func dropGeneration(tx *catalog.Tx, g Generation) []Location {
	k := catalog.IDKey(g.Ref.Gen)
	condemned := changeGeneration(tx, g, Generation{})
	if superseded.Has(tx.View, k) {
		superseded.Delete(tx, k)
	}
	if unnoted.Has(tx.View, k) {
		unnoted.Delete(tx, k)
	}
	for orphan := range formerOrphans.Scan(tx.View, k, nil) {
		formerOrphans.Delete(tx, orphan)
	}
	return condemned
}

// AnySuperseded reports whether SweepSuperseded has anything to look at.
func AnySuperseded(v *catalog.View) bool {
	_, found := superseded.First(v, nil)
	return found
}

// SweepSuperseded is one step of the last part of a cleanup pass. It returns the pieces of the generations
// that it dropped, the size of those that backups still need, and where to go on, which is nil at the end.
func SweepSuperseded(tx *catalog.Tx, from catalog.Key, grace time.Duration) (condemned []Location, forBackups int64, next catalog.Key) {
	kept, rows, dropped, thisPass := ReadBackups(tx.View), 0, 0, tx.Meta().CleanupPass+1
	for k, s := range superseded.Scan(tx.View, nil, from) {
		rows++
		if rows > SweepRows || dropped == SweepDeletes || tx.SpentOnScattered() {
			return condemned, forBackups, k
		}
		switch g, _ := GenerationByID(tx.View, k.U64At(0)); {
		case s.mayBeAllThatIsLeft(tx.View, g.Ref.Hash):
			setKeepAdopted(tx, thisPass) // the backups that know it stay too
			fallthrough
		case kept.need(g.Ref.Gen, s.LastUse), len(s.StandsInFor) > 0 && IsUnclaimed(tx.View, g.Ref.Gen):
			forBackups += int64(g.Ref.BodyLen)
		case tx.Age(s.Replaced, tx.Now) >= grace:
			condemned = append(condemned, dropGeneration(tx, g)...)
			dropped++
		}
	}
	if ReadBackups(tx.View).KeepAdopted < thisPass {
		setKeepAdopted(tx, 0)
	}
	return condemned, forBackups, nil
}

// IsNeeded reports whether cleanup keeps a generation for a file, an undo or a backup. A current generation is needed until cleanup
// has deleted its bundle, since till then an upload may be committed or a deletion undone.
func IsNeeded(v *catalog.View, g *Generation) bool {
	s, isSuperseded := superseded.Get(v, catalog.IDKey(g.Ref.Gen))
	return !isSuperseded || s.mayBeAllThatIsLeft(v, g.Ref.Hash) || ReadBackups(v).need(g.Ref.Gen, s.LastUse)
}

// mayBeAllThatIsLeft reports whether the generation is inherited, and may be the only way to a bundle that files use. Lost commands
// may have stored the bundle anew, and then deleted the generation that this catalog's files use.
func (s supersession) mayBeAllThatIsLeft(v *catalog.View, hash xet.Hash) bool {
	return s.isInherited() && isLostInUse(v, hash) || s.awaitsSwaps(v)
}

// isLostInUse reports whether files use a bundle that cannot be read.
func isLostInUse(v *catalog.View, hash xet.Hash) bool {
	return IsReferenced(v, hash) && StandingOf(v, hash) <= Lost
}
