package rollout

// This file decides whether the gateways may have lost sight of a follower.
//
// A follower that is frozen or dead never reports again, so after a loss the gateways are unsure until it would be gone anyway.

import (
	"maps"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/format/progress"
)

const (
	// lateAfter is how long a report may take to reach its keepers, before a status is partial without it.
	lateAfter = time.Second
	// allReportWithin is the longest that a running follower leaves between two reports, with some time to spare.
	allReportWithin = progress.IdleEvery * 3 / 2
)

// doubts is what a Board knows of its own gaps, and of the gateways that have left. The zero value has none.
type doubts struct {
	// A gateway that has started may lack reports until unsureUntil. noteRoster and noteRefills can end that sooner.
	unsureUntil time.Time
	// If it has restored its saved rows, it lacks only what it missed while away, which running followers have made up for by caughtUpAt.
	caughtUpAt time.Time
	wasAwayFor time.Duration
	restored   savedHeader
	lastUp     map[string]sighting // by name
}

// sighting is when a gateway was last up, or else when this one first heard of it.
type sighting struct {
	at    time.Time
	wasUp bool
}

// giver is what a gateway said of itself when it gave this one its rows.
type giver struct{ hasGiven, wasSure, isNew bool }

func (b *Board) giver(name string) giver {
	stored, _ := b.refilledBy.Load(name)
	g, _ := stored.(giver)
	return g
}

// isNew reports whether this is the gateway's first start.
func (b *Board) isNew() bool {
	return slices.ContainsFunc(b.roster(), func(g remote.Member) bool { return g.Name == b.self && g.Starts == 1 })
}

// areTooMany reports whether so many of the gateways can have been the only keepers of a server.
func areTooMany(lacking, gateways int) bool { return lacking >= min(numKeepers, gateways) }

func (a *answer) isWhole() bool { return !a.Filling && !a.Unsure }

// isUnsure needs mu to be locked.
func (b *Board) isUnsure() bool { return time.Now().Before(b.doubts.unsureUntil) }

// noteRoster keeps track of the gateways. The caller has locked mu.
func (b *Board) noteRoster(up view) {
	d, now, roster := &b.doubts, time.Now(), b.roster()
	if d.lastUp == nil {
		d.lastUp = map[string]sighting{}
	}
	// One that was removed while it was up took its reports with it, so it counts until their followers would be gone.
	maps.DeleteFunc(d.lastUp, func(name string, last sighting) bool {
		return !last.wasUp && !slices.ContainsFunc(roster, func(g remote.Member) bool { return g.Name == name })
	})
	for _, g := range roster {
		if d.lastUp[g.Name].at.IsZero() {
			d.lastUp[g.Name] = sighting{at: now}
		}
	}
	for _, g := range up {
		d.lastUp[g.Name] = sighting{now, true}
	}
	noneHasRestarted := !slices.ContainsFunc(roster, func(g remote.Member) bool { return g.Starts > 1 })
	hasCaughtUp := !d.caughtUpAt.IsZero() && now.After(d.caughtUpAt)
	if (noneHasRestarted || hasCaughtUp) && !slices.ContainsFunc(roster, b.mayKnowMore) {
		d.unsureUntil = time.Time{}
	}
}

// mayKnowMore reports whether a gateway may have taken reports while this one was away or did not exist, and has not given it them.
// The caller has locked mu.
func (b *Board) mayKnowMore(g remote.Member) bool {
	starts, wasDown := b.doubts.restored.Down[g.Name]
	stayedDown := wasDown && !g.Up && g.Starts == starts && b.doubts.wasAwayFor < progress.IdleEvery
	return g.Name != b.self && !stayedDown && !b.giver(g.Name).hasGiven
}

// noteRefills makes a gateway sure of its rows once enough others that were sure of theirs have given it them.
// New ones that are still unsure count neither way: they have lost nothing, and cannot stand in for those that have.
func (b *Board) noteRefills() {
	sure, lacking := 0, 0
	for _, g := range b.roster() {
		if gave := b.giver(g.Name); gave.wasSure && g.Name != b.self {
			sure++
		} else if !gave.isNew {
			lacking++
		}
	}
	if !areTooMany(lacking, lacking+sure) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.doubts.unsureUntil = time.Time{}
	}
}

// isLate reports whether a keeper has long lacked a report of a follower of one of the tags. The caller has locked mu.
func (b *Board) isLate(tags []revisionHead) bool {
	matters := func(r *row) bool {
		return r.Report.Follows && !r.IsPast && slices.ContainsFunc(tags, func(tag revisionHead) bool { return tag.Repo == r.RepoID })
	}
	for _, o := range b.outboxes {
		if !time.Now().Before(o.lateAt) && slices.ContainsFunc(slices.AppendSeq(slices.Clone(o.sending), maps.Values(o.rows)), matters) {
			return true
		}
	}
	return false
}

// doubt says why followers may be missing from the gateways' answers, or returns "".
func (b *Board) doubt(up view, answers map[string]*answer) string {
	lacking := 0
	for _, g := range up {
		switch a := answers[g.Name]; {
		case a == nil: // It may have taken reports that it cannot pass on.
			return "the gateway " + g.Name + " is up, but does not answer " + b.self
		case a.IsLate || !a.Filling && a.View != 0 && a.View != up.digest():
			return "the gateway " + g.Name + " has not passed on its reports"
		case !a.isWhole():
			lacking++
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	left := 0
	for name, last := range b.doubts.lastUp {
		if _, isUp := answers[name]; !isUp && time.Since(last.at) < goneAfter {
			left++
		}
	}
	if areTooMany(lacking+left, len(up)+left) {
		return "several gateways have lately stopped or started, and a silent follower may be unknown for up to 10 minutes"
	}
	return ""
}
