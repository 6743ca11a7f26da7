package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/policies"
	"granary/internal/client/stockmimic"
	"granary/internal/gateway/admin"
)

// retainer pushes to a repository whose rule keeps the last two pushes. Each version has a part of the one before, so what
// expires leaves bundles to compact. It also tries to tag each commit that the rule has let go, in a race with the next cleanup pass.
type retainer struct {
	releaser
	weights []byte
	held    []Event // the commits that main has had, and that the rule must still keep
}

func (w *Workload) retainedRepo() string { return w.repo(organisation, "retained") }

func (w *Workload) setRule(ctx context.Context) error {
	return keepLast(ctx, w.client(0, w.retainedRepo()), w.retainedRepo(), 2)
}

func keepLast(ctx context.Context, c *stockmimic.Client, repo string, last int) error {
	rule := admin.Retain{Type: repos.Model, Repo: repo, Rule: &policies.Rule{Last: last}}
	return c.Do(ctx, c.API(stockmimic.StepRepo, http.MethodPost, admin.Prefix+string(admin.RetainRoute), rule), nil)
}

// run also runs the training jobs of trainers.go.
func (r *retainer) run(ctx context.Context) {
	var jobs sync.WaitGroup
	defer jobs.Wait()
	jobs.Go(func() { r.newUser(retainerStream + 1).train(ctx) })
	for ; ctx.Err() == nil; r.think(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), atHome)
		r.retain(ctx)
		r.readTag(ctx)
		r.deleteUnwanted(ctx)
		cancel()
	}
}

// retain insists on each push's parent, so one that lands late cannot displace a commit that is still held.
func (r *retainer) retain(ctx context.Context) {
	h, c, main := r.History, r.anyGateway(r.repo), mainOf(r.repo)
	head := h.head(ctx, c, main, 0)
	if head.Outcome != OK {
		return
	}
	var expiring []Event
	for _, e := range r.held {
		if e.Commit != head.Commit {
			h.record(c, Event{Kind: Expire, Repo: r.repo, Loses: e.Commit}, func(*Event) error { return nil })
			expiring = append(expiring, e)
		}
	}
	r.held = slices.DeleteFunc(r.held, func(e Event) bool { return e.Commit != head.Commit })
	weights := slices.Concat(r.weights[len(r.weights)/2:], r.noise(4*weightsSize))
	e := r.pushGivenModel(ctx, c, main, model{marker: r.newMarker(), weights: weights, parent: head.Commit})
	if e.Kind != Commit || e.Outcome != OK {
		return
	}
	r.weights, r.held = weights[len(weights)-4*weightsSize:], append(r.held, e)
	for _, old := range expiring {
		r.think(500 * time.Millisecond)
		r.made++
		r.tag(ctx, r.anyGateway(r.repo), ref{r.repo, fmt.Sprint("kept-", r.made)}, old)
	}
	r.think(time.Second)
	for _, e := range slices.Concat(r.held, expiring) {
		h.pull(ctx, r.anyGateway(r.repo), main, e.Commit, r.rng.IntN(2) == 0, nil)
	}
}
