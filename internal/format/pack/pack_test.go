package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// weights returns n bytes that look like bf16, and the same with 2% of the weights moved.
func weights(n int) (old, now []byte) {
	old = make([]byte, n)
	rand.NewChaCha8([32]byte{1}).Read(old)
	for i := 1; i < n; i += 2 {
		old[i] = old[i]&0x81 | 0x3c
	}
	now = bytes.Clone(old)
	for rng, i := rand.NewPCG(1, 1), 0; i < n; i += 2 * int(1+rng.Uint64()%100) {
		now[i] ^= 1
	}
	return old, now
}

// store adds data to m as one compressed bundle.
func (m Memory) store(data []byte) Stretch {
	var s Stored
	var encoder xet.Encoder
	for rest := data; len(rest) > 0; {
		chunk, start := rest[:xet.Cut(rest)], len(s.Body)
		s.Body = encoder.Append(s.Body, chunk, xet.GroupedLZ4)
		s.Table, rest = s.Table.Append(xet.ChunkHash(chunk), s.Body[start:], chunk), rest[len(chunk):]
	}
	hash := hashOf(chunksOf(s.Table))
	m[hash] = s
	return Stretch{hash, 0, len(data)}
}

// keep compacts a bundle to these chunks.
func (m Memory) keep(hash xet.Hash, chunks bundle.ChunkSet) {
	s := m[hash]
	ref, stored, err := bundle.Compact(s.Table.Ref(1, hash), slices.Concat(s.Body, []byte(s.Table)), bundle.Chunks(0, s.Table.Chunks()).Minus(chunks), 2)
	must.Do(err)
	m[hash] = Stored{stored[ref.BodyLen:], stored[:ref.BodyLen]}
}

// uncompressed returns the frames that a patched bundle must give for the chunks [from, to).
func uncompressed(s Stored, from, to int) (frames []byte) {
	var d xet.Decoder
	for i := from; i < to; i++ {
		if !s.Table.Lacks(i, i+1) {
			frames = xet.AppendUncompressed(frames, must.Get(d.Decode(s.Body[s.Table.Offset(i):s.Table.Offset(i+1)])))
		}
	}
	return frames
}

// versions is two versions of a file. Each is two bundles, which are cut at different, odd offsets.
type versions struct {
	Memory
	Planner
	old, now []Stretch
}

func newVersions(n int) *versions {
	old, now := weights(n)
	const header = "a new header."
	now = append([]byte(header), now...)
	v := &versions{Memory: Memory{}}
	v.old = []Stretch{v.store(old[:n/3|1]), v.store(old[n/3|1:])}
	v.now = []Stretch{v.store(now[:n*2/3]), v.store(now[n*2/3:])}
	v.Add(patch.Plan{{Offset: int64(len(header)), Len: n, Kind: patch.BFloat16, Base: "old"}}, v.now, map[string][]Stretch{"old": v.old})
	return v
}

func (v *versions) pack() (p *Pack, members []*Member) {
	for _, s := range v.now {
		members = append(members, must.Get(Code(v, s.Bundle, v.Plan(s.Bundle))))
	}
	p = must.Get(Assemble(members))
	v.Memory[p.Hash] = p.Stored
	return p, members
}

// watched is a Source that shows each read to a function, which may replace the frames.
type watched struct {
	Source
	see func(hash xet.Hash, from, to int, frames []byte) []byte
}

func (w watched) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	frames, err := w.Source.Frames(hash, from, to)
	return w.see(hash, from, to, frames), err
}

func TestAnyRangeIsRebuiltFromWhatItsCarriersKeep(t *testing.T) {
	const n = 5 << 20
	for which := range 2 {
		v, rng := newVersions(n), rand.New(rand.NewPCG(1, 1))
		v.keep(v.now[1].Bundle, bundle.Chunks(2, 9999).Minus(bundle.Chunks(7, 12)))
		p, members := v.pack()
		if len(p.Body)+len(p.Table) > n/70 {
			t.Errorf("the pack takes %d bytes", len(p.Body)+len(p.Table))
		}
		m, place, plain := members[which], p.Places[which], v.Memory[v.now[which].Bundle]
		left := Memory{}
		for _, b := range append([]Base{{p.Hash, bundle.Chunks(int(place.First), int(place.End))}}, m.Bases()...) {
			left[b.Hash] = v.Memory[b.Hash]
			left.keep(b.Hash, b.Chunks)
		}
		x := must.Get(Open(left, m.Ref(7), p.Hash, place))
		must.Do(x.Verify(left))
		for try := range 20 {
			from, to := 0, x.Table.Chunks()
			if try > 0 {
				from = rng.IntN(to)
				to = min(to, from+1+try%2*rng.IntN(40))
			}
			needs, read := must.Get(x.Needs(left, from, to)), 0
			src := watched{left, func(hash xet.Hash, from, to int, frames []byte) []byte {
				if !slices.ContainsFunc(needs, func(b Base) bool { return b.Hash == hash && bundle.Chunks(from, to).Minus(b.Chunks).Len() == 0 }) {
					t.Errorf("chunks %d to %d are read, but were not needed", from, to)
				}
				read += len(frames)
				return frames
			}}
			got := make([]byte, x.Table.Offset(to)-x.Table.Offset(from))
			if err := x.Rebuild(src, from, to, got); err != nil || !bytes.Equal(got, uncompressed(plain, from, to)) {
				t.Fatalf("chunks %d to %d are wrong (%v)", from, to, err)
			} else if to == from+1 && read > 3*patch.BlockLen/2 {
				t.Errorf("one chunk costs %d bytes", read)
			}
		}
	}
}

func TestOnlyRelatedBytesAreWorthAPatch(t *testing.T) {
	v := newVersions(1 << 20)
	hash := v.now[1].Bundle
	plan := v.Plan(hash)
	related := must.Get(Worth(v, hash, plan))
	plan[0].BaseOffset -= 2
	if !related || must.Get(Worth(v, hash, plan)) {
		t.Errorf("the right base is worth it: %v; a wrong one must not be", related)
	}
}

func TestBlocksAreAdoptedOnlyIfTheyGiveTheBundle(t *testing.T) {
	v := newVersions(2 << 20)
	hash := v.now[0].Bundle
	type offer struct {
		chunks []Chunk
		plan   patch.Plan
		blocks []Block
	}
	for name, spoil := range map[string]func(*offer){
		"":                  func(*offer) {},
		"a flipped bit":     func(o *offer) { o.blocks[0].Coded[len(o.blocks[0].Coded)/2] ^= 1 },
		"another base":      func(o *offer) { o.plan[len(o.plan)-1].BaseOffset += 2 },
		"beyond the base":   func(o *offer) { o.plan[1].BaseOffset += 1 << 20 },
		"itself as base":    func(o *offer) { o.plan[1].Base = hash.String() },
		"a plan backwards":  func(o *offer) { slices.Reverse(o.plan) },
		"an empty block":    func(o *offer) { o.blocks[1].Coded = nil },
		"a missing block":   func(o *offer) { o.blocks = o.blocks[:1] },
		"a negative count":  func(o *offer) { o.blocks[0].Chunks = -1 },
		"another bundle":    func(o *offer) { o.chunks, o.blocks = o.chunks[:o.blocks[0].Chunks], o.blocks[:1] },
		"no chunks":         func(o *offer) { o.chunks, o.blocks = nil, nil },
		"a negative length": func(o *offer) { o.chunks[0].Len = -1 },
	} {
		o := offer{chunks: chunksOf(v.Memory[hash].Table), plan: v.Plan(hash)}
		o.blocks = v.send(hash, o.plan).Blocks
		spoil(&o)
		m, err := Maker{Source: v}.Adopt(hash, Sent{o.chunks, o.plan, o.blocks}, nil, o.plan)
		if (err == nil) != (name == "") || err == nil && !bytes.Contains(m.packed.Body, o.blocks[0].Coded) {
			t.Errorf("%q: %v", name, err)
		}
	}
}

// A base that is wrong in the same way for coding and for checking would give a patch that passes, and is useless.
func TestABaseThatIsDamagedInMemoryGivesNoMember(t *testing.T) {
	v := newVersions(1 << 20)
	v.Memory[v.old[0].Bundle].Body[1000] ^= 1
	if _, err := Code(v, v.now[0].Bundle, v.Plan(v.now[0].Bundle)); !errors.Is(err, bundle.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func FuzzMember(f *testing.F) {
	v := newVersions(60_000)
	p, members := v.pack()
	fuzzMember(f, v.Memory, p, members[0], v.Memory[v.now[0].Bundle])
}

// fuzzMember gives the reader a pack's first member with the right checksums, whatever its bytes are.
func fuzzMember(f *testing.F, v Memory, p *Pack, m *Member, plain Stored) {
	r, at := newReader(v), p.Places[0]
	part := func(from, to uint16) []byte {
		return must.Get(r.appendStretch(nil, Stretch{p.Hash, p.Table.DecodedOffset(int(from)), p.Table.DecodedOffset(int(to))}))
	}
	f.Add(part(at.First, at.Index), part(at.Index, at.End))
	ref := m.Ref(1)
	want := uncompressed(plain, 0, ref.Chunks())
	f.Fuzz(func(t *testing.T, blocks, index []byte) {
		var s Stored
		s.write(blocks)
		at := Place{Index: uint16(s.Table.Chunks())}
		s.write(index)
		at.End, v[p.Hash] = uint16(s.Table.Chunks()), s
		x, err := Open(v, ref, p.Hash, at)
		if err != nil {
			return
		}
		_, _ = x.Needs(v, 0, ref.Chunks())
		got := make([]byte, len(want))
		if err := x.Rebuild(v, 0, ref.Chunks(), got); (err == nil || x.Verify(v) == nil) && !bytes.Equal(got, want) {
			t.Fatal("wrong bytes passed")
		}
	})
}

func BenchmarkBundle(b *testing.B) {
	v := newVersions(90 << 20)
	p, members := v.pack()
	ref := members[0].Ref(1)
	x, frames := must.Get(Open(v, ref, p.Hash, p.Places[0])), make([]byte, ref.BodyLen)
	for name, pass := range map[string]func(){
		"code":    func() { must.Get(Code(v, ref.Hash, v.Plan(ref.Hash))) },
		"rebuild": func() { must.Do(x.Rebuild(v, 0, ref.Chunks(), frames)) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(int64(ref.BodyLen)); b.Loop(); {
				pass()
			}
		})
	}
}
