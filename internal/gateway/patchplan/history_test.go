package patchplan

import (
	"testing"

	"granary/internal/control/leaderapi"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

func TestTheLeaderIsSentTheSimplestPlansThatFit(t *testing.T) {
	var plans []leaderapi.BundlePlan
	long := make(patch.Plan, pack.MaxSegments)
	for i := range 200 {
		plans = append(plans, leaderapi.BundlePlan{Hash: xet.Hash{byte(i)}, Plan: long[:max(i%2*len(long), 1)]})
	}
	if got, want := len(simplest(plans)), 100+(mostSegments-100)/len(long); got != want {
		t.Errorf("%d plans are sent, not %d", got, want)
	}
}
