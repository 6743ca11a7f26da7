package remote

// This file waits for a query's answer to change, without asking again and again.

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/rpc"
)

// AwaitMethod is PeekMethod, but the leader holds its answer for up to AwaitHeld while that is the one which the caller has.
const AwaitMethod rpc.Method[Awaiting, catalog.Reply] = "/v8/catalog/await"

// AwaitHeld is also how late a caller hears of a change that no command of the query's topic has made.
const AwaitHeld = time.Second

// Awaiting is a query that is catalog.Topical, and the answer that the caller has.
type Awaiting struct {
	Query catalog.Request
	Known cbor.RawMessage
}

// Await is Peek that returns once the answer is no longer the known one, or else after a while.
func Await[R any](ctx context.Context, c *Client, q catalog.Query[R], known R) (out R, _ error) {
	if !c.Has(catalog.QueriesCanBeAwaited) {
		const pollEvery = 20 * time.Millisecond
		clock.Sleep(ctx, pollEvery)
		return Peek(ctx, c, q)
	}
	reply, err := CallHeld(ctx, c, AwaitMethod, Awaiting{catalog.NewRequest(q), catalog.Marshal(known)}, AwaitHeld)
	if err != nil {
		return out, err
	}
	return catalog.Result[R](reply)
}
