package kept

import (
	"fmt"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// Nodes of different releases must agree on each keeper, and the copies on disk lie where earlier releases put them.
func TestKeepersAreThoseOfEarlierReleases(t *testing.T) {
	var members []remote.Member
	for id := catalog.NodeID(1); id <= 9; id++ {
		m := remote.Member{Node: storage.Node{ID: id, Role: storage.Stager}}
		m.Up = id != 4
		members = append(members, m)
	}
	roster, got := remote.NewRoster(members, 0), ""
	for gen := range uint64(40) {
		keeper, _ := Keeper(roster, gen*1_000_000_007)
		got += fmt.Sprint(keeper.ID)
	}
	if want := "7892772732253178635261279536651217237686"; got != want {
		t.Errorf("the keepers are %s, want %s", got, want)
	}
}
