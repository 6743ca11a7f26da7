package shardio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
)

// ErrWrongBytes means that ten or more shards authenticate, and no ten that were tried give the right bytes.
var ErrWrongBytes = errors.New("the shards do not rebuild what was uploaded")

// searchEvery is how long a salvage waits for further hosts before it tries those that have answered.
const searchEvery = 200 * time.Millisecond

// shardBlocks is one shard's blocks of the stripes that are being salvaged.
type shardBlocks struct {
	index   int
	attempt uint64
	blocks  []*erasure.Block // nil if the shard could not be read
}

// Salvage rebuilds a short range for which Read gave bytes that were authentic but wrong. It fetches the range from
// all the hosts, and then decodes it into dst from one set of ten shards after another, until check accepts it.
// It also tries the rivals, which are shards that g does not list.
func (f *Fleet) Salvage(ctx context.Context, g storage.Generation, off int64, dst []byte, check func() error, rivals ...storage.Location) error {
	coder := erasure.NewCoder(g.Ref, g.Key)
	first, end := coder.StripeAt(off), coder.StripeAt(off+int64(len(dst))-1)+1
	fetching, cancel := context.WithTimeout(ctx, f.timeToRead(coder.ShardOffset(end)-coder.ShardOffset(first)))
	var fetches sync.WaitGroup
	defer fetches.Wait()
	defer cancel()
	g.Held = nil // A caller that wants held shards has put them in their slots.
	shards := Locations(g)
	for _, at := range rivals {
		if at.Index < storage.Shards && !slices.Contains(shards, at) {
			shards = append(shards, at)
		}
	}
	arrivals := make(chan shardBlocks, len(shards))
	for _, at := range shards {
		fetches.Go(func() {
			g, i := g.WithOnly(at), int(at.Index)
			shard := shardBlocks{index: i, attempt: at.Attempt}
			if host, ok := hostOf(f.roster(), g, i); ok {
				shard.blocks, _ = f.readBlocks(fetching, coder, host.Peer(), shardName(g, i), first, end) // one that fails is left out
			}
			arrivals <- shard
		})
	}

	var have []shardBlocks
	rebuilds := func(ten []shardBlocks) bool {
		for s := first; s < end; s++ {
			var blocks [erasure.Shards]*erasure.Block
			for _, shard := range ten {
				blocks[shard.index] = shard.blocks[s-first]
			}
			if coder.Decode(dst, off, s, &blocks) != nil {
				return false
			}
		}
		return check() == nil
	}
	ticker := time.NewTicker(searchEvery)
	defer ticker.Stop()
	for waiting, searched := len(shards), 0; waiting > 0; {
		select {
		case shard := <-arrivals:
			if shard.blocks != nil {
				have = append(have, shard)
			}
			waiting--
			if waiting > 0 {
				continue
			}
		case <-ticker.C:
		}
		if len(have) < erasure.Data || len(have) == searched {
			continue
		}
		searched = len(have)
		for ten := range likelySets(preferring(0, bySlot(have))) {
			if rebuilds(ten) {
				return nil
			}
		}
	}
	slots := bySlot(have)
	if len(slots) < len(have) {
		for ten := range setsOfRivals(slots) {
			if ctx.Err() != nil {
				break
			} else if rebuilds(ten) {
				return nil
			}
		}
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case len(slots) < erasure.Data:
		return fmt.Errorf("generation %d: %w", g.Ref.Gen, ErrUnreadable)
	}
	return fmt.Errorf("generation %d: %w", g.Ref.Gen, ErrWrongBytes)
}

// likelySets yields the sets of ten shards that are most worth trying, out of the 30 million that exist. A bit that
// flipped before sealing makes one data shard wrong, and perhaps the parity shards that the same attempt coded from
// it.
func likelySets(have []shardBlocks) iter.Seq[[]shardBlocks] {
	const atRandom = 500
	return func(yield func([]shardBlocks) bool) {
		all := slices.SortedFunc(slices.Values(have), func(a, b shardBlocks) int { return a.index - b.index })
		if len(all) < erasure.Data || !yield(all[:erasure.Data]) || len(all) == erasure.Data {
			return
		}
		// Try the first ten shards, with each in turn replaced by another.
		for _, spare := range all[erasure.Data:] {
			for i := range erasure.Data {
				ten := slices.Clone(all[:erasure.Data])
				ten[i] = spare
				if !yield(ten) {
					return
				}
			}
		}
		// Try ten shards that were written by the same attempt, or by neighbouring ones.
		slices.SortStableFunc(all, func(a, b shardBlocks) int { return cmp.Compare(a.attempt, b.attempt) })
		for i, round := 0, slices.Concat(all, all); i < len(all); i++ {
			if !yield(round[i:][:erasure.Data]) {
				return
			}
		}
		for range atRandom {
			rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			if !yield(all[:erasure.Data]) {
				return
			}
		}
	}
}
