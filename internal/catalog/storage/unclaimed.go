package storage

// A number that this catalog has skipped can only have been issued by commands that it has lost. So a backup or a
// generation with such a number is from a second history, and may be the only way to a file: the lost commands may have
// committed the file, or compacted its bundle and deleted the shards that this catalog lists.
//
// The catalog cannot find that out in any bounded time. Hosts return late, a loss shows only after their inventories, and a
// long outage makes every backup old. So what the lost commands left on the hosts and stagers is unclaimed, and stays
// until the operator gives it up. The other history may even be running still, on control nodes that got their power back.
// Until then it stays however old it is, whatever cleanup or a search of the hosts finds.

import (
	"cmp"
	"slices"

	"granary/internal/catalog"
)

// lastLoss has one row: the end of the gap that the last restore or accepted loss left.
var lastLoss = catalog.NewTable[uint64](0x80).AddedIn(catalog.V5)

func init() {
	catalog.RegisterCommand(catalog.V3, "AdoptLateBackups", AdoptLateBackups{})
	catalog.RegisterCommand(catalog.V3, "GiveUpLostCommands", GiveUpLostCommands{})
}

// IsUnclaimed reports whether only lost commands can have issued a number, and the operator has not given those up.
func IsUnclaimed(v *catalog.View, id uint64) bool {
	if id <= v.Meta().EarlierIDs {
		return false // it is another catalog's: see Node.Unexplained
	}
	_, skipped := GapAround(v, id)
	return (skipped || id > v.Meta().LastID) && id > ReadBackups(v).GivenUp
}

// IsUnclaimedPiece reports whether another history may list a piece whose generation this catalog does not have, and the operator has
// not given that history up. That this catalog dropped the generation proves nothing, since the other may have gone on from before then.
//
// Once commands were certainly lost, that covers every older piece. After a mere power cut it would keep every cut-off upload.
func IsUnclaimedPiece(v *catalog.View, at Location) bool {
	loss, _ := lastLoss.Get(v, nil)
	return IsUnclaimed(v, at.Gen) || IsUnclaimed(v, at.Attempt) || at.Attempt > v.Meta().EarlierIDs && at.Attempt < loss && LossAwaitsOperator(v)
}

// LossAwaitsOperator reports whether commands were certainly lost, and the operator has not given them up.
func LossAwaitsOperator(v *catalog.View) bool {
	loss, _ := lastLoss.Get(v, nil)
	return loss > ReadBackups(v).GivenUp
}

// GapAround returns the gap that a number is in.
func GapAround(v *catalog.View, id uint64) (_ Gap, found bool) {
	for _, gap := range gaps.Scan(v, nil, catalog.IDKey(id)) {
		if gap.From <= id {
			return gap, true
		}
		break
	}
	return Gap{}, false
}

// UnclaimedBackups lists the kept backups that wait for the operator, oldest first.
func UnclaimedBackups(v *catalog.View) []Backup {
	return slices.DeleteFunc(slices.Clone(ReadBackups(v).Kept), func(k Backup) bool { return !IsUnclaimed(v, k.ID) })
}

// waitsForOperator reports whether a command must keep a backup because it is unclaimed.
func waitsForOperator(tx *catalog.Tx, k Backup) bool {
	return tx.Has(catalog.UnclaimedBackupsStay) && IsUnclaimed(tx.View, k.ID)
}

// MayPruneBackup reports whether a backup's pieces may be deleted. An unclaimed one stays even if no search has found it.
func MayPruneBackup(v *catalog.View, id uint64) bool {
	return ReadBackups(v).Condemned(id) && !IsUnclaimed(v, id)
}

// IsLateBackup reports whether AdoptLateBackups would keep a backup.
func IsLateBackup(v *catalog.View, k Backup) bool {
	return k.EarlierIDs == v.Meta().EarlierIDs && IsUnclaimed(v, k.ID) && !ReadBackups(v).keeps(k.ID)
}

// AdoptLateBackups keeps the unclaimed backups that the search after a gap missed, because the hosts that had them were away.
type AdoptLateBackups struct{ Found []Backup }

// Apply does nothing while the hosts have yet to be searched, since AdoptBackups will then take these backups.
func (c AdoptLateBackups) Apply(tx *catalog.Tx) (struct{}, error) {
	if ReadBackups(tx.View).Unsearched != 0 {
		return struct{}{}, nil
	}
	skipPastBackups(tx, c.Found)
	for _, k := range c.Found {
		if !IsLateBackup(tx.View, k) {
			continue
		}
		b := ReadBackups(tx.View)
		k.Adopted = true
		b.Kept = append(b.Kept, k)
		slices.SortStableFunc(b.Kept, func(x, y Backup) int { return cmp.Compare(x.ID, y.ID) })
		if k.ID > b.Latest {
			b.Latest, b.Abandoned = k.ID, false
		}
		backups.Put(tx, nil, b)
	}
	return struct{}{}, nil
}

// GiveUpLostCommands is the operator's word that this history is the one to keep. The backups of the lost commands then
// expire like any other, and their pieces go once no backup needs them.
type GiveUpLostCommands struct {
	Through uint64 // Meta.LastID when the operator decided, so that a later loss is not covered
}

// Apply implements Command.
func (c GiveUpLostCommands) Apply(tx *catalog.Tx) (struct{}, error) {
	b := ReadBackups(tx.View)
	b.GivenUp = max(b.GivenUp, min(c.Through, tx.Meta().LastID))
	backups.Put(tx, nil, b)
	return struct{}{}, nil
}

// Audit implements catalog.Audited.
func (GiveUpLostCommands) Audit(tx *catalog.Tx, _ struct{}) {
	tx.Record(catalog.Act{Action: "hub.give-up", Detail: "the backups and files of lost commits may be deleted"})
}
