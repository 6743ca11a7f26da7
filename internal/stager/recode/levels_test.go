package recode

import (
	"math"
	"testing"

	"granary/internal/catalog/storage"
)

// The costs are those of really training SmolLM2-135M by reinforcement learning, where one level of patches takes 0.051.
func TestGroupsOfALongRunCostLittleMoreThanTheBest(t *testing.T) {
	const versions = 64
	cost := func(steps int) float64 { return 0.0051 * math.Pow(float64(steps), 0.6) }
	total := func(startsGroup func(version, intermediate int, spent float64) bool) (all float64) {
		intermediate, spent := 1, cost(1)
		for version := 2; version < versions; version++ {
			if startsGroup(version, intermediate, spent) {
				all, intermediate, spent = all+spent, version, cost(version)
			} else {
				spent += cost(version - intermediate)
			}
		}
		return (0.86 + all + spent) / versions
	}
	got := total(func(version, intermediate int, spent float64) bool {
		c := storage.Candidate{Cost: cost(intermediate), MeanCost: spent / float64(version-intermediate)}
		return !isWorthLeaningOn(c, cost(version-1-intermediate))
	})
	for length := 1; length < versions; length++ {
		if fixed := total(func(version, intermediate int, _ float64) bool { return version-intermediate == length }); got > 1.02*fixed {
			t.Errorf("the run takes %.4f, and %.4f in groups of %d", got, fixed, length)
		}
	}
}
