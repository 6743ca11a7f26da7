// Package hedge keeps a few slow nodes from delaying work that is spread over many. To hedge is to start a spare
// transfer beside one that is late, and to take whichever finishes first.
//
//   - Run is the loop for a Race, whose own rules decide at each tick which transfers are late.
//   - Quorum sends the same data to nodes until enough of them have it.
//   - Budget limits the spares, so that they do not make an overload worse.
//   - Shuns remembers which nodes to pass over for a while.
//   - Cutoff cancels the slowest calls of many, once enough have been answered.
package hedge

import (
	"context"
	"time"
)

// A Race is the state of some transfers and their spares. It makes the decisions, and Run does the waiting. Run
// calls all its methods from one goroutine, so they need no lock.
type Race[Event any] interface {
	// Done reports whether the race has its result.
	Done() bool
	// Plan starts the transfers that are needed now. It fails if the race cannot be won.
	Plan(ctx context.Context) error
	// Handle takes an event from a transfer, and reports whether Plan must run again.
	Handle(ctx context.Context, e Event) (replan bool, err error)
	// Judge looks for late transfers. It runs at every tick, and Plan runs after it.
	Judge() error
}

// Run drives r until it is done, one of its methods fails, or ctx ends.
// The caller then ends the transfers that are still running.
func Run[Event any](ctx context.Context, r Race[Event], events <-chan Event, tick time.Duration) error {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for replan := true; !r.Done(); {
		err := ctx.Err()
		if err == nil && replan {
			err = r.Plan(ctx)
		}
		if err != nil {
			return err
		}
		select {
		case e := <-events:
			replan, err = r.Handle(ctx, e)
		case <-ticker.C:
			replan, err = true, r.Judge()
		case <-ctx.Done():
		}
		if err != nil {
			return err
		}
	}
	return nil
}
