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
	// lastUp has when each gateway was last up, or else when this one first heard of it.
	lastUp map[string]time.Time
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
		d.lastUp = map[string]time.Time{}
	}
	for _, g := range roster {
		if d.lastUp[g.Name].IsZero() {
			d.lastUp[g.Name] = now
		}
	}
	for _, g := range up {
		d.lastUp[g.Name] = now
	}
	areAllUp := !slices.ContainsFunc(roster, func(g remote.Member) bool { return !g.Up })
	noneHasRestarted := !slices.ContainsFunc(roster, func(g remote.Member) bool { return g.Starts > 1 })
	// After a long absence, a gateway that is down may know of followers that this one never heard of.
	hasCaughtUp := !d.caughtUpAt.IsZero() && now.After(d.caughtUpAt) && (areAllUp || d.wasAwayFor < progress.IdleEvery)
	if areAllUp && noneHasRestarted || hasCaughtUp {
		d.unsureUntil = time.Time{}
	}
}

// noteRefills makes a gateway sure of its rows once enough others that were sure of theirs have given it them.
func (b *Board) noteRefills() {
	roster, lacking := b.roster(), 0
	for _, g := range roster {
		if wasSure, _ := b.refilledBy.Load(g.Name); wasSure != true || g.Name == b.self {
			lacking++
		}
	}
	if !areTooMany(lacking, len(roster)) {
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
	for name, at := range b.doubts.lastUp {
		if _, isUp := answers[name]; !isUp && time.Since(at) < goneAfter {
			left++
		}
	}
	if areTooMany(lacking+left, len(up)+left) {
		return "several gateways have lately stopped or started, and a silent follower may be unknown for up to 10 minutes"
	}
	return ""
}
