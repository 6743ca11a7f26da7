package main

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/node"
	"granary/internal/rpc"
)

// connectAsNode returns a client that calls the control nodes as a stager or gateway would, and the cluster's secret.
func (t *target) connectAsNode() (*remote.Client, rpc.Secret, error) {
	if t.cluster == nil {
		return nil, rpc.Secret{}, errors.New("this needs the cluster's folder")
	}
	secret, controls, err := node.Access{Key: filepath.Join(t.cluster.Dir, "cluster.key")}.Open()
	if err != nil {
		return nil, secret, err
	}
	return remote.New(rpc.NewClient(secret, "bench"), controls), secret, nil
}

// watchPlacement samples as "staged_s" how long each bundle stays staged, by
// asking the catalog 25 times a second until ctx ends. It needs a new cluster.
func (t *target) watchPlacement(ctx context.Context, s *samples) {
	control, _, err := t.connectAsNode()
	if err != nil || !t.local {
		return
	}
	const window = 400 // how many of the catalog's latest ids are asked about, of which some are generations
	since, placed := map[uint64]time.Time{}, map[uint64]bool{}
	first, _ := remote.Read(ctx, control, catalog.GetMeta{}) // these reads fail only when ctx ends
	for ; ctx.Err() == nil; clock.Sleep(ctx, 40*time.Millisecond) {
		var q storage.GetGenerations
		now, _ := remote.Read(ctx, control, catalog.GetMeta{})
		for gen := max(now.LastID, first.LastID+window) - window + 1; gen <= now.LastID; gen++ {
			if _, staged := since[gen]; !staged && !placed[gen] {
				q.Gens = append(q.Gens, gen)
			}
		}
		for gen := range since {
			q.Gens = append(q.Gens, gen)
		}
		all, _ := remote.Read(ctx, control, q)
		for _, g := range all {
			gen := g.Ref.Gen
			if gen == 0 {
				continue
			}
			if since[gen].IsZero() {
				since[gen] = time.Now()
			}
			placed[gen] = g.Placed
			if g.Placed {
				s.add("staged_s", time.Since(since[gen]).Seconds())
				delete(since, gen)
			}
		}
	}
}
