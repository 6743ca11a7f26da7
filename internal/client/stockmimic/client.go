// Package stockmimic imitates the stock Hugging Face client, for tests and benchmarks. It makes the same requests, and
// repeats them as often and after the same pauses, but is cheap enough for one machine to run thousands.
//
// It returns the hub's answers as they came, and can report every try, so that a test can judge what the hub did.
// Unlike the stock client it checks the bytes that it downloads, except in Skim and Read, whose callers do. Granary's
// own commands use package hubcall instead.
package stockmimic

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/xetupload"
	"granary/internal/clock"
	"granary/internal/format/xet"
)

// ErrWrongBytes is wrapped by the error of a download that gave other bytes than the hub listed.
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
	Cache *xetupload.Cache
	// Observe, if set, is told of every try.
	Observe func(Try)
	// EditManifest, if set, may change an upload's files just before their manifest is sent, as another client might.
	EditManifest func([]xet.File)
	// MaxPause, if set, is the longest pause between two tries.
	MaxPause time.Duration
	// Transport, if set, is used in place of the one that all clients share.
	Transport http.RoundTripper
}

// NewTransport returns a new pool of connections, for a Client that is not to share those of the others.
func NewTransport() *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: 4096, IdleConnTimeout: time.Minute, DisableCompression: true}
}

var sharedTransport http.RoundTripper = NewTransport()

// Retryable reports whether the stock client would try again after err.
func Retryable(err error) bool { return hubapi.Transient(err) && !errors.Is(err, ErrWrongBytes) }

// policy gives the pause after a number of failed tries, the last of which failed with err. The stock client is written
// partly in Python and partly in Rust, and each part has its own policy.
type policy func(failures int, err error) time.Duration

const maxTries = 6

func rust(failures int, _ error) time.Duration {
	return rand.N(time.Duration([]int{3, 9, 27, 81, 243}[failures-1]) * time.Second)
}

func python(failures int, err error) time.Duration {
	if e, ok := errors.AsType[*hubapi.Error](err); ok && e.RetryAfter > 0 {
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

	stream    func() io.ReadCloser // these two are as in hubapi.Request
	streamLen int64
	retry     policy               // nil for one try
	prepare   func(*Request) error // runs before each try; its failure is final
}

// Do sends r, and hands an answer whose status is under 300 to read, which may be nil. An error from read is retried
// like a broken connection, unless it wraps ErrWrongBytes or a *hubapi.Error with a final status.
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
		// The stock client takes a 429 for a chunk to mean that the hub does not have it.
		miss := r.Step == StepDedup && hubapi.Status(err) == http.StatusTooManyRequests
		if r.retry == nil || try+1 == maxTries || !Retryable(err) || miss {
			return err
		}
	}
	return errors.Join(err, ctx.Err())
}

func (c *Client) try(ctx context.Context, r Request, read func(*http.Response) error) error {
	start := time.Now()
	var received int64
	req := hubapi.Request{Method: r.Method, URL: r.URL, Token: r.Token, Range: r.Range, ContentType: r.ContentType, Body: r.Body, Stream: r.stream, StreamLen: r.streamLen}
	req.Received = func(n int) { received += int64(n) }
	err := req.Send(ctx, &http.Client{Transport: cmp.Or(c.Transport, sharedTransport)}, func(resp *http.Response) error {
		if read != nil {
			if err := read(resp); err != nil {
				return err
			}
		}
		_, _ = io.Copy(io.Discard, resp.Body) // A connection is reused only if its answer has been read to the end.
		return nil
	})
	if c.Observe != nil {
		c.Observe(Try{Step: r.Step, Took: time.Since(start), Sent: int64(len(r.Body)) + r.streamLen, Received: received, Err: err})
	}
	return err
}

// JSON returns a function that decodes an answer into out. A hub that delays an answer sends spaces meanwhile.
// If nothing follows them, decoding fails, and so the request is retried.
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
