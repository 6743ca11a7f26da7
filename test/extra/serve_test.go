//go:build extra

package extra

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

func TestFromPretrainedThroughAFollower(t *testing.T) {
	t.Parallel()
	const repo = "admin/tiny"
	c := cluster.New(t, cluster.Options{})
	run(t, c.Client("ml"), "model.py", "push", repo)
	hub := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.Endpoint)))
	hub.ModifyResponse = func(resp *http.Response) error {
		r := resp.Request
		if isClients := r.Header.Get("Via") != ""; isClients && (strings.Contains(r.URL.Path, "xet") || r.Method == http.MethodGet && resp.ContentLength > 20_000) {
			t.Errorf("%s has crossed the link", r.URL.Path)
		}
		return nil
	}
	link := httptest.NewServer(hub)
	t.Cleanup(link.Close)
	machine := c.Client("ml")
	machine.Endpoint = link.URL
	follower := machine.PullCommand(t.Context(), repo, "--follow", "--serve=127.0.0.1:0")
	said := bufio.NewReader(must.Get(follower.StderrPipe()))
	cluster.Must(t, follower.Start())
	t.Cleanup(func() { _ = follower.Wait() }) // The end of the test kills it.
	endpoint := strings.TrimSpace(strings.TrimPrefix(must.Get(said.ReadString('\n')), "Serving clients at "))

	for _, xet := range []string{"HF_HUB_DISABLE_XET=0", "HF_HUB_DISABLE_XET=1"} {
		client := c.Client("ml")
		client.Endpoint, client.Env = endpoint, []string{xet}
		run(t, client, "model.py", "load", repo)
	}
}
