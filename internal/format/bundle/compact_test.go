package bundle

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/xet"
)

func TestChunkSetsAgreeWithListsOfFlags(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	draw := func() (s ChunkSet, flags [70]bool) {
		for range rng.IntN(6) {
			from := rng.IntN(50)
			to := from + rng.IntN(20)
			for s.Add(from, to); from < to; from++ {
				flags[from] = true
			}
		}
		return s, flags
	}
	for range 2000 {
		a, inA := draw()
		b, inB := draw()
		var want ChunkSet
		n, meets := 0, false
		for i := range inA {
			meets = meets || inA[i] && inB[i]
			if inA[i] && !inB[i] {
				want.Add(i, i+1)
				n++
			}
		}
		got, last := a.Minus(b), -1
		var again ChunkSet
		for from, to := range got.Runs() {
			if from <= last || from >= to {
				t.Fatalf("%08b has a run from %d to %d", got, from, to)
			}
			again.Add(from, to)
			last = to
		}
		if !bytes.Equal(got, want) || !bytes.Equal(again, want) || got.Len() != n || a.Meets(b) != meets || a.Has(9) != inA[9] {
			t.Fatalf("%08b minus %08b is %08b, with runs %08b, and not %08b", a, b, got, again, want)
		}
	}
}

func TestCompactionLeavesNothingOfADroppedChunk(t *testing.T) {
	var table Table
	var frames [][]byte
	for i := range 6 {
		frames = append(frames, bytes.Repeat([]byte{byte(0xf0 + i)}, 20+i))
		table = table.Append(xet.Hash(bytes.Repeat(frames[i][:1], 32)), frames[i], frames[i])
	}
	whole := append(bytes.Join(frames, nil), table...)
	ref, stored := table.Ref(1, xet.Hash{1}), slices.Clone(whole)
	var dropped ChunkSet
	for _, drop := range []int{5, 0, 2, 3} {
		var err error
		if ref, stored, err = Compact(ref, stored, Chunks(drop, drop+1), ref.Gen+1); err != nil {
			t.Fatal(err)
		}
		dropped.Add(drop, drop+1)
		now := Table(stored[ref.BodyLen:])
		if !bytes.Equal(now.Dropped(), dropped) || bytes.Contains(stored, frames[drop][:2]) {
			t.Fatalf("after chunk %d, the table lacks %08b and the bytes are %x", drop, now.Dropped(), stored)
		}
		for i, frame := range frames {
			got := stored[now.Offset(i):now.Offset(i+1)]
			if now.DecodedOffset(i+1) != table.DecodedOffset(i+1) || !dropped.Has(i) && (!bytes.Equal(got, frame) || now.Hash(i) != table.Hash(i) || now.Check(i, i+1, got) != nil) {
				t.Fatalf("after chunk %d, chunk %d has changed", drop, i)
			}
		}
	}

	whole[25] ^= 1
	if _, _, err := Compact(table.Ref(1, xet.Hash{1}), whole, Chunks(0, 1), 2); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("a flipped bit gives %v", err)
	}
}
