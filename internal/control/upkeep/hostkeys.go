package upkeep

import (
	"context"
	"log/slog"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/rpc"
)

// probeWithKeys probes a node, and notes which key it answered to.
func (s *spell) probeWithKeys(ctx context.Context, n catalog.Node) (rpc.Health, error) {
	peer := n.Peer()
	h, err := s.stores.Probe(ctx, peer)
	if rpc.Status(err) == http.StatusUnauthorized {
		// Without TLS a host of the first release cannot say that it has a later key.
		if s.read(func(v *catalog.View) { peer.Key = v.HostKeys(n.Name).Issued }) == nil && peer.Key > n.Key {
			h, err = s.stores.Probe(ctx, peer)
		}
	}
	if serial := s.stores.RPC.KeyOf(peer); err == nil && serial > n.Key {
		s.mu.Lock()
		defer s.mu.Unlock()
		if v := s.live.nodes[n.ID]; v != nil {
			v.answersTo = serial
		}
	}
	return h, err
}

// recordKeys shuts out the earlier keys of each host that has answered to a later one.
func (s *spell) recordKeys() error {
	var raises []catalog.RaiseHostKeys
	s.mu.Lock()
	for _, n := range s.live.nodes {
		if n.Role == catalog.Host && n.answersTo > n.Key && s.live.version >= catalog.V2 {
			raises = append(raises, catalog.RaiseHostKeys{Name: n.Name, To: catalog.HostKeys{Least: n.answersTo}})
		}
	}
	s.mu.Unlock()
	for _, raise := range raises {
		if _, err := remote.Do(s.ctx, s.Cluster, raise); err != nil {
			return err
		}
		slog.Info("a host has a new key, and its earlier ones are refused", "name", raise.Name)
	}
	return nil
}
