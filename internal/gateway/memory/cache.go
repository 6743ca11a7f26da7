package memory

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/must"
)

// entryOverhead is what a Cache needs to keep an entry, including a key of up to about 100 bytes.
const entryOverhead = 384

// Cache keeps the values that were used last, within a number of bytes. Requests share those values and the work of loading
// them, and must not modify them.
//
// A value that has left the cache lives on while a request holds it. So a request that holds a large one while it waits for
// something must reserve its size.
type Cache[K comparable, V any] struct {
	capacity int64
	sizeOf   func(K, V) int64

	mu      sync.Mutex
	byKey   *simplelru.LRU[K, V]
	bytes   int64
	loading map[K]*loading[V]
}

// loading is one load that several requests may wait for.
type loading[V any] struct {
	waiters int // guarded by Cache.mu
	cancel  context.CancelFunc
	done    chan struct{}
	value   V
	err     error
}

// NewCache returns a cache of capacity bytes. sizeOf gives the bytes that an entry points to, which must not change.
func NewCache[K comparable, V any](capacity int64, sizeOf func(K, V) int64) *Cache[K, V] {
	c := &Cache[K, V]{capacity: capacity, sizeOf: sizeOf, loading: map[K]*loading[V]{}}
	c.byKey = must.Get(simplelru.NewLRU(math.MaxInt, func(key K, value V) { c.bytes -= entryOverhead + sizeOf(key, value) }))
	return c
}

// LookUp returns a value if it is kept.
func (c *Cache[K, V]) LookUp(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byKey.Get(key)
}

// Keep adds a value in place of any that the key had. One that is larger than the whole cache displaces no others.
func (c *Cache[K, V]) Keep(key K, value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byKey.Remove(key)
	if size := entryOverhead + c.sizeOf(key, value); size <= c.capacity {
		c.byKey.Add(key, value)
		for c.bytes += size; c.bytes > c.capacity; {
			c.byKey.RemoveOldest()
		}
	}
}

// Forget drops one value.
func (c *Cache[K, V]) Forget(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byKey.Remove(key)
}

// Drop forgets all values.
func (c *Cache[K, V]) Drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byKey.Purge()
}

// Get returns the value for a key, and has load make it if it is not kept. Callers that ask for the same key at the same time
// share one call, which is charged to none of them and goes on until the last has left. A failure is not kept.
func (c *Cache[K, V]) Get(ctx context.Context, key K, load func(context.Context) (V, error)) (none V, _ error) {
	c.mu.Lock()
	if value, ok := c.byKey.Get(key); ok {
		c.mu.Unlock()
		return value, nil
	}
	l := c.loading[key]
	if l == nil {
		l = c.start(ctx, key, load)
	}
	l.waiters++
	c.mu.Unlock()

	defer c.leave(key, l)
	select {
	case <-l.done:
		return l.value, l.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (c *Cache[K, V]) start(ctx context.Context, key K, load func(context.Context) (V, error)) *loading[V] {
	ctx, cancel := context.WithCancel(context.WithValue(context.WithoutCancel(ctx), accountKey{}, nil))
	l := &loading[V]{cancel: cancel, done: make(chan struct{})}
	c.loading[key] = l
	go func() {
		defer close(l.done)
		l.value, l.err = load(ctx)
		if l.err == nil {
			c.Keep(key, l.value)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.end(key, l)
	}()
	return l
}

func (c *Cache[K, V]) leave(key K, l *loading[V]) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.waiters--
	if l.waiters == 0 {
		c.end(key, l)
	}
}

// end stops a load, and has later callers start another.
func (c *Cache[K, V]) end(key K, l *loading[V]) {
	l.cancel()
	if c.loading[key] == l {
		delete(c.loading, key)
	}
}
