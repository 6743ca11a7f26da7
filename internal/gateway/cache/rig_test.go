package cache

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/rpc"
)

type stored struct {
	ref   bundle.Ref
	table bundle.Table
	body  []byte
}

// rig is gateways' caches on real sockets and folders, in front of one origin that counts what it sends.
type rig struct {
	*testing.T
	ctx      context.Context
	roster   atomic.Pointer[remote.Roster]
	bundles  sync.Map // generation to stored
	lastGen  atomic.Uint64
	silence  time.Duration
	sent     atomic.Int64
	isStaged atomic.Bool                                                // stagers have every bundle
	before   atomic.Pointer[func(ctx context.Context, off int64) error] // runs before the origin sends each page
}

type node struct {
	*Cache
	rig    *rig
	self   storage.Node
	dir    string
	server *httptest.Server
	fault  atomic.Pointer[func(http.ResponseWriter, *http.Request) http.ResponseWriter]
	halt   func()
}

func (n *node) Self() storage.Node     { return n.self }
func (n *node) Roster() *remote.Roster { return n.rig.roster.Load() }

func newRig(t *testing.T) *rig {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r := &rig{T: t, ctx: ctx, silence: time.Minute}
	r.roster.Store(remote.NewRoster(nil, 0))
	return r
}

func (r *rig) onPage(f func(ctx context.Context, off int64) error) { r.before.Store(&f) }

func (r *rig) find(ref bundle.Ref) (stored, error) {
	if s, ok := r.bundles.Load(ref.Gen); ok {
		return s.(stored), nil
	}
	return stored{}, bundleread.ErrGone
}

func (r *rig) Table(_ context.Context, ref bundle.Ref) (bundle.Table, error) {
	s, err := r.find(ref)
	return s.table, err
}

func (r *rig) Read(ctx context.Context, ref bundle.Ref, _ bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	s, err := r.find(ref)
	if err != nil {
		return err
	}
	for _, b := range dst {
		if f := r.before.Load(); f != nil {
			if err := (*f)(ctx, int64(off)); err != nil {
				return err
			}
		}
		start := off
		off += copy(b, s.body[off:])
		r.sent.Add(int64(len(b)))
		done(bundle.Edges{Start: must.Get(s.table.EdgeAt(s.body, start)), End: must.Get(s.table.EdgeAt(s.body, off))})
	}
	return nil
}

func (r *rig) ReadFromStagers(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	if !r.isStaged.Load() {
		return bundleread.ErrOnlyOnHosts
	}
	return r.Read(ctx, ref, table, off, dst, done)
}

func (*rig) Drop() {}

// store makes a bundle of size bytes, in frames of uneven lengths.
func (r *rig) store(size int) stored {
	gen := r.lastGen.Add(1)
	source := rand.NewChaCha8([32]byte{byte(gen), byte(gen >> 8)})
	rng, s := rand.New(source), stored{body: make([]byte, size)}
	_, _ = source.Read(s.body)
	for rest := s.body; len(rest) > 0; {
		n := min(len(rest), 9+rng.IntN(xet.MaxFrameLen-8))
		s.table, rest = s.table.Append(xet.Hash{}, rest[:n], rest[:n]), rest[n:]
	}
	s.ref = s.table.Ref(gen, xet.Hash{})
	r.bundles.Store(gen, s)
	return s
}

func (r *rig) storeMany(n, size int) (all []stored, total int64) {
	for range n {
		all = append(all, r.store(size))
	}
	return all, int64(n * size)
}

// ownedBy makes a bundle whose first share n owns.
func (r *rig) ownedBy(n *node, size int) stored {
	for !n.peers.owns(share{gen: r.lastGen.Load() + 1}) {
		r.lastGen.Add(1)
	}
	return r.store(size)
}

// join starts a gateway and adds it to everyone's roster.
func (r *rig) join(size int64) *node { return r.joinAt(r.TempDir(), size) }

func (r *rig) joinAt(dir string, size int64) *node {
	n, mux, members := &node{rig: r, dir: dir}, http.NewServeMux(), r.roster.Load().Members
	n.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if f := n.fault.Load(); f != nil {
			w = (*f)(w, req)
		}
		mux.ServeHTTP(w, req)
	}))
	n.self = storage.Node{ID: catalog.NodeID(len(members) + 1), Name: fmt.Sprint("gateway-", len(members)), Role: storage.Gateway, URL: n.server.URL}
	client := rpc.NewClient(rpc.Secret{}, n.self.Name)
	n.Cache = must.Get(newCache(Config{Dir: dir, Size: size, Origin: r}, client, n))
	n.peers.silence, n.reading.patience = r.silence, time.Minute
	n.Register(mux)
	r.roster.Store(remote.NewRoster(append(members[:len(members):len(members)], remote.Member{Node: n.self, Up: true}), 0))
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan struct{})
	go func() { defer close(done); _ = n.Run(ctx) }()
	n.halt = sync.OnceFunc(func() {
		cancel()
		<-done
		client.Close()
		_ = n.server.Listener.Close()
		n.server.CloseClientConnections()
	})
	r.Cleanup(n.halt)
	return n
}

// restart stops the only gateway and starts another on its folder.
func (r *rig) restart(n *node, size int64) *node {
	n.halt()
	r.roster.Store(remote.NewRoster(nil, 0))
	return r.joinAt(n.dir, size)
}

func (n *node) readRange(ctx context.Context, s stored, off, end int) error {
	err := n.Bytes(ctx, s.ref, off, end, func(b []byte) error {
		if !bytes.HasPrefix(s.body[off:end], b) {
			n.rig.Errorf("%s served wrong bytes of generation %d at %d", n.self.Name, s.ref.Gen, off)
		}
		off += len(b)
		return nil
	})
	if err == nil && off != end {
		n.rig.Errorf("the read stopped at %d of %d", off, end)
	}
	return err
}

// pull reads whole bundles and checks every byte.
func (n *node) pull(all ...stored) {
	for _, s := range all {
		if err := n.readRange(n.rig.ctx, s, 0, len(s.body)); err != nil {
			n.rig.Errorf("%s: %v", n.self.Name, err)
		}
	}
}

// pullSlowly is pull at a pace that the disk keeps up with.
func (n *node) pullSlowly(all ...stored) {
	for _, s := range all {
		n.pull(s)
		n.settle()
	}
}

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for !done() {
		if r.ctx.Err() != nil {
			r.Fatalf("timed out waiting until %s", what)
		}
		time.Sleep(time.Millisecond)
	}
}

func (n *node) locked(f func() bool) func() bool {
	return func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return f()
	}
}

// settle waits until nothing is pinned or waiting for the disk, so it also finds leaked pins.
func (n *node) settle() {
	n.rig.Helper()
	n.rig.await(n.self.Name+" is idle", n.locked(func() bool {
		for _, p := range n.memory.pages {
			if p.queued {
				return false
			}
		}
		return n.memory.pinned == 0 && n.memory.lent == 0 && n.memory.unsaved == 0
	}))
}
