package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/parallel"
	"granary/internal/piece"
)

// index knows which shards the catalog lists on each host. A leader builds it with one walk, and then
// applies each command's changes to it. Placement, commits and stagers' inventories do not wait for it.
//
// It only says which rows and which parts of a disk are worth reading. Whatever is marked,
// repaired or deleted is decided from the catalog's own rows.
type index struct {
	start sync.Once
	built chan struct{}

	mu      sync.Mutex
	changes *catalog.Follower
	asOf    uint64             // the command at which the build found out which buckets there are
	buckets map[uint64]*bucket // by first generation
	domains *domainMap
}

// keepIndex is a step that starts the build, and afterwards keeps the changes from piling up.
func (l *leader) keepIndex() error {
	_, err := l.currentIndex(l.ctx)
	return err
}

// currentIndex waits until the index is built, and brings it up to the local catalog.
func (l *leader) currentIndex(ctx context.Context) (*index, error) {
	x := l.index
	x.start.Do(func() {
		x.changes = l.Feed.Follow(l.ctx)
		l.work.Go(func() {
			if clock.Retry(l.ctx, clock.Forever, clock.Steady(tick), l.buildIndex) == nil {
				close(x.built)
			}
		})
	})
	select {
	case <-x.built:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	meta, err := l.meta()
	if err = cmp.Or(err, l.ctx.Err()); err != nil { // no changes are collected after the tenure
		return nil, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, c := range x.changes.Take(meta.LastCommand) {
		x.apply(c)
	}
	return x, nil
}

// buildIndex reads every bucket, on half of the cores.
func (l *leader) buildIndex() error {
	// A command that was running when the following began brings no changes, so it must be in what is read.
	if err := l.confirm(l.ctx); err != nil {
		return err
	}
	x, began := l.index, time.Now()
	var buckets []*bucket
	if err := l.read(func(v *catalog.View) {
		x.asOf = v.Meta().LastCommand
		for from, more := uint64(0), true; more; {
			more = false
			for g := range storage.Generations(v, from) {
				b := newBucket(g.Ref.Gen, x.asOf)
				buckets, from, more = append(buckets, b), b.end(), true
				break
			}
		}
	}); err != nil {
		return err
	}
	if err := parallel.For(l.ctx, len(buckets), spareCores(), func(_ context.Context, i int) error {
		return l.read(buckets[i].load)
	}); err != nil {
		return err
	}
	for _, b := range buckets {
		x.buckets[b.first] = b
	}
	if took := time.Since(began); took > time.Second {
		slog.Info("indexed the hosts' shards", "took", took)
	}
	return nil
}

// apply takes one change, unless its bucket was read after it. The caller holds x.mu.
func (x *index) apply(c catalog.RowChange) {
	gen, old, now := storage.GenerationChange(c)
	superseded := storage.Supersession(c)
	first := firstInBucket(max(gen, superseded))
	b := x.buckets[first]
	if b == nil {
		b = newBucket(first, x.asOf)
	}
	switch {
	case c.Command <= b.asOf:
		return
	case superseded != 0:
		b.supersede(superseded)
	case gen != 0:
		b.change(old, now)
	}
	x.buckets[first] = b
	if len(b.bundles) == 0 {
		b.hosts = map[catalog.NodeID]*holding{} // gives back the memory
	}
}

// firsts lists the first generation of each bucket that has any, in order.
func (x *index) firsts() []uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(x.buckets)), func(first uint64) bool { return len(x.buckets[first].bundles) == 0 })
}

// with runs f on a bucket under the lock, if there is one.
func (x *index) with(first uint64, f func(*bucket)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if b := x.buckets[first]; b != nil {
		f(b)
	}
}

// digest is what a host should answer for a bucket, and for how many shards. It leaves out those that are marked as missing.
func (x *index) digest(host catalog.NodeID, first uint64) (sum piece.Digest, shards int) {
	x.with(first, func(b *bucket) {
		if h := b.hosts[host]; h != nil {
			sum, shards = h.digest, len(h.sound)
		}
	})
	return sum, shards
}

// holding returns a copy of what a host has of a bucket.
func (x *index) holding(host catalog.NodeID, first uint64) (copied holding) {
	x.with(first, func(b *bucket) {
		if h := b.hosts[host]; h != nil {
			copied = holding{sound: slices.Clone(h.sound), missing: slices.Clone(h.missing), digest: h.digest}
		}
	})
	return copied
}

// gensOn lists the generations of a bucket that have a shard on the host, missing or not, in order.
func (x *index) gensOn(host catalog.NodeID, first uint64) []uint64 {
	h := x.holding(host, first)
	return gensAt(first, h.sound, h.missing)
}

// gensAt lists the generations at these offsets in a bucket, in order.
func gensAt(first uint64, offsets ...[]uint16) (gens []uint64) {
	for _, offset := range slices.Concat(offsets...) {
		gens = append(gens, first+uint64(offset))
	}
	slices.Sort(gens)
	return slices.Compact(gens)
}

// readGens calls visit, which must not block, for each of the generations that still exists.
func (l *leader) readGens(ctx context.Context, gens []uint64, visit func(*catalog.View, *storage.Generation)) error {
	for batch := range slices.Chunk(gens, walkGens) {
		if err := cmp.Or(ctx.Err(), l.readInTurn(ctx, len(batch), func(v *catalog.View) {
			for _, gen := range batch {
				if g, ok := storage.GenerationByID(v, gen); ok {
					visit(v, &g)
				}
			}
		})); err != nil {
			return err
		}
	}
	return nil
}
