package recode

// This file stores a bundle that `granary push` has sent as patches, without its bytes ever being written or sent.
//
// The trainer has compared the bundle with the previous version, which is usually patched itself. A stored patch must lean on
// plain bundles. So each block is rebuilt in memory, from the previous version's base and two patches, and is coded again
// against that base. The gateway sends the bundle to a stager that holds the base, which then reads only its own disk.

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"

	"granary/internal/bundleread"
	"granary/internal/control/leaderapi"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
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
	bases   *newBases
	steps   *activity

	holdings *holdings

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
	bases := &newBases{makePlain: coder.plainMaker(), steps: steps}
	return &Receiver{coder: coder, hasher: hasher, steps: steps, bases: bases, holdings: newHoldings(coder, bases), requests: newRequests(memory / 2),
		patches: fair.NewPool(memory), fetches: fair.NewPool(max(memory, leastForFetches)), working: fair.NewPool(memory),
		places: fair.NewPool(2 * int64(max(runtime.GOMAXPROCS(0), 2))), turns: fair.NewPool(2 * allTurns),
		// A user has half of the memory, and each pack takes twice its length. One can be filled while two are recorded.
		batches: batches{packer: coder.packer, fullLen: int(min(fullPack, memory/12)), flows: map[upload.Flow]*batching{}}}
}

// Run makes new bases, and ends chains and fills this stager's copies, until ctx ends. Each of the two takes about the memory of one more bundle.
func (r *Receiver) Run(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { r.bases.run(ctx) })
	loops.Go(func() { r.holdings.run(ctx) })
	loops.Wait()
}

// Progress is for rpc.Health.Rebuilt.
func (r *Receiver) Progress() int64 { return r.batches.progress(r.hasher.RebuiltBytes()) }

// Receive returns once the catalog has the bundle, and the pack with its patch is on three stagers.
func (r *Receiver) Receive(ctx context.Context, sent Sent) (bundle.Ref, error) {
	return r.receive(ctx, &arrival{Sent: sent, bodyLen: int64(len(sent.Body))})
}

func (r *Receiver) receive(ctx context.Context, a *arrival) (bundle.Ref, error) {
	ref, err := r.store(ctx, a)
	if errors.Is(err, errLittleGain) || errors.Is(err, errNewBase) || errors.Is(err, errForeignBase) {
		return ref, nil
	} else if err != nil && ctx.Err() == nil && !errors.Is(err, errNoBody) {
		slog.Warn("cannot store a bundle as the patch that it came as", "bundle", a.Hash.String(), "error", err)
		return bundle.Ref{}, nil
	}
	return ref, err
}

func (r *Receiver) store(ctx context.Context, a *arrival) (bundle.Ref, error) {
	if !a.Plan.Valid() {
		return bundle.Ref{}, errors.New("the plan is not valid")
	}
	defer r.steps.receive()()
	ref, leaning, err := r.storeOnce(ctx, a)
	// A backlog leaves time for the previous version to become a base, or to be closed, after it was looked up.
	if err == nil && ref.Gen == 0 && r.coder.isOutdated(ctx, leaning) {
		ref, _, err = r.storeOnce(ctx, a)
	}
	return ref, err
}

func (r *Receiver) storeOnce(ctx context.Context, a *arrival) (_ bundle.Ref, leaning Leaning, _ error) {
	endRecord := func(bool) {}
	var t *task
	var member *pack.Member
	ref, err := r.batches.add(ctx, a.Flow, func() (Patch, error) {
		work := r.backlog.add(a.Flow, int64(max(patch.Request(a.Plan).Len(), 1)))
		defer work.end()
		err := r.requests.warmThenCold(bundleread.Retaining(ctx), a, func(ctx context.Context, owner uint64) (err error) {
			t = r.newTask(work, owner)
			if leaning, member, err = t.adoptInTurn(ctx, a); err != nil {
				t.room.shrinkTo(0)
			}
			return err
		})
		if err == nil {
			a.noteCoded()
			endRecord = r.Feed.Begin(feed.Key{Repo: a.Repo, Bundle: a.Hash}, a.patched)
		}
		return Patch{Member: member, looksSafe: len(leaning.weakCarriers()) == 0, moreUntil: a.moreUntil}, err
	})
	endRecord(ref.Gen != 0)
	t.room.shrinkTo(0)
	if ref.Gen != 0 {
		r.holdings.made(a.Sent, leaning, ref, member.Index().Depth())
		intermediates, _ := r.coder.intermediates.Get(a.Hash)
		r.coder.lineages.expect(a.Flow, a.Hash, intermediates)
	}
	if ref.Gen != 0 && leaning.wantsNewBase(member) {
		r.bases.want(a.Flow, leaning.mainBase(), ref)
	}
	return ref, leaning, err
}

// adoptInTurn waits for a place, and only then takes the bundle.
func (t *task) adoptInTurn(ctx context.Context, a *arrival) (Leaning, *pack.Member, error) {
	question := t.coder.announce(a.Plan)
	defer question.withdraw()
	question.shareWithCohort()
	if err := t.takePlace(ctx, a); err != nil {
		return Leaning{}, nil, err
	}
	defer t.leave()
	question.ask() // The leader answers while the body comes.
	if err := t.take(ctx, a); err != nil {
		return Leaning{}, nil, err
	}
	return t.adoptOn(ctx, a.Sent, a.patched, question)
}
