package dispatch

import (
	"granary/internal/control/leaderapi"
)

// These give the tests in package dispatch_test access to internals. Those tests need package upkeeptest, which imports this one.

func (d *Dispatcher) WaitingTopUps() int { return len(d.queue.waiting[topUps]) }

func (d *Dispatcher) Tasks() int { return len(d.queue.unique) }

func (d *Dispatcher) HasRepair(gen uint64) bool {
	return d.queue.unique[taskKey{leaderapi.Repair, gen}] != nil
}
