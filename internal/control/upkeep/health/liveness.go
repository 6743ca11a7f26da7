package health

import (
	"errors"
	"syscall"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/rpc"
)

// Delays say how long a node may be silent before it is declared lost.
type Delays struct {
	Host time.Duration
	Hub  time.Duration // for stagers and gateways
}

// DefaultDelays apply unless the operator chooses others.
var DefaultDelays = Delays{Host: time.Hour, Hub: 15 * time.Second}

// Liveness decides from probes which nodes are up, down or lost, and whether the hub itself is cut off.
// It does no I/O, reads no clock, and is not safe for concurrent use. A Monitor drives it.
//
// A node is lost once it has been silent for its delay. But when more than two thirds of the hosts are silent at once,
// the hub is more likely cut off than the hosts gone, and no repair could help if they were. Then no host is declared
// lost, and each gets its whole delay again from the moment that ends. A host's pieces still stop counting once it has
// been silent for its delay, so that no upload rests on them.
type Liveness struct {
	delays   Delays
	nodes    map[catalog.NodeID]*vitals
	cutOff   bool
	cutOffAt time.Time // when cutOff was last true
	synced   time.Time // when sync last ran, which shows whether this process has stalled
	settled  bool      // every host has answered this leader, or been found down by it
	notedAt  time.Time // when the catalog was last told of silences
}

// NewLiveness returns a Liveness that knows no node yet.
func NewLiveness(delays Delays) *Liveness {
	return &Liveness{delays: delays, nodes: map[catalog.NodeID]*vitals{}}
}

func (l *Liveness) delay(n *vitals) time.Duration {
	if n.Role == storage.Host {
		return l.delays.Host
	}
	return l.delays.Hub
}

// sync takes the catalog's latest list of nodes. A new node is up until a probe says otherwise.
func (l *Liveness) sync(records []storage.Node, now time.Time) {
	old, gap := l.nodes, now.Sub(l.synced)
	l.synced = now
	l.nodes = make(map[catalog.NodeID]*vitals, len(records))
	for _, r := range records {
		n := old[r.ID]
		if n == nil {
			n = &vitals{heard: now, excused: now}
		} else if r.Starts != n.Starts || r.URL != n.URL {
			n.probeAt, n.inventoryAt = now, now
			// A restart before the inventory counts as a failed inventory. Otherwise a node that restarts before every
			// inventory would never be lost.
			if !n.Verified && !r.Verified && !n.Lost && n.unlistedSince.IsZero() && n.wrongFolder == "" {
				n.unlistedSince = now
			}
			n.wrongFolder = ""
		}
		if r.Draining && !n.Draining {
			n.drainingSince = now
		}
		if r.Domain != n.Domain {
			n.site = storage.CanonicalDomain(r.Domain)
		}
		if gap > fleet.HubPatience { // this process has stalled, so the node is not to blame for that part of its silence
			n.excused = now.Add(-max(min(now.Sub(n.heard), now.Sub(n.excused))-gap, 0))
		}
		if !r.Verified || r.Lost || !n.up() {
			n.refusingSince = time.Time{}
		}
		if r.Verified && (!n.Verified || !n.up()) || n.wrongFolder != "" || !n.up() && (r.Lost || l.cutOff) {
			n.unlistedSince = time.Time{}
		} else if !n.up() && !n.unlistedSince.IsZero() {
			// While the node is down this clock is paused, and not reset. Otherwise the pieces of a node that keeps crashing
			// before its inventory would count for ever.
			n.unlistedSince = n.unlistedSince.Add(gap)
		}
		n.Node, l.nodes[r.ID] = r, n
	}
}

// Observe takes the outcome of a probe. starts is what the node's Starts was when the probe began.
func (l *Liveness) Observe(id catalog.NodeID, h rpc.Health, err error, starts uint32, began, now time.Time) {
	n := l.nodes[id]
	if n == nil || began.Before(n.heard) && n.probed { // a later probe has been answered already
		return
	}
	n.probed, n.took = true, now.Sub(began)
	n.probeAt = now.Add(l.probeEvery(n))
	if err == nil {
		if !n.up() {
			n.owesInventory, n.listed = true, false
		}
		if n.failures > 0 || h.Boot != n.answer.Boot {
			n.steady = now
		}
		n.answer, n.probedStarts = h, starts
		n.heard, n.inherited = began, false
		n.failures, n.err = 0, ""
		return
	}
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	if isRefused && n.up() {
		n.refusedSince = now
	}
	n.err = err.Error()
	n.failures++
	// After a timeout or a refused connection the node is down at once. After any other failure it is probed again
	// without a pause.
	if n.took >= n.patience() || isRefused {
		n.failures = max(n.failures, probeTries)
	}
	if n.failures < probeTries {
		n.probeAt = now
	} else {
		n.probeAt = now.Add(min(l.probeEvery(n), n.probeAfterRefusal(now)))
	}
}

// probeEvery is the pause between two probes of a node. It limits the leader to about 300 probes of hosts a second.
func (l *Liveness) probeEvery(n *vitals) time.Duration {
	if n.Role == storage.Host {
		return max(4*tenure.Tick, time.Duration(len(l.nodes))*3*time.Millisecond)
	}
	return 2 * tenure.Tick
}

// Strike notes that a node has lost or damaged a piece, and returns how many it has lost lately. The count starts again
// when the node has lost none for twice its delay.
func (l *Liveness) Strike(id catalog.NodeID, now time.Time) int {
	n := l.nodes[id]
	if n == nil {
		return 0
	}
	if now.Sub(n.struckAt) > 2*l.delay(n) {
		n.strikes = 0
	}
	n.bad++
	n.strikes++
	n.struckAt = now
	return n.strikes
}

// Changes returns what the catalog should be told: the new boot id of each node that has restarted or returned, and the
// nodes that are now lost.
func (l *Liveness) Changes(now time.Time) (booted map[catalog.NodeID]uint64, lost []catalog.NodeID) {
	booted = map[catalog.NodeID]uint64{}
	for id, n := range l.nodes {
		delay := l.delay(n)
		// A node that answers probes but will not list its pieces is declared lost. After five delays it gets another
		// chance.
		shunned := !n.unlistedSince.IsZero() && now.Sub(n.unlistedSince) > delay
		if shunned && now.Sub(n.unlistedSince) > 5*delay {
			shunned, n.unlistedSince = false, time.Time{}
		}
		stalled := now.Sub(l.synced) > fleet.HubPatience // then the silence may be this process's own
		silent := !n.up() && !l.unseen(n) && !stalled && min(now.Sub(n.heard), now.Sub(n.excused)) > delay
		switch {
		case silent || shunned:
			if !n.Lost && !(l.cutOff && n.Role == storage.Host) {
				lost = append(lost, id)
			}
		case n.failures == 0 && n.answer.Boot != 0 && n.probedStarts == n.Starts && (n.answer.Boot != n.BootID || n.Lost || n.answer.Disk != n.Disk):
			booted[id] = n.answer.Boot
		}
	}
	return booted, lost
}

// Doubts returns the hosts whose pieces should stop counting, with the time at which each was last heard. These are the
// hosts that would be lost by now if the hub were not cut off.
func (l *Liveness) Doubts(now time.Time) map[catalog.NodeID]time.Time {
	since := map[catalog.NodeID]time.Time{}
	for id, n := range l.nodes {
		if l.cutOff && n.Role == storage.Host && !n.Lost && n.BootID != 0 && l.overdue(n, now) && !n.doubted.Equal(n.heard) {
			since[id] = n.heard
		}
	}
	return since
}

// overdue reports whether a node has been silent for its whole delay. Unlike Changes, it also counts the silence that is
// excused, such as that while the hub was cut off.
func (l *Liveness) overdue(n *vitals, now time.Time) bool {
	return !n.up() && !l.unseen(n) && now.Sub(n.heard) > l.delay(n)
}
