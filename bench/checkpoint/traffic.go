package checkpoint

import "math/rand/v2"

// DrawChange picks a change from the standard traffic: 60% replace tensors, 15%
// edit rows, 15% change the layout and 10% change everything.
func DrawChange(rng *rand.Rand) Change {
	switch p := rng.IntN(100); {
	case p < 60:
		return Tensors
	case p < 75:
		return Rows
	case p < 90:
		return Layout
	default:
		return Everything
	}
}

// DrawZipf picks one of n repositories, the k-th with weight 1/k.
func DrawZipf(rng *rand.Rand, n int) int {
	// The library needs an exponent above 1.
	return int(rand.NewZipf(rng, 1.0001, 1, uint64(n-1)).Uint64())
}
