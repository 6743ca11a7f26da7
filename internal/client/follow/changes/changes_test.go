package changes

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomBytes(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// disturb changes about one byte in every so many.
func disturb(random *rand.Rand, b []byte, every int) {
	for i := random.IntN(every); i < len(b); i += 1 + random.IntN(2*every-1) {
		b[i] += byte(1 + random.IntN(255))
	}
}

func write(s Set, indices, values, tensor []byte, width int) {
	for _, some := range s.Slices() {
		some.Write(indices[4*some.Before:], values[int64(width)*some.Before:], tensor)
	}
}

// members returns what Write gives, once it has checked the values.
func members(t *testing.T, s Set, tensor []byte, width int) (all []int) {
	t.Helper()
	indices, values := make([]byte, 4*s.Count()), make([]byte, int64(width)*s.Count())
	write(s, indices, values, tensor, width)
	for index := range slices.Chunk(indices, 4) {
		i := int(binary.NativeEndian.Uint32(index))
		if !bytes.Equal(values[len(all)*width:][:width], tensor[i*width:][:width]) {
			t.Fatalf("element %d has another's value", i)
		}
		all = append(all, i)
	}
	return all
}

// differing returns the elements in which any version differs from the next.
func differing(width int, versions ...[]byte) (all []int) {
	for at := 0; at < len(versions[0]); at += width {
		if slices.ContainsFunc(versions, func(v []byte) bool { return !bytes.Equal(v[at:at+width], versions[0][at:at+width]) }) {
			all = append(all, at/width)
		}
	}
	return all
}

func TestDifferencesAreFoundAtAnyLengthAndDensity(t *testing.T) {
	random, list := rand.New(rand.NewPCG(1, 1)), new(offsetList)
	for _, n := range []int{0, 1, 7, 8, 63, 64, 65, 1000, spanLen - 1, spanLen} {
		for _, every := range []int{1, 2, 13, 100, 1 << 20} {
			a := randomBytes(random, n)
			b := slices.Clone(a)
			disturb(random, b, every)
			if !slices.EqualFunc(list.differences(a, b), differing(1, a, b), func(got uint16, want int) bool { return int(got) == want }) {
				t.Errorf("%d bytes, with one in %d changed, have other differences", n, every)
			}
		}
	}
}

func TestALogKnowsWhatStepsHaveChangedAndUndoesThem(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		file := randomBytes(random, 700_000)
		log, versions := NewLog(file), [][]byte{slices.Clone(file)}
		for range 1 + seed%3 {
			var blocks [][2]int
			for at := 0; at < len(file); at += blocks[len(blocks)-1][1] {
				blocks = append(blocks, [2]int{at, min(1+random.IntN(200_000), len(file)-at)})
			}
			for _, i := range random.Perm(len(blocks)) {
				log.Change(int64(blocks[i][0]), blocks[i][1], func(data []byte) { disturb(random, data, 300) })
			}
			versions = append(versions, slices.Clone(file))
		}
		width, from := 1<<(seed%4), random.IntN(70_000)
		to := from + 600_000
		var tensors [][]byte
		union := None(int64(to-from), width)
		for i, v := range versions {
			tensors = append(tensors, v[from:to])
			union = union.Union(Between(tensors[max(i-1, 0)], tensors[i], width))
		}
		want := differing(width, tensors...)
		for name, set := range map[string]Set{"log": log.Summary().Within(int64(from), int64(to), width), "union": union} {
			if !slices.Equal(members(t, set, file[from:to], width), want) {
				t.Errorf("seed %d: the %s has other elements than those that have changed", seed, name)
			}
		}
		if !log.Undo() || !bytes.Equal(file, versions[0]) {
			t.Errorf("seed %d: the changes were not undone", seed)
		}
	}
}

func TestDenseChangesTakeLittleMemoryAndSpareTheirNeighbours(t *testing.T) {
	const size, dense = 4 << 20, 2<<20 + 100
	random := rand.New(rand.NewPCG(3, 3))
	file := randomBytes(random, size)
	log := NewLog(file)
	log.Change(0, size, func(data []byte) { disturb(random, data[:dense], 1) })
	changed, summary := slices.Clone(file), log.Summary()
	if log.listed > size/listedShare+spanLen/denseShare { // The span in which they end is not dense.
		t.Errorf("%d changes are listed", log.listed)
	}
	if !summary.Within(0, dense, 2).IsAll() || summary.Within(dense, size, 2).Count() != 0 {
		t.Error("the dense tensor is to be whole, and the next unchanged")
	}
	if got := members(t, summary.Within(dense-6, size, 4), file[dense-6:], 4); !slices.Equal(got, []int{0, 1}) {
		t.Errorf("a tensor that begins within the dense bytes has the changes %v", got)
	}
	if log.Undo() || !bytes.Equal(file, changed) {
		t.Error("a log that lacks old bytes must undo nothing")
	}
}

func TestALogThatHasLostTrackHasEverything(t *testing.T) {
	log := NewLog(make([]byte, 1<<20))
	log.Change(5, 1, func(data []byte) { data[0]++ })
	log.LoseTrack()
	if !log.Summary().Within(900_000, 900_002, 2).IsAll() || log.Undo() {
		t.Error("it vouches for bytes that it has not seen")
	}
}

func TestALargeTensorIsWrittenInSlices(t *testing.T) {
	old, now := make([]byte, 9<<20), make([]byte, 9<<20)
	disturb(rand.New(rand.NewPCG(5, 5)), now, 10_000)
	var want []int
	for i, b := range now {
		if b != 0 {
			want = append(want, i)
		}
	}
	if set := Between(old, now, 1); len(set.Slices()) != 3 || !slices.Equal(members(t, set, now, 1), want) {
		t.Errorf("its %d slices have other elements than those that have changed", len(set.Slices()))
	}
}

func TestAUnionLeavesItsSetsAsTheyWere(t *testing.T) {
	none, a, b := make([]byte, 100), make([]byte, 100), make([]byte, 100)
	a[1], b[2] = 1, 1
	first := Between(none, a, 1)
	if both := first.Union(Between(none, b, 1)); both.Count() != 2 || !slices.Equal(members(t, first, a, 1), []int{1}) {
		t.Error("the union is wrong, or has changed its first set")
	}
}

func TestIndicesBeyond31BitsAreWide(t *testing.T) {
	const last = 5<<30 - 1
	set := builder{Set: None(last+1, 1)}
	set.addRange(last, last+1)
	indices := make([]int64, 1)
	for _, some := range set.finish().Slices() {
		writeIndices(indices[some.Before:], some)
	}
	if set.IndexWidth() != 8 || indices[0] != last {
		t.Errorf("the index is %d, in %d bytes", indices[0], set.IndexWidth())
	}
}

// BenchmarkAStep changes one in fifty of 16-bit weights.
func BenchmarkAStep(b *testing.B) {
	const size, block = 64 << 20, 1 << 20
	random := rand.New(rand.NewPCG(4, 4))
	file, next := make([]byte, size), make([]byte, size)
	disturb(random, next, 100)
	var log *Log
	var set Set
	b.Run("log", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			b.StopTimer()
			clear(file)
			b.StartTimer()
			log = NewLog(file)
			for at := 0; at < size; at += block {
				log.Change(int64(at), block, func(data []byte) { copy(data, next[at:]) })
			}
		}
	})
	b.Run("set", func(b *testing.B) {
		b.SetBytes(size)
		for b.Loop() {
			set = log.Summary().Within(0, size, 2)
		}
	})
	b.Run("write", func(b *testing.B) {
		b.SetBytes(size)
		indices, values := make([]byte, 4*set.Count()), make([]byte, 2*set.Count())
		for b.Loop() {
			write(set, indices, values, file, 2)
		}
	})
}
