package faults

import (
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing/iotest"
	"time"
)

// newWire starts a bad network between a stock client and its gateway. It delays plain GETs,
// so that the branch has moved since the HEAD before them, and breaks some off, so that
// the client resumes. It makes no answer of its own: what the gateway drops, it drops.
func newWire(gateway *url.URL) *httptest.Server {
	plainGet := func(r *http.Request) bool {
		return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/resolve")
	}
	return httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			if plainGet(r.In) && rand.N(2) == 0 {
				time.Sleep(rand.N(300 * time.Millisecond))
			}
			r.SetURL(gateway)
			r.Out.Host = r.In.Host // so that the hub's links lead through the wire too
		},
		ModifyResponse: func(resp *http.Response) error {
			if plainGet(resp.Request) && resp.ContentLength > weightsSize/4 && rand.N(3) == 0 {
				resp.Body = struct {
					io.Reader
					io.Closer
				}{io.MultiReader(io.LimitReader(resp.Body, resp.ContentLength/2), iotest.ErrReader(io.ErrUnexpectedEOF)), resp.Body}
			}
			return nil
		},
		Transport:     &http.Transport{DisableKeepAlives: true, DisableCompression: true},
		FlushInterval: -1,
		ErrorHandler:  func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		ErrorLog:      log.New(io.Discard, "", 0),
	})
}
