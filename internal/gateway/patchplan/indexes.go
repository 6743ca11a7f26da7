package patchplan

// This file keeps an index of the previous version for each upload that is under way.

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/likeness"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

const (
	// indexedPerByte is how many times its own size a bundle can have indexed. So a small upload reads few chunk tables.
	indexedPerByte = 1 << 15
	// indexedChunk is the mean size of chunks that an index has room for. The real mean is a sixth more.
	indexedChunk = 55 << 10
	// indexWithin is longer than a listing may take, since the tables may have to come from the hosts.
	indexWithin = time.Minute
	// idleAfter is how long after its last use an index gives way to another.
	idleAfter = 30 * time.Second
	// stalePerGB is for how long an index is used without a look at the repository, where each of many ranks may be
	// committing. It is some thirty times as long as making it takes.
	stalePerGB = 70 * time.Millisecond
)

// kind says which files an index has. A bundle is compared with the kinds in order.
type kind int

const (
	nearest kind = iota // the previous version, or else the sources of a fork
	others              // the sources, if the previous version has other weights
	kinds
)

type indexKey struct {
	upload.Target
	kind kind
}

// index is what the bundles of one target are compared with.
type index struct {
	files   []*file
	size    int64 // of the files
	began   time.Time
	used    time.Time   // guarded by indexes.mu
	wasCold atomic.Bool // the last bundle that resembled it was left for later

	ready   chan struct{} // closed once the fields below are set
	leads   *likeness.Index
	origins origins
	failed  bool // some of the files are left out, which a later try may not have to
}

func (x *index) isReady() bool {
	select {
	case <-x.ready:
		return true
	default:
		return false
	}
}

// await reports whether the index has become ready in time.
func (x *index) await(within time.Duration) bool {
	select {
	case <-x.ready:
	case <-time.After(within):
	}
	return x.isReady()
}

// chunksIn is how many chunks an index needs room for. Each file ends in a short chunk, and has a term or two.
func chunksIn(size int64, files int) int { return int(size/indexedChunk) + 16*files }

func indexMemory(size int64, files int) int64 {
	const perFile = 1 << 10
	return int64(likeness.MemoryPerChunk*chunksIn(size, files) + perFile*files)
}

// indexes never gives up a nearest one that is in use, or uploads that do not all fit would make them again and again.
type indexes struct {
	room  *fair.Pool
	mu    sync.Mutex
	byKey map[indexKey]*index
}

// Expect begins the index for an upload of so many bytes, which the client has yet to cut into chunks.
func (p *Planner) Expect(to upload.Target, size int64) {
	if !p.isOff() && size >= leastSize {
		go p.indexFor(indexKey{to, nearest}, size)
	}
}

// indexFor returns the index for so many bytes of an upload, which may not be ready yet. It returns nil if there is nothing to compare with.
func (p *Planner) indexFor(to indexKey, size int64) *index {
	if x := p.indexes.find(to, func(x *index) bool { return time.Since(x.began) < stalePerGB*time.Duration(x.size/1e9) }); x != nil {
		return x
	}
	fresh := &index{began: time.Now(), used: time.Now(), ready: make(chan struct{})}
	listed, err := p.listings.share(to, func(ctx context.Context) []*file { return p.previous(ctx, to.Target, to.kind) })
	for _, f := range listed {
		if indexMemory(fresh.size+f.Size, len(fresh.files)+1) <= 2*p.indexes.room.Share() {
			fresh.files, fresh.size = append(fresh.files, new(*f)), fresh.size+f.Size
		}
	}
	if err != nil { // The list may have been cut short, so an index from before the delay is better.
		if x := p.indexes.find(to, func(*index) bool { return true }); x != nil {
			return x
		}
	}
	if len(fresh.files) == 0 {
		return nil
	}
	x := p.indexes.findOrAdd(to, fresh, fresh.size/indexedPerByte <= size)
	if x == fresh {
		go p.build(to.Target, x)
	}
	return x
}

// find returns the target's index, if it has one that suits.
func (xs *indexes) find(to indexKey, suits func(*index) bool) *index {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	return xs.findLocked(to, suits)
}

func (xs *indexes) findLocked(to indexKey, suits func(*index) bool) *index {
	x := xs.byKey[to]
	if x == nil || !suits(x) || x.isReady() && x.failed {
		return nil
	}
	x.used = time.Now()
	return x
}

// findOrAdd returns the target's index if that is of the same files as fresh. Otherwise it adds fresh, if it may and has room.
func (xs *indexes) findOrAdd(to indexKey, fresh *index, mayAdd bool) *index {
	xs.mu.Lock()
	defer xs.mu.Unlock()
	if x := xs.findLocked(to, func(x *index) bool {
		return slices.EqualFunc(x.files, fresh.files, func(a, b *file) bool { return a.ID == b.ID })
	}); x != nil || !mayAdd {
		return x
	}
	fitsWithout := func(isSpare func(indexKey, *index) bool) bool {
		for other, x := range xs.byKey {
			if isSpare(other, x) {
				delete(xs.byKey, other)
				xs.room.Release(uint64(other.User.Share()), indexMemory(x.size, len(x.files)))
			}
		}
		return xs.room.TryAcquire(uint64(to.User.Share()), indexMemory(fresh.size, len(fresh.files)))
	}
	if !fitsWithout(func(other indexKey, x *index) bool { return other == to || time.Since(x.used) > idleAfter }) &&
		!fitsWithout(func(other indexKey, _ *index) bool { return other.kind > to.kind }) {
		arrived.WithLabelValues("no_memory").Inc()
		return nil
	}
	xs.byKey[to] = fresh
	return fresh
}

// build reads the chunk tables of those of an index's files that the user may read.
func (p *Planner) build(to upload.Target, x *index) {
	defer close(x.ready)
	ctx, cancel := context.WithTimeout(context.Background(), indexWithin)
	defer cancel()
	ctx, account := memory.Open(ctx, p.budget, indexWithin)
	defer account.Close()
	memory.Identify(ctx, to.User.Share())
	err := memory.Repeatable(ctx, func() error {
		x.leads, x.origins = likeness.NewIndex(chunksIn(x.size, len(x.files))), origins{}
		readable, err := p.lookUp(ctx, to.User, x.files)
		if err != nil {
			return err
		}
		records := make([]files.Located, len(readable))
		for i, f := range readable {
			records[i] = *f.record
			x.origins.note(f, to)
		}
		all, err := p.Files.Joined(ctx, records)
		if err != nil {
			return err
		}
		return p.Files.EachTerm(ctx, all, func(i int, table bundle.Table) error {
			t := all.Terms[i]
			x.leads.Add(all.Refs[t.Bundle], table, int(t.Start), int(t.End))
			return nil
		})
	})
	if err != nil {
		x.failed = true
		slog.Warn("cannot read the previous version's chunk tables, so some bundles are staged plain", "repo", to.Repo, "error", err)
	}
}
