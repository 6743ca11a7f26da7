package tiers

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/fields"
	"granary/internal/format/huffman"
)

// exponents returns bytes whose high bits fall off as a float's exponent does, above so many bits of noise.
func exponents(n, noise int) []byte {
	rng, out := rand.New(rand.NewPCG(uint64(n), 1)), make([]byte, n)
	for i := range out {
		out[i] = byte(int(rng.ExpFloat64()*2.2)<<noise | rng.IntN(1<<noise))
	}
	return out
}

// inBothWays calls run with the vector code, if the processor has it, and without.
func inBothWays(run func()) {
	had := hasVector
	defer func() { hasVector = had }()
	run()
	hasVector = false
	run()
}

func roundTrip(t *testing.T, stream []byte) (coded []byte) {
	h := new(huffman.Coder)
	inBothWays(func() {
		again := Put(nil, slices.Clone(stream), h)
		if coded != nil && !bytes.Equal(coded, again) {
			t.Fatalf("the vector code and Go code %d bytes differently", len(stream))
		}
		coded = again
		r := fields.Reader{Rest: coded}
		if got := Get(&r, make([]byte, len(stream), len(stream)+Slack), &h.Decoder); !r.Done() || !bytes.Equal(got, stream) {
			t.Fatalf("%d bytes do not come back", len(stream))
		}
	})
	return coded
}

func TestExponentsAreCodedInTiersAtAnyLength(t *testing.T) {
	for noise := range mostPeeled + 1 {
		for n := 16 << 10; n <= 16<<10+group; n++ {
			coded := roundTrip(t, exponents(n, noise))
			if bits := 8 * float64(len(coded)) / float64(n); coded[1] == 0 || bits > float64(noise)+3 {
				t.Fatalf("%d bytes with %d bits of noise take %.2f bits each, in %d tiers", n, noise, bits, coded[1])
			}
		}
	}
}

// FuzzTiers uses its input as a stream, and as a coded one of n bytes.
func FuzzTiers(f *testing.F) {
	for noise := range mostPeeled + 1 {
		f.Add(exponents(1500, noise), uint16(7))
		f.Add(Put(nil, exponents(1031, noise), new(huffman.Coder)), uint16(1031))
	}
	f.Add(slices.Concat([]byte{0, 1, 'a', 'b', 'c'}, bytes.Repeat([]byte{0xff}, 16), []byte{1, 'd'}), uint16(33)) // codes after the last
	f.Fuzz(func(t *testing.T, in []byte, n uint16) {
		roundTrip(t, in[:min(len(in), 32<<10)])
		original, results := slices.Clone(in), [][]byte{}
		inBothWays(func() {
			// What the room had before differs each time, and must not show.
			memory, r := bytes.Repeat([]byte{byte(len(results))}, int(n)+Slack), fields.Reader{Rest: in}
			got := Get(&r, memory[:n], new(huffman.Decoder))
			if bytes.Count(memory[n:], []byte{byte(len(results))}) != Slack || len(got) != int(n) {
				t.Fatal("it wrote past its room, or gave another length")
			} else if r.Failed {
				got = nil
			}
			results = append(results, got)
		})
		if !bytes.Equal(results[0], results[1]) || !bytes.Equal(in, original) {
			t.Fatal("two readings differ, or the input has changed")
		}
	})
}
