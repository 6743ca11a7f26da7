package interleave

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

const year = 365 * 24 * time.Hour

func founded(t *testing.T, luck uint64, clockAhead time.Duration) *world {
	w := scriptAt(t, catalog.V1)
	w.luck, w.now = luck, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(clockAhead)
	w.raise()
	return w
}

func (w *world) newestBackup() storage.Backup {
	kept := storage.ReadBackups(w.view).Kept
	return kept[len(kept)-1]
}

// loseCommands leaves a gap, after which the hosts are found to have the backups.
func (w *world) loseCommands(found ...storage.Backup) {
	must(w, storage.LeaveGap{Era: storage.LastGap(w.view).Era + 1, Lossy: true})
	must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To, Found: found})
}

// expectLeftAlone outlives every backup, and checks that another catalog's backup and generation would still not be deleted.
func (w *world) expectLeftAlone(other storage.Backup, gen uint64) {
	w.t.Helper()
	w.loseCommands(other)
	w.expect(!slices.ContainsFunc(storage.ReadBackups(w.view).Kept, func(k storage.Backup) bool { return k.ID == other.ID }), "another catalog's backup was adopted, and would expire")
	w.now = w.now.Add(keepFor)
	w.backUp()
	late := must(w, storage.AddNodes{Nodes: []storage.Node{{Name: "late", Role: storage.Host, URL: "http://late"}}})[0]
	for _, host := range []storage.Node{late, storage.NodeByID(w.view, 9)} {
		w.expect(other.ID <= host.Unexplained || !storage.ReadBackups(w.view).Condemned(other.ID), "another catalog's backup would be pruned")
		w.expect(gen <= host.Unexplained || !storage.IsCondemned(w.view, location{Node: host.ID, Gen: gen, Attempt: gen}), "another catalog's shard would be swept")
	}
}

func TestCatalogsWithOneKeyLeaveEachOtherAloneWhateverTheClockSays(t *testing.T) {
	for i, ahead := range []time.Duration{-50 * year, -time.Hour, 0, time.Hour, 50 * year} {
		first, second := founded(t, 0, 0), founded(t, uint64(i+1), ahead)
		first.loseCommands()
		gens := []uint64{first.upload('a').Gen, second.upload('a').Gen}
		first.expect(gens[0] != gens[1] && max(gens[0], gens[1]) < 1<<53, "the generations are %v", gens)
		first.backUp()
		second.backUp()
		backups := []storage.Backup{first.newestBackup(), second.newestBackup()}
		first.now = first.now.Add(ahead)
		first.expectLeftAlone(backups[1], gens[1])
		second.expectLeftAlone(backups[0], gens[0])
	}
}

func TestCatalogsWhoseNumbersOverlapByChanceLeaveEachOtherAlone(t *testing.T) {
	for _, offset := range []struct{ start, backup int64 }{{1 << 30, 1 << 31}, {-1 << 30, 1 << 31}, {1 << 30, 1 << 45}} {
		w := founded(t, 0, 0)
		at := func(offset int64) uint64 { return w.view.Meta().EarlierIDs + uint64(offset) }
		other := storage.Backup{ID: at(offset.backup), LastID: at(offset.backup), EarlierIDs: at(offset.start), Time: w.now}
		w.expectLeftAlone(other, other.ID-1)
		own := w.newestBackup().ID
		w.now = w.now.Add(keepFor)
		w.backUp()
		w.expect(own > other.ID && storage.ReadBackups(w.view).Condemned(own), "backup %d should be above %d, and expire", own, other.ID)
	}
}

func TestWhatLostCommandsWroteBeyondTheGapIsAdopted(t *testing.T) {
	w := script(t)
	gen := w.upload('a').Gen
	w.save(0, "a")
	far := w.view.Meta().LastID + 1<<44
	w.loseCommands()
	w.expect(must(w, w.lostShards(gen, far)) == 30, "shards that were placed by lost commands were left out")

	w.lostShards(far+1, far+1)
	w.loseCommands(storage.Backup{ID: far + 2, LastID: far + 2, EarlierIDs: w.view.Meta().EarlierIDs, Time: w.now})
	w.expect(w.newestBackup().ID == far+2 && w.upload('b').Gen > far+2, "the backup is not kept, or its numbers will be issued again")
	w.backUp()
	w.cleanUp()
	w.expect(!storage.IsCondemned(w.view, location{Node: 9, Gen: far + 1, Attempt: far + 1}), "a shard of the backup's files is condemned")
}

func TestStartingTwiceWithAStoppedClockReusesNoNumber(t *testing.T) {
	var gens [2]uint64
	for i := range gens {
		w := script(t)
		w.luck = uint64(i)
		w.loseCommands()
		gens[i] = w.upload('a').Gen
	}
	if gens[0] == gens[1] {
		t.Errorf("generation %d was issued twice", gens[0])
	}
}
