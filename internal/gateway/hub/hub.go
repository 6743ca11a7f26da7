// Package hub serves the routes of the Hugging Face Hub's HTTP API for models, datasets and buckets, and the URLs from which
// files are downloaded and cloned. A route checks access, decodes its request, and words its answer as the clients
// expect it. The larger jobs behind the routes have packages of their own, such as reporead, repowrite, purge and
// pinning.
//
// A request confirms once that its gateway is up to date. It then reads what can change, such as a branch, through
// api.Fresh, and what a commit has fixed for good through api.Forever. So answers are never stale, and the control
// nodes' load does not grow with the number of clients.
package hub

import (
	"net/http"
	"strings"

	"golang.org/x/sync/singleflight"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/answers"
	"granary/internal/gateway/api"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/lfs"
	"granary/internal/gateway/modelinfo"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/repowrite"
	"granary/internal/gateway/steptimes"
	"granary/internal/gateway/xetapi"
)

// Config is what a gateway gives its Server.
type Config struct {
	Auth   *api.Auth
	Files  repowrite.Store
	Reader reporead.Source
	Hasher *filehash.Hasher
	Xet    *xetapi.Server
	LFS    *lfs.Server
	Steps  *steptimes.Log
	// Fallback, if set, gets every request that is not for the API.
	Fallback http.Handler
}

// Server is the catch-all handler of a gateway's public listener.
type Server struct {
	Config
	// A model's URLs start with its owner's name, so on one mux their patterns would overlap all the others. ServeHTTP
	// chooses a mux by the first part of the path.
	fixed, datasets, buckets, models api.Mux
	listings                         *answers.Cache // lists of files, as JSON
	modelInfo                        *modelinfo.Cache
	stepWaits                        *singleflight.Group // see awaitCall
}

// New returns a Server.
func New(cfg Config) *Server {
	s := &Server{cfg, api.NewMux(), api.NewMux(), api.NewMux(), api.NewMux(), answers.New(listingCacheSize), modelinfo.NewCache(), &singleflight.Group{}}
	for pattern, h := range map[string]func(*call) error{
		"GET /api/whoami-v2":                                     signedIn((*call).whoami),
		"GET /api/users/{account}/overview":                      signedIn((*call).overview),
		"GET /api/organizations/{account}/overview":              signedIn((*call).overview),
		"GET /api/organizations/{account}/members":               signedIn((*call).members),
		"POST /api/repos/create":                                 (*call).createRepo,
		"POST /api/repos/create/again":                           (*call).createRepoAgain,
		"DELETE /api/repos/delete":                               (*call).deleteRepo,
		"POST /api/repos/move":                                   (*call).moveRepo,
		"GET /api/settings/repositories":                         signedIn((*call).storage),
		"GET /api/organizations/{account}/settings/repositories": signedIn((*call).storage),
	} {
		s.fixed.Handle(pattern, s.route("", h))
	}
	s.fixed.Handle("POST /api/validate-yaml", api.Handler(s.validateCard))
	s.fixed.Handle("/api/", api.Handler(unsupported))
	s.fixed.Handle("/", api.Handler(s.notAPI))
	s.routeRepos(repos.Model, s.models, "")
	s.routeRepos(repos.Dataset, s.datasets, "/datasets")
	s.routeBuckets()
	return s
}

// repoRoute is a route whose path starts with a repository's APIPath.
type repoRoute struct {
	method, path string
	need         accounts.Access
	serve        func(*call) error
}

func (s *Server) routeInside(t repos.RepoType, routes []repoRoute) {
	for _, r := range routes {
		s.fixed.Handle(strings.TrimSpace(r.method+" /api/"+string(t)+"s/{owner}/{name}"+r.path), s.route(t, inRepo(r.need, r.serve)))
	}
}

// routeRepos adds the routes of models, or of datasets. Those outside /api, such as downloads, are added to the mux
// pages, and their paths start with prefix.
func (s *Server) routeRepos(t repos.RepoType, pages api.Mux, prefix string) {
	const read, write, admin = accounts.Read, accounts.Write, accounts.Admin
	list := "/api/" + string(t) + "s"
	s.fixed.Handle("GET "+list, s.route(t, (*call).search))
	s.fixed.Handle(list+"/{owner}", s.route(t, inRepo(read, (*call).unsupported)))
	s.routeInside(t, []repoRoute{
		{"GET", "", read, atRevision((*call).info)},
		{"GET", "/revision/{rev...}", read, atRevision((*call).info)},
		{"GET", "/tree/{rev}", read, inPages(atRevision((*call).tree))},
		{"GET", "/tree/{rev}/{path...}", read, inPages(atRevision((*call).tree))},
		{"POST", "/paths-info/{rev...}", read, (*call).pathsInfo},
		{"GET", "/xet-read-token/{rev...}", read, (*call).readToken},
		{"GET", "/xet-write-token/{rev...}", read, changing((*call).writeToken)},
		{"POST", "/preupload/{rev...}", read, changing((*call).preupload)},
		{"POST", "/commit/{rev...}", read, changing((*call).commit)},
		{"POST", "/part/{rev...}", read, changing((*call).sendPart)},
		{"POST", "/part-reuse/{rev...}", read, changing(withBody((*call).stepReuse))},
		{"POST", "/part-wait/{rev...}", read, changing(withBody((*call).awaitPart))},
		{"POST", "/part-withdraw/{rev...}", read, changing(withBody((*call).withdrawPart))},
		{"GET", "/refs", read, (*call).refs},
		{"GET", "/commits/{rev...}", read, inPages(atRevision((*call).commits))},
		{"POST", "/branch/{rev...}", write, withBody((*call).createBranch)},
		{"POST", "/branch-again/{rev...}", write, (*call).createBranchAgain},
		{"DELETE", "/branch/{rev...}", write, (*call).deleteBranch},
		{"POST", "/tag/{rev...}", write, withBody((*call).createTag)},
		{"DELETE", "/tag/{rev...}", write, (*call).deleteTag},
		{"POST", "/super-squash/{rev...}", write, withBody((*call).squash)},
		{"GET", "/lfs-files", read, (*call).largeFiles},
		{"POST", "/lfs-files/batch", write, withBody((*call).purge)},
		{"POST", "/lfs-files/duplicate", read, withBody((*call).copyFiles)},
		{"POST", "/duplicate", read, guarded(api.Caller.MayChange, withBody((*call).duplicate))},
		{"PUT", "/settings", admin, withBody((*call).settings)},
		{"GET", "/auth-check", read, (*call).ok},
		{"GET", "/auth-check/write", write, (*call).ok},
		{"GET", "/discussions", read, (*call).discussions},
		{"POST", "/discussions", read, changing(withBody((*call).openDiscussion))},
		{"GET", "/discussions/{num}", read, (*call).discussion},
		{"POST", "/discussions/{num}/comment", read, changing((*call).comment)},
		{"POST", "/discussions/{num}/comment/{event}/edit", read, changing(withBody((*call).editComment))},
		{"POST", "/discussions/{num}/comment/{event}/hide", read, changing(withBody((*call).editComment))},
		{"POST", "/discussions/{num}/title", read, changing((*call).retitle)},
		{"POST", "/discussions/{num}/status", read, changing((*call).setStatus)},
		{"POST", "/discussions/{num}/merge", write, withBody((*call).merge)},
		{"", "/{rest...}", read, (*call).unsupported},
	})
	prefix += "/{owner}/{name}"
	pages.Handle("GET "+prefix+"/resolve/{rev}/{path...}", s.downloadRoute(t, (*call).resolve))
	pages.Handle("GET "+prefix+"/raw/{rev}/{path...}", s.downloadRoute(t, (*call).raw))
	pages.Handle("POST "+prefix+"/info/lfs/objects/batch", s.lfsRoute(t, (*call).lfsBatch))
	pages.Handle("GET "+prefix+"/info/lfs/objects/{oid}", s.gitRoute(t, (*call).lfsObject))
	pages.Handle("GET "+prefix+"/info/refs", s.gitRoute(t, (*call).gitRefs))
	pages.Handle("POST "+prefix+"/git-upload-pack", s.gitRoute(t, (*call).gitFetch))
	pages.Handle("POST "+prefix+"/git-receive-pack", s.gitRoute(t, (*call).gitPush))
	pages.Handle("/", api.Handler(s.notAPI))
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); first {
	case "api", "oauth":
		s.fixed.ServeHTTP(w, r)
	case "datasets":
		s.datasets.ServeHTTP(w, r)
	case "buckets":
		s.buckets.ServeHTTP(w, r)
	default:
		s.models.ServeHTTP(w, r)
	}
}
