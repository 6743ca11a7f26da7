package fleet

import (
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog/storage"
)

func TestMarginIsWhatLosingTheLargestDomainsLeaves(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var spread Spread
		shares, left := make([]int, 1+rng.IntN(40)), rng.IntN(storage.Shards+1)
		for range left {
			domain := rng.IntN(len(shares))
			spread[shares[domain]]++
			shares[domain]++
		}
		slices.Sort(shares)
		want := 0
		for _, share := range slices.Backward(shares) {
			left -= share
			if left >= storage.ShardsNeeded {
				want++
			}
		}
		if got := spread.Margin(storage.ShardsNeeded); got != want {
			t.Fatalf("%v can lose %d domains, want %d", shares, got, want)
		}
	}
}
