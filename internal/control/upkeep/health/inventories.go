package health

import (
	"fmt"
	"log/slog"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

// This file decides when a node needs an inventory of its own, and takes the outcome. Package verify does the
// inventories. They bear on health because a node that answers probes, but will not list its pieces, is declared lost.

// StartInventories returns the nodes that are due an inventory of their own. The caller must give each one that, and
// then call EndInventory, or the node is never returned again.
func (m *Monitor) StartInventories() (due []storage.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now, draining := time.Now(), false
	for _, n := range m.live.nodes {
		draining = draining || n.Draining
	}
	for _, n := range m.live.nodes {
		// A node that asks for a stamp gets at most one inventory for that reason each time it starts.
		owes := !n.Verified || n.answer.WantsStamp && n.inventoriedStarts != n.Starts || n.owesInventory || !n.refusingSince.IsZero()
		owes = owes || draining && !n.listed && n.Role == storage.Host // a drain must know which shards are gone
		ready := !n.Lost && n.up() && n.BootID != 0 && n.answer.Boot == n.BootID
		if owes && ready && !n.inInventory && !now.Before(n.inventoryAt) {
			n.inInventory, n.owesInventory = true, false
			due = append(due, n.Node)
		}
	}
	return due
}

// EndInventory takes the outcome for a node that StartInventories returned. nodeErr is set if the inventory failed
// because of the node, and ownErr if it failed because of this leader.
func (m *Monitor) EndInventory(node storage.Node, nodeErr, ownErr error) {
	m.withVitals(node.ID, func(n *vitals) {
		now := time.Now()
		n.inInventory = false
		switch {
		case nodeErr == nil && ownErr == nil:
			n.inventoriedStarts = node.Starts
		case n.Starts != node.Starts: // it has restarted, and is due another at once
		case n.wrongFolder != "":
			n.inventoryAt = now.Add(min(m.live.delay(n)/4, time.Minute)) // a restart with another folder ends the wait
		default:
			n.inventoryAt = now.Add(time.Second)
			if nodeErr != nil && m.live.FailsToList(n.ID, now) {
				m.tenure.LogFailure("an inventory", fmt.Errorf("%s: %w", n.Name, nodeErr))
			}
		}
	})
}

// FailsToList notes that a node has failed its inventory. Unless the node is verified, that starts the delay after
// which it is lost. It reports whether the delay starts now.
func (l *Liveness) FailsToList(id catalog.NodeID, now time.Time) bool {
	n := l.nodes[id]
	if n == nil || n.Verified || !n.unlistedSince.IsZero() {
		return false
	}
	n.unlistedSince = now
	return true
}

// NoteListing takes whether a node has given a listing of its pieces.
func (m *Monitor) NoteListing(id catalog.NodeID, given bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.live.NoteListing(id, given, time.Now())
}

// NoteListing asks a verified node that has failed to give a listing again and again, and has it declared lost at the
// first failure that comes a whole delay later. So a listing that is merely slow does not count against it.
// FailsToList is for the other nodes.
func (l *Liveness) NoteListing(id catalog.NodeID, given bool, now time.Time) {
	n := l.nodes[id]
	if n == nil {
		return
	}
	n.listed = n.listed || given
	switch {
	case !n.Verified:
	case given:
		n.refusingSince, n.unlistedSince = time.Time{}, time.Time{}
	case n.refusingSince.IsZero():
		n.refusingSince = now
	case now.Sub(n.refusingSince) > l.delay(n) && n.unlistedSince.IsZero():
		n.unlistedSince = now.Add(-l.delay(n))
	}
}

// oweInventory has StartInventories return a node although it is verified.
func (m *Monitor) oweInventory(id catalog.NodeID) {
	m.withVitals(id, func(n *vitals) { n.owesInventory = true })
}

// NoteFolder takes the verdict on a node's folder: why it does not match the catalog, or "" if it does.
// The verdict is dropped when the node restarts.
func (m *Monitor) NoteFolder(node storage.Node, wrong string) {
	m.withVitals(node.ID, func(n *vitals) {
		if n.Starts != node.Starts || n.wrongFolder == wrong {
			return
		}
		n.wrongFolder = wrong
		if wrong != "" {
			slog.Warn("a node's folder does not match the catalog, and is left alone", "name", node.Name, "why", wrong)
		}
	})
}
