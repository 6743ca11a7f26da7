package sha256lanes

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNoClaimChangesASum(t *testing.T) {
	for seed := range byte(60) {
		rng := rand.New(rand.NewPCG(uint64(seed), 0))
		data, h := noise(seed, 1+rng.IntN(3<<20)), New()
		for _, s := range sectionsOf(data, rng) {
			block, claimed := data[s.Offset:][:s.Len], slices.Clone(s.Waypoints)
			switch way := rng.IntN(12); {
			case way == 0:
				h.Add(block)
				continue
			case len(claimed) == 0:
			case way == 1:
				claimed[rng.IntN(len(claimed))][rng.IntN(32)]++
			case way == 2:
				claimed = claimed[1:]
			case way == 3 && seed%2 == 1:
				block[rng.IntN(len(block))]++
			}
			h.AddNow(block, claimed)
		}
		if h.Sum() != sha256.Sum256(data) {
			t.Errorf("stream %d has the wrong sum", seed)
		}
	}
}

func BenchmarkAddNow(b *testing.B) {
	const blockLen = 1<<20 - 40_001
	data := noise(1, 256*blockLen)
	waypoints := New().AddWithWaypoints(data)
	waypoints.Within(0, 0)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		h := New()
		for at := int64(0); at < int64(len(data)); at += blockLen {
			h.AddNow(data[at:][:blockLen], waypoints.Within(at, at+blockLen))
		}
	}
}
