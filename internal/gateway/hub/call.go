package hub

import (
	"io"
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
	"granary/internal/gateway/upload"
)

// call is one authenticated request.
type call struct {
	*Server
	api.Lookup
	w      http.ResponseWriter
	caller api.Caller
	kind   repos.RepoType
	repo   repos.Repo // set by inRepo
	asText bool       // set by raw
}

func (s *Server) newCall(w http.ResponseWriter, r *http.Request) *call {
	return &call{Server: s, Lookup: api.Lookup{Request: r, Cluster: s.Auth.Cluster}, w: w}
}

func (s *Server) route(t repos.RepoType, serve func(*call) error) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		r, caller, err := s.Auth.Authenticate(r)
		if err != nil {
			return err
		}
		c := s.newCall(w, r)
		c.caller, c.kind = caller, t
		err = serve(c)
		if err != nil && caller.ID != 0 && r.ContentLength != 0 {
			// A client that is still sending would see a reset, not the reason.
			_, _ = io.CopyN(io.Discard, r.Body, maxDrain)
		}
		return err
	}
}

// inRepo finds the repository that the URL names, and checks the caller's access to it.
func inRepo(need accounts.Access, serve func(*call) error) func(*call) error {
	return func(c *call) (err error) {
		name := c.Request.PathValue("owner") + "/" + strings.TrimSuffix(c.Request.PathValue("name"), ".git")
		if c.repo, err = c.Auth.Enter(c.Request, &c.caller, c.kind, name, need); err != nil {
			return err
		}
		return serve(c)
	}
}

// changing wraps a route that changes something but is open to readers, such as opening a pull
// request. It refuses a read-only token.
func changing(serve func(*call) error) func(*call) error { return guarded(api.Caller.MayChange, serve) }

func signedIn(serve func(*call) error) func(*call) error { return guarded(api.Caller.SignedIn, serve) }

func guarded(may api.Guard, serve func(*call) error) func(*call) error {
	return func(c *call) error {
		if err := may(c.caller); err != nil {
			return err
		}
		return serve(c)
	}
}

const (
	maxJSON  = 4 << 20   // bounds an ordinary request body
	maxDrain = 256 << 20 // bounds how much of a refused body is read
)

type object = map[string]any

func (c *call) body(v any) error  { return api.ReadJSON(c.w, c.Request, maxJSON, v) }
func (c *call) reply(v any) error { return api.JSON(c.w, http.StatusOK, v) }
func (c *call) ok() error         { return c.reply(object{}) }

// finish runs a command that has nothing to report, and answers with an empty object.
func finish[R any](c *call, cmd catalog.Command[R]) error {
	if _, err := api.Do(c.Lookup, cmd); err != nil {
		return err
	}
	return c.ok()
}

func (c *call) rev() string            { return c.Request.PathValue("rev") }
func (c *call) flag(name string) bool  { return api.Flag(c.Request.URL.Query().Get(name)) }
func (c *call) url(path string) string { return api.BaseURL(c.Request) + path }

// pageOf is the URL of a repository's page. The stock client before 1.0 takes what precedes a model's owner for the
// repository's type, and raises if that is a proxy's prefix. A doubled slash stops that, and leads to the same page.
func (c *call) pageOf(repo repos.Repo) string {
	if client, ok := api.Stock(c.Request); ok && !client.AtLeast(1, 0) && repo.Type == repos.Model && api.Prefix(c.Request) != "" {
		return c.url("/" + repo.Path())
	}
	return c.url(repo.Path())
}

func (c *call) target() upload.Target {
	return upload.Target{User: c.caller.ID, Repo: c.repo.ID, Rev: c.rev()}
}

// revision is the commit that the URL names.
func (c *call) revision() (revisions.Commit, error) {
	return api.Fresh(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: c.rev()})
}

// idOf is the id to give the client for the URL's revision. An imported commit that was asked for by its
// source's id keeps that, since the client looks for it under that id when it is offline.
func (c *call) idOf(at revisions.Commit) string {
	if revisions.IsCommitID(c.rev()) {
		return c.rev()
	}
	return at.ID.String()
}

// linkNext sets the link to the next page, which is path with the request's parameters and this
// cursor.
func (c *call) linkNext(path, cursor string) {
	query := c.Request.URL.Query()
	query.Set("cursor", cursor)
	c.w.Header().Set("Link", "<"+c.url(path)+"?"+query.Encode()+`>; rel="next"`)
}

// limit is the page size that the caller asked for, within most.
func (c *call) limit(most int) int {
	if n, err := strconv.Atoi(c.Request.URL.Query().Get("limit")); err == nil && n > 0 {
		return min(n, most)
	}
	return most
}

// replyParts sends JSON that is already encoded.
func (c *call) replyParts(parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	c.w.Header().Set("Content-Type", "application/json")
	c.w.Header().Set("Content-Length", strconv.Itoa(length))
	c.w.WriteHeader(http.StatusOK)
	for _, part := range parts {
		c.w.Write(part)
	}
	return nil
}

// withBody decodes the request's JSON body for a route.
func withBody[Req any](serve func(*call, Req) error) func(*call) error {
	return func(c *call) error {
		var req Req
		if err := c.body(&req); err != nil {
			return err
		}
		return serve(c, req)
	}
}
