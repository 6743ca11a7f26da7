package recode

// This file stores as a patch a bundle that a client has sent whole. The gateway sends it to the stager that keeps its base. So the
// bundle crosses one link in place of three, and is never written. The client is waiting, so nothing here asks a host.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/rightofway"
	"granary/internal/rpc"
	"granary/internal/sha256lanes"
	"granary/internal/upload"
)

const (
	// WholeMethod is like ReceiveMethod. The bundle's frames follow the request. After an error, the patch may still be made later.
	WholeMethod rpc.BulkMethod[Whole, bundle.Ref] = "/v6/whole"
	// ReadyMethod takes an approved plan, and says whether the frames are worth sending.
	ReadyMethod rpc.Method[leaderapi.BundlePlan, Readiness] = "/v6/whole-ready"
)

// Readiness says when a bundle can be stored as a patch.
type Readiness uint8

// The answers to ReadyMethod.
const (
	Later Readiness = iota // some base must first be read from the hosts, or be given its missing shards
	Now
	Never
)

// memoryWithin is how long a bundle waits for memory. The jobs that have it may be waiting for hosts.
const memoryWithin = time.Second

// Whole describes a bundle that a user has just sent.
type Whole struct {
	upload.Flow
	leaderapi.BundlePlan // as the leader has approved it
	Table                bundle.Table
	PatchLen             int // an estimate
}

// WholeReceiver serves WholeMethod and ReadyMethod.
type WholeReceiver struct {
	*Receiver
	// Spare is the jobs' memory. What they leave of it holds the bundles' frames.
	Spare *semaphore.Weighted
	Way   *rightofway.Way // is taken while a bundle is coded
}

// Register adds both routes.
func (r WholeReceiver) Register(mux *http.ServeMux) {
	WholeMethod.Handle(mux, r.receive)
	ReadyMethod.Handle(mux, r.readiness)
}

func (r WholeReceiver) readiness(ctx context.Context, b leaderapi.BundlePlan) (Readiness, error) {
	ctx = bundleread.WithoutHosts(piece.ForUser(ctx))
	src := r.coder.bundles.Source(ctx)
	defer src.Close()
	leaning, err := r.lean(ctx, src, b)
	if errors.Is(err, errNewBase) {
		leftPlain.WithLabelValues(err.Error()).Inc()
		return Never, nil
	}
	if err != nil || slices.ContainsFunc(leaning.Needs, func(need pack.Base) bool {
		return leaning.bases[need.Hash].Standing() < storage.ToKeepSent || !src.SeemsOnStagers(need)
	}) {
		return Later, nil //nolint:nilerr // the placement meets the error again, unless it came from not asking the hosts
	}
	return Now, nil
}

func (r WholeReceiver) lean(ctx context.Context, src *bundleread.Source, b leaderapi.BundlePlan) (l Leaning, err error) {
	if !b.Plan.Valid() {
		return l, errors.New("the plan is not valid")
	} else if l, err = r.coder.lean(ctx, src, b.Plan, r.coder.announce(b.Plan), false); err != nil {
		return l, err
	} else if !l.isAllowedBy(b) {
		return l, errors.New("the previous version has been patched since the plan was approved")
	} else if len(l.Needs) == 0 || l.HasLostMuch() {
		return l, errNewBase
	}
	return l, nil
}

// receive gives the patch a pack of its own. The stock client sends few bundles at a time, so waiting for others would slow it.
func (r WholeReceiver) receive(ctx context.Context, whole Whole, frames io.Reader) (none bundle.Ref, _ error) {
	defer r.Way.Take()()
	t := r.newTask(work{}, uint64(whole.User.Share()))
	defer t.room.shrinkTo(0)
	stages := BeginStages()
	member, err := r.codeWhole(bundleread.Retaining(bundleread.WithoutHosts(piece.ForUser(ctx))), whole, frames, t, stages)
	stages.Done("code")
	if errors.Is(err, errLittleGain) || errors.Is(err, errNewBase) {
		leftPlain.WithLabelValues(err.Error()).Inc()
		return none, nil
	} else if err != nil {
		return none, err
	}
	refs, err := r.coder.packer.recordOnce(ctx, whole.Flow, []Patch{{Member: member, Foreign: whole.Foreign}}, r.coder.packer.open(), basesAsTheyAre)
	stages.Done("record")
	if err != nil {
		return none, err
	} else if refs[0].Gen == 0 {
		return none, errors.New("a base has changed, or has lost a shard")
	}
	return refs[0], nil
}

func (r WholeReceiver) codeWhole(ctx context.Context, whole Whole, frames io.Reader, t *task, stages *Stages) (*pack.Member, error) {
	src := r.coder.bundles.Source(ctx)
	defer src.Close()
	leaning, err := r.lean(ctx, src, whole.BundlePlan)
	if err != nil {
		return nil, err
	}
	r.coder.keepBases(ctx, leaning)
	stages.Done("lean")

	size := int64(whole.Table.Offset(whole.Table.Chunks()))
	soon, cancel := context.WithTimeout(ctx, memoryWithin)
	defer cancel()
	if size > upload.MaxBody || r.Spare.Acquire(soon, size) != nil {
		return nil, errors.New("the stager has no memory for the bundle")
	}
	defer r.Spare.Release(size)
	body, release := pool.Bytes(size)
	defer release()
	if _, err := io.ReadFull(frames, body); err != nil {
		return nil, err
	}
	stages.Done("receive")
	// It joins the backlog only now, since it could not have kept a core busy before.
	t.work = r.backlog.add(whole.Flow, int64(max(whole.Table.DecodedOffset(whole.Table.Chunks()), 1)))
	defer t.end()
	src.Hold(whole.Hash, pack.Stored{Table: whole.Table, Body: body})
	member, err := t.makeInOneTry(ctx, src, whole, leaning, stages)
	if err == nil && leaning.NeedsNewBase(member) {
		return nil, errNewBase
	} else if err == nil {
		r.coder.remember(src, member)
	}
	return member, err
}

// makeInOneTry reserves memory by the gateway's estimate, which is low.
func (t *task) makeInOneTry(ctx context.Context, src *bundleread.Source, whole Whole, leaning Leaning, stages *Stages) (*pack.Member, error) {
	end, err := t.gather(ctx, src, leaning.Needs)
	defer end()
	if err != nil {
		return nil, err
	}
	stages.Done("gather")
	stored, decoded := whole.Table.Offset(whole.Table.Chunks()), whole.Table.DecodedOffset(whole.Table.Chunks())
	m := making{[]sha256lanes.Section{{Len: decoded}}, func(m pack.Maker) (*pack.Member, error) { return m.Code(whole.Hash, leaning.Plan) }}
	return t.try(ctx, src, m, int64(max(whole.PatchLen, 0)/2*3+decoded/16), longestPatch(int64(stored)))
}
