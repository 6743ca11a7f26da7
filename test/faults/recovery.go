package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/stockmimic"
	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

// await polls until try succeeds. Running out of patience is a violation.
func (r *run) await(ctx context.Context, what string, try func(context.Context) error) {
	r.awaitPromised(ctx, Recovers, what, try)
}

// awaitPromised is await for a wait whose failure breaks the given promise.
func (r *run) awaitPromised(ctx context.Context, promise Promise, what string, try func(context.Context) error) {
	for began, told := time.Now(), time.Now(); !r.broken(); time.Sleep(250 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		err := try(ctx)
		cancel()
		switch {
		case err == nil:
			return
		case time.Since(began) > cluster.Patience:
			r.found(violated(promise, "waited %v until %s: %v", cluster.Patience, what, err))
			r.stuck.Store(true)
		case time.Since(told) > 15*time.Second:
			told = time.Now()
			r.logf("still waiting until %s: %v", what, err)
			r.check() // a broken promise may be the reason
		}
	}
}

// recover waits, under load, until the hub could take all the promised losses again.
func (r *run) recover(ctx context.Context) {
	began := time.Now()
	r.await(ctx, "every node is ready", r.ready)
	r.await(ctx, "the hub has every node back", r.nodesAreBack)
	r.awaitService(ctx)
	if r.nemesis.spoiled { // audits would find the damage, but take minutes
		r.await(ctx, "a deep check passes", func(context.Context) error {
			_, err := r.cluster.Granary("fsck", "--deep")
			return err
		})
	}
	r.awaitStatus(ctx, "nothing is degraded", func(s cluster.Status) bool { return s.Bundles.Degraded+s.Bundles.Lost == 0 })
	files := r.awaitShards(ctx)
	if r.broken() {
		return
	}
	clear(r.nemesis.harmed)
	r.nemesis.spoiled = false
	r.result.Recovery = max(r.result.Recovery, time.Since(began))
	r.logf("repaired after %.1f s, with %d saved files", time.Since(began).Seconds(), files)
	r.awaitFailedDownloads(ctx)
}

// awaitService waits until a push and both kinds of pull have worked through each gateway.
func (r *run) awaitService(ctx context.Context) {
	u := r.nemesis.user
	for i := range u.Endpoints {
		r.await(ctx, "a push and both kinds of pull work", func(ctx context.Context) error {
			e := r.probe(ctx, i, checkpoint.New(u.rng.Uint64(), 60e3, 3))
			for _, plain := range []bool{false, true} {
				if e.failure() == nil {
					e = u.History.pull(ctx, u.client(i, e.Repo), e.ref(), e.Commit, plain, nil)
				}
			}
			return e.failure()
		})
	}
}

// probe pushes through a gateway, to a repository that nobody deletes.
func (r *run) probe(ctx context.Context, gateway int, cp *checkpoint.Checkpoint) Event {
	u := r.nemesis.user
	repo := u.repo(u.User, "probe")
	return u.push(ctx, u.client(gateway, repo), repo, cp)
}

// failure is nil for a call that succeeded, unless it is the upload of a push that went no further.
func (e Event) failure() error {
	if e.Outcome != OK || e.Kind == Upload {
		return errors.New(e.String())
	}
	return nil
}

// awaitShards waits until the files that are saved now have 30 intact shards, and returns their number.
func (r *run) awaitShards(ctx context.Context) int {
	files := r.watcher.saved()
	r.await(ctx, "saved files have 30 shards", func(ctx context.Context) error { return r.watcher.checkWhole(ctx, files) })
	return len(files)
}

// nodesAreBack fails while the hub takes a node for absent, as it might although the node calls itself ready.
func (r *run) nodesAreBack(context.Context) error {
	nodes, err := r.nodeStates()
	for name, state := range nodes {
		if state == leaderapi.Down || state == leaderapi.Lost {
			err = errors.Join(err, fmt.Errorf("%s is %s", name, state))
		}
	}
	return err
}

func (r *run) nodeStates() (map[string]leaderapi.NodeState, error) {
	var status leaderapi.Status
	err := r.cluster.JSON(&status, "status", "--json")
	states := map[string]leaderapi.NodeState{}
	for _, n := range status.Nodes {
		states[n.Name] = n.State
	}
	return states, err
}

func (r *run) awaitStatus(ctx context.Context, what string, ok func(cluster.Status) bool) {
	r.await(ctx, what, func(context.Context) error {
		s, err := r.cluster.Status()
		if err == nil && !ok(s) {
			return fmt.Errorf("the status is %+v", s)
		}
		return err
	})
}

func (r *run) ready(ctx context.Context) error {
	for _, n := range r.cluster.Nodes("") {
		if !r.cluster.Alive(n.Name) {
			r.found(violated(Recovers, "%s ended by itself", n.Name))
		}
		if err := askReady(ctx, n); err != nil {
			return err
		}
	}
	return nil
}

func askReady(ctx context.Context, n cluster.Node) error {
	return (&stockmimic.Client{}).Do(ctx, stockmimic.Request{Step: stockmimic.Step(n.Name), Method: http.MethodGet, URL: n.Ops + "/readyz"}, nil)
}
