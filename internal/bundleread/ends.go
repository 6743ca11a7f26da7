package bundleread

// The blocks of a patch and of its intermediate are cut at different places. So two reads that meet both need the one block of the
// intermediate that lies across the place, and its megabyte of the base. Each further level of a chain adds as much. This file lets the first fetch that for both.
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

// borrowedEnd is the part of a run that another read's end has.
type borrowedEnd struct {
	end  *sharedEnd
	part run
}

// part returns the chunks [from, to) of the run, in the same memory.
func (r run) part(from, to int) run {
	start := r.table.Offset(r.from)
	return run{r.chosen, from, to, r.frames[r.table.Offset(from)-start : r.table.Offset(to)-start]}
}

// readSharingEnds fills a run by calls of read, apart from the ends that other reads have lately fetched or are fetching.
// It offers so many ends on each side.
func (r *rebuilding) readSharingEnds(ctx context.Context, wanted run, ends int, read func(context.Context, run) error) (err error) {
	own, offered, borrowed := r.divide(wanted, ends, mayAskHosts(ctx))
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
		if b := borrowed[i]; !b.end.fill(ctx, b.part) {
			err = read(ctx, b.part)
		}
	}
	return err
}

// divide takes the ends of a run that other reads offer. It returns what is left, and offers those of its ends that border on no other read.
func (r *rebuilding) divide(wanted run, ends int, isCold bool) (own run, offered []*sharedEnd, borrowed []borrowedEnd) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own = wanted
	for before, all := -1, r.ends.Keys(); len(borrowed) > before; { // Taking one end may bring the next into reach.
		before = len(borrowed)
		for _, e := range all {
			switch {
			case e.of.ref != own.ref || e.isCold != isCold || e.of.to <= own.from || e.of.from >= own.to || own.from == own.to || !r.isRecent(e):
			case e.of.from <= own.from:
				borrowed, own = append(borrowed, borrowedEnd{e, own.part(own.from, min(e.of.to, own.to))}), own.part(min(e.of.to, own.to), own.to)
			case e.of.to >= own.to:
				borrowed, own = append(borrowed, borrowedEnd{e, own.part(e.of.from, own.to)}), own.part(own.from, e.of.from)
			}
		}
	}
	offer := func(from, to int) {
		e := &sharedEnd{of: run{chosen: own.chosen, from: from, to: to}, isCold: isCold, ready: make(chan struct{})}
		r.ends.Add(e, struct{}{})
		offered = append(offered, e)
	}
	first, last := own, own
	for range ends {
		if first.len() > endLen && own.from == wanted.from {
			to := own.table.ChunkAt(own.table.Offset(first.from) + endLen)
			offer(first.from, to)
			first = first.part(to, first.to)
		}
		if last.len() > endLen && own.to == wanted.to {
			from := own.table.ChunkAt(own.table.Offset(last.to) - endLen)
			offer(from, last.to)
			last = last.part(last.from, from)
		}
	}
	return own, offered, borrowed
}

func (r *rebuilding) isRecent(e *sharedEnd) bool {
	_, ok := r.ends.Fresh(e)
	return ok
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
