package upkeep

import (
	"errors"
	"syscall"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	probeTries   = 3                // failures in a row that make a node down
	hostPatience = 10 * time.Second // how long a probe waits for a host, which may take seconds and not be down
	hubPatience  = 2 * time.Second
)

// vitals is what this leader has seen of one node.
type vitals struct {
	storage.Node
	health    rpc.Health
	healthIn  uint32 // the node's Starts when the probe that brought health began
	probed    bool   // it has answered or failed at least once
	probing   bool
	probeAt   time.Time // when the next probe is due
	heard     time.Time // when the last good probe began, or else when the node was first seen
	excused   time.Time // silence before this does not count towards being lost
	doubted   time.Time // what heard was when the catalog was last told to stop counting its pieces
	took      time.Duration
	failures  int
	inherited bool // it has been silent since before this leader
	err       string
	tooOld    bool // its last probe failed with rpc.ErrTooOld

	reports       map[string]cbor.RawMessage
	load          uint64
	hasClusterKey bool // as of its last heartbeat

	listing    bool      // an inventory is under way
	listAt     time.Time // the earliest time for its next inventory
	owesList   bool      // it was away, and may have missed deletes
	unlistable time.Time // when it began to answer probes while failing its inventory

	listedIn  uint32 // its Starts when it last had an inventory of its own
	whyWrong  string // why its folder does not match the catalog, in this life
	spared    int    // unlisted pieces that its last inventory left alone
	swept     bool   // this leader has given it an inventory
	site      string // its failure domain's canonical name
	answersTo uint64 // the serial of the key with which it last answered

	others otherBackups

	bad     int64 // bad pieces found during this tenure
	strikes int   // bad pieces found lately
	badAt   time.Time

	clockOffset time.Duration // from its last heartbeat
	searching   bool
	badGen      uint64 // the generation at which to start looking for more bad pieces, or 0
}

func (n *vitals) up() bool { return n.failures < probeTries && (n.probed || !n.Lost) }

// unconfirmed reports whether the node counts as up although its latest probe has failed, is late, or has yet to
// be made.
func (n *vitals) unconfirmed(now time.Time) bool {
	return n.up() && (!n.probed || n.failures > 0 || now.Sub(n.probeAt) > hubPatience)
}

func (n *vitals) patience() time.Duration {
	if n.Role == storage.Host {
		return hostPatience
	}
	return hubPatience
}

// liveness decides from probes which nodes are up, down or lost, and whether the hub itself is cut off.
//
// A node is lost once it has been silent for its delay. But when more than two
// thirds of the hosts are silent at once, the hub is more likely cut off than
// the hosts gone, and no repair could help if they were. Then none is declared
// lost, and each gets its whole delay again from the moment that ends. Their
// pieces do stop counting, so that no upload rests on them.
type liveness struct {
	settings Settings
	version  catalog.Version // of the cluster
	nodes    map[catalog.NodeID]*vitals
	cutOff   bool
	cutOffAt time.Time // when cutOff was last true
	synced   time.Time
	settled  bool      // every host has answered this leader, or been found down by it
	notedAt  time.Time // when the catalog was last told of silences
}

func newLiveness(s Settings) *liveness {
	return &liveness{settings: s, nodes: map[catalog.NodeID]*vitals{}}
}

func (l *liveness) delay(n *vitals) time.Duration {
	if n.Role == storage.Host {
		return l.settings.HostLostAfter
	}
	return l.settings.StagerLostAfter
}

// sync takes the catalog's list of nodes. A node is up until a probe says otherwise.
func (l *liveness) sync(records []storage.Node, now time.Time) {
	old, gap := l.nodes, now.Sub(l.synced)
	l.synced = now
	l.nodes = make(map[catalog.NodeID]*vitals, len(records))
	for _, r := range records {
		n := old[r.ID]
		if n == nil {
			n = &vitals{heard: now, excused: now}
		} else if r.Starts != n.Starts || r.URL != n.URL {
			n.probeAt, n.listAt = now, now
			if !n.Verified && !r.Verified && !n.Lost && n.unlistable.IsZero() && n.whyWrong == "" {
				n.unlistable = now // or a node that restarts before every inventory would never be lost
			}
			n.whyWrong = ""
		}
		if r.Domain != n.Domain {
			n.site = storage.CanonicalDomain(r.Domain)
		}
		if gap > hubPatience { // the leader stalled, so that much of the silence may be its own
			n.excused = now.Add(-max(min(now.Sub(n.heard), now.Sub(n.excused))-gap, 0))
		}
		if r.Verified || n.whyWrong != "" || !n.up() && (r.Lost || l.cutOff) {
			n.unlistable = time.Time{}
		} else if !n.up() && !n.unlistable.IsZero() {
			// While the node is down this clock is paused, and not reset. Otherwise the pieces of a node that keeps crashing
			// before its inventory would count for ever.
			n.unlistable = n.unlistable.Add(gap)
		}
		n.Node, l.nodes[r.ID] = r, n
	}
}

// observe takes the outcome of a probe that began in the given life of the node.
func (l *liveness) observe(id catalog.NodeID, h rpc.Health, err error, life uint32, began, now time.Time) {
	n := l.nodes[id]
	if n == nil || began.Before(n.heard) && n.probed {
		return
	}
	n.probed, n.took = true, now.Sub(began)
	n.probeAt, n.tooOld = now.Add(l.probeEvery(n)), errors.Is(err, rpc.ErrTooOld)
	if err == nil {
		n.owesList, n.inherited = n.owesList || !n.up(), false
		n.health, n.healthIn, n.heard, n.failures, n.err = h, life, began, 0, ""
		return
	}
	n.err = err.Error()
	n.failures++
	if n.took >= n.patience() || errors.Is(err, syscall.ECONNREFUSED) {
		n.failures = max(n.failures, probeTries)
	}
	if n.failures < probeTries {
		n.probeAt = now
	}
}

// probeEvery holds the leader to about 300 probes of hosts a second.
func (l *liveness) probeEvery(n *vitals) time.Duration {
	if n.Role == storage.Host {
		return max(4*tick, time.Duration(len(l.nodes))*3*time.Millisecond)
	}
	return 2 * tick
}

// strike notes a bad piece, and returns how many its node has had lately.
func (l *liveness) strike(at storage.Location, now time.Time) int {
	n := l.nodes[at.Node]
	if n == nil {
		return 0
	}
	if now.Sub(n.badAt) > 2*l.delay(n) {
		n.strikes, n.badGen = 0, at.Gen
	}
	n.bad++
	n.strikes++
	n.badAt = now
	return n.strikes
}

// changes returns what the catalog should be told: the new Boot of each node that has restarted or returned, and
// the nodes that are now lost.
func (l *liveness) changes(now time.Time) (booted map[catalog.NodeID]uint64, lost []catalog.NodeID) {
	booted = map[catalog.NodeID]uint64{}
	for id, n := range l.nodes {
		delay := l.delay(n)
		// A node that answers probes but will not list its pieces is declared lost. After five delays it gets another
		// chance.
		shunned := !n.unlistable.IsZero() && now.Sub(n.unlistable) > delay
		if shunned && now.Sub(n.unlistable) > 5*delay {
			shunned, n.unlistable = false, time.Time{}
		}
		silent := !n.up() && !l.unseen(n) && now.Sub(l.synced) <= hubPatience && min(now.Sub(n.heard), now.Sub(n.excused)) > delay
		switch {
		case silent || shunned:
			if !n.Lost && !(l.cutOff && n.Role == storage.Host) {
				lost = append(lost, id)
			}
		case n.failures == 0 && n.health.Boot != 0 && n.healthIn == n.Starts && (n.health.Boot != n.BootID || n.Lost || l.disk(n) != n.Disk):
			booted[id] = n.health.Boot
		}
	}
	return booted, lost
}

// disk is the id that the catalog should have for the node's disk.
func (l *liveness) disk(n *vitals) uint64 {
	if l.version < catalog.V2 {
		return 0
	}
	return n.health.Disk
}

// awaited reports whether repair should wait for the node's inventory before it
// replaces pieces that do not count. It waits only while that inventory is making
// progress, or for the short time in which hosts come back after the hub was cut off.
func (l *liveness) awaited(n *vitals, now time.Time) bool {
	switch {
	case n.Verified || n.Lost || n.whyWrong != "":
		return false
	case !n.up():
		return n.Role == storage.Host && now.Sub(l.cutOffAt) < min(l.delay(n), time.Minute)
	}
	return n.unlistable.IsZero() || now.Sub(n.unlistable) < n.patience()
}

// doubts returns the hosts that would be lost by now if the hub were not cut off
// and whose pieces still count, with when each was last heard.
func (l *liveness) doubts(now time.Time) map[catalog.NodeID]time.Time {
	since := map[catalog.NodeID]time.Time{}
	for id, n := range l.nodes {
		if l.cutOff && n.Role == storage.Host && !n.Lost && n.BootID != 0 && l.overdue(n, now) && !n.doubted.Equal(n.heard) {
			since[id] = n.heard
		}
	}
	return since
}

func (l *liveness) overdue(n *vitals, now time.Time) bool {
	return !n.up() && !l.unseen(n) && now.Sub(n.heard) > l.delay(n)
}

// look judges every node, and returns the picture.
func (l *liveness) look(records []storage.Node, meta catalog.Meta, now time.Time) *picture {
	l.sync(records, now)
	hosts, silent, settled := 0, 0, true
	for _, n := range l.nodes {
		if n.Role == storage.Host && !n.Lost && n.BootID != 0 {
			hosts++
			settled = settled && n.probed && (n.failures == 0 || n.health.Boot != 0 || !n.up())
			if !n.up() {
				silent++
			}
		}
	}
	l.cutOff, l.settled, l.version = 3*silent > 2*hosts, l.settled || settled, meta.Version
	if l.cutOff {
		l.cutOffAt = now
		for _, n := range l.nodes {
			if n.Role == storage.Host {
				n.excused = now
			}
		}
	}

	// Sick hosts are used only if the others cannot take a whole bundle, and then only those whose trial allows it.
	p := l.draw(records, meta, now, func(n standing) bool { return n.sick })
	if p.room(&storage.Generation{}) < storage.Shards {
		p = l.draw(records, meta, now, func(n standing) bool { return n.Trial.Bars() })
	}
	p.largestShare = p.mostInOneDomain()
	p.roster = remote.Summed(p.members, p.domainCap)
	return p
}

// draw makes a picture in which the nodes that are avoided take no pieces.
func (l *liveness) draw(records []storage.Node, meta catalog.Meta, now time.Time, avoided func(standing) bool) *picture {
	p := &picture{nodes: make([]standing, meta.LastNode+1), domainCap: meta.DomainCap, cutOff: l.cutOff, bundles: meta.Bundles, targets: map[string]int{}}
	for _, r := range records {
		n := l.nodes[r.ID]
		st := standing{Node: r, up: n.up(), diskNow: n.health.Disk, sick: l.sick(n, now), gone: r.Lost || l.overdue(n, now)}
		st.awaited, st.wrongFolder, st.site = l.awaited(n, now), n.whyWrong != "", n.site
		m := remote.Member{Node: r, Used: n.health.Used, Capacity: n.health.Capacity}
		if n.health.Boot == 0 {
			m.Capacity = 1 << 40 // not known yet, which must not read as full
		}
		// While the hub is cut off, stagers may still reach hosts that the leader cannot.
		m.Up = !r.Lost && !st.wrongFolder && r.BootID != 0 && (st.up || l.cutOff && r.Role == storage.Host)
		if l.version >= catalog.V3 {
			m.Avoided = avoided(st)
		} else if avoided(st) {
			m.Up = false // stagers of earlier releases do not know Avoided
		}
		st.target = m.Up && !m.Avoided && !r.Draining && piece.Room(rpc.Health{Used: m.Used, Capacity: m.Capacity}, true) > 0
		p.add(st, m)
	}
	return p
}

// sick reports whether a host is on trial. Before V3 the catalog has no trials, so this leader goes by the losses
// that it has seen itself.
func (l *liveness) sick(n *vitals, now time.Time) bool {
	if l.version < catalog.V3 {
		return n.Role == storage.Host && now.Sub(n.badAt) < 2*l.delay(n)
	}
	return n.Trial.Running()
}
