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
	"granary/internal/control/consensus"
	"granary/internal/rpc"
)

// lastCall is what a node said about itself when it last called this one.
type lastCall struct {
	supports catalog.Version
	at       time.Time
}

// callerKey finds the caller's name in the context of a remote.ClaimMethod call.
type callerKey struct{}

const (
	// heardWithin is a time within which a leader hears from every running control node, stager and gateway.
	heardWithin = 3 * time.Second
	// silentMemberWait is how long a silent stager or gateway keeps the version below the floor.
	silentMemberWait = 15 * time.Second
)

// checkCallers notes which version each caller supports, and refuses a caller that does not
// support the cluster's. Such a node would misread the catalog, or apply the log differently.
// It may still ask who leads, because only the leader's refusal makes it stop and say why.
func (n *Node) checkCallers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		supports := rpc.CallerSupports(r)
		n.callers.Store(rpc.Caller(r), lastCall{catalog.Version(supports), time.Now()})
		asksWhoLeads := r.URL.Path == string(remote.ClaimMethod)
		if version := n.Raft.Version(); supports < version && !asksWhoLeads {
			http.Error(w, fmt.Sprintf("the cluster is at version %d, and this release supports only %d: install a newer one", version, supports), http.StatusUpgradeRequired)
			return
		}
		if asksWhoLeads {
			r = r.WithContext(context.WithValue(r.Context(), callerKey{}, rpc.Caller(r)))
		}
		next.ServeHTTP(w, r)
	})
}

// upgrade tells the caller the cluster's version, and which nodes keep it from rising.
func (n *Node) upgrade(context.Context, struct{}) (remote.Upgrade, error) {
	version, err := n.version()
	if err != nil {
		return remote.Upgrade{}, elsewhere(err)
	}
	next := catalog.Latest
	if version < catalog.Floor {
		next = catalog.Floor
	}
	behind, err := n.behind(next)
	return remote.Upgrade{Version: version, Behind: behind}, elsewhere(err)
}

// version reads the cluster's version from this node's catalog.
func (n *Node) version() (version catalog.Version, _ error) {
	err := n.view(func(v *catalog.View) error {
		version = v.Version()
		return nil
	})
	return version, err
}

// behind names the nodes that keep the cluster from rising to a version. Only the leader can tell.
//
// A control node must have said lately that it supports the version, because the leader sends it
// the log, which an older release would apply differently. The same is asked of stagers and
// gateways, so that the operator can go back until the last of them is upgraded.
//
// The rise to the floor is the exception: it does not wait long for a silent stager or gateway.
// The hub serves nobody until then, and a dead stager cannot be drained without background work.
// Going on is safe, because if that node returns on its old release, checkCallers refuses it and
// the leader's probes find it too old to use. It stays in the catalog with all its pieces.
func (n *Node) behind(target catalog.Version) (names []string, _ error) {
	status := n.Raft.Status()
	if status.Leader != status.Self {
		return nil, consensus.ErrNotLeader
	}
	err := n.view(func(v *catalog.View) error {
		if v.Has(target) {
			return nil
		}
		for _, m := range status.Members {
			if m.Name != status.Self && !n.lastCallOf(m.Name).vouchesFor(target) {
				names = append(names, m.Name)
			}
		}
		nodes, err := storage.ListNodes{}.Run(v)
		for _, node := range nodes {
			call := n.lastCallOf(node.Name)
			excused := target == catalog.Floor && n.silence(call) > silentMemberWait
			if node.Role != storage.Host && !call.vouchesFor(target) && !excused {
				names = append(names, node.Name)
			}
		}
		return err
	})
	return names, err
}

// lastCallOf returns the zero lastCall for a node that has never called.
func (n *Node) lastCallOf(name string) lastCall {
	value, _ := n.callers.Load(name)
	call, _ := value.(lastCall)
	return call
}

// vouchesFor reports whether the call shows that its sender is running, on a release that supports the version.
func (c lastCall) vouchesFor(version catalog.Version) bool {
	return c.supports >= version && time.Since(c.at) <= heardWithin
}

// silence is how long this node has led without a further call from the sender of the given one.
func (n *Node) silence(call lastCall) time.Duration {
	elected := n.elected.Load()
	if elected == nil {
		return 0
	}
	return min(time.Since(call.at), time.Since(*elected))
}

// raiseVersion runs while this node leads. It takes the cluster to this release's version as soon as no
// node is behind, and to the floor on the way if that is possible sooner.
func (n *Node) raiseVersion(ctx context.Context) {
	n.elected.Store(new(time.Now()))
	defer n.elected.Store(nil)
	for ; ctx.Err() == nil; clock.Sleep(ctx, 100*time.Millisecond) {
		version, err := n.version()
		if version == catalog.Latest {
			return
		}
		if err == nil && !n.tryToRaise(ctx, catalog.Latest) && version < catalog.Floor {
			n.tryToRaise(ctx, catalog.Floor)
		}
	}
}

// tryToRaise raises the cluster to the version unless a node is behind, and reports whether it did.
func (n *Node) tryToRaise(ctx context.Context, target catalog.Version) bool {
	if behind, err := n.behind(target); err != nil || len(behind) > 0 {
		return false
	}
	if _, err := remote.Do(ctx, n.client, catalog.RaiseVersion{To: target}); err != nil {
		return false
	}
	slog.Info("the cluster's version has risen", "version", target)
	return true
}
