package steptimes

// This file exports the steps as metrics. Their labels have no name that a user chose.

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
)

const (
	measureEvery = 5 // rounds of copying
	// reposMeasured is how many repositories have metrics: those that were pushed to last.
	reposMeasured = 100
	// stepsMeasured is how many steps of each may still gain followers.
	stepsMeasured = 10
)

var (
	stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "granary_gateway_step_seconds",
		Help:    "Seconds from the start of a push to the end of each stage. The gateway that made a commit counts it, so add them up.",
		Buckets: prometheus.ExponentialBuckets(0.25, 2, 14)}, []string{"stage"})

	lastSeconds = lastGauge("seconds", "Seconds from the start of a repository's last push to the end of each stage that has ended.", "stage")
	lastCounts  = lastGauge("followers", "Followers that have reached a repository's last commit, and that lack it.", "state")
	lastRank    = lastGauge("slowest_rank", "The rank whose files were stored last in a repository's last push.")
	lastStager  = lastGauge("slowest_stager_seconds", "Mean seconds for a bundle on the slowest stager of a repository's last push.", "stager")
)

func lastGauge(name, help string, labels ...string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: "granary_gateway_last_step_" + name,
		Help: help + " Every gateway has the same. `granary steps --json` gives the repo_id."}, append(labels, "repo_id"))
}

// series is one of a gauge's, with its repository and its other label, if it has one.
type series struct {
	gauge       *prometheus.GaugeVec
	label, repo string
}

func (s series) labels() []string {
	return slices.DeleteFunc([]string{s.label, s.repo}, func(label string) bool { return label == "" })
}

// meter remembers what it has exported.
type meter struct {
	position uint64
	shown    map[series]float64
	// counted has how many stages of each of this gateway's commits are in the histogram, by the event's Number.
	counted map[uint64]int
}

func (m *meter) measure(l *Log) {
	l.mu.Lock()
	events, position := l.events, l.position
	l.mu.Unlock()
	if position == m.position {
		return
	}
	wanted, next := map[catalog.RepoID]bool{}, meter{position, map[series]float64{}, map[uint64]int{}}
	for _, e := range slices.Backward(events) {
		if e.Kind == committed && len(wanted) < reposMeasured {
			wanted[e.Repo] = true
		}
		if e.Kind == committed && e.Origin == l.boot {
			next.counted[e.Number] = m.counted[e.Number]
		}
	}
	for repo, h := range l.histories(func(id catalog.RepoID) bool { return wanted[id] }) {
		made, steps := h.lastSteps()
		for i, s := range steps {
			if i == 0 {
				next.show(fmt.Sprint(repo), s)
			}
			if made[i].Origin == l.boot {
				next.count(made[i].Number, s)
			}
		}
	}
	for s, value := range next.shown {
		s.gauge.WithLabelValues(s.labels()...).Set(value)
		delete(m.shown, s)
	}
	for s := range m.shown {
		s.gauge.DeleteLabelValues(s.labels()...)
	}
	*m = next
}

// lastSteps returns those of the branch that was pushed to last, the newest first, with their commits' events.
func (h history) lastSteps() (made []event, _ []Step) {
	seen := map[gitobj.Oid]bool{}
	for _, e := range h.events {
		if e.Kind == committed && !seen[e.Commit] {
			made, seen[e.Commit] = append(made, e), true
		}
	}
	if len(made) == 0 {
		return nil, nil
	}
	slices.Reverse(made)
	branch := made[0].Revision
	made = slices.DeleteFunc(made, func(e event) bool { return e.Revision != branch })
	commits := make([]revisions.Commit, min(len(made), stepsMeasured))
	for i := range commits {
		commits[i] = revisions.Commit{ID: made[i].Commit, Time: time.UnixMilli(made[i].At)}
	}
	return made, h.steps(commits, branch)
}

func (m *meter) show(repo string, s Step) {
	for _, stage := range s.Seconds.Stages() {
		if s.Seconds.Stored != nil && stage.Seconds != nil {
			m.shown[series{lastSeconds, stage.Name, repo}] = *stage.Seconds
		}
	}
	m.shown[series{lastCounts, "reached", repo}] = float64(s.Reached)
	m.shown[series{lastCounts, "lacking", repo}] = float64(s.Followers - s.Reached)
	if s.SlowestRank != nil {
		m.shown[series{lastRank, "", repo}] = float64(s.SlowestRank.Rank)
	}
	if s.SlowestStager != nil {
		m.shown[series{lastStager, s.SlowestStager.Name, repo}] = s.SlowestStager.Seconds
	}
}

// count adds the stages that have ended since it last looked.
func (m *meter) count(commit uint64, s Step) {
	for _, stage := range s.Seconds.Stages()[m.counted[commit]:] {
		if stage.Seconds == nil {
			return
		}
		stageSeconds.WithLabelValues(stage.Name).Observe(*stage.Seconds)
		m.counted[commit]++
	}
}
