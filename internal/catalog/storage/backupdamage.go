package storage

import "granary/internal/catalog"

// backupDamage has one row: the shards of backups that were read and found damaged, and have not been written again.
// Their hosts still list them, so a leader that only asked would take those backups for whole.
var backupDamage = catalog.NewTable[[]Location](0x87).AddedIn(catalog.V5)

// maxBackupDamage is how many damaged shards are remembered.
const maxBackupDamage = 4096

func init() { catalog.RegisterCommand(catalog.V5, "NoteBackupDamage", NoteBackupDamage{}) }

// BackupDamage lists the shards of backups that are known to be damaged.
func BackupDamage(v *catalog.View) []Location {
	damaged, _ := backupDamage.Get(v, nil)
	return damaged
}

// NoteBackupDamage replaces the list that BackupDamage returns.
type NoteBackupDamage struct{ Shards []Location }

// Apply implements Command.
func (c NoteBackupDamage) Apply(tx *catalog.Tx) (struct{}, error) {
	backupDamage.Put(tx, nil, c.Shards[:min(len(c.Shards), maxBackupDamage)])
	return struct{}{}, nil
}
