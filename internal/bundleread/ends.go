package bundleread

// The blocks of a patch and of its intermediate are cut at different places. So two reads that meet both need the one block of the
// intermediate that lies across the place, and its megabyte of the base. This file lets the first fetch that for both.
//
// A read fetches its own part and offers that part's ends before it waits for any other read, so no two wait for each other.

import (
	"context"
	"slices"
)

// endLen covers one block, and the chunks in which it starts and ends.
const endLen = 5 << 18

// sharedEnd is the first or last chunks of a run that some read fetches.
type sharedEnd struct {
	of     run  // has no frames
	isCold bool // the read may wait for hosts, so only such reads wait for it
	ready  chan struct{}
	frames []byte // is set before ready is closed, unless the read has failed
}

// part returns the chunks [from, to) of the run, in the same memory.
func (r run) part(from, to int) run {
	start := r.table.Offset(r.from)
	return run{r.chosen, from, to, r.frames[r.table.Offset(from)-start : r.table.Offset(to)-start]}
}

// readSharingEnds fills a run by calls of read, apart from the ends that other reads have lately fetched or are fetching.
func (r *rebuilding) readSharingEnds(ctx context.Context, wanted run, read func(context.Context, run) error) (err error) {
	own, offered, borrowed := r.divide(wanted, mayAskHosts(ctx))
	if own.from < own.to {
		err = read(ctx, own)
	}
	for _, e := range offered {
		if err == nil {
			e.frames = slices.Clone(own.part(e.of.from, e.of.to).frames)
		} else {
			r.ends.Remove(e)
		}
		close(e.ready)
	}
	for i := 0; i < len(borrowed) && err == nil; i++ {
		part := wanted.part(max(wanted.from, borrowed[i].of.from), min(wanted.to, borrowed[i].of.to))
		if !borrowed[i].fill(ctx, part) {
			err = read(ctx, part)
		}
	}
	return err
}

// divide takes the ends of a run that other reads offer. It returns what is left, and offers those of its ends that border on no other read.
func (r *rebuilding) divide(wanted run, isCold bool) (own run, offered, borrowed []*sharedEnd) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own = wanted
	for _, e := range r.ends.Keys() {
		_, isRecent := r.ends.Fresh(e)
		switch {
		case !isRecent || e.isCold != isCold || e.of.ref != own.ref || e.of.to <= own.from || e.of.from >= own.to || own.from == own.to:
		case e.of.from <= own.from:
			own, borrowed = own.part(min(e.of.to, own.to), own.to), append(borrowed, e)
		case e.of.to >= own.to:
			own, borrowed = own.part(own.from, e.of.from), append(borrowed, e)
		}
	}
	offer := func(from, to int) {
		e := &sharedEnd{of: run{chosen: own.chosen, from: from, to: to}, isCold: isCold, ready: make(chan struct{})}
		r.ends.Add(e, struct{}{})
		offered = append(offered, e)
	}
	if own.len() > endLen && own.from == wanted.from {
		offer(own.from, own.table.ChunkAt(own.table.Offset(own.from)+endLen))
	}
	if own.len() > endLen && own.to == wanted.to {
		offer(own.table.ChunkAt(own.table.Offset(own.to)-endLen), own.to)
	}
	return own, offered, borrowed
}

// fill waits for the end, and copies and checks a part of it. It reports whether that has succeeded.
func (e *sharedEnd) fill(ctx context.Context, part run) bool {
	select {
	case <-e.ready:
	case <-ctx.Done():
		return false
	}
	if e.frames == nil {
		return false
	}
	copy(part.frames, run{e.of.chosen, e.of.from, e.of.to, e.frames}.part(part.from, part.to).frames)
	return part.table.Check(part.from, part.to, part.frames) == nil
}
