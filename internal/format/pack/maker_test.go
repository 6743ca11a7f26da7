package pack

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/parallel"
)

// send codes a bundle as a trainer would.
func (m Memory) send(hash xet.Hash, plan patch.Plan) Sent {
	r, t := newReader(m), m[hash].Table
	sent, first := Sent{Chunks: chunksOf(t), Plan: plan}, 0
	for _, n := range Cut(sent.Chunks) {
		from, to := t.DecodedOffset(first), t.DecodedOffset(first+n)
		request := plan.Within(int64(from), int64(to))
		base := make([]byte, to-from)
		must.Do(r.fillBase(base, request))
		coded := patch.Encode(nil, request, base, must.Get(r.appendStretch(nil, Stretch{hash, from, to})))
		sent.Blocks, first = append(sent.Blocks, Block{n, coded}), first+n
	}
	return sent
}

// thirdStep is a bundle that was sent as a patch against a version which is stored as a patch itself.
type thirdStep struct {
	stored     Memory
	base, hash xet.Hash
	data       []byte
	sent       Sent
	previous   map[xet.Hash]*Index
	plan       patch.Plan
}

func newThirdStep(n int) thirdStep {
	first, second := weights(n)
	third := bytes.Clone(second)
	for rng, i := rand.NewPCG(2, 2), 0; i < n; i += 2 * int(1+rng.Uint64()%100) {
		third[i] ^= 2
	}
	against := func(hash xet.Hash) patch.Plan { return patch.Plan{{Len: n, Kind: patch.BFloat16, Base: hash.String()}} }
	all := Memory{}
	base, previous, hash := all.store(first).Bundle, all.store(second).Bundle, all.store(third).Bundle
	member := must.Get(Code(all, previous, against(base)))
	p := must.Get(Assemble([]*Member{member}))
	stored := Memory{base: all[base], p.Hash: p.Stored}
	index := must.Get(Open(stored, member.Ref(1), p.Hash, p.Places[0]))
	return thirdStep{stored, base, hash, third, all.send(hash, against(previous)), map[xet.Hash]*Index{previous: index}, against(base)}
}

func (s thirdStep) adopt(m Maker) (*Member, error) {
	return m.Adopt(s.hash, s.sent, s.previous, s.plan)
}

func TestAStepIsCodedAgainAndCheckedFromOneReadOfItsBase(t *testing.T) {
	s, read := newThirdStep(shortSpan+2<<20), 0
	alone := must.Get(s.adopt(Maker{Source: watched{s.stored, func(hash xet.Hash, _, _ int, frames []byte) []byte {
		if hash == s.base {
			read += len(frames)
		}
		return frames
	}}}))
	if want := len(s.stored[s.base].Body); read != want {
		t.Errorf("it read %d bytes of a base of %d", read, want)
	}

	decoded, spans := make([]byte, len(s.data)), 0
	shared := must.Get(s.adopt(Maker{Source: s.stored, Checked: func(at int, data []byte) { copy(decoded[at:], data) }, Spread: func(n int, _ int64, do func(Source, int) error) error {
		spans = n
		return parallel.For(t.Context(), n, n, func(_ context.Context, i int) error { return do(s.stored, i) })
	}}))
	if spans != 2 || !bytes.Equal(shared.packed.Body, alone.packed.Body) || !bytes.Equal(decoded, s.data) {
		t.Errorf("%d spans give another patch, or other bytes", spans)
	}
	p := must.Get(Assemble([]*Member{shared}))
	left := Memory{s.base: s.stored[s.base], p.Hash: p.Stored}
	must.Do(must.Get(Open(left, shared.Ref(1), p.Hash, p.Places[0])).Verify(left))

	if _, err := s.adopt(Maker{Source: s.stored, Allows: func(n int64) bool { return n <= 1000 }}); !errors.Is(err, ErrTooLong) {
		t.Errorf("past its limit, it ended with %v", err)
	}
}

func TestATableThatIsAnotherBundlesGivesNoMember(t *testing.T) {
	first, second := weights(1 << 18)
	all := Memory{}
	base, hash := all.store(first).Bundle, xet.Hash{1}
	all[hash] = all[all.store(second).Bundle]
	if _, err := Code(all, hash, patch.Plan{{Len: len(first), Base: base.String()}}); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("it ended with %v", err)
	}
}

// In each case the block passes its own check, and yet a reader could not rebuild the bundle from it.
func TestABitThatFlipsWhileAPatchIsMadeGivesNoMember(t *testing.T) {
	s := newThirdStep(4 << 20)
	last := len(s.sent.Blocks) - 1
	inWindow := func(w *workbench, b extent) {
		must.Do(w.with(b.of(s.plan), w.base, purpose{index: w.reader.src.Index}, func(base patch.Pieces) error {
			base[len(base)-1][0] ^= 4
			return nil
		}))
	}
	for _, c := range []struct {
		name  string
		block int
		flip  func(*making, *workbench, extent)
	}{
		{"a base's chunk that later ones push out", 0, func(_ *making, w *workbench, b extent) { inWindow(w, b) }},
		{"a base's chunk that stays to the end", last, func(_ *making, w *workbench, b extent) { inWindow(w, b) }},
		{"a base that is read for the first time", 0, func(_ *making, w *workbench, b extent) { provenSums.Purge(); inWindow(w, b) }},
		{"a block that has been checked", last, func(j *making, _ *workbench, _ extent) { j.blocks[0].Coded[100] ^= 1 }},
		{"the plan that is stored", last, func(j *making, _ *workbench, _ extent) { j.plan[0].Len -= 2 }},
		{"an entry of the table", last, func(j *making, _ *workbench, _ extent) { j.proof.after[0].Checksum ^= 1 }},
		{"nothing", -1, nil},
	} {
		j := &making{Maker: Maker{Source: s.stored}, hash: s.hash, chunks: s.sent.Chunks, blocks: s.sent.Blocks}
		j.code = func(w *workbench, b extent) ([]byte, error) {
			if b.number == c.block {
				c.flip(j, w, b)
			}
			copy(w.data, s.data[b.from:b.to])
			return w.encode(b.of(s.plan))
		}
		if _, err := j.run(s.plan); errors.Is(err, bundle.ErrCorrupt) != (c.flip != nil) {
			t.Errorf("after a flip in %s: %v", c.name, err)
		}
	}
}

// Many small files lie in another order in each version, so every block of every level leans on several places.
func TestAStepOfShuffledFilesIsAdoptedThroughThreeLevels(t *testing.T) {
	const fileLen, files = 150_000, 64
	rng, all := rand.New(rand.NewPCG(1, 1)), Memory{}
	data, _ := weights(fileLen * files)
	var hash xet.Hash
	var order []int
	next := func() (plan patch.Plan) {
		var saved []byte
		before := order
		order = rng.Perm(files)
		for _, file := range order {
			plan = append(plan, patch.Segment{Offset: int64(len(saved)), Len: fileLen, Kind: patch.BFloat16, Base: hash.String(), BaseOffset: int64(slices.Index(before, file) * fileLen)})
			data[file*fileLen+2*rng.IntN(fileLen/2)]++
			saved = append(saved, data[file*fileLen:][:fileLen]...)
		}
		hash = all.store(saved).Bundle
		return plan
	}
	next()
	var previous map[xet.Hash]*Index
	var onBase patch.Plan
	for range 2 {
		last := hash
		plan := next()
		previous, onBase = all.patched(leaningOn{all, previous}, hash, plan), plan.Through(map[string]patch.Plan{last.String(): onBase})
		if len(previous[hash].intermediates) == 0 {
			onBase = plan
		}
	}
	last := hash
	plan := next()
	if _, err := (Maker{Source: all}).Adopt(hash, all.send(hash, plan), previous, plan.Through(map[string]patch.Plan{last.String(): onBase})); err != nil {
		t.Error(err)
	}
}

// patched adds a pack with the patch of a bundle, and returns the bundle's index.
func (m Memory) patched(src Source, hash xet.Hash, plan patch.Plan) map[xet.Hash]*Index {
	member := must.Get(Code(src, hash, plan))
	p := must.Get(Assemble([]*Member{member}))
	m[p.Hash] = p.Stored
	return map[xet.Hash]*Index{hash: must.Get(Open(m, member.Ref(1), p.Hash, p.Places[0]))}
}
