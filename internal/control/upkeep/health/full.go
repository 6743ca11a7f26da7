package health

import (
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// FullChanges returns the hosts that have become full since the catalog was last told, and those that have room again.
// A host must free a part of its disk for the second, or each shard that comes or goes would change the cap on failure
// domains, and shards would be moved to and fro.
func (l *Liveness) FullChanges() map[catalog.NodeID]bool {
	changes := map[catalog.NodeID]bool{}
	for id, n := range l.nodes {
		if n.Role != storage.Host || n.answer.Boot == 0 {
			continue
		}
		full := shardio.IsFull(n.answer) || n.Full && piece.Room(n.answer, false) < n.answer.Capacity/64
		if full != n.Full {
			changes[id] = full
		}
	}
	return changes
}

// RecordFullHosts tells the catalog of the FullChanges.
func (m *Monitor) RecordFullHosts() error {
	m.mu.Lock()
	changes := m.live.FullChanges()
	m.mu.Unlock()
	if len(changes) == 0 {
		return nil
	}
	_, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, storage.NoteFullHosts{Full: changes})
	return err
}
