package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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

// tally is a Release as far as some of the gateways know it.
type tally struct {
	Sum Release // without Started
	// These are in Unix milliseconds: when its first and its last server began, and when any was last heard of.
	First, Last, Heard int64
	Incomplete         bool // as in release
}

func (t *tally) join(other *tally) {
	if other.Sum.Begun > 0 && (t.Sum.Begun == 0 || other.First < t.First) {
		t.First = other.First
	}
	t.Last, t.Heard, t.Incomplete = max(t.Last, other.Last), max(t.Heard, other.Heard), t.Incomplete || other.Incomplete
	s, more := &t.Sum, &other.Sum
	s.Begun += more.Begun
	s.Finished += more.Finished
	s.Failed += more.Failed
	s.Silent += more.Silent
	s.Pulling += more.Pulling
	s.Behind += more.Behind
	s.HubBytes += more.HubBytes
	s.PeerBytes += more.PeerBytes
	s.Stragglers = append(s.Stragglers, more.Stragglers...)
}

// tallies sums up the releases. It returns far more than are listed, since the gateways rank them a little differently.
func (t *table) tallies(now time.Time, current heads) (all []*tally) {
	for user, a := range t.accounts {
		all = append(all, a.summary(user, now.UnixMilli(), current)...)
	}
	return mostUrgent(all, 10*maxReleases)
}

// listReleases joins the gateways' tallies, and lists the most urgent releases.
func listReleases(parts []*tally, now time.Time) []Release {
	joined := map[[3]string]*tally{}
	for _, part := range parts {
		if key := [3]string{part.Sum.User, part.Sum.Repo, part.Sum.Commit}; joined[key] == nil {
			joined[key] = part
		} else {
			joined[key].join(part)
		}
	}
	// An old release is over, unless a follower still lacks it. Its rows are still kept only because they are the last
	// reports of its followers.
	isOver := func(t *tally) bool {
		return t.Sum.Behind == 0 && (t.Sum.Begun == 0 || t.Incomplete || now.UnixMilli()-t.Heard > keepFor.Milliseconds())
	}
	list := []Release{}
	for _, t := range mostUrgent(slices.DeleteFunc(slices.Collect(maps.Values(joined)), isOver), maxListedReleases) {
		if t.Sum.Begun > 0 {
			t.Sum.Started = time.UnixMilli(t.First)
		}
		t.Sum.Stragglers = worstStragglers(t.Sum.Stragglers)
		list = append(list, t.Sum)
	}
	return list
}

// mostUrgent returns up to n tallies. It takes one of each user before a second of any, so that no user can crowd out the others.
func mostUrgent(all []*tally, n int) []*tally {
	slices.SortFunc(all, byUrgency)
	ranks, counts := map[*tally]int{}, map[string]int{}
	for _, t := range all {
		ranks[t] = counts[t.Sum.User]
		counts[t.Sum.User]++
	}
	slices.SortStableFunc(all, func(a, b *tally) int { return ranks[a] - ranks[b] })
	return all[:min(len(all), n)]
}

// byUrgency puts first the releases that servers are pulling, and then the newest.
func byUrgency(a, b *tally) int {
	newness := func(t *tally) int64 {
		if t.Sum.Begun == 0 && t.Sum.Behind > 0 {
			return math.MaxInt64 // It is newer than every release that has been begun.
		}
		return t.Last
	}
	return cmp.Or(cmp.Compare(b.Sum.Pulling, a.Sum.Pulling), cmp.Compare(newness(b), newness(a)), strings.Compare(a.Sum.Commit, b.Sum.Commit))
}

// withFollowers returns the releases with the latest pull of each follower added.
func (a *account) withFollowers(now int64) map[releaseKey]*release {
	releases := map[releaseKey]*release{}
	for key, rel := range a.releases {
		releases[key] = &release{maps.Clone(rel.servers), rel.heard, rel.isIncomplete}
	}
	for _, known := range a.followers {
		for i, p := range listed(known, now) {
			r := p.live
			if r == nil {
				continue
			} else if i > 0 { // It is another server with the same id.
				r = new(*r)
				r.Report.Server += fmt.Sprint("/", i)
			}
			key := releaseKey{r.Repo, r.Report.Commit}
			if releases[key] == nil {
				releases[key] = &release{servers: map[string]*row{}}
			}
			rel := releases[key]
			if old := rel.servers[r.Report.Server]; old == nil || old.IsPast || r.replaces(old) {
				rel.servers[r.Report.Server] = r
			}
			rel.isIncomplete = rel.isIncomplete && r.began() < rel.heard
			rel.heard = max(rel.heard, r.Heard)
		}
	}
	return releases
}

// summary sums up each of one user's releases.
func (a *account) summary(user string, now int64, current heads) []*tally {
	releases := a.withFollowers(now)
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
	for _, rel := range releases {
		for _, r := range rel.servers {
			if r.RepoID != 0 {
				key := serverOf{r.RepoID, r.Report.Server}
				lastBegan[key] = max(lastBegan[key], r.began())
			}
			keepLast(ofServer, r.Report.Server, r)
			keepLast(ofRevision, r.Report.Revision, r)
		}
	}
	sums := map[releaseKey]*tally{}
	sumOf := func(repo, commit string) *tally {
		key := releaseKey{repo, commit}
		if sums[key] == nil {
			sums[key] = &tally{Sum: Release{Repo: repo, Commit: commit, User: user}}
		}
		return sums[key]
	}
	for key, rel := range releases {
		own := sumOf(key.repo, key.commit)
		own.Heard, own.Incomplete = rel.heard, rel.isIncomplete
		for _, r := range rel.servers {
			revision := inRepo{r.Repo, r.Report.Revision}
			head := cmp.Or(current[revision], ofRevision[revision].Report.Commit)
			isCurrent := head == r.Report.Commit // the revision still names this commit
			// The server has begun no pull since.
			isLast := ofServer[inRepo{r.Repo, r.Report.Server}] == r && r.began() >= lastBegan[serverOf{r.RepoID, r.Report.Server}]
			// A pull is counted unless the revision has been rolled back to its commit and the server has pulled
			// another commit since. That server no longer has this release.
			if isLast || !isCurrent {
				own.count(r, now)
			}
			switch {
			case !isLast:
			case r.Report.Follows && !isCurrent:
				sumOf(r.Repo, head).Sum.Behind++
				sumOf(r.Repo, head).addStraggler(r, Behind, now)
			case r.state(now) != progress.Finished:
				own.addStraggler(r, r.state(now), now)
			}
		}
	}
	for _, t := range sums {
		t.Sum.Stragglers = worstStragglers(t.Sum.Stragglers)
	}
	return slices.Collect(maps.Values(sums))
}

func (t *tally) addStraggler(r *row, state progress.State, now int64) {
	t.Sum.Stragglers = append(t.Sum.Stragglers, r.straggler(state, now))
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

func (t *tally) count(r *row, now int64) {
	one := tally{Sum: Release{Begun: 1, HubBytes: r.Report.Hub, PeerBytes: r.Report.Peers}, First: r.began(), Last: r.began()}
	switch r.state(now) {
	case progress.Finished:
		one.Sum.Finished++
	case progress.Failed:
		one.Sum.Failed++
	case Silent:
		one.Sum.Silent++
	default:
		one.Sum.Pulling++
	}
	t.join(&one)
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
		note := fmt.Sprintf("has not begun; last heard %v ago", silence)
		if s.Commit != "" {
			note += fmt.Sprintf(", on commit %.7s", s.Commit)
		}
		if s.Error != "" {
			note += ", which failed: " + s.Error
		}
		return note
	}
	if s.Reloading {
		return "has the files, and is running its --exec"
	}
	return fmt.Sprintf("at %d%% after %v", percent, time.Duration(s.Seconds)*time.Second)
}
