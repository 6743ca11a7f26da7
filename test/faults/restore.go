package faults

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"granary/bench/checkpoint"
)

// backup is the span of time in which the catalog was backed up.
type backup struct{ began, ended int64 }

// backUpAndGoOn takes a backup under load, and then lets storms move and replace the pieces that it names.
func (r *run) backUpAndGoOn(ctx context.Context) error {
	cp := checkpoint.New(r.nemesis.rng.Uint64(), 1<<20, 3)
	push := func() {
		r.await(ctx, "a push works", func(ctx context.Context) error { return r.probe(ctx, 0, cp).failure() })
	}
	// Another user is not told that the hub has these weights, and so sends their bundle again.
	u := r.nemesis.user
	pushWeights := func(owner string, m model) {
		repo := u.repo(owner, "weights")
		r.await(ctx, "a push works", func(ctx context.Context) error {
			u.History.create(ctx, u.client(0, repo), repo)
			return u.pushGivenModel(ctx, u.client(0, repo), mainOf(repo), m).failure()
		})
	}
	first := modelOf(u.newMarker())
	pushWeights("alice", first)
	push()
	r.awaitShards(ctx)
	r.backup.began = now()
	if _, err := r.cluster.Granary("control", "backup", r.keyFlag()); err != nil {
		return err
	}
	r.backup.ended = now()
	r.logf("backed up")
	for i := 0; i < r.plan.Storms && !r.broken(); i++ {
		if err := r.storm(ctx, i); err != nil {
			return err
		}
	}

	// With most hosts cut off for long, the hub gives up the file's bundle and stores it afresh.
	hosts := r.cluster.Names("host")
	r.logf("cut off all hosts but 6 for long, and push a file again")
	if err := r.cluster.Partition(hosts[6:], nil, false); err != nil {
		return err
	}
	time.Sleep(longEnough)
	pushWeights("bob", model{marker: u.newMarker(), weights: first.weights})
	push()
	err := r.cluster.Heal()
	r.recover(ctx)
	return err
}

func (r *run) keyFlag() string { return "--key=" + filepath.Join(r.cluster.Dir, "cluster.key") }

// restore loses every control node, and follows docs/backup.md. From then on the hub
// is judged as if nothing had happened since the backup.
func (r *run) restore(ctx context.Context) error {
	c := r.cluster
	controls, host := c.Names("control"), c.Nodes("host")[0]
	others := append(c.Names("stager"), c.Names("gateway")...)
	r.logf("wipe every control node, and restore")
	if err := c.Wipe(controls...); err != nil {
		return err
	}
	if _, err := c.Granary("control", "restore", r.keyFlag(), "--dir", c.NodeDir(controls[r.nemesis.rng.IntN(len(controls))]),
		fmt.Sprintf("--hosts=%s=%s", host.Name, host.PeerURL)); err != nil {
		r.found(violated(Recovers, "the restore failed: %v", err))
		return nil
	}
	if err := errors.Join(c.Revive(controls...), c.Kill(others...), c.Revive(others...)); err != nil {
		return err
	}
	r.workload.History.rewind(r.backup)
	r.watcher.forget()
	r.await(ctx, "every node is ready", r.ready)
	r.await(ctx, "the catalog knows every file of the backup", r.watcher.resolveAll)
	r.found(r.watcher.checkDurable(ctx)...)
	return nil
}

// rewind forgets what happened after a backup. A change that was under way during it
// may be in it or not, as if it had got no answer.
func (h *History) rewind(to backup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var kept []Event
	for _, e := range h.events {
		changes := slices.Contains([]Kind{Create, Point, Delete, Squash, Forget, Expire, Undo, Commit}, e.Kind) && (e.Outcome == OK || e.Outcome == Unknown)
		switch {
		case e.Return < to.began:
			kept = append(kept, e)
		case e.Call <= to.ended && changes:
			e.Outcome = Unknown
			kept = append(kept, e)
		}
	}
	h.events = kept
}
