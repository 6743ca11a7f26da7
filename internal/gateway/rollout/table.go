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
	// maxRows bounds the table's memory. A row takes about 400 bytes, and 1.2 kB at most.
	maxRows = 16_000
	// maxReleases bounds the releases that are kept for each user.
	maxReleases = 100
	// rowsInExchange bounds a message between gateways.
	rowsInExchange = 2000
	keepFor        = time.Hour
	// A follower's last report is kept for longer than keepFor, because a machine whose follower has stopped or died
	// still serves the old model.
	keepFollowerFor = 24 * time.Hour
)

// row is a server's latest report about one commit.
type row struct {
	User, Repo string
	RepoID     catalog.RepoID // zero if a gateway of an earlier release took the report or passed it on
	Heard      int64          // Unix milliseconds, at the gateway that took the report
	Report     progress.Report

	change uint64 // the number of the change that stored it in this table
	from   uint64 // the board that it came from, to which it is not sent back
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
	servers map[rowKey]*row
	heard   int64  // the latest Heard of its rows
	change  uint64 // the latest change of its rows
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
	accounts map[string]*account
	rows     int
	changes  uint64
}

func (t *table) put(r row, from uint64) {
	if t.accounts == nil {
		t.accounts = map[string]*account{}
	}
	if t.accounts[r.User] == nil {
		t.accounts[r.User] = &account{releases: map[releaseKey]*release{}}
	}
	a, key := t.accounts[r.User], releaseKey{r.Repo, r.Report.Commit}
	if a.releases[key] == nil {
		if len(a.releases) == maxReleases {
			t.drop(a, a.stalest())
		}
		a.releases[key] = &release{servers: map[rowKey]*row{}, heard: r.Heard}
	}
	rel := a.releases[key]
	if old := rel.servers[r.key()]; old == nil {
		if !t.makeRoom(rel) {
			return
		}
		a.rows++
		t.rows++
	} else if !r.replaces(old) {
		return
	} else if old.Report.Follows && !r.Report.Follows && old.Report.Try == r.Report.Try {
		// An older `granary pull` does not know the field Stopped. It says that it has stopped by clearing Follows in
		// its last report.
		r.Report.Follows, r.Report.Stopped = true, true
	}
	t.changes++
	r.change, r.from = t.changes, from
	rel.servers[r.key()] = &r
	rel.heard = max(rel.heard, r.Heard)
	rel.change = r.change
}

// makeRoom frees room for one more row of rel, if the table is full. It drops the stalest release of the user who has
// the most rows. It drops releases whole, so that the counts of those that stay are right, and returns false if the one
// to drop would be rel.
func (t *table) makeRoom(rel *release) bool {
	for t.rows >= maxRows {
		largest := slices.MaxFunc(slices.Collect(maps.Values(t.accounts)), func(a, b *account) int { return a.rows - b.rows })
		key := largest.stalest()
		if largest.releases[key] == rel {
			return false
		}
		t.drop(largest, key)
	}
	return true
}

func (a *account) stalest() releaseKey {
	return slices.MinFunc(slices.Collect(maps.Keys(a.releases)), func(x, y releaseKey) int {
		return cmp.Compare(a.releases[x].heard, a.releases[y].heard)
	})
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
					delete(rel.servers, server)
					a.rows--
					t.rows--
				}
			}
			if len(rel.servers) == 0 {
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

// since returns up to rowsInExchange rows that have changed after the given change, and the number of the last change
// that they cover. It leaves out the rows that came from the given board.
func (t *table) since(change, board uint64) (rows []row, last uint64) {
	for _, a := range t.accounts {
		for _, rel := range a.releases {
			if rel.change <= change {
				continue
			}
			for _, r := range rel.servers {
				if r.change > change && r.from != board {
					rows = append(rows, *r)
				}
			}
		}
	}
	if len(rows) <= rowsInExchange {
		return rows, t.changes
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.change, b.change) })
	return rows[:rowsInExchange], rows[rowsInExchange-1].change
}
