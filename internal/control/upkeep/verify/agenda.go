package verify

import (
	"cmp"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
)

// agendas has the checks that each host is due: its regular listing, a spot check, and a search for more damage. It starts
// from what the last leader stored in the catalog. It is safe for concurrent use.
type agendas struct {
	mu        sync.Mutex
	hosts     map[catalog.NodeID]*agenda
	inherited bool
}

// agenda is one host's, with the parts that the next leader can do without.
type agenda struct {
	storage.Agenda
	stored storage.Agenda // as the catalog has it

	listing      bool      // a regular listing is under way
	listingEnded time.Time // when the last one finished or failed
	// nextSpot is the latest shard that the host has been given since Spot.
	nextSpot    storage.Location
	nextWritten int64
	searching   bool // a search is under way
	searchAgain bool // SearchFrom is for another search after that one
}

// of returns a host's agenda. The caller has locked as.mu.
func (as *agendas) of(id catalog.NodeID) *agenda {
	if as.hosts[id] == nil {
		as.hosts[id] = &agenda{}
	}
	return as.hosts[id]
}

// edit runs f on a host's agenda under the lock.
func (as *agendas) edit(id catalog.NodeID, f func(*agenda)) {
	as.mu.Lock()
	defer as.mu.Unlock()
	f(as.of(id))
}

// each runs f on every agenda under the lock.
func (as *agendas) each(f func(catalog.NodeID, *agenda)) {
	as.mu.Lock()
	defer as.mu.Unlock()
	for id, a := range as.hosts {
		f(id, a)
	}
}

// inherit adds what the last leader stored, unless it has done so already.
func (as *agendas) inherit(t *tenure.Tenure) error {
	return t.Read(func(v *catalog.View) {
		as.mu.Lock()
		defer as.mu.Unlock()
		if as.inherited {
			return
		}
		for id, stored := range storage.Agendas(v) {
			a := as.of(id)
			a.stored, a.Listed, a.SearchFrom = stored, cmp.Or(a.Listed, stored.Listed), cmp.Or(a.SearchFrom, stored.SearchFrom)
			if stored.Written != 0 {
				a.Spot, a.Written, a.nextSpot, a.nextWritten = stored.Spot, stored.Written, a.Spot, a.Written
			}
		}
		as.inherited = true
	})
}

// StoreAgendas tells the catalog of the changes to the checks that hosts and unread shards are due. Only one goroutine may call it.
func (m *Marker) StoreAgendas() error {
	if err := m.storeUnread(); err != nil {
		return err
	}
	if err := m.agendas.inherit(m.tenure); err != nil {
		return err
	}
	p, changed := m.health.Picture(), map[catalog.NodeID]storage.Agenda{}
	m.agendas.each(func(id catalog.NodeID, a *agenda) {
		if p.Node(id).ID == 0 { // it has been removed
			a.Agenda = storage.Agenda{}
		}
		if a.Agenda != a.stored && len(changed) < tenure.StepItems {
			changed[id] = a.Agenda
		}
	})
	if len(changed) == 0 {
		return nil
	}
	if _, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, storage.NoteAgendas{Hosts: changed}); err != nil {
		return err
	}
	for id, stored := range changed {
		m.agendas.edit(id, func(a *agenda) { a.stored = stored })
	}
	return nil
}

// isDue reports whether the wait is over that began at a stored time. It is if the clock has gone back since.
func isDue(began int64, wait time.Duration, now time.Time) bool {
	since := now.Sub(time.UnixMilli(began))
	return since >= wait || since < -clock.Tolerance
}
