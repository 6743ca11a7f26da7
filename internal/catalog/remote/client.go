// Package remote is how stagers and gateways reach the control nodes: commands and queries on the catalog, and the
// roster of nodes. Calls wait and are retried through elections until their context ends.
//
// Do runs a command exactly once, however often it is resent. Read is linearizable, and costs the leader a query.
//
// The cached reads (Fresh, Stable and Granted) are linearizable too, yet the leader's load grows only with the
// number of nodes. Each waits for a confirmation: one small query, shared by all who are waiting, that began after
// the read did. Its answer says which command last changed each kind of thing, and in which repositories. From that
// the client can tell which of its cached answers are still right.
package remote

import (
	"context"
	"crypto/rand"
	"net/http"
	"sync"
	"sync/atomic"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/storage"
	"granary/internal/rpc"
)

// The control nodes' routes for the catalog.
const (
	ProposeMethod rpc.Method[catalog.Entry, catalog.Reply]   = "/v1/catalog/propose"
	QueryMethod   rpc.Method[catalog.Request, catalog.Reply] = "/v1/catalog/query"
	PeekMethod    rpc.Method[catalog.Request, catalog.Reply] = "/v1/catalog/peek"
)

// ErrNotLeader is what a control node's handler returns to send the caller elsewhere.
var ErrNotLeader = rpc.Errorf(http.StatusMisdirectedRequest, "this control node is not the leader")

// Client talks to the control nodes on behalf of one node.
type Client struct {
	// RPC reaches every other node too.
	RPC *rpc.Client

	leaders        *leaders
	highestCommand atomic.Uint64 // the highest LastCommand of any reply
	latestCommand  atomic.Uint64 // that of the latest reply, which is lower if the catalog has lost commands
	version        atomic.Int64  // the cluster's version, as last heard
	barrier, beats barrier
	batches        batches
	changes        changes
	withdrawals    withdrawals
	answers        *answers
	closed         chan struct{}
	close          func()

	self    atomic.Pointer[storage.Node]
	roster  atomic.Pointer[Roster]
	delay   delay
	reports sync.Map // name to func() any
}

// New returns a client that starts from these control nodes and learns of others.
func New(client *rpc.Client, controls []rpc.Peer) *Client {
	c := &Client{RPC: client, leaders: newLeaders(client, controls), answers: newAnswers(), closed: make(chan struct{})}
	c.close = sync.OnceFunc(func() { close(c.closed) })
	c.roster.Store(NewRoster(nil, 0))
	return c
}

// Close stops calls from waiting for a leader. That also ends the calls that are shared between callers, and so outlive them.
func (c *Client) Close() { c.close() }

// Do runs a command exactly once. If ctx ends first, it may or may not have run.
// A refusal is a *catalog.Error. See ForClient for a command that a client asked for.
func Do[R any](ctx context.Context, c *Client, cmd catalog.Command[R]) (out R, err error) {
	entry := catalog.Entry{Request: catalog.NewRequest(cmd)}
	if _, raises := any(cmd).(catalog.RaiseVersion); !raises {
		if err := c.Require(ctx, entry.Needs); err != nil {
			return out, err
		}
	}
	var reply catalog.Reply
	if hungUp, _ := ctx.Value(hungUpKey{}).(func() bool); hungUp != nil {
		reply, err = c.proposeForClient(ctx, entry, hungUp)
	} else {
		entry.Token, _ = ctx.Value(unorderedTokenKey{}).(accounts.TokenHash)
		reply, err = c.propose(ctx, entry)
	}
	if err != nil {
		return out, err
	}
	return catalog.Result[R](reply)
}

// propose sends the entry under a new ID, until a leader answers.
func (c *Client) propose(ctx context.Context, entry catalog.Entry) (catalog.Reply, error) {
	rand.Read(entry.ID[:])
	entry.After = c.highestCommand.Load()
	if !c.leaders.heardLately() {
		versions, err := c.confirm(ctx)
		if err != nil {
			return catalog.Reply{}, err
		}
		entry.After = versions.LastCommand
	}
	reply, err := Call(ctx, c, ProposeMethod, entry)
	if err == nil {
		c.saw(reply)
	}
	return reply, err
}

// Read runs a query on a state at least as new as when it was called.
func Read[R any](ctx context.Context, c *Client, q catalog.Query[R]) (out R, err error) {
	reply, err := c.query(ctx, catalog.NewRequest(q))
	if err != nil {
		return out, err
	}
	return catalog.Result[R](reply)
}

// Peek is Read without the leader's check that it still leads, so the state may be old. Use it only where acting on an old
// answer costs nothing but efficiency.
func Peek[R any](ctx context.Context, c *Client, q catalog.Query[R]) (out R, err error) {
	req := catalog.NewRequest(q)
	if err := c.Require(ctx, req.Needs); err != nil {
		return out, err
	}
	reply, err := Call(ctx, c, PeekMethod, req)
	if err != nil {
		return out, err
	}
	return catalog.Result[R](reply)
}

func (c *Client) query(ctx context.Context, req catalog.Request) (catalog.Reply, error) {
	if err := c.Require(ctx, req.Needs); err != nil {
		return catalog.Reply{}, err
	}
	return c.hear(c.callShared(ctx, req))
}

// ask is query without the check of the cluster's version, which may itself need a confirmation. It joins no batch.
func (c *Client) ask(ctx context.Context, req catalog.Request) (catalog.Reply, error) {
	return c.hear(Call(ctx, c, QueryMethod, req))
}

// hear passes a query's outcome on, and notes what it says about the cluster.
func (c *Client) hear(reply catalog.Reply, err error) (catalog.Reply, error) {
	if err == nil {
		c.saw(reply)
		c.answers.enter(reply.Era)
	}
	return reply, err
}

// LastCommand is the number of the latest command that the leader had applied when it last answered.
func (c *Client) LastCommand() uint64 { return c.latestCommand.Load() }

// saw notes what a reply says about the cluster.
func (c *Client) saw(reply catalog.Reply) {
	c.leaders.heard()
	c.withdrawals.hear(reply.Versions.Withdrawn)
	c.version.Store(int64(reply.Version))
	c.latestCommand.Store(reply.Versions.LastCommand)
	for old := c.highestCommand.Load(); old < reply.Versions.LastCommand && !c.highestCommand.CompareAndSwap(old, reply.Versions.LastCommand); {
		old = c.highestCommand.Load()
	}
}
