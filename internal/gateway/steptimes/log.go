// Package steptimes says where the time of a repository's recent commits went: see docs/steps.md.
//
// A gateway notes what it sees anyway as events: a rank's arrival, a commit, a follower's report. Gateways copy each other's events in
// the background, and once more before they answer, so all give the same answer. The catalog has no part in that, and no push or
// pull waits for it. Events are kept only in memory, so they last until all gateways restart together.
package steptimes

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	copyMethod rpc.Method[cursor, excerpt] = "/v8/gateway/step-events"

	copyEvery, copyWithin = time.Second, time.Second
	eventsInExcerpt       = 5000
	// eventMemory covers an event with the longest names, and its entry in Log.reported.
	eventMemory = 512
)

// cursor says what a gateway has of another's log.
type cursor struct {
	Boot, After uint64            // the other's run, and the last position that was read there
	Known       map[uint64]uint64 // as in Log
}

// excerpt is what follows a cursor.
type excerpt struct {
	Boot, Through uint64
	Events        []event
	HasMore       bool
}

// share is the unit in which room is taken back. Outsiders have their own, so that their reports displace nobody else's.
type share struct {
	repo      catalog.RepoID
	outsiders bool
}

// Log is one gateway's copy of all events. A nil Log notes nothing.
type Log struct {
	others func() []rpc.Peer
	ask    func(context.Context, rpc.Peer, cursor) (excerpt, error)
	boot   uint64
	most   int

	mu       sync.Mutex
	events   []event // in the order in which they came here. It is appended to or replaced, and never modified
	position uint64
	// known has the Number of the last event from each Origin. Every log has an origin's events in order, so no earlier one is missing.
	known     map[uint64]uint64
	cursors   map[string]cursor // by gateway
	reported  map[followerOf]lastReport
	storing   map[storingOf]*event
	forgotten map[share]int64 // the latest At of the events that were dropped
}

// New returns a Log that takes about so many bytes at most.
func New(cluster *remote.Client, self string, memory int64) *Log {
	l := newLog(int(memory / eventMemory))
	l.others = func() (up []rpc.Peer) {
		for _, g := range cluster.Roster().WithRole(storage.Gateway) {
			if g.Up && g.Name != self {
				up = append(up, g.Peer())
			}
		}
		return up
	}
	l.ask = func(ctx context.Context, g rpc.Peer, c cursor) (excerpt, error) {
		return copyMethod.Call(ctx, cluster.RPC, g, c)
	}
	return l
}

func newLog(most int) *Log {
	return &Log{boot: rand.Uint64() | 1, most: most, known: map[uint64]uint64{}, cursors: map[string]cursor{},
		reported: map[followerOf]lastReport{}, storing: map[storingOf]*event{}, forgotten: map[share]int64{}}
}

// Register adds the route that other gateways call.
func (l *Log) Register(mux *http.ServeMux) {
	copyMethod.Handle(mux, func(_ context.Context, c cursor) (excerpt, error) { return l.after(c), nil })
}

// Run copies the other gateways' events and keeps the metrics up to date, until ctx ends.
func (l *Log) Run(ctx context.Context) error {
	var m meter
	for round := 1; clock.Sleep(ctx, copyEvery) == nil; round++ {
		l.catchUp(ctx)
		if round%measureEvery == 0 {
			m.measure(l)
		}
	}
	return nil
}

// note adds an event of this gateway's own. The caller has locked mu.
func (l *Log) note(e event) {
	e.Origin, e.Number = l.boot, l.known[l.boot]+1
	l.add(e)
}

// add ignores an event that it has had. The caller has locked mu.
func (l *Log) add(e event) {
	if e.Number <= l.known[e.Origin] {
		return
	}
	l.position++
	e.position, l.known[e.Origin] = l.position, e.Number
	l.events = append(l.events, e)
	l.noteReported(e)
	if len(l.events) > l.most {
		l.makeRoom()
	}
}

// makeRoom drops a quarter of the events: the oldest of the shares that have the most.
func (l *Log) makeRoom() {
	counts := map[share]int{}
	for _, e := range l.events {
		counts[e.share()]++
	}
	each := sort.Search(len(l.events), func(each int) bool {
		total := 0
		for _, n := range counts {
			total += min(n, each+1)
		}
		return total > l.most*3/4
	})
	kept := make([]event, 0, len(l.events))
	clear(l.reported)
	for _, e := range l.events {
		counts[e.share()]--
		if counts[e.share()] < each {
			kept = append(kept, e)
			l.noteReported(e)
		} else {
			l.forgotten[e.share()] = max(l.forgotten[e.share()], e.At)
		}
	}
	l.events = kept
}

func (l *Log) after(c cursor) excerpt {
	l.mu.Lock()
	l.closeStoring()
	events, out := l.events, excerpt{Boot: l.boot, Through: l.position}
	l.mu.Unlock()
	if c.Boot == l.boot {
		events = events[sort.Search(len(events), func(i int) bool { return events[i].position > c.After }):]
	}
	for _, e := range events {
		if len(out.Events) == eventsInExcerpt {
			out.Through, out.HasMore = e.position-1, true
			break
		} else if e.Number > c.Known[e.Origin] {
			out.Events = append(out.Events, e)
		}
	}
	return out
}

// catchUp copies what the other gateways have, and reports whether all that are up have answered.
func (l *Log) catchUp(ctx context.Context) (isWhole bool) {
	ctx, cancel := context.WithTimeout(ctx, copyWithin)
	defer cancel()
	var hasFailed atomic.Bool
	var copying sync.WaitGroup
	for _, g := range l.others() {
		copying.Go(func() {
			if l.copyFrom(ctx, g) != nil {
				hasFailed.Store(true)
			}
		})
	}
	copying.Wait()
	return !hasFailed.Load()
}

func (l *Log) copyFrom(ctx context.Context, g rpc.Peer) error {
	for hasMore := true; hasMore; {
		l.mu.Lock()
		c := l.cursors[g.Name]
		c.Known = maps.Clone(l.known)
		l.mu.Unlock()
		got, err := l.ask(ctx, g, c)
		if err != nil {
			return err
		}
		l.mu.Lock()
		for _, e := range got.Events {
			l.add(e)
		}
		l.cursors[g.Name], hasMore = cursor{Boot: got.Boot, After: got.Through}, got.HasMore
		l.mu.Unlock()
	}
	return nil
}

// history is one repository's events, in the order of their times.
type history struct {
	events                        []event
	forgotten, outsidersForgotten int64
}

// histories returns those of the wanted repositories that have events.
func (l *Log) histories(isWanted func(catalog.RepoID) bool) map[catalog.RepoID]history {
	l.mu.Lock()
	l.closeStoring()
	events, forgotten := l.events, maps.Clone(l.forgotten)
	l.mu.Unlock()
	all := map[catalog.RepoID]history{}
	for _, e := range events {
		if isWanted(e.Repo) {
			all[e.Repo] = history{append(all[e.Repo].events, e), forgotten[share{e.Repo, false}], forgotten[share{e.Repo, true}]}
		}
	}
	for _, h := range all {
		slices.SortFunc(h.events, byTime)
	}
	return all
}
