package crc32c

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestUpdateAgreesWithTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	rng, data := rand.New(source), make([]byte, 4<<20+64)
	_, _ = source.Read(data)
	for n := range 3000 {
		if n > 2500 {
			n = rng.IntN(1 << rng.IntN(23))
		}
		sum, b := rng.Uint32(), data[rng.IntN(64):][:n]
		if got, want := Update(sum, b), crc32.Update(sum, table, b); got != want {
			t.Fatalf("%d bytes after %#x give %#x, want %#x", n, sum, got, want)
		}
	}
}

func BenchmarkChunk(b *testing.B) {
	chunk := make([]byte, 64<<10)[3:]
	for name, pass := range map[string]func(){
		"ours":     func() { Update(0, chunk) },
		"standard": func() { crc32.Update(0, table, chunk) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(int64(len(chunk))); b.Loop(); {
				pass()
			}
		})
	}
}
