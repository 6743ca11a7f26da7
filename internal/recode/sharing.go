package recode

// This file shares a stager's cores and memory between the users whose bundles it is receiving.

import (
	"context"
	"errors"
	"runtime"

	"granary/internal/bundleread"
	"granary/internal/fair"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/gateway/upload"
	"granary/internal/parallel"
)

// reservation is memory that one goroutine holds for a user.
type reservation struct {
	pool *fair.Pool
	user uint64
	held int64
}

// roomFor returns an empty reservation for one patch. The caller must shrink it to zero once the patch is staged.
func (r *Receiver) roomFor(flow upload.Flow) *reservation {
	return &reservation{pool: r.patches, user: uint64(flow.User.Share())}
}

// renew gives up what is held, and waits for n bytes, or for the whole pool if that is smaller.
func (r *reservation) renew(ctx context.Context, n int64) error {
	r.shrinkTo(0)
	n = min(n, 2*r.pool.Share())
	err := r.pool.Acquire(ctx, r.user, n)
	if err == nil {
		r.held = n
	}
	return err
}

func (r *reservation) shrinkTo(n int64) {
	if n < r.held {
		r.pool.Release(r.user, r.held-n)
		r.held = n
	}
}

// make runs code with a Maker that uses every free core, for a bundle of so many decoded bytes. It leaves those with the hasher.
//
// A patch's length is not known beforehand. Nearly all are short, so it first reserves room for a short one, and starts again if
// that runs out.
func (r *Receiver) make(ctx context.Context, src *bundleread.Source, size int, room *reservation, code func(pack.Maker) (*pack.Member, error)) (*pack.Member, error) {
	const whileMade, whileStaged = 3, 2 // how many copies of a patch there are
	try := func(most int) (*pack.Member, error) {
		if err := room.renew(ctx, whileMade*int64(most)); err != nil {
			return nil, err
		}
		rebuilt := r.hasher.RoomForRebuilt(size)
		defer rebuilt.Close()
		member, err := code(pack.Maker{Source: src, MaxLen: most, Decoded: rebuilt.Bytes, Spread: r.spreader(ctx, src, room.user)})
		if err == nil {
			rebuilt.Offer(member.Ref(0).Hash, member.Table())
			room.shrinkTo(whileStaged * int64(member.Len()))
		}
		return member, err
	}
	for _, most := range []int{size/10 + 1, min(3*size/4, xet.MaxBundleDecoded/2) + 1} {
		if member, err := try(most); !errors.Is(err, pack.ErrTooLong) {
			return member, err
		}
	}
	return nil, errLittleGain
}

// spreader returns a Maker's Spread. A user runs no more spans than there are cores, in the order in which they came, so the
// first bundles of a push are stored and hashed while the later ones are coded.
func (r *Receiver) spreader(ctx context.Context, src *bundleread.Source, user uint64) func(int, int64, func(pack.Source, int) error) error {
	return func(n int, memory int64, do func(pack.Source, int) error) error {
		return parallel.For(ctx, n, n, func(ctx context.Context, i int) error {
			turn := reservation{pool: r.working, user: user}
			if err := turn.renew(ctx, max(memory, r.working.Share()/int64(runtime.GOMAXPROCS(0)))); err != nil {
				return err
			}
			defer turn.shrinkTo(0)
			own := src.Fork()
			defer own.Close()
			return do(own, i)
		})
	}
}
