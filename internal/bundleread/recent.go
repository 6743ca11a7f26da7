package bundleread

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/must"
)

// recent is an LRU cache whose entries expire after keptFor. The library has an expiring cache of its own, but that
// starts a goroutine which never ends.
type recent[K comparable, V any] struct{ *lru.Cache[K, dated[V]] }

type dated[V any] struct {
	value V
	added time.Time
}

func newRecent[K comparable, V any](entries int) recent[K, V] {
	return recent[K, V]{must.Get(lru.New[K, dated[V]](entries))}
}

func (r recent[K, V]) Add(key K, value V) { r.Cache.Add(key, dated[V]{value, time.Now()}) }

func (r recent[K, V]) Get(key K) (value V, ok bool) {
	if entry, ok := r.Cache.Get(key); ok && time.Since(entry.added) <= keptFor {
		return entry.value, true
	}
	return value, false
}

// Fresh is like Get, but does not count as a use.
func (r recent[K, V]) Fresh(key K) (V, bool) {
	entry, ok := r.Peek(key)
	return entry.value, ok && time.Since(entry.added) <= keptFor
}
