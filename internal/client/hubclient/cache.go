package hubclient

import (
	"slices"
	"sync"

	"granary/internal/format/xet"
)

// A cache that passes either limit starts again from nothing.
const (
	maxCachedChunks = 8 << 20 // about 500 GB of files
	maxCachedKeys   = 256
)

// Cache is a client's memory of where chunks are stored, from its own uploads
// and from dedup answers. Like the stock client's, it holds for one casUrl and
// never learns that a bundle was deleted. Its zero value is empty.
type Cache struct {
	mu     sync.Mutex
	casURL string
	index  *index
}

func (c *Cache) open(casURL string) *index {
	if c == nil {
		return &index{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.casURL != casURL || c.index.full() {
		c.casURL, c.index = casURL, &index{}
	}
	return c.index
}

// place is a chunk's position in a bundle. The hash behind the pointer is zero
// while the bundle is being filled.
type place struct {
	bundle *xet.Hash
	chunk  uint32
}

type index struct {
	mu     sync.RWMutex
	sets   []chunkSet
	chunks int
}

// chunkSet holds the chunks that were listed under one key. The zero key means plain hashes.
type chunkSet struct {
	key    xet.Hash
	keyed  *xet.Keyed
	places map[xet.Hash]place
}

func (x *index) full() bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.chunks > maxCachedChunks || len(x.sets) > maxCachedKeys
}

func (x *index) find(chunk xet.Hash) (place, bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for _, s := range slices.Backward(x.sets) {
		name := chunk
		if s.keyed != nil {
			name = s.keyed.Sum(chunk[:])
		}
		if p, ok := s.places[name]; ok {
			return p, true
		}
	}
	return place{}, false
}

func (x *index) add(key xet.Hash, listings ...xet.Listing) {
	x.mu.Lock()
	defer x.mu.Unlock()
	i := slices.IndexFunc(x.sets, func(s chunkSet) bool { return s.key == key })
	if i < 0 {
		i = len(x.sets)
		x.sets = append(x.sets, chunkSet{key: key, places: map[xet.Hash]place{}})
		if key != (xet.Hash{}) {
			x.sets[i].keyed = xet.NewKeyed(key)
		}
	}
	places := x.sets[i].places
	x.chunks -= len(places)
	for _, l := range listings {
		bundle := new(l.Bundle)
		for n, c := range l.Chunks {
			places[c.Hash] = place{bundle, uint32(n)}
		}
	}
	x.chunks += len(places)
}
