package upload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/piece"
)

const (
	// reserveLate is how long to wait for reservations before asking further stagers.
	reserveLate = 100 * time.Millisecond
	// reserveFor is how long to wait for three reservations in all.
	reserveFor = 2 * time.Second
	// copyLate is the least time that a copy may lag behind the first to finish.
	copyLate = 100 * time.Millisecond
	// copyFor bounds the wait for copies once the body is whole.
	copyFor = 2 * time.Minute
	// watchEvery is how often the stagers of unfinished copies are looked up in the roster.
	watchEvery = 200 * time.Millisecond

	// pollRoom is about how often the bundle at the front of the line asks for room.
	pollRoom = 40 * time.Millisecond

	// A bundle longer than small reserves headroom beyond its length, which stays free for
	// small bundles. Otherwise they could not get in while staging is full and not draining.
	small    = 8 << 20
	headroom = 2 * small
)

// errNoRoom means that fewer than three stagers gave a reservation. No byte was sent.
var errNoRoom = errors.New("no room")

// stage writes three copies of in under an open attempt. When there is no room it waits in line.
func (w *Writer) stage(ctx context.Context, flow Flow, o storage.Outcome, in *incoming) ([]storage.Receipt, error) {
	put := piece.Put{Name: piece.CopyName(o.Gen, o.Attempt), Len: in.storedLen(), AtMost: true}
	if put.Len > small {
		put.Len, put.Headroom = put.Len+headroom, headroom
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
		// The jitter keeps gateways from taking each other's last stager for ever.
		if err := clock.Sleep(ctx, pollRoom/2+rand.N(pollRoom)); err != nil {
			return nil, err
		}
	}
}

// race is one try at three copies. It first reserves room on three stagers, all
// or none, so that uploads never sit on part of the room and starve each other.
// Then it sends the bytes. In both phases a stager that fails is replaced at
// once, and one that lags behind the first to finish is joined by a spare.
//
// When the gateway's own link is the limit, some copy always lags and spares make it
// worse. So spares come out of a budget, unless a copy is far behind.
type race struct {
	*Writer
	put    piece.Put
	in     *incoming
	spares []remote.Member
	events chan event
	send   chan struct{} // closed once three stagers have reserved room
	wait   sync.WaitGroup

	running  map[catalog.NodeID]*running
	reserved map[catalog.NodeID]bool
	receipts []storage.Receipt
}

// running is a copy under way.
type running struct {
	to     remote.Member // as the roster last had it
	cancel context.CancelFunc
	// unneeded means that it was ended because three others had reserved room first.
	unneeded bool
}

// event says that a stager has reserved room, or else that its copy has ended.
type event struct {
	node     catalog.NodeID
	reserved bool
	boot     uint64
	err      error
}

// race returns errNoRoom, or calls reserved and sends the copies.
func (w *Writer) race(ctx context.Context, put piece.Put, in *incoming, reserved func()) ([]storage.Receipt, error) {
	r := &race{Writer: w, put: put, in: in, spares: w.stagers.ranked(put.Name.Gen), send: make(chan struct{}),
		running: map[catalog.NodeID]*running{}, reserved: map[catalog.NodeID]bool{}}
	r.events = make(chan event, 4*len(r.spares)) // two for each try, and an unneeded stager can get a second
	ctx, cancel := context.WithCancel(ctx)
	defer r.wait.Wait() // nothing may read the buffer after this returns
	defer cancel()
	if err := r.reserve(ctx); err != nil {
		return nil, err
	}
	reserved()
	// Busy stagers all answer late, so many may have been asked. If they too got the bytes, they would be busier still.
	for id, c := range r.running {
		c.unneeded = !r.reserved[id]
		if c.unneeded {
			c.cancel()
		}
	}
	close(r.send)
	if err := r.finish(ctx); err != nil {
		return r.receipts, err
	}
	// A bit that flipped in the buffer since its check would be in all three copies.
	return r.receipts, in.checkAgain()
}

func (r *race) reserve(ctx context.Context) error {
	late, limit := time.NewTicker(reserveLate), time.After(reserveFor)
	defer late.Stop()
	for len(r.reserved) < storage.Copies {
		if !r.fill(ctx) {
			return errNoRoom
		}
		select {
		case e := <-r.events:
			r.note(e)
		case <-late.C:
			for range storage.Copies - len(r.reserved) {
				r.start(ctx)
			}
		case <-limit:
			return errNoRoom
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// finish waits for three receipts. The time that the first takes decides when the others are late.
func (r *race) finish(ctx context.Context) error {
	began := time.Now()
	var late, overdue, limit <-chan time.Time
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	for whole := r.in.whole; len(r.receipts) < storage.Copies; {
		if !r.fill(ctx) {
			return errSpoilt
		}
		select {
		case <-whole:
			whole, limit = nil, time.After(copyFor)
		case e := <-r.events:
			r.note(e)
			if e.boot != 0 && len(r.receipts) == 1 {
				took := time.Since(began)
				late, overdue = time.After(max(copyLate, took/2)), time.After(time.Second+3*took)
			}
		case <-late:
			for n := storage.Copies - len(r.receipts); n > 0 && r.stagers.budget.Spend(); n-- {
				r.startSpare(ctx)
			}
		case <-overdue:
			for range storage.Copies - len(r.receipts) {
				r.startSpare(ctx)
			}
			overdue = time.After(time.Since(began))
		case <-watch.C:
			r.watch(ctx)
		case <-limit:
			for id := range r.running {
				r.stagers.shun(id)
			}
			return errSpoilt
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for id := range r.running {
		r.stagers.shun(id)
	}
	r.stagers.budget.Earn(1)
	return nil
}

// watch acts on what the leader knows of the stagers. A machine that loses power closes no connection,
// and if all three do, no copy lags behind another. A copy whose stager has started again can never
// finish, so it is ended. One whose stager has gone silent may yet, so it gets a spare.
func (r *race) watch(ctx context.Context) {
	roster, silent := r.cluster.Roster(), 0
	for id, c := range r.running {
		now, _ := roster.Member(id)
		if now.BootID != c.to.BootID {
			c.cancel()
		} else if c.to.Up && !now.Up {
			silent++
		}
		c.to = now
	}
	for range silent {
		r.startSpare(ctx)
	}
}

func (r *race) startSpare(ctx context.Context) {
	if r.start(ctx) {
		sparesStarted.Inc()
	}
}

func (r *race) note(e event) {
	if e.reserved {
		r.reserved[e.node] = true
		return
	}
	if c := r.running[e.node]; c.unneeded && e.err != nil {
		r.spares = append(r.spares, c.to)
	}
	delete(r.running, e.node)
	delete(r.reserved, e.node)
	if e.err == nil {
		r.receipts = append(r.receipts, storage.Receipt{Node: e.node, BootID: e.boot, Index: storage.CopyIndex})
	} else if !errors.Is(e.err, piece.ErrFull) {
		r.stagers.shun(e.node)
	}
}

// fill starts copies until three are running or done, and reports whether it could.
func (r *race) fill(ctx context.Context) bool {
	for len(r.running)+len(r.receipts) < storage.Copies {
		if !r.start(ctx) {
			return false
		}
	}
	return true
}

func (r *race) start(ctx context.Context) bool {
	if len(r.spares) == 0 {
		return false
	}
	m := r.spares[0]
	r.spares = r.spares[1:]
	if now, ok := r.cluster.Roster().Member(m.ID); ok {
		m = now // it may have started again since the race began
	}
	ctx, cancel := context.WithCancel(ctx)
	r.running[m.ID] = &running{to: m, cancel: cancel}
	r.stagers.load(m.ID, r.put.Len)
	r.wait.Go(func() {
		defer cancel()
		receipt, err := r.copy(ctx, m)
		r.stagers.load(m.ID, -r.put.Len)
		r.events <- event{node: m.ID, boot: receipt.Boot, err: err}
	})
	return true
}

func (r *race) copy(ctx context.Context, to remote.Member) (piece.Receipt, error) {
	upload, err := r.store.Create(ctx, to.Peer(), r.put)
	if err != nil {
		return piece.Receipt{}, err
	}
	defer upload.Abort()
	r.events <- event{node: to.ID, reserved: true}
	select {
	case <-r.send:
	case <-ctx.Done():
		return piece.Receipt{}, ctx.Err()
	}
	if err := r.in.copyTo(ctx, upload); err != nil {
		return piece.Receipt{}, err
	}
	return upload.Commit()
}
