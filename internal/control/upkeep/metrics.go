package upkeep

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// Only the leader has values for these gauges.
var (
	bundlesGauge = gauge("granary_bundles", "Bundles by state.", "state")
	shardsGauge  = gauge("granary_bundles_by_shards_left", "Placed bundles by the shards within reach.", "shards")
	nodesGauge   = gauge("granary_nodes", "Nodes by role and state.", "role", "state")
	drainsGauge  = gauge("granary_draining_nodes", "Those of granary_nodes that are draining.", "role", "state")
	bytesGauge   = gauge("granary_hub_bytes", "Sizes over the whole hub.", "of")
	backlogGauge = gauge("granary_backlog_age_seconds", "How long the oldest staged bundle has waited.")
	auditGauge   = gauge("granary_unaudited_age_seconds", "The longest that a bundle may have gone without an audit.")
	cleanupGauge = gauge("granary_last_cleanup_timestamp_seconds", "When the last cleanup pass ended.")
)

func gauge(name, help string, labels ...string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
}

// PublishMetrics sets the gauges from the status.
func (r *Reporter) PublishMetrics() error {
	st, err := r.Describe()
	if err != nil {
		return err
	}
	for state, n := range map[string]int64{"staged": st.Bundles.Staged, "placed": st.Bundles.Placed, "degraded": st.Bundles.Degraded,
		"exposed": st.Bundles.Exposed, "lost": st.Bundles.Lost, "patched": st.Patches.Bundles} {
		bundlesGauge.WithLabelValues(state).Set(float64(n))
	}
	for shards, n := range st.ShardsLeft {
		shardsGauge.WithLabelValues(strconv.Itoa(shards)).Set(float64(n))
	}
	var used, capacity int64
	nodes, draining := map[[2]string]float64{}, map[[2]string]float64{}
	for _, n := range st.Nodes {
		for _, state := range leaderapi.NodeStates {
			nodes[[2]string{string(n.Role), string(state)}] += 0
		}
		nodes[[2]string{string(n.Role), string(n.State)}]++
		if n.Draining {
			draining[[2]string{string(n.Role), string(n.State)}]++
		}
		if n.Role == storage.Host && n.State != leaderapi.Lost {
			used, capacity = used+n.Used, capacity+roomOf(n)
		}
	}
	for of, n := range map[string]int64{"logical": st.LogicalBytes, "unique": st.UniqueBytes, "dead": st.DeadBytes, "staging_used": st.Staging.Used,
		"staging_capacity": st.Staging.Capacity, "backlog": st.Staging.BacklogBytes, "awaiting_repair": st.Repair.WaitingBytes,
		"hosts_used": used, "hosts_capacity": capacity, "patched": st.Patches.LogicalBytes, "patches": st.Patches.StoredBytes} {
		bytesGauge.WithLabelValues(of).Set(float64(n))
	}
	for labels, n := range nodes {
		nodesGauge.WithLabelValues(labels[:]...).Set(n)
		drainsGauge.WithLabelValues(labels[:]...).Set(draining[labels])
	}
	backlogGauge.WithLabelValues().Set(st.Staging.BacklogAgeSeconds)
	auditGauge.WithLabelValues().Set(st.UnauditedAgeSeconds)
	cleanupGauge.WithLabelValues().Set(float64(max(st.LastCleanup.Unix(), 0)))
	return nil
}

// clearMetrics removes the values when this node stops leading.
func clearMetrics() {
	for _, g := range []*prometheus.GaugeVec{bundlesGauge, shardsGauge, nodesGauge, drainsGauge, bytesGauge, backlogGauge, auditGauge, cleanupGauge} {
		g.Reset()
	}
}
