package rendezvous

import (
	"slices"
	"testing"
)

// The tests of packages kept and cache pin Score in the same way.
func TestScoreNameIsThatOfEarlierReleases(t *testing.T) {
	if got := ScoreName("gateway-0", [32]byte{1, 2, 3}); got != 0x9ab8bee622c4e3b1 {
		t.Errorf("the score is %#x", got)
	}
}

func TestOnlyHigherScoresRankAbove(t *testing.T) {
	above, below := Rank([]uint64{3, 9, 5, 1, 7}, 5, func(n uint64) uint64 { return n })
	if !slices.Equal(above, []uint64{9, 7}) || !slices.Equal(below, []uint64{5, 3, 1}) {
		t.Errorf("%v rank above 5, and %v below", above, below)
	}
}

// A gateway scores every other gateway for each page that it reads.
func TestScoreDoesNotAllocate(t *testing.T) {
	if n := testing.AllocsPerRun(10, func() { Score(1, 2, 3) }); n != 0 {
		t.Errorf("it makes %v allocations", n)
	}
}
