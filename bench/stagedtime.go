package main

import (
	"context"
	"errors"
	"path/filepath"
	"time"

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
// asking the catalog 25 times a second until ctx ends. It needs a new cluster,
// whose generations count from 1.
func (t *target) watchPlacement(ctx context.Context, s *samples) {
	control, _, err := t.connectAsNode()
	if err != nil || !t.local {
		return
	}
	const window = 200 // how many generations are asked about on each side of the highest seen
	since, placed := map[uint64]time.Time{}, map[uint64]bool{}
	for highest := uint64(0); ctx.Err() == nil; clock.Sleep(ctx, 40*time.Millisecond) {
		var q storage.GetGenerations
		for gen := max(highest, window) - window + 1; gen <= highest+window; gen++ {
			if _, staged := since[gen]; !staged && !placed[gen] {
				q.Gens = append(q.Gens, gen)
			}
		}
		for gen := range since {
			q.Gens = append(q.Gens, gen)
		}
		all, _ := remote.Read(ctx, control, q) // it fails only when ctx ends
		for _, g := range all {
			gen := g.Ref.Gen
			if gen == 0 {
				continue
			}
			highest = max(highest, gen)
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
