package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/format/xet"
	"granary/test/cluster"
)

// pieceProxy caches downloads as Dragonfly does. It ignores the query, learns a path's size from
// its first byte, and fetches whole pieces, whatever range the client asked for.
type pieceProxy struct {
	hub *httputil.ReverseProxy

	mu      sync.Mutex
	objects map[string][]byte // by path, with zeros for the pieces that are not held
	held    map[string]bool   // by path and offset
	fetched []byte
}

const proxyPiece = 256 << 10

func (p *pieceProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.HasPrefix(r.URL.Path, "/api/xet/data/") {
		p.hub.ServeHTTP(w, r)
	} else if object, status := p.load(r); status != http.StatusPartialContent {
		w.WriteHeader(status)
	} else {
		// Without a type, ServeContent would read the first piece, which another request may be writing.
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(object))
	}
}

// load fetches the pieces that r touches, and returns the status of the hub's refusal, if any.
func (p *pieceProxy) load(r *http.Request) (object []byte, status int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var first, last int
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return nil, http.StatusNotImplemented
	}
	if p.objects[r.URL.Path] == nil {
		_, size, status := p.fetch(r, 0, 1)
		if status != http.StatusPartialContent {
			return nil, status
		}
		p.objects[r.URL.Path] = make([]byte, size)
	}
	object = p.objects[r.URL.Path]
	for at := first - first%proxyPiece; at <= last; at += proxyPiece {
		key := fmt.Sprint(r.URL.Path, " ", at)
		if p.held[key] {
			continue
		}
		piece, _, status := p.fetch(r, at, min(at+proxyPiece, len(object)))
		if status != http.StatusPartialContent {
			return nil, status
		}
		copy(object[at:], piece)
		p.held[key], p.fetched = true, append(p.fetched, piece...)
	}
	return object, http.StatusPartialContent
}

func (p *pieceProxy) fetch(r *http.Request, from, to int) (piece []byte, size, status int) {
	answer, span := httptest.NewRecorder(), fmt.Sprintf("%d-%d", from, to-1)
	r = r.Clone(r.Context())
	r.Header.Set("Range", "bytes="+span)
	p.hub.ServeHTTP(answer, r)
	if answer.Code != http.StatusPartialContent {
		return nil, 0, answer.Code
	}
	if _, err := fmt.Sscanf(answer.Header().Get("Content-Range"), "bytes "+span+"/%d", &size); err != nil {
		return nil, 0, http.StatusNotImplemented // the client does not retry this
	}
	return answer.Body.Bytes(), size, answer.Code
}

// takeFetched returns the pieces that have come from the hub since the last call.
func (p *pieceProxy) takeFetched() (fetched []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fetched, p.fetched = p.fetched, nil
	return fetched
}

// Three versions of a file use different chunks of one bundle, and pass through one cache.
func TestAProxyThatCachesPiecesFetchesEachVersionOnce(t *testing.T) {
	c := start(t)
	ann := newTenant(t, c, "ann")
	tokens := []string{ann.Token, granary(t, c, "token", "create", "ann")}
	target, err := url.Parse(c.Endpoint)
	must(t, err)
	proxy := &pieceProxy{hub: httputil.NewSingleHostReverseProxy(target), objects: map[string][]byte{}, held: map[string]bool{}}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)

	chunks := make([][]byte, 60)
	for i := range chunks {
		chunks[i] = noise(byte(i), 50_000)
	}
	for version, skips := range []func(chunk int) bool{
		func(chunk int) bool { return chunk%10 == 0 },
		func(chunk int) bool { return chunk%10 == 3 }, // it has the first's size
		func(int) bool { return false },
	} {
		var listed []int
		for i := range chunks {
			if !skips(i) {
				listed = append(listed, i)
			}
		}
		want := ann.pushChunks(chunks, xet.Uncompressed, listed...)
		for _, token := range tokens {
			client := c.Client(cluster.Current)
			client.Endpoint, client.Token = server.URL, token
			dir := filepath.Join(client.Home, "download")
			_, err := client.HF("download", ann.repo, "--local-dir", dir)
			must(t, err)
			if got, err := os.ReadFile(filepath.Join(dir, "weights.bin")); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("version %d came with %d other bytes: %v", version, len(got), err)
			}
		}
		fetched := proxy.takeFetched()
		if len(fetched) < len(want) || len(fetched) > len(want)*101/100 {
			t.Errorf("version %d: the hub sent %d bytes to two tokens, for a file of %d", version, len(fetched), len(want))
		}
		for i, chunk := range chunks {
			if skips(i) && (bytes.Contains(fetched, chunk[:32]) || bytes.Contains(fetched, chunk[len(chunk)-32:])) {
				t.Errorf("version %d: the proxy was sent chunk %d, which the file does not have", version, i)
			}
		}
	}
}
