// Package hubclient speaks the Hub and Xet protocols as the stock Hugging Face
// client does, with the same requests and retries, at a small cost for each
// byte and each caller. Unlike the stock client it checks every download.
// Benchmarks and fault tests use it; the hub does not.
package hubclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"granary/internal/client/hubcall"
	"granary/internal/clock"
)

// ErrWrongBytes marks a download that completed with other bytes than the hub listed.
var ErrWrongBytes = errors.New("wrong bytes")

// Step names a kind of request.
type Step string

// The requests of a push and of a pull.
const (
	StepRepo           Step = "repo"
	StepPreupload      Step = "preupload"
	StepToken          Step = "token"
	StepDedup          Step = "dedup"
	StepBundle         Step = "bundle"
	StepManifest       Step = "manifest"
	StepCommit         Step = "commit"
	StepRevision       Step = "revision"
	StepTree           Step = "tree"
	StepReconstruction Step = "reconstruction"
	StepFetch          Step = "fetch"
	StepResolve        Step = "resolve"
)

// Try describes one finished try of a request.
type Try struct {
	Step           Step
	Took           time.Duration
	Sent, Received int64
	Err            error
}

// Client is one user on one machine. Set its fields before the first call; its
// methods may then be called concurrently. Repositories are models, named owner/name.
type Client struct {
	Endpoint, Token string
	// Cache remembers where chunks are stored. Without one, every upload starts from nothing.
	Cache *Cache
	// Observe, if set, is told of every try.
	Observe func(Try)
	// MaxPause, if set, shortens the stock client's pauses between tries.
	MaxPause time.Duration
	// Transport replaces the one that all clients share.
	Transport http.RoundTripper
}

// NewTransport returns a pool of connections that waits as long as the stock client does.
func NewTransport() *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: 4096, IdleConnTimeout: time.Minute, DisableCompression: true}
}

var sharedTransport http.RoundTripper = NewTransport()

// Error is a refusal by the hub.
type Error = hubcall.Error

// Status is the status of the Error inside err, or 0 if the hub gave none.
func Status(err error) int { return hubcall.Status(err) }

// Retryable reports whether the stock client takes err for a passing failure.
func Retryable(err error) bool { return hubcall.Passing(err) && !errors.Is(err, ErrWrongBytes) }

// policy gives the pause after a number of failed tries. The stock client's Python and Rust parts each have their
// own, and it makes some requests only once.
type policy func(failures int, err error) time.Duration

const maxTries = 6

func rust(failures int, _ error) time.Duration {
	return rand.N(time.Duration([]int{3, 9, 27, 81, 243}[failures-1]) * time.Second)
}

func python(failures int, err error) time.Duration {
	if e, ok := errors.AsType[*Error](err); ok && e.RetryAfter > 0 {
		return e.RetryAfter
	}
	return min(time.Second<<(failures-1), 8*time.Second)
}

// Request is one HTTP request.
type Request struct {
	Step        Step
	Method, URL string
	Token       string // sent as a bearer token, unless empty
	Range       string
	ContentType string
	Body        []byte

	retry   policy               // nil for one try
	prepare func(*Request) error // runs before each try; its failure is final
}

// Do sends r and hands a reply with a status under 300 to read, which may be nil.
// An error from read counts as a broken connection unless it says otherwise.
func (c *Client) Do(ctx context.Context, r Request, read func(*http.Response) error) error {
	var err error
	pause := func(failures int) time.Duration { return min(r.retry(failures, err), cmp.Or(c.MaxPause, time.Hour)) }
	for try := range clock.Tries(ctx, maxTries, pause) {
		if r.prepare != nil {
			if err := r.prepare(&r); err != nil {
				return err
			}
		}
		if err = c.try(ctx, r, read); err == nil {
			return nil
		}
		err = fmt.Errorf("%s: %w", r.Step, err)
		miss := r.Step == StepDedup && Status(err) == http.StatusTooManyRequests
		if r.retry == nil || try+1 == maxTries || !Retryable(err) || miss {
			return err
		}
	}
	return errors.Join(err, ctx.Err())
}

func (c *Client) try(ctx context.Context, r Request, read func(*http.Response) error) (err error) {
	var body countingBody
	if c.Observe != nil {
		defer func(start time.Time) { c.Observe(Try{r.Step, time.Since(start), int64(len(r.Body)), body.n, err}) }(time.Now())
	}
	req, err := http.NewRequestWithContext(ctx, r.Method, r.URL, bytes.NewReader(r.Body))
	if err != nil {
		return err
	}
	if r.Token != "" {
		req.Header.Set("Authorization", "Bearer "+r.Token)
	}
	if r.Range != "" {
		req.Header.Set("Range", r.Range)
	}
	if r.ContentType != "" {
		req.Header.Set("Content-Type", r.ContentType)
	}
	resp, err := (&http.Client{Transport: cmp.Or(c.Transport, sharedTransport)}).Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		failed.URL = req.URL.Host // the rest may be signed, and errors are logged
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body.ReadCloser = resp.Body
	resp.Body = &body
	if resp.StatusCode >= 300 {
		return hubcall.Refusal(resp)
	}
	if read != nil {
		if err := read(resp); err != nil {
			return err
		}
	}
	_, _ = io.Copy(io.Discard, resp.Body) // only so that the connection is kept
	return nil
}

type countingBody struct {
	io.ReadCloser
	n int64
}

func (b *countingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.n += int64(n)
	return n, err
}

// JSON reads a reply into out. A held reply that ends with only spaces is an error, and so is retried.
func JSON(out any) func(*http.Response) error {
	return func(resp *http.Response) error { return json.NewDecoder(resp.Body).Decode(out) }
}

// API builds a request to a path of the Hub API, with in as its JSON body unless that is nil.
func (c *Client) API(step Step, method, path string, in any) Request {
	r := Request{Step: step, Method: method, URL: c.Endpoint + path, Token: c.Token}
	if in != nil {
		body, err := json.Marshal(in)
		if err != nil {
			panic(err)
		}
		r.Body, r.ContentType = body, "application/json"
	}
	return r
}

func (r Request) with(retry policy) Request {
	r.retry = retry
	return r
}
