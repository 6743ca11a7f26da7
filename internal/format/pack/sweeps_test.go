package pack

import (
	"bytes"
	oldrand "math/rand"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/quick"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// run saves versions of some tensors of one length. Each version's first bundle is the one that tests look at.
type run struct {
	Memory
	rng    *rand.Rand
	data   []byte
	each   int
	places []patch.Segment // where each tensor lies in the last version
}

func newRun(seed uint64, tensors, each int) *run {
	data, _ := weights(tensors * each)
	return &run{Memory{}, rand.New(rand.NewPCG(seed, 1)), data, each, make([]patch.Segment, tensors)}
}

// layouts deal tensors to bundles. A version in one bundle merges the ranks of the version before.
var layouts = []func(r *run) (bundles [][]int){
	(*run).inOrder, (*run).shuffled,
	func(r *run) [][]int { all := r.inOrder(); slices.Reverse(all[0]); return all },
	func(r *run) [][]int { return r.dealt(2 + r.rng.IntN(MaxIntermediates-1)) },
	func(r *run) [][]int { // Some tensors are saved twice, as tied weights are.
		return [][]int{slices.Concat(r.inOrder()[0], r.shuffled()[0][:len(r.places)/8])}
	},
}

func (r *run) inOrder() [][]int  { return r.dealt(1) }
func (r *run) shuffled() [][]int { return [][]int{r.rng.Perm(len(r.places))} }

func (r *run) dealt(ranks int) [][]int {
	bundles := make([][]int, ranks)
	for i := range r.places {
		bundles[i%ranks] = append(bundles[i%ranks], i)
	}
	return bundles
}

// save trains a little, and stores the next version. It returns its bundles, and their plans against the version before.
func (r *run) save(layout [][]int) (hashes []xet.Hash, plans []patch.Plan) {
	for at := 0; at < len(r.data); at += 2 * (1 + r.rng.IntN(500)) {
		r.data[at] ^= 1
	}
	before := slices.Clone(r.places)
	for _, tensors := range layout {
		var saved []byte
		var plan patch.Plan
		for _, i := range tensors {
			plan = plan.Append(patch.Segment{Offset: int64(len(saved)), Len: r.each, Kind: patch.BFloat16, Base: before[i].Base, BaseOffset: before[i].BaseOffset})
			saved = append(saved, r.data[i*r.each:][:r.each]...)
		}
		hash := r.store(saved).Bundle
		for place, i := range tensors {
			r.places[i] = patch.Segment{Base: hash.String(), BaseOffset: int64(place * r.each)}
		}
		hashes, plans = append(hashes, hash), append(plans, plan)
	}
	return hashes, plans
}

// work rebuilds a bundle in sweeps of n bytes, and counts the decoded bytes of the chunks that this reads. Each must have been expected.
func (r *run) work(t *testing.T, hash xet.Hash, x *Index, n int) int {
	src, chunks := &counting{Memory: r.Memory, t: t}, x.Table.Chunks()
	got := make([]byte, x.Table.Offset(chunks))
	err := must.Get(x.Sweeping(r, 0, chunks, n)).Rebuild(src, 0, chunks, got)
	if err != nil || !bytes.Equal(got, uncompressed(r.Memory[hash], 0, chunks)) {
		t.Errorf("in sweeps of %d bytes the bundle is wrong (%v)", n, err)
	}
	return src.decoded
}

type counting struct {
	Memory
	t        *testing.T
	expected []Base
	decoded  int
}

func (c *counting) ExpectFrames(chunks []Base) { c.expected = chunks }

func (c *counting) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	if !slices.ContainsFunc(c.expected, func(b Base) bool { return b.Hash == hash && b.Chunks.Has(from) && b.Chunks.Has(to-1) }) {
		c.t.Fatalf("chunks %d to %d were not expected", from, to)
	}
	c.decoded += c.Memory[hash].Table.DecodedOffset(to) - c.Memory[hash].Table.DecodedOffset(from)
	return c.Memory.Frames(hash, from, to)
}

// needed is the decoded length of the chunks without which a bundle cannot be rebuilt.
func (r *run) needed(x *Index) (n int) {
	for _, b := range must.Get(x.Needs(r, 0, x.Table.Chunks())) {
		for from, to := range b.Chunks.Runs() {
			n += r.Memory[b.Hash].Table.DecodedOffset(to) - r.Memory[b.Hash].Table.DecodedOffset(from)
		}
	}
	return n
}

func TestWhateverTheLayoutsReadingAPatchTakesWorkInProportion(t *testing.T) {
	var dear, cheap int
	isInProportion := func(seed uint64, sizeChoice uint8, layoutChoices [3]uint8) bool {
		size := []struct{ tensors, each int }{{1500, 160}, {600, 4 << 10}, {300, 32 << 10}, {32, 300_000}}[sizeChoice%4]
		r := newRun(seed, size.tensors, size.each)
		next := func(version int) ([]xet.Hash, []patch.Plan) {
			return r.save(layouts[int(layoutChoices[version])%len(layouts)](r))
		}
		next(0)
		src := leaningOn{r, map[xet.Hash]*Index{}}
		for version := 1; version <= 2; version++ {
			hashes, plans := next(version)
			for i, hash := range hashes {
				src.indexes[hash] = r.patched(src, hash, plans[i])[hash]
			}
			x, length := src.indexes[hashes[0]], patch.Request(plans[0]).Len()
			// With memory enough, hardly any chunk is decoded twice. With less, that happens once for each sweep of each level.
			sweeps := len(r.data)/(LeastSweepLen-patch.BlockLen) + 1
			roomy, tight, needed := r.work(t, hashes[0], x, xet.MaxBundleDecoded), r.work(t, hashes[0], x, LeastSweepLen), r.needed(x)
			if roomy > 2*needed || tight > 2*sweeps*sweeps*needed {
				t.Errorf("version %d needs %d bytes, and decodes %d, or %d with little memory", version, needed, roomy, tight)
			}
			if must.Get(IsDear(src, plans[0])) {
				dear++
				continue
			}
			cheap++
			if tight > (mostWork+1)*length+freeWork { // IsDear cannot know where blocks will be cut, nor the patch's length.
				t.Errorf("version %d has %d bytes and is not dear, but decodes %d", version, length, tight)
			}
		}
		return !t.Failed()
	}
	if err := quick.Check(isInProportion, &quick.Config{MaxCount: 30, Rand: oldrand.New(oldrand.NewSource(1))}); err != nil {
		t.Error(err)
	} else if dear == 0 || cheap < 2*dear {
		t.Errorf("%d plans were dear, and %d were not", dear, cheap)
	}
}

func TestAPatchThatFollowsItsBaseIsReadBlockByBlock(t *testing.T) {
	d := newDeepVersion(9 << 20)
	p, m := d.code()
	x := must.Get(Open(d.carriers, m.Ref(1), p.Hash, p.Places[0]))
	x = must.Get(x.Sweeping(d.carriers, 0, x.Table.Chunks(), LeastSweepLen))
	if x.SweepMemory(0, x.Table.Chunks()) > 0 || must.Get(IsDear(leaningOn{d.carriers, d.intermediates}, d.sent.Plan)) {
		t.Error("an ordinary step counts as scattered, or as dear")
	}
}

// slowTables is a Source that counts how often its caller would wait for tables.
type slowTables struct {
	Memory
	loaded []xet.Hash
	waits  int
}

func (s *slowTables) LoadTables(hashes []xet.Hash) error {
	if slices.ContainsFunc(hashes, func(hash xet.Hash) bool { return !slices.Contains(s.loaded, hash) }) {
		s.loaded, s.waits = append(s.loaded, hashes...), s.waits+1
	}
	return nil
}

func (s *slowTables) Table(hash xet.Hash) (bundle.Table, error) {
	must.Do(s.LoadTables([]xet.Hash{hash}))
	return s.Memory.Table(hash)
}

func TestTheTablesOfAllBasesAreAskedForTogether(t *testing.T) {
	r := newRun(1, 240, 1000)
	r.save(r.dealt(60))
	hashes, plans := r.save(r.inOrder())
	x, src := r.patched(r, hashes[0], plans[0])[hashes[0]], &slowTables{Memory: r.Memory}
	if needs := must.Get(x.Needs(src, 0, x.Table.Chunks())); len(needs) != 61 || src.waits > 2 {
		t.Errorf("the tables of %d carriers came in %d turns", len(needs), src.waits)
	}
}
