package recode

// This file shares a stager's cores and memory between the users whose bundles it is receiving.

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"

	"granary/internal/bundleread"
	"granary/internal/fair"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/sha256lanes"
	"granary/internal/upload"
)

// reservation is memory that one request holds for a user.
type reservation struct {
	pool *fair.Pool
	user uint64

	mu   sync.Mutex // for covers, which spans call side by side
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

// covers reports whether n bytes, or the whole pool, are held or can be had without waiting.
func (r *reservation) covers(n int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	n = min(n, 2*r.pool.Share())
	if n > r.held && r.pool.TryAcquire(r.user, n-r.held) {
		r.held = n
	}
	return n <= r.held
}

func (r *reservation) shrinkTo(n int64) {
	if n < r.held {
		r.pool.Release(r.user, r.held-n)
		r.held = n
	}
}

// making is the work on one received bundle.
type making struct {
	sections []sha256lanes.Section // of its decoded bytes
	room     *reservation
	spread   func(int, int64, func(pack.Source, int) error) error
	code     func(pack.Maker) (*pack.Member, error)
}

// errNoRoom means that a patch has outgrown its memory, and no more was free.
var errNoRoom = errors.New("no_room")

// try makes a patch of at most longest bytes, and leaves the bundle's decoded bytes with the hasher. A patch's length is not known
// beforehand, so it waits for the memory of the expected length, and takes more only if that is free.
func (r *Receiver) try(ctx context.Context, src pack.Source, m making, expected, longest int64) (*pack.Member, error) {
	const whileMade, whileStaged = 3, 2 // how many copies of a patch there are
	if err := m.room.renew(ctx, whileMade*min(expected, longest)); err != nil {
		return nil, err
	}
	rebuilt := r.hasher.RoomForRebuilt(m.sections)
	defer rebuilt.Close()
	var tooLong atomic.Bool
	member, err := m.code(pack.Maker{Source: src, Checked: rebuilt.Write, Spread: m.spread, Allows: func(n int64) bool {
		if n > longest {
			tooLong.Store(true)
		}
		return n <= longest && m.room.covers(whileMade*n)
	}})
	switch {
	case errors.Is(err, pack.ErrTooLong) && tooLong.Load():
		return nil, errLittleGain
	case errors.Is(err, pack.ErrTooLong):
		return nil, errNoRoom
	case err == nil:
		rebuilt.Offer(member.Ref(0).Hash, member.Table())
		m.room.shrinkTo(whileStaged * int64(member.Len()))
	}
	return member, err
}

// make runs code with a Maker that uses every free core, for a bundle of these sections. Nearly all patches are short, so
// it waits for the memory of a long one only when the first try has run out.
func (r *Receiver) make(ctx context.Context, src *bundleread.Source, sections []sha256lanes.Section, room *reservation, code func(pack.Maker) (*pack.Member, error)) (*pack.Member, error) {
	size := 0
	for _, s := range sections {
		size += s.Len
	}
	m, longest := making{sections, room, r.spreader(ctx, src, room.user), code}, int64(min(3*size/4, xet.MaxBundleDecoded/2)+1)
	member, err := r.try(ctx, src, m, int64(size/32+1), longest)
	if errors.Is(err, errNoRoom) {
		return r.try(ctx, src, m, longest, longest)
	}
	return member, err
}

// allTurns is what one user has who is using every core.
const allTurns = 1 << 20

// spreader returns a Maker's Spread. A user runs no more spans than there are cores, in the order in which they came, so the
// first bundles of a push are stored and hashed while the later ones are coded.
//
// A span takes a few hundredths of a second, so a newcomer needs the memory of only one, where the pool would keep half free.
// Each span therefore takes its memory as an owner by itself, unless it may wait for hosts.
func (r *Receiver) spreader(ctx context.Context, src *bundleread.Source, user uint64) func(int, int64, func(pack.Source, int) error) error {
	return func(n int, memory int64, do func(pack.Source, int) error) error {
		atOnce := max(min(int64(runtime.GOMAXPROCS(0)), 2*r.working.Share()/memory-1), 1)
		return parallel.For(ctx, n, n, func(ctx context.Context, i int) error {
			turn, room := reservation{pool: r.turns, user: user}, reservation{pool: r.working, user: rand.Uint64()}
			if user == coldOwner {
				room.user = coldOwner
			}
			defer turn.shrinkTo(0)
			defer room.shrinkTo(0)
			if err := turn.renew(ctx, allTurns/atOnce); err != nil {
				return err
			} else if err := room.renew(ctx, memory); err != nil {
				return err
			}
			own := src.Fork()
			defer own.Close()
			return do(own, i)
		})
	}
}
