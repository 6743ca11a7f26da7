// Package health decides which nodes are up, down, sick or lost, and publishes that as a fleet.Picture.
//
// Liveness makes the decisions, with no I/O. A Monitor feeds it probes and heartbeats, and records the outcome in the
// catalog. An Examiner tests the hosts that have lost shards, until they can be trusted again. A new leader starts from
// the catalog and its own probes. All that it inherits is how long hosts have been silent, and their trials.
package health

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
)

// Monitor probes the nodes, tells the catalog what has become of them, and publishes pictures of the fleet.
// It is safe for concurrent use.
type Monitor struct {
	tenure *tenure.Tenure
	terms  trialTerms

	picture    atomic.Pointer[fleet.Picture]
	down       atomic.Pointer[[]catalog.NodeID]
	refreshing sync.Mutex // locked while a picture is made, so that pictures are published in order
	// records are the nodes' rows while Meta.NodesDigest is recordsDigest. refreshing guards both.
	records       []storage.Node
	recordsDigest uint64

	mu   sync.Mutex
	live *Liveness
}

// NewMonitor returns a Monitor that has no picture until the first Refresh.
func NewMonitor(t *tenure.Tenure, delays Delays) *Monitor {
	return &Monitor{tenure: t, terms: trialTerms{delays.Host}, live: NewLiveness(delays)}
}

// Picture returns the latest picture. It takes no lock, so it may be called from anywhere.
func (m *Monitor) Picture() *fleet.Picture { return m.picture.Load() }

// Refresh publishes a new picture, from the local catalog and the probes so far.
func (m *Monitor) Refresh() error {
	m.refreshing.Lock()
	defer m.refreshing.Unlock()
	var meta catalog.Meta
	var noted map[catalog.NodeID]storage.Silence
	old := m.Picture()
	if err := m.tenure.View(func(v *catalog.View) (err error) {
		meta = *v.Meta()
		if old == nil {
			noted = storage.Silences(v)
		}
		if meta.NodesDigest == 0 || meta.NodesDigest != m.recordsDigest {
			m.records, err = storage.ListNodes{}.Run(v)
			m.recordsDigest = meta.NodesDigest
		}
		return err
	}); err != nil {
		return err
	}
	m.mu.Lock()
	now := time.Now()
	if old == nil {
		m.live.Inherit(m.records, noted, now)
	}
	p := m.live.Look(m.records, meta, now)
	m.down.Store(new(m.live.down()))
	m.mu.Unlock()
	if old != nil {
		p.Version = old.Version
		if !slices.Equal(p.Nodes, old.Nodes) || p.DomainCap != old.DomainCap {
			p.Version++
		}
		if p.CutOff && !old.CutOff {
			slog.Warn("most hosts are silent: none will be declared lost until that ends")
		}
	}
	m.picture.Store(p)
	return nil
}

// Confirm makes sure that the local catalog and the picture have every command that anybody has seen so far.
func (m *Monitor) Confirm(ctx context.Context) error {
	if err := m.tenure.Confirm(ctx); err != nil {
		return err
	}
	return m.Refresh()
}

// withVitals runs f on a node's vitals under the lock, unless the node has been removed.
func (m *Monitor) withVitals(id catalog.NodeID, f func(*vitals)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.live.nodes[id]; n != nil {
		f(n)
	}
}
