//go:build extra

package extra

import (
	"cmp"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/must"
	"granary/test/cluster"
)

// behindTLS serves the gateways in turn through a proxy that ends TLS, and serves the hub at /hub.
// It returns that URL and its certificate's file.
func behindTLS(t *testing.T, c *cluster.Cluster) (endpoint, certificate string) {
	gateways := c.Gateways()
	var turn atomic.Int32
	proxy := httptest.NewTLSServer(http.StripPrefix("/hub", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(must.Get(url.Parse(gateways[int(turn.Add(1))%len(gateways)])))
		r.SetXForwarded()
		r.Out.Header.Set("X-Forwarded-Prefix", "/hub")
		r.Out.Host = r.In.Host
	}}))
	t.Cleanup(proxy.Close)
	certificate = filepath.Join(t.TempDir(), "ca.pem")
	cluster.Must(t, os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	return proxy.URL + "/hub", certificate
}

func TestATeamInABrowser(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	granary := func(args ...string) string {
		out, err := c.Granary(args...)
		cluster.Must(t, err)
		return out
	}
	granary("user", "add", "bob")
	bob := granary("token", "create", "bob")
	secure, certificate := behindTLS(t, c)
	otherSite := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("<html>")) }))
	defer otherSite.Close()

	for _, way := range []struct{ org, width, endpoint string }{{"desk", "1200", c.Endpoint}, {"phone", "390", secure}} {
		t.Run(way.org, func(t *testing.T) {
			repo, eve := way.org+"/heron", way.org+"-eve"
			granary("org", "add", way.org)
			granary("org", "add-member", way.org, "bob", "--role", "read")
			granary("user", "add", eve)
			client := c.Client(cluster.Current)
			client.Env = []string{"PROPOSER_TOKEN=" + bob, "OUTSIDER_TOKEN=" + granary("token", "create", eve), "SSL_CERT_FILE=" + certificate}
			run(t, client, "fill_team.py", way.org)
			granary("protect", "add", repo, "--branch", "main")

			client.Token, client.Endpoint = bob, way.endpoint
			printed, err := client.HF("upload", repo, "browser.txt", "--create-pr")
			cluster.Must(t, err)

			client.Token, client.Version = c.Token, "browser"
			shots := cmp.Or(os.Getenv("GRANARY_SCREENSHOTS"), t.TempDir())
			run(t, client, "team.py", shots, way.width, way.org, regexp.MustCompile(`http\S+`).FindString(printed), otherSite.URL)

			path, err := c.Client(cluster.Current).HF("download", repo, "vocab.txt", "--quiet")
			cluster.Must(t, err)
			if !strings.Contains(string(must.Get(os.ReadFile(path))), "<b>new</b>") {
				t.Error("a download of main lacks what was merged")
			}
		})
	}
}
