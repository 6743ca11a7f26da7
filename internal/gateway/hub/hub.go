// Package hub serves the Hugging Face Hub's HTTP API for models and datasets.
//
// A request confirms once that its gateway is up to date, then reads names
// through cluster.Fresh and whatever a commit fixes through cluster.Forever. So
// answers are never stale, and the control nodes' load does not grow with clients.
package hub

import (
	"context"
	"io"
	"net/http"
	"strings"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/lfs"
	"granary/internal/gateway/upload"
	"granary/internal/gateway/xetapi"
)

// Files is what the hub needs of an ingest.Store.
type Files interface {
	PutBytes(ctx context.Context, to upload.Target, contents ...[]byte) ([]catalog.FileInfo, error)
	Find(ctx context.Context, to upload.Target, sums []catalog.SHA256) ([]catalog.FileInfo, error)
	Copy(ctx context.Context, to upload.Target, from ...catalog.Located) error
	MakeDurable(ctx context.Context, to upload.Target, sums []catalog.SHA256) error
}

// Reader is what the hub needs of a fileread.Reader.
type Reader interface {
	Read(ctx context.Context, w io.Writer, f catalog.Located, offset, length int64) error
}

// Config is what a gateway gives its Server.
type Config struct {
	Auth   *api.Auth
	Files  Files
	Reader Reader
	Hasher *filehash.Hasher
	Xet    *xetapi.Server
	LFS    *lfs.Server
	// Fallback, if set, gets every request that is not for the API.
	Fallback http.Handler
}

// Server is the catch-all handler of a gateway's public listener.
type Server struct {
	Config
	// A model's URLs start with its owner's name, so their patterns would
	// overlap the others on one mux.
	fixed, datasets, models *http.ServeMux
	listings                *rendered
	digests                 *digests
}

// New returns a Server.
func New(cfg Config) *Server {
	s := &Server{cfg, http.NewServeMux(), http.NewServeMux(), http.NewServeMux(), newRendered(renderedBytes), newDigests()}
	for pattern, h := range map[string]func(*call) error{
		"GET /api/whoami-v2":                                     (*call).whoami,
		"GET /api/users/{account}/overview":                      (*call).overview,
		"GET /api/organizations/{account}/overview":              (*call).overview,
		"GET /api/organizations/{account}/members":               (*call).members,
		"POST /api/repos/create":                                 (*call).createRepo,
		"DELETE /api/repos/delete":                               (*call).deleteRepo,
		"POST /api/repos/move":                                   (*call).moveRepo,
		"GET /api/settings/repositories":                         (*call).storage,
		"GET /api/organizations/{account}/settings/repositories": (*call).storage,
	} {
		s.fixed.Handle(pattern, s.route("", h))
	}
	s.fixed.Handle("POST /api/validate-yaml", api.Handler(s.validateCard))
	s.fixed.Handle("POST /oauth/device", api.Handler(startDeviceLogin))
	s.fixed.Handle("POST /oauth/token", api.Handler(s.finishDeviceLogin))
	s.fixed.Handle("POST /oauth/revoke", api.Handler(s.revokeOne))
	s.fixed.Handle("POST /api/credentials/revoke", api.Handler(s.revokeMany))
	s.fixed.Handle("/api/", api.Handler(unsupported))
	s.fixed.Handle("/", api.Handler(s.notAPI))
	s.routeRepos(catalog.Model, s.models, "")
	s.routeRepos(catalog.Dataset, s.datasets, "/datasets")
	return s
}

func (s *Server) routeRepos(t catalog.RepoType, pages *http.ServeMux, prefix string) {
	type route struct {
		method, path string
		need         catalog.Access
		serve        func(*call) error
	}
	const read, write, admin = catalog.Read, catalog.Write, catalog.Admin
	list := "/api/" + string(t) + "s"
	s.fixed.Handle("GET "+list, s.route(t, (*call).search))
	s.fixed.Handle(list+"/{owner}", s.route(t, inRepo(read, (*call).unsupported)))
	for _, r := range []route{
		{"GET", "", read, (*call).info},
		{"GET", "/revision/{rev...}", read, (*call).info},
		{"GET", "/tree/{rev}", read, (*call).tree},
		{"GET", "/tree/{rev}/{path...}", read, (*call).tree},
		{"POST", "/paths-info/{rev...}", read, (*call).pathsInfo},
		{"GET", "/xet-read-token/{rev...}", read, (*call).readToken},
		{"GET", "/xet-write-token/{rev...}", read, changing((*call).writeToken)},
		{"POST", "/preupload/{rev...}", read, changing((*call).preupload)},
		{"POST", "/commit/{rev...}", read, changing((*call).commit)},
		{"GET", "/refs", read, (*call).refs},
		{"GET", "/commits/{rev...}", read, (*call).commits},
		{"POST", "/branch/{rev...}", write, (*call).createBranch},
		{"DELETE", "/branch/{rev...}", write, (*call).deleteBranch},
		{"POST", "/tag/{rev...}", write, (*call).createTag},
		{"DELETE", "/tag/{rev...}", write, (*call).deleteTag},
		{"POST", "/super-squash/{rev...}", write, (*call).squash},
		{"GET", "/lfs-files", read, (*call).largeFiles},
		{"POST", "/lfs-files/batch", write, (*call).purge},
		{"POST", "/lfs-files/duplicate", read, (*call).copyFiles},
		{"POST", "/duplicate", read, changing((*call).duplicate)},
		{"PUT", "/settings", admin, (*call).settings},
		{"GET", "/auth-check", read, (*call).ok},
		{"GET", "/auth-check/write", write, (*call).ok},
		{"GET", "/discussions", read, (*call).discussions},
		{"POST", "/discussions", read, changing((*call).openDiscussion)},
		{"GET", "/discussions/{num}", read, (*call).discussion},
		{"POST", "/discussions/{num}/comment", read, changing((*call).comment)},
		{"POST", "/discussions/{num}/comment/{event}/edit", read, changing((*call).editComment)},
		{"POST", "/discussions/{num}/comment/{event}/hide", read, changing((*call).editComment)},
		{"POST", "/discussions/{num}/title", read, changing((*call).retitle)},
		{"POST", "/discussions/{num}/status", read, changing((*call).setStatus)},
		{"POST", "/discussions/{num}/merge", write, (*call).merge},
		{"", "/{rest...}", read, (*call).unsupported},
	} {
		s.fixed.Handle(strings.TrimSpace(r.method+" "+list+"/{owner}/{name}"+r.path), s.route(t, inRepo(r.need, r.serve)))
	}
	prefix += "/{owner}/{name}"
	pages.Handle("GET "+prefix+"/resolve/{rev}/{path...}", api.WithSession(s.route(t, inRepo(read, (*call).resolve))))
	pages.Handle("GET "+prefix+"/raw/{rev}/{path...}", api.WithSession(s.route(t, inRepo(read, (*call).raw))))
	pages.Handle("POST "+prefix+"/info/lfs/objects/batch", s.route(t, inRepo(read, changing((*call).lfsBatch))))
	pages.Handle(prefix+"/info/refs", api.Handler(noGit))
	pages.Handle("/", api.Handler(s.notAPI))
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); first {
	case "api", "oauth":
		s.fixed.ServeHTTP(w, r)
	case "datasets":
		s.datasets.ServeHTTP(w, r)
	default:
		s.models.ServeHTTP(w, r)
	}
}

// call is one authenticated request.
type call struct {
	*Server
	api.Lookup
	w      http.ResponseWriter
	caller api.Caller
	kind   catalog.RepoType
	repo   catalog.Repo // set by inRepo
	asText bool         // set by raw
}

func (s *Server) newCall(w http.ResponseWriter, r *http.Request) *call {
	return &call{Server: s, Lookup: api.Lookup{Request: r, Cluster: s.Auth.Cluster}, w: w}
}

func (s *Server) route(t catalog.RepoType, serve func(*call) error) api.Handler {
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
			_, _ = io.CopyN(io.Discard, api.Body(w, r), maxDrain)
		}
		return err
	}
}

// inRepo finds the repository that the URL names, and checks the caller's access to it.
func inRepo(need catalog.Access, serve func(*call) error) func(*call) error {
	return func(c *call) (err error) {
		name := c.Request.PathValue("owner") + "/" + strings.TrimSuffix(c.Request.PathValue("name"), ".git")
		if c.repo, err = c.Auth.Repo(c.Request, c.caller, c.kind, name, need); err != nil {
			return err
		}
		return serve(c)
	}
}

// changing marks what a reader may do, such as opening a pull request, but not with a read-only token.
func changing(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		if err := c.caller.MayChange(); err != nil {
			return err
		}
		return serve(c)
	}
}

const (
	maxJSON  = 4 << 20   // bounds an ordinary request body
	maxDrain = 256 << 20 // is how much of a refused one is read
)

type object = map[string]any

func (c *call) body(v any) error  { return api.ReadJSON(c.w, c.Request, maxJSON, v) }
func (c *call) reply(v any) error { return api.JSON(c.w, http.StatusOK, v) }
func (c *call) ok() error         { return c.reply(object{}) }

// finish answers a command that has nothing to report.
func finish[R any](c *call, cmd catalog.Command[R]) error {
	if _, err := api.Do(c.Lookup, cmd); err != nil {
		return err
	}
	return c.ok()
}

func (c *call) rev() string            { return c.Request.PathValue("rev") }
func (c *call) flag(name string) bool  { return api.Flag(c.Request.URL.Query().Get(name)) }
func (c *call) url(path string) string { return api.BaseURL(c.Request) + path }

func (c *call) target() upload.Target {
	return upload.Target{User: c.caller.ID, Repo: c.repo.ID, Rev: c.rev()}
}

// revision is the commit that the URL names.
func (c *call) revision() (catalog.Commit, error) {
	return api.Fresh(c.Lookup, catalog.Resolve{Repo: c.repo.ID, Rev: c.rev()})
}

// linkNext points to the next page: path with the request's parameters and this cursor.
func (c *call) linkNext(path, cursor string) {
	query := c.Request.URL.Query()
	query.Set("cursor", cursor)
	c.w.Header().Set("Link", "<"+c.url(path)+"?"+query.Encode()+`>; rel="next"`)
}

func invalid(format string, args ...any) error {
	return api.Errorf(http.StatusBadRequest, format, args...)
}
