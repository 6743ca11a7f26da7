package remote

import (
	"context"
	"errors"
	"fmt"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/clock"
)

// ErrHungUp means that a command did not run, because the client that asked for it has gone.
var ErrHungUp = errors.New("the client has closed its connection")

type hungUpKey struct{}

// ForClient makes the commands under the returned context count as a client's changes. None
// is proposed once hungUp reports true, and none that was proposed before can take
// effect after that client's later changes: see catalog.Fence.
func ForClient(ctx context.Context, hungUp func() bool) context.Context {
	return context.WithValue(ctx, hungUpKey{}, hungUp)
}

type tokenKey struct{}

// WithToken makes a client's changes under the returned context run only while its token is valid.
func WithToken(ctx context.Context, token accounts.TokenHash) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

type namingKey struct{}

// WithNaming makes a client's changes under the returned context run only while the name that it used allows them.
func WithNaming(ctx context.Context, naming catalog.Naming) context.Context {
	return context.WithValue(ctx, namingKey{}, naming)
}

// InAnyOrder undoes ForClient, for commands that change nothing which a client can see, and for
// those that clear up after a request.
func InAnyOrder(ctx context.Context) context.Context { return ForClient(ctx, nil) }

type unorderedTokenKey struct{}

// InAnyOrderAsUser is InAnyOrder for commands that still need the token of WithToken.
func InAnyOrderAsUser(ctx context.Context) context.Context {
	return context.WithValue(InAnyOrder(ctx), unorderedTokenKey{}, ctx.Value(tokenKey{}))
}

const (
	// A reservation makes other requests wait, so a command asks for one only after it has been overtaken this often.
	overtakenBeforeReserving = 3
	reservedPause            = 10 * time.Millisecond
)

// proposeForClient proposes a command until its fence lets it through or the client has gone.
func (c *Client) proposeForClient(ctx context.Context, entry catalog.Entry, hungUp func() bool) (catalog.Reply, error) {
	arrived, err := c.Versions(ctx)
	if err != nil {
		return catalog.Reply{}, err
	}
	entry.Fence = catalog.Fence{Arrived: arrived.LastCommand, Connected: arrived.LastCommand}
	entry.Token, _ = ctx.Value(tokenKey{}).(accounts.TokenHash)
	entry.Needs = max(entry.Needs, catalog.Floor) // below the floor, a leader of an older release must refuse it too
	entry.Naming, _ = ctx.Value(namingKey{}).(catalog.Naming)
	fence := &entry.Fence
	for overtaken := 0; ; {
		// The number is read before the connection is checked, so the client was still connected at that command.
		fence.Connected = max(fence.Connected, c.latestCommand.Load())
		if hungUp() {
			return catalog.Reply{}, ErrHungUp
		}
		began := time.Now()
		reply, err := c.propose(ctx, entry)
		if err != nil || reply.Err == nil {
			return reply, err
		}
		fence.Connected = reply.Versions.LastCommand
		switch reply.Err.Code {
		case catalog.Overtaken:
			overtaken++
			if overtaken >= overtakenBeforeReserving {
				fence.Reserve = min(2*(fence.Reserve+time.Since(began))+100*time.Millisecond, catalog.MaxReserve)
			}
		case catalog.Reserved:
			if err := clock.Sleep(ctx, reservedPause); err != nil {
				return reply, fmt.Errorf("waiting for earlier changes: %w", err)
			}
		default:
			return reply, nil
		}
	}
}
