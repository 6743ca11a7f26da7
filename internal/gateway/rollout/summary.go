package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"granary/internal/format/progress"
)

const (
	// silentAfter is the time for several reports.
	silentAfter = 4 * progress.Every
	// A summary has at most mostReleases, and in each mostNamed stragglers of each state.
	mostReleases, mostNamed = 20, 5
)

// The states that the hub concludes.
const (
	Silent progress.State = "silent" // it was pulling, and has stopped reporting
	Behind progress.State = "behind" // it follows the revision, or did until it was stopped, and has not begun on its latest commit
)

// Release is one user's pulls of one commit. Every server that has begun is finished, failed, silent or pulling.
type Release struct {
	Repo       string      `json:"repo"`
	Commit     string      `json:"commit"`
	User       string      `json:"user"` // empty for callers with no token
	Started    time.Time   `json:"started"`
	Begun      int64       `json:"begun"`
	Finished   int64       `json:"finished"`
	Failed     int64       `json:"failed"`
	Silent     int64       `json:"silent"`
	Pulling    int64       `json:"pulling"`
	Behind     int64       `json:"behind"`
	HubBytes   int64       `json:"hub_bytes"`
	PeerBytes  int64       `json:"peer_bytes"`
	Stragglers []Straggler `json:"stragglers"`

	latest int64 // when its last server began
	rank   int   // among its user's releases
}

// Straggler is a server that lacks a release. Its name, rack and error are whatever it said.
type Straggler struct {
	Name          string         `json:"name"`
	Rack          string         `json:"rack"`
	State         progress.State `json:"state"`
	Stopped       bool           `json:"stopped,omitempty"` // it is a follower that was told to exit
	Error         string         `json:"error,omitempty"`
	Commit        string         `json:"commit"` // that it last reported on
	DoneBytes     int64          `json:"done_bytes"`
	TotalBytes    int64          `json:"total_bytes"`
	Seconds       float64        `json:"seconds"`        // from the start of its pull to its last report
	SilentSeconds float64        `json:"silent_seconds"` // since that report
}

// releases gives each user a turn before any gets another, so that nobody can crowd out the others.
func (t *table) releases(now time.Time) []Release {
	all := []Release{}
	for _, a := range t.accounts {
		own := a.summary(now.UnixMilli())
		slices.SortFunc(own, byUrgency)
		for i, r := range own {
			r.rank = i
			all = append(all, *r)
		}
	}
	slices.SortFunc(all, func(a, b Release) int { return cmp.Or(a.rank-b.rank, byUrgency(&a, &b)) })
	return all[:min(len(all), mostReleases)]
}

// byUrgency puts first the releases that servers are pulling, and then the newest.
func byUrgency(a, b *Release) int {
	return cmp.Or(cmp.Compare(b.Pulling, a.Pulling), cmp.Compare(b.latest, a.latest), strings.Compare(a.Commit, b.Commit))
}

func (a *account) summary(now int64) []*Release {
	// The pull that began last tells where a server is, and where a revision has moved.
	type inRepo struct{ repo, name string }
	ofServer, ofRevision := map[inRepo]*row{}, map[inRepo]*row{}
	keepLast := func(m map[inRepo]*row, name string, r *row) {
		if old := m[inRepo{r.Repo, name}]; old == nil || r.began() > old.began() {
			m[inRepo{r.Repo, name}] = r
		}
	}
	for _, rel := range a.releases {
		for _, r := range rel.servers {
			keepLast(ofServer, r.Report.Server, r)
			keepLast(ofRevision, r.Report.Revision, r)
		}
	}
	sums := map[releaseKey]*Release{}
	sumOf := func(r *row) *Release {
		key := releaseKey{r.Repo, r.Report.Commit}
		if sums[key] == nil {
			sums[key] = &Release{Repo: key.repo, Commit: key.commit, User: r.User, Started: time.UnixMilli(r.began())}
		}
		return sums[key]
	}
	for _, rel := range a.releases {
		for _, r := range rel.servers {
			current := ofRevision[inRepo{r.Repo, r.Report.Revision}]
			isCurrent, isLast := current.Report.Commit == r.Report.Commit, ofServer[inRepo{r.Repo, r.Report.Server}] == r
			// After a rollback, a server that has moved on since it pulled this commit does not have it.
			if isLast || !isCurrent {
				sumOf(r).count(r, now)
			}
			switch {
			case !isLast:
			case r.Report.Follows && !isCurrent:
				sumOf(current).Behind++
				sumOf(current).name(r, Behind, now)
			case r.state(now) != progress.Finished:
				sumOf(r).name(r, r.state(now), now)
			}
		}
	}
	for key, sum := range sums {
		sum.Stragglers = worst(sum.Stragglers)
		if now-a.releases[key].heard > keepFor.Milliseconds() { // it has only the last reports of followers that are gone
			delete(sums, key)
		}
	}
	return slices.Collect(maps.Values(sums))
}

// name adds a straggler.
func (s *Release) name(r *row, state progress.State, now int64) {
	p := r.Report
	s.Stragglers = append(s.Stragglers, Straggler{p.Name, p.Rack, state, p.Stopped, p.Error, p.Commit, p.Done, p.Total,
		float64(p.Millis) / 1000, float64(max(now-r.Heard, 0)) / 1000})
}

func (r *row) state(now int64) progress.State {
	if r.Report.State == progress.Pulling && now-r.Heard > silentAfter.Milliseconds() {
		return Silent
	}
	return r.Report.State
}

func (s *Release) count(r *row, now int64) {
	s.Begun++
	switch r.state(now) {
	case progress.Finished:
		s.Finished++
	case progress.Failed:
		s.Failed++
	case Silent:
		s.Silent++
	default:
		s.Pulling++
	}
	s.HubBytes, s.PeerBytes, s.latest = s.HubBytes+r.Report.Hub, s.PeerBytes+r.Report.Peers, max(s.latest, r.began())
	if r.began() < s.Started.UnixMilli() {
		s.Started = time.UnixMilli(r.began())
	}
}

// worst keeps a few of each state: those that have the least, and of those the ones that have taken longest.
func worst(all []Straggler) []Straggler {
	slices.SortFunc(all, func(a, b Straggler) int {
		return cmp.Or(cmp.Compare(a.share(), b.share()), cmp.Compare(b.Seconds, a.Seconds), strings.Compare(a.Name, b.Name))
	})
	kept := []Straggler{}
	for _, state := range []progress.State{progress.Failed, Silent, Behind, progress.Pulling} {
		room := mostNamed
		for _, s := range all {
			if s.State == state && room > 0 {
				kept, room = append(kept, s), room-1
			}
		}
	}
	return kept
}

func (s Straggler) share() float64 {
	return float64(min(s.DoneBytes, s.TotalBytes)) / float64(max(s.TotalBytes, 1))
}

// Counts says how far the release has come.
func (s Release) Counts() string {
	text := fmt.Sprintf("%s of %s finished", humanize.Comma(s.Finished), humanize.Comma(s.Begun))
	for i, n := range []int64{s.Pulling, s.Failed, s.Silent, s.Behind} {
		if n > 0 {
			text += ", " + humanize.Comma(n) + []string{" pulling", " failed", " silent", " more not begun"}[i]
		}
	}
	return text
}

// Note says what is wrong with the server.
func (s Straggler) Note() string {
	percent, silence := int(100*s.share()), time.Duration(s.SilentSeconds)*time.Second
	switch s.State {
	case progress.Failed:
		return fmt.Sprintf("failed at %d%%: %s", percent, s.Error)
	case Silent:
		return fmt.Sprintf("silent for %v, at %d%%", silence, percent)
	case Behind:
		if s.Stopped {
			return fmt.Sprintf("has not begun; was stopped %v ago, on commit %.7s", silence, s.Commit)
		}
		return fmt.Sprintf("has not begun; last heard %v ago, on commit %.7s", silence, s.Commit)
	}
	return fmt.Sprintf("at %d%% after %v", percent, time.Duration(s.Seconds)*time.Second)
}
