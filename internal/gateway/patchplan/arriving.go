package patchplan

// This file has a bundle that a client sends whole stored as a patch, before it is ever staged.

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/likeness"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
	"granary/internal/recode"
	"granary/internal/rpc"
)

var arrived = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_bundles_compared_total",
	Help: "Uploaded bundles that had a previous version: patched, unlike it, declined, failed, or not compared for lack of time or memory."}, []string{"result"})

const (
	// glanceWithin is how long a bundle's staging is put off for an index that is not ready.
	glanceWithin = 50 * time.Millisecond
	// restFor is how long an upload goes without patches after one was not stored in time, as when the bases are out of reach.
	restFor = 4 * forwardWithin
)

// arriving is the upload.Patcher of one bundle.
type arriving struct {
	*Planner
	to   upload.Target
	hash xet.Hash

	known chan struct{} // closed once index is set
	index *index        // nil unless it is ready

	approved leaderapi.Approval
	patchLen int
}

// PatcherFor returns what stores a bundle of so many bytes as a patch, or nil. It works until ctx ends.
func (p *Planner) PatcherFor(ctx context.Context, to upload.Target, hash xet.Hash, size int64) upload.Patcher {
	if p.isOff() || size < leastSize/2 { // the bundle may be compressed
		return nil
	}
	a := &arriving{Planner: p, to: to, hash: hash, known: make(chan struct{})}
	go func() {
		defer close(a.known)
		x := p.indexFor(ctx, to, size)
		if x == nil {
			return
		}
		select {
		case <-x.ready:
		case <-time.After(awaitIndexFor - time.Since(x.began)):
		case <-ctx.Done():
		}
		if x.isReady() && time.Since(x.began) > time.Duration(x.restsUntil.Load()) {
			a.index = x
		} else {
			arrived.WithLabelValues("no_time").Inc()
		}
	}()
	return a
}

// match returns the zero Match unless a patch of the frames would save a sixth of them. That admits fp32 weights between two
// moments of an optimizer.
func (a *arriving) match(ctx context.Context, table bundle.Table, frames []byte) (none likeness.Match) {
	select {
	case <-a.known:
	case <-ctx.Done():
		return none
	}
	if a.index != nil {
		if m := a.index.leads.Match(table, frames); m.PatchLen <= table.DecodedOffset(table.Chunks())/6*5 {
			return m
		}
	}
	return none
}

// Promising implements upload.Patcher.
func (a *arriving) Promising(ctx context.Context, table bundle.Table, frames []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, glanceWithin)
	defer cancel()
	return a.match(ctx, table, frames).Plan != nil
}

// Plan implements upload.Patcher.
func (a *arriving) Plan(ctx context.Context, table bundle.Table, frames []byte) bool {
	m := a.match(ctx, table, frames)
	if ctx.Err() != nil || a.index == nil {
		return false
	} else if m.Plan == nil {
		arrived.WithLabelValues("unlike").Inc()
		return false
	}
	// Without an approval the bundle is staged, which waits for a leader in its own way.
	a.approved, _ = remote.Call(ctx, a.Cluster, leaderapi.ApproveMethod,
		leaderapi.Proposal{User: a.to.User, Repo: a.to.Repo, BundlePlan: a.index.origins.describe(a.hash, pack.PlanOf(a.hash, m.Plan))})
	a.patchLen = m.PatchLen
	if a.approved.MainBase == 0 {
		arrived.WithLabelValues("declined").Inc()
	}
	return a.approved.MainBase != 0
}

// Store implements upload.Patcher.
func (a *arriving) Store(ctx context.Context, table bundle.Table, frames []byte) bundle.Ref {
	limited, cancel := context.WithTimeout(ctx, forwardWithin)
	defer cancel()
	whole := recode.Whole{Flow: a.to.Flow(), BundlePlan: a.approved.BundlePlan, Table: table, PatchLen: a.patchLen}
	ref, err := a.onKeeper(limited, a.approved.MainBase, func(ctx context.Context, stager rpc.Peer) (bundle.Ref, error) {
		return recode.WholeMethod.Call(ctx, a.Cluster.RPC, stager, whole, frames)
	})
	switch {
	case err == nil && ref.Gen != 0:
		arrived.WithLabelValues("patched").Inc()
		return ref
	case err == nil:
		arrived.WithLabelValues("declined").Inc()
	case ctx.Err() == nil:
		arrived.WithLabelValues("failed").Inc()
		slog.Warn("a bundle that resembles the previous version is staged plain", "bundle", a.hash.String(), "error", err)
		if limited.Err() != nil {
			a.index.restsUntil.Store(int64(time.Since(a.index.began) + restFor))
		}
	}
	return bundle.Ref{}
}
