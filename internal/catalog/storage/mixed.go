package storage

// At V1 a command must do what the first release's does, so the catalog can record neither a Gap nor a superseded
// generation. This file keeps the pieces that those would spare, until the version rises.

import "granary/internal/catalog"

// A marker is an open upload whose owner is no node. It says that SkipIDs came next, and its own number is
// the first of the gap. The owner has markerBit, perhaps lossyBit, and below them the low bits of the era.
const (
	markerBit catalog.NodeID = 1 << 31
	lossyBit  catalog.NodeID = 1 << 30
)

// AtV1 returns the commands that stand in for c at V1. There are none if the era has its gap already.
func (c LeaveGap) AtV1(v *catalog.View) (commands []any) {
	owner := markerBit | catalog.NodeID(c.Era)%lossyBit
	if c.Lossy {
		owner |= lossyBit
	}
	if all := markers(v); len(all) > 0 && all[len(all)-1].Owner == owner && v.Meta().LastID >= MarkedGapEnd(v) {
		return nil
	}
	return []any{OpenUpload{Owner: owner}, SkipIDs{}}
}

// markers lists the open markers, oldest first. There are none from V2 on.
func markers(v *catalog.View) []Attempt {
	if v.Version() >= catalog.V2 {
		return nil
	}
	known := catalog.Memo[struct{}, []Attempt](v)
	if _, ok := known[struct{}{}]; !ok {
		known[struct{}{}] = scanMarkers(v)
	}
	return known[struct{}{}]
}

func scanMarkers(v *catalog.View) (found []Attempt) {
	for a := range Attempts(v) {
		if a.Owner >= markerBit {
			found = append(found, a)
		}
	}
	return found
}

// MarkedGapEnd is the end of the last gap that waits for V2, or zero.
func MarkedGapEnd(v *catalog.View) uint64 {
	if all := markers(v); len(all) > 0 {
		return all[len(all)-1].ID + shortGap
	}
	return 0
}

// MustStayOpen reports whether an attempt is a marker, or one whose result lost commands may have recorded
// before a marker. The leader does not close those, since the rise to V2 looks for them.
func MustStayOpen(v *catalog.View, a Attempt) bool {
	return a.ID <= MarkedGapEnd(v) && (a.Owner >= markerBit || a.Gen != a.ID)
}

// recordMarkedGaps turns the markers into gaps. It then leaves one more, which starts the search for orphans.
func recordMarkedGaps(tx *catalog.Tx) {
	var last Gap
	lossy := false
	for _, a := range scanMarkers(tx.View) {
		attempts.Delete(tx, catalog.IDKey(a.ID))
		// A leader may have died between the marker and SkipIDs.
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

// IsHeldBack reports whether the sweep must leave an unlisted piece, condemned or not. That is so if it will be an
// orphan at V2, if it is a shard of an unclaimed generation, or if it is a shard of a generation that went at V1 and a backup
// from that time is still kept.
func IsHeldBack(v *catalog.View, at Location) bool {
	if generations.Has(v, catalog.IDKey(at.Gen)) {
		for _, a := range markers(v) {
			if a.ID <= at.Attempt && at.Attempt <= a.ID+shortGap {
				return true
			}
		}
		a, open := attempts.Get(v, catalog.IDKey(at.Attempt))
		return open && MustStayOpen(v, a)
	}
	lastUse := v.Meta().LastID
	if v.Version() >= catalog.V2 {
		lastUse = v.Meta().LastIDAtV1
	}
	return !OnStager(v, at) && (IsUnclaimed(v, at.Gen) || at.Gen <= lastUse && ReadBackups(v).need(at.Gen, lastUse))
}
