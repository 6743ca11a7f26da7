package interleave

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog/storage"
)

const keepFor = 7 * 24 * time.Hour

func (w *world) beginBackup() storage.Backup {
	return storage.Backup{ID: must(w, storage.BeginBackup{KeepFor: keepFor}).Latest, Time: w.now}
}

func (w *world) finishBackup(b storage.Backup) {
	b.LastID, b.EarlierIDs = w.view.Meta().LastID, w.view.Meta().EarlierIDs
	must(w, storage.FinishBackup{Backup: b, KeepFor: keepFor})
}

func (w *world) backUp() { w.finishBackup(w.beginBackup()) }

// cleanUp runs both passes, and deletes the strays.
func (w *world) cleanUp() {
	w.collect()
	w.collect()
	w.sweepStrays()
}

// lostShards writes the shards that lost commands would have: shard i on the ith host.
func (w *world) lostShards(gen, attempt uint64) (found storage.AdoptPieces) {
	found.NodeStarts = map[nodeID]uint32{}
	for i := range uint8(storage.Shards) {
		at := location{Node: 1 + stagers + nodeID(i), Gen: gen, Attempt: attempt, Index: i}
		w.put(at)
		found.Found, found.NodeStarts[at.Node] = append(found.Found, at), storage.NodeByID(w.view, at.Node).Starts
	}
	return found
}

func TestDeletedBundleStaysForTheBackupsThatNeedIt(t *testing.T) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	w.save(0, "a")
	w.backUp()
	w.mend(w.upload('b').Gen) // which no backup names
	w.deleteRepo(0)
	w.collect()
	w.backUp() // names both, but has no file of either

	w.now = w.now.Add(10 * keepFor) // no clock frees it
	w.cleanUp()
	w.holds(30)
	w.expect(w.view.Meta().UniqueBytes == 0, "a deleted bundle is counted")
	w.backUp()
	w.cleanUp()
	w.holds(0)
}

func TestUnfinishedBackupMayNeedAnything(t *testing.T) {
	w := script(t)
	b := w.beginBackup()
	w.mend(w.upload('a').Gen)
	w.cleanUp()
	w.holds(30)
	must(w, storage.AbandonBackup{ID: b.ID})
	w.cleanUp()
	w.holds(0)
	_, err := do(w, storage.FinishBackup{Backup: b})
	w.refused(err, storage.AttemptClosed)
}

func TestReplacedGenerationIsKeptAndRepaired(t *testing.T) {
	w := script(t)
	old := w.upload('a').Gen
	w.mend(old)
	w.save(0, "a")
	w.backUp()
	host := w.generation('a').Shards[0].Node
	w.restart(host, map[location]bool{})
	w.probe(host)
	w.inventory(host, w.check)

	fresh := w.upload('a').Gen
	w.expect(fresh != old, "the upload of a weak bundle was thrown away")
	w.has('a', 3, 0)
	w.mend(fresh)
	w.mend(old)
	w.cleanUp()
	w.holds(60)
	w.now = w.now.Add(keepFor)
	w.backUp()
	w.cleanUp()
	w.holds(30)
	w.has('a', 0, 30)
}

func TestBackupsThinOutAndReachBackAsFarAsTheGrace(t *testing.T) {
	w := script(t)
	for hour := range 30 * 24 {
		w.now = w.now.Add(time.Hour)
		w.backUp()
		kept := storage.ReadBackups(w.view).Kept
		reach, lived := w.now.Sub(kept[0].Time), time.Duration(hour)*time.Hour
		w.expect(reach >= min(lived, keepFor*6/7) && reach < keepFor && len(kept) <= 20, "after %v there are %d backups, which reach back %v", lived, len(kept), reach)
		for i, b := range kept[1:] {
			apart := b.Time.Sub(kept[i].Time)
			w.expect(apart <= max(w.now.Sub(b.Time), time.Hour), "two backups are %v apart, and the newer is %v old", apart, w.now.Sub(b.Time))
		}
	}
}

func TestOrphansAreAdoptedOnce(t *testing.T) {
	for _, openBefore := range []bool{false, true} {
		w := script(t)
		gen := w.upload('a').Gen
		w.save(0, "a")
		attempt := w.view.Meta().LastID + 5
		if openBefore {
			attempt = w.open(gen).Attempt
		}
		must(w, storage.LeaveGap{Era: 1})
		must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To})
		must(w, storage.CloseAttempts{IDs: []uint64{attempt}})
		must(w, storage.LeaveGap{Era: 2})
		found := w.lostShards(gen, attempt)
		w.cleanUp()
		w.holds(33)
		w.expect(must(w, found) == 30, "a shard was left out")
		w.has('a', 3, 30)

		// One is moved, and a late order deletes the old piece. It must not be listed again meanwhile.
		must(w, storage.DrainNode{Name: storage.NodeByID(w.view, found.Found[0].Node).Name, Draining: true})
		o := w.open(gen)
		orders := w.record(o, w.place(o, 0, 30))
		must(w, storage.MarkPieces{Missing: w.list(w.generation('a').Shards[0].Node)})
		w.expect(slices.Contains(orders, found.Found[0]) && must(w, found) == 0, "a condemned piece was adopted")
	}
}

func TestOrphansGoWithTheirGenerationAndNoSooner(t *testing.T) {
	w := script(t)
	gen := w.upload('a').Gen
	w.mend(gen)
	w.save(0, "a")
	attempt := w.view.Meta().LastID + 1
	must(w, storage.LeaveGap{Era: 1})
	must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To})
	spare := w.lostShards(gen, attempt)
	w.stage(gen, attempt, 1)
	spare.Spare = append(w.list(1), spare.Found...)
	w.expect(must(w, spare) == 0, "a shard that counts was displaced")
	w.cleanUp()
	w.holds(60) // but not the copy
	w.deleteRepo(0)
	w.cleanUp()
	w.holds(0)
}

func TestOrphanOnARestartedHostMustBeReadAgain(t *testing.T) {
	w := script(t)
	gen := w.upload('a').Gen
	must(w, storage.LeaveGap{Era: 1})
	found := w.lostShards(gen, gen+1)
	w.restart(found.Found[0].Node, map[location]bool{})
	w.probe(found.Found[0].Node)
	w.expect(must(w, found) == 29, "a read of an earlier incarnation was believed")
}

func TestBackupTakenByLostCommandsKeepsItsBundles(t *testing.T) {
	w := script(t)
	w.backUp()
	deleted, first := storage.ReadBackups(w.view).Latest, w.view.Meta().LastID+1
	must(w, storage.LeaveGap{Era: 1, Lossy: true})
	w.lostShards(first, first)
	w.lostShards(first+2, first+2) // after that backup
	w.cleanUp()
	w.holds(60)
	_, err := do(w, storage.BeginBackup{KeepFor: keepFor})
	w.refused(err, storage.AttemptClosed)

	must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To, Found: []storage.Backup{{ID: first + 1, Time: w.now, LastID: first + 1, EarlierIDs: w.view.Meta().EarlierIDs}}})
	w.backUp()
	w.cleanUp()
	w.holds(30)
	w.expect(!storage.ReadBackups(w.view).Condemned(first+1) && storage.ReadBackups(w.view).Condemned(deleted), "the backups are %+v", storage.ReadBackups(w.view))
	w.now = w.now.Add(keepFor)
	w.backUp()
	w.cleanUp()
	w.holds(30)
	w.giveUp()
	w.backUp()
	w.cleanUp()
	w.holds(0)
}

func TestStartingTwiceFromOneStateReusesNoNumber(t *testing.T) {
	var issued uint64
	for era := range uint64(2) {
		w := script(t)
		w.now = time.Date(2027, 1, 1, 0, int(era), 0, 0, time.UTC)
		must(w, storage.LeaveGap{Era: era + 1})
		gap := storage.LastGap(w.view)
		must(w, storage.LeaveGap{Era: era + 1}) // by the next leader
		w.expect(storage.LastGap(w.view) == gap && gap.To > issued+1e6, "the gap %+v does not cover %d", gap, issued)
		issued = w.upload('a').Gen
		w.expect(storage.IssuedID(w.view, 0.1) < gap.From && storage.IssuedID(w.view, 1) == issued, "an audit would start in the gap")
	}
}
