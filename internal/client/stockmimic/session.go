package stockmimic

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/format/xet"
)

// renewBefore is how many seconds before a Xet token expires the stock client asks for a new one.
const renewBefore = 30

// Grant asks for a Xet token. Its scope is "read" or "write".
func (c *Client) Grant(ctx context.Context, repo, scope, rev string) (g hubapi.Grant, err error) {
	r := c.API(StepToken, http.MethodGet, model(repo).RevisionPath("xet-"+scope+"-token", rev), nil)
	if strings.HasPrefix(repo, BucketPrefix) {
		r = c.Bucket(repo).request(StepToken, http.MethodGet, "/xet-"+scope+"-token", nil)
	}
	err = c.Do(ctx, r.with(rust), JSON(&g))
	return g, err
}

// session makes requests to the Xet API, and renews their token before it expires. As in the stock client, all requests
// wait while a renewal is under way, and they go to the address in the first grant even if a later one names another.
// A session with the scope "write" is a xetupload.Hub.
type session struct {
	client           *Client
	repo, scope, rev string

	mu    sync.Mutex
	grant hubapi.Grant
}

func (c *Client) writeSession(repo string) *session {
	return &session{client: c, repo: repo, scope: "write", rev: "main"}
}

func (s *session) currentGrant(ctx context.Context) (hubapi.Grant, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Unix() >= s.grant.Exp-renewBefore {
		g, err := s.client.Grant(ctx, s.repo, s.scope, s.rev)
		if err != nil {
			return hubapi.Grant{}, err
		}
		if s.grant.CasURL != "" {
			g.CasURL = s.grant.CasURL
		}
		s.grant = g
	}
	return s.grant, nil
}

// do sends r, whose URL is only a path of the Xet API, with the token that is current at each try.
func (s *session) do(ctx context.Context, r Request, read func(*http.Response) error) error {
	path := r.URL
	r.retry = rust
	r.prepare = func(r *Request) error {
		g, err := s.currentGrant(ctx)
		r.URL, r.Token = g.CasURL+path, g.AccessToken
		return err
	}
	return s.client.Do(ctx, r, read)
}

// Address is empty until the session has had a grant.
func (s *session) Address() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.grant.CasURL
}

func (s *session) FindChunk(ctx context.Context, chunk xet.Hash, read func(io.Reader) error) error {
	r := Request{Step: StepDedup, Method: http.MethodGet, URL: "/v1/chunks/default/" + chunk.String()}
	return s.do(ctx, r, func(resp *http.Response) error { return read(resp.Body) })
}

func (s *session) SendBundle(ctx context.Context, bundle xet.Hash, body [][]byte) error {
	r := Request{Step: StepBundle, Method: http.MethodPost, URL: "/v1/xorbs/default/" + bundle.String()}
	r.stream, r.streamLen = hubapi.Joined(body)
	return s.do(ctx, r, JSON(&struct{}{}))
}

func (s *session) SendManifest(ctx context.Context, manifest []byte) error {
	if edit := s.client.EditManifest; edit != nil {
		files, err := xet.ReadManifest(bytes.NewReader(manifest))
		if err != nil {
			return err
		}
		edit(files)
		manifest = xet.AppendManifest(nil, files, nil)
	}
	r := Request{Step: StepManifest, Method: http.MethodPost, URL: "/v2/shards", Body: manifest}
	return s.do(ctx, r, hubapi.ManifestResult)
}
