package tracker

import (
	"net/http"
	"net/netip"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/peering"
	"granary/internal/rpc"
)

const (
	// A table's entries are its members, racks and swarms. Each takes about entrySize bytes.
	entrySize    = 1 << 10
	leastEntries = 48_000

	// A member is told to announce again after half the time that it has been a member, since a swarm changes fastest
	// at its start. That gap is kept between shortestGap and longestGap, and is at most importerGap for an importer.
	shortestGap = 400 * time.Millisecond
	longestGap  = 10 * time.Second
	importerGap = time.Second
	// An idle member's gap grows with its swarm, so that a few servers soon hear of each other and many cost little.
	shortestIdleGap  = 2 * time.Second
	idleGapPerMember = 30 * time.Millisecond
	longestIdleGap   = 30 * time.Second
	// lateBy is how long after its announce was due a member is forgotten.
	lateBy = 5 * time.Second
	// excusedFor is how long after that it is still believed to be waiting for the hub.
	excusedFor = time.Second
)

// ErrFull refuses a new member, which then goes to another gateway's table, or else fetches from the hub.
var ErrFull = rpc.Errorf(http.StatusConflict, "the hub is tracking too many servers")

// Visit is an announce that a gateway has checked.
type Visit struct {
	Swarm  peering.SwarmID
	Key    peering.Key
	User   catalog.UserID
	Addr   netip.AddrPort // zero if peers cannot call it
	Local  bool           // it called from a loopback address
	Rack   string
	Report peering.Report
}

// Table is a tracker's state. It has no clock and no lock. If it is lost, one round of announces rebuilds all of it
// except the arrivals. The zero value is ready.
type Table struct {
	// Spare is how many bytes it may take beyond those of leastEntries. One user can have three quarters of it all.
	Spare int64

	swarms   map[peering.SwarmID]*swarm
	entries  int
	byUser   map[catalog.UserID]int // the entries that each user has caused
	members  int
	swept    time.Time
	arrivals arrivals
}

type swarm struct {
	founder      catalog.UserID
	began        time.Time
	handoverEnds time.Time // until then, a member may take only the stripes that it had in its fleet or under the previous tracker
	members      map[peering.Key]*member
	racks        map[string]*rack
	ring         rings[*rack]
	hubFetchers  assignments[*rack] // for each stripe, the rack whose importer may fetch it from the hub
	hubSlowAt    time.Time          // when the fetchers of most stripes were last waiting for the hub
	needy        int                // how many members still lack parts
}

// rack has those of a rack's members that peers can call. Members that name no rack form one rack together.
type rack struct {
	name      string
	founder   catalog.UserID
	ring      rings[*member]
	importers assignments[*member]
}

type member struct {
	key             peering.Key
	user            catalog.UserID
	addr            netip.AddrPort
	rack            string
	joined, expires time.Time
	done            bool
	follows         bool // this swarm is its fleet, or one that it began with its fleet's orders
	waiting         peering.Stripes
	using, avoid    []*member
	votes           int // how many members use it as a source, minus how many avoid it
}

// Announce records a visit and answers it.
func (t *Table) Announce(now time.Time, v Visit) (peering.Orders, error) {
	t.sweep(now)
	s := t.swarms[v.Swarm]
	if v.Report.Leaving {
		if s != nil && s.members[v.Key] != nil {
			t.remove(v.Swarm, s.members[v.Key])
		}
		return peering.Orders{}, nil
	}
	if s == nil || s.members[v.Key] == nil {
		if most := leastEntries + int(t.Spare/entrySize); t.entries >= most || t.byUser[v.User] >= most*3/4 {
			return peering.Orders{}, ErrFull
		}
		s = t.add(now, v)
		if v.Report.Duties == nil && !v.Report.Done {
			t.arrivals.add(now, v.Swarm, v.Addr.Addr())
		}
	}
	m := s.members[v.Key]
	s.setDone(m, v.Report.Done)
	s.vote(m, v.Report.Using, v.Report.Avoid)
	orders := peering.Orders{Needy: s.needy, Expected: t.arrivals.expected(now, v.Swarm), Gathering: now.Before(s.handoverEnds)}
	if m.addr.IsValid() {
		orders.Duties = s.duties(now, m, v.Report)
	}
	if !m.done {
		orders.Wards = s.wards(m, v.Local)
		orders.Sources = s.sources(m, orders.Import, orders.Wards, v.Local)
	}
	orders.Again = s.gap(now, m, v.Report.Idle, orders.Import != 0)
	m.expires = now.Add(orders.Again + lateBy)
	return orders, nil
}

// gap returns how soon a member is to announce again.
func (s *swarm) gap(now time.Time, m *member, isIdle, imports bool) time.Duration {
	byAge, members := max(now.Sub(m.joined)/2, shortestGap), len(s.members)
	idleGap := min(shortestIdleGap+time.Duration(members)*idleGapPerMember, longestIdleGap)
	switch {
	case isIdle && m.done:
		return idleGap
	case isIdle:
		return min(max(byAge, idleGap/5), idleGap)
	case imports: // It must learn soon if its stripes have moved.
		return min(byAge, importerGap)
	case m.done: // It must learn soon when it may leave.
		return min(byAge, longestGap, shortestGap+time.Duration(members)*2*time.Millisecond)
	}
	return min(byAge, longestGap)
}

func (t *Table) add(now time.Time, v Visit) *swarm {
	if t.swarms == nil {
		t.swarms, t.byUser = map[peering.SwarmID]*swarm{}, map[catalog.UserID]int{}
	}
	s := t.swarms[v.Swarm]
	if s == nil {
		s = &swarm{founder: v.User, began: now, members: map[peering.Key]*member{}, racks: map[string]*rack{}}
		t.swarms[v.Swarm] = s
		if v.Report.Duties != nil {
			s.handoverEnds = now.Add(handover)
		}
		t.charge(s.founder, 1)
	}
	if v.Report.Inherited && now.Before(s.handoverEnds) {
		s.handoverEnds = now.Add(min(gatherGap, handover-now.Sub(s.began)))
	}
	m := &member{key: v.Key, user: v.User, addr: v.Addr, rack: v.Rack, joined: now, follows: v.Report.Inherited || v.Report.Idle}
	s.members[m.key] = m
	s.needy++
	t.members++
	t.charge(m.user, 1)
	if m.addr.IsValid() {
		if s.racks[m.rack] == nil {
			s.racks[m.rack] = &rack{name: m.rack, founder: m.user}
			t.charge(m.user, 1)
			s.ring.add([]byte(m.rack), s.racks[m.rack], outsideSources)
		}
		s.racks[m.rack].ring.add(m.key[:], m, insideSources)
	}
	return s
}

func (t *Table) remove(id peering.SwarmID, m *member) {
	s := t.swarms[id]
	s.setDone(m, true)
	s.vote(m, nil, nil)
	if m.addr.IsValid() {
		r := s.racks[m.rack]
		r.importers.vacate(m)
		r.ring.remove(m.key[:], m)
		if r.ring.empty() {
			s.hubFetchers.vacate(r)
			s.ring.remove([]byte(r.name), r)
			t.charge(r.founder, -1)
			delete(s.racks, r.name)
		}
	}
	delete(s.members, m.key)
	if len(s.members) == 0 {
		delete(t.swarms, id)
		t.charge(s.founder, -1)
	}
	t.members--
	t.charge(m.user, -1)
}

func (t *Table) charge(user catalog.UserID, entries int) {
	t.entries += entries
	t.byUser[user] += entries
	if t.byUser[user] == 0 {
		delete(t.byUser, user)
	}
}

// sweep forgets members that have stopped announcing, and first their excuses.
func (t *Table) sweep(now time.Time) {
	if now.Sub(t.swept) < time.Second {
		return
	}
	t.swept = now
	for id, s := range t.swarms {
		for _, m := range s.members {
			if now.After(m.expires) {
				t.remove(id, m)
			} else if now.After(m.expires.Add(excusedFor - lateBy)) {
				m.waiting = 0
			}
		}
	}
}

func (s *swarm) setDone(m *member, done bool) {
	if done && !m.done {
		s.needy--
	} else if m.done && !done {
		s.needy++
	}
	m.done = done
}

// vote replaces m's lists of the members that it uses and avoids, and updates their votes. Naming a member twice counts
// once.
func (s *swarm) vote(m *member, using, avoid []peering.Key) {
	recount := func(old []*member, keys []peering.Key, vote int) (list []*member) {
		for _, other := range old {
			other.votes -= vote
		}
		for _, key := range keys {
			if other := s.members[key]; other != nil && other != m && !slices.Contains(list, other) {
				other.votes += vote
				list = append(list, other)
			}
		}
		return list
	}
	m.using = recount(m.using, using, 1)
	m.avoid = recount(m.avoid, avoid, -1)
}
