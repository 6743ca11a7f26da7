package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// standIns answer the leader's probes and inventories as 600 hosts would that held every shard.
type standIns struct {
	loaded uint64
	boots  [hosts]atomic.Uint64  // 0 while down
	sums   [][hosts]piece.Digest // of the loaded shards, by bucket
	disk   *piece.Store          // the first host's loaded shards

	mu    sync.RWMutex
	added []uint64 // generations since the load, in order
}

func newStandIns(ctx context.Context, hub shape) (*standIns, error) {
	s := &standIns{loaded: hub.bundles(), sums: make([][hosts]piece.Digest, (firstGen+hub.bundles())>>bucketBits+1), disk: must(piece.Open(hub.diskDir(), 0))}
	return s, hub.eachBucket(ctx, func(bucket, from, to uint64) error {
		for gen := from; gen < to; gen++ {
			for i := range storage.Shards {
				host := (firstHost(gen) + i*stride) % hosts
				shard, _ := shardOn(host, gen)
				s.sums[bucket][host] += shard.Digest()
			}
		}
		return nil
	})
}

var shardLen = erasure.ShardLen(ref(0, xet.Hash{}))

func shardOn(host int, gen uint64) (piece.Info, bool) {
	d := (host - firstHost(gen) + hosts) % hosts
	return piece.Info{Name: piece.Name{Gen: gen, Attempt: gen, Index: uint8(d / stride)}, Size: shardLen}, d%stride == 0 && d/stride < storage.Shards
}

// digests takes ranges that split no bucket's loaded shards, as the leader's do.
func (s *standIns) digests(ctx context.Context, host int, ranges []piece.Range) (d piece.Digests, err error) {
	if d.Sums = make([]piece.Digest, len(ranges)); host == 0 {
		d, err = s.disk.Digests(ctx, ranges)
	}
	d.Boot = s.boots[host].Load()
	for i, r := range ranges {
		for b := r.FromGen >> bucketBits; host != 0 && b<<bucketBits < r.ToGen && b < uint64(len(s.sums)); b++ {
			d.Sums[i] += s.sums[b][host]
		}
		r.FromGen = max(r.FromGen, firstGen+s.loaded)
		d.Sums[i] += piece.DigestOf(s.list(host, r).Pieces)
	}
	return d, err
}

func (s *standIns) handler() http.Handler {
	all := http.NewServeMux()
	for host := range hosts {
		s.boots[host].Store(hostBoot)
		mux := http.NewServeMux()
		rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) {
			return rpc.Health{Boot: s.boots[host].Load(), Capacity: 1 << 45}, nil
		})
		rpc.Method[piece.Range, piece.ListPage]("/v1/list").Handle(mux, func(_ context.Context, r piece.Range) (piece.ListPage, error) { return s.list(host, r), nil })
		rpc.Method[[]piece.Name, struct{}]("/v1/delete").Handle(mux, func(context.Context, []piece.Name) (struct{}, error) { return struct{}{}, nil })
		piece.DigestMethod.Handle(mux, func(ctx context.Context, r []piece.Range) (piece.Digests, error) { return s.digests(ctx, host, r) })
		prefix := fmt.Sprint("/", host)
		all.HandleFunc(prefix+"/", func(w http.ResponseWriter, r *http.Request) {
			if s.boots[host].Load() == 0 {
				panic(http.ErrAbortHandler)
			}
			http.StripPrefix(prefix, mux).ServeHTTP(w, r)
		})
	}
	return all
}

func (s *standIns) add(gen uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, _ := slices.BinarySearch(s.added, gen)
	s.added = slices.Insert(s.added, at, gen)
}

func (s *standIns) list(host int, r piece.Range) piece.ListPage {
	page := piece.ListPage{Boot: s.boots[host].Load()}
	if r.After != nil {
		r.FromGen = r.After.Gen + 1
	}
	offer := func(gen uint64) {
		if shard, ok := shardOn(host, gen); ok && !page.More {
			page.Pieces = append(page.Pieces, shard)
			page.More = len(page.Pieces) == piece.MaxBatch
		}
	}
	for gen := max(r.FromGen, firstGen); gen < min(r.ToGen, firstGen+s.loaded) && !page.More; gen++ {
		offer(gen)
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for at, _ := slices.BinarySearch(s.added, r.FromGen); at < len(s.added) && s.added[at] < r.ToGen; at++ {
		offer(s.added[at])
	}
	return page
}
