package e2e

import (
	"bytes"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"granary/test/cluster"
)

// aria2c asks for the branch again on each connection, and sends no If-Range.
func TestAria2NeverJoinsTwoVersions(t *testing.T) {
	c := start(t)
	first, second, rng := make([]byte, 8*mib), make([]byte, 8*mib), rand.NewChaCha8([32]byte{3})
	_, _ = rng.Read(first)
	_, _ = rng.Read(second)
	commit := func(data []byte) error {
		_, err := commitWeights(t.Context(), goClient(c), repo, data)
		return err
	}
	download := func(endpoint, dir string) ([]byte, error) {
		_, err := cluster.Output(exec.CommandContext(t.Context(), "aria2c", "--no-conf", "--no-netrc", "--no-proxy=127.0.0.1", "-x4", "-k1M", "-c", "-d", dir,
			"--header", "Authorization: Bearer "+c.Token, endpoint+"/"+repo+"/resolve/main/weights.bin"))
		if err != nil {
			return nil, err
		}
		return os.ReadFile(filepath.Join(dir, "weights.bin"))
	}
	must(t, goClient(c).CreateRepo(t.Context(), repo, false))
	must(t, commit(first))

	dir := t.TempDir()
	got, err := download(cutFirstAnswer(t, c, func() error { return commit(second) }), dir)
	if err == nil && !bytes.Equal(got, first) {
		t.Fatal("a push between two connections gave a file of neither version")
	}
	refused(t, err, "412")
	if got, err = download(c.Endpoint, dir); err == nil && !bytes.Equal(got, second) {
		t.Error("a second run joined the new version to the parts that the first had left")
	}

	got, err = download(cutFirstAnswer(t, c, func() error { return nil }), t.TempDir())
	if err != nil || !bytes.Equal(got, second) {
		t.Errorf("a new download of the file that was just replaced went wrong: %v", err)
	}
}

// cutFirstAnswer returns the URL of a proxy that holds its first answer while meanwhile runs, and then breaks it off
// after 1.5 MiB.
func cutFirstAnswer(t *testing.T, c *cluster.Cluster, meanwhile func() error) string {
	gateway, err := url.Parse(c.Endpoint)
	must(t, err)
	var first sync.Once
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // it would report each connection that the client drops
	proxy.ModifyResponse = func(resp *http.Response) error {
		first.Do(func() {
			if err := meanwhile(); err != nil {
				t.Error(err)
			}
			resp.Body = http.MaxBytesReader(nil, resp.Body, 3*mib/2)
		})
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	return front.URL
}
