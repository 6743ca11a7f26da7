package health

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// RecordNodes tells the catalog which nodes have restarted, returned, stayed silent or been lost.
func (m *Monitor) RecordNodes() error {
	if err := m.noteSilences(); err != nil {
		return err
	}
	m.mu.Lock()
	booted, lost := m.live.Changes(time.Now())
	doubted, boots := m.live.Doubts(time.Now()), m.live.bootsCommand(booted)
	m.mu.Unlock()
	if len(booted)+len(lost)+len(doubted) == 0 {
		return nil
	}
	if len(doubted) > 0 {
		if _, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, storage.NodesDoubted{IDs: slices.Collect(maps.Keys(doubted))}); err != nil {
			return err
		}
		for id, heard := range doubted {
			m.withVitals(id, func(v *vitals) { v.doubted = heard })
		}
	}
	if len(booted) > 0 {
		if _, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, boots); err != nil {
			return err
		}
	}
	if len(lost) > 0 {
		if _, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, storage.NodesLost{IDs: lost}); err != nil {
			return err
		}
		for _, id := range lost {
			slog.Warn("node is lost", "name", m.Picture().Node(id).Name)
		}
	}
	return m.Refresh()
}

// bootsCommand makes the command that records new boot ids, each with the disk that its probe found.
func (l *Liveness) bootsCommand(booted map[catalog.NodeID]uint64) storage.NodesBooted {
	c := storage.NodesBooted{BootIDs: booted}
	for id := range booted {
		n := l.nodes[id]
		if n.BootID == 0 && n.answer.Disk == 0 && n.answer.Used > 0 {
			// The catalog assumes that a node is empty at its first start, and verifies it without an inventory. But this
			// one has pieces, in a folder without a stamp. So a made-up boot id is recorded first. The real one then counts as
			// a restart, which calls for an inventory.
			booted[id] = n.answer.Boot%2 + 1
		} else if disk := n.answer.Disk; disk != 0 {
			if c.Disks == nil {
				c.Disks = map[catalog.NodeID]uint64{}
			}
			c.Disks[id] = disk
		}
	}
	return c
}

// noteSilences records how long hosts have been silent, for the next leader.
func (m *Monitor) noteSilences() error {
	var noted map[catalog.NodeID]storage.Silence
	err := m.tenure.Read(func(v *catalog.View) { noted = storage.Silences(v) })
	m.mu.Lock()
	hosts, due := m.live.Silences(noted, time.Now())
	m.mu.Unlock()
	if err == nil && due {
		_, err = remote.Do(m.tenure.Context(), m.tenure.Cluster, storage.NoteSilences{Hosts: hosts})
	}
	return err
}
