package upkeep_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/must"
)

func TestWrongFolderGaugeReturnsToZero(t *testing.T) {
	defer upkeep.ClearMetrics()
	r := upkeeptest.NewRig(t, 30, 1)
	for _, why := range []string{"its pieces are listed on node-5", ""} {
		r.Health.NoteFolder(r.Restart(4), why)
		must.Do(r.Health.ProbeAll(r.Ctx))
		must.Do(r.Health.Refresh())
		must.Do(r.Reporter.PublishMetrics())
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

func TestADrainingStagerIsCountedUntilItsDrainIsCancelled(t *testing.T) {
	defer upkeep.ClearMetrics()
	r := upkeeptest.NewRig(t, 30, 1)
	for _, want := range []float64{1, 0} {
		must.Get(remote.Do(r.Ctx, r.Cluster, storage.DrainNode{Name: "node-1", Draining: want == 1}))
		must.Do(r.Health.Refresh())
		must.Do(r.Reporter.PublishMetrics())
		got := 0.0
		for _, family := range must.Get(prometheus.DefaultGatherer.Gather()) {
			for _, m := range family.GetMetric() {
				if family.GetName() == "granary_draining_nodes" && m.GetLabel()[0].GetValue() == "stager" {
					got += m.GetGauge().GetValue()
				}
			}
		}
		if got != want {
			t.Fatalf("the gauge is %v, want %v", got, want)
		}
	}
}
