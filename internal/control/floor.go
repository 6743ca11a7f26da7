package control

// This file is the gate that lets all other code assume that the cluster's version is at least
// catalog.Floor. A cluster is below the floor for a moment after it is founded, and whenever
// it starts from the data of a release that is too old. Until the version has risen, the leader:
//
//   - runs none of its background work, and refuses the routes of that work (leadFromFloor, routesFromFloor);
//   - takes no command but the one that raises the version, and answers only the queries that
//     `granary status` needs (checkFloor).
//
// So below the floor nothing is deleted, and no number is given out for a piece. Stagers and gateways
// do their part in package node: they do not join until the floor is reached, whichever release leads.

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/rpc"
)

// belowFloor lists the operations that the leader serves below the floor. The queries let a node
// learn the version, and let a gateway check the token of an operator who asks for the status.
var belowFloor = []string{"RaiseVersion", "ListChanges", "Identify"}

// errBelowFloor has the status on which nodes of every release try a call again. A user's request
// therefore waits just as it does when there is no leader, and is never refused for good.
var errBelowFloor = rpc.Errorf(http.StatusServiceUnavailable, "the cluster has not reached version %d: `granary status` says why", catalog.Floor)

// checkFloor refuses an operation that has to wait for the floor.
func checkFloor(v *catalog.View, op string) error {
	if !v.Has(catalog.Floor) && !slices.Contains(belowFloor, op) {
		return errBelowFloor
	}
	return nil
}

// atFloor reports whether this node's catalog has reached the floor.
func (n *Node) atFloor() bool {
	version, err := n.version()
	return err == nil && version >= catalog.Floor
}

// leadFromFloor runs work whenever this node leads a cluster that has reached the floor, until ctx ends.
func (n *Node) leadFromFloor(ctx context.Context, work func(context.Context)) {
	n.Raft.Lead(ctx, func(ctx context.Context) {
		for !n.atFloor() {
			if clock.Sleep(ctx, 10*time.Millisecond) != nil {
				return
			}
		}
		work(ctx)
	})
}

// routesFromFloor guards the routes of the background work, of which the cluster's status is one.
// Below the floor it answers with the nodes that are behind and the remedy, which `granary status` prints.
func (n *Node) routesFromFloor(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if version, err := n.version(); err != nil {
			rpc.WriteError(w, elsewhere(err))
		} else if version >= catalog.Floor {
			next.ServeHTTP(w, r)
		} else if advice := n.whyBelowFloor(r.Context()); advice != "" {
			http.Error(w, advice, http.StatusConflict)
		} else {
			rpc.WriteError(w, errBelowFloor)
		}
	})
}

// whyBelowFloor names the nodes that keep the cluster below the floor, with the remedy. It returns ""
// if there are none, and until this node has led for long enough to have heard from all that run.
func (n *Node) whyBelowFloor(ctx context.Context) string {
	upgrade, err := n.upgrade(ctx, struct{}{})
	if err != nil || upgrade.Version >= catalog.Floor || n.silence(lastCall{}) < heardWithin {
		return ""
	}
	return upgrade.Advice()
}

// warnBelowFloor runs while this node leads. It logs why the cluster is below the floor
// whenever the reason changes, and once a minute otherwise.
func (n *Node) warnBelowFloor(ctx context.Context) {
	var said string
	var saidAt time.Time
	for ; ctx.Err() == nil && !n.atFloor(); clock.Sleep(ctx, time.Second) {
		if advice := n.whyBelowFloor(ctx); advice != "" && (advice != said || time.Since(saidAt) > time.Minute) {
			slog.Error("the upgrade is stuck", "why", advice)
			said, saidAt = advice, time.Now()
		}
	}
}
