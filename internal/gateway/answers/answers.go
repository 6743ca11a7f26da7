// Package answers caches encoded answers. One can be megabytes, so requests for the same one share
// one copy, and the work of making it.
package answers

import (
	"golang.org/x/sync/singleflight"

	"granary/internal/gateway/memory"
)

// Cache keeps the answers that were used last.
type Cache struct {
	*memory.Cache[string, []byte]
	flights singleflight.Group
}

// New returns a cache that keeps up to capacity bytes.
func New(capacity int) *Cache {
	return &Cache{Cache: memory.NewCache(int64(capacity), func(key string, body []byte) int64 { return int64(len(key) + cap(body)) })}
}

// Get returns the answer for a key, and calls build if there is none. What build makes must depend on nothing but the
// key. Callers that ask for the same key at the same time share one call. It runs in the first one's request, so it can
// use the memory that this has reserved.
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
