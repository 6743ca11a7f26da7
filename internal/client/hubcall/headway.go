package hubcall

import (
	"sync/atomic"
	"time"
)

// headway is how far one request has come, over all its tries.
type headway struct {
	furthest atomic.Int64              // the most bytes of an answer that one try has received
	at       atomic.Pointer[time.Time] // when that last grew, or else when the request began
}

// track makes a request count for Stuck, until end is called.
func (c *Client) track() (h *headway, end func()) {
	h = &headway{}
	h.at.Store(new(time.Now()))
	c.underWay.Store(h, nil)
	if n := c.atOnce.Add(1); n > c.mostAtOnce.Load() {
		c.mostAtOnce.Store(n)
	}
	return h, func() {
		c.atOnce.Add(-1)
		c.underWay.Delete(h)
	}
}

// reach records that a try has received so many bytes in all.
func (h *headway) reach(received int64) {
	if received > h.furthest.Load() {
		h.furthest.Store(received)
		h.at.Store(new(time.Now()))
	}
}

// Stuck returns the longest time for which one of the requests that are under way has come no further, because the hub
// is silent or fails each try.
func (c *Client) Stuck() (longest time.Duration) {
	for h := range c.underWay.Range {
		longest = max(longest, time.Since(*h.(*headway).at.Load()))
	}
	return longest
}
