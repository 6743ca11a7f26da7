//go:build !race

package plan_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"granary/internal/client/pull/swarm/plan"
	"granary/internal/format/peering"
	"granary/internal/gateway/tracker"
	"granary/internal/must"
)

// The simulation runs the real plans and the real tracker's table over links that are shared
// fairly. A message takes one step.
const (
	step     = 10 * time.Millisecond
	partTime = 40 * time.Millisecond // a part over a whole link: 4 MB at 100 MB/s
	perStep  = float64(step) / float64(partTime)
	gateways = 4
)

type flaw int

const (
	sound   flaw = iota
	slow         // sends at a tenth of the speed
	killed       // dies early on
	frozen       // stops early on, and closes nothing
	lying        // sends wrong bytes
	walled       // accepts no connection
	cutOff       // accepts and makes none
	hoarder      // accepts connections, and offers nothing
	absent       // has died since its fleet last heard from it
)

type scenario struct {
	servers, parts int
	spread         time.Duration // over which they start
	stay           time.Duration // after they are done, or 0 for ever
	rackSize       int
	follow         bool          // they are a fleet, from which they inherit their first orders
	isStep         bool          // the parts are a step's patches
	away           time.Duration // the round trip to the hub, beyond one step
	flaws          []flaw        // of a fifth of the servers
	holds          []float64     // the shares of the parts that different servers start with
	gatewayDies    time.Duration // the one with the tracker
	speed          float64       // of every link, in 100 MB/s
	hubSpeed       float64       // of a gateway, in links
}

type link struct {
	speed, room float64
	flows       int
}

type server struct {
	peering.Source
	plan                *plan.Plan
	flaw                flaw
	rack                string
	up, down            link
	has                 []int
	wanted              []int
	watchers            []watch
	start, ends         time.Duration
	wakes               time.Duration
	took                time.Duration
	received            float64
	standing            peering.Orders // in its fleet
	started, isAdmitted bool
	gone, woken         bool
}

type watch struct {
	by     *server
	source *plan.Source
}

type flow struct {
	*plan.Fetch
	to, from *server
	up       *link
	begins   time.Duration
	left     float64
	share    float64
	ended    bool
}

type world struct {
	scenario
	now      time.Duration
	servers  []*server
	hub      []link
	table    tracker.Table
	flows    []*flow
	byFetch  map[*plan.Fetch]*flow
	later    map[time.Duration][]func()
	rng      *rand.Rand
	unfilled int
	result
}

// result counts in copies of the set, and in times of one server alone.
type result struct {
	hubCopies, last, received, crossings float64
	announces                            int
	seconds                              float64 // that the last server took
}

func (r result) String() string {
	return fmt.Sprintf("hub %.2f, last %.2f, received %.3f, into a rack %.2f, announces %d", r.hubCopies, r.last, r.received, r.crossings, r.announces)
}

func (w *world) time() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) after(d time.Duration, s *server, event func()) {
	w.later[w.now+d] = append(w.later[w.now+d], func() {
		if !s.gone {
			s.woken = true
			event()
		}
	})
}

func (w *world) addServer(i int) {
	s := &server{plan: plan.New(w.parts, w.rng.Uint64()), up: link{speed: perStep * w.speed}, down: link{speed: perStep * w.speed}}
	s.plan.SmallParts = w.isStep
	binary.LittleEndian.PutUint32(s.Key[:], uint32(i))
	binary.LittleEndian.PutUint64(s.Key[4:], w.rng.Uint64())
	s.Addr = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(i+1))
	s.start = time.Duration(w.rng.Int64N(int64(cmp.Or(w.spread, 500*time.Millisecond))))
	if w.rackSize > 0 {
		s.rack = fmt.Sprint(i / w.rackSize)
	}
	if len(w.flaws) > 0 && i%5 == 0 {
		s.flaw = w.flaws[i/5%len(w.flaws)]
	}
	switch s.flaw {
	case slow:
		s.up.speed /= 10
	case absent:
		s.gone = true
		w.unfilled--
	case killed, frozen:
		s.ends = s.start + time.Duration(w.rng.Int64N(int64(float64(time.Duration(w.parts)*partTime/2)/w.speed)+int64(w.away))) + 1
	}
	for part := range w.parts {
		if len(w.holds) > 0 && float64(part*37%100) < 100*w.holds[i%len(w.holds)] {
			s.has = append(s.has, part)
		} else {
			s.wanted = append(s.wanted, part)
		}
	}
	w.servers = append(w.servers, s)
}

func simulate(sc scenario, seed uint64) result {
	w := &world{scenario: sc, rng: rand.New(rand.NewPCG(seed, 1)), byFetch: map[*plan.Fetch]*flow{},
		later: map[time.Duration][]func(){}, unfilled: sc.servers}
	w.speed = cmp.Or(sc.speed, 1)
	for range gateways {
		w.hub = append(w.hub, link{speed: perStep * w.speed * cmp.Or(sc.hubSpeed, 1)})
	}
	for i := range sc.servers {
		w.addServer(i)
	}
	if sc.follow {
		w.formFleet()
	}
	for ; w.unfilled > 0; w.now += step {
		if w.now > sc.spread+30*time.Minute {
			return result{last: math.Inf(1)} // the swarm is stuck
		}
		if w.now == sc.gatewayDies && w.now > 0 {
			w.table, w.hub = tracker.Table{}, w.hub[1:]
		}
		for _, event := range w.later[w.now] {
			event()
		}
		delete(w.later, w.now)
		w.carry()
		for _, s := range w.servers {
			w.run(s, (w.now-s.start)/step%10 == 0 || w.isStep && w.now >= s.wakes)
		}
	}
	var most int
	for _, s := range w.servers {
		most = max(most, len(s.wanted))
	}
	for _, s := range w.servers {
		if s.flaw != cutOff {
			w.seconds = max(w.seconds, s.took.Seconds())
			w.last = max(w.last, w.speed*float64(s.took)/float64(time.Duration(most)*partTime))
			w.received = max(w.received, s.received/float64(max(len(s.wanted), most/2)))
		}
	}
	w.hubCopies /= float64(most)
	w.crossings /= float64(most * sc.servers / cmp.Or(sc.rackSize, sc.servers))
	return w.result
}

func (w *world) formFleet() {
	var fleet tracker.Table
	for range 4 {
		for _, s := range w.servers {
			s.standing = must.Get(fleet.Announce(w.time(), tracker.Visit{Key: s.Key, Addr: s.Addr, Rack: s.rack, Report: peering.Report{Idle: true}}))
		}
	}
}

func (w *world) run(s *server, tick bool) {
	switch {
	case s.gone || w.now < s.start:
		return
	case !s.started:
		s.started = true
		s.plan.Want(w.time(), s.wanted)
		if w.follow {
			s.plan.Inherit(s.standing)
		}
	case s.ends > 0 && w.now >= s.ends:
		w.end(s)
		return
	case !s.woken && !tick:
		return
	}
	s.woken = false
	steps := s.plan.Next(w.time())
	for _, source := range steps.Watch {
		w.watch(s, source)
	}
	s.wakes = w.now + s.plan.Tick(w.time())
	for _, source := range steps.Probe {
		if w.connects(s, w.serverOf(source)) {
			w.after(2*step, s, func() { s.plan.Answered(w.time(), source) })
		}
	}
	for _, f := range steps.Start {
		fl := &flow{Fetch: f, to: s, left: 1, up: &w.hub[w.rng.IntN(len(w.hub))]}
		if f.From == nil {
			fl.begins = w.now + w.away
		} else {
			fl.from = w.serverOf(f.From)
			fl.up = &fl.from.up
		}
		w.flows, w.byFetch[f] = append(w.flows, fl), fl
	}
	for _, f := range steps.Cancel {
		if fl := w.byFetch[f]; fl != nil {
			fl.ended = true
		}
	}
	for _, source := range steps.Unwatch {
		other := w.serverOf(source)
		other.watchers = slices.DeleteFunc(other.watchers, func(x watch) bool { return x.source == source })
	}
	if steps.Announce != nil {
		orders := w.announce(s, *steps.Announce)
		w.after(step+w.away, s, func() {
			s.isAdmitted = true
			s.plan.Ordered(w.time(), orders)
		})
	}
	if s.took == 0 && s.plan.Done() {
		s.took = w.now - s.start
		w.unfilled--
		if w.stay > 0 {
			s.ends = w.now + w.stay
		}
	}
}

func (w *world) announce(s *server, report peering.Report) peering.Orders {
	w.announces++
	orders, err := w.table.Announce(w.time(), tracker.Visit{Key: s.Key, Addr: s.Addr, Rack: s.rack, Report: report})
	if err != nil {
		panic(err)
	}
	return orders
}

func (w *world) serverOf(s *plan.Source) *server {
	return w.servers[binary.LittleEndian.Uint32(s.Key[:])]
}

func (w *world) connects(s, other *server) bool {
	return !other.gone && other.flaw != walled && other.flaw != cutOff && s.flaw != cutOff
}

func (w *world) watch(s *server, source *plan.Source) {
	other := w.serverOf(source)
	if !w.connects(s, other) {
		w.after(2*time.Second, s, func() { s.plan.Lost(w.time(), source) })
		return
	}
	if w.isStep && !(s.isAdmitted && other.isAdmitted) { // Both need their tickets.
		w.after(step, s, func() { w.watch(s, source) })
		return
	}
	other.watchers = append(other.watchers, watch{s, source})
	has := other.has
	w.after(2*step, s, func() { s.plan.Offered(w.time(), source, has) })
}

func (w *world) end(s *server) {
	if s.took == 0 {
		w.unfilled--
	} else if s.flaw == sound {
		w.announce(s, peering.Report{Leaving: true})
	}
	s.gone = true
	for _, x := range s.watchers {
		if s.flaw != frozen {
			w.after(step, x.by, func() { x.by.plan.Lost(w.time(), x.source) })
		}
	}
}

// carry moves one step's bytes. Room that a flow cannot use goes to the others on its links.
func (w *world) carry() {
	w.flows = slices.DeleteFunc(w.flows, func(f *flow) bool {
		if f.ended || f.to.gone {
			delete(w.byFetch, f.Fetch)
		}
		return f.ended || f.to.gone
	})
	moving := slices.DeleteFunc(slices.Clone(w.flows), func(f *flow) bool { return f.from != nil && f.from.gone || f.begins >= w.now && w.away > 0 })
	turns := map[[2]int]int{}
	moving = slices.DeleteFunc(moving, func(f *flow) bool {
		if f.from == nil {
			return false
		}
		same := [2]int{int(f.from.Addr.Port()), f.Part}
		turns[same]++
		return turns[same] > plan.SamePartAtOnce
	})
	for _, f := range moving {
		f.up.room, f.to.down.room = f.up.speed, f.to.down.speed
	}
	for range 3 {
		for _, f := range moving {
			f.up.flows++
			f.to.down.flows++
		}
		for _, f := range moving {
			f.share = min(f.left, f.up.room/float64(f.up.flows), f.to.down.room/float64(f.to.down.flows))
		}
		for _, f := range moving {
			f.up.flows, f.to.down.flows = 0, 0
			f.up.room -= f.share
			f.to.down.room -= f.share
			w.deliver(f)
		}
		moving = slices.DeleteFunc(moving, func(f *flow) bool { return f.ended || min(f.up.room, f.to.down.room) < 1e-6 })
	}
}

func (w *world) deliver(f *flow) {
	f.to.received += f.share
	if f.from == nil {
		w.hubCopies += f.share
	}
	if f.from == nil || f.from.rack != f.to.rack {
		w.crossings += f.share
	}
	f.left -= f.share
	if f.left > 1e-9 {
		return
	}
	s := f.to
	f.ended, s.woken = true, true
	if f.from != nil && f.from.flaw == lying {
		s.plan.Ended(w.time(), f.Fetch, plan.Wrong)
		return
	}
	s.plan.Ended(w.time(), f.Fetch, plan.Stored)
	if s.flaw == hoarder {
		return
	}
	s.has = append(s.has, f.Part)
	watchers, part := slices.Clone(s.watchers), s.has[len(s.has)-1:]
	w.after(step, s, func() {
		for _, x := range watchers {
			x.by.woken = true
			x.by.plan.Offered(w.time(), x.source, part)
		}
	})
}
