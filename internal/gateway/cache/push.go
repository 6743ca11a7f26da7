package cache

import "granary/internal/format/bundle"

// AddTable copies the chunk table of a bundle that is being pushed into this gateway's cache. An early hash reads the
// table before any stager has it, and the check of the push's manifest reads it again.
//
// The body is left out. The stagers have it, so a download that follows the push needs nothing from the hosts anyway.
func (c *Cache) AddTable(ref bundle.Ref, table bundle.Table) {
	c.mu.Lock()
	if c.has(keyOf(ref, tableIndex)) {
		c.mu.Unlock()
		return
	}
	p := c.memory.create(grid{ref: ref}, tableIndex, owned)
	c.mu.Unlock()
	defer c.release(p)
	c.allocate(p)
	copy(p.data, table)
	if (pageCheck{ref: ref}).run(p, bundle.Edges{}) != nil {
		c.failed(p, errRetry)
		return
	}
	c.loaded(p, bundle.Edges{}, fromPush)
}
