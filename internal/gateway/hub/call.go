package hub

import (
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/pinning"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/repowrite"
)

// call is one authenticated request.
type call struct {
	*Server
	api.Lookup
	w      http.ResponseWriter
	caller api.Caller
	kind   repos.RepoType // the type of repository that the route is for, if it is for one
	repo   repos.Repo     // set by inRepo
	name   string         // the name in the URL, which may be a former one; set by inRepo
	asText bool           // a file is to be served as plain text; set by raw
	reread bool           // the read has started again; set by retries
	// omitted is the SHA-256 of a file whose bytes the caller, a follower, will send itself; set by resolve.
	omitted string
}

// route authenticates a request, and then serves it.
func (s *Server) route(t repos.RepoType, serve func(*call) error) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		r, caller, err := s.Auth.Authenticate(r)
		if err != nil {
			return err
		}
		err = serve(&call{Server: s, Lookup: api.Lookup{Request: r, Cluster: s.Auth.Cluster}, w: w, caller: caller, kind: t})
		if err != nil && caller.ID != 0 && r.ContentLength != 0 {
			// A client that is still sending would see a reset, not the reason.
			_, _ = io.CopyN(io.Discard, r.Body, maxDrain)
		}
		return err
	}
}

// inRepo finds the repository that the URL names, and checks the caller's access to it.
func inRepo(need accounts.Access, serve func(*call) error) func(*call) error {
	if need > accounts.Read {
		serve = changing(serve)
	}
	return func(c *call) (err error) {
		c.name = c.Request.PathValue("owner") + "/" + strings.TrimSuffix(c.Request.PathValue("name"), ".git")
		if c.repo, err = c.Auth.Enter(c.Request, &c.caller, c.kind, c.name, need); err != nil {
			return err
		}
		return serve(c)
	}
}

// changing wraps a route that changes the repository. inRepo adds it to every route that readers may not use, so only
// those that are open to them, such as opening a pull request, have to name it.
func changing(serve func(*call) error) func(*call) error {
	return guarded(api.Caller.MayChange, func(c *call) (err error) {
		if c.Request, err = c.Auth.BeginChange(c.Request, c.repo, c.name); err != nil {
			return err
		}
		return serve(c)
	})
}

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

func (c *call) body(v any) error { return api.ReadJSON(c.w, c.Request, maxJSON, v) }

func (c *call) rev() string            { return c.Request.PathValue("rev") }
func (c *call) flag(name string) bool  { return api.Flag(c.Request.URL.Query().Get(name)) }
func (c *call) url(path string) string { return api.BaseURL(c.Request) + path }

// reader reads the call's repository.
func (c *call) reader() reporead.Reader { return c.readerOf(c.repo.ID) }

func (c *call) readerOf(repo catalog.RepoID) reporead.Reader {
	return reporead.Reader{Lookup: c.Lookup, Source: c.Reader, Repo: repo}
}

// writer changes the call's repository as the caller.
func (c *call) writer() repowrite.Writer {
	return repowrite.Writer{Reader: c.reader(), Store: c.Files, User: c.caller.ID, Rev: c.rev()}
}

// process gives access to the cookies of the client's process.
func (c *call) process() pinning.Process {
	return pinning.Process{Lookup: c.Lookup, W: c.w, Caller: c.caller, Repo: c.repo}
}

// revision is the commit that the URL names. A read that starts again will see later commits, so its access is checked again first.
func (c *call) revision() (none revisions.Commit, err error) {
	if c.reread {
		if c.Request, c.caller, err = c.Auth.Authenticate(c.Request); err != nil {
			return none, err
		}
		if c.repo, err = c.Auth.Enter(c.Request, &c.caller, c.kind, c.name, accounts.Read); err != nil {
			return none, err
		}
	}
	rev := c.rev()
	if m := api.MirroredOf(c.Request); m != nil && m.Branch != "" { // The branch may be at a commit whose id at the upstream is not known.
		rev = m.Revision.Copy.String()
	}
	return api.Fresh(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: rev})
}

// atRevision wraps a route that reads from the commit that the URL names. If that is released meanwhile, the route starts
// again, without the cookies and other headers that it had set. It must not have begun its answer by then.
func atRevision(serve func(*call, revisions.Commit) error) func(*call) error {
	return func(c *call) error {
		header := c.w.Header().Clone()
		for {
			at, err := c.revision()
			if err != nil {
				return err
			}
			if err := serve(c, at); !c.retries(err) {
				return err
			}
			clear(c.w.Header())
			maps.Copy(c.w.Header(), header)
		}
	}
}

// idOf is the commit id to tell the client for the URL's revision. An imported commit can be asked for by the id that
// it had at its source. It is then reported under that id, which is where the client will look in its cache when it is
// offline. A mirror's commit is likewise reported under the upstream's id.
func (c *call) idOf(at revisions.Commit) string {
	if gitobj.IsOid(c.rev()) {
		return c.rev()
	}
	if m := api.MirroredOf(c.Request); m != nil && m.Revision.Copy == at.ID {
		return m.Revision.Commit.String()
	}
	return at.ID.String()
}

// limit is the page size that the caller asked for, within most.
func (c *call) limit(most int) int {
	if n, err := strconv.Atoi(c.Request.URL.Query().Get("limit")); err == nil && n > 0 {
		return min(n, most)
	}
	return most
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
