package remote

import (
	"context"
	"errors"
	"fmt"
	"time"

	"granary/internal/catalog"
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

// InAnyOrder undoes ForClient, for commands that change nothing which a client can see.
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
	for overtaken := 0; ; {
		// The step is read before the connection is checked, so the client was still connected at that step.
		fence.Connected = max(fence.Connected, c.lastStep.Load())
		if hungUp() {
			return catalog.Reply{}, ErrHungUp
		}
		if c.Version() >= catalog.V2 {
			entry.Fence, entry.Needs = fence, max(entry.Needs, catalog.V2)
		}
		began := time.Now()
		reply, err := c.propose(ctx, entry)
		if err != nil || reply.Err == nil {
			return reply, err
		}
		fence.Connected = reply.Versions.LastCommand
		switch reply.Err.Code {
		case catalog.Overtaken:
			if overtaken++; overtaken >= overtakenBeforeReserving {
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
