package recode

// This file stores as a patch a bundle that a client has sent whole. The gateway sends it to the stager that keeps its base,
// which codes each block as it arrives. So the bundle crosses one link in place of three, and is never written or held whole.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/sha256lanes"
)

// WholeMethod is like ReceiveMethod. The bundle's frames follow the request.
const WholeMethod rpc.BulkMethod[Whole, bundle.Ref] = "/v6/whole"

// Whole describes a bundle that a user has just sent.
type Whole struct {
	upload.Flow
	leaderapi.BundlePlan // as the leader has approved it
	Table                bundle.Table
	PatchLen             int // an estimate
}

// WholeReceiver serves WholeMethod.
type WholeReceiver struct {
	*Receiver
	// Spare is the jobs' memory. What they leave of it holds the bases of which this stager has no copy.
	Spare *semaphore.Weighted
}

// Receive gives the patch a pack of its own. The stock client sends few bundles at a time, so waiting for others would slow it.
func (r WholeReceiver) Receive(ctx context.Context, whole Whole, frames io.Reader) (none bundle.Ref, _ error) {
	room := r.roomFor(whole.Flow)
	defer room.shrinkTo(0)
	member, err := r.codeWhole(ctx, whole, frames, room)
	if errors.Is(err, errLittleGain) || errors.Is(err, errNewBase) || errors.Is(err, errNoRoom) {
		leftPlain.WithLabelValues(err.Error()).Inc()
		return none, nil
	} else if err != nil {
		return none, err
	}
	refs, err := r.coder.packer.Record(ctx, whole.Flow, []Patch{{Member: member, Foreign: whole.Foreign}})
	if err != nil {
		return none, err
	}
	return refs[0], nil
}

func (r WholeReceiver) codeWhole(ctx context.Context, whole Whole, frames io.Reader, room *reservation) (*pack.Member, error) {
	if !whole.Plan.Valid() {
		return nil, errors.New("the plan is not valid")
	}
	ctx = piece.ForUser(ctx)
	src := r.coder.bundles.Source(ctx)
	defer src.Close()
	leaning, err := r.coder.Lean(ctx, src, whole.Plan)
	if err != nil {
		return nil, err
	} else if !leaning.isAllowedBy(whole.BundlePlan) {
		return nil, errors.New("the previous version has been patched since the plan was approved")
	} else if len(leaning.Needs) == 0 || leaning.HasLostMuch() {
		return nil, errNewBase
	}
	r.coder.KeepBases(ctx, leaning)
	// Without the memory for these, each block waits for the hosts by itself.
	unkept := slices.DeleteFunc(slices.Clone(leaning.Needs), src.HasOwnCopy)
	if size, err := src.Size(unkept); err == nil && size <= 2*xet.MaxBundleLen && r.Spare.TryAcquire(size) {
		defer r.Spare.Release(size)
		if err := src.Load(unkept); err != nil {
			return nil, err
		}
	}
	member, err := r.makeInOrder(ctx, &arriving{Source: src, whole: &whole, frames: frames}, leaning.Plan, room)
	if err == nil && leaning.NeedsNewBase(member) {
		return nil, errNewBase
	}
	return member, err
}

// makeInOrder is like make, on one core and in one try.
func (r WholeReceiver) makeInOrder(ctx context.Context, src *arriving, plan patch.Plan, room *reservation) (*pack.Member, error) {
	table := src.whole.Table
	size := table.DecodedOffset(table.Chunks())
	m := making{sections: []sha256lanes.Section{{Len: size}}, room: room,
		code: func(m pack.Maker) (*pack.Member, error) { return m.Code(src.whole.Hash, plan) },
		spread: func(n int, memory int64, do func(pack.Source, int) error) error {
			turn := reservation{pool: r.working, user: room.user}
			err := turn.renew(ctx, memory)
			defer turn.shrinkTo(0)
			for i := 0; i < n && err == nil; i++ {
				err = do(src, i)
			}
			return err
		}}
	// The estimate is low.
	return r.try(ctx, src, m, int64(max(src.whole.PatchLen, 0)/2*3+size/16), longestPatch(int64(table.Offset(table.Chunks()))))
}

// arriving is a pack.Source that also has a bundle whose frames can be read once, in order.
type arriving struct {
	pack.Source
	whole  *Whole
	frames io.Reader
	next   int
	read   []byte
}

func (a *arriving) Table(hash xet.Hash) (bundle.Table, error) {
	if hash != a.whole.Hash {
		return a.Source.Table(hash)
	}
	return a.whole.Table, nil
}

func (a *arriving) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	if hash != a.whole.Hash {
		return a.Source.Frames(hash, from, to)
	}
	n := a.whole.Table.Offset(to) - a.whole.Table.Offset(from)
	if from != a.next || n < 0 || n > (to-from)*xet.MaxFrameLen {
		return nil, fmt.Errorf("chunks %d to %d of bundle %s are not the next to arrive", from, to, hash)
	}
	a.next, a.read = to, slices.Grow(a.read[:0], n)[:n]
	_, err := io.ReadFull(a.frames, a.read)
	return a.read, err
}
