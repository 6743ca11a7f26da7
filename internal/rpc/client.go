// Package rpc carries calls between nodes: HTTP/1.1, with CBOR for records and raw bodies for bulk data.
//
// Every credential is derived from the cluster's Secret. A caller proves its role with a token or a proof (proof.go),
// and the callee checks that role against the route (routes.go). Over TLS the callee proves its name with a
// certificate.
package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// MaxMessage bounds one CBOR request or reply.
const MaxMessage = 256 << 20

const (
	callerHeader  = "Granary-Caller"
	versionHeader = "Granary-Version"
	userHeader    = "Granary-User"
)

// Text need not be UTF-8: an error may quote whatever a host has sent.
var decMode, _ = cbor.DecOptions{MaxArrayElements: 1 << 24, MaxMapPairs: 1 << 24, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Peer is a node's name and its address, as an http:// or https:// URL.
type Peer struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	Key  uint64 `json:"-"` // the serial of the earliest key that it may have
}

// Error is a refusal by the callee. A handler returns one to choose its status.
type Error struct {
	Status  int
	Message string
}

func (e *Error) Error() string { return e.Message }

// Errorf builds an Error.
func Errorf(status int, format string, args ...any) error {
	return &Error{status, fmt.Sprintf(format, args...)}
}

// Status is the status of the Error inside err, or 0 if the callee gave no answer.
func Status(err error) int {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Status
	}
	return 0
}

// Client calls other nodes and keeps connections to each.
type Client struct {
	caller      atomic.Pointer[caller]
	interceptor atomic.Pointer[Interceptor]
}

// Interceptor stands between a Client and the network. It calls send, and may change the request and the response.
type Interceptor func(to Peer, req *http.Request, send func(*http.Request) (*http.Response, error)) (*http.Response, error)

// Intercept makes every later call go through i.
func (c *Client) Intercept(i Interceptor) { c.interceptor.Store(&i) }

// caller is a Client's credentials from one Secret, and the connections that were made with them.
type caller struct {
	self      Party
	prove     func(callee string) string // the Authorization header for a key name
	authority *x509.Certificate
	links     sync.Map // Peer to *link
}

type link struct {
	transport *http.Transport
	auth      string
	serial    uint64 // of the key that the peer is taken to have
}

func newClient(with *caller) *Client {
	c := &Client{}
	c.caller.Store(with)
	return c
}

// NewClient returns a client that calls in the name of node self.
func NewClient(secret Secret, self string) *Client {
	ca, _ := secret.authority()
	return newClient(&caller{self: Party{self, Control}, authority: ca, prove: func(callee string) string { return tokenScheme + secret.token(callee) }})
}

// Client returns a client that calls with the credentials of a Member.
func (id Identity) Client() (*Client, error) {
	ca, err := id.authority()
	if err != nil {
		return nil, err
	}
	return newClient(&caller{self: Party{id.Name, RoleOf(id.Name)}, authority: ca, prove: id.proof}), nil
}

// Become makes c call with the credentials of other. Calls that are under way go on.
func (c *Client) Become(other *Client) {
	if old := c.caller.Swap(other.caller.Load()); old != nil {
		old.close()
	}
}

// Role is what the client's calls act as.
func (c *Client) Role() Role { return c.caller.Load().self.Role }

type userKey struct{}

// WithUserToken makes the calls under the returned context show the hash of the token of the user that they are for.
func WithUserToken(ctx context.Context, hash [32]byte) context.Context {
	return context.WithValue(ctx, userKey{}, hash)
}

// Do sends a request whose URL is on peer. It follows no redirect, and turns a
// status of 300 or more into an Error. Only the request's context bounds it.
func (c *Client) Do(peer Peer, req *http.Request) (*http.Response, error) {
	if intercept := c.interceptor.Load(); intercept != nil {
		return (*intercept)(peer, req, func(req *http.Request) (*http.Response, error) { return c.caller.Load().do(peer, req, true) })
	}
	return c.caller.Load().do(peer, req, true)
}

// do sends the request. If the peer turns out to have a later key and mayRepeat is set, it sends the request once
// more.
func (c *caller) do(peer Peer, req *http.Request, mayRepeat bool) (*http.Response, error) {
	l := c.link(peer)
	req.Header.Set("Authorization", l.auth)
	req.Header.Set(callerHeader, c.self.Name)
	req.Header.Set(versionHeader, strconv.Itoa(Supported))
	if hash, ok := req.Context().Value(userKey{}).([32]byte); ok {
		req.Header.Set(userHeader, hex.EncodeToString(hash[:]))
	}
	resp, err := l.transport.RoundTrip(req)
	who := peer.Name
	if name, serial := presented(resp, err); name != "" {
		if refusal := c.follow(peer, l, name, serial); refusal != nil {
			who += ": " + refusal.Error()
		} else if again := rewind(req); again != nil && mayRepeat {
			if err == nil {
				resp.Body.Close()
			}
			return c.do(peer, again, false)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", who, err)
	}
	if resp.StatusCode < http.StatusOK {
		// After "101 Switching Protocols" the body is the bare connection, and no deadline or cancellation ends a read of it.
		resp.Body.Close()
		return nil, fmt.Errorf("%s: it answered with the status %d, which no node sends", who, resp.StatusCode)
	}
	if resp.StatusCode >= 300 {
		defer resp.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
		return nil, fmt.Errorf("%s: %w", who, &Error{resp.StatusCode, strings.TrimSpace(string(text))})
	}
	return resp, nil
}

// Close drops idle connections.
func (c *Client) Close() { c.caller.Load().close() }

func (c *caller) close() {
	for _, l := range c.links.Range {
		l.(*link).transport.CloseIdleConnections()
	}
}

func (c *caller) link(peer Peer) *link {
	l, ok := c.links.Load(peer)
	if !ok {
		l, _ = c.links.LoadOrStore(peer, c.newLink(peer.Name, peer.Key))
	}
	return l.(*link)
}

func (c *caller) newLink(name string, serial uint64) *link {
	full, roots := keyName(name, serial), x509.NewCertPool()
	roots.AddCert(c.authority)
	d := dialer{bulk: IsBulk(c.self.Name, name),
		tls: &tls.Config{RootCAs: roots, ServerName: full, MinVersion: tls.VersionTLS13,
			NextProtos: []string{"http/1.1", protocol(issuer(c.authority.SubjectKeyId))}}}
	return &link{serial: serial, auth: c.prove(full), transport: &http.Transport{
		DialContext:            d.dial,
		DialTLSContext:         d.dialTLS,
		MaxIdleConnsPerHost:    64,
		IdleConnTimeout:        time.Minute,
		MaxResponseHeaderBytes: 16 << 10,
		DisableCompression:     true,
	}}
}

// Method ties a path to its request and reply types, for both ends.
type Method[Req, Resp any] string

// Request encodes a call, for a caller that reads the reply itself.
func (m Method[Req, Resp]) Request(ctx context.Context, peer Peer, in Req) (*http.Request, error) {
	body, err := cbor.Marshal(in)
	if err != nil {
		return nil, err
	}
	return http.NewRequestWithContext(ctx, http.MethodPost, peer.URL+string(m), bytes.NewReader(body))
}

// Call makes one try.
func (m Method[Req, Resp]) Call(ctx context.Context, c *Client, peer Peer, in Req) (out Resp, err error) {
	req, err := m.Request(ctx, peer, in)
	if err != nil {
		return out, err
	}
	resp, err := c.Do(peer, req)
	if err != nil {
		return out, err
	}
	defer resp.Body.Close()
	if err := decode(resp.Body, &out); err != nil {
		return out, fmt.Errorf("%s: %w", peer.Name, err)
	}
	return out, nil
}

func decode(r io.Reader, v any) error {
	b, err := io.ReadAll(io.LimitReader(r, MaxMessage))
	if err != nil {
		return err
	}
	return decMode.Unmarshal(b, v)
}
