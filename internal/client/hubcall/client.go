// Package hubcall makes the requests of a pull or an import to a hub, and repeats them through passing failures.
package hubcall

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"granary/internal/clock"
	"granary/internal/must"
)

// How long a request is repeated before its failure is final.
const (
	// Brief outlasts an election or a gateway's restart. It is for requests that risk no work.
	Brief = 30 * time.Second
	// Long is for a pull that is under way.
	Long = 5 * time.Minute
)

// stallLimit ends a try that receives nothing. A gateway may hold a request for a minute.
const stallLimit = 75 * time.Second

var errStalled = errors.New("the hub has gone silent")

// Client calls a hub about one repository. It is safe for concurrent use.
type Client struct {
	Endpoint string
	Token    func() string // asked for each try, so that a token can be replaced while a pull runs
	Type     string        // "model" or "dataset"
	Repo     string        // owner/name
	HTTP     *http.Client
	// TokenAdvice is added to a 401, for a hub whose token does not come from where its messages say.
	TokenAdvice string

	received atomic.Int64
}

// NewHTTP returns a pool of connections. It trusts the authorities in caFile, or the system's if
// that is empty.
func NewHTTP(caFile string) (*http.Client, error) {
	config := &tls.Config{}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", caFile)
		}
	}
	return &http.Client{CheckRedirect: keepTokenHome, Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: 10 * time.Second}).DialContext, TLSClientConfig: config,
		MaxIdleConnsPerHost: 64, IdleConnTimeout: 30 * time.Second, DisableCompression: true,
	}}, nil
}

// keepTokenHome is stricter than Go, which also sends the token to other ports, to subdomains, and from HTTPS to HTTP.
func keepTokenHome(next *http.Request, via []*http.Request) error {
	if len(via) >= 10 {
		return errors.New("stopped after 10 redirects")
	}
	if home := via[0].URL; next.URL.Host != home.Host || next.URL.Scheme != home.Scheme && next.URL.Scheme != "https" {
		next.Header.Del("Authorization")
	}
	return nil
}

// Received is the number of body bytes that have arrived so far, those of failed tries included.
func (c *Client) Received() int64 { return c.received.Load() }

// About returns a client of the same hub for another repository.
func (c *Client) About(repoType, repo string) *Client {
	return &Client{Endpoint: c.Endpoint, Token: c.Token, Type: repoType, Repo: repo, HTTP: c.HTTP, TokenAdvice: c.TokenAdvice}
}

// Request is one that is safe to repeat.
type Request struct {
	Method, Path string
	SignedURL    string // stands in for Path, and is sent no token
	Header       http.Header
	Body         []byte
	Silence      time.Duration // how much longer than usual the hub may take to answer
}

var sendsJSON = http.Header{"Content-Type": {"application/json"}}

// WithJSON returns a request with that body.
func WithJSON(method, path string, body any) Request {
	return Request{Method: method, Path: path, Header: sendsJSON, Body: must.Get(json.Marshal(body))}
}

// Call is Send for a GET, or for a POST of JSON if there is a body.
func (c *Client) Call(ctx context.Context, patience time.Duration, path string, body []byte, read func(*http.Response) error) error {
	if body == nil {
		return c.Send(ctx, patience, Request{Method: http.MethodGet, Path: path}, read)
	}
	return c.Send(ctx, patience, Request{Method: http.MethodPost, Path: path, Header: sendsJSON, Body: body}, read)
}

// Send hands a successful answer to read, unless that is nil. It tries again for as long as patience, also if read fails.
func (c *Client) Send(ctx context.Context, patience time.Duration, r Request, read func(*http.Response) error) (err error) {
	start, longest := time.Now(), clock.Doubling(200*time.Millisecond, 4*time.Second)
	for range clock.Tries(ctx, clock.Forever, func(failures int) time.Duration { return rand.N(longest(failures)) }) {
		err = c.try(ctx, r, read)
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
			return fmt.Errorf("%w: to trust a private authority, set SSL_CERT_FILE", err)
		}
		if Status(err) == http.StatusUnauthorized && c.TokenAdvice != "" {
			return fmt.Errorf("%w (%s)", err, c.TokenAdvice)
		}
		if err == nil || !Passing(err) {
			return err
		}
		if took := time.Since(start); took > patience {
			return fmt.Errorf("gave up on the hub after %v: %w", took.Round(time.Second), err)
		}
	}
	return context.Cause(ctx)
}

func (c *Client) try(ctx context.Context, r Request, read func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	const slowestUpload = 100e3 // bytes a second
	stall := time.AfterFunc(stallLimit+r.Silence+time.Duration(len(r.Body)/slowestUpload)*time.Second, func() { cancel(errStalled) })
	defer stall.Stop()
	req, err := http.NewRequestWithContext(ctx, r.Method, cmp.Or(r.SignedURL, c.Endpoint+r.Path), bytes.NewReader(r.Body))
	if err != nil {
		return err
	}
	maps.Copy(req.Header, r.Header)
	req.Header.Set("User-Agent", "granary-pull")
	if token := c.Token(); token != "" && r.SignedURL == "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := c.HTTP.Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	} else if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= 300 {
		return Refusal(resp)
	} else if read == nil {
		return nil
	}
	resp.Body = watchedBody{resp.Body, stall, &c.received}
	return read(resp)
}

// watchedBody counts what is read, and puts off the stall timer.
type watchedBody struct {
	io.ReadCloser
	stall    *time.Timer
	received *atomic.Int64
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.received.Add(int64(n))
	b.stall.Reset(stallLimit)
	return n, err
}
