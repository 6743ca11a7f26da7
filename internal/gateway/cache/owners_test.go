package cache

import (
	"fmt"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// fixedRoster is a cluster that never changes, as its first member sees it.
type fixedRoster struct{ roster *remote.Roster }

func (f fixedRoster) Self() storage.Node     { return f.roster.Members[0].Node }
func (f fixedRoster) Roster() *remote.Roster { return f.roster }

// If gateways of two releases ranked each other differently, they could wait for each other in a circle.
func TestGatewaysRankAsInEarlierReleases(t *testing.T) {
	var members []remote.Member
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		m := remote.Member{Node: storage.Node{ID: catalog.NodeID(i + 1), Name: name, Role: storage.Gateway}}
		m.Up = true
		members = append(members, m)
	}
	p := newPeers(nil, fixedRoster{remote.NewRoster(members, 0)})
	names := func(gateways []gateway) (all string) {
		for _, g := range gateways {
			all += g.Name
		}
		return all
	}
	var got string
	for i := range 10 {
		s := share{gen: uint64(i/3) * 1_000_000_007, number: i % 3}
		above, below := p.ranked(s)
		got += fmt.Sprintf("%sA%s:%d ", names(above), names(below), p.claimTo(s))
	}
	if want := "eAfdcb:1 bAdcfe:1 dfcAbe:0 cAfbde:1 Adbfce:2 cbdfAe:0 Abcdfe:2 efAcdb:0 defAbc:0 bfeAcd:0 "; got != want {
		t.Errorf("the ranks are %q, want %q", got, want)
	}
}
