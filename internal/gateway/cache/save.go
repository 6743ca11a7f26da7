package cache

import (
	"time"
)

// sameUse is how far apart two reads of a page must be for the policy to count them as two uses. Reads that are
// closer belong to one burst, or to neighbouring ranges of one download.
const sameUse = 2 * time.Second

// note tells the policy that p has been used, and queues p for the disk if it is not there yet. p must be loaded
// and pinned, and the caller must have locked mu.
func (c *Cache) note(p *page) {
	now := time.Now()
	if now.Sub(p.noted) < sameUse {
		return
	}
	p.noted = now
	if c.policy.use(p.key, p.claim, now) || p.queued {
		return
	}
	select {
	case c.unsaved <- p:
		p.queued = true
	default:
		return
	}
	if m := c.memory; m.mayPinUnsaved() {
		p.unsaved = true
		m.unsaved += p.cost()
		m.pin(p)
	}
}

// save writes p to disk if it is still in memory and the policy wants it.
func (c *Cache) save(p *page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.memory
	m.pin(p)
	defer m.unpin(p)
	p.queued = false
	if p.unsaved {
		p.unsaved = false
		m.unsaved -= p.cost()
		m.unpin(p)
	}
	if _, saved := c.policy.find(p.key); saved {
		return
	}
	if m.pages[p.key] != p {
		unsavedBytes.Add(float64(p.len))
		return
	}
	f := file{p.key, p.len, p.edges}
	evicted, admitted := c.policy.admit(f, p.claim, time.Now())
	m.yieldTo(c.policy.bytes())

	c.mu.Unlock()
	var err error
	if admitted {
		err = c.disk.write(f, p.data, evicted)
	} else {
		c.disk.remove(evicted...)
	}
	c.mu.Lock()

	if _, wanted := c.policy.find(p.key); !admitted || wanted && err == nil {
		return
	}
	c.policy.remove(p.key)
	// The write failed, or the page was evicted while it ran.
	doomed := []file{f}
	if err != nil {
		diskFailed(err)
		// On a disk smaller than the cache, this makes room for the next page.
		if v := c.policy.victim(time.Now()); v != nil {
			doomed = append(doomed, c.policy.evict(v))
		}
	}
	c.mu.Unlock()
	c.disk.remove(doomed...)
	c.mu.Lock()
}
