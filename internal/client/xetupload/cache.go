package xetupload

import (
	"slices"
	"sync"

	"granary/internal/format/xet"
)

// A Cache that has grown beyond either limit is emptied when the next upload begins.
const (
	maxCachedChunks = 8 << 20 // about 500 GB of files
	maxCachedKeys   = 256
)

// Cache remembers which bundles have which chunks, from one upload to the next. It learns that from the uploads
// themselves, and from the hub's answers about chunks. Like the stock client's cache, it is valid for one address of the
// Xet API, and never learns that a bundle has been deleted. Its zero value is empty, and a nil Cache remembers nothing.
type Cache struct {
	mu     sync.Mutex
	casURL string
	index  *index
}

// open returns the index for an upload to the Xet API at casURL.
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

// place is a chunk's position in a bundle. A bundle's hash is known only once it is full,
// so until then the pointer stands for the bundle, and the hash behind it is zero.
type place struct {
	bundle *xet.Hash
	chunk  uint32
}

// index finds the place of a chunk by its hash. It is safe for concurrent use.
type index struct {
	mu     sync.RWMutex
	sets   []chunkSet
	chunks int
	// limit, if set, bounds the memory. The oldest chunks are forgotten once there are more than this.
	limit int
}

// chunkSet has the chunks that were listed under one key. The hub's answers give each chunk's hash only after hashing it
// again with a key, so that a client can recognise only chunks that it has. The zero key stands for plain hashes.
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
	for _, l := range listings {
		places, bundle := x.setFor(key), new(l.Bundle)
		x.chunks -= len(places)
		for n, c := range l.Chunks {
			places[c.Hash] = place{bundle, uint32(n)}
		}
		x.chunks += len(places)
		for x.limit > 0 && x.chunks > x.limit {
			x.chunks -= len(x.sets[0].places)
			x.sets = slices.Delete(x.sets, 0, 1)
		}
	}
}

// setFor returns the places of a set with that key. A set takes only a quarter of the limit, since each is forgotten whole.
func (x *index) setFor(key xet.Hash) map[xet.Hash]place {
	for _, s := range x.sets {
		if s.key == key && (x.limit == 0 || len(s.places) < x.limit/4) {
			return s.places
		}
	}
	s := chunkSet{key: key, places: map[xet.Hash]place{}}
	if key != (xet.Hash{}) {
		s.keyed = xet.NewKeyed(key)
	}
	x.sets = append(x.sets, s)
	return s.places
}
