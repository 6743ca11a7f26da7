package recode

// This file shares a stager's cores and memory. Users get equal shares, and among a user's runs, the one with the least work left goes first.
//
// A bundle waits in the backlog with only its request. It then takes a place, looks up its bases, and fetches what this stager lacks of
// them. Only after that do its spans take turns at the cores, so no core waits for another machine.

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
)

// reservation is what one request holds of a pool.
type reservation struct {
	pool *fair.Pool
	user uint64
	rank *atomic.Int64

	mu   sync.Mutex // for covers, which spans call side by side
	held int64
}

// task is one attempt at a bundle's patch.
type task struct {
	*Receiver
	work
	owner uint64
	room  *reservation // for the patch. It must be shrunk to zero once that is staged.
	leave func()       // gives back its place
}

func (r *Receiver) newTask(w work, owner uint64) *task {
	return &task{r, w, owner, &reservation{pool: r.patches, user: owner, rank: w.left}, func() {}}
}

// gather is src.Gather, within the memory for fetches.
func (t *task) gather(ctx context.Context, src *bundleread.Source, needs []pack.Base) (end func(), _ error) {
	fetched := reservation{pool: t.fetches, user: t.owner, rank: t.left}
	free, err := src.Gather(needs, t.fetches.Share(), func(size int64) error { return fetched.renew(ctx, size) })
	return func() {
		free()
		fetched.shrinkTo(0)
	}, err
}

// renew gives up what is held, and waits for n bytes, or for the whole pool if that is smaller.
func (r *reservation) renew(ctx context.Context, n int64) error {
	r.shrinkTo(0)
	n = min(n, 2*r.pool.Share())
	err := r.pool.AcquireRanked(ctx, r.user, n, r.rank)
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
	code     func(pack.Maker) (*pack.Member, error)
}

// errNoRoom means that a patch has outgrown its memory, and no more was free.
var errNoRoom = errors.New("no_room")

// try makes a patch of at most longest bytes, and leaves the bundle's decoded bytes with the hasher. A patch's length is not known
// beforehand, so it waits for the memory of the expected length, and takes more only if that is free.
func (t *task) try(ctx context.Context, src *bundleread.Source, m making, expected, longest int64) (*pack.Member, error) {
	const whileMade, whileStaged = 3, 2 // how many copies of a patch there are
	if err := t.room.renew(ctx, whileMade*min(expected, longest)); err != nil {
		return nil, err
	}
	rebuilt := t.hasher.RoomForRebuilt(m.sections)
	defer rebuilt.Close()
	var tooLong atomic.Bool
	member, err := m.code(pack.Maker{Source: src, Checked: rebuilt.Write, Spread: t.spreader(ctx, src), SpanLen: t.backlog.spanLen(t.work), Allows: func(n int64) bool {
		if n > longest {
			tooLong.Store(true)
		}
		return n <= longest && t.room.covers(whileMade*n)
	}})
	switch {
	case errors.Is(err, pack.ErrTooLong) && tooLong.Load():
		return nil, errLittleGain
	case errors.Is(err, pack.ErrTooLong):
		return nil, errNoRoom
	case err == nil:
		rebuilt.Offer(member.Ref(0).Hash, member.Table())
		t.room.shrinkTo(whileStaged * int64(member.Len()))
	}
	return member, err
}

// make runs m.code with a Maker that uses every free core. It waits for the memory of the longest patch only when that of the expected one
// has run out.
func (t *task) make(ctx context.Context, src *bundleread.Source, m making, expected int64) (*pack.Member, error) {
	longest := min(3*t.size/4, xet.MaxBundleDecoded/2) + 1
	member, err := t.try(ctx, src, m, max(expected, t.size/32)+1, longest)
	if errors.Is(err, errNoRoom) {
		return t.try(ctx, src, m, longest, longest)
	}
	return member, err
}

// allTurns is what one user has who is using every core.
const allTurns = 1 << 20

// spreader returns a Maker's Spread. A user runs no more spans than there are cores, and a run's go in the order in which they came, so the
// first bundles of a push are stored and hashed while the later ones are coded.
//
// A span takes at most a tenth of a second, so a newcomer needs the memory of only one, where the pool would keep half free.
// Each span therefore takes its memory as an owner by itself, unless it may wait for hosts.
func (t *task) spreader(ctx context.Context, src *bundleread.Source) func(int, int64, func(pack.Source, int) error) error {
	return func(n int, memory int64, do func(pack.Source, int) error) error {
		atOnce := max(min(int64(runtime.GOMAXPROCS(0)), 2*t.working.Share()/memory-1), 1)
		var begun atomic.Int64
		return parallel.For(ctx, n, n, func(ctx context.Context, i int) error {
			turn, room := reservation{pool: t.turns, user: t.owner, rank: t.left}, reservation{pool: t.working, user: rand.Uint64()}
			if t.owner == coldOwner {
				room.user = coldOwner
			}
			defer turn.shrinkTo(0)
			defer room.shrinkTo(0)
			if err := turn.renew(ctx, allTurns/atOnce); err != nil {
				return err
			} else if err := room.renew(ctx, memory); err != nil {
				return err
			}
			if begun.Add(1) == int64(n) {
				t.leave()
			}
			own := src.Fork()
			defer own.Close()
			return do(own, i)
		})
	}
}
