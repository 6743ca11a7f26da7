package health_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/control/upkeep/upkeeptest"
)

func TestANewLeaderTakesAStagerForDownUntilItAnswers(t *testing.T) {
	r := upkeeptest.NewRig(t, 2, 0)
	r.Hear(0)
	r.Elect()
	if down := r.Health.Down(); !slices.Equal(down, []catalog.NodeID{1, 2, 3}) {
		t.Errorf("before any probe, %v are down", down)
	}
	r.Hear(1)
	if down := r.Health.Down(); !slices.Equal(down, []catalog.NodeID{5}) {
		t.Errorf("after all but one host have answered, %v are down", down)
	}
}
