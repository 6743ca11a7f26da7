package rollout

// This file keeps the latest reports of each process that follows a revision.
//
// A report speaks only for the process that sent it. One server id can have several processes: one after another when a follower
// is restarted, and side by side when machines have the same name.

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/progress"
)

// longestDelay is the longest that a report is expected to be under way. A server gives one up after far less.
const longestDelay = 10 * time.Second

// serverKey names one of a user's servers in a repository, whatever that is called.
type serverKey struct {
	repo   catalog.RepoID
	name   string // of the repository, if its id is not known
	server string
}

func (r *row) serverKey() serverKey {
	if r.RepoID == 0 {
		return serverKey{name: r.Repo, server: r.Report.Server}
	}
	return serverKey{repo: r.RepoID, server: r.Report.Server}
}

// process is one run of `granary pull --follow`. Either of its rows may be nil.
type process struct {
	live, preparing *row
	// These are from its latest report that named it. They are zero if none did: see progress.Process.
	progress.Process
	namedAt int64 // that report's Heard
	// missedAt is when a status first found it behind since its latest report, or zero. The copies of a table share it.
	missedAt *atomic.Int64
}

func (p *process) rows() []*row {
	return slices.DeleteFunc([]*row{p.live, p.preparing}, func(r *row) bool { return r == nil })
}

func (p *process) heard() (latest int64) {
	for _, r := range []*row{p.live, p.preparing} {
		if r != nil {
			latest = max(latest, r.Heard)
		}
	}
	return latest
}

// isGone reports whether releases no longer wait for the process. Nothing else takes a server off their list.
func (p *process) isGone(now int64) bool {
	return p.isStopped() || now-p.heard() > goneAfter.Milliseconds()
}

// isOverdue takes note that the process is behind. It reports whether it has had its time to begin, and has said nothing in it.
func (p *process) isOverdue(now int64) bool {
	p.missedAt.CompareAndSwap(0, now)
	return now-p.missedAt.Load() >= beginWithin.Milliseconds()
}

// startedAt is when the process started, by the hub's clock.
func (p *process) startedAt() int64 { return p.namedAt - (p.Sent-p.Started)/1000 }

// succeeds reports whether p is surely a restart of the other, or looks like one of a process that nobody waits for.
func (p *process) succeeds(other *process) bool {
	isSamePlace := p.Boot == other.Boot && (p.Folder == other.Folder || other.Folder == 0)
	return p.maySucceed(other) && (isSamePlace || other.isStopped())
}

func (p *process) isStopped() bool { return p.live != nil && p.live.Report.Stopped }

// maySucceed reports whether p looks like a restart of the other: it has the same seat, and the other has said nothing since it started.
// The machine's own clock decides that exactly. The hub's is asked too, in case they are two machines whose clocks differ.
func (p *process) maySucceed(other *process) bool {
	return p.Seat == other.Seat && p.Started > other.Sent && p.startedAt()+longestDelay.Milliseconds() > other.namedAt
}

// newestOfEachSeat returns the processes that started last.
func newestOfEachSeat(known []*process) map[uint64]*process {
	newest := map[uint64]*process{}
	for _, p := range known {
		if other := newest[p.Seat]; other == nil || p.Started > other.Started {
			newest[p.Seat] = p
		}
	}
	return newest
}

// senderOf returns the process that sent a row, or nil if it is a new one. Reports that name no process cannot be told apart, so
// they are taken to come from a known one.
func senderOf(r *row, known []*process) *process {
	if r.Report.Started == 0 && len(known) > 0 {
		return slices.MaxFunc(known, func(a, b *process) int { return cmp.Compare(a.heard(), b.heard()) })
	}
	for _, p := range known {
		if p.Started == r.Report.Started && p.Seat == r.Report.Seat || p.Started == 0 {
			return p
		}
	}
	return nil
}

// isLater reports whether a process sent r after old.
func (r *row) isLater(old *row) bool {
	now, was := r.Report, old.Report
	switch {
	case now.Started != 0 && now.Started == was.Started:
		return now.Sent > was.Sent
	case now.Try != was.Try && now.Started == 0 && was.Started != 0 && now.Stopped:
		return false // It is probably from the process before, which was slow to stop.
	case now.Try != was.Try && now.Serial != was.Serial && min(now.Serial, was.Serial) != 0 &&
		max(r.Heard-old.Heard, old.Heard-r.Heard) < longestDelay.Milliseconds():
		return now.Serial > was.Serial
	}
	return r.replaces(old)
}

// take makes r one of the process's rows, unless it has a later one. It returns the row that is left over, or nil.
func (p *process) take(r *row) (leftOver *row) {
	if r.Report.Started != 0 && r.Report.Sent >= p.Sent {
		wasUnnamed := p.Started == 0
		p.Process, p.namedAt = r.Report.Process, r.Heard
		if wasUnnamed && p.preparing != nil && p.preparing.Heard < p.startedAt() {
			p.preparing = nil // An earlier process prepared that.
		}
	}
	slot := &p.live
	if r.Report.Prepares {
		slot = &p.preparing
	}
	if *slot != nil && !r.isLater(*slot) {
		return r
	}
	leftOver, *slot, p.missedAt = *slot, r, new(atomic.Int64)
	return leftOver
}

// putFollowers stores a follower's row, and reports whether that was news. The rows that it outdates become past pulls.
func (t *table) putFollowers(a *account, r *row) (isNews bool) {
	key := r.serverKey()
	known := a.followers[key]
	t.count(a, -numRows(known))
	sender := senderOf(r, known)
	if sender == nil {
		sender, t.hasNewProcess = &process{}, true
		known = append(known, sender)
	}
	var past []*row
	if old := sender.take(r); old != nil && old.Report.Try != cmp.Or(sender.live, old).Report.Try {
		past = append(past, old)
	} else if old == r {
		r = nil
	}
	isSucceeded := slices.ContainsFunc(known, func(p *process) bool { return p.succeeds(sender) })
	known = slices.DeleteFunc(known, func(p *process) bool {
		isOver := p == sender && isSucceeded || sender.succeeds(p)
		if isOver {
			past = append(past, p.rows()...)
		}
		return isOver
	})
	a.followers[key] = known
	t.count(a, numRows(known))
	isNews = r != nil && !slices.Contains(past, r)
	for _, old := range past {
		old = new(*old)
		old.IsPast = true
		t.putPull(a, old)
	}
	return isNews
}

func numRows(all []*process) (n int) {
	for _, p := range all {
		n += len(p.rows())
	}
	return n
}

// splitDoubtful sets apart those of a server id's processes that look as if they had been restarted. Each has either crashed with
// its machine or lost its folder, or else is a clone that is silent. Only its next report, or goneAfter, can tell which.
func splitDoubtful(known []*process) (certain, doubtful []*process) {
	newest := newestOfEachSeat(known)
	for _, p := range known {
		if newest[p.Seat].maySucceed(p) {
			doubtful = append(doubtful, p)
		} else {
			certain = append(certain, p)
		}
	}
	return certain, doubtful
}

// listed returns the processes that stand for a server id, the oldest first. One that is gone does so only if it was the last.
func listed(known []*process, now int64) []*process {
	known, _ = splitDoubtful(known)
	known = slices.DeleteFunc(known, func(p *process) bool { return p.live == nil && p.isGone(now) })
	present := slices.DeleteFunc(slices.Clone(known), func(p *process) bool { return p.isGone(now) })
	if len(present) == 0 && len(known) > 0 {
		return []*process{slices.MaxFunc(known, func(a, b *process) int { return cmp.Compare(a.heard(), b.heard()) })}
	}
	slices.SortFunc(present, func(a, b *process) int { return cmp.Compare(a.Started, b.Started) })
	return present
}

// forget removes the rows of a server id's processes that are not wanted, and the processes that then have none.
func (t *table) forget(a *account, key serverKey, isUnwanted func(*process, *row) bool) {
	known := a.followers[key]
	t.count(a, -numRows(known))
	known = slices.DeleteFunc(known, func(p *process) bool {
		for _, slot := range []**row{&p.live, &p.preparing} {
			if *slot != nil && isUnwanted(p, *slot) {
				*slot = nil
			}
		}
		return p.live == nil && p.preparing == nil
	})
	t.count(a, numRows(known))
	a.followers[key] = known
	if len(known) == 0 {
		delete(a.followers, key)
	}
}

// dropFollowersRow makes room in an account that has only followers. Of a sample of its rows it takes the one that matters least.
// If that takes a server off the list, the repository's counts are partial for as long as the server would have stayed on it.
func (t *table) dropFollowersRow(a *account, now int64) {
	const sample, matters = 64, 2
	var victim *row
	least, seen := matters+1, 0
	for _, known := range a.followers {
		for _, p := range known {
			r, worth := p.live, matters
			if p.preparing != nil && p.live != nil {
				r, worth = p.preparing, 1
			}
			if p.isGone(now) {
				worth = 0
			}
			if worth < least {
				victim, least = cmp.Or(r, p.preparing), worth
			}
		}
		seen++
		if seen == sample || least == 0 {
			break
		}
	}
	t.forget(a, victim.serverKey(), func(_ *process, r *row) bool { return r == victim })
	if least == matters {
		dropped := droppedFrom{victim.RepoID, victim.IsOutsiders}
		t.dropped[dropped] = max(t.dropped[dropped], victim.Heard)
	}
}
