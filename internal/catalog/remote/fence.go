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

// ForClient marks the commands under the returned context as a client's changes. None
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

// InAnyOrder undoes ForClient, for commands that change nothing which a client can see, and for
// those that clear up after a request.
func InAnyOrder(ctx context.Context) context.Context { return ForClient(ctx, nil) }

const (
	// A reservation makes other requests wait, so a command asks for one only after it has been overtaken this often.
	overtakenBeforeReserving = 3
	reservedPause            = 10 * time.Millisecond
)

// proposeForClient proposes a command until it passes its fence or the client has gone.
func (c *Client) proposeForClient(ctx context.Context, entry catalog.Entry, hungUp func() bool) (catalog.Reply, error) {
	arrived, err := c.Versions(ctx)
	if err != nil {
		return catalog.Reply{}, err
	}
	fence := catalog.Fence{Arrived: arrived.LastCommand, Connected: arrived.LastCommand}
	token, _ := ctx.Value(tokenKey{}).(accounts.TokenHash)
	for overtaken := 0; ; {
		// The number is read before the connection is checked, so the client was still connected at that command.
		fence.Connected = max(fence.Connected, c.latestCommand.Load())
		if c.Version() >= catalog.V2 {
			entry.Fence, entry.Token, entry.Needs = fence, token, max(entry.Needs, catalog.V2)
		} else if err := c.checkToken(ctx, token); err != nil {
			return catalog.Reply{}, err
		}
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
			// The cluster may have just reached version 2, at which the leader wants the token.
			if reply.Err.Code != catalog.Forbidden || entry.Token == token || c.Version() < catalog.V2 {
				return reply, nil
			}
		}
	}
}

// checkToken stands in for the catalog's own check until the cluster is at version 2.
func (c *Client) checkToken(ctx context.Context, token accounts.TokenHash) error {
	if token == (accounts.TokenHash{}) {
		return nil
	}
	bearer, err := Read(ctx, c, accounts.Identify{Hash: token})
	if catalog.CodeOf(err) == catalog.NotFound || bearer.Token.ExpiredAt(clock.Now()) {
		return accounts.ErrTokenEnded
	}
	return err
}
