package checkpoint

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestTrafficHasTheStandardShares(t *testing.T) {
	changes, orders, byZipf, empty := map[Change]int{}, map[Order]int{}, map[int]int{}, 0
	for _, group := range Traffic(rand.New(rand.NewPCG(1, 0)), 16, 400, 4) {
		repos := map[int]bool{}
		for _, p := range group {
			repos[p.Repo] = true
			changes[p.Change]++
			orders[p.Order]++
			if p.Order == ByZipf {
				byZipf[p.Repo]++
			}
			if p.EmptyCache {
				empty++
			}
		}
		if len(repos) != 4 {
			t.Fatalf("a group does not push to 4 repositories: %v", group)
		}
	}
	if !maps.Equal(changes, map[Change]int{Tensors: 200, Trained: 80, Rows: 40, Layout: 40, Everything: 40}) {
		t.Errorf("changes: %v", changes)
	}
	if orders[InTurn] != 200 || empty != 200 {
		t.Errorf("of 400 pushes, %d go in turn and %d have an empty cache", orders[InTurn], empty)
	}
	if byZipf[0] < 3*byZipf[15] {
		t.Errorf("the first repository is not much busier than the last: %v", byZipf)
	}
}
