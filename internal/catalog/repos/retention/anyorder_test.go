package retention_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"granary/test/trainer"
)

// losesAStep plays a job whose ranks send folders of their own in any order. After some whole steps, each of its steps lacks a piece.
func losesAStep(t *testing.T, seed uint64, ranks, last int) bool {
	const whole, broken = 5, 12
	rng, w := rand.New(rand.NewPCG(seed, 0)), newTrained(t, last)
	for step := range whole + broken {
		var files []trainer.File
		order := rng.Perm(ranks)
		if step >= whole {
			order = order[:1+rng.IntN(ranks-1)]
		}
		for _, rank := range order {
			files = append(files, trainer.File{Path: fmt.Sprintf("rank_%d/model.pt", rank), Seed: uint64(1 + step*ranks + rank), Size: 1000})
			c := trainer.Commit{Summary: "Upload", Add: files[len(files)-1:]}
			if len(files) == ranks {
				c.Whole = files
			}
			w.commit("main", c)
		}
	}
	w.wholes["main"], w.rule.Last = w.wholes["main"][whole-1:], 1
	return !w.hasLastCheckpoints("main")
}

// With fewer ranks, broken steps can add up to whole rounds by chance.
func TestRanksThatFinishInAnyOrderKeepTheirLastWholeStep(t *testing.T) {
	for seed := range uint64(6) {
		last := 1 + int(seed%3)
		if losesAStep(t, seed, 8, last) {
			t.Errorf("seed %d has lost its last whole step under --last %d", seed, last)
		}
	}
}
