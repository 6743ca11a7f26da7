package remote

import "sync"

// withdrawals counts the replies whose Versions.Withdrawn differed from that of the reply before. The numbers themselves
// cannot be compared, since they go back if the catalog loses commands.
type withdrawals struct {
	mu          sync.Mutex
	last, count uint64
}

func (w *withdrawals) hear(withdrawn uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if withdrawn != w.last {
		w.last = withdrawn
		w.count++
	}
}

// Withdrawals returns a number that rises whenever the client hears that a right to read may have been taken away. If it
// is the same after a read as before a check of access, the read has shown nothing from after the end of that access.
func (c *Client) Withdrawals() uint64 {
	c.withdrawals.mu.Lock()
	defer c.withdrawals.mu.Unlock()
	return c.withdrawals.count
}
