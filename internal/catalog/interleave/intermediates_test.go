package interleave

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// through makes a member lean on some bundles by the patches that they have now, whether or not they have any.
func (w *world) through(m storage.Member, intermediates string) storage.Member {
	for _, letter := range intermediates {
		i := storage.Intermediate{Hash: hashOf(letter), Chunks: chunksInBundle}
		if g := w.generation(letter); g.Patch != nil {
			i.Site = g.Patch.Site()
		}
		m.Intermediates = append(m.Intermediates, i)
	}
	return m
}

// carriersAt is the model's own list of what the patch at a site was coded from.
func (w *world) carriersAt(site storage.Site) []storage.Carrier {
	for _, carriers := range w.codedFrom {
		if carriers[0].Hash == site.Pack && carriers[0].Chunks.Has(int(site.Place.First)) {
			w.expect(w.view.Has(catalog.PatchesFormChains) || !slices.ContainsFunc(carriers[1:], func(c storage.Carrier) bool { return c.Hash[0] == 'P' }), "a patch is three deep")
			return carriers
		}
	}
	w.expect(false, "no patch was ever at %+v", site)
	return nil
}

// withSecondLevel goes on from withPatch to save file "c" as a patch against "b". It returns the packs of both.
func withSecondLevel(t *testing.T) (w *world, ofB, ofC bundle.Ref) {
	w, ofB = withPatch(t)
	ofC = w.patch(w.through(w.pushed('c', ""), "b"))
	w.mend(ofC.Gen)
	w.save(0, "c")
	return w, ofB, ofC
}

func (w *world) candidate(letter rune) storage.Candidate {
	found, _ := storage.GetIntermediates{Hashes: []xet.Hash{hashOf(letter)}}.Run(w.view)
	return found[0]
}

func TestADeepPatchIsJudgedByItsIntermediatesCarriersToo(t *testing.T) {
	for carrier := range 3 {
		w, ofB, ofC := withSecondLevel(t)
		weak := []xet.Hash{ofC.Hash, hashOf('a'), ofB.Hash}[carrier]
		w.refused(w.recordFile(w.repos[1], "c"), "")
		w.loseShards(weak, 1)
		w.refused(w.commit(1, "c"), storage.NotDurable)
		w.expect(slices.Equal(w.weakBundles("c"), []xet.Hash{weak}), "the weak bundles are %v", w.weakBundles("c"))
		w.mend(storage.CurrentGeneration(w.view, weak).Ref.Gen)
		w.refused(w.commit(1, "c"), "")
	}
}

func TestADeepPatchIsShownOnlyToThoseWhoMayReadItsIntermediatesCarriers(t *testing.T) {
	w, _ := withPatch(t)
	swap := w.stagePack(w.through(w.pushed('c', ""), "b"))
	swap.Repo = w.repos[1]
	_, err := w.recordPack(swap)
	w.refused(err, "")
	w.expect(!w.generation('c').Patch.VisibleTo(func(r catalog.RepoID) bool { return r == w.repos[1] }), "the fork's readers see its source's pack")
}

func TestTheMainBaseIsTheOneThatMostBytesLeanOn(t *testing.T) {
	w, _ := withPatch(t)
	w.upload('d')
	for letter, c := range map[rune]struct {
		chunksOfB int
		want      rune
	}{'e': {1, 'd'}, 'f': {3, 'a'}} {
		m := w.through(w.pushed(letter, "d:01"), "b")
		m.Intermediates[0].Chunks = c.chunksOfB
		w.patch(m)
		p := w.generation(letter).Patch
		w.expect(p.Carriers[p.MainBase()].Hash == hashOf(c.want), "the carriers are %+v", p.Carriers)
	}
}

func TestTheMainBaseOfAChainIsNoPackHoweverLongThatIs(t *testing.T) {
	w := withBase(t)
	w.patch(w.pushed('b', "a:0"))
	w.patch(w.through(w.pushed('c', ""), "b"))
	w.patch(w.through(w.pushed('d', ""), "c"))
	p, served := w.generation('d').Patch, storage.BaseOf(w.view, hashOf('a')).Served
	w.expect(p.Carriers[p.MainBase()].Hash == hashOf('a') && served == 3*servedLen, "the base has served %d bytes, and the carriers are %+v", served, p.Carriers)
}

func TestWhatOvertakesASwapOnAnIntermediate(t *testing.T) {
	const swapped, left = "swapped", ""
	makePlain := func(w *world) { w.refused(w.swap(w.rewrite(compaction.WayBack(w.generation('b').Ref), 30)), "") }
	ofB := func(w *world) xet.Hash { return w.generation('b').Patch.Pack().Hash }
	for name, c := range map[string]struct {
		overtake func(*world)
		want     catalog.Code
	}{
		"it expires":           {func(w *world) { w.expire("b"); w.dailyPass() }, swapped},
		"it is deleted":        {func(w *world) { w.purge(0, "b"); w.cleanUp() }, left},
		"it is made plain":     {makePlain, left},
		"it is coded again":    {func(w *world) { w.patch(w.member('b', "a")) }, left},
		"it becomes deep":      {func(w *world) { w.patch(w.pushed('d', "a")); w.patch(w.through(w.member('b', ""), "d")) }, left},
		"it is uploaded again": {func(w *world) { w.loseShards(ofB(w), 1); w.upload('b') }, left},
		"its base is closed":   {func(w *world) { w.purge(0, "a"); w.retire(w.plan()) }, left},
		"its patch is closed": {func(w *world) {
			w.patch(w.through(w.pushed('d', ""), "b"))
			w.purge(0, "b")
			w.retire(w.plan())
		}, left},
		"its pack lacks a shard": {func(w *world) { w.loseShards(ofB(w), 1) }, storage.NotDurable},
		"its base lacks a shard": {func(w *world) { w.loseShards(hashOf('a'), 1) }, storage.NotDurable},
	} {
		t.Run(name, func(t *testing.T) {
			w, _ := withPatch(t)
			swap := w.stagePack(w.through(w.pushed('c', ""), "b"))
			c.overtake(w)
			_, err := w.recordPack(swap)
			got := catalog.CodeOf(err)
			if w.isPatched('c') {
				got = swapped
			}
			w.expect(got == c.want, "the swap ended as %q", got)
			w.check()
		})
	}
}

func TestNoPatchLeansOnItself(t *testing.T) {
	w, _, _ := withSecondLevel(t)
	w.loseShards(hashOf('a'), 1) // so that a patch may replace any of them
	for _, m := range []storage.Member{w.through(w.pushed('b', ""), "b"), w.through(w.pushed('a', ""), "b"), w.through(w.pushed('a', ""), "c")} {
		out, err := w.recordPack(w.stagePack(m))
		w.expect(err == nil && out.Refs[0].Gen == 0, "bundle %q gave %+v, %v", m.Ref.Hash[:1], out, err)
	}
}

func TestAPatchIsThreeDeepOnlyOnceEveryNodeCanReadIt(t *testing.T) {
	w := newWorld(t, newCatalog(t), catalog.PatchesFormChains-1)
	defer w.batch.Close()
	w.upload('a')
	w.patch(w.pushed('b', "a"))
	w.patch(w.through(w.pushed('c', ""), "b"))
	out, err := w.recordPack(w.stagePack(w.through(w.pushed('d', ""), "c")))
	w.expect(err == nil && out.Refs[0].Gen == 0, "it gave %+v, %v", out, err)
	must(w, catalog.RaiseVersion{To: catalog.PatchesFormChains})
	w.patch(w.through(w.pushed('d', ""), "c"))
	w.expect(len(w.generation('d').Patch.Carriers) == 4, "the carriers are %+v", w.generation('d').Patch.Carriers)
}

func TestAPurgeOfAnyVersionOfAChainFreesItsPatch(t *testing.T) {
	for _, purged := range "bcd" {
		for _, isReplaced := range []bool{false, true} {
			w, ofB, ofC := withSecondLevel(t)
			packs := map[rune]bundle.Ref{'b': ofB, 'c': ofC}
			for _, letter := range "de" {
				packs[letter] = w.patch(w.through(w.pushed(letter, ""), string(letter-1)))
				w.mend(packs[letter].Gen)
				w.save(0, file(letter))
			}
			if isReplaced {
				w.refused(w.swap(w.rewrite(compaction.WayBack(w.generation(purged).Ref), 30)), "")
			}
			w.purge(0, file(purged))
			w.dailyPass()
			w.dailyPass()
			w.check()
			// Only the purged bundle's own row may be left, until cleanup deletes it.
			w.expect(!w.isPatched('e') && storage.BaseOf(w.view, packs[purged].Hash).Dependants <= 1, "the patch of %c is still leaned on", purged)
		}
	}
}

func TestOnlyAPatchThatIsToStayIsOfferedAsAnIntermediate(t *testing.T) {
	for name, spoil := range map[string]func(*world){
		"retired":        func(w *world) { w.expire("b"); w.dailyPass() },
		"partly retired": func(w *world) { w.save(0, "b:0"); w.expire("b"); w.dailyPass() },
		"stranded":       func(w *world) { w.purge(0, "a"); w.retire(w.plan()) },
		"out of reach": func(w *world) {
			var down []nodeID
			for _, p := range w.generation('a').Shards[:21] {
				down = append(down, p.Node)
			}
			w.findDown(down...)
		},
	} {
		w, _, _ := withSecondLevel(t)
		cost := float64(patchLen) / servedLen
		w.expect(w.candidate('b') == storage.Candidate{Site: w.generation('b').Patch.Site(), Bases: 1, Cost: cost, MeanCost: cost}, "it is %+v", w.candidate('b'))
		spoil(w)
		for _, letter := range "abd" {
			w.expect(w.candidate(letter) == storage.Candidate{}, "%s: bundle %c is offered", name, letter)
		}
		isSpoilt := name == "stranded" || name == "out of reach" // Bundle c needs no row of b.
		w.expect((w.candidate('c') == storage.Candidate{}) == isSpoilt, "%s: bundle c is %+v", name, w.candidate('c'))
	}
}

func TestADeepPatchOvertakesTheCompactionOfItsIntermediatesPack(t *testing.T) {
	w := withBase(t)
	pack := w.patch(w.pushed('b', "a"), w.pushed('d', "a"))
	w.save(0, "b")
	w.save(0, "d")
	swap := w.through(w.pushed('c', ""), "b")
	w.expire("b")
	w.passes(1)
	w.expect(storage.ChunksOf(w.view, pack.Hash).Retired.Chunks.Has(1), "the patch of b is not retired")
	w.patch(swap)
	w.save(0, "c")
	w.expect(!storage.ChunksOf(w.view, pack.Hash).Retired.Chunks.Has(1), "the patch of b is still retired")
	w.passes(2)
	w.expect(w.generation('b').Ref.Gen == 0 && w.isPatched('c'), "bundle c has not outlived its intermediate")
	w.check()
}

func TestPatchesLeaveAForsakenIntermediateAsTheyDoABase(t *testing.T) {
	for name, c := range map[string]struct {
		giveUp          func(*world)
		rebase, plainAt int
	}{
		"expired": {func(w *world) { w.expire("b") }, 9, 16},
		"purged":  {func(w *world) { w.purge(0, "b") }, 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			w, ofB, _ := withSecondLevel(t)
			w.patch(w.through(w.pushed('d', ""), "b"))
			w.save(0, "d")
			c.giveUp(w)
			for today := 1; today <= c.plainAt; today++ {
				w.now = w.now.Add(passEvery)
				plan := w.plan()
				w.expect((len(plan.Rebase) > 0) == (today >= c.rebase && today < c.plainAt) && w.isPatched('c'), "on day %d the plan is %+v", today, plan)
				w.dailyPass()
				if today == c.rebase {
					w.expect(storage.IsStranded(w.view, hashOf('d')), "nothing would recode bundle d")
					w.patch(w.member('d', "a"))
				}
				w.check()
			}
			w.expect(!w.isPatched('c') && w.isPatched('d') && storage.BaseOf(w.view, ofB.Hash).Dependants <= 1, "the pack still carries a deep patch")
			w.passes(3)
			w.expect(storage.StandingOf(w.view, ofB.Hash) == storage.Gone, "the pack stays")
		})
	}
}

func TestAPurgeReachesThePatchThatAnIntermediateHadBefore(t *testing.T) {
	for name, replace := range map[string]func(*world){
		"made plain":  func(w *world) { w.refused(w.swap(w.rewrite(compaction.WayBack(w.generation('b').Ref), 30)), "") },
		"coded again": func(w *world) { w.patch(w.member('b', "a")) },
	} {
		w, ofB, _ := withSecondLevel(t)
		replace(w)
		w.purge(0, "b")
		w.dailyPass()
		w.dailyPass()
		w.expect(!w.isPatched('c') && storage.BaseOf(w.view, ofB.Hash).Dependants == 0, "%s: two passes have not freed its old patch", name)
	}
}

func TestUploadingALostIntermediateHasItsDependantsMadePlain(t *testing.T) {
	for lost := range 2 {
		w, ofB, _ := withSecondLevel(t)
		w.loseShards([]xet.Hash{ofB.Hash, hashOf('a')}[lost], 30)
		clear(w.saved[0]) // the model would demand that they can be read
		w.expect(len(w.plan().Due) == 0, "nothing can mend it yet, and the plan is %+v", w.plan())
		w.upload('b')
		due := w.plan().Due
		w.expect(len(due) == 1 && due[0].Ref == w.generation('c').Ref, "the compactions are %+v", due)
	}
}

func TestABackupKeepsThePackOfADeletedIntermediate(t *testing.T) {
	w, ofB, _ := withSecondLevel(t)
	w.expire("b")
	w.cleanUp()
	w.finishBackup(w.snapshot(w.beginBackup()))
	w.refused(w.swap(w.rewrite(compaction.WayBack(w.generation('c').Ref), 30)), "")
	w.cleanUp()
	w.expect(w.generation('b').Ref.Gen == 0 && storage.IsSuperseded(w.view, ofB.Gen), "the pack is not kept for the backup alone")
}

// Bundles b and c lean on a from one pack, and each of their chunks is a file. One file after another is given up. On some
// days meanwhile, d and e come to lean on b and c, and f and g make a chain of one of those. A deep patch has traces of all that its intermediate's has.
func TestAnIntermediatesChunksLeaveTheHostsWithinFourGracesAndFourPasses(t *testing.T) {
	t.Parallel()
	db, longest, deep := newCatalog(t), time.Duration(0), 0
	for seed := range uint64(*orders * 3 / 5) {
		w, rng := newWorld(t, db, catalog.Latest), rand.New(rand.NewPCG(seed, 1))
		w.upload('a')
		pack := w.patch(w.pushed('b', "a:01"), w.pushed('c', "a:12"))
		tracesOf := map[rune][]file{'b': {"b", "a:01"}, 'c': {"c", "a:12"}}
		l := leaving{world: w, patches: []tracedPatch{{pack.Hash, 1, tracesOf['b']}, {pack.Hash, 3, tracesOf['c']}}}
		l.saveChunksOf("abc")
		days := map[rune]int{'d': rng.IntN(3) * rng.IntN(15), 'e': rng.IntN(30)}
		on := map[rune]rune{'d': 'b', 'e': 'c', 'f': 'd' + rng.Int32N(2), 'g': 'f'}
		days['f'] = days[on['f']] + rng.IntN(3)*rng.IntN(4)
		days['g'] = days['f'] + rng.IntN(3)*rng.IntN(4)
		longest = max(longest, l.giveUp(rng, fmt.Sprint("seed ", seed), func(today int) {
			for _, letter := range "defg" {
				if on := on[letter]; today == days[letter] && w.candidate(on).Bases > 0 {
					pack := w.patch(w.through(w.pushed(letter, ""), string(on)))
					tracesOf[letter] = append([]file{file(letter)}, tracesOf[on]...)
					l.patches = append(l.patches, tracedPatch{pack.Hash, 1, tracesOf[letter]})
					w.save(0, file(letter))
					deep++
				}
			}
		}))
		w.batch.Close()
	}
	t.Logf("with %d deep patches, the longest stay was %.1f days", deep, float64(longest)/float64(passEvery))
	if deep == 0 {
		t.Error("no deep patch was made")
	}
}
