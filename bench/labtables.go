package main

// This file prints the tables of `bench lab`, in Markdown.

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

type labTables struct{ *scaleRun }

func (r labTables) printLayout() {
	where, ranks, followers := fmt.Sprintf("on %d machines", len(r.machines)), 0, 0
	if r.shared {
		where = fmt.Sprintf("on one machine, where stagers and gateways share %d cores, and ranks and servers share %.0f", hubCores.count(), r.cores("rank"))
	}
	for _, run := range r.runs[:r.lab.Runs] {
		ranks, followers = ranks+run.parts, followers+len(run.places)-run.parts
	}
	r.printf("\n# Beats of %.1f GB\n\nThe lab is %s. It has %d control nodes, %d stagers, %d gateways and %d hosts. Its seed is %d.\n",
		r.gb, where, r.Controls, r.Stagers, r.Gateways, r.Hosts, r.Seed)
	r.printf("Its %d runs of %.2f to %.2f GB belong to %d users, and have %d ranks and %d followers. A state has %.1f GB.\n",
		r.lab.Runs, gb(r.runs[0].size), gb(r.smallest().size), r.lab.Users, ranks, followers, gb(int64(r.lab.State)))
	if r.lab.Room > 0 {
		r.printf("Staging has %.1f times the bases.\n", r.lab.Room)
	}
	r.table("Beats", "A run's time is from its start until its last follower has switched. The counts run until the next beat begins.",
		"Beat", "Beside", "Runs have committed: half, 90%, all", "Runs' times: half, 90%, all", "Over the limit", "The smallest: commit, time", "The largest",
		"The state; until it is on the hosts", "New followers are current", "CPU s/GB: stagers, gateways, control", "Bundles from the base; the hosts", "Hosts sent, MB")
}

// times returns the seconds that each run took until its commit, and until its last follower had switched.
func (r labTables) times(e *record) (commits, ends map[string]float64) {
	starts, commits, ends := map[string]time.Time{}, map[string]float64{}, map[string]float64{}
	for _, w := range e.Works {
		if first, seen := starts[w.Run]; (w.Sums != nil || w.Run == stateRun) && (!seen || w.Began.Before(first)) {
			starts[w.Run] = w.Began
		}
	}
	for _, w := range e.Works {
		start, pushed := starts[w.Run]
		if !pushed {
			start = e.Start
		}
		ends[w.Run] = max(ends[w.Run], w.Ended.Sub(start).Seconds())
		if w.Sums != nil {
			commits[w.Run] = max(commits[w.Run], w.Ended.Sub(start).Seconds())
		}
	}
	return commits, ends
}

// spread puts the times of the runs that ship steps in order.
func spread(times map[string]float64) (p phase) {
	for run, took := range times {
		if run != stateRun {
			p = append(p, finish{at: took})
		}
	}
	return p.sorted()
}

func (r labTables) printRow(e *record) {
	commits, ends := r.times(e)
	name, beside, over := any(e.Kind), "", math.NaN()
	if e.Kind == oneStep {
		name, beside = e.Version, strings.Join(r.Faults[e.Version], ", ")
	}
	if e.Kind == oneStep && !r.Faults.has(e.Version, alone) {
		if r.limit.seconds == 0 {
			r.limit = r.limitFor(e.patch())
		}
		over = spread(ends).when(1) / r.limit.seconds
	}
	of := func(run *trainingRun) string {
		if ends[run.name] == 0 {
			return ""
		}
		return number(commits[run.name]) + ", " + number(ends[run.name])
	}
	state, joins := "", phase{}
	if took := ends[stateRun]; took > 0 {
		state = number(took)
	}
	if commits[stateRun] > 0 && !e.quiet.IsZero() {
		state += "; at most " + number((e.quiet.Sub(e.Start) + r.lab.Lead).Seconds())
	}
	for _, a := range e.Accounts {
		for _, c := range a.Copies {
			if c.Joining > 0 {
				joins = append(joins, finish{at: c.Joining})
			}
		}
	}
	var cpu []string
	for _, role := range []string{"stager", "gateway", "control"} {
		cpu = append(cpu, number(r.spent(e, role).CPU/r.gb))
	}
	const bundles = "granary_pushed_bundles_total"
	counts := r.spent(e, hubRoles...).Metrics
	r.row(name, beside, spread(commits), spread(ends), over, of(r.smallest()), of(r.runs[0]), state, joins.sorted(), strings.Join(cpu, ", "),
		percent(counts.sum(bundles, `from="base"`)/counts.sum(bundles))+"; "+percent(counts.sum("granary_pushed_cold_bundles_total")/counts.sum(bundles)),
		counts.sum("granary_shard_bytes_total", "get")/1e6)
}

// caseOf names the row of the summary that a beat counts for.
func (r labTables) caseOf(e *record) string {
	kinds := r.Faults.ofHub(e.Version)
	switch {
	case len(kinds) == 0:
		return "calm"
	case slices.Contains(kinds, saving) && slices.ContainsFunc(kinds, func(kind string) bool { return kind == crashed || kind == dead }):
		return "dying"
	case slices.Contains(kinds, resumes):
		return resumes
	}
	return strings.Join(kinds, "_")
}

func (r labTables) printSummary(out *figures) {
	var beats, smallest samples
	byCase := map[string][]*record{}
	for _, e := range r.records {
		if e.Kind == oneStep {
			_, ends := r.times(e)
			name := r.caseOf(e)
			byCase[name] = append(byCase[name], e)
			beats.add(name, spread(ends).when(1))
			smallest.add(name, ends[r.smallest().name])
		}
	}
	if len(byCase) == 0 {
		return
	}
	r.printf("\n%sAll %d files that were pulled had the trainer's SHA-256.\n", r.remarks, r.checked)
	r.table("The whole lab", "Calm figures are medians, and the others the worst. For short staging, compare the calm beat of two runs with different `--room`.",
		"Case", "Seconds", "Over", "Its seconds", "Ratio", "Goal")
	row := func(figure, about string, took float64, over string, base float64, goal string) {
		if !math.IsNaN(took) {
			r.row(about, took, over, base, took/base, goal)
			out.set(figure+"_s", took)
			out.set(figure+"_x", took/base)
		}
	}
	calm := beats.median("calm")
	row("beat", "A calm beat", calm, "its limit", r.limit.seconds, "2")
	row("smallest", "The smallest run in it", smallest.median("calm"), "itself alone", smallest.median(alone), "2")
	row("smallest_late", "The same, if it begins at the peak", smallest.quantile(late, 1), "itself alone", smallest.median(alone), "2")
	named := map[string][2]string{saving: {"beside a state's save", "1.5"}, "dying": {"beside a save, with nodes dying", "3"}, resumes: {"beside a resume", "1.5"}}
	for _, name := range slices.Sorted(maps.Keys(byCase)) {
		about, known := named[name]
		if !known {
			about[0] = "with " + strings.ReplaceAll(name, "_", ", ")
		}
		if name != "calm" && name != alone && name != late {
			row(name, "The slowest step "+about[0], beats.quantile(name, 1), "a calm beat", calm, about[1])
			row(name+"_smallest", "The smallest run then", smallest.quantile(name, 1), "itself in a calm beat", smallest.median("calm"), "")
		}
	}
	if r.limit.seconds > 0 {
		r.printLimit()
	}
	for _, name := range []string{"calm", saving, resumes} {
		if len(byCase[name]) > 0 {
			r.printf("\n# The beats of the case %q\n", name)
			r.printUses(byCase[name])
			r.printCalls(byCase[name])
		}
	}
	if len(byCase["calm"]) > 0 {
		r.printLast(byCase["calm"])
	}
}
