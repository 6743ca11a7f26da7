package upload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/hedge"
	"granary/internal/piece"
)

const (
	// reserveLate is how long to wait for a stager to reserve room before asking another as well.
	reserveLate = 100 * time.Millisecond
	// reserveFor is how long to wait for three reservations in all.
	reserveFor = 2 * time.Second
	// copyLate is the least time by which a copy must lag behind the first finished one to get a spare.
	copyLate = 100 * time.Millisecond
	// copyFor bounds the wait for the copies once the whole body has arrived.
	copyFor = 2 * time.Minute
	// watchEvery is how often the stagers of unfinished copies are looked up in the roster.
	watchEvery = 200 * time.Millisecond

	// excusedOverdues is how often a chain may be overdue because all are slow. The waits double.
	excusedOverdues = 2

	// pollRoom is about how often the bundle at the front of the line asks for room.
	pollRoom = 40 * time.Millisecond

	// A bundle that is longer than small, and is no pack, asks each stager for headroom bytes more than it needs. That much thus
	// stays free for small bundles, which could otherwise never get in while staging is full and not draining.
	small    = 8 << 20
	headroom = 2 * small
)

// errNoRoom means that fewer than three stagers reserved room, and so nothing was sent.
var errNoRoom = errors.New("no room")

// stage writes three copies of a bundle under an open attempt. If staging has no room, or other bundles are waiting
// for room already, it waits in line.
func (w *Writer) stage(ctx context.Context, flow Flow, o storage.Outcome, in *incoming) ([]storage.Receipt, error) {
	ctx, stop := w.untilCutOff(ctx)
	defer stop()
	put := piece.Put{Name: piece.CopyName(o.Gen, o.Attempt), Len: in.storedLen(), AtMost: true, IsPack: in.isPack}
	if put.Len > small && !in.isPack {
		put.Len, put.Headroom = put.Len+headroom, headroom
		in.isBulk.Store(true)
	}
	if w.line.empty() {
		if receipts, err := w.race(ctx, put, in, func() {}); !errors.Is(err, errNoRoom) {
			return receipts, err
		}
	}
	t := w.line.join(flow, in.storedLen())
	leave := sync.OnceFunc(func() { w.line.leave(t) })
	defer leave()
	for {
		if err := w.line.turn(ctx, t); err != nil {
			return nil, err
		}
		if receipts, err := w.race(ctx, put, in, leave); !errors.Is(err, errNoRoom) {
			return receipts, err
		}
		// Two gateways can each reserve room that the other needs for its third copy. The random pause keeps that
		// from repeating for ever.
		if err := clock.Sleep(ctx, pollRoom/2+rand.N(pollRoom)); err != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// race is one try at writing three copies of a bundle. It has two phases.
//
// First it reserves room on three stagers. If it cannot get all three it gives back those that it
// has, so that uploads never sit on parts of the room and starve each other. Then it sends the
// bytes. In both phases a stager that fails is replaced at once, and one that is late gets a spare.
//
// When links are the limit, some copy always lags, and spares make that worse. So a late copy gets a spare only if
// that would finish first, and only out of a budget. One that is far behind gets a spare in any case, and a pack's
// need no budget, since it is short and many bundles wait for it.
type race struct {
	*Writer
	put       piece.Put
	in        *incoming
	quorum    *hedge.Quorum[remote.Member, *stagerCopy]
	reserved  chan *stagerCopy // each copy sends itself here once its stager has reserved room
	send      chan struct{}    // closed once three stagers have reserved room
	receipts  []storage.Receipt
	started   int           // how many copies have been started
	newest    int           // the highest number of a copy that has got room among the first three, or has finished
	sum       func() uint32 // the CRC-32C of a whole copy
	isExcused bool          // what excusesHead last said
	head      *stagerCopy   // the first of the chain, if there is one
}

// race tries once to write three copies. If three stagers reserve room, it calls reserved and sends
// the bytes. Otherwise it returns errNoRoom.
func (w *Writer) race(ctx context.Context, put piece.Put, in *incoming, reserved func()) ([]storage.Receipt, error) {
	stagers := w.stagers.ranked(put.Name.Gen, put.IsPack)
	put.InChain = in.isBulk.Load() && !in.noChain
	r := &race{Writer: w, put: put, in: in, send: make(chan struct{})}
	r.reserved = make(chan *stagerCopy, 2*len(stagers)) // a stager is asked twice at most, so no send blocks
	r.quorum = hedge.NewQuorum(storage.Copies, stagers, r.newCopy)
	defer r.quorum.Stop() // nothing may read the buffer after this function returns
	if err := r.reserve(ctx); err != nil {
		return nil, err
	}
	reserved()
	// Busy stagers all answer late, so many may have been asked. If they too got the bytes, they would be busier still.
	for c := range r.quorum.Running() {
		c.unneeded = !c.hasRoom
		if c.unneeded {
			r.quorum.Cancel(c)
			r.shunIfOvertaken(c)
		}
	}
	r.formChain()
	close(r.send)
	if err := r.finish(ctx); err != nil {
		in.noChain = in.noChain || errors.Is(err, errAltered)
		return r.receipts, err
	}
	// A bit that flipped in the buffer since its check would be in all three copies.
	return r.receipts, in.checkAgain()
}

// reserve waits until three stagers have reserved room.
func (r *race) reserve(ctx context.Context) error {
	late, limit := time.NewTicker(reserveLate), time.After(reserveFor)
	defer late.Stop()
	for r.reservations() < storage.Copies {
		if !r.quorum.Fill(ctx) {
			return errNoRoom
		}
		select {
		case c := <-r.reserved:
			c.hasRoom, r.newest = true, max(r.newest, c.number)
		case o := <-r.quorum.Ended():
			r.settle(o)
		case <-late.C:
			for range storage.Copies - r.reservations() {
				r.quorum.Start(ctx)
			}
		case <-limit:
			return errNoRoom
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// reservations counts the copies in flight whose stagers have reserved room.
func (r *race) reservations() (n int) {
	for c := range r.quorum.Running() {
		if c.hasRoom {
			n++
		}
	}
	return n
}

// finish waits for three receipts. The time that the first takes decides when the others are late.
//
// A laggard at the head of a chain holds up all three. So a chain is also judged once its first copy would usually have ended.
func (r *race) finish(ctx context.Context) error {
	began := time.Now()
	var usual, late, overdue, limit <-chan time.Time
	isChained := r.head != nil
	if isChained {
		defer r.stagers.beginChain(r.head)()
	}
	overdues := 0
	startJudging := func() {
		took := time.Since(began)
		usual, late, overdue = nil, time.Tick(max(copyLate, took/2)), time.After(time.Second+3*took)
		r.laggards() // this notes how far the copies are
	}
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	for whole := r.in.whole; r.quorum.Missing() > 0; {
		if !r.quorum.Fill(ctx) {
			return errSpoilt
		}
		select {
		case <-whole:
			whole, limit = nil, time.After(copyFor)
			if isChained && len(r.receipts) == 0 {
				usual = time.After(0)
			}
		case <-usual:
			if left := r.stagers.usualTime() - time.Since(began); left > 0 {
				usual = time.After(left)
			} else {
				startJudging()
			}
		case o := <-r.quorum.Ended():
			r.settle(o)
			if errors.Is(o.Err, errAltered) {
				return o.Err
			} else if o.Err == nil && len(r.receipts) == 1 {
				if isChained {
					r.stagers.noteTime(time.Since(began), time.Since(r.in.wholeAt))
				}
				startJudging()
			}
		case <-late:
			if !r.excusesHead() && r.relieve(ctx) && len(r.receipts) == 0 {
				late = nil // if all copies are slow, more spares cannot help
			}
		case <-overdue:
			overdues++
			if overdues > excusedOverdues || !r.isExcused || len(r.receipts) > 0 {
				r.rescue(ctx)
			}
			overdue = time.After(time.Since(began))
		case <-watch.C:
			r.watch(ctx)
		case <-limit:
			for c := range r.quorum.Running() {
				r.stagers.shun(c.to.ID)
			}
			return errSpoilt
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for c := range r.quorum.Running() {
		r.shunIfOvertaken(c)
	}
	r.stagers.budget.Earn(1)
	return nil
}

// settle takes note of a copy that has ended.
func (r *race) settle(o hedge.Outcome[*stagerCopy]) {
	r.quorum.Settle(o)
	c := o.Transfer
	if o.Err != nil {
		r.goRound(c)
	}
	if o.Err == nil {
		r.receipts = append(r.receipts, storage.Receipt{Node: c.to.ID, BootID: c.receipt.Boot, Index: storage.CopyIndex})
		c.isSynced, r.newest = true, max(r.newest, c.number)
	} else if c.unneeded {
		r.quorum.Retry(c.lastSeen)
	} else if !errors.Is(o.Err, piece.ErrFull) && !errors.Is(o.Err, errAltered) {
		r.stagers.shun(c.to.ID)
	}
}

// stagerCopy is one copy of the bundle on its way to one stager.
type stagerCopy struct {
	race    *race
	to      remote.Member
	receipt piece.Receipt // set if Run succeeds
	link

	received atomic.Int64 // the bytes that the stager has said it has

	// Only the race's goroutine uses the remaining fields.
	number   int           // counts the race's copies in the order in which they were started
	noted    int64         // received, as laggards last saw it
	lastSeen remote.Member // the stager as the roster last described it
	hasRoom  bool          // the stager has reserved room
	isSynced bool          // its receipt has come
	unneeded bool          // the copy was cancelled because three other stagers reserved room first
}

func (r *race) newCopy(to remote.Member) *stagerCopy {
	if now, ok := r.cluster.Roster().Member(to.ID); ok {
		to = now // the stager may have restarted since the race began
	}
	r.stagers.load(to.ID, r.put.Len)
	r.started++
	return &stagerCopy{race: r, to: to, number: r.started, lastSeen: to, link: link{detach: make(chan struct{})}}
}

// Run implements hedge.Transfer. It reserves room, waits until three stagers have done so, and sends the bytes.
func (c *stagerCopy) Run(ctx context.Context) error {
	r := c.race
	defer r.stagers.load(c.to.ID, -r.put.Len)
	put := r.put
	select {
	case <-r.send: // it is a spare, or replaces a copy that has failed
		put.InChain = false
	default:
		put.PassesOn = put.InChain && !c.endsChain()
	}
	upload, err := r.store.Create(ctx, c.to.Peer(), put, c.received.Store)
	if err != nil {
		return err
	}
	defer upload.Abort()
	c.isChainable = upload.InChain()
	r.reserved <- c
	select {
	case <-r.send:
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.follows != nil {
		return c.follow(ctx, upload)
	} else if err := c.sendFrom(ctx, upload, 0); err != nil {
		return err
	}
	c.receipt, err = upload.Commit()
	return err
}

// sendFrom sends the copy's bytes from off on.
func (c *stagerCopy) sendFrom(ctx context.Context, upload *piece.Upload, off int64) error {
	if err := upload.StartAt(off); err != nil {
		return err
	}
	return c.race.in.copyTo(ctx, upload, int(off))
}
