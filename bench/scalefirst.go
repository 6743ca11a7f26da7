package main

// This file has the table of `bench scale` for the first version and its first pull.

import (
	"fmt"
	"math"
	"strings"

	"granary/bench/roofline"
)

// printFirst gives both episodes beside their limits, and what each role sent and computed.
func (r *scaleRun) printFirst(out *figures) {
	r.table("The first version", "Bytes are over what the ranks sent, and CPU is in seconds for each GB of the checkpoint. A push's counts end when the pull begins, so the pull's may include some placing.",
		"Phase", "Seconds", "Seconds that each needs", "Over the limit", "Gateways sent", "Stagers sent", "Gateways' CPU", "Stagers' CPU", "Hub's CPU over its floor")
	stored := r.records[0].patch()
	for _, e := range r.records[:2] {
		name, needs, overFloor := strings.ReplaceAll(e.Kind, " ", "_"), r.firstPullNeeds(e), math.NaN()
		gateways, stagers := r.spent(e, "gateway"), r.spent(e, "stager")
		if e.Kind == pushFirst {
			needs, overFloor = r.firstPushNeeds(stored), (gateways.CPU+stagers.CPU)/r.gb/r.floor("stager", roofline.NewBytes)
			out.set(name+"_cpu_over_floor_x", overFloor)
		}
		var texts []string
		for _, n := range needs {
			texts = append(texts, fmt.Sprintf("%s %.1f", n.what, n.seconds))
		}
		took := r.figuresOf(e)["step_s"]
		r.row(e.Kind, took, strings.Join(texts, "; "), took/largest(needs), gateways.Sent/stored, stagers.Sent/stored, gateways.CPU/r.gb, stagers.CPU/r.gb, overFloor)
		out.set(name+"_over_limit_x", took/largest(needs))
		out.set(name+"_gateways_sent_x", gateways.Sent/stored)
		out.set(name+"_stagers_sent_x", stagers.Sent/stored)
		out.set(name+"_hub_cpu_s_per_gb", (gateways.CPU+stagers.CPU)/r.gb)
	}
}

// firstPushNeeds takes the bytes that the ranks sent. Every link of the hub counts as the stager's that was measured.
func (r *scaleRun) firstPushNeeds(stored float64) []need {
	link, hub := r.machines[r.of("stager")[0]].Link, r.floor("stager", roofline.NewBytes)*r.gb
	if link == 0 {
		return []need{{"the hub's share of the cores", hub / r.cores("rank")}}
	}
	return []need{
		{"a rank's link", stored / float64(r.Ranks) / link},
		{"a gateway's link", stored / float64(r.Gateways) / link},
		{"a stager's link, for three copies", 3 * stored / float64(r.Stagers) / link},
		{"the hub's cores", hub / (float64(r.Stagers)*r.cores("stager") + float64(r.Gateways)*r.cores("gateway"))},
	}
}

func (r *scaleRun) firstPullNeeds(e *record) []need {
	var fromHub, slowest float64
	for _, i := range r.of("server") {
		w := e.Work[i]
		if w == nil {
			continue
		}
		fromHub += w.Bytes.Hub
		if link := r.machines[i].Link; link > 0 {
			slowest = max(slowest, (w.Bytes.Hub+w.Bytes.Peers)/link)
		}
	}
	needs := []need{{"the slowest server's link", slowest}}
	if link := r.machines[r.of("stager")[0]].Link; link > 0 {
		needs = append(needs, need{"a gateway's link", fromHub / float64(r.Gateways) / link})
	}
	return needs
}
