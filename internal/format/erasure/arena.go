package erasure

import (
	"sync"
	"unsafe"

	"granary/internal/pool"
)

// plainBlock is room for one block before it is sealed.
type plainBlock [blockLen + 192]byte

func (b *plainBlock) content(st Stripe) []byte { return b[:st.BlockLen()] }

const slabLen = 8 << 20

type arena struct {
	mu       sync.Mutex
	free     []*plainBlock
	fresh    []byte
	releases []func()
}

func (a *arena) Get() *plainBlock {
	a.mu.Lock()
	defer a.mu.Unlock()
	if last := len(a.free) - 1; last >= 0 {
		b := a.free[last]
		a.free = a.free[:last]
		return b
	}
	const n = int(unsafe.Sizeof(plainBlock{}))
	if len(a.fresh) < n {
		slab, release := pool.Bytes(slabLen)
		a.fresh, a.releases = slab, append(a.releases, release)
	}
	b := (*plainBlock)(a.fresh)
	a.fresh = a.fresh[n:]
	return b
}

func (a *arena) Put(b *plainBlock) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.free = append(a.free, b)
}

func (a *arena) close() {
	for _, release := range a.releases {
		release()
	}
}

func (e *Encoder) Close() { e.source.room.close() }
