// Package answers caches encoded answers. One can be megabytes, so requests for the same one share
// one copy, and the work of making it.
package answers

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

// Cache keeps the answers that were used last.
type Cache struct {
	flights singleflight.Group
	mu      sync.Mutex
	byKey   *simplelru.LRU[string, []byte]
	bytes   int
	most    int // bytes
}

// New returns a cache of at most that many bytes.
func New(most int) *Cache {
	r := &Cache{most: most}
	r.byKey, _ = simplelru.NewLRU(1<<14, func(key string, body []byte) { r.bytes -= len(key) + len(body) })
	return r
}

// Get returns what build makes, which must depend on nothing but the key.
func (r *Cache) Get(key string, build func() ([]byte, error)) ([]byte, error) {
	shared, err, _ := r.flights.Do(key, func() (any, error) {
		if body, ok := r.LookUp(key); ok {
			return body, nil
		}
		body, err := build()
		if err == nil {
			r.Keep(key, body)
		}
		return body, err
	})
	return shared.([]byte), err
}

// LookUp returns an answer if it is kept.
func (r *Cache) LookUp(key string) ([]byte, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byKey.Get(key)
}

// Keep adds an answer.
func (r *Cache) Keep(key string, body []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byKey.Remove(key)
	r.byKey.Add(key, body)
	for r.bytes += len(key) + len(body); r.bytes > r.most; {
		r.byKey.RemoveOldest()
	}
}
