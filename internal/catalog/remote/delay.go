package remote

import (
	"sync/atomic"
	"time"
)

// delay times the heartbeats.
type delay struct {
	last    atomic.Int64
	waiting atomic.Pointer[time.Time]
}

func (d *delay) begin() (answered func()) {
	asked := new(time.Now())
	d.waiting.Store(asked)
	return func() {
		d.last.Store(int64(time.Since(*asked)))
		d.waiting.CompareAndSwap(asked, nil)
	}
}

// Delay is how long the leader took over this node's last heartbeat, or has taken over the next if that is longer. It costs no call.
func (c *Client) Delay() time.Duration {
	took := time.Duration(c.delay.last.Load())
	if asked := c.delay.waiting.Load(); asked != nil {
		return max(took, time.Since(*asked))
	}
	return took
}
