//go:build extra

package extra

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func TestTransformersAndDatasetsThroughAMirror(t *testing.T) {
	t.Parallel()
	upstream := cluster.New(t, cluster.Options{Args: []string{"--anonymous-read"}})
	must.Get(upstream.Granary("org", "add", "acme"))
	run(t, upstream.Client("ml"), "mirrored.py", "push")

	// The public Hub redirects a name that has no owner.
	proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(upstream.Endpoint)))
	owned := strings.NewReplacer("/gpt2/", "/acme/model/")
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if to := owned.Replace(r.URL.RequestURI()); to != r.URL.RequestURI() {
			http.Redirect(w, r, to, http.StatusTemporaryRedirect)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer front.Close()
	hub := cluster.New(t, cluster.Options{Args: []string{"--upstream", front.URL}})
	run(t, hub.Client("ml"), "mirrored.py", "load")
	front.Close()
	run(t, hub.Client("ml"), "mirrored.py", "load")
}
