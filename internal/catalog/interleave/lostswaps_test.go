package interleave

import (
	"fmt"
	"math/rand/v2"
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

// beforeALostSwap makes a lostSwap. Unless knowsOfThePack, the command that opened the pack's upload is lost too.
func beforeALostSwap(t *testing.T, knowsOfThePack bool) lostSwap {
	l := lostSwap{world: withBase(t)}
	for _, letter := range "bc" {
		l.upload(letter)
		l.save(0, file(letter))
		delete(l.saved[0], file(letter)) // until it can be read again
		for at := range new(l.generation(letter)).Pieces() {
			l.copies = append(l.copies, at)
		}
	}
	record := l.stagePack(l.member('b', "a"), l.member('c', "a"))
	if !knowsOfThePack {
		record.Ref.Gen = l.view.Meta().LastID + 1
	}
	l.swaps, l.shards = record.StagedSwaps(l.view), l.lostShards(record.Ref.Gen, l.view.Meta().LastID+2)
	for stager := range nodeID(3) {
		l.erase(l.list(1 + stager))
	}
	must(l.world, storage.LeaveGap{Era: 1})
	must(l.world, storage.AdoptBackups{Gap: storage.LastGap(l.view).To})
	must(l.world, storage.RecordListing{Absent: l.copies})
	return l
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
				l.adopt, l.backUp, l.collect, l.sweepAsLeader,
			}
			for range rng.IntN(20) {
				steps[rng.IntN(len(steps))]()
				l.expect(l.isPatched('b') && l.isPatched('c') || storage.NeedsSwapsOf(l.view, l.swaps[0].Pack.Gen), "the note may be pruned")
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
			l.expect(!storage.NeedsSwapsOf(l.view, l.swaps[0].Pack.Gen), "the note stays for ever")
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

func TestCommittedBytesStayPlainBesideAPatchWhoseBaseIsNewerThanTheirCommit(t *testing.T) {
	for _, version := range []catalog.Version{catalog.V6, catalog.V7} {
		for _, order := range []string{"ab", "ba"} {
			w := scriptAt(t, version)
			for _, letter := range order {
				w.upload(letter)
				w.save(0, file(letter))
			}
			plain := w.generation('b').Ref.Gen
			w.patch(w.member('b', "a"))
			_, stays := storage.GenerationByID(w.view, plain)
			w.expect(stays == (order == "ba" && version == catalog.V7), "at version %d, in the order %s, whether the plain bytes stay is %v", version, order, stays)
		}
	}
}
