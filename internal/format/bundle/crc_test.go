package bundle

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestChecksumMatchesTheStandardLibrary(t *testing.T) {
	data, rng := make([]byte, 200_000), rand.New(rand.NewPCG(1, 2))
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for n := range 3000 {
		if n > 2000 {
			n = rng.IntN(len(data) - 64)
		}
		start, b := rng.Uint32(), data[rng.IntN(64):][:n]
		if got, want := extendChecksum(start, b), crc32.Update(start, castagnoli, b); got != want {
			t.Fatalf("%d bytes give %08x, not %08x", n, got, want)
		}
	}
}

// BenchmarkChecksum goes frame by frame through bytes that are in the processor's cache, and through some that are not.
func BenchmarkChecksum(b *testing.B) {
	const frame = 55_001
	data := make([]byte, 512<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, c := range []struct {
		name string
		span int
		sum  func([]byte) uint32
	}{
		{"cached", 4 * frame, Checksum},
		{"cached/library", 4 * frame, func(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }},
		{"memory", len(data), Checksum},
		{"memory/library", len(data), func(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.SetBytes(frame)
			for i := 0; b.Loop(); i++ {
				c.sum(data[i%(c.span/frame)*frame:][:frame])
			}
		})
	}
}
