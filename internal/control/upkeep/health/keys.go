package health

import (
	"log/slog"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// noteKey notes which key a node has just answered to.
func (m *Monitor) noteKey(n storage.Node) {
	if serial := m.tenure.Stores.RPC.KeyOf(n.Peer()); serial > n.Key {
		m.withVitals(n.ID, func(v *vitals) { v.answersTo = serial })
	}
}

// RecordKeys has the catalog refuse the earlier keys of each host that has answered to a later one.
func (m *Monitor) RecordKeys() error {
	var raises []storage.RaiseHostKeys
	m.mu.Lock()
	for _, n := range m.live.nodes {
		if n.Role == storage.Host && n.answersTo > n.Key {
			raises = append(raises, storage.RaiseHostKeys{Name: n.Name, To: storage.HostKeys{Least: n.answersTo}})
		}
	}
	m.mu.Unlock()
	for _, raise := range raises {
		if _, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, raise); err != nil {
			return err
		}
		slog.Info("a host has a new key, and its earlier ones are refused", "name", raise.Name)
	}
	return nil
}

// Keys sums up what the nodes last said about their keys.
func (m *Monitor) Keys() (k leaderapi.Keys) {
	for _, node := range m.Picture().Nodes {
		m.withVitals(node.ID, func(n *vitals) {
			if n.hasClusterKey {
				k.Shared = append(k.Shared, n.Name)
			}
		})
	}
	return k
}
