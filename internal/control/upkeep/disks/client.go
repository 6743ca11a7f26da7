// Package disks is the leader's access to what lies on the disks of stagers and hosts. It lists and reads pieces,
// compares a listing with what the catalog expects, and deletes the pieces that the catalog has condemned.
package disks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/shardio"
	"granary/internal/stager/kept"
)

const (
	// CallTime limits one try at a call to a node.
	CallTime = 15 * time.Second
	// ListTime limits a listing of many pages, so that a host cannot go on listing for ever.
	ListTime = 2 * time.Minute

	callTries = 4
)

// ErrRestarted means that an answer came from a later start of the node than the one that the caller knew of.
var ErrRestarted = errors.New("the node restarted during its inventory")

// ErrUnlisted marks the failure of a listing for which the node is to blame, and not the leader.
var ErrUnlisted = errors.New("the node does not list its pieces")

// Client calls the nodes that store pieces. It is safe for concurrent use.
type Client struct {
	tenure  *tenure.Tenure
	picture func() *fleet.Picture
	kept    *kept.Client
}

// NewClient returns a Client that learns from the latest picture which nodes are up.
func NewClient(t *tenure.Tenure, picture func() *fleet.Picture) *Client {
	return &Client{tenure: t, picture: picture, kept: kept.NewClient(t.Cluster.RPC, func() *remote.Roster { return picture().Roster })}
}

// Call tries a call to a node a few times, and gives up as soon as probes find the node down.
func (c *Client) Call(ctx context.Context, n storage.Node, do func(context.Context) error) error {
	return c.CallWithin(ctx, n, CallTime, do)
}

// CallWithin is Call with another limit than CallTime on each try.
func (c *Client) CallWithin(ctx context.Context, n storage.Node, limit time.Duration, do func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for clock.Sleep(ctx, 2*tenure.Tick) == nil && c.picture().Node(n.ID).Up {
		}
		cancel()
	}()
	return clock.Retry(ctx, callTries, clock.Steady(tenure.Tick), func() error {
		ctx, stop := context.WithTimeout(ctx, limit)
		defer stop()
		return do(ctx)
	})
}

// CallForListing is CallWithin for a listing or its digests. Its failure is ErrUnlisted, unless ctx has ended.
func (c *Client) CallForListing(ctx context.Context, n storage.Node, limit time.Duration, do func(context.Context) error) error {
	err := c.CallWithin(ctx, n, limit, do)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", ErrUnlisted, err)
	}
	return err
}

// list returns one page of a listing. It fails with ErrRestarted if the node has restarted since the record n was made.
func (c *Client) list(ctx context.Context, n storage.Node, r piece.Range) (page piece.ListPage, err error) {
	err = c.CallForListing(ctx, n, CallTime, func(ctx context.Context) (err error) {
		page, err = c.tenure.Stores.List(ctx, n.Peer(), r)
		return err
	})
	if err == nil && page.Boot != n.BootID {
		err = ErrRestarted
	}
	return page, err
}

// Pages lists a range of a node's pieces. It fails with ErrRestarted if the node has restarted since the record n was
// made.
func (c *Client) Pages(ctx context.Context, n storage.Node, r piece.Range) iter.Seq2[piece.ListPage, error] {
	return piece.Pages(r, func(r piece.Range) (piece.ListPage, error) { return c.list(ctx, n, r) })
}

// Shards returns a reader and writer of shards that goes by the picture as it is now.
func (c *Client) Shards() *shardio.Fleet {
	p := c.picture()
	return shardio.NewWithRoster(c.tenure.Cluster.RPC, func() *remote.Roster { return p.Roster })
}

// ReadCopy reads a staged copy, listed or not, and checks it against its chunk table.
func (c *Client) ReadCopy(ctx context.Context, ref bundle.Ref, at storage.Location) ([]byte, error) {
	ctx, cancel := piece.UntilSilent(ctx, 2*time.Minute)
	defer cancel()
	body, err := c.tenure.Stores.Get(ctx, c.picture().Node(at.Node).Peer(), piece.NameAt(at), 0, ref.Len())
	if err != nil {
		return nil, err
	}
	defer body.Close()
	stored := make([]byte, ref.Len())
	return stored, bundle.ReadStored(ref, body, stored)
}

// ReadKept reads a whole kept copy from any stager that has one, and checks it against its chunk table.
func (c *Client) ReadKept(ctx context.Context, ref bundle.Ref) ([]byte, error) {
	failure := kept.ErrMiss
	for _, holder := range c.kept.Holders(ctx, ref, 0, int(ref.Len())) {
		stored := make([]byte, ref.Len())
		failure = c.kept.ReadFrom(ctx, holder, ref, 0, len(stored), func(body io.Reader) error { return bundle.ReadStored(ref, body, stored) })
		if failure == nil {
			return stored, nil
		}
	}
	return nil, failure
}
