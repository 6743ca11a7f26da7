package patchplan

// This file takes a bundle that `granary push` has sent as patches to a stager that holds its base. It reads no file's bytes.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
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
)

// Pushed is a bundle that has come as patches.
type Pushed struct {
	Hash xet.Hash
	Body []byte     // which pushed.Parse has accepted; it may still be read after Forward has returned
	Plan patch.Plan // by file
	// Bases has the record of each file that the plan names, which the user may read.
	Bases map[string]files.Located
}

// Forward has the bundle stored as a patch. If it returns no generation, the caller stages the bundle plain. It fails only if time runs out, or with ErrBacklog.
func (p *Planner) Forward(ctx context.Context, to upload.Target, b Pushed) (none recode.Stored, _ error) {
	if p.isOff() || patch.Request(b.Plan).Len() < leastForwarded {
		return none, nil
	}
	for _, base := range b.Bases {
		if base.Repo != to.Repo {
			return none, nil // Whether a fork may lean on its source is decided after the commit.
		}
	}
	ctx, cancel := context.WithTimeout(ctx, forwardWithin)
	defer cancel()
	stored, err := p.sendToHolders(ctx, to, b)
	if errors.Is(err, ErrBacklog) {
		return none, err
	} else if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		slog.Warn("a bundle that came as patches is staged plain", "bundle", b.Hash.String(), "error", err)
	}
	if err == nil {
		return stored, nil
	}
	return none, ctx.Err()
}

func (p *Planner) sendToHolders(ctx context.Context, to upload.Target, b Pushed) (none recode.Stored, _ error) {
	plan, err := p.byBundle(ctx, b.Plan, b.Bases)
	if err != nil {
		return none, err
	}
	sent := recode.Sent{Flow: to.Flow(), BundlePlan: leaderapi.BundlePlan{Hash: b.Hash, Plan: plan}}
	gen, err := p.mainBase(ctx, sent.MostNamed(), b.Bases)
	if err != nil || gen == 0 {
		return none, err
	}
	return p.place(ctx, gen, recode.Offered{Sent: sent, BodyLen: int64(len(b.Body)), MoreFor: b.moreFor()}, b.Body)
}

// moreFor is the least time in which a trainer could hash the rest of the bundle's file, if that is as long as its base.
func (b Pushed) moreFor() time.Duration {
	const sha256PerSecond = 2e9
	for _, s := range slices.Backward(b.Plan) {
		if s.Base != "" {
			left := max(b.Bases[s.Base].Size-s.BaseOffset-int64(s.Len), 0)
			return time.Duration(float64(left) / sha256PerSecond * float64(time.Second))
		}
	}
	return 0
}

// place runs a placing among the stagers that may hold a generation.
func (p *Planner) place(ctx context.Context, gen uint64, bundle recode.Offered, body []byte) (recode.Stored, error) {
	stagers, events := kept.Successors(p.Cluster.Roster(), gen), make(chan news)
	race := &placing{experience: p.experience, leaderDelay: p.Cluster.Delay, signsOf: p.stagers.signsOf, untried: stagers[:min(len(stagers), stagersTried)]}
	if !p.Cluster.Has(catalog.PatchesHaveReceipts) {
		race.untried, race.lacking = nil, race.untried // They take no offers, and so no terms.
	}
	ctx, over := context.WithCancel(ctx)
	defer over()
	race.start = func(o *offer) {
		report := func(n news) {
			select {
			case events <- n:
			case <-ctx.Done():
			}
		}
		offered := bundle
		offered.IfBelow, offered.MayPass = o.ifBelow, o.mayPass
		if o.ifHeld {
			offered.IfHeld = gen
		}
		go func() {
			stored, err := p.offer(ctx, o, offered, body, func(note rpc.Note) { report(news{of: o, note: note}) })
			report(news{of: o, stored: stored, err: err})
		}()
	}
	if err := hedge.Run(ctx, race, events, judgeEvery); err != nil {
		return recode.Stored{}, err
	}
	return *race.result, nil
}

// offer makes an offer's call. When ctx ends, that is cancelled if it has been given the body, and is otherwise withdrawn.
func (p *Planner) offer(ctx context.Context, o *offer, offered recode.Offered, body []byte, heard func(rpc.Note)) (stored recode.Stored, err error) {
	calling, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	bulk := make(chan []byte, 1)
	go func() {
		defer cancel()
		began, isGiven := time.Now(), false
		select {
		case isGiven = <-o.verdict:
		case <-ctx.Done():
		}
		if isGiven {
			bulk <- body
			<-ctx.Done()
			p.noteTime(offered.Flow.Repo, o.to.Name, began)
		} else {
			close(bulk)
			clock.Sleep(calling, silentFor)
		}
	}()
	_, err = p.callWhileUp(calling, o.to, false, func(ctx context.Context, stager rpc.Peer) (_ bundle.Ref, err error) {
		if p.Cluster.Has(catalog.PatchesHaveReceipts) {
			stored, err = recode.StoreMethod.Call(ctx, p.Cluster.RPC, stager, offered, bulk, heard)
		} else {
			heard(rpc.Wanted)
			offered.Body = <-bulk
			if offered.Body != nil {
				stored.Ref, err = recode.ReceiveMethod.Call(ctx, p.Cluster.RPC, stager, offered.Sent)
			}
		}
		return stored.Ref, err
	})
	return stored, err
}
