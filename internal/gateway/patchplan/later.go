package patchplan

// This file has a bundle that is staged plain stored as a patch in place of being placed. No client waits for any of it.

import (
	"context"
	"slices"

	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/likeness"
)

// lateSearches is how many staged bundles are searched at a time.
const lateSearches = 8

func (a *arriving) leaveForLater() { a.later = &leaderapi.PatchFirst{Proposal: a.proposal(a.found)} }

// Recording implements upload.Patcher.
func (a *arriving) Recording(ctx context.Context, gen uint64) {
	if a.later != nil {
		a.later.Gen = gen
		if !a.tellLeader(ctx, *a.later) {
			a.later = nil
		}
	}
}

// tellLeader reports whether the leader will try. What it does not try is recoded in the background.
func (a *arriving) tellLeader(ctx context.Context, first leaderapi.PatchFirst) bool {
	willTry, _ := remote.Call(ctx, a.Cluster, leaderapi.PatchFirstMethod, first)
	if willTry && !first.PlanFollows {
		arrived.WithLabelValues("later").Inc()
	}
	return willTry
}

// Recorded implements upload.Patcher. It searches for the plan that is to follow.
func (a *arriving) Recorded(ref bundle.Ref, table bundle.Table) {
	if a.later == nil || !a.later.PlanFollows || a.later.Gen != ref.Gen {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), leaderapi.PlanWithin)
		defer cancel()
		f := a.search(kinds, leaderapi.PlanWithin/2, table, func(x *likeness.Index) likeness.Match { return a.matchStaged(ctx, x, ref, table) })
		if f.incomplete {
			arrived.WithLabelValues("no_time").Inc()
		} else if f.compared {
			arrived.WithLabelValues("unlike").Inc()
		}
		a.tellLeader(ctx, leaderapi.PatchFirst{Proposal: a.proposal(f), Gen: ref.Gen})
	}()
}

// matchStaged reads the frames that it needs from a stager, since the upload's memory has gone to the next one.
func (p *Planner) matchStaged(ctx context.Context, x *likeness.Index, ref bundle.Ref, table bundle.Table) likeness.Match {
	select {
	case p.searching <- struct{}{}:
		defer func() { <-p.searching }()
	case <-ctx.Done(): // every read then fails
	}
	var frame []byte
	return x.MatchBy(table, func(i int) []byte {
		n := table.Offset(i+1) - table.Offset(i)
		if frame = slices.Grow(frame[:0], n)[:n]; p.Bundles.Read(ctx, ref, table, table.Offset(i), [][]byte{frame}, nil) != nil {
			return nil
		}
		return frame
	})
}
