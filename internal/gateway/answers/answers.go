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
	flights  singleflight.Group
	mu       sync.Mutex
	byKey    *simplelru.LRU[string, []byte]
	bytes    int
	capacity int // bytes
}

// New returns a cache that keeps up to capacity bytes.
func New(capacity int) *Cache {
	c := &Cache{capacity: capacity}
	c.byKey, _ = simplelru.NewLRU(1<<14, func(key string, body []byte) { c.bytes -= len(key) + len(body) })
	return c
}

// Get returns the answer for a key, and calls build if there is none. What build makes must depend on nothing but the
// key. Callers that ask for the same key at the same time share one call.
func (c *Cache) Get(key string, build func() ([]byte, error)) ([]byte, error) {
	shared, err, _ := c.flights.Do(key, func() (any, error) {
		if body, ok := c.LookUp(key); ok {
			return body, nil
		}
		body, err := build()
		if err == nil {
			c.Keep(key, body)
		}
		return body, err
	})
	return shared.([]byte), err
}

// LookUp returns an answer if it is kept.
func (c *Cache) LookUp(key string) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byKey.Get(key)
}

// Keep adds an answer.
func (c *Cache) Keep(key string, body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byKey.Remove(key)
	c.byKey.Add(key, body)
	for c.bytes += len(key) + len(body); c.bytes > c.capacity; {
		c.byKey.RemoveOldest()
	}
}
