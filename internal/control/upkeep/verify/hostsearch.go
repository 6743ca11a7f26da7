package verify

import (
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/fleet"
)

const (
	cleanRun    = 64 // how many good shards in a row end the search of a host
	maxSearches = 8  // how many hosts are searched at once
)

// noteLeads asks for a search of each piece's node, starting at that piece, since rot seldom comes alone.
func (as *agendas) noteLeads(bad []storage.Location) {
	for _, at := range bad {
		as.edit(at.Node, func(a *agenda) { a.SearchFrom, a.searchAgain = at.Gen, a.searching })
	}
}

// startSearches returns the searches that may begin now. The caller must call endSearch for each.
func (as *agendas) startSearches(p *fleet.Picture) map[catalog.NodeID]uint64 {
	running, started := 0, map[catalog.NodeID]uint64{}
	as.each(func(_ catalog.NodeID, a *agenda) {
		if a.searching {
			running++
		}
	})
	as.each(func(id catalog.NodeID, a *agenda) {
		if p.Node(id).Role != storage.Host {
			a.SearchFrom = 0
		} else if a.SearchFrom != 0 && !a.searching && running+len(started) < maxSearches {
			started[id], a.searching = a.SearchFrom, true
		}
	})
	return started
}

// moveSearch says from where the search under way would have to go on if it were cut short. Zero means that it is done.
func (as *agendas) moveSearch(id catalog.NodeID, from uint64) {
	as.edit(id, func(a *agenda) {
		if !a.searchAgain {
			a.SearchFrom = from
		}
	})
}

func (as *agendas) endSearch(id catalog.NodeID) {
	as.edit(id, func(a *agenda) { a.searching, a.searchAgain = false, false })
}

// FollowUp starts the spot checks that are due, and a search for more bad shards on each host that has had one.
// It does not wait for either.
func (a *Auditor) FollowUp() error {
	if err := a.spotCheck(clock.Now()); err != nil {
		return err
	}
	for id, from := range a.marker.agendas.startSearches(a.picture()) {
		a.tenure.Go(func() {
			defer a.marker.agendas.endSearch(id)
			if !a.tenure.LogFailure("auditing a host", a.searchHost(id, from)) {
				a.marker.agendas.moveSearch(id, 0)
			}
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
						a.marker.agendas.moveSearch(id, r.Bad[0].Gen)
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
