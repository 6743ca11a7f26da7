// Package ingesttest runs an ingest.Store on a real catalog, stagers and cache in one process.
package ingesttest

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/ingest"
	"granary/internal/must"
	"granary/internal/rpc"
	"granary/internal/shardio"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// Rig is a hub with no hosts, so every bundle stays staged.
type Rig struct {
	// SlowTopUps is how many more times the leader answers that top-ups are pending.
	SlowTopUps *atomic.Int32

	*ingest.Store
	Cluster *remote.Client
	Secret  *rpc.Signing
	Cache   *cache.Cache
	Reader  *fileread.Reader
	Dedup   *dedup.Finder
	Hasher  *filehash.Hasher
	Relay   *hashrelay.Client

	T       testing.TB
	Control *remotetest.Control
	Stagers []*Stager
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
	hub := &Rig{T: t, Control: control, SlowTopUps: new(atomic.Int32)}
	// There are no hosts, so the leader can top up no bundle.
	leaderapi.TopUpMethod.Handle(control.Mux, func(_ context.Context, asked leaderapi.TopUp) (leaderapi.ToppedUp, error) {
		if hub.SlowTopUps.Add(-1) >= 0 {
			return leaderapi.ToppedUp{Pending: asked.Gens}, nil
		}
		return leaderapi.ToppedUp{Stuck: asked.Gens}, nil
	})
	for i := range 5 {
		hub.Stagers = append(hub.Stagers, newStager(t, control, fmt.Sprint("stager-", i)))
	}
	r := hub.Gateway("gateway-0")
	Do(r, accounts.Found{Token: accounts.HashToken("admin")})
	r.admin = Get(r, accounts.Identify{Hash: accounts.HashToken("admin")}).ID
	return r
}

// Gateway starts another gateway of the same hub.
func (r *Rig) Gateway(name string) *Rig {
	const cacheSize = 256 << 20
	t, c, mux := r.T, r.Control.Client(r.T, name), http.NewServeMux()
	g := &Rig{T: t, Control: r.Control, admin: r.admin, Stagers: r.Stagers, SlowTopUps: r.SlowTopUps}
	peer := r.Control.Serve(t, name, mux)
	must.Do(c.Join(t.Context(), storage.Node{Name: name, Role: storage.Gateway, URL: peer.URL, BootID: 1}))
	g.Cluster, g.Secret = c, r.Control.Secret.Signing()
	bundles := bundleread.New(c, shardio.New(c))
	worker := hashrelay.NewWorker(bundles, nil, c.Roster, 0)
	worker.Register(mux)
	g.Relay = hashrelay.NewClient(c, worker)
	g.Cache = must.Get(cache.New(cache.Config{Dir: t.TempDir(), Size: cacheSize, Cluster: c, Origin: bundles}))
	g.Reader = fileread.New(g.Cache, cacheSize, 16<<20)
	g.Dedup = dedup.New(c, g.Reader, g.Secret, 20<<20)
	g.Hasher = filehash.New(filehash.Config{Cluster: c, Cache: g.Cache, Files: g.Reader, Dedup: g.Dedup, Kept: bundles.Kept, Relay: g.Relay, Worker: worker})
	g.Store = ingest.New(ingest.Config{Cluster: c, Staging: upload.New(c, 0), Cache: g.Cache, Reader: g.Reader, Dedup: g.Dedup, Hasher: g.Hasher})
	g.Hasher.Register(mux)
	g.Dedup.Register(mux)
	g.Cache.Register(mux)
	rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) { return rpc.Health{}, nil })
	stopped := make(chan error)
	go func() { stopped <- g.Cache.Run(t.Context()) }()
	t.Cleanup(func() { must.Do(<-stopped) })
	return g
}

// User adds a user, whose token is their name, and their private repository NAME/model.
func (r *Rig) User(name string) upload.Target {
	user := Do(r, accounts.AddAccount{By: r.admin, Name: name, Kind: accounts.Person}).ID
	Do(r, accounts.CreateToken{By: r.admin, User: name, Hash: accounts.HashToken(name)})
	repo := Do(r, lifecycle.CreateRepo{User: user, Type: repos.Model, Name: name + "/model", Private: true})
	return upload.Target{User: user, Repo: repo.ID}
}

// Commit puts recorded files on main, as file-0, file-1 and so on.
func (r *Rig) Commit(to upload.Target, sums ...catalog.SHA256) error {
	commit := committing.MakeCommit{User: to.User, Repo: to.Repo, Rev: "main", Summary: "test"}
	for i, sum := range sums {
		commit.Changes = append(commit.Changes, trees.Change{Path: fmt.Sprint("file-", i), Kind: trees.Large, SHA256: sum, Size: -1})
	}
	_, err := remote.Do(r.T.Context(), r.Cluster, commit)
	return err
}

// Push stores and commits one file.
func (r *Rig) Push(to upload.Target, data []byte) files.Located {
	sum := must.Get(r.PutBytes(r.T.Context(), to, data))[0].SHA256
	must.Do(r.Commit(to, sum))
	return Get(r, files.GetFile{Repo: to.Repo, SHA256: sum})
}

// Noise returns n bytes that depend only on seed.
func Noise(seed byte, n int) []byte {
	b := make([]byte, n)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(b))
	return b
}

// CommitManifest records and commits one file whose bundles have been sent.
func CommitManifest(r *Rig, to upload.Target, f xet.File) files.Located {
	must.Do(r.AddManifest(r.T.Context(), to, []xet.File{f}, new(filehash.Progress)))
	must.Do(r.Commit(to, f.SHA256))
	return Get(r, files.GetFile{Repo: to.Repo, Hash: f.Hash})
}

// ReadRange returns bytes of a file.
func ReadRange(r *Rig, f files.Located, offset, length int64) []byte {
	var got bytes.Buffer
	must.Do(r.Reader.Read(r.T.Context(), &got, f, offset, length))
	return got.Bytes()
}
