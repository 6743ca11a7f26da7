package main

// This file prints the tables of `bench scale`, in Markdown.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"granary/bench/roofline"
)

func (r *scaleRun) printf(format string, args ...any) { fmt.Fprintf(r.text, format, args...) }

// row leaves a number that could not be measured blank.
func (r *scaleRun) row(cells ...any) {
	for _, cell := range cells {
		if x, ok := cell.(float64); ok {
			cell = number(x)
		}
		r.printf("| %v ", cell)
	}
	r.printf("|\n")
}

func number(x float64) string {
	switch {
	case math.IsNaN(x) || math.IsInf(x, 0):
		return ""
	case x < 10:
		return fmt.Sprintf("%.2f", x)
	case x < 100:
		return fmt.Sprintf("%.1f", x)
	}
	return fmt.Sprintf("%.0f", x)
}

func percent(share float64) string {
	if math.IsNaN(share) {
		return ""
	}
	return fmt.Sprintf("%.0f%%", 100*share)
}

func (r *scaleRun) table(title, about string, columns ...any) {
	r.printf("\n## %s\n\n%s\n\n", title, about)
	r.row(columns...)
	r.printf("%s|\n", strings.Repeat("|---", len(columns)))
}

func (r *scaleRun) printLayout() {
	where := fmt.Sprintf("on %d machines", len(r.machines))
	if r.shared {
		where = fmt.Sprintf("on one machine of %.0f cores, with %s added to each call between nodes", r.cores("rank"), r.Delay)
	}
	r.printf("\n# Steps of %.1f GB\n\nThe run is %s. It has %d ranks, %d servers, %d control nodes, %d stagers, %d gateways and %d hosts. Its seed is %d.\n",
		r.gb, where, r.Ranks, r.Servers, r.Controls, r.Stagers, r.Gateways, r.Hosts, r.Seed)
	r.printf("A version has %d files and about %.0f bundles, or %.0f for each stager.\n", r.Files, r.bundles, r.bundles/float64(r.Stagers))
	r.table("Steps", "Seconds from the start until half of the machines, 90% and the last had ended each phase. The counts run until the next step begins.",
		"Step", "Fault", "Ranks have read", "Bundles are stored", "Commit", "Servers have switched", "Over the limit", "Over that of the slowest rank and server",
		"A bundle's request: typical, slowest 1%", "Commands a GB", "Other calls a GB", "Bundles a pack", "Stagers' bytes over the patch", "Stagers' CPU over its floor", "Leader's cores")
}

func (r *scaleRun) printRow(e *record) {
	f := r.figuresOf(e)
	cells := []any{e.Kind, "", r.phase(e, "rank", "read"), r.phase(e, "rank", "stored"), f["push_s"], r.phase(e, "server", "")}
	if e.Kind != oneStep {
		r.row(append(cells, "", "", "", "", "", "", "", "", "")...)
		return
	}
	if r.limit.seconds == 0 {
		r.limit = r.limitFor(e.patch())
	}
	cells[0], cells[1] = e.Version, strings.Join(r.Faults[e.Version], ", ")
	r.row(append(cells, f["step_s"]/r.limit.seconds, f["step_s"]/r.slowestLimit(e), number(f["bundle_s"])+", "+number(f["bundle_p99_s"]),
		f["commands_per_gb"], f["calls_per_gb"], f["bundles_per_pack"],
		f["stagers_sent_x"], f["stager_over_floor_x"], f["leader_cores"])...)
}

func (r *scaleRun) printSummary(out *figures) {
	steps := slices.DeleteFunc(slices.Clone(r.records), func(e *record) bool { return e.Kind != oneStep })
	calm := slices.DeleteFunc(slices.Clone(steps), func(e *record) bool { return len(r.Faults.ofHub(e.Version)) > 0 })
	if len(steps) == 0 {
		return
	} else if len(calm) == 0 {
		calm = steps
	}
	r.printf("\n%sAll %d files that were hashed on servers had the trainer's SHA-256.\n", r.remarks, r.checked)
	r.printLimit()
	r.printFirst(out)
	r.printUses(calm)
	r.printCalls(calm)
	r.printLast(steps)
	r.setFigures(out, steps, calm)
}

func (r *scaleRun) printLimit() {
	list := func(needs []need) string {
		var texts []string
		for _, b := range needs {
			texts = append(texts, fmt.Sprintf("%s %.2f", b.what, b.seconds))
		}
		return strings.Join(texts, "; ")
	}
	about := fmt.Sprintf("The median machine's floors, in CPU s/GB: a rank %.2f, a stager %.2f, a server %.2f, and one SHA-256 %.2f. The patch is the first step's.",
		r.floor("rank", "trainer"), r.floor("stager", "hub"), r.floor("server", "server"), r.floor("rank", roofline.SerialSHA256))
	for _, m := range r.machines {
		if m.Link > 0 {
			about += fmt.Sprintf("\nThe link of %s, at site %s: %.0f MB/s and %.1f ms.", m.seat, m.Site, m.Link/1e6, 1000*m.RoundTrip)
		}
	}
	l := r.limit
	r.table("The limit", about, "Phase", "Seconds that each needs", "Limit")
	r.row("Push", list(l.push), largest(l.push))
	r.row("Commit", "an allowance for a few round trips and syncs", commitAllowance)
	r.row("Pull", fmt.Sprintf("two round trips %.2f, and then: %s", l.roundTrips, list(l.pull)), l.roundTrips+largest(l.pull))
	r.row("**Step**", "", l.seconds)
}

func (r *scaleRun) printUses(steps []*record) {
	r.table("What the machines did", "Means over the steps of one kind: in scale, those without a fault. A push counts until 90% of the ranks had stored their bundles, and a pull from the commit until 90% of the servers had switched.\n"+
		"Computing includes the kernel. The last column has the goroutines that a process had beyond those at rest, by function and caller.",
		"Phase", "Role", "Granary's cores", "Computing", "Taken by other tenants", "Idle", "Disk busy", "Sent, MB/s", "Waiting in")
	for _, role := range []string{"rank", "gateway", "stager", "leader", "hosts"} {
		r.printUse("Push", role, steps, func(e *record) window { return e.window(0, r.phase(e, "rank", "stored").when(0.9)) })
	}
	for _, role := range []string{"server", "gateway", "stager", "leader"} {
		r.printUse("Pull", role, steps, func(e *record) window {
			return e.window(r.phase(e, "rank", "").when(0), r.phase(e, "server", "").when(0.9))
		})
	}
}

func (r *scaleRun) printUse(phase, role string, steps []*record, during func(*record) window) {
	var uses samples
	waits, looks := map[string]float64{}, 0.0
	for _, e := range steps {
		places, w := r.of(role), during(e)
		if role == "leader" {
			places = e.leader()
		}
		for _, i := range places {
			u := e.Accounts[i].use(w)
			if !w.to.After(w.from) || math.IsNaN(u.cores) || role == "server" && e.Work[i] == nil || role == "stager" && len(e.Accounts[i].Metrics) == 0 {
				continue // nothing ran there
			}
			for name, x := range map[string]float64{"cores": u.cores, "busy": u.busy, "stolen": u.stolen, "idle": u.idle, "disk": u.disk, "sent": u.sent} {
				uses.add(name, x)
			}
			for _, s := range e.Accounts[i].Stacks {
				if s.At.After(w.from) && s.At.Before(w.to) {
					looks++
					addTo(waits, s.Where)
				}
			}
		}
	}
	disk, sent := uses.mean("disk"), uses.mean("sent")/1e6
	if r.shared {
		disk = math.NaN()
	}
	if r.shared && role != "stager" {
		sent = math.NaN()
	}
	r.row(phase, role, uses.mean("cores"), percent(uses.mean("busy")), percent(uses.mean("stolen")), percent(uses.mean("idle")), percent(disk), sent, most(waits, 6, looks, "<br>"))
}

func addTo(sums, more map[string]float64) {
	for name, value := range more {
		sums[name] += value
	}
}

func largestFirst(values map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
}

// most lists the n largest values, each divided by per.
func most(values map[string]float64, n int, per float64, separator string) string {
	var texts []string
	for _, name := range largestFirst(values)[:min(n, len(values))] {
		texts = append(texts, fmt.Sprintf("%s `%s`", number(values[name]/per), name))
	}
	return strings.Join(texts, separator)
}

// byLabel adds up one metric by the values of one of its labels.
func (s series) byLabel(metric, label string) map[string]float64 {
	sums := map[string]float64{}
	for name, value := range s {
		if _, rest, found := strings.Cut(name, label+`="`); found && strings.HasPrefix(name, metric+"{") {
			rest, _, _ = strings.Cut(rest, `"`)
			sums[rest] += value
		}
	}
	return sums
}

func (r *scaleRun) printCalls(steps []*record) {
	const requests = "granary_gateway_request_seconds"
	grown, n := series{}, float64(len(steps))
	for _, e := range steps {
		addTo(grown, r.spent(e, hubRoles...).Metrics)
	}
	r.table("Requests", "The routes that took the gateways longest in those steps. Some wait for news by design.", "Route", "Requests a step", "Mean seconds")
	took, counts := grown.byLabel(requests+"_sum", "route"), grown.byLabel(requests+"_count", "route")
	for _, route := range largestFirst(took)[:min(8, len(took))] {
		r.row("`"+route+"`", counts[route]/n, took[route]/counts[route])
	}
	r.printf("\nThe catalog's commands and queries in such a step: %s.\n", most(grown.byLabel(catalogCalls, "op"), 16, n, ", "))
	printGrowth(nil, grown, r.Metrics)
}

func (r *scaleRun) printLast(steps []*record) {
	r.table("Who was last", "Each is beside the median of its role, in brackets. The last stager is the one that was last to have spent 90% of its CPU of the push.\n"+
		"A floor that is higher marks a slower machine, and more CPU marks more work.", "Step", "Rank", "Stager", "Server")
	for _, e := range steps {
		commit := r.phase(e, "rank", "").when(1)
		r.row(e.Version, r.whyLast(e, r.phase(e, "rank", "stored"), "trainer"), r.whyLast(e, r.stagersDone(e, commit), "hub"), r.whyLast(e, r.phase(e, "server", ""), "server"))
	}
}

// stagersDone leaves out the stagers that did nothing.
func (r *scaleRun) stagersDone(e *record, commit float64) (p phase) {
	for _, i := range r.of("stager") {
		push := slices.DeleteFunc(slices.Clone(e.Accounts[i].Samples), func(s sample) bool { return s.At.Sub(e.Start).Seconds() > commit })
		if len(push) == 0 || push[len(push)-1].Own == push[0].Own {
			continue
		}
		nearly := push[0].Own + 0.9*(push[len(push)-1].Own-push[0].Own)
		p = append(p, finish{i, push[slices.IndexFunc(push, func(s sample) bool { return s.Own >= nearly })].At.Sub(e.Start).Seconds()})
	}
	return p.sorted()
}

func (r *scaleRun) whyLast(e *record, p phase, floor string) string {
	if len(p) == 0 {
		return ""
	}
	var all samples
	last, w := p[len(p)-1], e.window(0, p.when(1))
	for _, f := range p {
		u := e.Accounts[f.index].use(w)
		all.add("cpu", u.cores*last.at)
		all.add("stolen", u.stolen)
	}
	m, u := r.machines[last.index], e.Accounts[last.index].use(w)
	text := fmt.Sprintf("%s at %.2f s (%.2f); %.1f CPU s (%.1f)", m.seat, last.at, p.when(0.5), u.cores*last.at, all.median("cpu"))
	if !r.shared {
		text += fmt.Sprintf("; %s stolen (%s); floor %.2f (%.2f)", percent(u.stolen), percent(all.median("stolen")), m.Floors[floor], r.floor(m.Role, floor))
	}
	if m.Role == "server" {
		s := e.Work[last.index].Seconds
		text += fmt.Sprintf("; site %s; began at %.2f, and had plans after %.2f and pieces after %.2f", m.Site, last.at-s["switched"], s["planned"], s["fetched"])
	}
	return text
}

// setFigures gives medians of the steps without a fault, and compares the others with them.
func (r *scaleRun) setFigures(out *figures, steps, calm []*record) {
	var usual, all samples
	for _, e := range calm {
		for name, x := range r.figuresOf(e) {
			usual.add(name, x)
		}
		for _, i := range r.of("server") {
			if w := e.Work[i]; w != nil && r.lags(r.seatOf(i)) {
				all.add("prompt", w.Seconds["switched"])
			}
		}
	}
	out.set("size_gb", r.gb)
	out.set("steps", len(steps))
	for _, e := range r.records {
		f := r.figuresOf(e)
		switch e.Kind {
		case oneStep:
			all.add("step_s", f["step_s"])
			all.add("over slowest", f["step_s"]/r.slowestLimit(e))
			for _, kind := range r.Faults.ofHub(e.Version) {
				all.add(kind, f["step_s"])
			}
		case catchUp:
			lagged, share := 0, 1.0
			for r.Faults.has(e.Version-1-lagged, missed) {
				lagged++
			}
			if !r.Whole {
				share /= float64(r.Ranks)
			}
			out.set(fmt.Sprintf("missed_%d_s", lagged), f["step_s"])
			out.set(fmt.Sprintf("missed_%d_x", lagged), f["step_s"]/all.median("prompt"))
			out.set(fmt.Sprintf("missed_%d_hub_cpu_s_per_gb", lagged), r.spent(e, "gateway", "stager").CPU/r.gb/share)
		default:
			out.set(strings.ReplaceAll(e.Kind, " ", "_")+"_s", f["step_s"])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(usual.byName)) {
		out.set(name, usual.median(name))
	}
	out.set("first_stager_over_floor_x", r.figuresOf(calm[0])["stager_over_floor_x"])
	out.set("last_stager_over_floor_x", r.figuresOf(calm[len(calm)-1])["stager_over_floor_x"])
	for _, kind := range faultKinds {
		if all.count(kind) > 0 {
			out.set(kind+"_over_calm_x", all.median(kind)/usual.median("step_s"))
		}
	}
	out.set("step_p95_s", all.quantile("step_s", 0.95))
	out.set("limit_s", r.limit.seconds)
	out.set("p95_over_limit_x", all.quantile("step_s", 0.95)/r.limit.seconds)
	out.set("p95_over_slowest_limit_x", all.quantile("over slowest", 0.95))
}
