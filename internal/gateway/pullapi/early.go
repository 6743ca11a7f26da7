package pullapi

// This file tells a branch's followers of a push that is under way, and gives them its pieces: see early.go in package pullpatch.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/pushedblocks"
)

// Stop ends the streams of early pieces, now and from now on, so that the gateway can stop.
func (s *Server) Stop() { s.stop() }

// watchEarly answers a pullpatch.Watch for progress.Hold. That reveals only offsets, and access is checked again for each piece.
func (c *call) watchEarly() error {
	watch := pullpatch.WatchIn(c.Request.URL.Query())
	if len(watch.Bases) > pullpatch.MaxFiles {
		return api.Invalid("a watch can name at most %d files", pullpatch.MaxFiles)
	}
	ctx, cancel := context.WithTimeout(c.Request.Context(), progress.Hold)
	defer cancel()
	defer context.AfterFunc(c.stopping, cancel)()
	memory.Restart(ctx)
	c.w.Header().Set("Content-Type", "application/cbor-seq")
	c.w.Header().Set("Cache-Control", "no-store")
	c.w.Header().Set("X-Accel-Buffering", "no")
	listener := newListener(watch)
	var pulses <-chan time.Time
	if api.Flag(c.Request.URL.Query().Get(progress.PulseParameter)) {
		pulses = time.Tick(progress.PulseEvery)
	}
	for isPulseDue := false; ; {
		all, changed := c.patches.pushed.Notices.Latest(c.repo.ID, c.Request.PathValue("branch"))
		if news, notices := listener.next(all); len(notices) > 0 || isPulseDue {
			if news.Attempt != "" {
				news.Signers = c.patches.signers()
			}
			c.patches.pushed.Expect(c.repo.ID, notices)
			if cbor.NewEncoder(c.w).Encode(news) != nil || http.NewResponseController(c.w).Flush() != nil {
				return nil
			}
		}
		_ = clock.Sleep(ctx, remote.Beat) // A fleet's gateway would otherwise write each notice to each follower by itself.
		select {
		case <-changed:
			isPulseDue = false
		case <-pulses:
			isPulseDue = true
		case <-ctx.Done():
			return nil
		}
	}
}

// listener works out what one stream has yet to say.
type listener struct {
	watch   pullpatch.Watch
	numbers map[string]int // of the watch's bases
	attempt string
	read    int  // how many of its notices have been looked at
	isNamed bool // the stream has named it
}

func newListener(w pullpatch.Watch) *listener {
	l := &listener{watch: w, numbers: map[string]int{}}
	for i, base := range w.Bases {
		l.numbers[base] = i
	}
	return l
}

// next takes all the notices of the latest attempt. It returns those that are news to the follower, also as a message.
func (l *listener) next(all []pushedblocks.Notice) (news pullpatch.News, notices []pushedblocks.Notice) {
	if len(all) == 0 {
		return news, nil
	}
	if all[0].Attempt != l.attempt || len(all) < l.read {
		l.attempt, l.read, l.isNamed = all[0].Attempt, 0, false
	}
	for _, n := range all[l.read:] {
		if number, isWatched := l.numbers[pullpatch.ShortName(n.Base())]; isWatched {
			notices, news.Pieces = append(notices, n), pullpatch.AppendEarly(news.Pieces, number, n.Request)
		}
	}
	hasThem := l.attempt == l.watch.Attempt && len(notices) == l.watch.Heard
	l.read, l.watch.Attempt = len(all), ""
	if hasThem || len(notices) == 0 {
		return news, nil
	}
	if !l.isNamed {
		news.Attempt, l.isNamed = l.attempt, true
	}
	return news, notices
}

// earlyBlocks is like committedBlocks, for a piece that its pusher has let the repository's readers have.
func (c *call) earlyBlocks(asked pullpatch.Named) ([]byte, error) {
	gone := api.Errorf(http.StatusGone, "the hub does not have this piece of a push that is under way")
	n, found := c.patches.pushed.Notices.Find(c.Request.Context(), c.repo.ID, asked)
	if !found {
		return nil, gone
	} else if _, err := c.readable(n.Base()); err != nil {
		return nil, err
	}
	blocks, err := c.patches.get(c.Request.Context(), fmt.Sprint("early ", n.Record, " ", asked), func(ctx context.Context) (blocks []byte, _ error) {
		err := c.patches.pushed.EachEarly(ctx, n, func(b pushed.Block) error {
			blocks = pullpatch.AppendBlock(blocks, pullpatch.Block{Len: b.Request.Len(), Coded: b.Coded, Waypoints: b.Waypoints})
			return memory.Use(ctx, int64(len(b.Coded)))
		})
		return blocks, err
	})
	if errors.Is(err, pushedblocks.ErrNotInFeed) {
		return nil, gone
	}
	return blocks, err
}
