package verify

import (
	"math"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
)

const (
	cleanRun    = 64 // how many good shards in a row end the search of a host
	maxSearches = 8  // how many hosts are searched at once
)

// leads remembers the hosts that have had a bad shard and should be searched for more, since rot seldom comes alone.
// It is safe for concurrent use.
type leads struct {
	mu        sync.Mutex
	from      map[catalog.NodeID]uint64 // the generation at which to start each search that has yet to begin
	searching map[catalog.NodeID]bool
}

// add asks for a search of each piece's node, starting at that piece.
func (l *leads) add(bad []storage.Location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.from == nil {
		l.from, l.searching = map[catalog.NodeID]uint64{}, map[catalog.NodeID]bool{}
	}
	for _, at := range bad {
		l.from[at.Node] = at.Gen
	}
}

// start returns the searches that may begin now. The caller must call end for each.
func (l *leads) start(p *fleet.Picture) map[catalog.NodeID]uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	started := map[catalog.NodeID]uint64{}
	for id, gen := range l.from {
		if p.Node(id).Role != storage.Host {
			delete(l.from, id)
		} else if !l.searching[id] && len(l.searching) < maxSearches {
			started[id], l.searching[id] = gen, true
			delete(l.from, id)
		}
	}
	return started
}

func (l *leads) end(id catalog.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.searching, id)
}

// FollowUp starts the spot checks that are due, and a search for more bad shards on each host that has had one.
// It does not wait for either.
func (a *Auditor) FollowUp() error {
	if err := a.spotCheck(time.Now()); err != nil {
		return err
	}
	for id, from := range a.marker.leads.start(a.picture()) {
		a.tenure.Go(func() {
			defer a.marker.leads.end(id)
			a.tenure.LogFailure("auditing a host", a.searchHost(id, from))
		})
	}
	return nil
}

// searchHost reads each of a host's shards, starting at the given generation and wrapping around. It stops early after
// cleanRun good shards in a row.
func (a *Auditor) searchHost(id catalog.NodeID, start uint64) error {
	if err := a.index.CatchUp(a.tenure.Context()); err != nil {
		return err
	}
	good, firsts := 0, a.index.Buckets()
	for _, part := range [][2]uint64{{start, math.MaxUint64}, {0, start}} {
		for _, first := range firsts {
			gens := slices.DeleteFunc(a.index.GensOn(id, first), func(gen uint64) bool { return gen < part[0] || gen >= part[1] })
			for batch := range slices.Chunk(gens, 4) { // few at a time, since every read goes to one host
				var tasks []*dispatch.Task
				p := a.picture()
				if err := a.tenure.ReadGenerations(a.tenure.Context(), batch, func(_ *catalog.View, g *storage.Generation) {
					if slices.ContainsFunc(g.Shards, func(piece storage.Piece) bool { return piece.Node == id && p.Reaches(piece) }) {
						tasks = append(tasks, dispatch.NewCheck(p, g, leaderapi.Audit, p.Readable(g, id), dispatch.WholePiece))
					}
				}); err != nil {
					return err
				}
				a.runAll(a.tenure.Context(), tasks, forSickHost, func(_ *dispatch.Task, r leaderapi.Result) {
					good++
					if len(r.Bad) > 0 {
						good = 0
					}
				})
				if good >= cleanRun {
					return nil
				}
			}
		}
	}
	return nil
}
