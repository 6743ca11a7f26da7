package main

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/must"
)

func TestMountedFileGivesTheGeneratorsBytes(t *testing.T) {
	file := checkpoint.New(1, 2*mountBlock+mountBlock/2, 1).Files[0]
	whole := must.Get(io.ReadAll(file.Reader()))
	handle, _, _ := (&mountedFile{file: file}).Open(t.Context(), 0)
	rng := rand.New(rand.NewPCG(1, 0))
	for _, near := range []int{0, mountBlock, 2 * mountBlock, len(whole), mountBlock} {
		for range 20 {
			at, p := max(near-rng.IntN(1<<20)+1000, 0), make([]byte, rng.IntN(1<<20))
			result, _ := handle.(*openFile).Read(t.Context(), p, int64(at))
			got, _ := result.Bytes(p)
			if !bytes.Equal(got, whole[min(at, len(whole)):min(at+len(p), len(whole))]) {
				t.Fatalf("%d bytes at %d differ", len(p), at)
			}
		}
	}
}
