package patchplan

// This file has a bundle that a client sends whole stored as a patch, before it is ever staged.
//
// The client waits for that only if it needs nothing of any host: the previous version's tables are in the index, and its bases are
// on stagers and lack no shard. In every other case the bundle is staged plain, and is patched in place of being placed (later.go).

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/likeness"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
	"granary/internal/upload"
)

var arrived = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_bundles_compared_total",
	Help: "Uploaded bundles that had a previous version: patched, left for later, unlike it, declined, failed, or not compared for lack of time or memory."}, []string{"result"})

const (
	// glanceWithin is how long a client waits for an index that is not ready.
	glanceWithin = 50 * time.Millisecond
	// askWithin is how long it waits for a stager to say whether it has the bases at hand.
	askWithin = time.Second
	// mostBasesAtHand is the most bundles that are gathered while a client waits. Scattered edits lean on many more.
	mostBasesAtHand = 8
)

// arriving is the upload.Patcher of one bundle.
type arriving struct {
	*Planner
	to      upload.Target
	hash    xet.Hash
	indexes [kinds]func() *index

	found    finding
	approved leaderapi.Approval
	later    *leaderapi.PatchFirst // set if the bundle is left for later
}

// finding is the result of a search. Its index is nil unless the bundle resembles that one's files.
type finding struct {
	likeness.Match
	index      *index
	compared   bool
	incomplete bool // an index was not ready
}

// PatcherFor returns what stores a bundle of so many bytes as a patch, or nil.
func (p *Planner) PatcherFor(to upload.Target, hash xet.Hash, size int64) upload.Patcher {
	if p.isOff() || size < leastSize/2 { // the bundle may be compressed
		return nil
	}
	a := &arriving{Planner: p, to: to, hash: hash}
	for k := range kinds {
		a.indexes[k] = sync.OnceValue(func() *index { return p.indexFor(indexKey{to, k}, size) })
	}
	go a.indexes[nearest]()
	return a
}

// search looks in the first n indexes for files against which a patch would save a sixth. That admits fp32 weights between two
// moments of an optimizer. It waits so long for each.
func (a *arriving) search(n kind, within time.Duration, table bundle.Table, match func(*likeness.Index) likeness.Match) (f finding) {
	for k := range n {
		x := a.indexes[k]()
		if x == nil {
			break
		} else if !x.await(within) {
			return finding{incomplete: true}
		} else if m := match(x.leads); m.PatchLen <= table.DecodedOffset(table.Chunks())/6*5 {
			return finding{Match: m, index: x}
		}
		f.compared = true
	}
	return f
}

// Promising implements upload.Patcher. After a bundle that was left for later it expects another.
func (a *arriving) Promising(_ context.Context, table bundle.Table, frames []byte) bool {
	f := a.search(nearest+1, glanceWithin, table, func(x *likeness.Index) likeness.Match { return x.Match(table, frames) })
	return f.index != nil && !f.index.wasCold.Load()
}

// Plan implements upload.Patcher.
func (a *arriving) Plan(ctx context.Context, table bundle.Table, frames []byte) bool {
	stages := recode.BeginStages()
	a.found = a.search(kinds, glanceWithin, table, func(x *likeness.Index) likeness.Match { return x.Match(table, frames) })
	stages.Done("search")
	switch {
	case a.found.incomplete:
		hedge.LateIndex.Count(1)
		a.later = &leaderapi.PatchFirst{Proposal: a.proposal(a.found), PlanFollows: true}
		return false
	case a.found.compared:
		arrived.WithLabelValues("unlike").Inc()
	}
	if a.found.index == nil {
		return false
	}
	// Without an approval the bundle is staged, which waits for a leader in its own way.
	a.approved, _ = remote.Call(ctx, a.Cluster, leaderapi.ApproveMethod, a.proposal(a.found))
	ready := recode.Never
	if a.approved.MainBase != 0 {
		ready = a.askKeeper(ctx)
	}
	stages.Done("ask")
	a.found.index.wasCold.Store(ready == recode.Later)
	switch ready {
	case recode.Never:
		arrived.WithLabelValues("declined").Inc()
	case recode.Later:
		a.leaveForLater()
	}
	return ready == recode.Now
}

func (a *arriving) proposal(f finding) leaderapi.Proposal {
	p := leaderapi.Proposal{User: a.to.User, Repo: a.to.Repo, BundlePlan: leaderapi.BundlePlan{Hash: a.hash}}
	if f.index != nil {
		p.BundlePlan = f.index.origins.describe(a.hash, pack.PlanOf(a.hash, f.Plan))
	}
	return p
}

func (a *arriving) askKeeper(ctx context.Context) recode.Readiness {
	keeper, ok := kept.Keeper(a.Cluster.Roster(), a.approved.MainBase)
	if !ok || len(a.approved.Named()) > mostBasesAtHand || a.shunned.Has(coder{keeper.ID, a.to.Repo}) {
		return recode.Later
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	ready, _ := recode.ReadyMethod.Call(ctx, a.Cluster.RPC, keeper.Peer(), a.approved.BundlePlan) // it is Later after an error
	if ctx.Err() != nil {
		hedge.LateCoder.Count(1)
	}
	return ready
}

// Store implements upload.Patcher. The gateway has the bytes, so staging them plain is quicker than a long queue.
func (a *arriving) Store(ctx context.Context, table bundle.Table, frames []byte, late func()) bundle.Ref {
	return a.arrivingPace.watch(a.Cluster.Delay, late, func() bundle.Ref { return a.store(ctx, table, frames) })
}

func (a *arriving) store(ctx context.Context, table bundle.Table, frames []byte) bundle.Ref {
	limited, cancel := context.WithTimeout(ctx, forwardWithin)
	defer cancel()
	whole := recode.Whole{Flow: a.to.Flow(), BundlePlan: a.approved.BundlePlan, Table: table, PatchLen: a.found.PatchLen}
	keeper, _ := kept.Keeper(a.Cluster.Roster(), a.approved.MainBase)
	defer a.noteTime(a.to.Repo, keeper.Name, time.Now())
	ref, err := a.callWhileUp(limited, keeper, true, func(ctx context.Context, stager rpc.Peer) (bundle.Ref, error) {
		return recode.WholeMethod.Call(ctx, a.Cluster.RPC, stager, whole, frames)
	})
	switch {
	case err == nil && ref.Gen != 0:
		arrived.WithLabelValues("patched").Inc()
		return ref
	case err == nil:
		arrived.WithLabelValues("declined").Inc()
	case ctx.Err() == nil || errors.Is(context.Cause(ctx), upload.ErrOvertaken):
		arrived.WithLabelValues("failed").Inc()
		slog.Info("a bundle that resembles the previous version is staged plain", "bundle", a.hash.String(), "error", err)
		a.leaveForLater()
		a.shunIfOvertaken(limited, coder{keeper.ID, a.to.Repo})
	}
	return bundle.Ref{}
}
