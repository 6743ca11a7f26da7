package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/progress"
)

const (
	// A table has room for leastRows, and more if the gateway has memory to spare. A row takes about 400 bytes, and largestRow at most.
	leastRows  = 16_000
	largestRow = 1200
	// maxReleases bounds the releases that are kept for each user.
	maxReleases = 100
	keepFor     = time.Hour
	// A follower's last report is kept for longer than keepFor, because a machine whose follower has stopped or died
	// still serves the old model.
	keepFollowerFor = 24 * time.Hour
)

// row is a server's latest report about one commit. It never changes.
type row struct {
	User, Repo string
	RepoID     catalog.RepoID // zero if a gateway of an earlier release took the report or passed it on
	Heard      int64          // Unix milliseconds, at the gateway that took the report
	Report     progress.Report
	// IsOutsiders says that the user may read the repository only because it is public.
	IsOutsiders bool `cbor:",omitzero"`
	// IsPast marks a follower's row that a later one has outdated. It only counts as a pull of its commit.
	IsPast bool `cbor:",omitzero"`
	// Alias is the name that the server asked for, if that is not Repo, as after a rename.
	Alias string `cbor:",omitzero"`
	// IsLateStop marks the last report of a follower that was stopped when its repository could not be found. It has no RepoID.
	IsLateStop bool `cbor:",omitzero"`
}

func (r *row) began() int64 { return r.Heard - r.Report.Millis }

// replaces reports whether r is newer than old. Two reports of one pull are ordered by the server's own clock, since
// they may have reached different gateways, whose clocks differ.
func (r *row) replaces(old *row) bool {
	if r.Report.Try == old.Report.Try {
		return r.Report.Millis > old.Report.Millis
	}
	return r.Heard > old.Heard
}

type releaseKey struct{ repo, commit string }

// release has the pulls of one commit, apart from those that are a follower's latest.
type release struct {
	servers      map[string]*row
	heard        int64 // the latest Heard of its rows
	isIncomplete bool  // pulls have been removed to make room and none has begun since, so its counts would mislead
}

// account has one user's rows. Reports cannot be verified, so one user's false reports must not affect another's
// counts.
type account struct {
	releases  map[releaseKey]*release
	followers map[serverKey][]*process
	// reposNamed has the followers' repositories by the name that they ask for, in lower case. Until expire runs it may have more.
	reposNamed map[string][]catalog.RepoID
	rows       int
}

func newAccount() *account {
	return &account{releases: map[releaseKey]*release{}, followers: map[serverKey][]*process{}, reposNamed: map[string][]catalog.RepoID{}}
}

// droppedFrom names some of a repository's followers.
type droppedFrom struct {
	repo      catalog.RepoID
	outsiders bool
}

// table has all the reports. It has no clock and no lock. The zero value is ready.
type table struct {
	accounts  map[string]*account
	dropped   map[droppedFrom]int64 // when a follower was last heard that has been dropped for lack of room
	rows      int
	spareRows int // how many it may have beyond leastRows
	// hasNewProcess is set when a follower is first heard of, and cleared by whoever saves the table.
	hasNewProcess bool
}

// put reports whether it has stored the row.
func (t *table) put(r *row) bool {
	if t.accounts == nil {
		t.accounts, t.dropped = map[string]*account{}, map[droppedFrom]int64{}
	}
	if t.accounts[r.User] == nil {
		t.accounts[r.User] = newAccount()
	}
	a := t.accounts[r.User]
	if r.IsLateStop {
		return t.putLateStop(a, r)
	}
	// An older `granary pull` does not know the field Stopped. It says that it has stopped by clearing Follows in its last report.
	if p := senderOf(r, a.followers[r.serverKey()]); !r.Report.Follows && p != nil && p.live != nil && p.live.Report.Try == r.Report.Try {
		r = new(*r)
		r.Report.Follows, r.Report.Stopped = true, true
	}
	if !r.Report.Follows || r.IsPast {
		return t.putPull(a, r)
	}
	isNews := t.putFollowers(a, r)
	a.noteName(r)
	t.leaveNamesakes(a, r)
	for t.rows > t.maxRows() {
		if largest := t.largest(); !t.emptyStalest(largest, nil) {
			t.dropFollowersRow(largest, r.Heard)
		}
	}
	return isNews
}

// putPull stores a row that is no follower's latest. It never takes the room of one that is.
func (t *table) putPull(a *account, r *row) bool {
	if r.Report.Prepares {
		return false
	}
	key := releaseKey{r.Repo, r.Report.Commit}
	if a.releases[key] == nil {
		if len(a.releases) == maxReleases {
			stalest := a.stalest(func(*release) bool { return true })
			t.count(a, -len(a.releases[stalest].servers))
			delete(a.releases, stalest)
		}
		a.releases[key] = &release{servers: map[string]*row{}, heard: r.Heard}
	}
	rel := a.releases[key]
	if old := rel.servers[r.Report.Server]; old == nil {
		for t.rows >= t.maxRows() {
			if !t.emptyStalest(t.largest(), rel) && !t.emptyStalest(a, rel) {
				rel.isIncomplete = rel.isIncomplete || r.IsPast
				return false
			}
		}
		t.count(a, 1)
		rel.isIncomplete = rel.isIncomplete && r.Heard < rel.heard
	} else if !r.replaces(old) {
		return false
	}
	rel.servers[r.Report.Server] = r
	rel.heard = max(rel.heard, r.Heard)
	return true
}

func (t *table) maxRows() int { return leastRows + t.spareRows }

func (t *table) count(a *account, moreRows int) {
	a.rows += moreRows
	t.rows += moreRows
}

// largest returns the account at whose cost room is made.
func (t *table) largest() *account {
	return slices.MaxFunc(slices.Collect(maps.Values(t.accounts)), func(a, b *account) int { return a.rows - b.rows })
}

// emptyStalest removes the rows of an account's stalest release, unless it has none or that is the one to spare.
func (t *table) emptyStalest(a *account, spared *release) (hasMadeRoom bool) {
	stalest := a.releases[a.stalest(func(rel *release) bool { return len(rel.servers) > 0 })]
	if stalest == nil || stalest == spared {
		return false
	}
	t.count(a, -len(stalest.servers))
	stalest.servers, stalest.isIncomplete = map[string]*row{}, true
	return true
}

// stalest returns the candidate that was last heard of longest ago, or else the zero key.
func (a *account) stalest(isCandidate func(*release) bool) (found releaseKey) {
	for key, rel := range a.releases {
		if old := a.releases[found]; isCandidate(rel) && (old == nil || rel.heard < old.heard) {
			found = key
		}
	}
	return found
}

func (t *table) expire(now time.Time) {
	oldest, oldestFollower := now.Add(-keepFor).UnixMilli(), now.Add(-keepFollowerFor).UnixMilli()
	maps.DeleteFunc(t.dropped, func(_ droppedFrom, heard int64) bool { return heard < now.Add(-goneAfter).UnixMilli() })
	for user, a := range t.accounts {
		for key, rel := range a.releases {
			for server, r := range rel.servers {
				if r.Heard >= oldest {
					continue
				}
				delete(rel.servers, server)
				t.count(a, -1)
				if !r.Report.Follows { // The server has pulled by hand since, so what its follower last had says nothing.
					t.forget(a, r.serverKey(), func(p *process, _ *row) bool { return p.heard() < r.Heard })
				}
			}
			if len(rel.servers) == 0 && rel.heard < oldest {
				delete(a.releases, key)
			}
		}
		clear(a.reposNamed)
		for key, known := range a.followers {
			for _, p := range known {
				a.noteName(p.latest())
			}
			last := listed(known, now.UnixMilli())
			t.forget(a, key, func(p *process, r *row) bool {
				return r.Heard < oldestFollower || r.Heard < oldest && (r.Report.Prepares || !slices.Contains(last, p))
			})
		}
		if len(a.releases) == 0 && len(a.followers) == 0 {
			delete(t.accounts, user)
		}
	}
}

// followers yields every follower's latest rows.
func (t *table) followers(yield func(*row) bool) {
	for _, a := range t.accounts {
		for _, known := range a.followers {
			for _, p := range known {
				if p.live != nil && !yield(p.live) || p.preparing != nil && !yield(p.preparing) {
					return
				}
			}
		}
	}
}

// all yields every row.
func (t *table) all(yield func(*row) bool) {
	for _, a := range t.accounts {
		for _, rel := range a.releases {
			for _, r := range rel.servers {
				if !yield(r) {
					return
				}
			}
		}
	}
	t.followers(yield)
}

// only returns a table for reading, which has all the releases and the rows of some servers.
func (t *table) only(wanted func(*row) bool) *table {
	some := &table{accounts: map[string]*account{}, dropped: maps.Clone(t.dropped)}
	for user, a := range t.accounts {
		part := newAccount()
		some.accounts[user] = part
		for key, rel := range a.releases {
			part.releases[key] = &release{map[string]*row{}, rel.heard, rel.isIncomplete}
			for server, r := range rel.servers {
				if wanted(r) {
					part.releases[key].servers[server] = r
				}
			}
		}
		for key, known := range a.followers {
			for _, p := range known {
				if wanted(cmp.Or(p.live, p.preparing)) {
					part.followers[key] = append(part.followers[key], new(*p))
				}
			}
		}
	}
	return some
}
