package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// holdPush is a proxy that holds a push's manifest or commit, whichever comes first, until resume is closed.
func holdPush(t *testing.T, endpoint string, resume <-chan struct{}) (proxyURL string, held <-chan struct{}) {
	target, err := url.Parse(endpoint)
	must(t, err)
	proxy, reached := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	note := sync.OnceFunc(func() { close(reached) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/shards") || strings.Contains(r.URL.Path, "/commit/") {
			note()
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL, reached
}

// Each push learns that the hub has its bundle, which then stops counting. No answer makes a stock client send it after that.
func TestAPushOutlastsTheCutThatLosesItsBundle(t *testing.T) {
	c := start(t)
	type again struct {
		client *cluster.Client
		repo   string
		files  *checkpoint.Checkpoint
	}
	ann := newTenant(t, c, "ann")
	as := func(version, token string) *cluster.Client {
		client := c.Client(version)
		client.Token = token
		return client
	}
	stored := func(client *cluster.Client, to string) again {
		cp := newCheckpoint(t, 2*mib, 1)
		must(t, upload(as(cluster.Current, ann.Token), ann.repo, cp))
		await(t, c, cluster.Whole)
		return again{client, to, cp}
	}
	// Another user is not told of the bundle and sends it, which is then the only way for the hub to have its bytes.
	pushes := []again{stored(as(cluster.Current, newTenant(t, c, "bob").Token), "bob/again")}
	must(t, c.Sim("drop-caches"))
	for name, version := range map[string]string{"a": cluster.Current, "b": cluster.V132, "c": cluster.V036} {
		pushes = append(pushes, stored(as(version, ann.Token), "ann/again-"+name))
	}

	resume, done := make(chan struct{}), make(chan error, len(pushes))
	for _, p := range pushes {
		var held <-chan struct{}
		p.client.Endpoint, held = holdPush(t, c.Endpoint, resume)
		go func() { done <- upload(p.client, p.repo, p.files) }()
		select {
		case <-held:
		case err := <-done:
			t.Fatalf("a push ended before its manifest: %v", err)
		}
	}
	must(t, c.Partition(c.Names("host")[6:], nil, false))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost == s.Bundles.Placed })
	close(resume)
	for range pushes {
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
	must(t, c.Sim("drop-caches"))
	for _, p := range pushes {
		must(t, download(as(cluster.Current, p.client.Token), p.repo, p.files))
	}
}
