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
	boots  [hosts]atomic.Uint64 // 0 while down

	mu    sync.RWMutex
	added []uint64 // generations since the load, in order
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
	page, size := piece.ListPage{Boot: s.boots[host].Load()}, erasure.ShardLen(ref(0, xet.Hash{}))
	if r.After != nil {
		r.FromGen = r.After.Gen + 1
	}
	offer := func(gen uint64) {
		if d := (host - firstHost(gen) + hosts) % hosts; d%stride == 0 && d/stride < storage.Shards && !page.More {
			page.Pieces = append(page.Pieces, piece.Info{Name: piece.Name{Gen: gen, Attempt: gen, Index: uint8(d / stride)}, Size: size})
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
