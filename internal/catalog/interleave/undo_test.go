package interleave

import (
	"maps"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/catalog/storage"
)

// mistakes are the ways to give up file "ab", which an old commit of repository 0 has.
var mistakes = map[string]func(*world){
	"delete": func(w *world) { must(w, lifecycle.DeleteRepo{User: w.user, Repo: w.repos[0]}) },
	"squash": func(w *world) {
		must(w, branching.Squash{User: w.user, Repo: w.repos[0], Branch: "main", Summary: "squash"})
	},
	"overwrite": func(w *world) {
		must(w, branching.SetBranch{User: w.user, Repo: w.repos[0], Name: "main", Empty: true, Overwrite: true})
	},
	"purge": func(w *world) {
		must(w, purging.Purge{User: w.user, Repo: w.repos[0], SHA256s: []catalog.SHA256{file("ab").sum()}})
	},
}

// afterMistake places the file, makes the mistake, and returns the command that undoes it.
func afterMistake(t *testing.T, mistake func(*world)) (*world, undoing.Undo) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	w.mend(w.upload('b').Gen)
	w.save(0, "ab")
	must(w, committing.MakeCommit{User: w.user, Repo: w.repos[0], Summary: "remove", Changes: []trees.Change{{Path: "ab"}}})
	delete(w.saved[0], "ab")
	mistake(w)
	return w, w.undoNewest()
}

func (w *world) undoNewest() undoing.Undo {
	list, _ := trash.ListUndoable{User: w.user}.Run(w.view)
	return undoing.Undo{User: w.user, Repo: list.Changes[0].RepoID, ID: list.Changes[0].ID}
}

// undo holds the catalog to every byte if the undo succeeds.
func (w *world) undo(cmd undoing.Undo) error {
	out, err := do(w, cmd)
	if err == nil {
		w.expect(out.Done, "a small undo took more than one step")
		w.saved[0]["ab"] = true
	}
	return err
}

func forEachMistake(t *testing.T, test func(*testing.T, func(*world))) {
	for name, mistake := range mistakes {
		t.Run(name, func(t *testing.T) { test(t, mistake) })
	}
}

// The undo comes before each step of the two passes in turn, and orders to delete come last of all.
func TestUndoAtEveryStepOfCleanupGetsAllOrNothing(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		outcomes := map[catalog.Code]int{}
		for at, tried := 0, true; tried; at++ {
			w, undo := afterMistake(t, mistake)
			var err error
			step, late := 0, false
			tried = false
			between := func() {
				step++
				if step-1 == at {
					tried, err = true, w.undo(undo)
					w.expect(err == nil || late, "refused within the grace: %v", err)
					outcomes[catalog.CodeOf(err)]++
				}
			}
			between()
			orders := w.pass(between)
			w.now = w.now.Add(grace)
			between()
			late = true
			w.erase(append(orders, w.pass(between)...))
			w.check()
			if tried && err == nil {
				w.collect()
				w.collect()
				w.has('a', 0, 30)
				w.has('b', 0, 30)
			} else {
				w.holds(0) // in two passes, as if nothing could be undone
			}
		}
		if outcomes[""] < 3 || outcomes[catalog.NotFound] < 2 || len(outcomes) != 2 {
			t.Errorf("the outcomes were %v", outcomes)
		}
	})
}

func TestALeaderWhoseClockJumpsInAPassDeletesNothingThatCanBeUndone(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		w, undo := afterMistake(t, mistake)
		w.pass(func() {})
		w.erase(w.pass(func() { w.now = w.now.Add(100 * grace) }))
		// Nor does a step whose leader has been deposed, or has another grace.
		for _, bundles := range []bool{false, true} {
			w.erase(must(w, files.Sweep{Pass: 99, Bundles: bundles}).Condemned)
		}
		w.refused(w.undo(undo), "")
		w.has('a', 0, 30)
	})
}

func TestAMistakeStampedInTheFutureHoldsCleanupUpForOnlyOneGrace(t *testing.T) {
	w, _ := afterMistake(t, func(w *world) {
		w.now = w.now.Add(1000 * time.Hour)
		mistakes["delete"](w)
		w.now = w.now.Add(-1000 * time.Hour)
	})
	w.collect()
	w.collect()
	w.holds(0)
}

func TestASharedBundleWaitsForTheLaterMistake(t *testing.T) {
	w, first := afterMistake(t, func(w *world) {
		w.save(1, "a")
		mistakes["delete"](w)
	})
	w.pass(w.check)
	w.now = w.now.Add(grace / 2)
	must(w, lifecycle.DeleteRepo{User: w.user, Repo: w.repos[1]})
	second, saved := w.undoNewest(), maps.Clone(w.saved[1])
	clear(w.saved[1])
	w.pass(w.check)
	w.now = w.now.Add(grace / 2)
	w.erase(w.pass(w.check))
	w.holds(30)
	w.refused(w.undo(first), catalog.NotFound)
	must(w, second)
	w.saved[1] = saved
}

func TestWhatCanBeUndoneIsRepaired(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		w, undo := afterMistake(t, mistake)
		w.pass(w.check)
		for _, shard := range w.generation('a').Shards[:3] {
			w.restart(shard.Node, map[location]bool{})
			w.probe(shard.Node)
			w.inventory(shard.Node, func() {})
		}
		w.has('a', 0, storage.Shards-3)
		w.mend(w.generation('a').Ref.Gen)
		w.sweepStrays()
		w.refused(w.undo(undo), "")
		w.has('a', 0, storage.Shards)
	})
}

func TestCompactionSparesTheChunksOfWhatCanBeUndone(t *testing.T) {
	w := script(t)
	w.mend(w.upload('a').Gen)
	w.save(0, "a:01")
	w.save(0, "a:123")
	w.purge(0, "a:123")
	w.pass(w.check)
	w.retire(w.plan())
	undo := w.undoNewest()
	w.now = w.now.Add(10 * grace) // with no pass to close the window
	w.expect(len(w.plan().Due) == 0, "a compaction is due")
	must(w, undo)
	w.saved[0]["a:123"] = true
	w.collect()
	w.collect()
	w.expect(len(w.plan().Due) == 0, "a compaction is due")
}

func TestUndoingRetention(t *testing.T) {
	r := newRun(t)
	must(r.world, r.plan())
	r.pass(func() {})
	must(r.world, r.undoNewest())
	r.leaves("abcp")
}

func TestARestoredCatalogUndoesOnlyWhatTheLostOneCannotHaveDeleted(t *testing.T) {
	for age, want := range map[time.Duration]catalog.Code{grace / 2: "", grace: catalog.NotFound} {
		w, undo := afterMistake(t, mistakes["delete"])
		backup := storage.Backup{ID: must(w, storage.BeginBackup{KeepFor: grace}).Latest}
		w.now = w.now.Add(age)
		must(w, storage.MarkRestored{Backup: backup, Floor: w.view.Meta().LastCommand + 1000})
		for _, node := range w.nodes() {
			w.inventory(node, func() {})
		}
		listed, _ := trash.ListUndoable{User: w.user, Now: w.now}.Run(w.view)
		w.expect(len(listed.Changes) > 0 == (want == ""), "after %v, the list has %+v", age, listed)
		w.refused(w.undo(undo), want)
	}
}

func TestARestoredCatalogWithALongerGraceUndoesOnlyWhatIsStillThere(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		for deleted, want := range map[bool]catalog.Code{false: "", true: files.FileMissing} {
			w, undo := afterMistake(t, mistake)
			w.pass(w.check)
			backup := storage.Backup{ID: must(w, storage.BeginBackup{KeepFor: grace}).Latest}
			w.now = w.now.Add(2 * grace)
			must(w, storage.MarkRestored{Backup: backup, Floor: w.view.Meta().LastCommand + 1000})
			must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To})
			must(w, storage.BeginBackup{KeepFor: 100 * grace})
			for _, node := range w.nodes() {
				if deleted { // This is what the lost catalog's cleanup did.
					w.restart(node, map[location]bool{})
					w.probe(node)
				}
				w.inventory(node, func() {})
			}
			w.expect(len(undo.RestsOn(w.view)) == 2, "the leader would not look for the file's two bundles")
			w.refused(w.undo(undo), want)
		}
	})
}

func TestAFileThatHasLostItsHostsStopsNoUndoAfterAPowerCut(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		for _, lost := range []int{21, 30} {
			w, undo := afterMistake(t, mistake)
			w.pass(w.check)
			w.loseShards(hashOf('a'), lost)
			must(w, storage.LeaveGap{Era: 1})
			_, err := do(w, undo)
			w.refused(err, files.FileMissing) // the shards that are listed may be gone
			must(w, storage.NodesSearched{Gap: storage.SearchRound(w.view), IDs: w.nodes()})
			_, err = do(w, undo)
			w.refused(err, map[int]catalog.Code{30: files.FileMissing}[lost])
		}
	})
}
