package interleave

import (
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/compaction"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// withBase returns a world in which file "a" is saved and placed.
func withBase(t *testing.T) *world {
	w := script(t)
	w.mend(w.upload('a').Gen)
	w.save(0, "a")
	return w
}

// withPatch goes on to save file "b" as a patch against it, in a pack that is placed.
func withPatch(t *testing.T) (*world, bundle.Ref) {
	w := withBase(t)
	w.upload('b')
	pack := w.patch(w.member('b', "a"))
	w.mend(pack.Gen)
	w.save(0, "b")
	return w, pack
}

func (w *world) isPatched(letter rune) bool { return w.generation(letter).Patch != nil }

// loseShards takes some of a bundle's shards away, and lets the catalog know.
func (w *world) loseShards(hash xet.Hash, n int) {
	var gone []location
	for at := range new(storage.CurrentGeneration(w.view, hash)).Pieces() {
		gone = append(gone, at)
	}
	w.erase(gone[:n])
	must(w, storage.MarkPieces{Missing: gone[:n]})
}

// findDown has the leader find just these nodes down.
func (w *world) findDown(nodes ...nodeID) {
	w.down = nodes
	w.view = catalog.NewView(w.batch).Knowing(nodes)
}

func (w *world) weakBundles(f file) (hashes []xet.Hash) {
	weak, _ := files.WeakBundles{Repo: w.repos[1], SHA256s: []catalog.SHA256{f.sum()}}.Run(w.view)
	for _, b := range weak {
		hashes = append(hashes, b.Ref.Hash)
	}
	return hashes
}

func TestAPatchedBundleIsFoundWithItsCarriers(t *testing.T) {
	w, pack := withPatch(t)
	w.holds(60)
	located, err := files.GetFile{Repo: w.repos[0], SHA256: file("b").sum()}.Run(w.view)
	w.refused(err, "")
	ref := located.Refs[0]
	found, _ := storage.GetGenerations{Gens: []uint64{ref.Gen}}.Run(w.view)
	g := found[0]
	w.expect(g.Ref == ref && ref.BodyLen == servedLen && g.Patch.Place == storage.Place{First: 1, Index: 2, End: 3} &&
		slices.Equal(g.CarrierRefs, []bundle.Ref{pack, w.generation('a').Ref}), "the generation is %+v", g)
	gone, _ := storage.FilterGone{Gens: []uint64{ref.Gen}}.Run(w.view)
	w.expect(len(gone) == 0 && w.open(ref.Gen).Attempt == 0, "it counts as gone, or can be given pieces")
	w.expect(w.view.Meta().UniqueBytes == 100+patchLen, "the counters are %+v", w.view.Meta())

	for range 4 {
		w.now = w.now.Add(grace)
		w.dailyPass()
	}
	w.expect(w.generation('b').Ref == ref && storage.CurrentGeneration(w.view, pack.Hash).Ref == pack && w.plan().DeadBytes == 0, "cleanup did not leave it alone")
}

func TestWhatBecomesOfThePlainGeneration(t *testing.T) {
	for steps, stays := range map[string]bool{
		"upload":                        false,
		"upload commit":                 false,
		"begin finish upload commit":    false,
		"upload begin finish id commit": false,
		"upload begin":                  false,
		"upload commit begin finish":    true,
		"upload begin commit finish":    true,
		"upload commit purge begin":     true,
		"begin upload commit":           true,
		"upload gap":                    true,
		"upload place":                  true,
	} {
		t.Run(steps, func(t *testing.T) {
			w, plain, backup := withBase(t), bundle.Ref{}, storage.Backup{}
			for step := range strings.FieldsSeq(steps) {
				map[string]func(){
					"upload": func() { plain = w.upload('b') },
					"commit": func() { w.save(0, "b") },
					"purge":  func() { w.purge(0, "b") },
					"place":  func() { w.mend(plain.Gen) },
					"begin":  func() { backup = w.beginBackup() },
					"finish": func() { w.finishBackup(w.snapshot(backup)) },
					"id":     func() { w.openUpload('c', 1) }, // until a number is issued, a commit may as well have come before the backup
					"gap":    func() { must(w, storage.LeaveGap{Era: 1}) },
				}[step]()
			}
			w.patch(w.member('b', "a"))
			g, _ := storage.GenerationByID(w.view, plain.Gen)
			w.expect(w.onDisk(g).Durable() == stays && storage.IsSuperseded(w.view, plain.Gen) == stays, "the plain generation is %+v", g)
			if !stays {
				w.holds(30 + 3)
			}
		})
	}
}

func TestAPlacementThatASwapOvertakesLeavesOnlyStrays(t *testing.T) {
	w := withBase(t)
	o := w.open(w.upload('b').Gen)
	receipts := w.place(o, 0, 30)
	w.patch(w.member('b', "a"))
	w.erase(w.record(o, receipts))
	w.holds(30 + 3)
}

func TestWhatOvertakesASwap(t *testing.T) {
	const left = "" // the command succeeds, and leaves the member as it is
	for name, c := range map[string]struct {
		overtake func(*world)
		want     catalog.Code
	}{
		"the base is deleted":        {func(w *world) { w.purge(0, "a"); w.cleanUp() }, storage.BadBase},
		"the base is closed":         {func(w *world) { w.patch(w.pushed('c', "a")); w.purge(0, "a"); w.retire(w.plan()) }, storage.BadBase},
		"the base is patched":        {func(w *world) { w.upload('c'); w.patch(w.member('a', "c")) }, storage.BadBase},
		"the base is compacted":      {func(w *world) { w.save(0, "a:0"); w.purge(0, "a"); w.passes(2) }, storage.BadBase},
		"the base lacks a shard":     {func(w *world) { w.loseShards(hashOf('a'), 1) }, storage.NotDurable},
		"the base's host is down":    {func(w *world) { w.findDown(w.generation('a').Shards[0].Node) }, storage.NotDurable},
		"the pack's stager is down":  {func(w *world) { w.findDown(1) }, storage.NotDurable},
		"the pack's stager restarts": {func(w *world) { w.restart(1, w.disks[1].pieces); w.probe(1) }, storage.NotDurable},
		"most hosts restart, and have not shown their shards": {func(w *world) {
			for _, p := range w.generation('a').Shards[:21] {
				w.restart(p.Node, w.disks[p.Node].pieces)
				w.probe(p.Node)
			}
		}, storage.NotDurable},
		"the attempt is closed": {func(w *world) {
			must(w, storage.CloseAttempts{IDs: []uint64{w.view.Meta().LastID}})
		}, storage.AttemptClosed},
		"another stager is first":      {func(w *world) { w.patch(w.member('b', "a")) }, left},
		"the member becomes a base":    {func(w *world) { w.patch(w.pushed('c', "b")) }, left},
		"the member is retired":        {func(w *world) { w.purge(0, "b"); w.collect() }, left},
		"the member is deleted":        {func(w *world) { w.purge(0, "b"); w.cleanUp() }, left},
		"its dead chunks are retired":  {func(w *world) { w.save(0, "b:0"); w.purge(0, "b"); w.passes(1) }, left},
		"the member is uploaded again": {func(w *world) { w.loseShards(hashOf('b'), 1); w.upload('b') }, left},
	} {
		t.Run(name, func(t *testing.T) {
			w := withBase(t)
			w.mend(w.upload('b').Gen)
			w.save(0, "b")
			swap := w.stagePack(w.member('b', "a"))
			c.overtake(w)
			before := w.generation('b').Ref
			out, err := w.recordPack(swap)
			w.refused(err, c.want)
			w.expect(w.generation('b').Ref == before && storage.StandingOf(w.view, swap.Ref.Hash) == storage.Gone, "the swap took effect")
			w.expect(err != nil || out.Refs[0].Gen == 0 && len(out.Condemned) == 3, "the result is %+v", out)
		})
	}
}

// passes runs whole cleanup passes, each a grace after the one before.
func (w *world) passes(n int) {
	for range n {
		w.now = w.now.Add(grace)
		w.dailyPass()
	}
}

func TestASwapThatIsRefusedSucceedsAfterATopUp(t *testing.T) {
	w := withBase(t)
	swap := w.stagePack(w.pushed('b', "a"))
	w.loseShards(hashOf('a'), 1)
	_, err := w.recordPack(swap)
	w.refused(err, storage.NotDurable)
	w.sweepStrays()
	w.mend(w.generation('a').Ref.Gen)
	_, err = w.recordPack(swap)
	w.refused(err, "")
	w.save(0, "b")
}

func TestMalformedPacksAreRefused(t *testing.T) {
	w, pack := withPatch(t)
	for i, c := range []struct {
		spoil func(*storage.RecordPack, *storage.Member)
		want  catalog.Code
	}{
		{func(c *storage.RecordPack, _ *storage.Member) { c.Ref.Hash = hashOf('a') }, catalog.Invalid},
		{func(c *storage.RecordPack, _ *storage.Member) { c.User = 0 }, catalog.Invalid},
		{func(_ *storage.RecordPack, m *storage.Member) { m.Place.End = 9 }, catalog.Invalid},
		{func(_ *storage.RecordPack, m *storage.Member) { m.Bases = append(m.Bases, m.Bases[0]) }, catalog.Invalid},
		{func(_ *storage.RecordPack, m *storage.Member) { m.Bases[0].Chunks = nil }, catalog.Invalid},
		{func(_ *storage.RecordPack, m *storage.Member) { m.Bases[0].Chunks = bundle.Chunks(0, 5) }, storage.BadBase},
		{func(_ *storage.RecordPack, m *storage.Member) { m.Bases[0].Hash = pack.Hash }, storage.BadBase},
		{func(_ *storage.RecordPack, m *storage.Member) { m.Bases[0].Hash = hashOf('c') }, storage.BadBase},
		{func(_ *storage.RecordPack, m *storage.Member) {
			m.Ref.Hash, m.Replaces, m.Dropped = hashOf('b'), w.generation('b').Ref.Gen, bundle.Chunks(0, 1)
		}, catalog.Invalid},
	} {
		swap := w.stagePack(w.pushed('c', "a"), w.pushed('d', "a:0"))
		c.spoil(&swap, &swap.Members[1])
		_, err := w.recordPack(swap)
		w.expect(catalog.CodeOf(err) == c.want && w.generation('c').Ref.Gen == 0, "case %d gave %v, or took its first member", i, err)
		w.check()
	}
}

func TestNoManifestMayNameAPack(t *testing.T) {
	w, pack := withPatch(t)
	f := files.File{Recipe: files.Recipe{Bundles: []xet.Hash{pack.Hash}, Terms: []files.Term{{Start: 1, End: 2}}}}
	_, err := do(w, files.RecordFiles{Repo: w.repos[0], User: w.user, Files: []files.File{f}})
	w.refused(err, files.BundleMissing)
}

func TestAManifestAndItsCommitCrossASwap(t *testing.T) {
	for swapAt := range 4 {
		w := withBase(t)
		w.upload('b')
		steps := []func() error{func() error { return w.recordFile(w.repos[0], "b") }, func() error { return w.prepare(0, "b") }, func() error { return w.commit(0, "b") }}
		for _, step := range slices.Insert(steps, swapAt, func() error { w.patch(w.member('b', "a")); return nil }) {
			w.refused(step(), "")
		}
		w.cleanUp()
		w.holds(30 + 3)
	}
}

func TestACommitIsJudgedByEveryCarrier(t *testing.T) {
	for _, prepared := range []bool{false, true} {
		for carrier := range 2 {
			w, pack := withPatch(t)
			weak := []xet.Hash{pack.Hash, hashOf('a')}[carrier]
			w.refused(w.recordFile(w.repos[1], "b"), "")
			w.loseShards(weak, 1)
			if prepared {
				w.refused(w.prepare(1, "b"), "")
			}
			w.refused(w.commit(1, "b"), storage.NotDurable)
			w.expect(slices.Equal(w.weakBundles("b"), []xet.Hash{weak}), "the weak bundles are %v", w.weakBundles("b"))
			w.mend(storage.CurrentGeneration(w.view, weak).Ref.Gen)
			w.refused(w.commit(1, "b"), "")
		}
	}
}

func TestSentBytesRestOnNoCarrierWhoseHostIsDown(t *testing.T) {
	w := withBase(t)
	w.patch(w.pushed('b', "a"))
	w.refused(w.recordFile(w.repos[1], "b"), "")
	host := w.generation('a').Shards[0].Node
	w.findDown(host)
	w.refused(w.commit(1, "b"), storage.NotDurable)
	w.expect(slices.Equal(w.weakBundles("b"), []xet.Hash{hashOf('a')}), "the weak bundles are %v", w.weakBundles("b"))

	must(w, storage.DemandTopUps{Hashes: []xet.Hash{hashOf('b')}})
	o := w.open(w.generation('a').Ref.Gen)
	w.record(o, []storage.Receipt{w.put(location{Node: stagers + hosts, Gen: o.Generation.Ref.Gen, Attempt: o.Attempt})})
	w.refused(w.commit(1, "b"), "")
}

func TestAnUploadReplacesAPatchOnlyIfItsCarriersAreWeak(t *testing.T) {
	for _, lost := range []int{0, 1, 21} {
		w, _ := withPatch(t)
		w.loseShards(hashOf('a'), lost)
		delete(w.saved[0], "a")
		found, _ := files.LostFiles{Repo: w.repos[0], SHA256s: []catalog.SHA256{file("b").sum()}}.Run(w.view)
		opened := must(w, storage.OpenUpload{Hash: hashOf('b')})
		w.expect(len(found) == lost/21 && opened.Stored == (lost == 0) && opened.Weak == nil, "with %d shards lost: %v, %+v", lost, found, opened)
		w.upload('b')
		w.expect(w.isPatched('b') == (lost == 0) && storage.StandingOf(w.view, hashOf('b')) == storage.Safe, "with %d shards lost: %+v", lost, w.generation('b'))
	}
}

func TestUploadingALostBaseHealsItsDependants(t *testing.T) {
	w, _ := withPatch(t)
	w.loseShards(hashOf('a'), 30)
	w.upload('a')
	w.expect(w.isPatched('b') && storage.StandingOf(w.view, hashOf('b')) == storage.Safe, "the bundle is %+v", w.generation('b'))
}

func TestABundleThatArrivesAsAPatch(t *testing.T) {
	const patched, asItWas, sendPlain = "patched", "as it was", "to be sent plain"
	for name, c := range map[string]struct {
		before func(*world)
		want   string
	}{
		"is new":         {func(*world) {}, patched},
		"is stored":      {func(w *world) { w.upload('b') }, asItWas},
		"is retired":     {func(w *world) { w.upload('b'); w.collect() }, asItWas},
		"is weak":        {func(w *world) { w.upload('b'); w.loseShards(hashOf('b'), 1) }, patched},
		"is compacted":   {func(w *world) { w.upload('b'); w.save(0, "b:0"); w.passes(2) }, patched},
		"is a weak base": {func(w *world) { w.upload('b'); w.patch(w.pushed('c', "b")); w.loseShards(hashOf('b'), 1) }, sendPlain},
	} {
		t.Run(name, func(t *testing.T) {
			w := withBase(t)
			c.before(w)
			was := w.generation('b').Ref
			out, err := w.recordPack(w.stagePack(w.pushed('b', "a")))
			w.refused(err, "")
			want := map[string]bundle.Ref{patched: w.generation('b').Ref, asItWas: was}[c.want]
			w.expect(out.Refs[0] == want && w.isPatched('b') == (c.want == patched), "it is not %s: %+v", c.want, out)
			if c.want != sendPlain {
				w.collect() // it has a whole grace, as any upload does
				w.save(0, "b")
			}
		})
	}
}

func TestTheWayBack(t *testing.T) {
	w, _ := withPatch(t)
	back := compaction.WayBack(w.generation('b').Ref)
	w.refused(w.swap(w.rewrite(back, 29)), storage.NotDurable)
	w.finishBackup(w.snapshot(w.beginBackup()))
	w.refused(w.swap(w.rewrite(back, 30)), "")
	w.refused(w.swap(w.rewrite(back, 30)), storage.StaleCompaction)
	w.has('b', 0, 30)

	w.purge(0, "a")
	w.cleanUp()
	w.expect(len(slices.Collect(storage.Superseded(w.view, 0))) == 2, "the backup's pack and base are not both kept")
	w.passes(2)
	w.expect(w.view.Meta().Bundles == 1 && !storage.AnySuperseded(w.view), "the carriers stay: %+v", w.view.Meta())
}

func TestCompactionSparesWhatPatchesNeed(t *testing.T) {
	w := withBase(t)
	pack := w.patch(w.pushed('b', "a:12"), w.pushed('c', "a:3"))
	w.save(0, "b")
	w.save(0, "a:0")
	w.expire("a")
	w.save(0, "a:12")
	w.passes(2) // the second deletes bundle c, which was never committed
	w.expire("a:12")
	w.passes(2) // and this one the last file that has the chunks on which b leans
	ofBase, ofPack := storage.ChunksOf(w.view, hashOf('a')).Dropped, storage.ChunksOf(w.view, pack.Hash).Dropped
	w.expect(w.isPatched('b') && slices.Equal(ofBase, bundle.Chunks(3, 4)) && slices.Equal(ofPack, bundle.Chunks(3, 5)), "%08b and %08b were dropped", ofBase, ofPack)
}

func TestAPatchOvertakesTheCompactionOfItsBase(t *testing.T) {
	w, d := due(t)
	swap := w.rewrite(d, 30)
	w.patch(w.pushed('b', "a:2"))
	w.refused(w.swap(swap), storage.StaleCompaction)
}

func TestAPatchedRowIsSmall(t *testing.T) {
	w := withBase(t)
	w.upload('c')
	w.patch(w.pushed('b', "ac"))
	row, closer, err := w.batch.Get(append([]byte{0x38}, catalog.IDKey(w.generation('b').Ref.Gen)...))
	w.refused(err, "")
	defer closer.Close()
	w.expect(len(row) <= 200, "a row with two bases has %d bytes", len(row))
}
