package main

// This file is how commands reach the control nodes with the cluster's key, and so without a gateway.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/node"
	"granary/internal/rpc"
)

// keyHolder is embedded by commands that call the control nodes directly.
type keyHolder struct{ node.Access }

func (k keyHolder) connect() (*rpc.Client, []rpc.Peer, error) {
	secret, controls, err := k.Open()
	return rpc.NewClient(secret, "operator"), controls, err
}

// leaderWith returns a client that calls the leader with the cluster's key.
func leaderWith(key node.Key, controls node.Peers) *remote.Client {
	return remote.New(rpc.NewClient(key.Root(), "operator"), controls)
}

// floorPatience is how long a command waits for the cluster to reach catalog.Floor. A new cluster does so
// a moment after its last control node has started.
const floorPatience = 10 * time.Second

// leaderIfAny is leaderWith for a command that can also do without a leader. It returns nil if none answers
// within the given time, and fails if the cluster is below the floor.
func leaderIfAny(ctx context.Context, key node.Key, controls node.Peers, wait time.Duration) (*remote.Client, error) {
	leader := leaderWith(key, controls)
	asking, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if _, err := leader.Versions(asking); err != nil {
		return nil, ctx.Err()
	}
	ctx, cancel = context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return leader, leader.AwaitFloor(ctx, floorPatience)
}

// reachLeader returns a client once a leader has answered it, and the cluster is not below the floor.
func (k keyHolder) reachLeader(ctx context.Context) (*remote.Client, error) {
	key, controls, err := k.Read()
	if err != nil {
		return nil, err
	}
	defer waiting(func() string { return "Waiting for the leader" })()
	leader, err := leaderIfAny(ctx, key, controls, time.Minute)
	if leader == nil {
		return nil, errNoLeader
	}
	return leader, err
}

var errNoLeader = fmt.Errorf("%w: `granary control status` says why", remote.ErrUnavailable)

// leader finds the control node that leads.
func (k keyHolder) leader(ctx context.Context) (*rpc.Client, rpc.Peer, error) {
	client, controls, err := k.connect()
	if err != nil {
		return nil, rpc.Peer{}, err
	}
	views := askControls(ctx, client, controls)
	if i := slices.IndexFunc(views, leads); i >= 0 {
		for _, m := range views[i].Members {
			if m.Name == views[i].Self {
				return client, m.Peer, nil
			}
		}
	}
	return nil, rpc.Peer{}, errors.New("there is no leader: `granary control status` says why")
}
