package interleave

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// checkChunks requires that no recorded file, and no saved one, has a chunk that was left out of its bundle.
func (w *world) checkChunks() {
	for recipe := range files.Recorded(w.view) {
		for _, t := range recipe.Terms {
			gen := storage.CurrentGeneration(w.view, recipe.Bundles[t.Bundle]).Ref.Gen
			w.expect(!w.dropped[gen].Has(int(t.Start)), "a recorded file has chunk %d, which generation %d lacks", t.Start, gen)
		}
	}
}

func (w *world) plan() compaction.Plan {
	plan, err := compaction.MakePlan(w.t.Context(), w.view, w.now, grace)
	w.expect(err == nil, "%v", err)
	return plan
}

func (w *world) retire(plan compaction.Plan) {
	must(w, storage.RetireChunks{Bundles: plan.Retire})
	if len(plan.Forsaken) > 0 {
		must(w, storage.MarkForsaken{Bases: plan.Forsaken})
	}
}

// rewrite does a stager's work up to the swap, with up to limit shards.
func (w *world) rewrite(d compaction.Due, limit int) storage.RecordCompaction {
	swap := storage.RecordCompaction{Compaction: d.Compaction, Ref: d.Ref, Dropped: slices.Clone(w.dropped[d.Gen])}
	swap.Ref.Gen, swap.Ref.BodyLen = must(w, storage.OpenUpload{Hash: d.Hash}).Gen, d.Ref.BodyLen/2
	for from, to := range d.Drop.Runs() {
		swap.Dropped.Add(from, to)
	}
	w.dropped[swap.Ref.Gen] = swap.Dropped
	swap.Receipts = w.place(storage.Opened{Attempt: swap.Ref.Gen, Generation: storage.Generation{Ref: swap.Ref}}, 0, limit)
	return swap
}

func (w *world) swap(c storage.RecordCompaction) error {
	_, err := do(w, c)
	w.check()
	return err
}

func (w *world) purge(i int, f file) {
	must(w, purging.Purge{User: w.user, Repo: w.repos[i], SHA256s: []catalog.SHA256{f.sum()}})
	delete(w.saved[i], f)
}

// retired returns a world in which file "a:01" is saved, and a pass has retired chunks 2 and 3, which a purged file had.
func retired(t *testing.T) *world { return retiredAt(t, catalog.Latest) }

func retiredAt(t *testing.T, version catalog.Version) *world {
	w := scriptAt(t, version)
	w.mend(w.upload('a').Gen)
	w.save(0, "a:01")
	w.save(0, "a:123")
	w.purge(0, "a:123")
	w.collect()
	w.retire(w.plan())
	return w
}

// due goes on to the next pass, and returns the compaction that it finds.
func due(t *testing.T) (*world, compaction.Due) {
	w := retired(t)
	w.collect()
	plan := w.plan()
	w.expect(len(plan.Due) == 1 && slices.Equal(plan.Due[0].Drop, bundle.Chunks(2, 4)) && plan.DeadBytes == 50, "the plan is %+v", plan)
	return w, plan.Due[0]
}

func TestCompactionSwapsInASmallerGeneration(t *testing.T) {
	w, d := due(t)
	w.refused(w.swap(w.rewrite(d, 30)), "")
	w.has('a', 0, 30)
	w.sweepStrays()
	w.holds(60) // downloads get the grace
	w.collect()
	w.holds(30)
	plan := w.plan()
	w.expect(w.view.Meta().UniqueBytes == 50 && plan.DeadBytes == 0 && len(plan.Due)+len(plan.Retire) == 0, "the plan is %+v", plan)
}

func TestARecordedFileKeepsItsChunksThoughItIsNotWanted(t *testing.T) {
	for _, prepare := range []bool{false, true} {
		w := script(t)
		w.mend(w.upload('a').Gen)
		w.save(0, "a:0")
		w.refused(w.recordFile(w.repos[0], "a:12"), "")
		w.collect()
		w.retire(w.plan())
		if prepare {
			w.refused(w.prepare(0, "a:12"), "")
		}
		w.now = w.now.Add(10 * grace) // with no pass to delete the record
		d := w.plan().Due[0]
		w.expect(slices.Equal(d.Drop, bundle.Chunks(3, 4)), "chunks %08b are to go", d.Drop)
		w.refused(w.swap(w.rewrite(d, 30)), "")
		w.refused(w.commit(0, "a:12"), "")
		w.check()
	}
}

func TestWhatOvertakesACompaction(t *testing.T) {
	for name, overtake := range map[string]func(*world, compaction.Due){
		"a manifest names a retired chunk": func(w *world, _ compaction.Due) { w.refused(w.recordFile(w.repos[1], "a:3"), "") },
		"and a late command retires it again": func(w *world, d compaction.Due) {
			w.save(1, "a:3")
			must(w, storage.RetireChunks{Bundles: []storage.Unwanted{{Hash: d.Hash, Gen: d.Gen, Chunks: d.Drop}}})
		},
		"the whole bundle is uploaded": func(w *world, _ compaction.Due) { w.upload('a') },
		"another stager is first":      func(w *world, d compaction.Due) { w.refused(w.swap(w.rewrite(d, 30)), "") },
		"commands are lost":            func(w *world, _ compaction.Due) { must(w, storage.LeaveGap{Era: 1}) },
		"the bundle is deleted":        func(w *world, _ compaction.Due) { w.deleteRepo(0); w.collect(); w.collect() },
	} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", early), func(t *testing.T) {
				w, d := due(t)
				if early {
					overtake(w, d)
				}
				swap := w.rewrite(d, 30)
				if !early {
					overtake(w, d)
				}
				w.refused(w.swap(swap), storage.StaleCompaction)
			})
		}
	}
}

// A run that is still training records the bundle's live chunks again and again.
func TestFilesThatHaveOnlyLiveChunksDelayNoCompaction(t *testing.T) {
	w, d := due(t)
	swap := w.rewrite(d, 30)
	w.refused(w.recordFile(w.repos[1], "a:1"), "")
	w.refused(w.prepare(1, "a:1"), "")
	w.refused(w.swap(swap), "")
	w.refused(w.commit(1, "a:1"), "")
	w.check()
}

func TestADroppedChunkIsRefusedUntilTheBundleIsUploadedAgain(t *testing.T) {
	w, d := due(t)
	early := must(w, storage.OpenUpload{Hash: d.Hash})
	w.refused(w.swap(w.rewrite(d, 30)), "")
	w.refused(w.recordFile(w.repos[0], "a:12"), files.BundleMissing)

	w.expect(early.Stored, "the whole bundle was not found")
	_, err := w.recordUpload(bundle.Ref{Gen: early.Gen, Hash: d.Hash}, nil)
	w.refused(err, storage.NotDurable) // so the gateway stages it after all
	w.refused(w.recordFile(w.repos[0], "a:12"), files.BundleMissing)
	late := must(w, storage.OpenUpload{Hash: d.Hash})
	w.expect(!late.Stored && late.Weak == nil, "a compacted generation stands in for an upload: %+v", late)

	w.upload('a')
	w.has('a', 3, 0)
	w.save(0, "a:12")
	w.check()
}

func TestASwapNeedsThirtyProvenShardsAndTheRightChunks(t *testing.T) {
	w, d := due(t)
	w.refused(w.swap(w.rewrite(d, 29)), storage.NotDurable)

	swap := w.rewrite(d, 30)
	host := swap.Receipts[7].Node
	w.restart(host, w.disks[host].pieces)
	w.probe(host)
	w.refused(w.swap(swap), storage.NotDurable)

	swap = w.rewrite(d, 30)
	swap.Dropped = bundle.Chunks(1, 4)
	w.refused(w.swap(swap), catalog.Invalid)
}

func TestACompactionThatIsCutShortLeavesOnlyStrays(t *testing.T) {
	for _, shards := range []int{0, 12, 30} {
		w, d := due(t)
		swap := w.rewrite(d, shards)
		w.sweepStrays()
		w.holds(30 + shards)
		must(w, storage.CloseAttempts{IDs: []uint64{swap.Ref.Gen}})
		w.sweepStrays()
		w.holds(30)
		w.refused(w.swap(swap), storage.AttemptClosed) // the stager was only slow
		w.refused(w.swap(w.rewrite(w.plan().Due[0], 30)), "")
	}
}

func TestRepairsCrossACompaction(t *testing.T) {
	w, d := due(t)
	host := w.generation('a').Shards[0].Node
	w.restart(host, map[location]bool{})
	w.probe(host)
	w.inventory(host, w.check)
	repair := w.open(d.Gen)
	receipts := w.place(repair, 0, 30)
	w.refused(w.swap(w.rewrite(d, 30)), "")
	w.erase(w.record(repair, receipts))
	w.holds(60)

	must(w, storage.NodesLost{IDs: []nodeID{host}})
	w.mend(w.generation('a').Ref.Gen)
	w.has('a', 0, 30)
	w.refused(w.recordFile(w.repos[0], "a:2"), files.BundleMissing)
}

func TestTheOldGenerationStaysForTheBackupsThatNameIt(t *testing.T) {
	w, d := due(t)
	swap := w.rewrite(d, 30)
	w.backUp()
	w.refused(w.swap(swap), "")
	w.now = w.now.Add(10 * keepFor) // no clock frees it
	w.cleanUp()
	w.holds(60)
	w.backUp()
	w.cleanUp()
	w.holds(30)
}

func TestAPoorYieldWaitsButNotForEver(t *testing.T) {
	w := script(t)
	ref := w.openUpload('a', 1000)
	ref.TableLen = uint32(bundle.TableLen(10))
	_, err := w.recordUpload(ref, w.stage(ref.Gen, ref.Gen, 1, 2, 3))
	w.refused(err, "")
	w.save(0, "a:012345678")
	w.retire(w.plan())
	w.collect()
	w.expect(len(w.plan().Due) == 0, "a tenth is worth a rewrite")
	w.collect()
	w.expect(len(w.plan().Due) == 1, "the tenth is never freed")
}

// The worst case is a neighbour's compaction just before the purged file is forgotten, which starts its wait again.
func TestAPurgedChunkLeavesTheHostsWithinFourGracesAndFourPasses(t *testing.T) {
	t.Parallel()
	const chunks, day = 10, passEvery
	const promised = 4*grace + 4*day
	db, longest := newCatalog(t), time.Duration(0)
	for seed := range uint64(40) {
		w, rng := newWorld(t, db, catalog.Latest), rand.New(rand.NewPCG(seed, 0))
		ref := w.openUpload('a', 1<<20)
		ref.TableLen = uint32(bundle.TableLen(chunks))
		_, err := w.recordUpload(ref, w.stage(ref.Gen, ref.Gen, 1, 2, 3))
		w.refused(err, "")
		w.mend(ref.Gen)
		only := func(chunk int) file { return file(fmt.Sprint("a:", chunk)) }
		for chunk := range chunks {
			w.save(0, only(chunk))
		}
		for next, purged := 1, map[int]time.Time{}; next < chunks || len(purged) > 0; {
			if next < chunks && rng.IntN(9) == 0 {
				w.purge(0, only(next))
				purged[next], next = w.now, next+1
			}
			w.now = w.now.Add(day)
			w.dailyPass()
			for chunk, since := range purged {
				took := w.now.Sub(since)
				w.expect(took <= promised, "seed %d: chunk %d stayed for %.1f days", seed, chunk, float64(took)/float64(day))
				longest = max(longest, took)
				if !w.anyDiskHas(chunk) {
					delete(purged, chunk)
				}
			}
		}
		w.batch.Close()
	}
	t.Logf("the longest stay was %.1f days", float64(longest)/float64(day))
}

// dailyPass is the leader's cleanup pass, just after a backup that is kept for the grace.
func (w *world) dailyPass() {
	id := must(w, storage.BeginBackup{KeepFor: grace}).Latest
	must(w, storage.FinishBackup{Backup: storage.Backup{ID: id, Time: w.now}, KeepFor: grace})
	w.erase(w.pass(func() {}))
	plan := w.plan()
	w.retire(plan)
	for _, d := range plan.Due {
		w.refused(w.swap(w.rewrite(d, 30)), "")
	}
}

func (w *world) anyDiskHas(chunk int) bool {
	for _, d := range w.disks {
		for at := range d.pieces {
			if !w.dropped[at.Gen].Has(chunk) {
				return true
			}
		}
	}
	return false
}

func TestATermListInABundleKeepsEverythingUntilItIsDescribed(t *testing.T) {
	w := script(t)
	w.upload('a')
	w.upload('b')
	long := files.File{FileInfo: files.FileInfo{SHA256: file("ab").sum(), Size: 1},
		Recipe: files.Recipe{Bundles: []xet.Hash{hashOf('a'), hashOf('b')}, Terms: []files.Term{{Bundle: 1, End: 4}}, Indirect: true}}
	must(w, files.RecordFiles{Repo: w.repos[0], User: w.user, Files: []files.File{long}})
	w.refused(w.commit(0, "ab"), "")
	w.expect(len(w.plan().Retire) == 0, "chunks of an opaque file are retired")

	describe := files.DescribeFile{Repo: w.repos[0], SHA256: long.SHA256, Bundles: long.Bundles, Listed: files.ListedChunks(2, []files.Term{{End: 3}})}
	must(w, describe)
	w.expect(len(w.plan().Retire) == 0, "the description of another recipe was taken")
	describe.Terms = long.Terms
	must(w, describe)
	retire := w.plan().Retire
	w.expect(len(retire) == 1 && retire[0].Hash == hashOf('a') && slices.Equal(retire[0].Chunks, bundle.Chunks(3, 4)), "%+v is retired", retire)
}

// partlyUsedBundles starts from retired chunks, so that an order is long enough to reach the swap.
var partlyUsedBundles = scenario{
	files: []file{"a:0", "a:01", "a:2", "ab:1", "ab:3", "b:02", "b"},
	kinds: func(s *simulation) []func(pause func()) {
		return []func(pause func()){s.push, s.push, s.push, s.job, s.clean, s.compact, s.compact, s.compact, s.purgeAny, s.survey, s.fault, s.operate}
	},
	setUp: func(s *simulation) {
		s.mend(s.upload('a').Gen)
		s.mend(s.upload('b').Gen)
		s.save(0, "a:0")
		s.save(1, "ab:1")
		s.retire(s.plan())
		s.now = s.now.Add(grace)
	},
	reaches: []string{"committed", "swap ", "swap Overtaken", "swap NotDurable", "swap AttemptClosed", "compacted again", "whole again", "record BundleMissing"},
}

func TestRandomOrdersWithCompaction(t *testing.T) { partlyUsedBundles.randomOrders(t, catalog.Latest) }

// compact acts on one survey, however old that gets. Unlike the leader, it does not look again before it starts a job.
func (s *simulation) compact(pause func()) {
	plan := s.plan()
	pause()
	s.retire(plan)
	for _, d := range plan.Due {
		pause()
		swap := s.rewrite(d, pick(s, []int{30, 30, 30, 29}))
		pause()
		err := s.swap(swap)
		s.note("swap "+string(catalog.CodeOf(err)), true)
		s.note("made plain", err == nil && s.codedFrom[d.Gen] != nil)
		s.note("carrier compacted", err == nil && storage.BaseOf(s.view, d.Hash).Dependants > 0)
		s.note("compacted again", err == nil && len(s.dropped[d.Gen]) > 0)
	}
}

func (s *simulation) purgeAny(func()) { s.purge(s.rng.IntN(len(s.repos)), pick(s, s.files)) }

func TestWhatLostCommandsCompactedStaysWhileTheBundleIsLost(t *testing.T) {
	w := script(t)
	old := w.upload('a')
	w.mend(old.Gen)
	w.save(0, "a:01")
	compacted := old
	compacted.Gen = w.view.Meta().LastID + 1
	good := storage.Backup{ID: compacted.Gen + 1, LastID: compacted.Gen + 1, Time: w.now, EarlierIDs: w.view.Meta().EarlierIDs}
	must(w, storage.LeaveGap{Era: 1})
	must(w, storage.AdoptBackups{Gap: storage.LastGap(w.view).To, Found: []storage.Backup{good}})
	must(w, storage.InheritGenerations{Backup: good.ID, Generations: []storage.Generation{{Ref: compacted, Placed: true}}, Last: true})
	delete(w.saved[0], "a:01") // which cannot be read from here on
	var gone []location
	for at := range new(w.generation('a')).Pieces() {
		gone = append(gone, at)
	}
	must(w, storage.MarkPieces{Missing: gone})
	w.erase(gone)
	w.lostShards(compacted.Gen, compacted.Gen)

	outlive := func(shards int) {
		for range 3 {
			w.now = w.now.Add(keepFor)
			w.backUp()
			w.cleanUp()
		}
		w.holds(shards)
		w.expect(storage.ReadBackups(w.view).Condemned(good.ID) == (shards == 0), "the backups are %+v", storage.ReadBackups(w.view))
	}
	w.giveUp()
	outlive(30)
	w.purge(0, "a:01")
	outlive(0)
}
