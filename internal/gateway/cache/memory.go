package cache

import (
	"cmp"
	"container/list"
	"sync/atomic"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/gateway/bulksend"
	"granary/internal/linux"
)

// page is a part of a bundle in memory. Whoever loads it writes data, edges and err, and then closes ready. After
// that those fields do not change while the page is pinned. Cache.mu guards the other fields.
type page struct {
	key
	len   int
	ready chan struct{}
	data  []byte
	slot  slot // the memory behind data if inSlot is true; otherwise data is on the Go heap
	edges bundle.Edges
	err   error

	claim   claim
	filling bool          // it is being fetched from another node
	arrived *atomic.Int64 // while it is filling, how many bytes its fill has received
	pins    int           // it cannot be evicted while this is above zero
	sends   int           // how often expose has been called for it
	lends   int           // how many of the pins belong to readers' callbacks, which may be slow
	unread  bool          // one of the pins keeps it in memory until its first reader comes
	unsaved bool          // one of the pins keeps it in memory until it is on disk
	queued  bool          // it is waiting in Cache.unsaved
	checked time.Time     // when it was last known to be right
	noted   time.Time     // when the policy was last told of a use
	idle    *list.Element // its place in the queue for eviction, or nil while it is pinned
}

// inSlot reports whether the page lives outside the Go heap. Tables never do, so callers may keep a table after its
// page has been evicted.
func (p *page) inSlot() bool { return p.index != tableIndex && p.len > PageLen/2 }

// cost is the memory that the page is charged. A page on the Go heap counts twice, because the collector lets as
// much garbage build up beside it.
func (p *page) cost() int64 {
	if p.inSlot() {
		return PageLen
	}
	return 2*int64(p.len) + 512
}

// memory keeps the pages that are in memory, and evicts the least recently used. Its budget is the part of the
// cache's size that the disk does not use, but is always between least and most.
//
// Pinned pages cannot be evicted, so pinning is limited to inUse() bytes, and each reason for pinning has its own
// allowance. Slow readers may pin half, pages that wait for the disk a quarter, and reading ahead takes only what
// is left unpinned. Nobody ever waits for memory. Instead, once an allowance is used up, a slow reader gets a copy
// of the bytes, a page may be evicted before it reaches the disk, and fills load one page at a time.
type memory struct {
	size, least, most  int64
	budget, mostFrames int64

	pages                map[key]*page
	idle, tables, frames queue[*page]
	slots                slots

	used, pinned, lent, unsaved int64
}

// leastInUse is enough to keep a gigabyte a second flowing from hosts 50 ms away.
const leastInUse = 64 << 20

func newMemory(size, most, heap int64) (*memory, error) {
	most = min(cmp.Or(most, linux.TotalMemory()/8), size)
	least := min(max(size/20, 16<<20), most)
	slots, err := newSlots()
	return &memory{slots: slots, size: size, least: least, most: most, budget: most, mostFrames: max(most/8, heap), pages: map[key]*page{}}, err
}

// inUse is how many bytes may be pinned. In a small cache that is more than the budget.
func (m *memory) inUse() int64 { return max(m.budget, leastInUse) }

// yieldTo sets the budget to what the cache's size leaves when this many bytes are on disk.
func (m *memory) yieldTo(disk int64) {
	m.budget = min(max(m.size-disk, m.least), m.most)
	m.trim()
}

// create returns a new page with one pin, for the caller to load.
func (m *memory) create(g grid, index int, c claim) *page {
	p := &page{key: keyOf(g.ref, index), len: g.len(index), ready: make(chan struct{}), claim: c}
	m.pages[p.key] = p
	m.pin(p)
	return p
}

func (m *memory) queueOf(p *page) *queue[*page] {
	if p.index == tableIndex {
		return &m.tables
	} else if p.index >= firstFrame {
		return &m.frames
	}
	return &m.idle
}

func (m *memory) pin(p *page) {
	p.pins++
	if p.pins > 1 {
		return
	}
	m.pinned += p.cost()
	if p.idle != nil {
		m.queueOf(p).remove(p.idle)
		p.idle = nil
	}
}

func (m *memory) unpin(p *page) {
	p.pins--
	if p.pins > 0 {
		return
	}
	m.pinned -= p.cost()
	if m.pages[p.key] != p {
		m.free(p)
		return
	}
	p.idle = m.queueOf(p).push(p)
	m.trim()
}

// lend reports whether a reader may keep p pinned while it calls a function that may be slow. If so, the reader
// must call takeBack afterwards.
func (m *memory) lend(p *page) bool {
	if p.lends == 0 {
		if m.lent >= m.inUse()/2 {
			return false
		}
		m.lent += p.cost()
	}
	p.lends++
	return true
}

// expose decides whether p should be sent with sendfile. If so, it returns where the kernel finds the page.
// sendfile saves a copy at each send, but the slot can then not be overwritten, and needs fresh memory once the
// page is evicted. So when memory is nearly full, only pages that are sent often are exposed.
func (m *memory) expose(p *page) (_ bulksend.Extent) {
	const breakEven = 8
	p.sends++
	if !p.inSlot() || !p.slot.exposed && p.sends < breakEven && m.used > m.budget*7/8 {
		return
	}
	p.slot.exposed = true
	return p.slot.Extent
}

// takeBack undoes lend.
func (m *memory) takeBack(p *page) {
	p.lends--
	if p.lends == 0 {
		m.lent -= p.cost()
	}
}

// dropUnreadPin drops the pin that kept p in memory for its first reader.
func (m *memory) dropUnreadPin(p *page) {
	if p.unread {
		p.unread = false
		m.unpin(p)
	}
}

// forget hides p from new readers. Its memory is freed once nobody has it pinned.
func (m *memory) forget(p *page) {
	if m.pages[p.key] == p {
		delete(m.pages, p.key)
		m.pin(p)
		m.unpin(p)
	}
}

func (m *memory) clear() {
	for _, p := range m.pages {
		m.forget(p)
	}
}

// trim evicts pages until memory is within its budget. However much is pinned, it leaves some idle pages, for
// readers that follow closely behind others. Tables have their own allowance, so that streaming bodies does not
// push them out. Frames have their own limit, because they are on the Go heap, which has little room for the cache.
func (m *memory) trim() {
	for m.frames.bytes > m.mostFrames {
		m.forget(m.frames.oldest())
	}
	for m.used > m.budget {
		switch {
		case m.tables.bytes > m.least/4:
			m.forget(m.tables.oldest())
		case m.frames.bytes > m.least/4:
			m.forget(m.frames.oldest())
		case m.idle.bytes > m.least/2:
			m.forget(m.idle.oldest())
		default:
			return
		}
	}
}

func (m *memory) mayPinUnsaved() bool { return m.unsaved < m.inUse()/4 }

func (m *memory) free(p *page) {
	if p.data == nil {
		return
	}
	m.used -= p.cost()
	if p.inSlot() {
		m.slots.put(p.slot, m.used+int64(len(m.slots.warm))*PageLen < m.inUse()+m.least/2)
	}
	p.data = nil
}

// allocate gives memory to a page that the caller is about to load.
func (c *Cache) allocate(p *page) {
	if p.data != nil {
		return
	}
	c.mu.Lock()
	c.memory.used += p.cost()
	c.memory.trim()
	if !p.inSlot() {
		c.mu.Unlock()
		p.data = make([]byte, p.len)
		return
	}
	s := c.memory.slots.get()
	c.mu.Unlock()
	s.prepare()
	p.slot, p.data = s, s.data[:p.len]
}

// emptyUnwanted returns the memory of unwanted slots to the kernel. That is slow, so it unlocks mu for each.
func (c *Cache) emptyUnwanted() {
	slots := &c.memory.slots
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(slots.unwanted) > 0 {
		s := pop(&slots.unwanted)
		c.mu.Unlock()
		s.empty()
		c.mu.Lock()
		slots.cold = append(slots.cold, s)
	}
}

func (c *Cache) release(p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.memory.unpin(p)
}
