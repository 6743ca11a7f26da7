package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// pushChunks sends the chunks as one bundle, and commits the listed ones as weights.bin.
func (u tenant) pushChunks(chunks [][]byte, scheme xet.Scheme, listed ...int) (data []byte) {
	file, data := stockmimic.Bundle(chunks).File(listed...)
	must(u.t, u.SendBundle(u.t.Context(), u.repo, chunks, scheme))
	must(u.t, u.CommitFile(u.t.Context(), u.repo, "weights.bin", file))
	return data
}

// sleepyProxy stands for a client that sleeps once it has its signed URLs: it holds
// their requests until wake is closed, and makes each Xet token look expired.
func sleepyProxy(t *testing.T, endpoint string, asleep chan<- struct{}, wake <-chan struct{}) string {
	target, err := url.Parse(endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(resp *http.Response) error {
		if resp.Header.Get("X-Xet-Token-Expiration") == "" {
			return nil
		}
		body, err := io.ReadAll(resp.Body)
		resp.Body = io.NopCloser(bytes.NewReader(regexp.MustCompile(`"exp":\d+`).ReplaceAll(body, []byte(`"exp":1`))))
		resp.Header.Set("X-Xet-Token-Expiration", "1")
		resp.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/api/xet/data/") {
			select {
			case asleep <- struct{}{}:
			default:
			}
			select {
			case <-wake:
			case <-t.Context().Done():
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// While three clients sleep, their file's bundle is lost and sent again with other
// compression, and the repository's name passes to one that has the same file in other
// terms. A client that asked for new URLs would get those, and write A B B B for A A B B.
func TestADownloadKeepsItsTermsWhileItsRepositoryChanges(t *testing.T) {
	c := start(t)
	ann := newTenant(t, c, "ann")
	a, b, gap := bytes.Repeat(noise(1, 1000), 64), bytes.Repeat(noise(2, 1000), 64), noise(3, 1000)
	chunks := [][]byte{a, gap, a, gap, b, gap, b}
	want := ann.pushChunks(chunks, xet.Uncompressed, 0, 2, 4, 4)
	await(t, c, cluster.Whole)

	versions := []string{cluster.V036, cluster.V132, cluster.Current}
	wake, results := make(chan struct{}), make(chan error, len(versions))
	for _, version := range versions {
		client, asleep := c.Client(version), make(chan struct{}, 1)
		client.Endpoint, client.Token = sleepyProxy(t, c.Endpoint, asleep, wake), ann.Token
		go func() {
			dir := filepath.Join(client.Home, "download")
			which := "weights.bin"
			if version == cluster.V036 {
				which = "--include=weights.bin" // it is given no Xet for a single file of a branch
			}
			_, err := client.HF("download", "ann/private", which, "--local-dir", dir)
			if got, _ := os.ReadFile(filepath.Join(dir, "weights.bin")); err == nil && !bytes.Equal(got, want) {
				err = fmt.Errorf("client %s exited 0 with %d wrong bytes", version, len(got))
			}
			results <- err
		}()
		select {
		case <-asleep:
		case err := <-results:
			t.Fatalf("client %s used no signed URL: %v", version, err)
		}
	}

	loseEveryShard(t, c)
	ann.pushChunks(chunks, xet.LZ4, 0, 2, 4, 4)
	_, err := ann.send(ann.API("", http.MethodPost, "/api/repos/move", map[string]string{"fromRepo": ann.repo, "toRepo": "ann/old", "type": "model"}))
	must(t, err)
	must(t, ann.CreateRepo(t.Context(), ann.repo, true))
	if !slices.Equal(ann.pushChunks(chunks, xet.LZ4, 0, 0, 4, 6), want) {
		t.Fatal("the two files differ")
	}
	must(t, c.Sim("drop-caches"))
	close(wake)
	for range versions {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
}
