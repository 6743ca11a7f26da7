// Package serve makes a follower an HF_ENDPOINT for the stock clients of its site.
//
// It is a proxy that decides nothing. Every request goes to the hub with the client's own credentials, and no answer is cached.
// It differs from a plain proxy in two ways, both only for the followed repository:
//
//   - It asks the hub to leave the bytes out of a file's GET. If the hub would have sent them, and names a SHA-256 that the
//     follower has, the bytes come from there (files.go).
//   - It hides the Xet hashes of such files from the stock client, which then asks for them by GET (plain.go).
//
// This package never has the follower's own token. journal/serving-a-site.md has the other designs.
package serve

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/shelf"
	"granary/internal/gateway/api"
	"granary/internal/pool"
)

// The hub has this long to answer a HEAD, and another lookup or the start of a download. The stock client gives
// a HEAD 10 s, and then silently uses its old copy. deploy/haproxy.cfg has the same limits.
const headLimit, readLimit = 7 * time.Second, 50 * time.Second

// maxLookup is far more than a page of a listing takes, or the description of the largest repository.
const maxLookup = 256 << 20

var errSilent = errors.New("it has not answered in time")

// Server answers a site's clients.
type Server struct {
	hub       *url.URL
	transport http.RoundTripper
	repo      hubapi.Repo
	shelf     *shelf.Shelf
	via       string // shows a request that has been here before
	say       func(message string)
	saidAt    atomic.Pointer[time.Time] // when the user was last told that the hub is out of reach
}

// New returns a Server for the follower of a repository, which reaches the hub at endpoint by transport.
func New(endpoint string, transport http.RoundTripper, repo hubapi.Repo, files *shelf.Shelf, say func(message string)) (*Server, error) {
	hub, err := url.Parse(endpoint)
	return &Server{hub: hub, transport: transport, repo: repo, shelf: files, say: say, via: "1.1 " + rand.Text()[:8]}, err
}

// exchange is one request of a client.
type exchange struct {
	*Server
	w     http.ResponseWriter
	r     *http.Request
	began time.Time
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.Contains(strings.Join(r.Header.Values("Via"), ","), s.via):
		api.WriteError(w, r, api.Invalid("this follower's HF_ENDPOINT leads back to its own --serve: set it to the hub's address"))
		return
	case !strings.HasPrefix(r.URL.Path, "/") || s.hub.Path != "" && slices.Contains(strings.Split(r.URL.Path, "/"), ".."):
		// A hub under a path may share its host with other services.
		api.WriteError(w, r, api.Invalid("the path must begin with a slash, and stay within the hub"))
		return
	}
	_ = http.NewResponseController(w).EnableFullDuplex() // The hub may answer an upload before it has read all of it.
	x := &exchange{Server: s, w: w, r: api.Arrive(r), began: time.Now()}
	proxy := httputil.ReverseProxy{Rewrite: x.rewrite, Transport: x, ErrorHandler: x.refuse, BufferPool: blocks{}, ErrorLog: quiet}
	proxy.ServeHTTP(paced{w}, r)
}

// quiet drops the proxy's complaints of downloads that broke off.
var quiet = log.New(io.Discard, "", 0)

func (x *exchange) rewrite(p *httputil.ProxyRequest) {
	p.Out.URL.RawQuery = p.In.URL.RawQuery
	p.SetURL(x.hub)
	p.SetXForwarded()
	p.Out.Header.Del("X-Forwarded-Host")
	p.Out.Header.Del("X-Forwarded-Proto")
	p.Out.Header.Del("X-Forwarded-Prefix")
	p.Out.Header.Set(hubapi.EndpointHeader, api.BaseURL(x.r))
	p.Out.Header.Add("Via", x.via)
}

// RoundTrip gives the answer that the client is to get.
func (x *exchange) RoundTrip(out *http.Request) (*http.Response, error) {
	_, isStock := api.Stock(x.r)
	file, isFile := x.fileAsked()
	listed, isListing := x.commitListed()
	switch {
	case isFile && out.Method == http.MethodGet && out.ContentLength == 0 && out.Header.Get(hubapi.OmitHeader) == "":
		return x.getFile(out, file)
	case isFile && out.Method == http.MethodHead && isStock:
		return x.headPlain(out, file)
	case isListing && out.Method == http.MethodGet && isStock:
		return x.listPlain(out, listed)
	}
	return x.ask(out)
}

// ask sends a request to the hub. The stock client uses its old copy if a lookup gets a load balancer's error, or breaks off. So ask
// fails for the first, and reads a lookup's whole answer before the client gets any.
func (x *exchange) ask(out *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(out.Context())
	context.AfterFunc(out.Context(), func() { cancel(nil) })
	if limit := x.limit(); limit > 0 {
		silence := time.AfterFunc(limit, func() { cancel(errSilent) })
		defer silence.Stop()
	}
	resp, err := x.transport.RoundTrip(out.WithContext(ctx))
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if !api.IsLookup(x.r) {
		return resp, nil
	}
	defer resp.Body.Close()
	if resp.Header.Get("X-Request-Id") == "" && (resp.StatusCode >= 500 || resp.StatusCode == http.StatusTemporaryRedirect) {
		return nil, errors.New("no gateway has answered")
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxLookup))
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, nil
}

// limit is zero for a request that the hub may hold for long, such as an upload.
func (x *exchange) limit() time.Duration {
	_, isFile := x.fileAsked()
	switch {
	case !api.IsLookup(x.r) && !isFile:
		return 0
	case x.r.Method == http.MethodHead:
		return headLimit
	}
	return readLimit
}

// refuse words the failure as the hub would its own, so that the client tries again and does not use an old copy.
func (x *exchange) refuse(w http.ResponseWriter, _ *http.Request, err error) {
	if x.r.Context().Err() != nil {
		panic(http.ErrAbortHandler)
	}
	// Only the user is told why, since the error has addresses, and the client's token has not been checked.
	if last := x.saidAt.Load(); (last == nil || x.began.Sub(*last) > time.Minute) && x.saidAt.CompareAndSwap(last, &x.began) {
		x.say("Cannot reach the hub for a client: " + api.Redact(err.Error()))
	}
	api.WriteError(w, x.r, &api.Error{Status: http.StatusServiceUnavailable, RetryAfter: time.Second,
		Message: "this site's follower cannot reach the hub; try again"})
}

// blocks gives the proxy buffers of the size that a shelf.Reader needs.
type blocks struct{}

var blockPool pool.Of[[shelf.BlockLen]byte]

func (blocks) Get() []byte  { return blockPool.Get()[:] }
func (blocks) Put(b []byte) { blockPool.Put((*[shelf.BlockLen]byte)(b)) }
