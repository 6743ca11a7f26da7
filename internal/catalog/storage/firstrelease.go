package storage

// A catalog at version 1 can record neither a Gap nor a superseded generation. This file has
// what makes up for that when such a catalog is upgraded, so that no piece is lost on the way.

import "granary/internal/catalog"

// Control nodes can lose commands while the catalog is still at version 1, and they may be restarted again before
// the version rises. So the gap must be stored at once, with commands that version 1 has. OpenUpload stores a
// placeholder: an upload whose owner is no node, and whose number is the first of the gap. SkipIDs then skips
// the rest. The placeholder's owner has placeholderBit, perhaps lossyBit, and below those the low bits of the era.
const (
	placeholderBit catalog.NodeID = 1 << 31
	lossyBit       catalog.NodeID = 1 << 30
)

// Commands returns what a leader must propose to leave the gap. That is c itself, unless the catalog is
// at version 1. It is then a placeholder and SkipIDs, or nothing if this era has had both already.
func (c LeaveGap) Commands(v *catalog.View) []any {
	if v.Has(catalog.GapsAreRecorded) {
		return []any{c}
	}
	owner := placeholderBit | catalog.NodeID(c.Era)%lossyBit
	if c.Lossy {
		owner |= lossyBit
	}
	if all := gapPlaceholders(v); len(all) > 0 {
		if last := all[len(all)-1]; last.Owner == owner && v.Meta().LastID >= last.ID+shortGap {
			return nil
		}
	}
	return []any{OpenUpload{Owner: owner}, SkipIDs{}}
}

// gapPlaceholders lists the placeholders, oldest first.
func gapPlaceholders(v *catalog.View) (found []Attempt) {
	for a := range Attempts(v) {
		if a.Owner >= placeholderBit {
			found = append(found, a)
		}
	}
	return found
}

// SkipIDs skips the numbers of a gap at version 1. See LeaveGap.Commands.
type SkipIDs struct{}

// Apply implements Command.
func (SkipIDs) Apply(tx *catalog.Tx) (struct{}, error) {
	tx.Meta().LastID += shortGap
	return struct{}{}, nil
}

// recordPlaceholderGaps is a step of the rise to version 2. It turns the placeholders into
// gaps, and then leaves one more gap, which starts the search for orphans.
func recordPlaceholderGaps(tx *catalog.Tx) {
	var last Gap
	lossy := false
	for _, a := range gapPlaceholders(tx.View) {
		attempts.Delete(tx, catalog.IDKey(a.ID))
		// A leader may have died between the placeholder and SkipIDs, so that fewer numbers were skipped.
		if gap := (Gap{From: max(a.ID, last.To+1), To: min(a.ID+shortGap, tx.Meta().LastID), Time: a.Opened}); gap.From <= gap.To {
			gaps.Put(tx, catalog.IDKey(gap.To), gap)
			last = gap
		}
		lossy = lossy || a.Owner&lossyBit != 0
	}
	if last.To != 0 {
		LeaveGap{Lossy: lossy}.leave(tx)
	}
}

// MustStay reports whether a piece whose generation is not in the catalog must stay on its node, even if it
// is condemned. That is so if it is unclaimed (see IsUnclaimedPiece), or may be of the pack of a lost swap. It is also so for a shard on a host if the
// generation was deleted at version 1, and a backup from that time, which may list it, is still kept.
func MustStay(v *catalog.View, at Location) bool {
	if generations.Has(v, catalog.IDKey(at.Gen)) {
		return false
	}
	lastUse := v.Meta().LastIDAtV1
	return IsUnclaimedPiece(v, at) || mayBeLostPack(v, at.Gen) || !OnStager(v, at) && at.Gen <= lastUse && ReadBackups(v).need(at.Gen, lastUse)
}
