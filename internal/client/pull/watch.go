package pull

// This file keeps a request open at the hub, so that a follower hears at once when its revision moves.

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
)

// pollEvery is the mean time between two requests that the hub does not hold, because it refuses them or is too old.
const pollEvery = 2 * time.Second

// news is the hub's last word on the revision.
type news struct {
	head     progress.Head    // the last that the hub gave
	preview  *hubcall.Preview // of its commit, or nil
	err      error            // why it gives none now
	outdated chan struct{}    // closed when there is later news
}

// takePreview returns the preview only once, since its passes grow old. Only the follower's own goroutine may call it.
func (n *news) takePreview() (preview *hubcall.Preview) {
	preview, n.preview = n.preview, nil
	return preview
}

type watch struct {
	stop func()

	mu     sync.Mutex
	news   *news
	onHead func(progress.Head)
}

func (p *Puller) startWatch(ctx context.Context, first progress.Head) *watch {
	w := &watch{news: &news{head: first, outdated: make(chan struct{})}}
	w.stop = inBackground(ctx, func(ctx context.Context) { w.run(ctx, p) })
	return w
}

// inBackground runs work until ctx ends or stop is called. stop waits for it.
func inBackground(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (w *watch) latest() *news {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.news
}

// notify has onHead called with each head that the hub gives from now on. It replaces the last such function, and may be nil.
func (w *watch) notify(onHead func(progress.Head)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onHead = onHead
}

func (w *watch) run(ctx context.Context, p *Puller) {
	longestPause := clock.Doubling(200*time.Millisecond, 2*pollEvery)
	for failures, answered := 0, time.Now(); ctx.Err() == nil; {
		known, asked := w.latest().head, time.Now()
		ask := known
		if w.latest().err != nil {
			ask = progress.Head{} // That the revision is back is news too.
		}
		head, preview, err := p.Hub.NextHead(ctx, p.Revision, ask, p.wishAfter(known))
		if errors.Is(err, hubcall.ErrOldNews) {
			if time.Since(asked) > hubcall.WarmEvery { // The connections have closed, and catching up will need them all.
				go p.Hub.Warm(ctx, parts.MostPatchesAtOnce)
			}
			answered = time.Now()
			continue
		} else if err != nil && hubapi.Transient(err) {
			failures++
			if time.Since(answered) > hubcall.Brief {
				w.tell(known, nil, p.unconfirmed(err))
			}
			_ = clock.Sleep(ctx, rand.N(longestPause(failures)))
			// The gateway may have been the last that had this server's reports.
			p.reporter.repeat()
			p.preparations.repeat()
			continue
		}
		failures, answered = 0, time.Now()
		if err != nil {
			head, err = known, p.unconfirmed(err)
		}
		p.reporter.note(head.Commit, head.Serial)
		p.preparations.note(head.Prepared, head.Serial)
		w.tell(head, preview, err)
		if head == known {
			_ = clock.Sleep(ctx, pollEvery/2+rand.N(pollEvery)-time.Since(asked))
		}
	}
}

// wishAfter returns the wish for a preview of the head that follows this one, or nil if that would probably be of no use.
func (p *Puller) wishAfter(known progress.Head) *pullpatch.Wish {
	wish, last := &pullpatch.Wish{Include: p.Include, Exclude: p.Exclude}, p.followed.Load()
	// A prepared commit is the likeliest to come next, and needs no preview.
	if known.Prepared != "" || last != nil && len(last.All) > pullpatch.MostPreviewed || len(wish.Query()) > pullpatch.MaxWishLen {
		return nil
	}
	return wish
}

func (w *watch) tell(head progress.Head, preview *hubcall.Preview, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && w.onHead != nil {
		w.onHead(head)
	}
	if head != w.news.head || err != nil || w.news.err != nil {
		close(w.news.outdated)
		w.news = &news{head, preview, err, make(chan struct{})}
	}
}
