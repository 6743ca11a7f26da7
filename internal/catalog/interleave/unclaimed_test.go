package interleave

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"granary/internal/catalog/storage"
)

// rollback is a catalog that was started from disks older than a compaction, after an outage longer than the grace.
// It lists shards that are gone, and only a backup of the lost commands has the key to those that replaced them.
type rollback struct {
	*world
	backup    storage.Backup
	compacted storage.Generation
	gone      []location // what the catalog lists
	good      []location // what the backup needs
}

func rolledBackPastACompaction(t *testing.T) rollback {
	r := rollback{world: script(t)}
	r.compacted = storage.Generation{Ref: r.upload('a'), Placed: true}
	r.mend(r.compacted.Ref.Gen)
	r.save(0, "a:01")
	r.backUp()
	for at := range new(r.generation('a')).Pieces() {
		r.gone = append(r.gone, at)
	}
	gen := r.view.Meta().LastID + 1
	r.compacted.Ref.Gen, r.good = gen, r.lostShards(gen, gen).Found
	r.backup = storage.Backup{ID: gen + 1, LastID: gen + 1, Time: r.now, EarlierIDs: r.view.Meta().EarlierIDs}
	delete(r.saved[0], "a:01") // which this catalog cannot read
	r.now = r.now.Add(keepFor + keepFor/7)
	must(r.world, storage.LeaveGap{Era: 1})
	return r
}

func (r rollback) search(found ...storage.Backup) {
	must(r.world, storage.AdoptBackups{Gap: storage.LastGap(r.view).To, Found: found})
}

func (r rollback) inherit() {
	must(r.world, storage.InheritGenerations{Backup: r.backup.ID, Generations: []storage.Generation{r.compacted}, Last: true})
}

func (r rollback) noticeTheLoss() { must(r.world, storage.MarkPieces{Missing: r.gone}) }

func (r rollback) backUpAgain() {
	if storage.ReadBackups(r.view).Unsearched == 0 {
		r.backUp()
	}
}

func (r rollback) cleanUpAsLeader() {
	r.collect()
	r.sweepAsLeader()
}

// isRestorable reports whether the leader would leave the backup and the shards that it needs on the hosts.
func (r rollback) isRestorable() bool {
	for _, at := range r.good {
		if storage.IsCondemned(r.view, at) && !storage.MustStay(r.view, at) {
			return false
		}
	}
	return !storage.MayPruneBackup(r.view, r.backup.ID)
}

func TestABackupOfLostCommandsOutlastsEveryOrderOfTheLeadersWork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, rng := rolledBackPastACompaction(t), rand.New(rand.NewPCG(seed, 0))
			steps := []func(){
				func() { r.search(r.backup) },
				func() { r.search() }, // the hosts that have its index are late
				func() { must(r.world, storage.AdoptLateBackups{Found: []storage.Backup{r.backup}}) },
				func() { must(r.world, storage.LeaveGap{Era: storage.LastGap(r.view).Era + 1}) },
				func() { r.now = r.now.Add(keepFor) },
				r.inherit, r.noticeTheLoss, r.backUpAgain, r.backUpAgain, r.cleanUpAsLeader, r.cleanUpAsLeader,
			}
			adopted := false
			for range 30 {
				steps[rng.IntN(len(steps))]()
				r.expect(r.isRestorable(), "the only backup that has the file cannot be restored")
				kept := len(storage.UnclaimedBackups(r.view)) == 1
				r.expect(kept || !adopted, "the catalog has forgotten the backup, so nothing repairs it")
				adopted = kept
			}
		})
	}
}

func TestGivingUpLostCommandsCoversNoLaterLoss(t *testing.T) {
	r := rolledBackPastACompaction(t)
	before := storage.LastGap(r.view).From - 1
	r.search(r.backup)
	must(r.world, storage.GiveUpLostCommands{Through: before})
	r.backUp()
	r.expect(r.isRestorable(), "a backup that the operator had not heard of was given up")

	r.giveUp()
	must(r.world, storage.GiveUpLostCommands{Through: before})
	r.backUp()
	must(r.world, storage.AdoptLateBackups{Found: []storage.Backup{r.backup}})
	r.expect(storage.MayPruneBackup(r.view, r.backup.ID), "a backup that was given up is kept")
}

// A power cut can come between a backup's last write and its record. That is no second history.
func TestABackupThatAPowerCutInterruptedExpiresByItself(t *testing.T) {
	w := script(t)
	cut := w.beginBackup()
	cut.LastID, cut.EarlierIDs = w.view.Meta().LastID, w.view.Meta().EarlierIDs
	w.loseCommands(cut)
	w.expect(w.newestBackup().ID == cut.ID && len(storage.UnclaimedBackups(w.view)) == 0, "the backups are %+v", storage.ReadBackups(w.view))
	w.now = w.now.Add(keepFor)
	w.backUp()
	w.expect(storage.MayPruneBackup(w.view, cut.ID), "the backup is still kept")
}

func TestStagedCopiesOfAnotherHistoryStayUntilItIsGivenUp(t *testing.T) {
	for name, lostUpload := range map[string]func(w *world) uint64{
		"begun by lost commands": func(w *world) uint64 {
			w.loseCommands()
			return storage.LastGap(w.view).From
		},
		"begun by a catalog that was restored elsewhere": func(w *world) uint64 {
			must(w, storage.LeaveGap{Era: 1})
			gap := storage.LastGap(w.view)
			must(w, storage.AdoptBackups{Gap: gap.To})
			return gap.To - 1
		},
		"finished by lost commands": func(w *world) uint64 {
			defer w.loseCommands()
			return w.openUpload('a', 100).Gen
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := script(t)
			gen := lostUpload(w)
			w.stage(gen, gen, 1, 2, 3)
			w.sweepAsLeader()
			w.expect(len(w.list(1)) == 1, "the staged copy was deleted")
			w.giveUp()
			w.sweepAsLeader()
			w.expect(len(w.list(1)) == 0, "the staged copy stays after it was given up")
		})
	}
}

// afterADroppedGeneration returns a world that has swapped a staged generation for a patch. Another history, which went on from
// before the swap, may have placed and committed it.
func afterADroppedGeneration(t *testing.T) (*world, storage.Generation) {
	w := withBase(t)
	w.upload('b')
	dropped := w.generation('b')
	w.patch(w.member('b', "a"))
	return w, dropped
}

func TestPiecesOfADroppedGenerationStayUntilTheOtherHistoryIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct{ restored, writtenByTheOther bool }{
		"written by the history that a restore left":       {true, true},
		"written by a catalog that was restored elsewhere": {false, true},
		"written before the histories parted":              {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, dropped := afterADroppedGeneration(t)
			must(w, storage.LeaveGap{Era: 1, Lossy: c.restored})
			must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To})
			own, attempt := w.stored(), dropped.Ref.Gen
			if c.writtenByTheOther {
				attempt = storage.LastGap(w.view).From
			}
			w.lostShards(dropped.Ref.Gen, attempt)
			w.sweepAsLeader()
			w.holds(own + 30)
			w.giveUp()
			w.sweepAsLeader()
			w.holds(own)
		})
	}
}

func TestADroppedGenerationIsInheritedIfTheOtherHistoryHasWrittenToIt(t *testing.T) {
	w, g := afterADroppedGeneration(t)
	attempt := w.view.Meta().LastID + 1
	other := storage.Backup{ID: attempt + 1, LastID: attempt + 1, Time: w.now, EarlierIDs: w.view.Meta().EarlierIDs}
	w.loseCommands(other)
	found := w.lostShards(g.Ref.Gen, attempt)
	must(w, storage.InheritGenerations{Backup: other.ID, Generations: []storage.Generation{g}})
	w.expect(must(w, found) == 0, "a generation whose listed pieces were all deleted was inherited")

	for _, at := range found.Found {
		g.Shards = append(g.Shards, storage.Piece{Node: at.Node, Attempt: at.Attempt})
	}
	g.Copies, g.Placed = nil, true
	must(w, storage.InheritGenerations{Backup: other.ID, Generations: []storage.Generation{g}, Last: true})
	w.expect(must(w, found) == 30, "the other history's shards are not listed, so nothing repairs them")
}

func TestAnUploadThatAPowerCutInterruptedLeavesNothingStaged(t *testing.T) {
	w := script(t)
	gen := w.openUpload('a', 100).Gen
	w.stage(gen, gen, 1, 2, 3)
	must(w, storage.LeaveGap{Era: 1})
	must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To})
	w.sweepAsLeader()
	w.expect(len(w.list(1)) == 0, "the staged copy stays")
}

func (w *world) giveUp() { must(w, storage.GiveUpLostCommands{Through: w.view.Meta().LastID}) }

func TestBackupsOfLostCommandsStandInForNoneOfTheCatalogsOwn(t *testing.T) {
	for _, c := range []struct {
		wait    time.Duration
		givenUp bool
	}{{0, false}, {keepFor, false}, {0, true}, {keepFor, true}} {
		w := script(t)
		w.backUp()
		w.backUp()
		own := w.newestBackup()
		var lost []storage.Backup
		for i := range uint64(3) {
			id := w.view.Meta().LastID + 1 + i
			lost = append(lost, storage.Backup{ID: id, LastID: id, Time: w.now, EarlierIDs: own.EarlierIDs})
		}
		w.loseCommands(append(lost, storage.ReadBackups(w.view).Kept...)...)
		if c.givenUp {
			w.giveUp()
		}
		w.now = w.now.Add(c.wait)
		w.beginBackup() // which fails
		newest, _ := storage.ReadBackups(w.view).Newest()
		w.expect(!storage.MayPruneBackup(w.view, own.ID) && newest == own, "%+v: the backups are %+v", c, storage.ReadBackups(w.view))
		w.now = w.now.Add(keepFor)
		w.backUp()
		w.expect(storage.MayPruneBackup(w.view, own.ID), "%+v: it stays after another has succeeded", c)
	}
}
