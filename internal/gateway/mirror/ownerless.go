package mirror

// This file serves names that have no owner, such as gpt2. The routes need one, so clients are sent to a URL with noOwner.

import (
	"net/http"
	"net/url"
	"regexp"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/gateway/api"
)

// fileIn captures the file of a path that has noOwner.
var fileIn = regexp.MustCompile(`^(?:/datasets)?/` + noOwner + `/[^/]+/resolve/[^/]+/(.+)$`)

// serveOwnerless redirects a request, but a HEAD of a file only if that exists: has_file of transformers takes a redirect for a yes.
func (s *Server) serveOwnerless(w http.ResponseWriter, r *http.Request, moveTo string) {
	if moved, asked, file := asHeadOfFile(r, moveTo); file != "" {
		moved, m := s.mirrored(w, moved, asked, nil)
		if m.Err != nil || s.lacks(moved, asked.target, file) {
			s.routes.ServeHTTP(w, moved)
			return
		}
	}
	http.Redirect(w, r, api.Prefix(r)+moveTo, http.StatusTemporaryRedirect)
}

// asHeadOfFile returns the request as it would come after its redirect. file is empty unless it is a HEAD of one.
func asHeadOfFile(r *http.Request, moveTo string) (moved *http.Request, _ request, file string) {
	to, err := url.ParseRequestURI(moveTo)
	if err != nil || r.Method != http.MethodHead {
		return nil, request{}, ""
	}
	moved = r.WithContext(r.Context())
	moved.URL, moved.RequestURI = to, moveTo
	asked, ok := parse(moved)
	if m := fileIn.FindStringSubmatch(to.EscapedPath()); ok && m != nil {
		file, _ = url.PathUnescape(m[1]) // EscapedPath is always valid.
	}
	return moved, asked, file
}

// lacks reports whether the copy of a target is known to have no such file.
func (s *Server) lacks(r *http.Request, t target, file string) bool {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	as, err := s.account(ctx)
	if err != nil {
		return false
	}
	if ctx, err = s.auth.Cluster.Confirm(ctx); err != nil { // The request may have waited for the import.
		return false
	}
	have, err := s.look(ctx, as, t)
	if err != nil || !have.found {
		return false
	}
	rev := t.rev
	if have.rev.Name != "" {
		rev = t.branch()
	}
	found, err := remote.Fresh(ctx, s.auth.Cluster, browsing.GetPaths{Repo: have.repo, Rev: rev, Paths: []string{file}})
	return err == nil && !found[0].Entry.IsFile()
}
