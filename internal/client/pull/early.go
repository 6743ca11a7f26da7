package pull

// This file lets a follower take a step while it is still being pushed, if the pusher allows that. No live file is touched.
// journal/overlap.md has the design.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/client/pull/parts"
	"granary/internal/client/pull/patching"
	"granary/internal/client/pull/spare"
	"granary/internal/clock"
	"granary/internal/format/progress"
	"granary/internal/format/pullpatch"
)

// patchEarly applies the early pieces of the latest attempt at the branch to the spares, and holds those of other files. It ends
// with ctx or once the training seems to be over, and leaves the attempt in p.attempt for the next pull.
func (p *Puller) patchEarly(ctx context.Context, stock spare.Inventory) {
	if len(stock.Live) == 0 {
		return
	} else if p.memory != nil {
		p.locateInMemory(&stock)
	}
	ctx, cancel := context.WithTimeout(ctx, spare.Life)
	defer cancel()
	var bases []string
	var watch pullpatch.Watch
	for _, o := range stock.Live {
		bases, watch.Bases = append(bases, o.SHA256), append(watch.Bases, pullpatch.ShortName(o.SHA256))
	}
	heard, lastHeard := map[string]bool{}, time.Now()
	hear := func(news pullpatch.News) error {
		if news.Attempt != "" && news.Attempt != watch.Attempt {
			p.beginAttempt(news, stock)
			watch.Attempt = news.Attempt
			clear(heard)
		}
		pieces, err := pullpatch.ParseEarly(news.Pieces, bases)
		if p.attempt != nil {
			p.attempt.Add(pieces)
		}
		for _, r := range pieces {
			heard[r.Query()] = true
		}
		watch.Heard, lastHeard = len(heard), time.Now()
		return err
	}
	defer func() { p.attempt.Seal() }()
	longestPause := clock.Doubling(200*time.Millisecond, progress.Hold)
	for failures := 0; ctx.Err() == nil; {
		if p.attempt == nil {
			p.earlySpools.CloseIdle()
		} else if time.Since(lastHeard) > pullpatch.AttemptLife {
			p.attempt.Seal()
		}
		asked := time.Now()
		if err := p.Hub.WatchEarly(ctx, p.Revision, watch, hear); err != nil && !hubapi.Transient(err) {
			return // The hub may be too old.
		} else if time.Since(asked) < progress.Hold/2 {
			failures++
			_ = clock.Sleep(ctx, rand.N(longestPause(failures)))
		} else {
			failures = 0
		}
	}
}

// locateInMemory corrects the inventory of a follower that has no folder. It lets pieces take as much room as in a pull.
func (p *Puller) locateInMemory(stock *spare.Inventory) {
	held := p.memory.Bases(folder.Revision{})
	stock.Room, p.earlySpools.InMemory = 0, true
	for i, o := range stock.Live {
		if at := slices.IndexFunc(held, func(b folder.Base) bool { return b.ETag == o.SHA256 }); at >= 0 {
			stock.Live[i].Path, stock.Room = held[at].Path, stock.Room+o.Size/16
		}
	}
}

func (p *Puller) beginAttempt(news pullpatch.News, stock spare.Inventory) {
	p.endAttempt()
	p.earlySpools.GiveUp()
	var next parts.Fetcher = parts.HubOnly{}
	if p.Fetcher != nil {
		next = p.Fetcher("")
	}
	f := &patching.Fetcher{Next: next, Shared: true, Spools: &p.earlySpools, Density: &p.density,
		Ready: func() (int64, error) { return stock.Room, nil }}
	if p.memory != nil {
		f.Live = p.memory.Live
	}
	p.attempt = patching.BeginAttempt(f, p.Hub, news.Attempt, news.Signers, stock.Live, stock.Spares, stock.Dir)
}

func (p *Puller) endAttempt() {
	p.attempt.End()
	p.attempt = nil
}

// patchAfterEarly applies the plans, other than what has been applied early. If a file then comes out wrong, the attempt was not the
// one that has been committed, and it applies all of that file's plan.
func (try *pullTry) patchAfterEarly(ctx context.Context, files []*assemble.File, plans *patching.Plans, room func() (int64, error)) error {
	err := try.patch(ctx, assemble.NewPatching(&try.progress.Done), plans, room)
	try.attempt.End()
	inVain := slices.DeleteFunc(slices.Clone(files), func(f *assemble.File) bool {
		return !f.Disown(&try.progress.Done) || f.Reused != nil // That has lost its base, and is mended by parts.
	})
	if try.hasAdopted && len(inVain) == 0 {
		try.early = try.attempt.Received()
	}
	if err != nil || len(inVain) == 0 {
		return err
	}
	return try.patch(ctx, assemble.NewPatching(&try.progress.Done, inVain...), plans, room)
}
