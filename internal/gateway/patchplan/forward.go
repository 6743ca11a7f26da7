package patchplan

// This file takes a bundle that `granary push` has sent as patches to the stager that keeps its base. It reads no file's bytes.

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/hedge"
	"granary/internal/rpc"
	"granary/internal/stager/kept"
	"granary/internal/stager/recode"
	"granary/internal/upload"
)

const (
	// forwardWithin leaves time to stage the bundle plain before its client gives up.
	forwardWithin = 30 * time.Second
	// leastForwarded is the size of the smallest bundle that is worth a pack.
	leastForwarded = 256 << 10
	// stagersTried is the base's keeper and those that would take its place. Two may have died, and still count as up.
	stagersTried = storage.Copies
	// A stager that is storing a bundle is probed so often, and must answer within silentFor. Its stand-in has to fetch
	// the base, so one that is merely busy is worth waiting for.
	probeEvery, silentFor = 300 * time.Millisecond, 2500 * time.Millisecond
)

// Forward has the bundle stored as a patch, and is to be run as an upload.Attempt. If it returns zero, the caller stages the bundle
// plain. bases has the record of each file that the patches name, which the user may read.
func (p *Planner) Forward(ctx context.Context, to upload.Target, hash xet.Hash, b pushed.Bundle, bases map[string]files.Located, late func()) (none bundle.Ref) {
	plan := b.Plan()
	if p.isOff() || patch.Request(plan).Len() < leastForwarded {
		return none
	}
	for _, base := range bases {
		if base.Repo != to.Repo {
			return none // Whether a fork may lean on its source is decided after the commit.
		}
	}
	return p.forwardPace.watch(ctx, p.askLeader, late, func() (ref bundle.Ref) {
		limited, cancel := context.WithTimeout(ctx, forwardWithin)
		defer cancel()
		plan, err := p.byBundle(limited, plan, bases)
		if err == nil {
			ref, err = p.sendToKeeper(limited, recode.Sent{Flow: to.Flow(), BundlePlan: leaderapi.BundlePlan{Hash: hash, Plan: plan}, Body: bytes.Join(b.Pieces(), nil)})
		}
		if err == nil {
			return ref
		} else if !errors.Is(context.Cause(ctx), context.Canceled) {
			slog.Warn("a bundle that came as patches is staged plain", "bundle", hash.String(), "error", err)
		}
		return none
	})
}

// byBundle turns a plan whose bases are files into one whose bases are those files' bundles.
func (p *Planner) byBundle(ctx context.Context, plan patch.Plan, bases map[string]files.Located) (out patch.Plan, _ error) {
	for _, s := range plan {
		if s.Base == "" {
			out = out.Append(s)
			continue
		}
		var layout patch.Plan
		from, to := s.BaseOffset, s.BaseOffset+int64(s.Len)
		err := p.Files.EachPart(ctx, bases[s.Base], from, to, func(part fileread.Layout, at int64) error {
			for len(part.Terms) > 0 && at+int64(part.Terms[0].Size) <= from {
				at, part.Terms = at+int64(part.Terms[0].Size), part.Terms[1:]
			}
			part = part.Cover(0, to-at).Layout
			if err := memory.Use(ctx, memoryPerTerm*int64(len(part.Terms))); err != nil {
				return err
			}
			return p.Files.EachTerm(ctx, part, func(i int, table bundle.Table) error {
				t := part.Terms[i]
				layout = layout.Append(patch.Segment{Offset: at, Len: int(t.Size), Base: part.Refs[t.Bundle].Hash.String(), BaseOffset: int64(table.DecodedOffset(int(t.Start)))})
				at += int64(t.Size)
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
		out = append(out, patch.Plan{s}.Through(map[string]patch.Plan{s.Base: layout})...)
	}
	return out, nil
}

func (p *Planner) sendToKeeper(ctx context.Context, sent recode.Sent) (ref bundle.Ref, _ error) {
	gen, err := p.mainBase(ctx, sent.BundlePlan)
	if err != nil || gen == 0 {
		return ref, err
	}
	keeper, _ := kept.Keeper(p.Cluster.Roster(), gen)
	if p.shunned.Has(coder{keeper.ID, sent.Repo}) {
		return ref, nil
	}
	defer p.shunIfOvertaken(ctx, coder{keeper.ID, sent.Repo})
	return p.onKeeper(ctx, gen, func(ctx context.Context, stager rpc.Peer) (bundle.Ref, error) {
		return recode.ReceiveMethod.Call(ctx, p.Cluster.RPC, stager, sent)
	})
}

// storing has a stager store a bundle as a patch.
type storing func(context.Context, rpc.Peer) (bundle.Ref, error)

// onKeeper tries the keeper of a generation, and then the stagers that would take its place.
func (p *Planner) onKeeper(ctx context.Context, gen uint64, store storing) (ref bundle.Ref, err error) {
	stagers := kept.Successors(p.Cluster.Roster(), gen)
	stagers = stagers[:min(len(stagers), stagersTried)]
	for i, stager := range stagers {
		if ref, err = p.callWhileUp(ctx, stager, i+1 < len(stagers), store); err == nil {
			break
		}
	}
	return ref, err
}

// mainBase returns the generation of the plain bundle on which the patch will lean most, or zero if there is none.
func (p *Planner) mainBase(ctx context.Context, plan leaderapi.BundlePlan) (uint64, error) {
	previous, err := remote.Peek(ctx, p.Cluster, storage.GetBundles{Hashes: []xet.Hash{plan.MostNamed()}})
	if err != nil {
		return 0, err
	}
	plain := previous[0].Plain() // its pack, and then the base on which it leans most
	return plain[min(1, len(plain)-1)].Ref.Gen, nil
}

// callWhileUp gives up on a stager that is frozen, which would never fail by itself. That is when the leader finds it down, or
// sooner if it answers no probe and another can take its place.
func (p *Planner) callWhileUp(ctx context.Context, stager remote.Member, hasStandIn bool, store storing) (bundle.Ref, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := func(every time.Duration, isWell func() bool) {
		for clock.Sleep(ctx, every) == nil {
			if !isWell() {
				cancel()
			}
		}
	}
	go watch(100*time.Millisecond, func() bool {
		now, _ := p.Cluster.Roster().Member(stager.ID)
		return now.Up
	})
	if hasStandIn {
		go watch(probeEvery, func() bool {
			probing, end := context.WithTimeout(ctx, silentFor)
			defer end()
			_, err := rpc.Probe.Call(probing, p.Cluster.RPC, stager.Peer(), struct{}{})
			return err == nil || probing.Err() == nil
		})
	}
	ref, err := store(ctx, stager.Peer())
	if err != nil && ctx.Err() != nil {
		hedge.LateCoder.Count(1)
	}
	return ref, err
}
