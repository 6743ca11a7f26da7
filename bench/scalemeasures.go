package main

// This file works out the figures of `bench scale` from an episode's record.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"granary/bench/roofline"
)

// of lists the places with a role.
func (r *scaleRun) of(role string) (indexes []int) {
	for i, m := range r.machines {
		if m.Role == role {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// floor is the median over the machines of a role.
func (r *scaleRun) floor(role, name string) float64 {
	var floors samples
	for _, i := range r.of(role) {
		floors.add("", r.machines[i].Floors[name])
	}
	return floors.median("")
}

func (r *scaleRun) cores(role string) float64 { return float64(r.machines[r.of(role)[0]].Cores) }

// need is something that a phase cannot be quicker than.
type need struct {
	what    string
	seconds float64
}

// limit is the least time that a step could take on this hardware. A phase's needs overlap, so the largest counts.
type limit struct {
	push, pull []need
	roundTrips float64
	seconds    float64
}

// commitAllowance is for a few round trips and syncs.
const commitAllowance = 0.1

func largest(needs []need) (seconds float64) {
	for _, b := range needs {
		seconds = max(seconds, b.seconds)
	}
	return seconds
}

// limitFor takes the bytes of the trainer's patch.
func (r *scaleRun) limitFor(patch float64) (l limit) {
	ranks, trainer, hub := float64(r.Ranks), r.floor("rank", "trainer")*r.gb, r.floor("stager", "hub")*r.gb
	l.push = []need{
		{"one SHA-256 over a file", r.floor("rank", roofline.SerialSHA256) * r.gb / float64(r.Files)},
		{"a rank's cores", trainer / ranks / r.cores("rank")},
		{"a stager's cores", hub / float64(r.Stagers) / r.cores("stager")},
	}
	if link := r.machines[r.of("stager")[0]].Link; link > 0 {
		l.push = append(l.push, need{"a rank's link", patch / ranks / link})
	} else if r.pins() {
		l.push = append(l.push, need{"the hub's cores", hub / float64(hubCores.count())}, need{"the ranks' cores", trainer / r.cores("rank")})
	} else {
		l.push = append(l.push, need{"the cores that ranks and stagers share", (trainer + hub) / r.cores("rank")})
	}
	if r.Servers > 0 {
		share, together, slowest := 1/ranks, 1.0, math.Inf(1)
		if r.Whole {
			share = 1
		}
		if r.lab != nil {
			share = r.lab.followedBytes() / float64(r.Size) / float64(r.Servers)
		}
		if r.shared {
			together = float64(r.Servers)
		}
		for _, i := range r.of("server") {
			if m := r.machines[i]; m.Link > 0 {
				slowest, l.roundTrips = min(slowest, m.Link), max(l.roundTrips, 2*m.RoundTrip)
			}
		}
		l.pull = []need{{"the slowest link", patch * share / slowest}, {"the servers' cores", r.floor("server", "server") * r.gb * share * together / r.cores("server")}}
	}
	l.seconds = largest(l.push) + commitAllowance + l.roundTrips + largest(l.pull)
	return l
}

// slowestLimit is the limit with the slowest rank's and the slowest server's own floors, and with only the time that other tenants
// left them in this step. Their work cannot move to another machine, as a stager's can.
func (r *scaleRun) slowestLimit(e *record) float64 {
	push, pull, share := largest(r.limit.push), largest(r.limit.pull), r.gb/float64(r.Ranks)
	own := func(f finish, least float64) float64 {
		w := window{e.Work[f.index].Began, e.Start.Add(seconds(f.at))}
		if stolen := e.Accounts[f.index].use(w).stolen; stolen > 0 { // It is unknown for a very short phase.
			return least / (1 - stolen)
		}
		return least
	}
	for _, f := range r.phase(e, "rank", "read") {
		m := r.machines[f.index]
		push = max(push, own(f, max(m.Floors[roofline.SerialSHA256]*r.gb/float64(r.Files), m.Floors["trainer"]*share/float64(m.Cores))))
	}
	if r.Whole {
		share = r.gb
	}
	for _, f := range r.phase(e, "server", "") {
		m := r.machines[f.index]
		pull = max(pull, own(f, m.Floors["server"]*share/float64(m.Cores)))
	}
	return push + commitAllowance + r.limit.roundTrips + pull
}

// finish is when a place ended a phase, in seconds from the episode's start.
type finish struct {
	index int
	at    float64
}

// phase is the places' finishes, in order.
type phase []finish

// phase finds when each place of a role reached a stage of its --json or, for "", had ended.
func (r *scaleRun) phase(e *record, role, stage string) (p phase) {
	for _, i := range r.of(role) {
		if w := e.Work[i]; w != nil && stage == "" {
			p = append(p, finish{i, w.Ended.Sub(e.Start).Seconds()})
		} else if w != nil {
			p = append(p, finish{i, w.Began.Sub(e.Start).Seconds() + w.Seconds[stage]})
		}
	}
	return p.sorted()
}

func (p phase) sorted() phase {
	slices.SortFunc(p, func(a, b finish) int { return cmp.Compare(a.at, b.at) })
	return p
}

// when that share of the places had finished.
func (p phase) when(share float64) float64 {
	if len(p) == 0 {
		return math.NaN()
	}
	return p[nearestRank(share, len(p))].at
}

func (p phase) String() string {
	if len(p) == 0 {
		return ""
	}
	return fmt.Sprintf("%.2f, %.2f, %.2f", p.when(0.5), p.when(0.9), p.when(1))
}

// window is a part of an episode.
type window struct{ from, to time.Time }

func (e *record) window(from, to float64) window {
	return window{e.Start.Add(seconds(from)), e.Start.Add(seconds(to))}
}

// use is what a place spent in a window. Each is a mean: the cores that its processes took, the shares of its machine's
// time, and the bytes a second that it sent.
type use struct{ cores, busy, stolen, idle, disk, sent float64 }

func (a *account) use(w window) use {
	nearest := func(t time.Time) sample {
		return slices.MinFunc(a.Samples, func(a, b sample) int { return cmp.Compare(a.At.Sub(t).Abs(), b.At.Sub(t).Abs()) })
	}
	from, to := nearest(w.from), nearest(w.to)
	took, all := to.At.Sub(from.At).Seconds(), to.All-from.All
	busy, stolen := (to.Busy-from.Busy)/all, (to.Stolen-from.Stolen)/all
	return use{(to.Own - from.Own) / took, busy, stolen, 1 - busy - stolen, (to.Disk - from.Disk) / took, (to.Sent - from.Sent) / took}
}

// sum adds up the series whose names and labels contain all of the parts.
func (s series) sum(parts ...string) (sum float64) {
	for name, value := range s {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(name, part) }) {
			sum += value
		}
	}
	return sum
}

// spent adds up the counters of the places with those roles.
func (r *scaleRun) spent(e *record, roles ...string) counters {
	all := counters{Metrics: series{}}
	for _, role := range roles {
		for _, i := range r.of(role) {
			a := e.Accounts[i]
			all.CPU, all.Sent = all.CPU+a.CPU, all.Sent+a.Sent
			addTo(all.Metrics, a.Metrics)
		}
	}
	return all
}

func (e *record) patch() (bytes float64) {
	for _, w := range e.Works {
		if w.Run != stateRun {
			bytes += w.Bytes.Sent
		}
	}
	return bytes
}

// mostIntoASite is the most bytes that the servers of one site took from the hub.
func (r *scaleRun) mostIntoASite(e *record) (most float64) {
	bySite := map[string]float64{}
	for _, i := range r.of("server") {
		if w, site := e.Work[i], r.machines[i].Site; w != nil {
			bySite[site] += w.Bytes.Hub
			most = max(most, bySite[site])
		}
	}
	return most
}

// leader lists the place that led when the episode began, if any did.
func (e *record) leader() []int {
	if i := slices.IndexFunc(e.Accounts, func(a *account) bool { return a.Leads }); i >= 0 {
		return []int{i}
	}
	return nil
}

const catalogCalls = "granary_catalog_request_seconds_count"

// figuresOf returns an episode's figures by name.
func (r *scaleRun) figuresOf(e *record) map[string]float64 {
	stagers, controls := r.spent(e, "stager"), r.spent(e, "control")
	commit, switched := r.phase(e, "rank", "").when(1), r.phase(e, "server", "").when(1)
	step, commands, leader := commit, 0.0, math.NaN()
	if switched > commit || math.IsNaN(commit) {
		step = switched
	}
	for _, i := range r.of("control") {
		commands = max(commands, e.Accounts[i].Metrics["granary_raft_apply_seconds_count"])
	}
	for _, i := range e.leader() {
		leader = e.Accounts[i].use(e.window(0, commit)).cores
	}
	var bundles samples
	for _, i := range r.of("gateway") {
		for _, took := range e.Accounts[i].Bundles {
			bundles.add("", took)
		}
	}
	return map[string]float64{
		"bundle_s": bundles.median(""), "bundle_p99_s": bundles.quantile("", 0.99),
		"step_s": step, "push_s": commit, "pull_s": switched - commit,
		"pull_over_limit_x":    (switched - commit) / (r.limit.roundTrips + largest(r.limit.pull)),
		"site_copies_x":        r.mostIntoASite(e) / e.patch(),
		"commands_per_gb":      commands / r.gb,
		"calls_per_gb":         max(controls.Metrics.sum(catalogCalls)-commands, 0) / r.gb,
		"bundles_per_pack":     r.bundles / controls.Metrics.sum(catalogCalls, "RecordPack"),
		"patch_mb":             e.patch() / 1e6,
		"stagers_sent_x":       stagers.Sent / e.patch(),
		"stager_over_floor_x":  stagers.CPU / r.gb / r.floor("stager", "hub"),
		"leader_cores":         leader,
		"rank_cpu_s_per_gb":    r.spent(e, "rank").CPU / r.gb,
		"gateway_cpu_s_per_gb": r.spent(e, "gateway").CPU / r.gb,
		"stager_cpu_s_per_gb":  stagers.CPU / r.gb,
		"control_cpu_s_per_gb": controls.CPU / r.gb,
	}
}
