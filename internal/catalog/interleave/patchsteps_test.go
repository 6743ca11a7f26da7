package interleave

import (
	"maps"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const servedLen, patchLen = 120, 6

// member codes a bundle, as it is now, against the chunks that a file has.
func (w *world) member(letter rune, bases file) storage.Member {
	gen := w.generation(letter).Ref.Gen
	m := storage.Member{Ref: bundle.Ref{Hash: hashOf(letter), BodyLen: servedLen, TableLen: uint32(bundle.TableLen(chunksInBundle))},
		Replaces: gen, Dropped: w.dropped[gen], Len: patchLen}
	for _, base := range bases.letters() {
		c := storage.Carrier{Hash: hashOf(base), Repo: w.repos[0]}
		for _, chunk := range bases.chunks() {
			c.Chunks.Add(int(chunk), int(chunk)+1)
		}
		m.Bases = append(m.Bases, c)
	}
	return m
}

// pushed is a member that a client has sent as a patch.
func (w *world) pushed(letter rune, bases file) storage.Member {
	m := w.member(letter, bases)
	m.Replaces, m.Dropped = 0, nil
	return m
}

// stagePack does a stager's work up to the swap. Each member takes two chunks, after the pack's first.
func (w *world) stagePack(members ...storage.Member) storage.RecordPack {
	w.packs++
	ref := bundle.Ref{Hash: xet.Hash{'P', byte(w.packs), byte(w.packs >> 8)}, BodyLen: uint32(patchLen * len(members)),
		TableLen: uint32(bundle.TableLen(1 + 2*len(members)))}
	ref.Gen = must(w, storage.OpenUpload{Hash: ref.Hash}).Gen
	for i := range uint16(len(members)) {
		members[i].Place = storage.Place{First: 1 + 2*i, Index: 2 + 2*i, End: 3 + 2*i}
	}
	return storage.RecordPack{Ref: ref, Receipts: w.stage(ref.Gen, ref.Gen, 1, 2, 3), Repo: w.repos[0], Members: members, User: w.user}
}

// recordPack sends the swap, and holds the catalog to its rules if it succeeds.
func (w *world) recordPack(c storage.RecordPack) (storage.Packed, error) {
	before := w.view.Meta().LastID
	out, err := do(w, c)
	for i, ref := range out.Refs {
		m := c.Members[i]
		if ref.Gen > before && w.codedFrom[ref.Gen] == nil { // a pack may have one bundle twice
			w.dropped[ref.Gen] = m.Dropped
			w.codedFrom[ref.Gen] = append([]storage.Carrier{{Hash: c.Ref.Hash, Chunks: bundle.Chunks(int(m.Place.First), int(m.Place.End))}}, m.Bases...)
			for _, i := range m.Intermediates {
				w.codedFrom[ref.Gen] = append(w.codedFrom[ref.Gen], w.carriersAt(i.Site)...)
			}
			for _, g := range w.restsOn(ref) {
				h := storage.HealthInReach(w.view, g)
				w.expect(h.Copies >= 3 || h.Shards == 30, "generation %d was swapped in on a carrier with %+v", ref.Gen, h)
			}
		}
	}
	w.condemn(out.Condemned)
	return out, err
}

// patch takes all the steps, and returns the pack.
func (w *world) patch(members ...storage.Member) bundle.Ref {
	c := w.stagePack(members...)
	out, err := w.recordPack(c)
	w.expect(err == nil && !slices.Contains(out.Refs, bundle.Ref{}), "the swap gave %+v, %v", out, err)
	w.erase(out.Condemned)
	w.check()
	w.noteSwaps()
	w.check()
	return c.Ref
}

// restsOn is the model's own list of the plain generations that a read of this one needs.
func (w *world) restsOn(ref bundle.Ref) (plain []storage.Generation) {
	if w.codedFrom[ref.Gen] == nil {
		g, _ := storage.GenerationByID(w.view, ref.Gen)
		return []storage.Generation{g}
	}
	for _, c := range w.codedFrom[ref.Gen] {
		g, isPlain := storage.GenerationByID(w.view, storage.CurrentGeneration(w.view, c.Hash).Ref.Gen)
		w.expect(isPlain, "carrier %q of generation %d is gone or patched", c.Hash[:2], ref.Gen)
		w.expect(!w.dropped[g.Ref.Gen].Meets(c.Chunks), "carrier %q lacks a chunk that generation %d needs", c.Hash[:2], ref.Gen)
		if !slices.ContainsFunc(plain, func(listed storage.Generation) bool { return listed.Ref == g.Ref }) {
			plain = append(plain, g)
		}
	}
	return plain
}

// checkPatches requires that every patched generation is current and has its carriers, and that the counts agree.
func (w *world) checkPatches() {
	var count int64
	dependants := map[xet.Hash]int64{}
	for g := range storage.PatchedGenerations(w.view) {
		count++
		b, weakest := storage.BundleByHash(w.view, g.Ref.Hash), storage.Safe
		for _, carrier := range w.restsOn(g.Ref) {
			dependants[carrier.Ref.Hash]++
			weakest = min(weakest, storage.Assess(w.view, carrier).Standing())
			w.expect(!storage.IdleBundles.Has(w.view, carrier.Ref.Hash[:]), "a carrier of generation %d is left to cleanup", g.Ref.Gen)
		}
		w.expect(b.Ref == g.Ref && b.Standing() == weakest, "patched generation %d stands at %d, and its hash for %+v", g.Ref.Gen, weakest, b)
	}
	for ref := range storage.CurrentRefs(w.view) {
		counted := storage.BaseOf(w.view, ref.Hash).Dependants
		w.expect(counted == dependants[ref.Hash], "bundle %q counts %d dependants, and has %d", ref.Hash[:2], counted, dependants[ref.Hash])
	}
	m := w.view.Meta()
	w.expect(m.Patched == count && m.PatchedBytes == count*servedLen && m.PatchBytes == count*patchLen, "%d patched bundles are counted as %+v", count, m)

	for id, gens := range w.backedUp {
		for _, gen := range gens {
			_, exists := storage.GenerationByID(w.view, gen)
			w.expect(exists || storage.ReadBackups(w.view).Condemned(id), "backup %d needs generation %d, which is gone", id, gen)
		}
	}
}

// snapshot notes what a backup that is read now needs: the bundles of its saved files, and the carriers of its patched ones.
func (w *world) snapshot(b storage.Backup) storage.Backup {
	var refs []bundle.Ref
	for _, saved := range w.saved {
		for f := range saved {
			for _, letter := range f.letters() {
				refs = append(refs, w.generation(letter).Ref)
			}
		}
	}
	for g := range storage.PatchedGenerations(w.view) {
		refs = append(refs, g.Ref)
	}
	for _, ref := range refs {
		for _, g := range w.restsOn(ref) {
			w.backedUp[b.ID] = append(w.backedUp[b.ID], g.Ref.Gen)
		}
	}
	b.LastID, b.EarlierIDs = w.view.Meta().LastID, w.view.Meta().EarlierIDs
	return b
}

// patchedBundles starts from a patch whose base only it wants in part, so that an order is long enough to reach the way back.
var patchedBundles = scenario{
	files: []file{"a", "a:01", "b", "b:0", "c", "bc", "ac:3"},
	kinds: func(s *simulation) []func(pause func()) {
		return []func(pause func()){s.push, s.push, s.recode, s.recode, s.recode, s.anyJob, s.anyJob, s.clean, s.compact, s.compact,
			s.purgeAny, s.survey, s.fault, s.operate, s.backUpSlowly}
	},
	setUp: func(s *simulation) {
		s.mend(s.upload('a').Gen)
		s.upload('b')
		s.save(0, "a:01")
		s.save(1, "b")
		if s.rng.IntN(2) == 0 {
			s.patch(s.member('b', "a"), s.pushed('c', "a:0"))
		} else {
			s.patch(s.member('b', "a"))
			s.upload('c')
			s.save(0, "c")
		}
		s.retire(s.plan())
		s.now = s.now.Add(grace * time.Duration(s.rng.IntN(3)))
	},
	reaches: []string{"committed", "commit NotDurable", "pack ", "pack NotDurable", "pack BadBase", "pack AttemptClosed", "member left", "member pushed",
		"member recoded", "member deep", "plain freed", "plain kept", "made plain", "carrier compacted", "collected"},
}

func TestRandomOrdersWithPatches(t *testing.T) { patchedBundles.randomOrders(t, catalog.Latest) }

// recode makes a pack of any bundles against any others, without looking at whether the rules allow it.
func (s *simulation) recode(pause func()) {
	var members []storage.Member
	for range 1 + s.rng.IntN(2) {
		code := pick(s, []func(rune, file) storage.Member{s.member, s.member, s.pushed})
		letter := pick(s, []rune(letters))
		if s.rng.IntN(3) == 0 {
			members = append(members, s.through(code(letter, pick(s, []file{"", "", "a:3"})), pick(s, []string{"b", "b", "c"})))
		} else {
			members = append(members, code(letter, pick(s, []file{"a", "a:01", "a:01", "a:3", "b", "c:12", "ab:0"})))
		}
	}
	pause()
	c := s.stagePack(members...)
	pause()
	out, err := s.recordPack(c)
	s.note("pack "+string(catalog.CodeOf(err)), true)
	for i, ref := range out.Refs {
		old := members[i].Replaces
		_, kept := storage.GenerationByID(s.view, old)
		s.note("member deep", old != 0 && ref.Gen != 0 && len(members[i].Intermediates) > 0)
		switch {
		case ref.Gen == 0:
			s.note("member left", true)
		case old == 0:
			s.note("member pushed", true)
		case s.codedFrom[old] != nil:
			s.note("member recoded", true)
		default:
			s.note("plain kept", kept)
			s.note("plain freed", !kept)
		}
	}
	s.later(out.Condemned)
}

// anyJob is job for any plain generation, which may be a pack's.
func (s *simulation) anyJob(pause func()) {
	if gens := slices.Sorted(maps.Keys(s.health)); len(gens) > 0 {
		s.jobFor(pick(s, gens), pause)
	}
}

func (s *simulation) backUpSlowly(pause func()) {
	b := s.beginBackup()
	pause()
	b = s.snapshot(b)
	pause()
	_, _ = do(s.world, storage.FinishBackup{Backup: b, KeepFor: grace}) // it is refused if another has begun
}

// outlastPatches lets the backups expire, and runs the further passes that take the carriers of deleted bundles.
func (s *simulation) outlastPatches() {
	if s.packs > 0 {
		s.now = s.now.Add(keepFor)
		s.collect()
		s.now = s.now.Add(keepFor)
		s.backUp()
		s.collect()
	}
}
