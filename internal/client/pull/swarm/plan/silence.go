package plan

// This file finds the sources that have gone silent, and does their work.
//
// A machine that freezes or loses power closes no connection. So a source that this server depends on is probed whenever it has been
// quiet for a moment, and is *silent* while a probe is overdue. Its parts are then asked of others. If it is one of this server's wards,
// this server also takes on its duties, without a word to the tracker. All that is undone once it answers, so a false alarm costs little.

import (
	"slices"
	"time"

	"granary/internal/format/peering"
)

const (
	// A probe is overdue after two round trips and the patience. That is short at first, since a step may take a fraction of a second.
	// It grows with the age of the pull, so that a long pull has few probes and few false alarms.
	leastPatience  = 50 * time.Millisecond
	agePerPatience = 8
	// A source is probed after it has been quiet for a part of the patience, and the caller wakes the plan twice in that time.
	patiencePerQuiet = 3
	longestTick      = 100 * time.Millisecond
	// A source that stays silent for this long has failed.
	longestSilence = time.Second
	// In a step, a ward is also missing if it has not said what it has so long after it could have. It may be busy with the step before.
	absentAfter = 150 * time.Millisecond
)

// isStep reports whether the parts are patches that a whole fleet has begun on at once. Only then are sources probed.
// Any other pull is long enough for late requests to show them.
func (p *Plan) isStep() bool { return p.inherited && p.SmallParts }

func (p *Plan) patience(now time.Time) time.Duration {
	return max(leastPatience, now.Sub(p.began)/agePerPatience)
}

// Tick returns how soon Next must be called if nothing happens.
func (p *Plan) Tick(now time.Time) time.Duration {
	if p.left == 0 || !p.isStep() {
		return longestTick
	}
	return min(p.patience(now)/patiencePerQuiet/2, longestTick)
}

// Answered says that a source has answered its probe. If a probe fails, the source is Lost.
func (p *Plan) Answered(now time.Time, s *Source) {
	s.probed = time.Time{}
	s.heardFrom(now)
}

func (s *Source) heardFrom(now time.Time) { s.heard, s.silent = now, false }

// findSilent probes the sources that are due, and gives up waiting for those whose answers are overdue.
func (p *Plan) findSilent(now time.Time) {
	if !p.isStep() {
		return
	}
	// If this process has been held up itself, an answer may be waiting to be read.
	heldUp := max(now.Sub(p.looked)-2*p.Tick(now), 0)
	p.looked = now
	patience := p.patience(now)
	for _, s := range slices.Clone(p.sources) {
		if s.probed.IsZero() {
			// The distance to a source is known only once it has been called.
			isKnown, isNeeded := s.up || s.since.IsZero(), s.underWay > 0 || p.isWard(s)
			if isKnown && isNeeded && now.Sub(s.heard) >= patience/patiencePerQuiet {
				s.probed = now
				p.steps.Probe = append(p.steps.Probe, s)
			}
			continue
		}
		s.probed = s.probed.Add(heldUp)
		overdue := min(now.Sub(s.probed), now.Sub(s.heard)) - patience - 2*s.RoundTrip
		s.silent = overdue > 0
		if overdue > longestSilence {
			p.Lost(now, s)
		}
	}
	for _, f := range p.fetches {
		if f.From != nil && f.From.silent && !f.late {
			p.makeLate(f)
			f.excused = true
		}
	}
}

func (p *Plan) isWard(s *Source) bool {
	return slices.ContainsFunc(p.wards, func(w peering.Ward) bool { return w.Key == s.Key })
}

// cover takes on the duties of the wards that come before the first one that works. That one covers for those after it.
func (p *Plan) cover(now time.Time) {
	p.covered = peering.Duties{}
	for _, w := range p.wards {
		if !p.isMissing(now, w.Key) {
			break
		}
		p.covered.Import |= w.Import
		p.covered.Hub |= w.Hub
	}
	// A ward may turn out to be there, or the tracker may give its stripes to another server.
	for i := len(p.fetches) - 1; i >= 0; i-- {
		if f := p.fetches[i]; f.covers && (p.duties.Hub|p.covered.Hub)&peering.StripeOf(f.Part) == 0 {
			p.cancel(f)
		}
	}
}

func (p *Plan) isMissing(now time.Time, key peering.Key) bool {
	i := slices.IndexFunc(p.sources, func(s *Source) bool { return s.Key == key })
	if i < 0 {
		return slices.ContainsFunc(p.avoided, func(a avoided) bool { return a.key == key && a.hasFailed })
	}
	s := p.sources[i]
	if s.up || !p.isStep() || p.admitted.IsZero() {
		return s.silent
	}
	const toConnect = 3 // round trips
	return s.silent || min(now.Sub(p.admitted), now.Sub(s.since)) > absentAfter+toConnect*max(s.RoundTrip, p.meanRoundTrip())
}

// imports returns the stripes that this server now brings into its rack.
func (p *Plan) imports() peering.Stripes { return p.duties.Import | p.covered.Import }
