package recode

// This file counts the work that a stager has been sent. That decides which bundle goes next, and how many cores share one.

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/upload"
)

// backlog has the bundles that have come and are not coded yet. The zero value is ready.
type backlog struct {
	unbegun atomic.Int64 // the bytes of those whose spans have not been cut
	offered atomic.Int64 // how many have come as offers

	mu   sync.Mutex
	runs map[upload.Flow]*atomic.Int64 // the bytes that each has left
}

// work is one bundle of a backlog.
type work struct {
	size  int64
	left  *atomic.Int64 // of its run
	begin func()        // counts once, however often it is called
	end   func()
}

// add counts a bundle until its end is called.
func (b *backlog) add(flow upload.Flow, size int64) work {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.runs == nil {
		b.runs = map[upload.Flow]*atomic.Int64{}
	}
	if b.runs[flow] == nil {
		b.runs[flow] = new(atomic.Int64)
	}
	w := work{size: size, left: b.runs[flow], begin: sync.OnceFunc(func() { b.unbegun.Add(-size) })}
	w.left.Add(size)
	b.unbegun.Add(size)
	w.end = func() {
		w.begin()
		b.mu.Lock()
		defer b.mu.Unlock()
		if w.left.Add(-size) == 0 {
			delete(b.runs, flow)
		}
	}
	return w
}

// Load is a stager's pushed bundles that are not coded yet, as a percentage of its cores. A bundle can keep two or three cores busy.
type Load uint8

// Allows reports whether a stager with so many cores may have so many bundles.
func (l Load) Allows(bundles int64, cores int) bool {
	return l == 0 || bundles <= int64(max(cores*int(l)/100, 1))
}

// enter counts an offer until leave is called. It first waits for the load to allow it, and calls waiting if it does not.
func (b *backlog) enter(ctx context.Context, most Load, waiting func()) (leave func(), _ error) {
	const lookEvery = 15 * time.Millisecond
	waiting = sync.OnceFunc(waiting)
	for !most.Allows(b.offered.Add(1), runtime.GOMAXPROCS(0)) {
		b.offered.Add(-1)
		waiting()
		if err := clock.Sleep(ctx, lookEvery); err != nil {
			return nil, err
		}
	}
	return sync.OnceFunc(func() { b.offered.Add(-1) }), nil
}

// spanLen begins a bundle, and returns the length for its spans. Long ones cost less. They are short enough that the bundles behind
// them keep the other cores busy meanwhile, and end later.
func (b *backlog) spanLen(w work) int {
	w.begin()
	spans := max(w.size*2*int64(runtime.GOMAXPROCS(0))/(b.unbegun.Load()+w.size), w.size/longestSpan, 1)
	return int(w.size/spans + 1)
}

// longestSpan bounds how long a small step waits for a core, to about a tenth of a second.
const longestSpan = xet.MaxBundleDecoded / 3
