package patchplan

// This file decides which stager codes a pushed bundle. It is offered to its base's keeper, and to the next holder if it has to wait.
// The first that has a place for it gets the body, and the other offers are withdrawn. So the stagers' own queues share the work out,
// and gateways need not know of each other.
//
// A bundle that is late after that is offered again, and the first answer counts. Only an idle stager takes it while the first is getting on, so
// equally busy stagers repeat nothing. One that lacks the base is made to fetch it only when no other is getting on.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/hedge"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
)

const (
	// stagersTried is the holders, and those that were the holders before stagers were added or would be if they died.
	stagersTried = 2 * kept.HolderCount
	// An offer is made to the next stager too if the first has not answered within answerWithin, or has queued it for moveAfter. A
	// bundle costs least where its previous version was coded.
	answerWithin, moveAfter = 150 * time.Millisecond, 300 * time.Millisecond
	// Coding and storing are each late after so many times the usual, and never sooner than these.
	timesUsual                = 2
	leastCoding, leastStoring = 400 * time.Millisecond, 1500 * time.Millisecond
	// A stager takes over a queued bundle if it has no queue itself, and repeats a late one only if it has idle cores.
	toMove, toRepeat recode.Load = 125, 50
	// A stager that answers probes has so many times the patience. It may be waiting for hosts, as any other would.
	timesIfAwake = 3
	judgeEvery   = 50 * time.Millisecond
	// queuedFor leaves a bundle that is taken just in time a few seconds of forwardWithin.
	queuedFor = forwardWithin - 5*time.Second
)

// ErrBacklog means that a bundle has waited long for stagers that are all getting on with others. Its client should send it again. To stage it
// plain would cost them several times as much, just when they are behind.
var ErrBacklog = errors.New("the stagers have a backlog of training steps")

// stage is how far a stager has come with an offer.
type stage uint8

const (
	unanswered stage = iota
	queued
	coding
	storing
)

// terms are those of recode.Offered.
type terms struct {
	ifHeld, mayPass bool
	ifBelow         recode.Load
}

// offer is a call that is under way. It may have been withdrawn.
type offer struct {
	to remote.Member
	terms
	stage   stage
	since   time.Time // when it reached its stage
	verdict chan bool // gets whether the body is to be sent
}

// news is a note on an offer, or its end.
type news struct {
	of     *offer
	note   rpc.Note
	stored recode.Stored
	err    error
}

// usual is the time that some work has taken lately. It is safe for concurrent use.
type usual struct{ mean atomic.Int64 }

func (u *usual) note(took time.Duration) {
	if !u.mean.CompareAndSwap(0, int64(took)) {
		u.mean.Add((int64(took) - u.mean.Load()) / 16)
	}
}

// limit is when such work is late.
func (u *usual) limit(least time.Duration) time.Duration {
	if u.mean.Load() == 0 {
		return max(patience, least)
	}
	return max(timesUsual*time.Duration(u.mean.Load()), least)
}

// experience is what a gateway's placings share.
type experience struct {
	coding, storing usual
	repeats         hedge.Budget // for bundles whose stager is getting on with others
}

func newExperience() *experience {
	return &experience{repeats: hedge.Budget{Spares: 1, Per: 5, Burst: 16}}
}

// placing is the offers of one bundle. It is a hedge.Race.
type placing struct {
	*experience
	leaderDelay func() time.Duration
	signsOf     func(stager string) stagerSigns
	start       func(*offer) // makes the call, whose news must come to Handle

	untried, lacking []remote.Member // the best first
	open             []*offer
	began            time.Time // when the first offer was made
	leaderAwayAt     time.Time
	failure          error
	result           *recode.Stored
}

func (p *placing) Done() bool { return p.result != nil }

func (p *placing) Judge() error {
	if p.leaderDelay() > leaderIsAway {
		p.leaderAwayAt = time.Now()
	}
	// One queue alone may be that of a slow stager, which no push must wait for.
	if len(p.open) >= kept.HolderCount && time.Since(p.began) > queuedFor &&
		!slices.ContainsFunc(p.open, func(o *offer) bool { return o.stage != queued || !p.isAlive(o) }) {
		return ErrBacklog
	}
	return nil
}

// Plan makes another offer if all that are open are late.
func (p *placing) Plan(context.Context) error {
	if !slices.ContainsFunc(p.open, func(o *offer) bool { return p.isMoving(o) && !o.waitsForIdle() }) {
		p.withdraw((*offer).waitsForIdle) // It is made again without that term.
	}
	var moving, taken int
	for _, o := range p.open {
		if p.isAlive(o) && !p.isLate(o) {
			return nil
		} else if p.isMoving(o) {
			moving++
		}
		if o.stage >= coding {
			taken++
		}
	}
	switch {
	case moving >= kept.HolderCount:
	case len(p.untried) > 0 && moving == 0:
		p.offerTo(&p.untried, terms{ifHeld: true, mayPass: p.began.IsZero()})
	case len(p.untried) > 0 && taken == 0:
		p.offerTo(&p.untried, terms{ifHeld: true, ifBelow: toMove})
	case len(p.untried) > 0:
		if p.repeats.Spend() {
			p.offerTo(&p.untried, terms{ifHeld: true, ifBelow: toRepeat})
		}
	case slices.ContainsFunc(p.open, func(o *offer) bool { return !p.isStuck(o) }):
	case len(p.lacking) > 0:
		p.offerTo(&p.lacking, terms{})
	case len(p.open) == 0:
		return errors.Join(errors.New("no stager takes it"), p.failure)
	}
	return nil
}

// offerTo takes the first stager that is not silent from a list.
func (p *placing) offerTo(stagers *[]remote.Member, t terms) {
	i := max(slices.IndexFunc(*stagers, func(m remote.Member) bool { return !p.signsOf(m.Name).isSilent }), 0)
	o := &offer{to: (*stagers)[i], terms: t, since: time.Now(), verdict: make(chan bool, 1)}
	*stagers, p.open = slices.Delete(*stagers, i, i+1), append(p.open, o)
	p.began = cmp.Or(p.began, o.since)
	p.start(o)
}

// waited leaves out the time in which no stager could have got on.
func (p *placing) waited(since time.Time) time.Duration {
	return min(time.Since(since), time.Since(p.leaderAwayAt))
}

func (p *placing) isLate(o *offer) bool {
	switch o.stage {
	case unanswered:
		return time.Since(o.since) > answerWithin
	case queued:
		return time.Since(o.since) > moveAfter
	case coding:
		return o.ifHeld && p.waited(o.since) > p.coding.limit(leastCoding)
	}
	return p.waited(o.since) > p.storing.limit(leastStoring)
}

func (o *offer) waitsForIdle() bool { return o.ifBelow != 0 && o.stage < coding }

func (p *placing) isAlive(o *offer) bool { return !p.isStuck(o) && !p.signsOf(o.to.Name).isSilent }

func (p *placing) isMoving(o *offer) bool { return o.stage != unanswered && p.isAlive(o) }

// isStuck reports whether the offer's stager gets on with no bundle at all.
func (p *placing) isStuck(o *offer) bool {
	signs, limit := p.signsOf(o.to.Name), patience+roundTrips*p.leaderDelay()
	if !signs.isSilent {
		limit *= timesIfAwake
	}
	return min(p.waited(o.since), p.waited(signs.progressed)) > limit
}

func (p *placing) Handle(_ context.Context, n news) (replan bool, _ error) {
	o := n.of
	if !slices.Contains(p.open, o) {
		return false, nil
	}
	switch n.note {
	case "":
		p.end(n)
		return true, nil
	case recode.Queued:
		o.stage = queued
	case rpc.Wanted:
		p.give(o)
	case recode.Coded:
		if o.stage == coding && o.ifHeld {
			p.coding.note(time.Since(o.since))
		}
		o.stage = storing
	}
	o.since = time.Now()
	return false, nil
}

// give sends the body, and withdraws the offers that have not been taken.
func (p *placing) give(to *offer) {
	if slices.ContainsFunc(p.open, func(o *offer) bool { return o.stage >= coding }) {
		hedge.LateCoder.Count(1)
	} else if len(p.open) > 1 && to != p.open[0] {
		hedge.LateQueue.Count(1)
	}
	to.stage = coding
	to.verdict <- true
	p.withdraw(func(o *offer) bool { return o.stage < coding })
}

// withdraw ends some offers. Their stagers are the first to be asked again.
func (p *placing) withdraw(isUnwanted func(*offer) bool) {
	var withdrawn []remote.Member
	p.open = slices.DeleteFunc(p.open, func(o *offer) bool {
		if isUnwanted(o) {
			o.verdict <- false
			withdrawn = append(withdrawn, o.to)
		}
		return isUnwanted(o)
	})
	p.untried = append(withdrawn, p.untried...)
}

func (p *placing) end(n news) {
	p.open = slices.DeleteFunc(p.open, func(o *offer) bool { return o == n.of })
	switch {
	case n.err != nil:
		p.failure = n.err
	case n.stored.Passed:
		p.untried = slices.Insert(p.untried, min(1, len(p.untried)), n.of.to)
	case n.stored.NotHeld:
		p.lacking = append(p.lacking, n.of.to)
	case n.stored.Ref.Gen != 0:
		if n.of.stage == storing {
			p.storing.note(time.Since(n.of.since))
		}
		p.repeats.Earn(1)
		p.result = &n.stored
	case !slices.ContainsFunc(p.open, func(o *offer) bool { return o.stage >= coding && !p.isStuck(o) }):
		p.result = &n.stored // Any other stager would leave it plain too.
	}
}
