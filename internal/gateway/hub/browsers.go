package hub

import (
	"net/http"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
	"granary/internal/gateway/pinning"
)

// wantsPage reports whether a browser is following a link. Some libraries also accept HTML by default, but not XHTML.
func wantsPage(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.HasPrefix(r.Header.Get("Accept"), "text/html,application/xhtml+xml")
}

// downloadRoute is route for the URLs of files, which browsers open too. It accepts a browser's session, and if there
// is nothing to download, it lets the web pages say why.
func (s *Server) downloadRoute(t repos.RepoType, serve func(*call) error) http.Handler {
	route := pinning.Settling(s.route(t, inRepo(accounts.Read, serve)))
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

// notAPI hands a request to the web pages. The exceptions are URLs that only the public Hub has, for which a client
// should get a refusal that it understands: Spaces, kernels, and downloads from a repository with no owner.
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
