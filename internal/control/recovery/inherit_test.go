package recovery_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/format/bundle"
	"granary/internal/must"
)

func TestInheritedGenerationsLastAsLongAsTheirBackup(t *testing.T) {
	db := must.Get(pebble.Open("", &pebble.Options{FS: vfs.NewMem()}))
	defer db.Close()
	must.Get(backup.Apply(db, catalog.RaiseVersion{To: catalog.Latest}))
	closed, open := must.Get(backup.Apply(db, storage.OpenUpload{})).Gen, must.Get(backup.Apply(db, storage.OpenUpload{})).Gen
	must.Get(backup.Apply(db, storage.CloseAttempts{IDs: []uint64{closed}}))
	must.Get(backup.Apply(db, storage.LeaveGap{Era: 1}))
	lost, newer := open+1, storage.Backup{ID: open + 2, LastID: open + 2, EarlierIDs: catalog.NewView(db).Meta().EarlierIDs, Time: time.Now()}
	must.Get(backup.Apply(db, storage.AdoptBackups{Gap: storage.LastGap(catalog.NewView(db)).To, Found: []storage.Backup{newer}}))
	must.Get(backup.Apply(db, storage.NodesSearched{Gap: storage.SearchRound(catalog.NewView(db)), IDs: []catalog.NodeID{1}}))

	inherit := storage.InheritGenerations{Backup: newer.ID, Last: true}
	for _, gen := range []uint64{closed, open, lost} {
		inherit.Generations = append(inherit.Generations, storage.Generation{Ref: bundle.Ref{Gen: gen, BodyLen: 1}})
	}
	expect := func(when string, kept bool) {
		t.Helper()
		must.Get(backup.Apply(db, inherit))
		must.Get(backup.Apply(db, files.Sweep{Superseded: true}))
		v := catalog.NewView(db)
		for gen, want := range map[uint64]bool{closed: false, open: kept, lost: kept} {
			if _, stored := storage.GenerationByID(v, gen); stored != want || storage.IsOrphan(v, storage.Location{Node: 1, Gen: gen, Attempt: gen}) != want {
				t.Fatalf("%s, whether generation %d is stored and has orphans should be %v", when, gen, want)
			}
		}
		if v.Meta().Bundles != 0 || storage.IsSearched(v, 1) {
			t.Fatalf("%s, %d bundles are counted, or the nodes will not be searched again", when, v.Meta().Bundles)
		}
	}
	expect("while the backup is kept", true)
	if _, err := backup.Apply(db, storage.RecordUpload{Ref: bundle.Ref{Gen: open}}); catalog.CodeOf(err) != storage.AttemptClosed {
		t.Fatalf("recording an inherited generation again gave %v", err)
	}
	must.Get(backup.Apply(db, storage.GiveUpLostCommands{Through: catalog.NewView(db).Meta().LastID}))
	id := must.Get(backup.Apply(db, storage.BeginBackup{})).Latest
	must.Get(backup.Apply(db, storage.FinishBackup{Backup: storage.Backup{ID: id, Time: time.Now()}}))
	expect("once it has expired", false)
}
