package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"granary/bench/checkpoint"
)

// backup is what the run knows of its backup.
type backup struct {
	began, ended int64
	gens         []uint64 // generations that it is certain to need
	compacted    []uint64 // those of one of its files, which compaction has replaced since
}

// backUpAndGoOn takes a backup under load, and then lets compaction and storms move and replace the pieces that it names.
func (r *run) backUpAndGoOn(ctx context.Context) error {
	cp := checkpoint.New(r.nemesis.rng.Uint64(), 1<<20, 3)
	push := func() {
		r.await(ctx, "a push works", func(ctx context.Context) error { return r.probe(ctx, 0, cp).failure() })
	}
	u := r.nemesis.user
	first := modelOf(u.newMarker())
	r.pushUntilSaved(ctx, u.repo("alice", "weights"), first)
	halved, whole := u.repo("alice", "halved"), u.noise(4*weightsSize)
	wholeCommit := r.pushUntilSaved(ctx, halved, model{marker: u.newMarker(), weights: whole})
	push()
	r.awaitSpaceBack(ctx, 0, 0) // so that the backup also has bundles that are compacted, or about to be
	if err := r.backUp(ctx); err != nil {
		return err
	}
	r.compactAway(ctx, wholeCommit, whole[:2*weightsSize])
	for i := 0; i < r.plan.Storms && !r.broken(); i++ {
		if err := r.storm(ctx, i); err != nil {
			return err
		}
		r.awaitShardsOfBackup(ctx)
	}

	// With most hosts cut off for long, the hub gives up the file's bundle and stores it afresh.
	// Another user is not told that the hub has these weights, and so sends their bundle again.
	hosts := r.cluster.Names("host")
	r.logf("cut off all hosts but 6 for long, and push a file again")
	if err := r.cluster.Partition(hosts[6:], nil, false); err != nil {
		return err
	}
	time.Sleep(longEnough)
	r.pushUntilSaved(ctx, u.repo("bob", "weights"), model{marker: u.newMarker(), weights: first.weights})
	push()
	err := r.cluster.Heal()
	r.recover(ctx)
	return err
}

func (r *run) pushUntilSaved(ctx context.Context, repo string, m model) (commit Event) {
	u := r.nemesis.user
	r.await(ctx, "a push works", func(ctx context.Context) error {
		u.History.create(ctx, u.client(0, repo), repo)
		commit = u.pushGivenModel(ctx, u.client(0, repo), mainOf(repo), m)
		return commit.failure()
	})
	return commit
}

// backUp takes the backup. It needs at least the generations that saved files used both before and after it.
func (r *run) backUp(ctx context.Context) error {
	r.awaitShards(ctx)
	before := r.savedGenerations(ctx)
	r.backup.began = now()
	if _, err := r.cluster.Granary("control", "backup", r.keyFlag()); err != nil {
		return err
	}
	r.backup.ended = now()
	r.backup.gens = slices.DeleteFunc(r.savedGenerations(ctx), func(gen uint64) bool { return !slices.Contains(before, gen) })
	r.logf("backed up after %d compactions", r.compacted.Load())
	return nil
}

// savedGenerations asks the catalog afresh what the saved files are made of.
func (r *run) savedGenerations(ctx context.Context) []uint64 {
	w := r.watcher
	w.forget()
	for range 2 { // the second pass takes the files that were saved during the first
		files := w.saved()
		r.await(ctx, "the catalog knows every saved file", func(ctx context.Context) error { return w.resolveAll(ctx, files) })
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(w.gens))...))))
}

// generationsOf asks the catalog what a commit's weights are made of.
func (r *run) generationsOf(ctx context.Context, commit Event) (gens []uint64) {
	w, f := r.watcher, savedFile{commit.Repo, commit.Commit, commit.Files[weightsPath]}
	r.await(ctx, "the catalog knows a saved file", func(ctx context.Context) error {
		w.mu.Lock()
		defer w.mu.Unlock()
		err := w.resolve(ctx, f)
		gens = w.gens[f]
		return err
	})
	return gens
}

// compactAway replaces a commit's weights with a part of them, and waits until compaction has dropped the rest.
// From then on only the backup needs the old generation.
func (r *run) compactAway(ctx context.Context, commit Event, part []byte) {
	u, repo := r.nemesis.user, commit.Repo
	r.backup.compacted = r.generationsOf(ctx, commit)
	left := r.pushUntilSaved(ctx, repo, model{marker: u.newMarker(), weights: part})
	r.await(ctx, "a squash works", func(ctx context.Context) error { return u.History.squash(ctx, u.client(0, repo), repo).failure() })
	r.await(ctx, "a bundle that the backup needs is compacted", func(ctx context.Context) error {
		if gens := r.generationsOf(ctx, left); slices.ContainsFunc(gens, func(gen uint64) bool { return slices.Contains(r.backup.compacted, gen) }) {
			return fmt.Errorf("its file is still made of %x", gens)
		}
		return nil
	})
}

// awaitShardsOfBackup waits for the repair of the generations that the backup needs, since the next storm may take 20
// more hosts. One that is gone altogether is for the restore to find.
func (r *run) awaitShardsOfBackup(ctx context.Context) {
	d := r.nemesis.disks
	r.await(ctx, "the backup's files have 30 shards", func(context.Context) error {
		found := d.list(false, census{})
		for _, gen := range r.backup.gens {
			if _, shards := found.count(gen); shards > 0 && shards < wantShards {
				return fmt.Errorf("generation %x has %d intact shards", gen, shards)
			}
		}
		return nil
	})
}

// checkCompactedStayed requires that the restored catalog needs the generations that compaction replaced, and that they are there.
func (r *run) checkCompactedStayed(ctx context.Context) {
	needed, found := r.savedGenerations(ctx), r.nemesis.disks.list(false, census{})
	for _, gen := range r.backup.compacted {
		if !slices.Contains(needed, gen) {
			r.found(violated(Recovers, "the restored catalog does not have generation %x, which a file had at the backup", gen))
		} else if _, shards := found.count(gen); shards == 0 {
			r.found(violated(KeepsUsed, "generation %x was compacted after the backup, which needs it, and has no shard left", gen))
		}
	}
}

func (r *run) keyFlag() string { return "--key=" + filepath.Join(r.cluster.Dir, "cluster.key") }

// restore loses every control node, and follows docs/backup.md. From then on the hub
// is judged as if nothing had happened since the backup.
func (r *run) restore(ctx context.Context) error {
	c := r.cluster
	controls, host := c.Names("control"), c.Nodes("host")[0]
	others := append(c.Names("stager"), c.Names("gateway")...)
	// Staging would otherwise drain while the clients end.
	if err := c.Partition(c.Names("stager"), c.Names("host"), false); err != nil {
		return err
	}
	u := r.nemesis.user
	r.pushUntilSaved(ctx, u.repo("alice", "staged"), modelOf(u.newMarker()))
	before, err := c.Status()
	if err != nil {
		return err
	}
	r.logf("wipe every control node with %d bundles staged, and restore", before.Bundles.Staged)
	if err := c.Wipe(controls...); err != nil {
		return err
	}
	if _, err := c.Granary("control", "restore", r.keyFlag(), "--dir", c.NodeDir(controls[r.nemesis.rng.IntN(len(controls))]),
		fmt.Sprintf("--hosts=%s=%s", host.Name, host.PeerURL)); err != nil {
		r.found(violated(Recovers, "the restore failed: %v", err))
		return nil
	}
	if err := errors.Join(c.Heal(), c.Revive(controls...), c.Kill(others...), c.Revive(others...)); err != nil {
		return err
	}
	r.workload.History.rewind(r.backup)
	r.await(ctx, "every node is ready", r.ready)
	if err := c.Reinstate(); err != nil {
		r.found(violated(Recovers, "the users could not be let in again: %v", err))
		return nil
	}
	r.checkCompactedStayed(ctx)
	r.found(r.watcher.checkDurable(ctx)...)
	return nil
}

// giveUp is the last step of docs/backup.md. It frees what was written after the backup, also in staging.
func (r *run) giveUp(ctx context.Context) error {
	r.await(ctx, "the lost commits are given up", func(context.Context) error {
		_, err := r.cluster.Granary("control", "give-up", r.keyFlag())
		return err
	})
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
