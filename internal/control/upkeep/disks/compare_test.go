package disks

import (
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/piece"
)

func TestMergingPagesFindsEveryDifference(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var want []Expected
		var have []piece.Info
		var lacking, stray, lacks, extra []piece.Name
		for gen := range rng.Uint64N(40) {
			name := piece.Name{Gen: gen / 2, Attempt: gen}
			listed, there, size, missing := rng.IntN(3) > 0, rng.IntN(3) > 0, rng.Int64N(4)/3, rng.IntN(5) == 0
			if listed {
				want = append(want, Expected{name, 0, missing})
			}
			if there {
				have = append(have, piece.Info{Name: name, Size: size})
			}
			if listed && !missing && (!there || size != 0) {
				lacking = append(lacking, name)
			} else if there && !listed {
				stray = append(stray, name)
			}
		}
		for more := true; more; {
			n := min(1+rng.IntN(10), len(have))
			more = n < len(have)
			var d Difference
			want, d = ComparePage(want, piece.ListPage{Pieces: have[:n], More: more})
			have, lacks = have[n:], append(lacks, d.Lacks...)
			for _, e := range d.Extra {
				extra = append(extra, e.Name)
			}
		}
		if !slices.Equal(lacks, lacking) || !slices.Equal(extra, stray) {
			t.Fatalf("seed %d: found %v lacking and %v stray, want %v and %v", seed, lacks, extra, lacking, stray)
		}
	}
}
