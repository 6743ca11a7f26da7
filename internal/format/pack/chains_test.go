package pack

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// chain is a run of which each version is stored as it was sent, on the one before. The first is plain.
type chain struct {
	carriers Memory
	plain    Memory // every version
	hashes   []xet.Hash
	data     [][]byte
	packs    []*Pack
	refs     []bundle.Ref
}

func newChain(n, depth int) *chain {
	first, _ := weights(n)
	c := &chain{plain: Memory{}, data: [][]byte{first}, packs: []*Pack{nil}, refs: []bundle.Ref{{}}}
	c.hashes = []xet.Hash{c.plain.store(first).Bundle}
	c.carriers = maps.Clone(c.plain)
	for range depth {
		hash, data, sent := c.next()
		m := must.Get(c.adopt(Maker{}, hash, sent))
		p := must.Get(Assemble([]*Member{m}))
		c.carriers[p.Hash] = p.Stored
		c.hashes, c.data, c.packs, c.refs = append(c.hashes, hash), append(c.data, data), append(c.packs, p), append(c.refs, m.Ref(1))
	}
	return c
}

// next trains the last version. The new one starts a little later in it, as a bundle does whose first cut has moved.
func (c *chain) next() (xet.Hash, []byte, Sent) {
	last := len(c.data) - 1
	rng, shift := rand.NewPCG(uint64(last), 4), len(c.data[last])/64&^1
	data := bytes.Clone(c.data[last][shift:])
	for i := 0; i < len(data); i += 2 * int(1+rng.Uint64()%100) {
		data[i] ^= 1
	}
	hash := c.plain.store(data).Bundle
	return hash, data, c.plain.send(hash, patch.Plan{{Len: len(data), Kind: patch.BFloat16, Base: c.hashes[last].String(), BaseOffset: int64(shift)}})
}

func (c *chain) index(version int) *Index {
	return must.Get(Open(c.carriers, c.refs[version], c.packs[version].Hash, c.packs[version].Places[0]))
}

// last offers the last version as a base.
func (c *chain) last() leaningOn {
	if last := len(c.data) - 1; last > 0 {
		return leaningOn{c.carriers, map[xet.Hash]*Index{c.hashes[last]: c.index(last)}}
	}
	return leaningOn{c.carriers, nil}
}

func (c *chain) adopt(m Maker, hash xet.Hash, sent Sent) (*Member, error) {
	src := c.last()
	if m.Source != nil {
		src.Source = m.Source
	}
	m.Source = src
	return m.Adopt(hash, sent, src.indexes, sent.Plan)
}

func (c *chain) known(version int) Known {
	return Known{c.hashes[version]: {c.index(version).Table, bytes.Clone(c.data[version])}}
}

func TestEachVersionOfAChainIsRebuiltFromOneReadOfTheChunksThatItNeeds(t *testing.T) {
	c, rng := newChain(5<<20, MaxDepth), rand.New(rand.NewPCG(1, 1))
	for version := 1; version <= MaxDepth; version++ {
		x := c.index(version)
		must.Do(x.Verify(c.carriers))
		from := rng.IntN(x.Table.Chunks())
		to := min(x.Table.Chunks(), from+1+rng.IntN(40))
		unread := must.Get(x.Needs(c.carriers, from, to))
		src := watched{c.carriers, func(hash xet.Hash, from, to int, frames []byte) []byte {
			i := slices.IndexFunc(unread, func(b Base) bool { return b.Hash == hash && bundle.Chunks(from, to).Minus(b.Chunks).Len() == 0 })
			if i < 0 {
				t.Fatalf("for version %d, chunks %d to %d are read twice or were not needed", version, from, to)
			}
			unread[i].Chunks = unread[i].Chunks.Minus(bundle.Chunks(from, to))
			return frames
		}}
		got := make([]byte, x.Table.Offset(to)-x.Table.Offset(from))
		if err := x.Rebuild(src, from, to, got); err != nil || x.Depth() != version || !bytes.Equal(got, uncompressed(c.plain[c.hashes[version]], from, to)) {
			t.Fatalf("version %d has depth %d, or is wrong (%v)", version, x.Depth(), err)
		}
	}

	hash, _, sent := c.next()
	if _, err := c.adopt(Maker{}, hash, sent); !errors.Is(err, bundle.ErrCorrupt) || !must.Get(IsDear(c.last(), sent.Plan)) {
		t.Errorf("a patch past the greatest depth gave %v", err)
	}
}

func TestAChainGrowsOnlyByAPatchThatFollowsItsEndAloneAndInOrder(t *testing.T) {
	const half = 400_000
	c := newChain(1<<20, 2)
	src := c.last()
	src.indexes[c.hashes[1]] = c.index(1)
	of := func(version, to, from int) patch.Segment {
		return patch.Segment{Offset: int64(to), Len: half, Base: c.hashes[version].String(), BaseOffset: int64(from)}
	}
	both := patch.Plan{of(2, 0, 0), of(1, half, half)}
	for i, plan := range []patch.Plan{{of(2, 0, 0), of(2, half+9, half+2)}, {of(2, 0, half), of(2, half, 0)}, {of(2, 0, 0), of(0, half, half)}, both} {
		if must.Get(IsDear(src, plan)) != (i > 0) {
			t.Errorf("plan %d is misjudged", i)
		}
	}
	if _, err := Code(src, c.carriers.store(c.data[0][:2*half]).Bundle, both); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("a deep intermediate beside another gave %v", err)
	}
}

func TestAnIntermediateOfAnotherDepthThanItsDependantSaysIsRefused(t *testing.T) {
	c := newChain(1<<18, 3)
	x := c.index(3)
	x.intermediates[c.hashes[2]].depth = 1
	if err := x.Verify(c.carriers); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestAChainIsReadThroughAnyVersionThatHasBecomePlain(t *testing.T) {
	c := newChain(1<<18, 4)
	for plain := 1; plain < 4; plain++ {
		left := Memory{c.hashes[plain]: c.plain[c.hashes[plain]]}
		for _, p := range c.packs[plain+1:] {
			left[p.Hash] = p.Stored
		}
		x := c.index(4)
		if x.Verify(left) == nil {
			t.Fatal("no carrier is missed")
		}
		must.Do(x.WithPlain(c.hashes[plain : plain+1]).Verify(left))
	}
}

func TestAKnownVersionSparesAllThatLiesBelowIt(t *testing.T) {
	c := newChain(3<<20, 3)
	hash, data, sent := c.next()
	want := must.Get(c.adopt(Maker{}, hash, sent))
	for known := 1; known <= 3; known++ {
		into, last := make([]byte, len(data)), c.last()
		m := Maker{Source: last, Known: c.known(known), Into: func() []byte { return into }}
		needs := must.Get(m.NeedsToAdopt(sent.Plan, last.indexes, sent.Plan))
		m.Source = watched{c.carriers, func(hash xet.Hash, from, _ int, frames []byte) []byte {
			version := slices.IndexFunc(c.packs[1:], func(p *Pack) bool { return p.Hash == hash }) + 1
			if version == 0 || version <= known && from < int(c.packs[version].Places[0].Index) {
				t.Errorf("though version %d is known, the bytes of version %d are read", known, version)
			}
			return frames
		}}
		got := must.Get(c.adopt(m, hash, sent))
		if len(needs) != 3-known || !bytes.Equal(got.packed.Body, want.packed.Body) || !bytes.Equal(into, data) {
			t.Errorf("with version %d known, it needs %d bundles, or gives another patch or other bytes", known, len(needs))
		}
	}
}

// The sender has coded against just the damaged bytes. So its chunks match their hashes, and no reader could rebuild them.
func TestAPatchThatFitsOnlyDamagedMemoryGivesNoMember(t *testing.T) {
	const page = 5 * len(zeroPage)
	for name, damage := range map[string]func(data []byte){
		"a flipped bit": func(data []byte) { data[page] ^= 1 },
		"a lost page":   func(data []byte) { clear(data[page:][:len(zeroPage)]) },
		"nothing":       func([]byte) {},
	} {
		// The page holds only CRC-32C's polynomial, so the chunk has the same checksum without it.
		first, _ := weights(1 << 18)
		second := bytes.Clone(first)
		clear(second[page:][:len(zeroPage)])
		sum := bundle.Checksum(second)
		copy(second[page+99:], []byte{0xf1, 0x76, 0xec, 0x05, 0x01})
		if bundle.Checksum(second) != sum {
			t.Fatal("the checksum notices the page")
		}
		all := Memory{}
		base, previous := all.store(first).Bundle, all.store(second).Bundle
		src := leaningOn{all, all.patched(all, previous, patch.Plan{{Len: len(first), Base: base.String()}})}

		damaged := bytes.Clone(second)
		damage(damaged)
		third := bytes.Clone(damaged)
		third[0]++
		hash := all.store(third).Bundle
		sent := all.send(hash, patch.Plan{{Len: len(first), Base: all.store(damaged).Bundle.String()}})
		sent.Plan[0].Base = previous.String()
		_, err := Maker{Source: src, Known: Known{previous: {src.indexes[previous].Table, damaged}}}.Adopt(hash, sent, src.indexes, sent.Plan)
		if errors.Is(err, bundle.ErrCorrupt) != (name != "nothing") {
			t.Errorf("after %s: %v", name, err)
		}
	}
}

// Packs are stored, so those in testdata must be read for ever. Never change them, nor the bytes of newChain.
func TestAStoredChainIsStillRead(t *testing.T) {
	var stored struct {
		Packs []*Pack
		Ref   bundle.Ref
	}
	c := newChain(100_000, 3)
	must.Do(json.Unmarshal(must.Get(os.ReadFile("testdata/chain.json")), &stored))
	carriers := Memory{c.hashes[0]: c.plain[c.hashes[0]]}
	for _, p := range stored.Packs {
		carriers[p.Hash] = p.Stored
	}
	x, got := must.Get(Open(carriers, stored.Ref, stored.Packs[2].Hash, stored.Packs[2].Places[0])), make([]byte, stored.Ref.BodyLen)
	if err := x.Rebuild(carriers, 0, x.Table.Chunks(), got); err != nil || !bytes.Equal(got, uncompressed(c.plain[c.hashes[3]], 0, x.Table.Chunks())) {
		t.Errorf("the bundle is wrong (%v)", err)
	}
}

func FuzzChainedMember(f *testing.F) {
	c := newChain(60_000, 2)
	hash, _, sent := c.next()
	m := must.Get(c.adopt(Maker{}, hash, sent))
	p := must.Get(Assemble([]*Member{m}))
	c.carriers[p.Hash] = p.Stored
	fuzzMember(f, c.carriers, p, m, c.plain[hash])
}
