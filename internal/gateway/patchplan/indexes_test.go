package patchplan

import (
	"net/http"
	"testing"

	"granary/internal/catalog/remote/remotetest"
	"granary/internal/rpc"
	"granary/internal/upload"
)

func TestAnUploadKeepsItsIndexWhileTheCatalogIsSilent(t *testing.T) {
	control := remotetest.New(t)
	silent := control.Serve(t, "silent", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	p := New(Config{Cluster: remotetest.Dial(t, rpc.NewClient(control.Secret, "gateway-0"), silent)})
	key, made := indexKey{upload.Target{User: 1, Repo: 2}, nearest}, &index{ready: make(chan struct{})}
	p.indexes.byKey[key] = made
	if p.indexFor(key, leastSize) != made {
		t.Error("the bundle is compared with nothing, so the hosts would get it plain")
	}
}
