package cache

// This file spares pages that only one gateway wants the way through their owner.
//
// An owner that is asked for pages which it lacks, and which nobody has asked for lately, refers the caller to the stagers. If no stager
// has them, the caller asks again. Whoever asks next is served by the owner. So however large a crowd is, the stagers send a page twice at
// most and the hosts once, and what is cached is never read from either. See journal/passing-copies-on.md.

import (
	"context"
	"errors"
	"time"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/piece"
)

var errReferred = errors.New("the owner says to read from the stagers")

const (
	// referralsKept is how many pages an owner remembers having referred.
	referralsKept = 16 << 10
	// referredSilence is how long a referred read waits for stagers that send nothing, before it turns to the owner.
	referredSilence = 2 * time.Second
)

// refers decides whether the gateway that asks for these pages is to read them from the stagers. A few may be cached or
// referred already, since neighbouring ranges share a page.
func (c *Cache) refers(s span) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	fresh := 0
	for i := s.First; i < s.End; i++ {
		if k := keyOf(s.Ref, i); !c.has(k) && !c.referred.Contains(k) {
			fresh++
		}
	}
	if 2*fresh <= s.End-s.First {
		return false
	}
	for i := s.First; i < s.End; i++ {
		c.referred.Add(keyOf(s.Ref, i), struct{}{})
	}
	return true
}

// borrow fetches the pages that are left from another gateway, or from the stagers if it says so.
func (f *fill) borrow(ctx context.Context, from lender) error {
	turns := f.peerTurns
	if f.pages[0].index == tableIndex {
		turns = f.tableTurns
	}
	ask := func(mayRefer bool) error {
		return f.try(ctx, turns, func(ctx context.Context, done func(bundle.Edges)) error {
			return f.peers.read(ctx, from, mayRefer, f.check, f.pages, done)
		}, fromPeer)
	}
	err := ask(f.pages[0].index != tableIndex && !from.cachedOnly && !f.view.self.cutOff)
	if !errors.Is(err, errReferred) {
		return err
	}
	if err = f.try(ctx, turns, f.readStagers, fromOrigin); err == nil || errors.Is(err, bundleread.ErrGone) || errors.Is(err, errNewSources) {
		return err
	}
	return ask(false)
}

func (f *fill) readStagers(ctx context.Context, done func(bundle.Edges)) error {
	ctx, stop := piece.UntilSilent(ctx, referredSilence)
	defer stop()
	return f.readPages(ctx, f.origin.ReadFromStagers, func(edges bundle.Edges) {
		piece.ReportProgress(ctx, 1)
		done(edges)
	})
}
