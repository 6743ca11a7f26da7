package recovery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/recovery"
	"granary/internal/must"
)

// rolledBack returns a catalog that took the backup shared, and then lost the commands that took the backups lost.
func rolledBack(t *testing.T) (db *pebble.DB, shared storage.Backup, lost []storage.Backup) {
	db = must.Get(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { db.Close() })
	must.Get(backup.Apply(db, catalog.RaiseVersion{To: catalog.Latest}))
	shared = takeIn(db)
	for i := range uint64(2) {
		lost = append(lost, storage.Backup{ID: shared.ID + 1 + i, Time: time.Now(), EarlierIDs: shared.EarlierIDs})
	}
	must.Get(backup.Apply(db, storage.LeaveGap{Era: 1}))
	must.Get(backup.Apply(db, storage.AdoptBackups{Gap: storage.LastGap(catalog.NewView(db)).To, Found: lost}))
	return db, shared, lost
}

func takeIn(db *pebble.DB) storage.Backup {
	id := must.Get(backup.Apply(db, storage.BeginBackup{KeepFor: time.Hour})).Latest
	b := storage.Backup{ID: id, Time: time.Now(), EarlierIDs: catalog.NewView(db).Meta().EarlierIDs}
	must.Get(backup.Apply(db, storage.FinishBackup{Backup: b, KeepFor: time.Hour}))
	return b
}

func TestAPlainRestoreNamesTheNewestBackupOfEachHistory(t *testing.T) {
	db, shared, lost := rolledBack(t)
	newest, foreign := takeIn(db), storage.Backup{ID: 7, EarlierIDs: 5}
	all := []storage.Backup{foreign, shared, lost[0], lost[1], newest}
	expect := func(found []storage.Backup, choices ...storage.Backup) {
		t.Helper()
		err := recovery.CheckOneHistory(catalog.NewView(db), newest, found)
		if strings.Count(fmt.Sprint(err), "--backup") != len(choices) || (err == nil) != (len(choices) == 0) {
			t.Fatalf("want %d choices: %v", len(choices), err)
		}
		for _, b := range choices {
			if !strings.Contains(err.Error(), fmt.Sprintf("--backup %d,", b.ID)) {
				t.Errorf("backup %d is not offered: %v", b.ID, err)
			}
		}
	}
	expect([]storage.Backup{shared, newest})
	expect(all[1:], newest, lost[1])
	expect(all, newest, lost[1], foreign)

	must.Get(backup.Apply(db, storage.GiveUpLostCommands{Through: newest.ID}))
	expect(all[1:])
	expect(all, newest, foreign)
}
