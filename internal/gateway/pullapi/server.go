// Package pullapi serves the routes of `granary pull`: files' recipes, the chunks that recipes name, and patches. It
// also serves `granary release`, and checks access for the routes of packages tracker and rollout.
//
// Every request carries the caller's own token and is checked by itself, so revoking access takes effect at once, and
// any gateway can answer. A recipe depends on one file alone. It is therefore made once for all callers and revisions,
// and each caller works out for itself what it can copy from its own disk.
package pullapi

import (
	"context"
	"maps"
	"net/http"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/client/hubapi"
	"granary/internal/gateway/answers"
	"granary/internal/gateway/api"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/signed"
)

// Prefix starts the pattern of every route.
const Prefix = "/api/pull/{type}/{owner}/{name}"

// recipeCacheSize is how many bytes of recipes are cached, which is enough for about a terabyte of files.
const recipeCacheSize = 16 << 20

// Server is the pull API of one gateway.
type Server struct {
	auth    *api.Auth
	cache   *cache.Cache
	reader  *fileread.Reader
	dedup   *dedup.Finder
	cached  *answers.Cache // recipes
	patches *patcher
	coder   *spanCoder
	passes  *signed.Codec[pass] // nil unless GivePasses was called

	stopping context.Context
	stop     func()
}

// New returns a Server, which caches up to patchCacheSize bytes of the patches that it has made.
func New(auth *api.Auth, c *cache.Cache, reader *fileread.Reader, finder *dedup.Finder, patchCacheSize int) *Server {
	stopping, stop := context.WithCancel(context.Background())
	return &Server{auth, c, reader, finder, answers.New(recipeCacheSize), newPatcher(reader, patchCacheSize), newSpanCoder(c.Read, 0), nil, stopping, stop}
}

// Register adds the API to a gateway's public routes.
func (s *Server) Register(mux api.Router) {
	mux.Handle("GET "+Prefix+"/recipes", s.route((*call).recipes))
	mux.Handle("GET "+Prefix+"/pass/{commit}", s.route((*call).passForCommit))
	mux.Handle("GET "+Prefix+"/small/{commit}", s.route((*call).smallFile))
	mux.Handle("GET "+Prefix+"/frames/{file}/{bundle}", s.route((*call).frames))
	mux.Handle("GET "+Prefix+"/marks/{file}/{bundle}", s.route((*call).fingerprints))
	mux.Handle("GET "+Prefix+"/had/{commit}", s.route((*call).had))
	mux.Handle("GET "+Prefix+"/lost/{file}", s.route((*call).lost))
	mux.Handle("GET "+Prefix+"/lost", s.route((*call).lostForGood))
}

// call is a request by someone who may read the repository that it names.
type call struct {
	*Server
	api.Lookup
	w      http.ResponseWriter
	caller api.Caller
	repo   repos.Repo
}

func (s *Server) route(serve func(*call) error) api.Handler { return s.routeFor(accounts.Read, serve) }

func (s *Server) routeFor(need accounts.Access, serve func(*call) error) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set(hubapi.AnsweredByHeader, strconv.FormatUint(xxhash.Sum64String(s.auth.Cluster.Self().Name)>>32, 36))
		r, caller, err := s.auth.Authenticate(r)
		if err != nil {
			return err
		}
		kind := repos.RepoType(r.PathValue("type"))
		if kind != repos.Model && kind != repos.Dataset {
			return api.Invalid("a repository's type is model or dataset")
		}
		repo, err := s.auth.Enter(r, &caller, kind, r.PathValue("owner")+"/"+r.PathValue("name"), need)
		if err != nil {
			return err
		}
		return serve(&call{s, api.Lookup{Request: r, Cluster: s.auth.Cluster}, w, caller, repo})
	}
}

// file finds a file that a repository has committed.
func (c *call) file(repo catalog.RepoID, sum catalog.SHA256) (files.Located, error) {
	f, err := api.Stable(c.Lookup, files.GetFile{Repo: repo, SHA256: sum})
	if catalog.CodeOf(err) == catalog.NotFound && repo == c.repo.ID {
		f, err = c.givenUpFile(sum)
	}
	if catalog.CodeOf(err) == catalog.NotFound {
		err = api.Removed(c.Lookup, repo, sum, "")
	}
	return f, err
}

func (c *call) ownFile(sum catalog.SHA256) (files.Located, error) { return c.file(c.repo.ID, sum) }

// bytesHeader is the header of an answer of n bytes.
func bytesHeader(n int) http.Header {
	return http.Header{"Content-Type": {"application/octet-stream"}, "Content-Length": {strconv.Itoa(n)}, "Cache-Control": {"private, no-store"}}
}

// reply sends the bodies one after another.
func (c *call) reply(bodies ...[]byte) error {
	n := 0
	for _, body := range bodies {
		n += len(body)
	}
	maps.Copy(c.w.Header(), bytesHeader(n))
	for _, body := range bodies {
		c.w.Write(body)
	}
	return nil
}
