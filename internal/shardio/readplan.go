package shardio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
)

// maxStrikes is how many failures at one stripe make a read stop asking a shard for that stripe. One corrupt block
// counts as half that many.
const maxStrikes = 6

// timeToProve is the seconds that a stream gets to show its pace.
const timeToProve = 2.0

// shardState is what one read knows of one shard.
type shardState struct {
	host    remote.Member
	usable  bool    // its host is known, and has not said that the shard is absent or short
	cost    float64 // lower is better
	queued  float64 // the seconds for which this process's other transfers are expected to keep its host busy
	stream  *stream // nil unless one is running
	opened  int     // how many streams have been opened, not counting those that succeeded
	served  bool    // one of its streams has succeeded
	damaged bool

	strikes map[int]int // its failures by stripe, because one corrupt block says nothing about the others
	retryAt time.Time
}

func (s *shardState) canServe(stripe int) bool {
	return s.usable && s.strikes[stripe] < maxStrikes
}

// rankShards gives each shard its cost. If the read is direct and needs a host that is slow, it stops being direct.
// A host that is only busy with this process's other reads does not count as slow, because fetching ten blocks in
// place of one would add to that load.
func (r *reading) rankShards() {
	const suspect = 1000 // seconds added to rank a shard after all the others
	roster, now := r.roster(), time.Now()
	size := r.coder.ShardOffset(r.end) - r.coder.ShardOffset(r.first)
	var costs []float64
	for i := range r.shards {
		shard := &r.shards[i]
		shard.host, shard.usable = hostOf(roster, r.gen, i)
		if !shard.usable {
			continue
		}
		shard.cost = (r.gets.expect(shard.host.Name, size, now) + jitter) * (1 + rand.Float64()/4)
		shard.queued = r.gets.queued(shard.host.Name, size, now)
		if !shard.host.Up || shard.host.Avoided || r.gen.Shards[i].Missing {
			shard.cost += suspect
		}
		if i < erasure.Data {
			shard.cost *= 0.9 // a data shard is preferred, since it needs no decoding
		}
		costs = append(costs, shard.cost)
	}
	slices.Sort(costs)
	if len(costs) >= erasure.Data {
		for _, st := range r.stripes {
			for i, shard := range r.shards[:erasure.Data] {
				usual := costs[erasure.Data-1] + shard.queued
				if r.direct && st.covering&(1<<i) != 0 && shard.cost > gain*usual {
					r.direct = shard.cost < gain*usual+failurePenalty && !r.mayWiden()
				}
			}
		}
	}
}

// mayWiden reports whether a direct read may switch to fetching ten blocks of each stripe, because one of its hosts
// seems slow. That has a budget of its own, since on a busy machine many hosts seem slow. A host that is far behind
// is replaced without asking this.
func (r *reading) mayWiden() bool {
	if r.widenings.SpendOn(r.widening) {
		r.widening = 0
	}
	return r.widening == 0
}

// expected returns the shards whose blocks of stripe s have arrived, or will be brought by a stream that is on time.
func (r *reading) expected(s int) shardSet {
	set := r.stripe(s).have
	for i := range r.shards {
		if st := r.shards[i].stream; st != nil && !st.late && !st.dropped && st.at <= s && s < st.end {
			set |= 1 << i
		}
	}
	return set
}

// firstGap is the first stripe from s on that will not get enough blocks, or r.end.
func (r *reading) firstGap(s int) int {
	for s < r.end && r.stripe(s).decodable(r.expected(s)) {
		s++
	}
	return s
}

// Plan opens streams until every stripe will get enough blocks, or no shard is free to be asked. It fails if the
// shards that are left can never give some stripe.
func (r *reading) Plan(ctx context.Context) error {
	defer func() { r.underWay = true }()
	now := time.Now()
	for s := r.firstGap(r.next); s < r.end; s = r.firstGap(s) {
		if r.direct && r.openCovering(ctx, s) {
			continue
		}
		r.direct = false
		st, best := r.stripe(s), -1
		hope := st.have
		for i := range r.shards {
			shard := &r.shards[i]
			if !shard.canServe(s) || st.have&(1<<i) != 0 {
				continue
			}
			hope |= 1 << i
			if shard.stream == nil && !now.Before(shard.retryAt) && (best < 0 || r.prefers(shard, &r.shards[best])) {
				best = i
			}
		}
		if best < 0 {
			r.breakStalls(now)
			if st.decodable(hope) {
				return nil
			}
			return fmt.Errorf("generation %d: %w%s", r.gen.Ref.Gen, ErrUnreadable, quote(r.lastErr))
		}
		r.open(ctx, best, s, r.streamEnd(s))
	}
	return nil
}

// streamEnd returns the stripe at which a new stream should end, if it starts at stripe s.
//
// The first streams take half of a long range each, since 20 hosts send it in half the time and that still leaves
// 10 as spares. Later streams take less. Several spares thus share what a late host has left, and win back the time
// that it took to notice.
func (r *reading) streamEnd(s int) int {
	// A range is not split into streams of fewer stripes than this, since another request would cost more than it
	// saves.
	const shortest = 8
	parts := 2
	if r.underWay {
		parts = 6
	}
	end, limit := s+1, s+max((len(r.stripes)+parts-1)/parts, shortest)
	if r.end-limit < shortest/2 {
		limit = r.end
	}
	for end < limit && !r.stripe(end).decodable(r.expected(end)) {
		end++
	}
	return end
}

// prefers reports whether shard a is a better choice than b.
//
// A shard's cost was worked out when the read began, and counts its host's other transfers at the usual speed,
// which for short reads is next to nothing. If the links have just become slow, reads would then pile up on the
// same hosts. So each transfer that a host has now adds a little, enough to decide between hosts that are otherwise
// alike.
func (r *reading) prefers(a, b *shardState) bool {
	cost := func(s *shardState) float64 { return s.cost + float64(r.gets.active(s.host.Name))*jitter }
	return cmp.Or(cmp.Compare(a.opened, b.opened), cmp.Compare(cost(a), cost(b))) < 0
}

// openCovering opens a stream from a data shard that a direct read still needs for stripe s. It reports false if
// that shard is unusable or has been tried already.
func (r *reading) openCovering(ctx context.Context, s int) bool {
	lacking := r.stripe(s).covering &^ r.expected(s)
	for i := range erasure.Data {
		if lacking&(1<<i) == 0 {
			continue
		}
		if shard := r.shards[i]; !shard.usable || shard.opened > 0 {
			return false
		}
		end := r.end
		for r.stripe(end-1).covering&(1<<i) == 0 {
			end--
		}
		r.open(ctx, i, s, end)
		return true
	}
	return false
}

// breakStalls cancels the streams that have long been silent, so that their hosts can be asked again. It is for
// when no other shard is left to ask. A host's last try gets all the patience there is, since it may only be slow to answer.
func (r *reading) breakStalls(now time.Time) {
	patience := 0.5 + 4*r.slowestAnswer
	if r.slowestAnswer == 0 {
		patience = 8 // nobody has answered, so they may all be far away
	}
	for _, shard := range r.shards {
		if shard.stream == nil {
			continue
		}
		t, try := shard.stream.progress(now), shard.strikes[shard.stream.at]+1
		limit := min(patience*float64(try), max(10, 2*r.slowestAnswer))
		if try >= maxStrikes {
			limit = longestSilence.Seconds()
		}
		if t.silence > limit+t.gap() {
			shard.stream.cancel(errStalled)
		}
	}
}

// Judge notes which streams are late. It ends a stream whose next stripe has been decoded without it, if that stream is
// late or the others will bring enough blocks.
func (r *reading) Judge() error {
	if !punctual(&r.lastTick) {
		return nil
	}
	now := time.Now()
	var streams []*stream
	var all []progress
	tried, untried := 0, 0
	for _, shard := range r.shards {
		if shard.opened > 0 || shard.served {
			tried++
		} else if shard.usable {
			untried++
		}
		if shard.stream != nil && !shard.stream.dropped {
			streams, all = append(streams, shard.stream), append(all, shard.stream.progress(now))
		}
	}
	usual := r.gets.usualSpeed()
	pack := packOf(append(all, r.finished...), usual)
	for i, s := range streams {
		t := all[i]
		if t.answered {
			r.slowestAnswer = max(r.slowestAnswer, t.latency)
		}
		redo, wasLate := t.total-t.done, s.late
		// A few hosts may all be slow by chance, so they are also compared with the usual speed. That stops once a
		// fair sample of hosts has stayed slow, which shows that the whole fleet is.
		unlucky := untried > 0 && (tried < smallestPack || t.age < timeToProve)
		behind := pack.late(t, redo) || unlucky && pack.capped(usual).late(t, redo)
		if behind && r.direct { // a host that is only busy with this process's reads is not late; see rankShards
			behind = t.age > gain*(usual.time(t.total)+r.shards[s.index].queued) && r.mayWiden()
		}
		s.late = behind && (wasLate || r.gets.budget.Spend()) || pack.hopeless(t) || t.silence > 2+4*usual.latency+t.gap()
		if wasLate && !s.late {
			r.gets.budget.Fine(budgetFine)
		}
	}
	for _, s := range streams {
		if s.at < s.end && r.stripe(s.at).decoded() {
			wasLate := s.late
			s.late = true
			if wasLate || r.firstGap(r.next) == r.end {
				s.drop()
			}
			s.late = wasLate
		}
	}
	r.dropSurplus(streams, now)
	return nil
}

// dropSurplus ends the spares that are no longer needed, because the streams that they were to replace are on time
// again. A spare first gets timeToProve. The newest streams go first, since the oldest have come furthest.
//
// When the whole fleet slows down, every stream seems late at first and gets a spare, which turns out to be no
// faster. If the spares kept running, they would take two thirds of the links from other reads.
func (r *reading) dropSurplus(streams []*stream, now time.Time) {
	slices.SortFunc(streams, func(a, b *stream) int { return b.start.Compare(a.start) })
	for _, s := range streams {
		if s.late || s.dropped || r.needs(s) {
			continue
		}
		if now.Sub(s.start).Seconds() < timeToProve {
			return
		}
		s.drop()
	}
}

// needs reports whether some stripe would lack blocks without stream s.
func (r *reading) needs(s *stream) bool {
	for at := s.at; at < s.end; at++ {
		st := r.stripe(at)
		if !st.decodable(r.expected(at)&^(1<<s.index) | st.have) {
			return true
		}
	}
	return s.at == s.end // it is about to end by itself
}

// settle handles a stream that has ended. A failure is counted against the shard, which must then pause before it
// is asked again.
func (r *reading) settle(s *stream, err error) {
	shard := &r.shards[s.index]
	shard.stream, r.running = nil, r.running-1
	failed := err != nil && !s.dropped || Suspect(err)
	s.score(r.gets, failed)
	if err == nil {
		// prefers ranks a shard lower for each stream that was opened, and one that succeeded must not count against
		// it.
		shard.opened, shard.served = shard.opened-1, true
		t := s.progress(time.Now())
		r.finished, r.slowestAnswer = append(r.finished, t), max(r.slowestAnswer, t.latency)
	}
	if !failed {
		return
	}
	if shard.strikes == nil {
		shard.strikes = map[int]int{}
	}
	r.lastErr, shard.retryAt = err, time.Now().Add(tick<<min(shard.strikes[s.at], maxStrikes))
	shard.damaged = shard.damaged || Suspect(err)
	switch {
	case errors.Is(err, bundle.ErrCorrupt):
		shard.strikes[s.at] += maxStrikes / 2
	case Damaged(err):
		shard.usable = false
	default:
		shard.strikes[s.at]++
	}
}
