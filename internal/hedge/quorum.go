package hedge

import (
	"context"
	"iter"
	"maps"
)

// A Transfer sends some data to one node. Implement it on a pointer, which then identifies the
// transfer and keeps its result.
type Transfer interface {
	comparable
	// Run does the whole transfer, in a goroutine of its own. It must return soon after ctx ends.
	Run(ctx context.Context) error
}

// Outcome says how a transfer ended.
type Outcome[T Transfer] struct {
	Transfer T
	Err      error
}

// Quorum sends the same data to several nodes, until a given number of them have it. It hands out the
// nodes in order of preference, runs the transfers, counts the successes, and ends those that are left over.
//
// It reads no clock. The caller decides when a transfer is late, and calls Start to add a spare.
// The caller also receives each outcome from Ended, gives it to Settle, and finally calls Stop.
// All of that must happen in one goroutine.
type Quorum[Node any, T Transfer] struct {
	missing int
	untried []Node
	prepare func(Node) T
	running map[T]context.CancelFunc
	ended   chan Outcome[T]
}

// NewQuorum returns a quorum that needs that many of the nodes, which are listed best first.
// prepare makes the transfer for a node, just before it starts.
func NewQuorum[Node any, T Transfer](needed int, nodes []Node, prepare func(Node) T) *Quorum[Node, T] {
	return &Quorum[Node, T]{missing: needed, untried: nodes, prepare: prepare,
		running: map[T]context.CancelFunc{}, ended: make(chan Outcome[T], len(nodes))}
}

// Missing is how many more transfers must succeed.
func (q *Quorum[Node, T]) Missing() int { return max(q.missing, 0) }

// InFlight is how many transfers have started and are not yet settled.
func (q *Quorum[Node, T]) InFlight() int { return len(q.running) }

// Running yields those transfers, in no particular order.
func (q *Quorum[Node, T]) Running() iter.Seq[T] { return maps.Keys(q.running) }

// Untried is how many nodes Start could still use.
func (q *Quorum[Node, T]) Untried() int { return len(q.untried) }

// Start starts a transfer to the best node that has not been tried. It reports false if there is none.
func (q *Quorum[Node, T]) Start(ctx context.Context) bool {
	if len(q.untried) == 0 {
		return false
	}
	t := q.prepare(q.untried[0])
	q.untried = q.untried[1:]
	ctx, cancel := context.WithCancel(ctx)
	q.running[t] = cancel
	go func() {
		defer cancel()
		q.ended <- Outcome[T]{t, t.Run(ctx)}
	}()
	return true
}

// Fill starts transfers until as many are in flight as are missing. It reports false if the nodes run out first.
func (q *Quorum[Node, T]) Fill(ctx context.Context) bool {
	for q.InFlight() < q.Missing() {
		if !q.Start(ctx) {
			return false
		}
	}
	return true
}

// Retry lets a node be tried again, after all that have not been tried yet.
func (q *Quorum[Node, T]) Retry(node Node) { q.untried = append(q.untried, node) }

// Cancel asks a transfer in flight to end. Its outcome arrives as usual.
func (q *Quorum[Node, T]) Cancel(t T) { q.running[t]() }

// Ended delivers the outcome of each transfer.
func (q *Quorum[Node, T]) Ended() <-chan Outcome[T] { return q.ended }

// Settle counts an outcome that was received from Ended.
func (q *Quorum[Node, T]) Settle(o Outcome[T]) {
	delete(q.running, o.Transfer)
	if o.Err == nil {
		q.missing--
	}
}

// Stop cancels the transfers in flight, waits for them, and returns their outcomes. Some of them may
// have succeeded all the same. Once it has returned, nothing reads the data any more.
func (q *Quorum[Node, T]) Stop() (rest []Outcome[T]) {
	for _, cancel := range q.running {
		cancel()
	}
	for q.InFlight() > 0 {
		o := <-q.ended
		q.Settle(o)
		rest = append(rest, o)
	}
	return rest
}
