package control

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/rpc"
)

// lastCall is what a node said about itself when it last called this one.
type lastCall struct {
	supports catalog.Version
	at       time.Time
}

// A leader hears from every running control node, stager and gateway well within this time.
const heardWithin = 3 * time.Second

// checkCallers notes which version each caller supports, and refuses one that is
// behind the cluster. Such a node would misread the catalog, or fork it. It may
// still ask who leads, since only the leader's refusal makes it stop and say why.
func (n *Node) checkCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		supports := rpc.CallerSupports(r)
		n.callers.Store(rpc.Caller(r), lastCall{catalog.Version(supports), time.Now()})
		if version := n.Raft.Version(); supports < version && r.URL.Path != string(remote.ClaimMethod) {
			http.Error(w, fmt.Sprintf("the cluster is at version %d, and this release supports only %d: install a newer one", version, supports), http.StatusUpgradeRequired)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (n *Node) upgrade(context.Context, struct{}) (out remote.Upgrade, err error) {
	status := n.Raft.Status()
	if status.Leader != status.Self {
		return out, remote.ErrNotLeader
	}
	check := func(name string) {
		value, _ := n.callers.Load(name)
		if call, _ := value.(lastCall); name != status.Self && (call.supports < catalog.Latest || time.Since(call.at) > heardWithin) {
			out.Behind = append(out.Behind, name)
		}
	}
	err = n.view(func(v *catalog.View) error {
		out.Version = v.Version()
		if out.Version == catalog.Latest {
			return nil
		}
		for _, m := range status.Members {
			check(m.Name)
		}
		nodes, err := storage.ListNodes{}.Run(v)
		for _, node := range nodes {
			if node.Role != storage.Host {
				check(node.Name)
			}
		}
		return err
	})
	return out, elsewhere(err)
}

// raiseVersion takes the cluster to this release's version as soon as no node is behind.
func (n *Node) raiseVersion(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, 100*time.Millisecond) {
		upgrade, err := n.upgrade(ctx, struct{}{})
		if upgrade.Version == catalog.Latest {
			return
		}
		if err == nil && len(upgrade.Behind) == 0 {
			if _, err := remote.Do(ctx, n.client, catalog.RaiseVersion{To: catalog.Latest}); err == nil {
				slog.Info("every node is upgraded", "version", catalog.Latest)
			}
		}
	}
}
