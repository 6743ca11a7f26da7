package upload

import (
	"testing"

	"granary/internal/must"
	"granary/internal/stager/kept"
)

func TestAStagerThatIsDownRanksAfterThoseThatWereOnlyLate(t *testing.T) {
	r := newRig(t, 0)
	down := r.all[0].node.ID
	r.control.SetDown(down)
	must.Do(r.stagers.cluster.Refresh(t.Context()))
	for gen := range uint64(50) {
		for _, s := range r.all[1:] {
			r.stagers.shun(s.node.ID)
		}
		if ranked := r.stagers.ranked(gen, false); ranked[len(ranked)-1].ID != down {
			t.Fatalf("%s ranks last", ranked[len(ranked)-1].Name)
		}
	}
}

func TestASecondHolderGetsACopyUnlessItIsFarBusierThanTheOthers(t *testing.T) {
	const gen = 7
	s := newRig(t, 0).stagers
	all := kept.Successors(s.cluster.Roster(), gen)
	for _, m := range all {
		s.load(m.ID, 10*largestBuffer)
	}
	s.load(all[1].ID, largestBuffer)
	for _, want := range []int{1, 1, len(all) - 1} { // with 13, 15 and 17 copies under way
		s.load(all[1].ID, 2*largestBuffer)
		if ranked := s.ranked(gen, false); ranked[0].ID != all[0].ID || ranked[want].ID != all[1].ID {
			t.Errorf("with %d copies under way, the second holder is not number %d", s.sending[all[1].ID]/largestBuffer, want)
		}
	}
}
