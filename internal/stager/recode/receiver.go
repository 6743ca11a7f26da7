package recode

// This file stores a bundle that `granary push` has sent as patches, without its bytes ever being written or sent.
//
// The trainer has compared the bundle with the previous version, which is usually patched itself. A stored patch must lean on
// plain bundles. So each block is rebuilt in memory, from the previous version's base and two patches, and is coded again
// against that base. The gateway sends the bundle to the stager that keeps the base, which then reads only its own disk.

import (
	"context"
	"errors"
	"log/slog"
	"runtime"

	"granary/internal/bundleread"
	"granary/internal/control/leaderapi"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/rpc"
	"granary/internal/stager/feed"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// ReceiveMethod is served by stagers. It is safe to repeat. It returns the zero Ref if the bundle is to be staged plain.
const ReceiveMethod rpc.Method[Sent, bundle.Ref] = "/v6/patched"

// Sent is a bundle that a user has sent as patches. The gateway has checked that they may read its bases.
type Sent struct {
	upload.Flow
	leaderapi.BundlePlan        // what Body compares with, by bundle and not by file
	Body                 []byte // as pushed.Parse takes it
}

// Receiver serves ReceiveMethod. It is safe for concurrent use.
type Receiver struct {
	// Feed, if it is set before the Receiver is used, gets the blocks of each bundle that is stored.
	Feed *feed.Writer

	coder   *Coder
	hasher  *hashrelay.Worker
	batches batches
	bases   newBases
	steps   *activity

	requests requests
	backlog  backlog
	// These are not the jobs' memory, so that no push waits for a placement on slow hosts. patches is for the patches that are
	// being made or staged, fetches for what they need of other nodes, and working for the cores that make them.
	patches, fetches, working *fair.Pool
	places, turns             *fair.Pool // in the line for the cores, and at the cores
}

// leastForFetches lets one owner fetch a whole base, with its packs and neighbours.
const leastForFetches = 2 * (xet.MaxBundleLen + xet.MaxBundleLen/4)

// NewReceiver returns a Receiver that has so many bytes of memory each for patches, for fetches and for its cores, and half as many for requests.
// Any of them takes what one bundle needs if that is more. It lends the bytes that it has rebuilt to the hasher.
func NewReceiver(coder *Coder, hasher *hashrelay.Worker, memory int64) *Receiver {
	steps := new(activity)
	return &Receiver{coder: coder, hasher: hasher, steps: steps, requests: newRequests(memory / 2),
		patches: fair.NewPool(memory), fetches: fair.NewPool(max(memory, leastForFetches)), working: fair.NewPool(memory),
		places: fair.NewPool(2 * int64(max(runtime.GOMAXPROCS(0), 4))), turns: fair.NewPool(2 * allTurns),
		bases: newBases{makePlain: coder.plainMaker(), steps: steps},
		// A user has half of the memory, and each pack takes twice its length. One can be filled while two are recorded.
		batches: batches{packer: coder.packer, fullLen: int(min(fullPack, memory/12)), flows: map[upload.Flow]*batching{}}}
}

// Run makes new bases until ctx ends. That takes the memory of one more bundle.
func (r *Receiver) Run(ctx context.Context) { r.bases.run(ctx) }

// Progress is for rpc.Health.Rebuilt.
func (r *Receiver) Progress() int64 { return r.batches.progress(r.hasher.RebuiltBytes()) }

// Receive returns once the catalog has the bundle, and the pack with its patch is on three stagers.
func (r *Receiver) Receive(ctx context.Context, sent Sent) (bundle.Ref, error) {
	ref, err := r.store(ctx, sent)
	if errors.Is(err, errLittleGain) || errors.Is(err, errNewBase) || errors.Is(err, errForeignBase) {
		return ref, nil
	} else if err != nil && ctx.Err() == nil {
		slog.Warn("cannot store a bundle as the patch that it came as", "bundle", sent.Hash.String(), "error", err)
		return bundle.Ref{}, nil
	}
	return ref, err
}

func (r *Receiver) store(ctx context.Context, sent Sent) (none bundle.Ref, _ error) {
	patched, err := pushed.Parse(sent.Body, sent.Hash)
	if err != nil {
		return none, err
	} else if !sent.Plan.Valid() {
		return none, errors.New("the plan is not valid")
	}
	defer r.steps.receive()()
	ref, leaning, err := r.storeOnce(ctx, sent, patched)
	// A backlog leaves time for the previous version to become a base, or to be closed, after it was looked up.
	if err == nil && ref.Gen == 0 && r.coder.isOutdated(ctx, leaning) {
		ref, _, err = r.storeOnce(ctx, sent, patched)
	}
	return ref, err
}

func (r *Receiver) storeOnce(ctx context.Context, sent Sent, patched pushed.Bundle) (_ bundle.Ref, leaning Leaning, _ error) {
	endRecord := func(bool) {}
	var size int64
	for _, s := range patched.Sections() {
		size += int64(s.Len)
	}
	var t *task
	var member *pack.Member
	ref, err := r.batches.add(ctx, sent.Flow, func() (Patch, error) {
		work := r.backlog.add(sent.Flow, size)
		defer work.end()
		err := r.requests.warmThenCold(bundleread.Retaining(ctx), sent, func(ctx context.Context, owner uint64) (err error) {
			t = r.newTask(work, owner)
			if leaning, member, err = t.adopt(ctx, sent, patched); err != nil {
				t.room.shrinkTo(0)
			}
			return err
		})
		if err == nil {
			endRecord = r.Feed.Begin(feed.Key{Repo: sent.Repo, Bundle: sent.Hash}, patched)
		}
		return Patch{Member: member, looksSafe: len(leaning.weakCarriers()) == 0}, err
	})
	endRecord(ref.Gen != 0)
	t.room.shrinkTo(0)
	if ref.Gen != 0 && (leaning.NeedsNewBase(member) || leaning.isClosing()) {
		r.bases.want(sent.Flow, leaning.mainBase(), ref)
	}
	return ref, leaning, err
}

// adopt makes the patch to store, and checks it against the bundle's hashes.
func (t *task) adopt(ctx context.Context, sent Sent, patched pushed.Bundle) (l Leaning, _ *pack.Member, err error) {
	question := t.coder.announce(sent.Plan)
	defer question.withdraw()
	if err := t.takePlace(ctx); err != nil {
		return l, nil, err
	}
	defer t.leave()
	return t.adoptOn(ctx, sent, patched, question)
}
