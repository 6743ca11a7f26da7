package interleave

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// lostSwap is a catalog that has the commits of files "b" and "c", and has lost the command that made them patches against "a".
// Their staged copies are gone, and the hosts have the pack.
type lostSwap struct {
	*world
	swaps  []storage.Swap
	copies []location
	shards storage.AdoptPieces
}

// swapsAfter makes the swaps of a pack in a catalog of its own, whose earlier commands prepare has run, and returns their note.
func swapsAfter(prepare func() (*world, storage.RecordPack)) []storage.Swap {
	w, record := prepare()
	_, err := w.recordPack(record)
	w.refused(err, "")
	return storage.UnnotedSwaps(w.view, 64)[record.Ref.Gen]
}

// beforeALostSwap makes a lostSwap. Unless knowsOfThePack, the command that opened the pack's upload is lost too.
func beforeALostSwap(t *testing.T, knowsOfThePack bool) lostSwap {
	prepare := func() (*world, storage.RecordPack) {
		w := withBase(t)
		for _, letter := range "bc" {
			w.upload(letter)
			w.save(0, file(letter))
		}
		return w, w.stagePack(w.member('b', "a"), w.member('c', "a"))
	}
	w, record := prepare()
	l := lostSwap{world: w, swaps: swapsAfter(prepare)}
	if !knowsOfThePack {
		record.Ref.Gen = l.view.Meta().LastID + 1
		for i := range l.swaps {
			l.swaps[i].Packs[0].Ref = record.Ref
		}
	}
	l.shards = l.lostShards(record.Ref.Gen, l.view.Meta().LastID+2)
	l.loseCopiesOf("bc")
	return l
}

// loseCopiesOf empties the stagers, and starts the catalog from old disks.
func (l *lostSwap) loseCopiesOf(letters string) {
	for _, letter := range letters {
		delete(l.saved[0], file(letter)) // until it can be read again
		for at := range new(l.generation(letter)).Pieces() {
			l.copies = append(l.copies, at)
		}
	}
	for stager := range nodeID(3) {
		l.erase(l.list(1 + stager))
	}
	must(l.world, storage.LeaveGap{Era: 1})
	must(l.world, storage.AdoptBackups{Gap: storage.LastGap(l.view).To})
	must(l.world, storage.RecordListing{Absent: l.copies})
}

func (l lostSwap) redo(i int) {
	l.codedFrom[l.view.Meta().LastID+1] = l.swaps[i].Patch.Carriers
	must(l.world, storage.RedoSwap{Swap: l.swaps[i]})
}

func (l lostSwap) adopt() { must(l.world, l.shards) }

func (l lostSwap) redoAll() {
	for range 2 {
		l.redo(0)
		l.redo(1)
		l.adopt()
	}
	l.noteSwaps()
}

func TestALostSwapIsDoneAgainInEveryOrderOfTheLeadersWork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l, rng := beforeALostSwap(t, seed%2 == 0), rand.New(rand.NewPCG(seed, 0))
			steps := []func(){
				func() { l.redo(0) },
				func() { l.redo(1) },
				func() { l.now = l.now.Add(keepFor) },
				l.adopt, l.noteSwaps, l.backUp, l.collect, l.sweepAsLeader,
			}
			for range rng.IntN(20) {
				steps[rng.IntN(len(steps))]()
				l.expect(l.isPatched('b') && l.isPatched('c') || storage.NeedsSwapsOf(l.view, l.swaps[0].Packs[0].Ref.Gen), "the note may be pruned")
			}
			l.redoAll()
			for _, letter := range "bc" {
				b := storage.BundleByHash(l.view, hashOf(letter))
				l.expect(l.isPatched(letter) && b.Placed && b.Standing() == storage.Safe, "bundle %c is %+v", letter, b)
			}
			l.check()
			l.giveUp()
			l.deleteRepo(0)
			for range 5 * 7 {
				l.now = l.now.Add(passEvery)
				l.dailyPass()
			}
			l.holds(0)
			l.expect(!storage.NeedsSwapsOf(l.view, l.swaps[0].Packs[0].Ref.Gen), "the note stays for ever")
		})
	}
}

func TestALostSwapIsDoneAgainFromTenShardsAndThenDropsNothing(t *testing.T) {
	l := beforeALostSwap(t, false)
	all := l.shards.Found
	for _, shards := range []int{9, 10} {
		l.shards.Found = all[:shards]
		l.redoAll()
		l.expect(l.isPatched('b') == (shards == 10), "with %d shards of its pack, the bundle is %+v", shards, l.generation('b'))
		_, listed := storage.PieceAt(l.view, l.copies[0])
		l.expect(listed, "a copy that may come back was given up for a pack with %d shards", shards)
	}
}

func TestALostSwapIsDoneAgainOnABaseThatHasBeenClosedSince(t *testing.T) {
	l := beforeALostSwap(t, false)
	l.patch(l.pushed('d', "a"))
	l.save(0, "d")
	l.purge(0, "a")
	l.dailyPass()
	l.expect(!l.mayCarry('a'), "the base is open")
	l.redoAll()
	l.expect(l.isPatched('b'), "the bundle stays lost")
	l.check()
}

func TestASwapOfAnotherGenerationWithTheSameNumberIsNotDone(t *testing.T) {
	l := beforeALostSwap(t, false)
	l.swaps[0].KeySum[0]++
	l.redoAll()
	l.expect(!l.isPatched('b') && l.isPatched('c'), "the wrong bundles are patched")
}

// The catalog has both files plain, and the second's copies are gone. It has lost the first's swap too, and the second leans on that.
func TestALostSwapIsDoneAgainThroughAnIntermediateWhoseSwapIsLost(t *testing.T) {
	prepare := func() *world {
		w := withBase(t)
		w.mend(w.upload('b').Gen)
		w.save(0, "b")
		w.upload('c')
		w.save(0, "c")
		return w
	}
	l := lostSwap{world: prepare(), swaps: swapsAfter(func() (*world, storage.RecordPack) {
		w := prepare()
		w.patch(w.member('b', "a"))
		return w, w.stagePack(w.through(w.member('c', ""), "b"))
	})}
	var found []storage.AdoptPieces
	for _, pack := range l.swaps[0].Packs {
		found = append(found, l.lostShards(pack.Ref.Gen, pack.Ref.Gen+100))
	}
	l.loseCopiesOf("c")
	for _, l.shards = range found {
		l.redo(0)
		l.adopt()
	}
	l.redo(0)
	b := storage.BundleByHash(l.view, hashOf('c'))
	l.expect(len(b.Carriers) == 3 && b.Standing() == storage.Safe, "the bundle is %+v", b)
	l.check()
}

func TestStagedBytesThatFilesUseGoOnlyOnceTheirSwapCanBeDoneAgain(t *testing.T) {
	for _, c := range []struct {
		version               catalog.Version
		saved                 string // in this order
		afterSwap, afterNotes bool   // whether the plain bytes are still there
	}{
		{catalog.V6, "ab", false, false},
		{catalog.V6, "ba", false, false},
		{catalog.V7, "a", false, false},
		{catalog.V7, "ab", true, false},
		{catalog.V7, "ba", true, true}, // a catalog can have the file and lack its base
	} {
		w := scriptAt(t, c.version)
		for _, letter := range c.saved {
			w.upload(letter)
			w.save(0, file(letter))
		}
		plain := w.upload('b').Gen
		stays := func() bool { _, exists := storage.GenerationByID(w.view, plain); return exists }
		_, err := w.recordPack(w.stagePack(w.member('b', "a")))
		w.refused(err, "")
		w.expect(stays() == c.afterSwap, "after the swap of %+v", c)
		w.noteSwaps()
		w.expect(stays() == c.afterNotes && !storage.AwaitsNote(w.view, plain), "after the note of %+v", c)
	}
}

// noteSwaps does what the leader does once the hosts have the notes.
func (w *world) noteSwaps() {
	var free storage.FreeSwapped
	for _, swaps := range storage.UnnotedSwaps(w.view, 1000) {
		for _, s := range swaps {
			free.Gens = append(free.Gens, s.Replaces)
		}
	}
	slices.Sort(free.Gens)
	if len(free.Gens) > 0 {
		w.erase(w.condemn(must(w, free)))
	}
}
