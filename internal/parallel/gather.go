package parallel

import (
	"context"
	"sync"
)

// mostGathered is the most items in one call.
const mostGathered = 32

// Gatherer lets many callers share the calls of a function that takes a list. An item that comes alone goes at once.
// Those that come during a call go together when it ends, or as soon as they are mostGathered. The zero value is ready for use.
type Gatherer[In, Out any] struct {
	mu   sync.Mutex
	last *gathering[In, Out] // the one whose call began last
	next *gathering[In, Out] // the one that items may still join
}

type gathering[In, Out any] struct {
	items      []In
	full, done chan struct{}
	results    []Out
	err        error
}

// Do returns the result for one item. call must answer in order. The first caller of a gathering makes the call with its
// own arguments, and an error is everybody's, so all callers should have contexts that end together.
func (g *Gatherer[In, Out]) Do(ctx context.Context, item In, call func(context.Context, []In) ([]Out, error)) (none Out, _ error) {
	g.mu.Lock()
	if g.next == nil {
		g.next = &gathering[In, Out]{full: make(chan struct{}), done: make(chan struct{})}
	}
	mine, earlier, place := g.next, g.last, len(g.next.items)
	mine.items = append(mine.items, item)
	if len(mine.items) == mostGathered {
		g.next = nil
		close(mine.full)
	}
	g.mu.Unlock()
	if place == 0 {
		g.awaitTurn(mine, earlier)
		mine.results, mine.err = call(ctx, mine.items)
		close(mine.done)
	}
	<-mine.done
	if mine.err != nil {
		return none, mine.err
	}
	return mine.results[place], nil
}

// awaitTurn returns when a gathering's call may begin. No item joins it afterwards.
func (g *Gatherer[In, Out]) awaitTurn(mine, earlier *gathering[In, Out]) {
	if earlier != nil {
		select {
		case <-earlier.done:
		case <-mine.full:
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.last = mine
	if g.next == mine {
		g.next = nil
	}
}
