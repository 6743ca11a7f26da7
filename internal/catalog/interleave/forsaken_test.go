package interleave

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// passEvery stands for a day.
const passEvery = grace/7 - time.Second // so a grace just misses the seventh pass

// expire gives a file up as retention does.
func (w *world) expire(f file) {
	rule := policies.Rule{Last: 1}
	must(w, policies.SetRule{User: w.user, Repo: w.repos[0], Rule: &rule})
	must(w, purging.Expire{Repo: w.repos[0], Rule: rule, Checked: w.view.Meta().LastCommand, SHA256s: []catalog.SHA256{f.sum()}})
	delete(w.saved[0], f)
}

func (w *world) mayCarry(letter rune) bool {
	return storage.BundleByHash(w.view, hashOf(letter)).MayCarry(bundle.Chunks(0, chunksInBundle))
}

func TestRetentionStartsNoNewBaseForHalfAGraceAndRewritesNothing(t *testing.T) {
	w := withBase(t)
	last, pushes := file("a"), 0
	for letter := 'b'; w.mayCarry('a'); letter++ {
		w.patch(w.pushed(letter, "a"))
		w.save(0, file(letter))
		w.expire(last)
		last, pushes = file(letter), pushes+1
		w.now = w.now.Add(grace / 20)
		w.dailyPass()
		w.expect(pushes <= 11, "each patch gives the base more time")
	}
	w.expect(pushes == 11, "the base was closed after %d pushes", pushes)
	w.expire(last)
	for range 3 * 8 {
		w.now = w.now.Add(passEvery)
		w.erase(w.pass(func() {}))
		plan := w.plan()
		w.expect(len(plan.Due)+len(plan.Rebase) == 0, "the plan is %+v", plan)
		w.dailyPass()
	}
	w.holds(0)
}

func TestARunLearnsOnePassAheadThatItsBaseWillBeClosed(t *testing.T) {
	w := withBase(t)
	w.patch(w.pushed('b', "a"))
	w.save(0, "b")
	w.expire("a")
	warnings := 0
	for pass := 0; pass < 7 && w.mayCarry('a'); pass++ {
		if storage.BaseOf(w.view, hashOf('a')).Forsaken.IsClosing(bundle.Chunks(0, chunksInBundle)) {
			warnings++
		}
		w.now = w.now.Add(passEvery)
		w.dailyPass()
	}
	w.expect(warnings == 1 && !w.mayCarry('a'), "the base was closing for %d passes", warnings)
}

func TestTheDependantsOfAForsakenBaseAreRecodedOrElseMadePlain(t *testing.T) {
	for name, c := range map[string]struct {
		giveUp          func(*world)
		rebase, plainAt int // the days of the first passes that ask for each
	}{
		"expired": {func(w *world) { w.expire("a") }, 9, 16},
		"purged":  {func(w *world) { w.purge(0, "a") }, 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := withPatch(t)
			w.patch(w.pushed('c', "a"))
			w.save(0, "c")
			w.upload('d')
			w.save(0, "d")
			c.giveUp(w)
			for today := 1; today <= c.plainAt; today++ {
				w.now = w.now.Add(passEvery)
				plan := w.plan()
				w.expect((len(plan.Rebase) > 0) == (today >= c.rebase && today < c.plainAt) && w.isPatched('b'), "on day %d the plan is %+v", today, plan)
				w.dailyPass()
				if today == c.rebase {
					w.patch(w.member('c', "d"))
				}
			}
			w.expect(!w.isPatched('b') && w.isPatched('c') && !storage.IsReferenced(w.view, hashOf('a')), "the base still carries a patch")
		})
	}
}

// passesThatRewriteNothing runs daily passes for longer than a purged base may stay. All their compactions fail.
func (w *world) passesThatRewriteNothing() {
	for range 4*7 + 4 {
		w.now = w.now.Add(passEvery)
		w.erase(w.pass(func() {}))
		w.retire(w.plan())
	}
}

func TestAPatchKeepsItsCarriersHoweverLostItsPackLooks(t *testing.T) {
	for name, hide := range map[string]func(*world, location){
		"absent":  func(w *world, at location) { must(w, storage.RecordListing{Absent: []location{at}}) },
		"damaged": func(w *world, at location) { must(w, storage.MarkPieces{Missing: []location{at}}) },
		"wrong":   func(w *world, at location) { must(w, storage.JudgeShards{Wrong: []location{at}}) },
		"lost":    func(w *world, at location) { must(w, storage.NodesLost{IDs: []nodeID{at.Node}}) },
		"removed": func(w *world, at location) { must(w, storage.RemoveNode{Name: storage.NodeByID(w.view, at.Node).Name}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, pack := withPatch(t)
			patch, carriers := w.generation('b').Ref, storage.Carriers(w.view, hashOf('b'))
			for at := range new(storage.CurrentGeneration(w.view, pack.Hash)).Pieces() {
				hide(w, at)
			}
			w.purge(0, "a")
			w.passesThatRewriteNothing()
			w.expect(storage.StandingOf(w.view, hashOf('b')) == storage.Lost, "the bundle is not shown as lost")
			w.expect(w.generation('b').Ref == patch, "the patch was given up")
			for _, g := range carriers {
				w.expect(storage.CurrentGeneration(w.view, g.Ref.Hash).Ref == g.Ref, "carrier %s is gone", g.Ref.Hash)
			}
			w.holds(60)
		})
	}
}

func TestALostPatchLetsGoOfAPurgedBaseOnceItIsPurgedOrUploadedAgain(t *testing.T) {
	for name, settle := range map[string]func(*world){
		"purged":   func(w *world) { w.purge(0, "b") },
		"uploaded": func(w *world) { w.upload('b') },
	} {
		t.Run(name, func(t *testing.T) {
			w, pack := withPatch(t)
			w.loseShards(pack.Hash, 21)
			w.purge(0, "a")
			w.passesThatRewriteNothing()
			settle(w)
			w.passesThatRewriteNothing()
			w.expect(w.generation('a').Ref.Gen == 0 && !w.isPatched('b'), "the base is %+v", w.generation('a').Ref)
			w.check()
		})
	}
}

func TestAnOldLogStillGivesUpTheSamePatches(t *testing.T) {
	for _, missing := range []int{20, 21} {
		w, pack := withPatch(t)
		w.loseShards(pack.Hash, missing)
		delete(w.saved[0], "b")
		must(w, storage.GiveUpPatches{Gens: []uint64{w.generation('b').Ref.Gen}})
		w.expect(w.isPatched('b') == (missing == 20), "with %d shards missing, the bundle is %+v", missing, w.generation('b'))
	}
}

func TestPurgingAWholeRunRewritesNothing(t *testing.T) {
	w, _ := withPatch(t)
	w.purge(0, "a")
	w.purge(0, "b")
	for range 3 * 8 {
		w.now = w.now.Add(passEvery)
		w.dailyPass()
		w.expect(w.stored() <= 60, "a purged bundle was made plain")
	}
	w.holds(0)
}

func TestUndoOnEitherSideOfASwap(t *testing.T) {
	forEachMistake(t, func(t *testing.T, mistake func(*world)) {
		for _, swapFirst := range []bool{false, true} {
			swap := func(w *world) { w.patch(w.member('b', "a")) }
			w, undo := afterMistake(t, func(w *world) {
				if swapFirst {
					swap(w)
				}
				mistake(w)
			})
			if !swapFirst {
				swap(w)
			}
			for range 6 {
				w.now = w.now.Add(passEvery)
				w.dailyPass()
			}
			w.expect(!w.mayCarry('a'), "the base is still open")
			w.refused(w.undo(undo), "")
			w.passes(4)
			w.expect(w.isPatched('b') && w.mayCarry('a') && w.plan().DeadBytes == 0, "the undo left %+v", storage.BundleByHash(w.view, hashOf('a')))
		}
	})
}

func TestAnUndoDoesNotKeepTheOtherPatchesOfAPack(t *testing.T) {
	w := withBase(t)
	pack := w.patch(w.pushed('b', "a"), w.pushed('c', "a"))
	for _, f := range []file{"b:01", "b:23", "c"} {
		w.save(0, f)
	}
	w.purge(0, "b:23")
	w.dailyPass()
	must(w, w.undoNewest())
	w.purge(0, "c")
	for range 4 * 8 {
		w.now = w.now.Add(passEvery)
		w.dailyPass()
	}
	dropped := storage.ChunksOf(w.view, pack.Hash).Dropped
	w.expect(w.isPatched('b') && slices.Equal(dropped, bundle.Chunks(3, 5)), "the pack has dropped %08b", dropped)
}

// Three bundles lean on one base from one pack, and each chunk of all four is a file. One file after another is given up.
func TestAChunkAndItsPatchesLeaveTheHostsWithinFourGracesAndFourPasses(t *testing.T) {
	t.Parallel()
	db, longest := newCatalog(t), time.Duration(0)
	for seed := range uint64(*orders * 3 / 5) {
		w, rng := newWorld(t, db, catalog.Latest), rand.New(rand.NewPCG(seed, 0))
		w.upload('a')
		pack := w.patch(w.pushed('b', "a:01"), w.pushed('c', "a:12"), w.pushed('d', "a:2")).Hash
		l := leaving{world: w, patches: []tracedPatch{{pack, 1, []file{"b", "a:01"}}, {pack, 3, []file{"c", "a:12"}}, {pack, 5, []file{"d", "a:2"}}}}
		l.saveChunksOf("abcd")
		longest = max(longest, l.giveUp(rng, fmt.Sprint("seed ", seed), func(int) {}))
		w.batch.Close()
	}
	t.Logf("the longest stay was %.1f days", float64(longest)/float64(passEvery))
}

// leaving times how long chunks stay once they have been given up. A chunk has left only once its generations have, and the
// patches that were coded from it or against it.
type leaving struct {
	*world
	patches []tracedPatch
	left    []file
}

// tracedPatch is a chunk of a pack, and the chunks of which it has traces.
type tracedPatch struct {
	pack   xet.Hash
	chunk  int
	traces []file
}

func (l *leaving) saveChunksOf(letters string) {
	for _, letter := range letters {
		for chunk := range chunksInBundle {
			l.left = append(l.left, file(fmt.Sprintf("%c:%d", letter, chunk)))
			l.save(0, l.left[len(l.left)-1])
		}
	}
}

func (l *leaving) hasTrace(f file) bool {
	chunk := f.chunks()[0]
	isOfIt := func(trace file) bool { return trace[0] == f[0] && slices.Contains(trace.chunks(), chunk) }
	for g := range storage.Generations(l.view, 0) {
		dropped := l.dropped[g.Ref.Gen]
		if g.Ref.Hash == hashOf(rune(f[0])) && !dropped.Has(int(chunk)) || slices.ContainsFunc(l.patches, func(p tracedPatch) bool {
			return g.Ref.Hash == p.pack && !dropped.Has(p.chunk) && slices.ContainsFunc(p.traces, isOfIt)
		}) {
			return true
		}
	}
	return false
}

// giveUp gives up some of the files, on random days, and runs a pass each day until they have left. It returns the longest stay.
func (l *leaving) giveUp(rng *rand.Rand, name string, eachDay func(today int)) (longest time.Duration) {
	const promised = 4*grace + 4*passEvery
	left := l.left
	rng.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	left, rarity := left[rng.IntN(len(left)):], 1+rng.IntN(15)
	for today, gone := 0, make(map[file]time.Time); len(left)+len(gone) > 0; today++ {
		if len(left) > 0 && rng.IntN(rarity) == 0 {
			if rng.IntN(2) == 0 {
				l.expire(left[0])
			} else {
				l.purge(0, left[0])
			}
			gone[left[0]], left = l.now, left[1:]
		}
		eachDay(today)
		l.now = l.now.Add(passEvery)
		l.dailyPass()
		for f, since := range gone {
			took := l.now.Sub(since)
			l.expect(took <= promised, "%s: file %s stayed for %.1f days", name, f, float64(took)/float64(passEvery))
			longest = max(longest, took)
			if !l.hasTrace(f) {
				delete(gone, f)
			}
		}
	}
	l.check()
	return longest
}
