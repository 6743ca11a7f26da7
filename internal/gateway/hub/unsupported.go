package hub

import (
	"net/http"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
)

// features maps a part of an unserved API path to the feature that it belongs to.
var features = map[string]string{
	"spaces": "Spaces", "jobs": "Jobs", "scheduled-jobs": "Jobs", "papers": "papers", "daily_papers": "papers",
	"collections": "collections", "buckets": "buckets", "kernels": "kernels", "webhooks": "webhooks",
	"like": "likes", "likes": "likes", "likers": "likes", "followers": "followers", "following": "followers",
	"user-access-request": "gated access", "billing": "billing", "resource-group": "resource groups",
	"resource-groups": "resource groups", "parquet": "the dataset viewer", "leaderboard": "leaderboards",
	"safetensors-metadata": "server-side safetensors metadata (get_safetensors_metadata works)",
}

func notImplemented(feature string) error {
	return api.Errorf(http.StatusNotImplemented, "Granary stores models and datasets, and does not support %s", feature)
}

// unsupported refuses a path that the hub does not serve. It makes no catalog call, since the
// stock CLI probes an optional route each time it starts.
func unsupported(_ http.ResponseWriter, r *http.Request) error { return explainAbsence(r, r.URL.Path) }

func (c *call) unsupported() error { return explainAbsence(c.Request, c.Request.PathValue("rest")) }

func explainAbsence(r *http.Request, path string) error {
	for part := range strings.SplitSeq(path, "/") {
		if feature := features[part]; feature != "" {
			return notImplemented(feature)
		}
	}
	return notImplemented(r.Method + " " + r.URL.Path[:min(len(r.URL.Path), 200)])
}

// wantsPage reports whether a browser is following a link. Some libraries also accept HTML by default, but not XHTML.
func wantsPage(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.HasPrefix(r.Header.Get("Accept"), "text/html,application/xhtml+xml")
}

// downloadRoute also serves browsers. The web pages explain to them why there is nothing to download.
func (s *Server) downloadRoute(t repos.RepoType, serve func(*call) error) http.Handler {
	route := s.route(t, inRepo(accounts.Read, serve))
	return api.WithSession(api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		err := route(w, r)
		if err == nil || s.Fallback == nil || !wantsPage(r) {
			return err
		}
		switch api.Explain(err).Status {
		case http.StatusUnauthorized, http.StatusNotFound, http.StatusGone:
			s.Fallback.ServeHTTP(w, r)
			return nil
		}
		return err
	}))
}

// notAPI hands a request to the web pages, unless it is a client's download
// from a repository with no owner, as some on the public Hub are.
func (s *Server) notAPI(w http.ResponseWriter, r *http.Request) error {
	parts := strings.Split(strings.TrimPrefix(r.URL.Path, "/datasets"), "/")
	switch {
	case len(parts) > 4 && (parts[2] == "resolve" || parts[2] == "raw") && !wantsPage(r):
		return repos.ErrNoRepo
	case len(parts) > 2 && (parts[1] == "spaces" || parts[1] == "kernels"):
		return notImplemented(features[parts[1]])
	case s.Fallback == nil:
		return api.Errorf(http.StatusNotFound, "there is no such page")
	}
	s.Fallback.ServeHTTP(w, r)
	return nil
}
