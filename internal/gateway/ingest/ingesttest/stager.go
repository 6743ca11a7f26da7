package ingesttest

import (
	"net/http"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/storage"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
	"granary/internal/stager/catchup"
	"granary/internal/stager/feed"
	"granary/internal/stager/hashrelay"
	"granary/internal/stager/kept"
)

// Stager stores copies, hashes them and codes for servers, but runs no jobs.
type Stager struct {
	storage.Node
	Dir    string
	Hasher *hashrelay.Worker
	// Intercept, if it is set, gets every request, along with the handler that would have served them.
	Intercept atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]
}

func newStager(t testing.TB, control *remotetest.Control, name string) *Stager {
	s, c, mux := &Stager{Dir: t.TempDir()}, control.Client(t, name), http.NewServeMux()
	store := must.Get(piece.Open(s.Dir, 0))
	shelf := kept.NewShelf(store, func(uint64) bool { return false })
	store.Register(mux)
	s.Hasher = hashrelay.NewWorker(bundleread.New(c, shardio.New(c)), shelf, c.Roster, 0)
	s.Hasher.Register(mux)
	catchup.NewCoder(catchup.Config{Cluster: c, Bundles: bundleread.New(c, shardio.New(c)), Feed: feed.NewStore(store), Spare: semaphore.NewWeighted(0)}).Register(mux)
	peer := control.Serve(t, name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept := s.Intercept.Load(); intercept != nil {
			(*intercept)(w, r, mux)
		} else {
			mux.ServeHTTP(w, r)
		}
	}))
	must.Do(c.Join(t.Context(), storage.Node{Name: name, URL: peer.URL, Role: storage.Stager, BootID: must.Get(store.Health()).Boot}))
	s.Node = c.Self()
	return s
}
