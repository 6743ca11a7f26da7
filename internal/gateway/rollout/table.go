package rollout

import (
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

// rowKey keeps a server's preparation of a commit apart from its switch to it.
type rowKey struct {
	server   string
	prepares bool
}

func (r *row) key() rowKey { return rowKey{r.Report.Server, r.Report.Prepares} }

type releaseKey struct{ repo, commit string }

type release struct {
	servers      map[rowKey]*row
	heard        int64 // the latest Heard of its rows
	isThinned    bool  // see makeRoom
	isIncomplete bool  // pulls have been removed to make room and none has begun since, so its counts would mislead
}

// pulls yields the rows that are not of preparations.
func (rel *release) pulls(yield func(*row) bool) {
	for key, r := range rel.servers {
		if !key.prepares && !yield(r) {
			return
		}
	}
}

// account has one user's rows. Reports cannot be verified, so one user's false reports must not affect another's
// counts.
type account struct {
	releases map[releaseKey]*release
	rows     int
}

// table has all the reports. It has no clock and no lock. The zero value is ready.
type table struct {
	accounts  map[string]*account
	rows      int
	spareRows int // how many it may have beyond leastRows
}

// put reports whether it has stored the row.
func (t *table) put(r *row) bool {
	if t.accounts == nil {
		t.accounts = map[string]*account{}
	}
	if t.accounts[r.User] == nil {
		t.accounts[r.User] = &account{releases: map[releaseKey]*release{}}
	}
	a, key := t.accounts[r.User], releaseKey{r.Repo, r.Report.Commit}
	if a.releases[key] == nil {
		if len(a.releases) == maxReleases {
			t.drop(a, a.stalest(func(*release) bool { return true }))
		}
		a.releases[key] = &release{servers: map[rowKey]*row{}, heard: r.Heard}
	}
	rel := a.releases[key]
	if old := rel.servers[r.key()]; old == nil {
		if !t.makeRoom(rel) {
			return false
		}
		a.rows++
		t.rows++
		rel.isIncomplete = rel.isIncomplete && r.Heard < rel.heard
	} else if !r.replaces(old) {
		return false
	} else if old.Report.Follows && !r.Report.Follows && old.Report.Try == r.Report.Try {
		// An older `granary pull` does not know the field Stopped. It says that it has stopped by clearing Follows in
		// its last report.
		r = new(*r)
		r.Report.Follows, r.Report.Stopped = true, true
	}
	rel.servers[r.key()] = r
	rel.heard = max(rel.heard, r.Heard)
	return true
}

func (t *table) maxRows() int { return leastRows + t.spareRows }

// makeRoom frees room for one more row of rel if the table is full, at the cost of the user who has the most rows. That
// user's other releases are thinned, the stalest first, until only the last reports of followers are left. Then those that
// are staler than rel are emptied.
func (t *table) makeRoom(rel *release) bool {
	for t.rows >= t.maxRows() {
		a := slices.MaxFunc(slices.Collect(maps.Values(t.accounts)), func(a, b *account) int { return a.rows - b.rows })
		stalest := a.releases[a.stalest(func(other *release) bool { return !other.isThinned && other != rel })]
		if stalest == nil {
			if stalest = a.releases[a.stalest(func(other *release) bool { return len(other.servers) > 0 })]; stalest == rel {
				return false
			}
		}
		for key, r := range stalest.servers {
			if stalest.isThinned || !a.isFollowersLast(r) {
				t.remove(a, stalest, key)
				stalest.isIncomplete = stalest.isIncomplete || !key.prepares
			}
		}
		stalest.isThinned = true
		stalest.servers = maps.Collect(maps.All(stalest.servers)) // A map never gives its memory back.
	}
	return true
}

func (t *table) remove(a *account, rel *release, key rowKey) {
	delete(rel.servers, key)
	a.rows--
	t.rows--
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

func (t *table) drop(a *account, key releaseKey) {
	n := len(a.releases[key].servers)
	a.rows -= n
	t.rows -= n
	delete(a.releases, key)
}

func (t *table) expire(now time.Time) {
	oldest, oldestFollower := now.Add(-keepFor).UnixMilli(), now.Add(-keepFollowerFor).UnixMilli()
	for user, a := range t.accounts {
		for key, rel := range a.releases {
			for server, r := range rel.servers {
				if r.Heard < oldestFollower || r.Heard < oldest && !a.isFollowersLast(r) {
					t.remove(a, rel, server)
				}
			}
			if len(rel.servers) == 0 && rel.heard < oldest {
				delete(a.releases, key)
			}
		}
		if len(a.releases) == 0 {
			delete(t.accounts, user)
		}
	}
}

// isFollowersLast reports whether a row is a follower's, and is the last that was heard from it.
func (a *account) isFollowersLast(r *row) bool {
	if !r.Report.Follows || r.Report.Prepares {
		return false
	}
	for key, rel := range a.releases {
		if other := rel.servers[r.key()]; key.repo == r.Repo && other != nil && other.Heard > r.Heard {
			return false
		}
	}
	return true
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
}

// only returns a table for reading, which has all the releases and some of the rows.
func (t *table) only(wanted func(*row) bool) *table {
	some := &table{accounts: map[string]*account{}}
	for user, a := range t.accounts {
		some.accounts[user] = &account{releases: map[releaseKey]*release{}}
		for key, rel := range a.releases {
			part := *rel
			part.servers = map[rowKey]*row{}
			for server, r := range rel.servers {
				if wanted(r) {
					part.servers[server] = r
				}
			}
			some.accounts[user].releases[key] = &part
		}
	}
	return some
}
