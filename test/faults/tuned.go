package faults

import (
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"granary/bench/checkpoint"
	"granary/internal/must"
)

const (
	tunedPath = "model.safetensors"
	tunedSize = 1200 << 10 // a pull patches only a file that lacks 1 MiB
	// A tuned file ends with its marker, in this many bytes.
	markerRoom = 64
	steadyPath = "frozen/layers.bin"
)

var tunedPaths = []string{markerPath, weightsPath, tunedPath, steadyPath}

var untuned = sync.OnceValue(func() []byte { return must.Get(io.ReadAll(checkpoint.New(1, tunedSize, 1).Files[0].Reader())) })

// tunedModelOf adds two files to a model, so that a pull uses each of its ways. One differs a little
// from commit to commit in every chunk, and is patched. The other differs only in its first chunk,
// and is mostly copied.
func tunedModelOf(marker []byte) model {
	m, tuned, steady := modelOf(marker), slices.Clone(untuned()), modelOf(nil).weights
	rng := rand.New(rand.NewChaCha8(sha256.Sum256(marker)))
	const header = 8 << 10
	for i := header; i < len(tuned); i += 2 + 2*rng.IntN(64) {
		tuned[i] ^= 1
	}
	copy(tuned[len(tuned)-markerRoom:], marker)
	copy(steady, marker)
	m.more = map[string][]byte{tunedPath: tuned, steadyPath: steady}
	return m
}
