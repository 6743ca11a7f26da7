package upload

import (
	"testing"

	"granary/internal/must"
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
