// Package ingesttest runs an ingest.Store on a real catalog, stagers and cache in one process.
package ingesttest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/upload"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// Rig is a hub with no hosts, so every bundle stays staged.
type Rig struct {
	*ingest.Store
	T       testing.TB
	Control *remotetest.Control
	// Stalled makes the gateway leave other gateways' calls unanswered, except those to its cache.
	Stalled *atomic.Bool
	admin   catalog.UserID
}

// Do runs a command that must succeed.
func Do[R any](r *Rig, cmd catalog.Command[R]) R {
	return must.Get(remote.Do(r.T.Context(), r.Cluster, cmd))
}

// Get runs a query that must succeed.
func Get[R any](r *Rig, q catalog.Query[R]) R {
	return must.Get(remote.Read(r.T.Context(), r.Cluster, q))
}

// New starts a rig that ends with the test.
func New(t testing.TB) *Rig { return NewAt(t, catalog.Latest) }

// NewAt is New for a cluster whose upgrade has got no further than the given version.
func NewAt(t testing.TB, version catalog.Version) *Rig {
	control := remotetest.NewAt(t, version)
	c := control.Client(t, "operator")
	for i := range 5 {
		s, mux := must.Get(piece.Open(t.TempDir(), 0)), http.NewServeMux()
		s.Register(mux)
		peer := control.Serve(t, fmt.Sprint("stager-", i), mux)
		node := catalog.Node{Name: peer.Name, URL: peer.URL, Role: catalog.Stager, Boot: must.Get(s.Health()).Boot}
		must.Get(remote.Do(t.Context(), c, catalog.AddNodes{Nodes: []catalog.Node{node}}))
	}
	r := (&Rig{T: t, Control: control}).Gateway("gateway-0")
	Do(r, catalog.Found{Token: catalog.HashToken("admin")})
	r.admin = Get(r, catalog.Identify{Hash: catalog.HashToken("admin")}).ID
	return r
}

// Gateway starts another gateway of the same hub.
func (r *Rig) Gateway(name string) *Rig {
	const cacheSize = 256 << 20
	t, c, mux := r.T, r.Control.Client(r.T, name), http.NewServeMux()
	g := &Rig{T: t, Control: r.Control, admin: r.admin, Stalled: new(atomic.Bool)}
	peer := r.Control.Serve(t, name, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if g.Stalled.Load() && !strings.Contains(req.URL.Path, "cache") {
			<-t.Context().Done()
			return
		}
		mux.ServeHTTP(w, req)
	}))
	must.Do(c.Join(t.Context(), catalog.Node{Name: name, Role: catalog.Gateway, URL: peer.URL, Boot: 1}))
	g.Store = ingest.New(ingest.Config{
		Cluster: c, Staging: upload.New(c, 0), Secret: r.Control.Secret, CacheSize: cacheSize,
		Cache: must.Get(cache.New(cache.Config{Dir: t.TempDir(), Size: cacheSize, Cluster: c, Origin: bundleread.New(c, shardio.New(c))})),
	})
	g.Hasher.Register(mux)
	g.Cache.Register(mux)
	rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) { return rpc.Health{}, nil })
	stopped := make(chan error)
	go func() { stopped <- g.Cache.Run(t.Context()) }()
	t.Cleanup(func() { must.Do(<-stopped) })
	return g
}

// User adds a user, whose token is their name, and their private repository NAME/model.
func (r *Rig) User(name string) upload.Target {
	user := Do(r, catalog.AddAccount{By: r.admin, Name: name, Kind: catalog.Person}).ID
	Do(r, catalog.CreateToken{By: r.admin, User: name, Hash: catalog.HashToken(name)})
	repo := Do(r, catalog.CreateRepo{User: user, Type: catalog.Model, Name: name + "/model", Private: true})
	return upload.Target{User: user, Repo: repo.ID}
}

// Commit puts recorded files on main, as file-0, file-1 and so on.
func (r *Rig) Commit(to upload.Target, sums ...catalog.SHA256) error {
	commit := catalog.MakeCommit{User: to.User, Repo: to.Repo, Rev: "main", Summary: "test"}
	for i, sum := range sums {
		commit.Changes = append(commit.Changes, catalog.Change{Path: fmt.Sprint("file-", i), Kind: catalog.Large, SHA256: sum, Size: -1})
	}
	_, err := remote.Do(r.T.Context(), r.Cluster, commit)
	return err
}

// Push stores and commits one file.
func (r *Rig) Push(to upload.Target, data []byte) catalog.Located {
	sum := must.Get(r.PutBytes(r.T.Context(), to, data))[0].SHA256
	must.Do(r.Commit(to, sum))
	return Get(r, catalog.GetFile{Repo: to.Repo, SHA256: sum})
}

// Noise returns n bytes that depend only on seed.
func Noise(seed byte, n int) []byte {
	b := make([]byte, n)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(b))
	return b
}

// CommitManifest records and commits one file whose bundles have been sent.
func CommitManifest(r *Rig, to upload.Target, f xet.File) catalog.Located {
	must.Do(r.AddManifest(r.T.Context(), to, []xet.File{f}))
	must.Do(r.Commit(to, f.SHA256))
	return Get(r, catalog.GetFile{Repo: to.Repo, Hash: f.Hash})
}

// ReadRange returns bytes of a file.
func ReadRange(r *Rig, f catalog.Located, offset, length int64) []byte {
	var got bytes.Buffer
	must.Do(r.Reader.Read(r.T.Context(), &got, f, offset, length))
	return got.Bytes()
}
