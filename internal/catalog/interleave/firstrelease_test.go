package interleave

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

func (w *world) raise() {
	must(w, catalog.RaiseVersion{To: catalog.V2})
	w.version = catalog.V2
}

// sweepAsLeader closes the attempts and deletes the strays that the leader would.
func (w *world) sweepAsLeader() {
	for _, a := range slices.Collect(storage.Attempts(w.view)) {
		must(w, storage.CloseAttempts{IDs: []uint64{a.ID}})
	}
	for _, node := range w.nodes() {
		w.erase(w.strays(slices.DeleteFunc(w.list(node), func(at location) bool { return storage.MustStay(w.view, at) })))
	}
}

func TestGapLeftAtV1IsRecordedWhenTheVersionRises(t *testing.T) {
	for _, openBefore := range []bool{false, true} {
		w := scriptAt(t, catalog.V1)
		gen := w.upload('a').Gen
		w.save(0, "a")
		givenUp := w.open(gen)
		w.place(givenUp, 0, 1)
		must(w, storage.CloseAttempts{IDs: []uint64{givenUp.Attempt}})
		attempt := w.view.Meta().LastID + 1
		if openBefore {
			w.open(gen)
		}
		gap := storage.LeaveGap{Era: 1}
		for range 2 { // the first leader dies between its two commands
			must(w, gap.Commands(w.view)[0].(storage.OpenUpload))
		}
		must(w, gap.Commands(w.view)[1].(storage.SkipIDs))
		w.expect(gap.Commands(w.view) == nil && storage.LeaveGap{Era: 2}.Commands(w.view) != nil, "each era should leave one gap")
		found := w.lostShards(gen, attempt)

		w.raise()
		w.sweepAsLeader()
		w.holds(33) // the shard that was condemned before the gap is gone
		w.expect(must(w, found) == 30, "a shard was left out")
		w.has('a', 3, 30)
		last := w.upload('b').Gen
		w.expect(storage.IssuedID(w.view, 1) == last, "the gaps overlap")
	}
}

func TestGenerationReplacedAtV1StaysUntilItsBackupExpires(t *testing.T) {
	w := scriptAt(t, catalog.V1)
	w.mend(w.upload('a').Gen)
	w.save(0, "a")
	must(w, storage.FinishBackup{Backup: w.beginBackup(), KeepFor: keepFor})
	must(w, storage.NodesDoubted{IDs: w.nodes()[stagers:]})
	ref := w.openUpload('a', 100)
	_, err := w.recordUpload(ref, w.stage(ref.Gen, ref.Gen, 1, 2, 3))
	w.refused(err, "")

	w.raise()
	w.sweepAsLeader()
	w.holds(33)
	w.backUp()
	w.sweepAsLeader()
	w.holds(33)
	w.now = w.now.Add(keepFor)
	w.backUp()
	w.sweepAsLeader()
	w.holds(3)
}
