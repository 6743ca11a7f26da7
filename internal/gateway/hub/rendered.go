package hub

import (
	"encoding/json"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
)

const renderedBytes = 64 << 20

// rendered caches listings as JSON. A listing can be megabytes, so requests for the same one share
// one copy, and the work of making it.
type rendered struct {
	flights singleflight.Group
	mu      sync.Mutex
	byKey   *simplelru.LRU[string, []byte]
	bytes   int
	most    int // bytes
}

func newRendered(most int) *rendered {
	r := &rendered{most: most}
	r.byKey, _ = simplelru.NewLRU(1<<14, func(key string, body []byte) { r.bytes -= len(key) + len(body) })
	return r
}

// get returns the JSON of what build makes, which must depend on nothing but the key.
func (r *rendered) get(key string, build func() any) ([]byte, error) {
	shared, err, _ := r.flights.Do(key, func() (any, error) {
		if body, ok := r.lookUp(key); ok {
			return body, nil
		}
		body, err := json.Marshal(build())
		if err == nil {
			r.keep(key, body)
		}
		return body, err
	})
	return shared.([]byte), err
}

func (r *rendered) lookUp(key string) ([]byte, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byKey.Get(key)
}

func (r *rendered) keep(key string, body []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byKey.Remove(key)
	r.byKey.Add(key, body)
	for r.bytes += len(key) + len(body); r.bytes > r.most; {
		r.byKey.RemoveOldest()
	}
}
