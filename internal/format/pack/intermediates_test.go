package pack

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// leaningOn is a Source that offers some patched bundles as bases.
type leaningOn struct {
	Source
	indexes map[xet.Hash]*Index
}

func (l leaningOn) Index(hash xet.Hash) (*Index, error) { return l.indexes[hash], nil }

// deepVersion is a third version, in one bundle, that leans on both patched bundles of the second.
type deepVersion struct {
	carriers      Memory // the first version, and the pack of the second
	intermediates map[xet.Hash]*Index
	plain         Stored
	hash          xet.Hash
	sent          Sent
}

func newDeepVersion(n int) deepVersion {
	v := newVersions(n)
	_, third := weights(n)
	for rng, i := rand.NewPCG(3, 3), 0; i < n; i += 2 * int(1+rng.Uint64()%2000) {
		third[i] ^= 2
	}
	p, members := v.pack()
	now := v.store(third)
	header := v.now[0].To + v.now[1].To - n
	v.Add(patch.Plan{{Len: n, Kind: patch.BFloat16, Base: "second", BaseOffset: int64(header)}}, []Stretch{now}, map[string][]Stretch{"second": v.now})
	d := deepVersion{v.Memory, map[xet.Hash]*Index{}, v.Memory[now.Bundle], now.Bundle, v.send(now.Bundle, v.Plan(now.Bundle))}
	for i, s := range v.now {
		d.intermediates[s.Bundle] = must.Get(Open(v, members[i].Ref(1), p.Hash, p.Places[i]))
		delete(d.carriers, s.Bundle)
	}
	delete(d.carriers, d.hash)
	return d
}

// code adds the version's pack to the carriers.
func (d deepVersion) code() (*Pack, *Member) {
	d.carriers[d.hash] = d.plain
	m := must.Get(Code(leaningOn{d.carriers, d.intermediates}, d.hash, d.sent.Plan))
	delete(d.carriers, d.hash)
	p := must.Get(Assemble([]*Member{m}))
	d.carriers[p.Hash] = p.Stored
	return p, m
}

func TestADeepPatchIsRebuiltFromThePlainChunksThatItNeeds(t *testing.T) {
	d, rng := newDeepVersion(5<<20), rand.New(rand.NewPCG(1, 1))
	p, m := d.code()
	x := must.Get(Open(Memory{p.Hash: p.Stored}, m.Ref(7), p.Hash, p.Places[0]))
	must.Do(x.Verify(d.carriers))
	for hash, inner := range d.intermediates {
		if site, _ := m.SiteOf(hash); site != inner.Site() || x.Cost() > inner.Cost()/2 {
			t.Errorf("a patch of %.4f leans on one of %.4f at %+v", x.Cost(), inner.Cost(), site)
		}
	}
	for range 20 {
		from := rng.IntN(x.Table.Chunks())
		to := min(x.Table.Chunks(), from+1+rng.IntN(40))
		needs := must.Get(x.Needs(d.carriers, from, to))
		src := watched{d.carriers, func(hash xet.Hash, from, to int, frames []byte) []byte {
			if !slices.ContainsFunc(needs, func(b Base) bool { return b.Hash == hash && bundle.Chunks(from, to).Minus(b.Chunks).Len() == 0 }) {
				t.Errorf("chunks %d to %d are read, but were not needed", from, to)
			}
			return frames
		}}
		got := make([]byte, x.Table.Offset(to)-x.Table.Offset(from))
		if err := x.Rebuild(src, from, to, got); err != nil || !bytes.Equal(got, uncompressed(d.plain, from, to)) {
			t.Fatalf("chunks %d to %d are wrong (%v)", from, to, err)
		}
	}
}

func TestAStepThatWasSentAgainstItsIntermediateIsKeptAsItCame(t *testing.T) {
	d := newDeepVersion(3 << 20)
	m := must.Get(Maker{Source: leaningOn{d.carriers, d.intermediates}}.Adopt(d.hash, d.sent, d.intermediates, d.sent.Plan))
	if !bytes.Contains(m.packed.Body, d.sent.Blocks[0].Coded) {
		t.Error("it was coded again")
	}
}

func TestTheStepAfterADeepOneIsCodedAtEitherLevel(t *testing.T) {
	const n = 5 << 20
	d := newDeepVersion(n)
	p, m := d.code()
	previous := must.Get(Open(d.carriers, m.Ref(1), p.Hash, p.Places[0]))
	all := Memory{d.hash: d.plain}
	fourth := must.Get(newReader(all).appendStretch(nil, Stretch{d.hash, 0, n}))
	for i := 0; i < n; i += 1000 {
		fourth[i] ^= 4
	}
	hash := all.store(fourth).Bundle
	sent := all.send(hash, patch.Plan{{Len: n, Kind: patch.BFloat16, Base: d.hash.String()}})
	deep, inner := sent.Plan.Through(map[string]patch.Plan{d.hash.String(): previous.Plan}), map[string]patch.Plan{}
	for hash, x := range d.intermediates {
		inner[hash.String()] = x.Plan
	}
	for _, c := range []struct {
		plan          patch.Plan
		intermediates map[xet.Hash]*Index
		mostRead      int
	}{{deep, d.intermediates, n}, {deep.Through(inner), nil, 2 * n}} {
		read := 0
		src := watched{d.carriers, func(_ xet.Hash, _, _ int, frames []byte) []byte { read += len(frames); return frames }}
		m := must.Get(Maker{Source: leaningOn{src, c.intermediates}}.Adopt(hash, sent, map[xet.Hash]*Index{d.hash: previous}, c.plan))
		p := must.Get(Assemble([]*Member{m}))
		d.carriers[p.Hash] = p.Stored
		must.Do(must.Get(Open(d.carriers, m.Ref(1), p.Hash, p.Places[0])).Verify(d.carriers))
		if read > c.mostRead {
			t.Errorf("with %d intermediates it read %d bytes", len(c.intermediates), read)
		}
	}
}

// An intermediate that is wrong in the same way for coding and for checking would give a patch that passes, and is useless.
func TestAnIntermediateThatIsRebuiltWrongGivesNoMember(t *testing.T) {
	d := newDeepVersion(1 << 20)
	for _, x := range d.intermediates {
		x.Plan[len(x.Plan)-1].Len -= 2
	}
	d.carriers[d.hash] = d.plain
	if _, err := Code(leaningOn{d.carriers, d.intermediates}, d.hash, d.sent.Plan); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

// Packs are stored, so those in testdata must be read for ever. Never change them, nor the bytes of newDeepVersion.
func TestAStoredDeepPatchIsStillRead(t *testing.T) {
	var stored struct {
		Inner, Outer Pack
		Ref          bundle.Ref
	}
	d := newDeepVersion(300_000)
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/deep.json")), &stored))
	d.carriers[stored.Inner.Hash], d.carriers[stored.Outer.Hash] = stored.Inner.Stored, stored.Outer.Stored
	x, got := must.Get(Open(d.carriers, stored.Ref, stored.Outer.Hash, stored.Outer.Places[0])), make([]byte, stored.Ref.BodyLen)
	if err := x.Rebuild(d.carriers, 0, x.Table.Chunks(), got); err != nil || !bytes.Equal(got, uncompressed(d.plain, 0, x.Table.Chunks())) {
		t.Errorf("the bundle is wrong (%v)", err)
	}
}

func FuzzDeepMember(f *testing.F) {
	d := newDeepVersion(60_000)
	p, m := d.code()
	fuzzMember(f, d.carriers, p, m, d.plain)
}
