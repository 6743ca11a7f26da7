// Package hubcall is how Granary's own commands, such as pull, push and import, call a hub.
//
// It has a method for each route that they use, and checks the form of what the hub answers. It repeats a request
// through transient failures, such as an election or a gateway's restart, so every request must be safe to send twice.
package hubcall

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/must"
)

// These are the usual values of patience, which is how long a request is repeated before its failure is final.
const (
	// Brief outlasts an election or a gateway's restart. It is for requests whose failure wastes no work.
	Brief = 30 * time.Second
	// Long is for the requests of a pull or an import that is under way.
	Long = 5 * time.Minute
	// uploadPatience outlasts a hub that delays uploads while its staging is full.
	uploadPatience = 30 * time.Minute
)

const (
	// stallLimit ends a try that receives nothing for so long. A gateway may take a minute before it answers.
	stallLimit = 75 * time.Second
	// slowestUpload, in bytes a second, sets how much longer a try may take to send its body.
	slowestUpload = 100e3
	// maxAnswer bounds an answer that is read into memory.
	maxAnswer = 256 << 20
)

var errStalled = errors.New("the hub has gone silent")

// ErrGaveUp is wrapped by the error of a request whose transient failures have outlasted its patience.
var ErrGaveUp = errors.New("gave up on the hub")

// Client calls a hub about one repository. It is safe for concurrent use.
type Client struct {
	Endpoint string
	Token    func() string // is called for each try, so that a token can be replaced while a pull runs
	Type     string        // "model" or "dataset"
	Repo     string        // owner/name
	HTTP     *http.Client
	// TokenAdvice, if set, is added to the error for a 401. The hub's own message tells the user to set HF_TOKEN,
	// which misleads if this client takes its token from somewhere else.
	TokenAdvice string
	// AnnouncesFor, if set, is the client that does the pull, whose passes Announce then shows.
	AnnouncesFor *Client
	// Warn, if set, is told when a mirror answers with a commit that may be out of date. It is not told the same twice in a row.
	Warn func(message string)

	detours            *detours // nil unless FromEnvironment has made the client
	sent, received     atomic.Int64
	atOnce, mostAtOnce atomic.Int64 // of requests
	passes             passes
	lastWarning        atomic.Value
	underWay           sync.Map // its keys are the *headway of each request
}

// About returns a client of the same hub for another repository.
func (c *Client) About(repoType, repo string) *Client {
	return &Client{Endpoint: c.Endpoint, Token: c.Token, Type: repoType, Repo: repo, HTTP: c.HTTP, TokenAdvice: c.TokenAdvice, detours: c.detours}
}

// Received returns the number of body bytes that have arrived so far, including those of failed tries.
func (c *Client) Received() int64 { return c.received.Load() }

// Sent returns the number of body bytes that have left so far, including those of failed tries.
func (c *Client) Sent() int64 { return c.sent.Load() }

// PagePath returns the path of the repository's web page.
func (c *Client) PagePath() string { return c.repo().PagePath() }

func (c *Client) repo() hubapi.Repo { return hubapi.Repo{Type: c.Type, Name: c.Repo} }

// Call gets a path, or posts JSON to it if body is not nil. It hands a successful answer to read, unless read is nil.
// It repeats the request for as long as patience, and an error from read counts as a failed try.
func (c *Client) Call(ctx context.Context, patience time.Duration, path string, body []byte, read func(*http.Response) error) error {
	r := request{method: http.MethodGet, path: path}
	if body != nil {
		r = request{method: http.MethodPost, path: path, contentType: "application/json", body: body}
	}
	return c.send(ctx, patience, r, read)
}

// request is a request to the hub that is safe to repeat.
type request struct {
	method, path string
	signedURL    string // is used in place of path if it is set, and is sent no token
	byteRange    string
	contentType  string
	body         []byte
	stream       func() io.ReadCloser // these two are as in hubapi.Request
	streamLen    int64
	upload       *Upload       // if set, path is one of the Xet API, whose address and token this gives
	extraSilence time.Duration // how much longer than stallLimit the hub may take to answer
}

type object = map[string]any

func jsonRequest(method, path string, body any) request {
	return request{method: method, path: path, contentType: "application/json", body: must.Get(json.Marshal(body))}
}

// send is Call for any request.
func (c *Client) send(ctx context.Context, patience time.Duration, r request, read func(*http.Response) error) error {
	start := time.Now()
	h, end := c.track()
	defer end()
	// Patience is counted from the first failure, since one try on a frozen gateway can take longer than all of it.
	var firstFailure time.Time
	longestPause := clock.Doubling(200*time.Millisecond, 4*time.Second)
	pause := func(failures int) time.Duration { return rand.N(longestPause(failures)) }
	for range clock.Tries(ctx, clock.Forever, pause) {
		err := c.try(ctx, r, h, read)
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
			return fmt.Errorf("%w: to trust a private authority, set SSL_CERT_FILE", err)
		}
		if hubapi.Status(err) == http.StatusUnauthorized && c.TokenAdvice != "" {
			return fmt.Errorf("%w (%s)", err, c.TokenAdvice)
		}
		if err == nil || !hubapi.Transient(err) {
			return err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		} else if time.Since(firstFailure) > patience {
			return fmt.Errorf("%w after %v: %w", ErrGaveUp, time.Since(start).Round(time.Second), err)
		}
	}
	return context.Cause(ctx)
}

// try sends the request once, and gives up if the hub goes silent.
func (c *Client) try(ctx context.Context, r request, h *headway, read func(*http.Response) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	req := hubapi.Request{Method: r.method, URL: r.signedURL, UserAgent: hubapi.OwnAgent, Range: r.byteRange, ContentType: r.contentType,
		Body: r.body, Stream: r.stream, StreamLen: r.streamLen}
	if r.upload != nil {
		token, err := r.upload.currentToken(ctx)
		if err != nil {
			return err
		}
		req.URL, req.Token, req.Session = r.upload.address+r.path, token, r.upload.session
	} else if r.signedURL == "" {
		req.URL, req.Token = c.Endpoint+r.path, c.Token()
	}

	connections, answering := c.HTTP, stallLimit
	if r.upload == nil && r.signedURL == "" {
		connections = c.toHub()
	}
	if c.detours != nil && isUrgent(ctx) && c.detours.hasBalancer() {
		answering = urgentStallLimit
	}

	silence := stallLimit + r.extraSilence + time.Duration(len(r.body)/slowestUpload)*time.Second
	stall := time.AfterFunc(silence, func() { cancel(errStalled) })
	defer stall.Stop()
	req.Sent = func(n int) {
		c.sent.Add(int64(n))
		stall.Reset(silence)
	}
	var received int64
	req.Received = func(n int) {
		received += int64(n)
		h.reach(received)
		c.received.Add(int64(n))
		stall.Reset(answering)
	}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		stall.Reset(silence) // An interim answer says that the hub is at work.
		return nil
	}})
	if read == nil {
		read = func(*http.Response) error { return nil }
	}
	err := req.Send(ctx, connections, func(resp *http.Response) error {
		if warning := hubapi.BehindIn(resp.Header).Warning; warning != "" && c.Warn != nil && c.lastWarning.Swap(warning) != warning {
			c.Warn("Warning: " + warning)
		}
		return read(resp)
	})
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err // The callers' messages say what was being done, more plainly than a method and an address.
	}
	return err
}

// readUpTo returns a function that reads the first limit bytes of an answer.
func readUpTo(limit int64, into *[]byte) func(*http.Response) error {
	return func(resp *http.Response) (err error) {
		*into, err = io.ReadAll(io.LimitReader(resp.Body, limit))
		return err
	}
}

// readJSON returns a function that decodes an answer. If the answer arrives whole but is malformed, the error is
// not transient, so the request is not repeated.
func readJSON(into any) func(*http.Response) error {
	return func(resp *http.Response) error {
		body, err := io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
		if err != nil {
			return err
		}
		return decodeJSON(resp, body, into)
	}
}

func decodeJSON(resp *http.Response, body []byte, into any) error {
	if err := json.Unmarshal(body, into); err != nil {
		return &hubapi.Error{Status: resp.StatusCode, Message: "the answer is not what a hub gives: " + err.Error()}
	}
	return nil
}
