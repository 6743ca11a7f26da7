package upkeep

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"granary/internal/must"
)

func TestWrongFolderGaugeReturnsToZero(t *testing.T) {
	defer clearMetrics()
	r := newRig(t, 30, 1)
	for _, why := range []string{"its pieces are listed on node-5", ""} {
		r.noteWrongFolder(r.restart(4), why)
		must.Do(r.probeNow(r.ctx, time.Second, func(n *vitals) bool { return n.ID == 4 }))
		must.Do(r.refresh())
		must.Do(r.publishMetrics())
		got := 0.0
		for _, family := range must.Get(prometheus.DefaultGatherer.Gather()) {
			for _, m := range family.GetMetric() {
				if family.GetName() == "granary_nodes" && m.GetLabel()[1].GetValue() == "wrong-folder" {
					got += m.GetGauge().GetValue()
				}
			}
		}
		if (got > 0) != (why != "") {
			t.Fatalf("with %q the gauge is %v", why, got)
		}
	}
}
