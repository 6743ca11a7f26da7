package patchplan

// This file takes a bundle that `granary push` has sent as patches to the stager that keeps its base. It reads no file's bytes.

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/rpc"
	"granary/internal/stager/hashrelay"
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
)

// Pushed is a bundle that has come as patches.
type Pushed struct {
	Hash xet.Hash
	Body []byte     // which pushed.Parse has accepted
	Plan patch.Plan // by file
	// Bases has the record of each file that the plan names, which the user may read.
	Bases map[string]files.Located
}

// Forward has the bundle stored as a patch, and is to be run as an upload.Attempt. If it returns zero, the caller stages the bundle plain.
func (p *Planner) Forward(ctx context.Context, to upload.Target, b Pushed, late func()) (ref bundle.Ref, receipt hashrelay.Receipt) {
	if p.isOff() || patch.Request(b.Plan).Len() < leastForwarded {
		return ref, receipt
	}
	for _, base := range b.Bases {
		if base.Repo != to.Repo {
			return ref, receipt // Whether a fork may lean on its source is decided after the commit.
		}
	}
	var asked atomic.Pointer[string]
	progressed := func() time.Time { return p.stagers.lastProgress(*asked.Load()) }
	asked.Store(new(""))
	ref = p.forwardPace.watch(signs{p.Cluster.Delay, progressed}, late, func() bundle.Ref {
		limited, cancel := context.WithTimeout(ctx, forwardWithin)
		defer cancel()
		ref, err := p.sendToKeeper(limited, to, b, func(ctx context.Context, stager rpc.Peer, sent recode.Sent) (bundle.Ref, error) {
			asked.Store(&stager.Name)
			stored, err := p.send(ctx, stager, sent, b.Body)
			receipt = stored.Receipt
			return stored.Ref, err
		})
		if err != nil && !errors.Is(context.Cause(ctx), context.Canceled) {
			slog.Warn("a bundle that came as patches is staged plain", "bundle", b.Hash.String(), "error", err)
		}
		return ref
	})
	return ref, receipt
}

func (p *Planner) send(ctx context.Context, stager rpc.Peer, sent recode.Sent, body []byte) (stored recode.Stored, err error) {
	if p.Cluster.Has(catalog.PatchesHaveReceipts) {
		return recode.StoreMethod.Call(ctx, p.Cluster.RPC, stager, recode.Sending{Sent: sent, BodyLen: int64(len(body))}, body)
	}
	sent.Body = body
	stored.Ref, err = recode.ReceiveMethod.Call(ctx, p.Cluster.RPC, stager, sent)
	return stored, err
}

func (p *Planner) sendToKeeper(ctx context.Context, to upload.Target, b Pushed, send func(context.Context, rpc.Peer, recode.Sent) (bundle.Ref, error)) (none bundle.Ref, _ error) {
	plan, err := p.byBundle(ctx, b.Plan, b.Bases)
	if err != nil {
		return none, err
	}
	sent := recode.Sent{Flow: to.Flow(), BundlePlan: leaderapi.BundlePlan{Hash: b.Hash, Plan: plan}}
	gen, err := p.mainBase(ctx, sent.MostNamed(), b.Bases)
	if err != nil || gen == 0 {
		return none, err
	}
	keeper, _ := kept.Keeper(p.Cluster.Roster(), gen)
	if p.shunned.Has(coder{keeper.ID, sent.Repo}) {
		return none, nil
	}
	defer p.shunIfOvertaken(ctx, coder{keeper.ID, sent.Repo})
	return p.onKeeper(ctx, gen, func(ctx context.Context, stager rpc.Peer) (bundle.Ref, error) { return send(ctx, stager, sent) })
}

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
