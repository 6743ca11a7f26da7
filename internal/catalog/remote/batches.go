package remote

// This file lets a burst of queries share a call, and the leader's check that it still leads. For a small query those cost far
// more than the answer, and a step of many ranks or files has several for each.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/rpc"
)

// BatchMethod is QueryMethod for up to MaxBatch queries. It answers in order, with catalog.OverAllowance for a query that is not small.
const BatchMethod rpc.Method[[]catalog.Request, []catalog.Reply] = "/v8/catalog/queries"

// MaxBatch bounds how long a query waits for the others of its batch to be answered.
const MaxBatch = 32

const (
	// A query goes at once unless mostAlone others are under way. It then waits for up to batchWithin.
	mostAlone   = 4
	batchWithin = 2 * time.Millisecond
	// longestBatched leaves out the queries that are unlikely to be small.
	longestBatched = 512
)

type batches struct {
	mu    sync.Mutex
	alone int    // how many queries are under way by themselves
	next  *batch // is nil unless queries are waiting
}

type batch struct {
	queries    []catalog.Request
	full, done chan struct{}
	replies    []catalog.Reply // is nil if the call has failed
}

// callShared is Call for QueryMethod. A query that its batch has not answered is sent again by itself.
func (c *Client) callShared(ctx context.Context, req catalog.Request) (catalog.Reply, error) {
	if len(req.Args) > longestBatched || !c.Has(catalog.QueriesComeInBatches) {
		return Call(ctx, c, QueryMethod, req)
	}
	b, place := c.batches.join(c, req)
	if b == nil {
		defer c.batches.leave()
		return Call(ctx, c, QueryMethod, req)
	}
	select {
	case <-b.done:
	case <-ctx.Done():
		return catalog.Reply{}, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
	if b.replies == nil || b.replies[place].Err != nil && b.replies[place].Err.Code == catalog.OverAllowance {
		return Call(ctx, c, QueryMethod, req)
	}
	return b.replies[place], nil
}

// join returns nil if the query is to go alone, and then leave must be called.
func (bs *batches) join(c *Client, req catalog.Request) (_ *batch, place int) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if bs.next == nil && bs.alone < mostAlone {
		bs.alone++
		return nil, 0
	} else if bs.next == nil {
		bs.next = &batch{full: make(chan struct{}), done: make(chan struct{})}
		go bs.send(c, bs.next)
	}
	b := bs.next
	b.queries = append(b.queries, req)
	if len(b.queries) == MaxBatch {
		bs.next = nil
		close(b.full)
	}
	return b, len(b.queries) - 1
}

func (bs *batches) leave() {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.alone--
}

// send begins its call after the last query has joined, so each is answered from a state at least as new as itself.
func (bs *batches) send(c *Client, b *batch) {
	defer close(b.done)
	select {
	case <-b.full:
	case <-time.After(batchWithin):
	}
	bs.mu.Lock()
	if bs.next == b {
		bs.next = nil
	}
	bs.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), sharedFor)
	defer cancel()
	if replies, err := Call(ctx, c, BatchMethod, b.queries); err == nil && len(replies) == len(b.queries) {
		b.replies = replies
	}
}
