package faults

import (
	"context"
	"errors"
	"fmt"

	"granary/internal/catalog"
	controls "granary/internal/catalog/remote"
	"granary/test/cluster"
)

// This file holds the checks that follow the last storm.

func (r *run) readBack(ctx context.Context) error {
	if err := r.cluster.Sim("drop-caches"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.Patience)
	defer cancel()
	commits, violations := r.workload.ReadBack(ctx)
	r.found(violations...)
	r.logf("read back %d commits", commits)
	return nil
}

// settle follows the last storm, with the load gone.
func (r *run) settle(ctx context.Context) error {
	r.awaitStatus(ctx, "staging drains and repair ends", cluster.Whole)
	r.awaitShards(ctx)
	return r.readBack(ctx)
}

// badDay destroys all that the first promise allows at once, and reads everything while those nodes are gone.
func (r *run) badDay(ctx context.Context) error {
	r.countPatchedFiles(ctx)
	var nodes []string
	for _, role := range []string{"control", "stager", "host"} {
		nodes = append(nodes, r.nemesis.shuffled(role)[:mayLose[role]]...)
	}
	r.logf("wipe %v", nodes)
	revive, err := r.nemesis.wipe(nodes)
	if err != nil {
		return err
	}
	if err := errors.Join(r.readBack(ctx), revive()); err != nil {
		return err
	}
	r.recover(ctx)
	return nil
}

func (r *run) deleteAll(ctx context.Context) error {
	h := r.workload.History
	for _, at := range h.refs() {
		if at != mainOf(at.repo) {
			continue
		}
		r.await(ctx, at.repo+" is deleted", func(ctx context.Context) error {
			if e := h.delete(ctx, r.workload.client(0, at.repo), at.repo); !e.gone() {
				return errors.New(e.String())
			}
			return nil
		})
	}
	r.await(ctx, "the disks are empty", func(ctx context.Context) error {
		if _, err := r.cluster.Granary("gc"); err != nil {
			return err
		}
		trials, err := r.runningTrials(ctx)
		if err != nil {
			return err
		}
		if left := r.nemesis.disks.leftovers(trials); len(left) > 0 {
			return fmt.Errorf("%d files are left, such as %v", len(left), left[:min(len(left), 3)])
		}
		return nil
	})
	r.awaitStatus(ctx, "the counters are zero", func(s cluster.Status) bool {
		return cluster.Whole(s) && s.LogicalBytes == 0 && s.UniqueBytes == 0 && s.Bundles.Placed == 0
	})
	r.await(ctx, "no patched bundle is left", func(ctx context.Context) error {
		m, err := controls.Read(ctx, r.watcher.catalog, catalog.GetMeta{})
		if m.Patched != 0 || m.PatchedBytes != 0 || m.PatchBytes != 0 {
			return fmt.Errorf("%d bundles of %d bytes have patches of %d", m.Patched, m.PatchedBytes, m.PatchBytes)
		}
		return err
	})
	r.logf("nothing is left")
	return nil
}
