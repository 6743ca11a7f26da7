// Package remotetest serves a real catalog from memory, without Raft, to tests
// of the packages that call it.
package remotetest

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/catalog"
	_ "granary/internal/catalog/complete" // the machine needs every operation
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/rpc"
)

// Control stands for the control nodes. It reports every node as up, until SetDown is called.
type Control struct {
	Secret rpc.Secret
	Mux    *http.ServeMux
	Feed   catalog.Feed
	// Behind is how many nanoseconds the leader's clock is behind.
	Behind atomic.Int64
	// CutFrom maps the names of gateways to their remote.Member.CutFrom.
	CutFrom sync.Map

	mu   sync.Mutex
	db   *pebble.DB
	down []catalog.NodeID
}

// New returns an empty catalog of the latest version, which lasts as long as the test.
func New(t testing.TB) *Control { return NewAt(t, catalog.Latest) }

// NewAt is New for a cluster whose upgrade has got no further than the given version.
func NewAt(t testing.TB, version catalog.Version) *Control {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	c := &Control{Secret: rpc.NewSecret(), Mux: http.NewServeMux(), db: db}
	t.Cleanup(func() { _ = db.Close() }) // it runs after the servers have stopped
	if version > catalog.V1 {
		if _, err := c.propose(t.Context(), catalog.Entry{Request: catalog.NewRequest(catalog.RaiseVersion{To: version})}); err != nil {
			t.Fatal(err)
		}
	}
	remote.ProposeMethod.Handle(c.Mux, c.propose)
	query := func(_ context.Context, req catalog.Request) (reply catalog.Reply, _ error) {
		c.View(func(v *catalog.View) { reply = catalog.Answer(v, req) })
		return reply, nil
	}
	remote.QueryMethod.Handle(c.Mux, query)
	remote.BatchMethod.Handle(c.Mux, func(ctx context.Context, all []catalog.Request) (replies []catalog.Reply, _ error) {
		for _, req := range all {
			reply, _ := query(ctx, req)
			replies = append(replies, reply)
		}
		return replies, nil
	})
	remote.PeekMethod.Handle(c.Mux, query)
	remote.AwaitMethod.Handle(c.Mux, func(ctx context.Context, in remote.Awaiting) (reply catalog.Reply, err error) {
		const pause = 10 * time.Millisecond
		for range clock.Tries(ctx, int(remote.AwaitHeld/pause), clock.Steady(pause)) {
			reply, err = query(ctx, in.Query)
			if !bytes.Equal(reply.Value, in.Known) {
				break
			}
		}
		return reply, err
	})
	remote.ClaimMethod.Handle(c.Mux, func(context.Context, remote.ClaimRequest) (remote.Claim, error) {
		return remote.Claim{Leading: true}, nil
	})
	remote.HeartbeatMethod.Handle(c.Mux, func(_ context.Context, beat remote.Heartbeat) (r remote.Roster, err error) {
		var nodes []storage.Node
		var down []catalog.NodeID
		c.View(func(v *catalog.View) {
			nodes, err = storage.ListNodes{}.Run(v)
			r.DomainCap, down = v.Meta().DomainCap, c.down
		})
		for _, n := range nodes {
			m := remote.Member{Node: n, Up: !slices.Contains(down, n.ID), Capacity: 1 << 40}
			if cut, ok := c.CutFrom.Load(n.Name); ok {
				m.CutFrom = cut.(remote.Stores)
			}
			r.Members = append(r.Members, m)
		}
		return remote.Summed(r.Members, r.DomainCap).For(beat), err
	})
	return c
}

// Serve puts a handler on a socket, guarded as the named node.
func (c *Control) Serve(t testing.TB, name string, h http.Handler) rpc.Peer {
	server := httptest.NewServer(c.Secret.Identity(name).Guard(h))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return rpc.Peer{Name: name, URL: server.URL}
}

// Client returns a client of the catalog for the named node.
func (c *Control) Client(t testing.TB, name string) *remote.Client {
	return Dial(t, rpc.NewClient(c.Secret, name), c.Serve(t, "control-0", c.Mux))
}

// Dial is remote.New for a client that lasts as long as the test.
func Dial(t testing.TB, caller *rpc.Client, controls ...rpc.Peer) *remote.Client {
	client := remote.New(caller, controls)
	t.Cleanup(client.Close)
	return client
}

// SetDown has the leader find these nodes down, and no others.
func (c *Control) SetDown(ids ...catalog.NodeID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.down = slices.Sorted(slices.Values(ids))
}

// View runs f on the current state.
func (c *Control) View(f func(*catalog.View)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(catalog.NewView(c.db).Knowing(c.down))
}

// Snapshot runs f on the rows as they are now. Commands go on meanwhile.
func (c *Control) Snapshot(f func(pebble.Reader) error) error {
	snapshot := c.db.NewSnapshot()
	defer snapshot.Close()
	return f(snapshot)
}

func (c *Control) propose(_ context.Context, e catalog.Entry) (reply catalog.Reply, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	v := catalog.NewView(c.db)
	if err := e.Admit(v.Version()); err != nil {
		return v.Reply(nil, err), nil
	}
	e.Down = c.down
	e.Time = time.Now().Add(-time.Duration(c.Behind.Load()))
	b := c.db.NewIndexedBatch()
	raw := catalog.Machine{Feed: &c.Feed}.Apply(b, 0, catalog.Marshal(e))
	err = errors.Join(b.Commit(nil), catalog.Unmarshal(raw, &reply))
	return reply, err
}
