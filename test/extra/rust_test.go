//go:build extra

package extra

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func runRust(t *testing.T, client *cluster.Client, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	defer cancel()
	return cluster.Output(client.Command(ctx, "rust-client", args...))
}

func TestRustClient(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	_, err := c.Granary("org", "add", "lab")
	cluster.Must(t, err)
	_, err = runRust(t, c.Client("rust"))
	cluster.Must(t, err)

	// The commit is squashed away just before the snapshot's first request with the method, so the hub refuses that and the rest.
	for _, method := range []string{http.MethodHead, http.MethodGet} {
		t.Run("a snapshot whose "+method+" is refused", func(t *testing.T) {
			repo, owner, server := "admin/"+method, c.Client(cluster.Current), c.Client("rust")
			must.Get(owner.Python("from huggingface_hub import *\ncreate_repo('" + repo + "')\n" +
				"upload_file(repo_id='" + repo + "', path_in_repo='vocab.txt', path_or_fileobj=b'words')"))
			hub, squash := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.Endpoint))), sync.OnceFunc(func() {
				if _, err := owner.Python("from huggingface_hub import *\nsuper_squash_history('" + repo + "')"); err != nil {
					t.Error(err)
				}
			})
			hub.FlushInterval = -1
			proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == method && strings.HasSuffix(r.URL.Path, "/vocab.txt") {
					squash()
				}
				hub.ServeHTTP(w, r)
			}))
			defer proxy.Close()
			server.Endpoint = proxy.URL
			if out, err := runRust(t, server, "snapshot", repo); err == nil {
				t.Errorf("it succeeded with %s", out)
			}
			out, err := runRust(t, server, "snapshot", repo)
			cluster.Must(t, err)
			if got, err := os.ReadFile(filepath.Join(strings.TrimSpace(out), "vocab.txt")); string(got) != "words" {
				t.Errorf("run again, it gave %q, %v", got, err)
			}
		})
	}
}
