package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/piece"
)

// fill fetches consecutive pages of one bundle for all the readers who wait for them. It belongs to no request, so
// it carries on if the client that caused it hangs up. Each page is given to its readers as soon as it arrives. If
// a source fails, the next one is asked only for the pages that are left.
type fill struct {
	*Cache
	ref   bundle.Ref
	check pageCheck
	share share    // that of the first page
	view  *view    // the gateways as they were when from was chosen
	from  []lender // the gateways to try before the origin
	pages []*page  // the pages that are still to be loaded; the fill has pinned each

	arrived *atomic.Int64 // the bytes that have come from any source, checked or not
}

const (
	// giveUpAfter is how long a fill waits for a source that makes no progress. Progress is a finished page, or one
	// more block's worth of bytes. Bytes must count too, because a page comes from ten hosts at once, so on slow
	// links none of it is ready until nearly all of it is.
	giveUpAfter = time.Minute
	// keepUnread is how long pages that were read ahead stay pinned for a reader that has not come yet.
	keepUnread = 3 * time.Second
)

func (f *fill) run() {
	all := f.pages
	err := f.fetch()
	for _, p := range f.pages {
		f.failed(p, err)
		f.release(p)
	}
	time.AfterFunc(keepUnread, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, p := range all {
			f.memory.dropUnreadPin(p)
		}
	})
}

func (f *fill) fetch() (err error) {
	if f.check, err = f.checkFor(f.ctx, f.ref, f.pages[0].index); err != nil {
		return err
	}
	for {
		if err := f.trySources(); !errors.Is(err, errNewSources) {
			return err
		}
		f.view, f.from = f.peers.current(), f.peers.lenders(f.share)
	}
}

// errNewSources means that a gateway has stepped aside or come back, so the fill must choose its sources again.
var errNewSources = errors.New("the gateways' ranks have changed")

// watchRanks calls cancel if this gateway steps aside or comes back, or if a lender steps aside, before ctx ends.
func (f *fill) watchRanks(ctx context.Context, cancel context.CancelCauseFunc) {
	was, lenders := f.view, f.from
	go func() {
		for clock.Sleep(ctx, time.Second) == nil {
			now := f.peers.current()
			if now.self.cutOff != was.self.cutOff || slices.ContainsFunc(lenders, func(l lender) bool { return now.isCutOff(l.Name) }) {
				cancel(errNewSources)
			}
		}
	}()
}

// trySources tries each lender, and then the origin.
func (f *fill) trySources() error {
	ctx, cancel := context.WithCancelCause(f.ctx)
	defer cancel(nil)
	f.watchRanks(ctx, cancel)
	for _, s := range f.from {
		err := f.borrow(ctx, s)
		if err == nil || errors.Is(err, bundleread.ErrGone) || errors.Is(err, errNewSources) {
			return err
		}
		if errors.Is(err, bundleread.ErrUnreadable) {
			break // any other gateway would only ask the same owner again
		}
	}
	return f.try(ctx, f.originTurns, f.readOrigin, fromOrigin)
}

// try waits for a turn, and runs read on the pages that are left. read checks each page in order, and calls done with its edges.
func (f *fill) try(ctx context.Context, turns *semaphore.Weighted, read func(ctx context.Context, done func(bundle.Edges)) error, from traffic) error {
	if err := turns.Acquire(ctx, 1); err != nil {
		return f.whyEnded(ctx)
	}
	defer turns.Release(1)
	for _, p := range f.pages {
		f.allocate(p)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(giveUpAfter, cancel)
	defer stalled.Stop()
	ctx = piece.WithProgress(ctx, func(n int) {
		if total := f.arrived.Add(int64(n)); total%blockLen < int64(n) {
			stalled.Reset(giveUpAfter)
			// Count this as a read. Otherwise a hub whose readers are all waiting would look idle, and the leader
			// would start audits.
			f.reads.Add(1)
		}
	})
	err := read(ctx, func(edges bundle.Edges) {
		stalled.Reset(giveUpAfter)
		p := f.pages[0]
		f.pages = f.pages[1:]
		f.loaded(p, edges, from)
		f.release(p)
	})
	switch {
	case len(f.pages) == 0:
		return nil
	case ctx.Err() != nil:
		return f.whyEnded(ctx)
	}
	return err
}

// whyEnded is the error of a try whose context has ended.
func (f *fill) whyEnded(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), errNewSources) {
		return errNewSources
	}
	return fmt.Errorf("generation %d: %w: nothing arrived in time", f.ref.Gen, bundleread.ErrUnreadable)
}

func (f *fill) readOrigin(ctx context.Context, done func(bundle.Edges)) error {
	return f.readPages(ctx, f.origin.Read, done)
}

// readPages loads the pages that are left with one of the Origin's reads.
func (f *fill) readPages(ctx context.Context, read func(context.Context, bundle.Ref, bundle.Table, int, [][]byte, func(bundle.Edges)) error, done func(bundle.Edges)) error {
	f.cutFrames(ctx, done)
	if len(f.pages) == 0 {
		return nil
	}
	first := f.pages[0]
	if first.index == tableIndex {
		table, err := f.origin.Table(ctx, f.ref)
		if err != nil {
			return err
		}
		copy(first.data, table)
		if err := f.check.run(first, bundle.Edges{}); err != nil {
			return fmt.Errorf("%w: %w", bundleread.ErrUnreadable, err)
		}
		done(bundle.Edges{})
		return nil
	}
	dst := make([][]byte, len(f.pages))
	for i, p := range f.pages {
		dst[i] = p.data
	}
	return read(ctx, f.ref, f.check.table, f.check.start(first.index), dst, done)
}

// arrivedFor is how many bytes have come for the fill that is loading a page, or 0 if there is none.
func (c *Cache) arrivedFor(k key) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.memory.pages[k]; p != nil && p.filling {
		return p.arrived.Load()
	}
	return 0
}

// loaded records that a page has been loaded and checked, and wakes its readers.
func (c *Cache) loaded(p *page, edges bundle.Edges, from traffic) {
	c.count(from, p.len)
	c.mu.Lock()
	defer c.mu.Unlock()
	p.edges, p.filling, p.checked = edges, false, time.Now()
	close(p.ready)
	c.note(p)
}

// failed gives err to the readers who wait for a page. Later readers start a new load.
func (c *Cache) failed(p *page, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.err = err
	close(p.ready)
	c.memory.forget(p)
	c.memory.dropUnreadPin(p)
}
