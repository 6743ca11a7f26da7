package swarm

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/swarm/plan"
	"granary/internal/format/peering"
)

const tick = 100 * time.Millisecond

// session is a node's membership of one swarm. The goroutine of run owns the plan, and other goroutines send it events.
type session struct {
	membership
	set      parts.Set
	ctx      context.Context
	stop     context.CancelCauseFunc
	ended    chan struct{}
	answered chan struct{} // closed once the first announce has ended
	events   chan func(now time.Time)
	work     sync.WaitGroup

	released   atomic.Pointer[time.Time] // since when it stays only for its peers, if it does
	hub, peers atomic.Int64              // bytes received since Fetch last returned
	grows      atomic.Bool               // the set is a parts.Growing that is being fetched
	offers     offers
	turns      turns

	// Only run's goroutine uses these.
	plan            *plan.Plan
	links           map[*plan.Source]*link
	fetches         map[*plan.Fetch]context.CancelFunc
	awaitingCopy    []int         // parts that are being copied from local files, and are to be offered once they are here
	filled          chan struct{} // closed to wake the call of Fetch that is waiting
	lastNeeded      time.Time     // when othersLackParts was last known to be true
	othersLackParts bool          // the hub says that some server lacks parts, or that more servers are likely to join
	hasBegun        bool          // want has been called
	lastSaid        string        // the last message to the user, which is not repeated
}

func newSession(n *Node, set parts.Set) *session {
	s := &session{membership: membership{node: n, id: set.ID(), files: set.Files()}, set: set,
		ended: make(chan struct{}), answered: make(chan struct{}), events: make(chan func(time.Time)),
		plan: plan.New(set.Len(), rand.Uint64()), links: map[*plan.Source]*link{}, fetches: map[*plan.Fetch]context.CancelFunc{}}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	if patches, ok := set.(parts.Patches); ok {
		s.plan.SmallParts, s.plan.IsBehind = true, patches.IsBehind()
	}
	_, grows := set.(parts.Growing)
	s.grows.Store(grows)
	s.offers.listed = make([]bool, set.Len())
	return s
}

func (s *session) close() {
	s.stop(nil)
	<-s.ended
}

// post hands an event to run's goroutine.
func (s *session) post(event func(now time.Time)) {
	select {
	case s.events <- event:
	case <-s.ctx.Done():
	}
}

// want begins to fetch the wanted parts and to offer the others. It returns a channel that is closed once all have come.
func (s *session) want(wanted []int) <-chan struct{} {
	filled := make(chan struct{})
	s.post(func(now time.Time) {
		s.plan.Want(now, wanted)
		if s.grows.Load() {
			s.plan.ExpectMore(now, true)
		}
		if orders, ok := s.node.fleet.Load().inheritance(); ok && !s.hasBegun && (!s.plan.IsBehind || len(orders.Sources) == 0) {
			s.plan.Inherit(orders)
		}
		s.filled, s.awaitingCopy, s.hasBegun = filled, nil, true
		for i := range s.set.Len() {
			s.awaitingCopy = append(s.awaitingCopy, i)
		}
		s.offerCopied()
	})
	return filled
}

// fetch waits for the wanted parts. A failure ends the session.
func (s *session) fetch(ctx context.Context) (_ parts.Received, err error) {
	filled := s.want(s.set.Wanted())
	if growing, ok := s.set.(parts.Growing); ok {
		s.grow(ctx, growing)
	}
	select {
	case <-filled:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-s.ctx.Done():
		err = context.Cause(s.ctx)
	}
	if err != nil {
		s.close()
	}
	return parts.Received{Hub: s.hub.Swap(0), Peers: s.peers.Swap(0)}, err
}

// grow wants a set's parts as they come into being.
func (s *session) grow(ctx context.Context, set parts.Growing) {
	defer s.grows.Store(false)
	for wanted, ok := set.More(ctx); ok && s.ctx.Err() == nil; wanted, ok = set.More(ctx) {
		s.post(func(now time.Time) { s.plan.Want(now, wanted) })
	}
	s.post(func(now time.Time) { s.plan.ExpectMore(now, false) })
}

// offerCopied offers peers the parts that have been copied from local files since it was last called.
func (s *session) offerCopied() {
	var here []int
	s.awaitingCopy = slices.DeleteFunc(s.awaitingCopy, func(i int) bool {
		if s.set.Has(i) {
			here = append(here, i)
			return true
		}
		return s.plan.Wants(i)
	})
	s.offers.add(here...)
}

func (s *session) run() {
	defer s.leave()
	defer s.work.Wait()
	defer s.stop(nil)
	ticker, period := time.NewTicker(tick), tick
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case event := <-s.events:
			event(time.Now())
		case <-ticker.C:
			s.offerCopied()
			if s.lingered(time.Now()) {
				return
			}
		}
		if !s.hasBegun {
			continue
		}
		s.do(s.plan.Next(time.Now()))
		if next := s.period(); next != period {
			period = next
			ticker.Reset(period)
		}
		if s.filled != nil && s.plan.Done() {
			close(s.filled)
			s.filled = nil
		}
	}
}

// period returns how often the session looks at the clock. One that a follower holds may last for months.
func (s *session) period() time.Duration {
	if s.isIdle() && len(s.awaitingCopy) == 0 {
		return 5 * tick
	}
	return s.plan.Tick(time.Now()).Truncate(4 * time.Millisecond) // It seldom changes then, and each change restarts the ticker.
}

func (s *session) isIdle() bool { return s.node.cfg.Fleet != "" && s.plan.Done() }

// lingered reports whether a session that has been released may now end.
func (s *session) lingered(now time.Time) bool {
	released, limit := s.released.Load(), s.node.cfg.Linger
	if released == nil {
		return false
	}
	if _, arePatches := s.set.(parts.Patches); arePatches && now.Sub(*released) < catchUpFactor*limit {
		if old := s.node.servedOld.Load(); old != nil && now.Sub(*old) < limit/catchUpDivisor {
			return false
		}
	}
	quiet := limit / quietDivisor
	return now.Sub(*released) >= limit || !s.othersLackParts && now.Sub(*released) >= quiet && now.Sub(s.lastNeeded) >= quiet
}

func (s *session) do(steps plan.Steps) {
	for _, source := range steps.Watch {
		s.watch(source)
	}
	for _, source := range steps.Probe {
		s.probe(source)
	}
	for _, f := range steps.Start {
		s.start(f)
	}
	for _, f := range steps.Cancel {
		if cancel := s.fetches[f]; cancel != nil {
			cancel()
		}
	}
	for _, source := range steps.Unwatch {
		s.links[source].stop()
		delete(s.links, source)
	}
	if steps.Announce != nil {
		steps.Announce.Idle = s.isIdle()
		s.work.Go(func() {
			orders, err := s.announce(s.ctx, *steps.Announce)
			s.post(func(now time.Time) { s.announced(now, orders, err) })
		})
	}
}

func (s *session) announced(now time.Time, orders peering.Orders, err error) {
	select {
	case <-s.answered:
	default:
		close(s.answered)
	}
	if s.othersLackParts {
		s.lastNeeded = now
	}
	switch {
	case err == nil:
		s.othersLackParts = orders.Needy > 0 || orders.Expected
		s.plan.Ordered(now, orders)
		if hidden := s.grant.Load().Hidden; hidden != "" {
			s.say("Other servers cannot fetch from this one, because " + hidden + ".")
		}
	case hubapi.Transient(err):
		s.plan.Unanswered(now)
	default:
		// Access may have ended, or a file may have been purged, so nothing more is served either.
		s.othersLackParts = false
		s.grant.Store(nil)
		s.plan.Refused(now)
		if hubapi.Status(err) != http.StatusUnauthorized {
			s.say("Going on without peers: " + err.Error())
		}
	}
}

func (s *session) say(message string) {
	if message != s.lastSaid {
		s.lastSaid = message
		s.node.cfg.Say(message)
	}
}

func (s *session) watch(source *plan.Source) {
	l := newLink(s, source.Source)
	s.links[source] = l
	source.RoundTrip = s.node.connections.roundTripTo(source.Key)
	s.work.Go(func() {
		l.watch(func(offered []int) {
			s.post(func(now time.Time) {
				source.RoundTrip = s.node.connections.roundTripTo(source.Key)
				s.plan.Offered(now, source, offered)
			})
		})
		s.post(func(now time.Time) { s.plan.Lost(now, source) })
	})
}

func (s *session) probe(source *plan.Source) {
	l := s.links[source]
	s.work.Go(func() {
		if hello(l.ctx, s.node.connections.forOffers, source.Source) == nil {
			s.post(func(now time.Time) { s.plan.Answered(now, source) })
		} else {
			s.post(func(now time.Time) { s.plan.Lost(now, source) })
		}
	})
}

func (s *session) start(f *plan.Fetch) {
	ctx, cancel := context.WithCancel(s.ctx)
	s.fetches[f] = cancel
	l := s.links[f.From]
	s.work.Go(func() {
		defer cancel()
		outcome, err := s.get(ctx, f, l)
		if err != nil {
			s.stop(err)
			return
		}
		switch outcome {
		case plan.Stored:
			s.offers.add(f.Part)
		case plan.Wrong:
			s.node.fleet.Load().avoid(f.From.Key, avoidLiar)
		}
		s.post(func(now time.Time) {
			delete(s.fetches, f)
			s.plan.Ended(now, f, outcome)
		})
	})
}

// get fetches a part over a link, or from the hub if that is nil. An error ends the pull.
func (s *session) get(ctx context.Context, f *plan.Fetch, l *link) (plan.Outcome, error) {
	part := f.Part
	if l == nil {
		received, err := s.set.FromHub(ctx, part)
		s.hub.Add(received)
		if err != nil && ctx.Err() != nil {
			return plan.Failed, nil
		}
		return plan.Stored, err
	}
	buffer := partBuffers.Get()
	defer partBuffers.Put(buffer)
	err := l.part(ctx, part, buffer)
	f.Len = buffer.Len()
	s.peers.Add(int64(buffer.Len()))
	s.node.received.Add(int64(buffer.Len()))
	switch {
	case errors.Is(err, errLacking):
		return plan.Lacking, nil
	case err != nil:
		return plan.Failed, nil
	}
	if err = s.set.Put(part, buffer.Bytes()); errors.Is(err, parts.ErrWrong) {
		return plan.Wrong, nil
	}
	return plan.Stored, err
}
