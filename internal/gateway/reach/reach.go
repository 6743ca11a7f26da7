// Package reach finds out whether a gateway is cut off from the stagers or the hosts.
//
// The gateway only reports that, with its heartbeats. The leader compares the gateways, and says in the roster which of
// them are to step aside (see remote.Member.CutFrom).
package reach

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/piece"
	"granary/internal/rpc"
)

const (
	// pause is the time between two looks at a role.
	pause = time.Second
	// A look ends early if glanceSample nodes all answer within glancePatience. Otherwise it calls fullSample nodes.
	glanceSample, glancePatience = storage.Copies, time.Second
	fullSample, fullPatience     = 32, 3 * time.Second
)

// Watcher keeps one gateway's remote.Reach current.
type Watcher struct {
	roster func() *remote.Roster
	ping   func(context.Context, rpc.Peer) bool

	mu         sync.Mutex
	reach      remote.Reach
	isStopping bool
}

// New returns a Watcher, and sends what it finds with c's heartbeats.
func New(c *remote.Client) *Watcher {
	w := newWatcher(c.Roster, piece.Client{RPC: c.RPC}.Answers)
	c.Report(remote.ReachReport, func() any { return w.current() })
	return w
}

func newWatcher(roster func() *remote.Roster, ping func(context.Context, rpc.Peer) bool) *Watcher {
	return &Watcher{roster: roster, ping: ping, reach: remote.Reach{Doubts: remote.Stagers | remote.Hosts}}
}

func (w *Watcher) current() remote.Reach {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.isStopping {
		return remote.Reach{Lacks: w.reach.Lacks, Doubts: remote.Stagers | remote.Hosts}
	}
	return w.reach
}

// Stopping has the gateway claim no role from now on, so that no other steps aside for it.
func (w *Watcher) Stopping() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isStopping = true
}

// Run watches until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	var roles sync.WaitGroup
	roles.Go(func() { w.watch(ctx, storage.Stager, remote.Stagers) })
	roles.Go(func() { w.watch(ctx, storage.Host, remote.Hosts) })
	roles.Wait()
	return nil
}

// verdict is the outcome of one look at a role.
type verdict int

const (
	enough verdict = iota
	doubtful
	tooFew
)

// watch says that a role is lacking once two looks in a row have found too few, and until one finds enough. One look is
// not proof, since the nodes may have just died, or this process may have been paused.
func (w *Watcher) watch(ctx context.Context, role storage.Role, flag remote.Stores) {
	var heard []catalog.NodeID // in the last look
	for last := doubtful; clock.Sleep(ctx, pause) == nil; {
		if last == enough {
			if asked, answered := w.call(ctx, role, true, glanceSample, glancePatience); len(answered) == asked {
				continue
			}
		}
		asked, answered := w.call(ctx, role, true, fullSample, fullPatience)
		found := judge(role, asked, len(answered))
		if found == tooFew && last == tooFew && role == storage.Stager && w.mayBeRestarting(ctx, heard, answered) {
			last = doubtful
		}
		heard = answered
		w.mu.Lock()
		if found == enough {
			w.reach.Lacks &^= flag
			w.reach.Doubts &^= flag
		} else {
			w.reach.Doubts |= flag
		}
		if found == tooFew && last == tooFew {
			w.reach.Lacks |= flag
		}
		w.mu.Unlock()
		last = found
	}
}

// mayBeRestarting reports whether the stagers that have answered either of two looks are enough for an upload, with those that are
// back and still listed as down. So it is when they restart one after another, though each look finds too few.
func (w *Watcher) mayBeRestarting(ctx context.Context, before, now []catalog.NodeID) bool {
	if len(now) != storage.Copies-1 {
		return false
	}
	_, back := w.call(ctx, storage.Stager, false, fullSample, glancePatience)
	return slices.ContainsFunc(slices.Concat(before, back), func(id catalog.NodeID) bool { return !slices.Contains(now, id) })
}

// judge asks for the share of hosts that a read needs, and for the stagers that an upload needs. The gap between too few and
// enough keeps gateways that see the same flaky nodes from being told apart by chance.
func judge(role storage.Role, asked, answered int) verdict {
	switch {
	case answered*storage.Shards < asked*storage.ShardsNeeded, role == storage.Stager && answered < min(asked, storage.Copies):
		return tooFew
	case 3*answered < 2*asked:
		return doubtful
	}
	return enough
}

// call pings a random sample of the nodes of a role that are up, or of those that are not.
func (w *Watcher) call(ctx context.Context, role storage.Role, up bool, sample int, patience time.Duration) (asked int, answered []catalog.NodeID) {
	nodes := slices.DeleteFunc(w.roster().WithRole(role), func(m remote.Member) bool { return m.Up != up })
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked = min(len(nodes), sample)
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, i := range rand.Perm(len(nodes))[:asked] {
		calls.Go(func() {
			if w.ping(ctx, nodes[i].Peer()) {
				mu.Lock()
				defer mu.Unlock()
				answered = append(answered, nodes[i].ID)
			}
		})
	}
	calls.Wait()
	return asked, answered
}
