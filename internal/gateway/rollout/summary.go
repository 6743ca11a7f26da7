package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/format/progress"
)

const (
	// A server that is pulling counts as silent once it has not reported for silentAfter.
	silentAfter = 4 * progress.Every
	// A summary lists at most maxListedReleases releases. Each names at most maxNamed stragglers in each state.
	maxListedReleases, maxNamed = 20, 5
)

// These states are never reported. The hub infers them.
const (
	Silent progress.State = "silent" // it was pulling, and has stopped reporting
	Behind progress.State = "behind" // it follows the revision, or did until it was stopped, and has not begun on its latest commit
)

// Release is one user's pulls of one commit. Every server that has begun is finished, failed, silent or pulling.
type Release struct {
	Repo       string      `json:"repo"`
	Commit     string      `json:"commit"`
	User       string      `json:"user"`    // empty for callers with no token
	Started    time.Time   `json:"started"` // zero if no server has begun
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
	rank   int   // its position among its user's releases, by urgency
}

// Straggler is a server that lacks a release. Its name, rack and error are whatever it said.
type Straggler struct {
	Name          string         `json:"name"`
	Rack          string         `json:"rack"`
	User          string         `json:"user"`
	State         progress.State `json:"state"`
	Stopped       bool           `json:"stopped,omitempty"`   // it is a follower that was told to exit
	Reloading     bool           `json:"reloading,omitempty"` // it has the files, and its --exec has not succeeded
	Error         string         `json:"error,omitempty"`
	Commit        string         `json:"commit"` // the commit of its last report
	DoneBytes     int64          `json:"done_bytes"`
	TotalBytes    int64          `json:"total_bytes"`
	Seconds       float64        `json:"seconds"`        // from the start of its pull to its last report
	SilentSeconds float64        `json:"silent_seconds"` // since that report
}

// releases sums up the most urgent releases. It lists one of each user before a second of any, so that no user can
// crowd out the others.
func (t *table) releases(now time.Time, current heads) []Release {
	all := []Release{}
	for _, a := range t.accounts {
		own := a.summary(now.UnixMilli(), current)
		slices.SortFunc(own, byUrgency)
		for i, r := range own {
			r.rank = i
			all = append(all, *r)
		}
	}
	slices.SortFunc(all, func(a, b Release) int { return cmp.Or(a.rank-b.rank, byUrgency(&a, &b)) })
	return all[:min(len(all), maxListedReleases)]
}

// byUrgency puts first the releases that servers are pulling, and then the newest.
func byUrgency(a, b *Release) int {
	return cmp.Or(cmp.Compare(b.Pulling, a.Pulling), cmp.Compare(b.latest, a.latest), strings.Compare(a.Commit, b.Commit))
}

// summary sums up each of one user's releases.
func (a *account) summary(now int64, current heads) []*Release {
	// For each server, its latest pull shows which commit it is on. For a revision that is not in current, the latest
	// pull by any server shows which commit it names.
	ofServer, ofRevision := map[inRepo]*row{}, map[inRepo]*row{}
	keepLast := func(m map[inRepo]*row, name string, r *row) {
		if old := m[inRepo{r.Repo, name}]; old == nil || r.began() > old.began() {
			m[inRepo{r.Repo, name}] = r
		}
	}
	// A server's latest pull may be under a later name of the repository.
	type serverOf struct {
		repo   catalog.RepoID
		server string
	}
	lastBegan := map[serverOf]int64{}
	for _, rel := range a.releases {
		for r := range rel.pulls {
			if r.RepoID != 0 {
				key := serverOf{r.RepoID, r.Report.Server}
				lastBegan[key] = max(lastBegan[key], r.began())
			}
			keepLast(ofServer, r.Report.Server, r)
			keepLast(ofRevision, r.Report.Revision, r)
		}
	}
	sums := map[releaseKey]*Release{}
	sumOf := func(r *row, commit string) *Release {
		key := releaseKey{r.Repo, commit}
		if sums[key] == nil {
			sums[key] = &Release{Repo: key.repo, Commit: key.commit, User: r.User}
		}
		return sums[key]
	}
	for _, rel := range a.releases {
		for r := range rel.pulls {
			revision := inRepo{r.Repo, r.Report.Revision}
			head := cmp.Or(current[revision], ofRevision[revision].Report.Commit)
			isCurrent := head == r.Report.Commit // the revision still names this commit
			// The server has begun no pull since.
			isLast := ofServer[inRepo{r.Repo, r.Report.Server}] == r && r.began() >= lastBegan[serverOf{r.RepoID, r.Report.Server}]
			// A pull is counted unless the revision has been rolled back to its commit and the server has pulled
			// another commit since. That server no longer has this release.
			if isLast || !isCurrent {
				sumOf(r, r.Report.Commit).count(r, now)
			}
			switch {
			case !isLast:
			case r.Report.Follows && !isCurrent:
				sumOf(r, head).Behind++
				sumOf(r, head).addStraggler(r, Behind, now)
			case r.state(now) != progress.Finished:
				sumOf(r, r.Report.Commit).addStraggler(r, r.state(now), now)
			}
		}
	}
	for key, sum := range sums {
		sum.Stragglers = worstStragglers(sum.Stragglers)
		if sum.Begun == 0 {
			sum.latest = now // It is newer than every release that has been begun.
		}
		// A release this old is over, unless a follower still lacks it. Its rows are still kept only because they are the
		// last reports of its followers.
		if sum.Behind == 0 && now-a.releases[key].heard > keepFor.Milliseconds() {
			delete(sums, key)
		}
	}
	return slices.Collect(maps.Values(sums))
}

func (s *Release) addStraggler(r *row, state progress.State, now int64) {
	s.Stragglers = append(s.Stragglers, r.straggler(state, now))
}

func (r *row) straggler(state progress.State, now int64) Straggler {
	p := r.Report
	return Straggler{
		Name: p.Name, Rack: p.Rack, User: r.User, State: state, Stopped: p.Stopped, Reloading: p.Reloading, Error: p.Error, Commit: p.Commit,
		DoneBytes: p.Done, TotalBytes: p.Total,
		Seconds: float64(p.Millis) / 1000, SilentSeconds: float64(max(now-r.Heard, 0)) / 1000,
	}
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
	s.HubBytes += r.Report.Hub
	s.PeerBytes += r.Report.Peers
	s.latest = max(s.latest, r.began())
	if s.Begun == 1 || r.began() < s.Started.UnixMilli() {
		s.Started = time.UnixMilli(r.began())
	}
}

// worstStragglers chooses up to maxNamed stragglers in each state: those with the smallest share of the bytes, and
// among equals the slowest.
func worstStragglers(all []Straggler) []Straggler {
	slices.SortFunc(all, func(a, b Straggler) int {
		return cmp.Or(cmp.Compare(a.share(), b.share()), cmp.Compare(b.Seconds, a.Seconds), strings.Compare(a.Name, b.Name))
	})
	kept := []Straggler{}
	for _, state := range []progress.State{progress.Failed, Silent, Behind, progress.Pulling} {
		room := maxNamed
		for _, s := range all {
			if s.State == state && room > 0 {
				kept = append(kept, s)
				room--
			}
		}
	}
	return kept
}

func (s Straggler) share() float64 {
	return float64(min(s.DoneBytes, s.TotalBytes)) / float64(max(s.TotalBytes, 1))
}

// Servers returns how many servers should come to have the release.
func (s Release) Servers() int64 { return s.Begun + s.Behind }

// Counts says how far the release has come.
func (s Release) Counts() string {
	if s.Begun == 0 {
		return humanize.Comma(s.Behind) + " not begun"
	}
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
	case Gone:
		if s.Stopped {
			return fmt.Sprintf("was stopped %v ago", silence)
		}
		return fmt.Sprintf("last heard %v ago", silence)
	case Behind:
		if s.Stopped {
			return fmt.Sprintf("has not begun; was stopped %v ago, on commit %.7s", silence, s.Commit)
		}
		return fmt.Sprintf("has not begun; last heard %v ago, on commit %.7s", silence, s.Commit)
	}
	if s.Reloading {
		return "has the files, and is running its --exec"
	}
	return fmt.Sprintf("at %d%% after %v", percent, time.Duration(s.Seconds)*time.Second)
}
