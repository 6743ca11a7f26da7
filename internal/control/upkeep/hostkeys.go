package upkeep

import (
	"context"
	"log/slog"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// probeWithKeys probes a node, and notes which key it answered to.
func (l *leader) probeWithKeys(ctx context.Context, n storage.Node) (rpc.Health, error) {
	peer := n.Peer()
	h, err := l.stores.Probe(ctx, peer)
	if rpc.Status(err) == http.StatusUnauthorized {
		// A host of the first release that has no TLS cannot say which key it has. So try the last one issued.
		if l.read(func(v *catalog.View) { peer.Key = storage.HostKeysOf(v, n.Name).Issued }) == nil && peer.Key > n.Key {
			h, err = l.stores.Probe(ctx, peer)
		}
	}
	if serial := l.stores.RPC.KeyOf(peer); err == nil && serial > n.Key {
		l.withVitals(n.ID, func(v *vitals) { v.answersTo = serial })
	}
	return h, err
}

// recordKeys has the catalog refuse the earlier keys of each host that has answered to a later one.
func (l *leader) recordKeys() error {
	var raises []storage.RaiseHostKeys
	l.mu.Lock()
	for _, n := range l.live.nodes {
		if n.Role == storage.Host && n.answersTo > n.Key && l.live.version >= catalog.V2 {
			raises = append(raises, storage.RaiseHostKeys{Name: n.Name, To: storage.HostKeys{Least: n.answersTo}})
		}
	}
	l.mu.Unlock()
	for _, raise := range raises {
		if _, err := remote.Do(l.ctx, l.Cluster, raise); err != nil {
			return err
		}
		slog.Info("a host has a new key, and its earlier ones are refused", "name", raise.Name)
	}
	return nil
}
