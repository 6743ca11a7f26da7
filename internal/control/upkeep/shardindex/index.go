// Package shardindex keeps in memory which shards the catalog lists on each host. With it, neither a survey nor an
// inventory has to read the whole catalog.
package shardindex

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/parallel"
	"granary/internal/piece"
)

// Index knows which shards the catalog lists on each host. A leader builds it with one walk through the catalog, and
// then applies each command's changes to it. Placement, commits and stagers' inventories do not wait for it.
//
// It only says which rows of the catalog and which parts of a disk are worth reading. Whatever is marked, repaired or
// deleted is decided from the catalog's own rows.
type Index struct {
	tenure *tenure.Tenure
	feed   *catalog.Feed

	start sync.Once
	built chan struct{} // closed once the first walk is done

	mu      sync.Mutex
	changes *catalog.Follower
	asOf    uint64             // the command at which the build found out which buckets there are
	buckets map[uint64]*Bucket // by first generation
}

// New returns an Index that is not built yet. feed tells of the changes that the local catalog applies.
func New(t *tenure.Tenure, feed *catalog.Feed) *Index {
	return &Index{tenure: t, feed: feed, built: make(chan struct{}), buckets: map[uint64]*Bucket{}}
}

// CatchUp waits until the index is built, and brings it up to date with the local catalog. The first call starts the
// build. It must be called regularly after that, or the changes pile up in memory.
func (x *Index) CatchUp(ctx context.Context) error {
	x.start.Do(func() {
		x.changes = x.feed.Follow(x.tenure.Context())
		x.tenure.Go(func() {
			if clock.Retry(x.tenure.Context(), clock.Forever, clock.Steady(tenure.Tick), x.build) == nil {
				close(x.built)
			}
		})
	})
	select {
	case <-x.built:
	case <-ctx.Done():
		return ctx.Err()
	}
	meta, err := x.tenure.Meta()
	err = cmp.Or(err, x.tenure.Context().Err()) // no changes are collected after the tenure
	if err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, c := range x.changes.Take(meta.LastCommand) {
		x.apply(c)
	}
	return nil
}

var errUnwritten = errors.New("a command whose changes the index has missed is still being written")

// build reads every bucket from the catalog, on the spare cores.
func (x *Index) build() error {
	if meta, err := x.tenure.Meta(); err != nil || meta.LastCommand < x.changes.Missed {
		return cmp.Or(err, errUnwritten)
	}
	began := time.Now()
	var buckets []*Bucket
	if err := x.tenure.Read(func(v *catalog.View) {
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
	if err := parallel.For(x.tenure.Context(), len(buckets), tenure.SpareCores(), func(_ context.Context, i int) error {
		return x.tenure.Read(buckets[i].load)
	}); err != nil {
		return err
	}
	for _, b := range buckets {
		x.buckets[b.First] = b
	}
	if took := time.Since(began); took > time.Second {
		slog.Info("indexed the hosts' shards", "took", took)
	}
	return nil
}

// apply takes one change, unless its bucket was read from a snapshot that already had it. The caller has locked x.mu.
func (x *Index) apply(c catalog.RowChange) {
	gen, old, now := storage.GenerationChange(c)
	superseded := storage.Supersession(c)
	carrier, carries := storage.CarrierChange(c)
	first := FirstInBucket(max(gen, superseded, carrier))
	b := x.buckets[first]
	if b == nil {
		b = newBucket(first, x.asOf)
	}
	switch {
	case c.Command <= b.asOf:
		return
	case superseded != 0:
		b.supersede(superseded)
	case carrier != 0:
		b.setCarrier(carrier, carries)
	case gen != 0:
		b.change(old, now)
	}
	x.buckets[first], b.marginBy = b, nil
	if len(b.Bundles) == 0 {
		b.Hosts = map[catalog.NodeID]*HostShards{} // gives back the memory
	}
}

// Buckets lists the first generation number of each bucket that is not empty, in order.
func (x *Index) Buckets() []uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(x.buckets)), func(first uint64) bool { return len(x.buckets[first].Bundles) == 0 })
}

// With runs f on the bucket that starts at first, if there is one. The index is locked meanwhile, and f must not keep
// the bucket.
func (x *Index) With(first uint64, f func(*Bucket)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if b := x.buckets[first]; b != nil {
		f(b)
	}
}

// Digests returns the digests that a host should give for one bucket after another, until they cover enough shards, and
// how many they cover. It leaves out those that are marked as missing. It locks the index once: hundreds of
// inventories run together, and with a lock for each bucket they would keep every core busy taking turns.
func (x *Index) Digests(host catalog.NodeID, firsts []uint64, enough int) (sums []piece.Digest, shards int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := 0; i < len(firsts) && shards < enough; i++ {
		h := &noShards
		if b := x.buckets[firsts[i]]; b != nil {
			h = cmp.Or(b.Hosts[host], h)
		}
		sums, shards = append(sums, h.Digest), shards+len(h.Sound)
	}
	return sums, shards
}

// ShardsOn returns a copy of the list of a host's shards in a bucket.
func (x *Index) ShardsOn(host catalog.NodeID, first uint64) (copied HostShards) {
	x.With(first, func(b *Bucket) {
		if h := b.Hosts[host]; h != nil {
			copied = HostShards{Sound: slices.Clone(h.Sound), Missing: slices.Clone(h.Missing), Digest: h.Digest}
		}
	})
	return copied
}

// GensOn lists the generations of a bucket that have a shard on the host, missing or not, in order.
func (x *Index) GensOn(host catalog.NodeID, first uint64) []uint64 {
	h := x.ShardsOn(host, first)
	return GensAt(first, h.Sound, h.Missing)
}

// GensAt lists the generations at these offsets in a bucket, in order.
func GensAt(first uint64, offsets ...[]uint16) (gens []uint64) {
	for _, offset := range slices.Concat(offsets...) {
		gens = append(gens, first+uint64(offset))
	}
	slices.Sort(gens)
	return slices.Compact(gens)
}

// HasShards reports whether a host has any shard that is not marked as missing.
func (x *Index) HasShards(host catalog.NodeID) bool {
	_, shards := x.Digests(host, x.Buckets(), 1)
	return shards > 0
}
