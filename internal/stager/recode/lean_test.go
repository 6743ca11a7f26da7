package recode

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

func TestAPatchLeansOnlyOnBasesThatTheLeaderHasChecked(t *testing.T) {
	previous, checked, unknown := xet.Hash{1}, xet.Hash{2}, xet.Hash{3}
	b := leaderapi.BundlePlan{Plan: patch.Plan{{Len: 1, Base: previous.String()}}, Foreign: map[xet.Hash]catalog.RepoID{checked: 7}}
	for base, want := range map[xet.Hash]bool{previous: true, checked: true, unknown: false} {
		if got := (Leaning{Needs: []pack.Base{{Hash: base}}}).isAllowedBy(b); got != want {
			t.Errorf("base %d is allowed: %t", base[0], got)
		}
	}
}
