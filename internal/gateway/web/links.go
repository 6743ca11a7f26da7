package web

import (
	"net/http"
	"net/url"
	"strings"

	"granary/internal/gateway/api"
)

// Endpoint is the address that the browser used.
func (p *webPage) Endpoint() string { return api.BaseURL(p.Request) }

func (p *webPage) redirect(to string) error {
	p.w.Header().Set("Cache-Control", "no-store")
	http.Redirect(p.w, p.Request, to, http.StatusSeeOther)
	return nil
}

// Return is the page to come back to after signing in. For a download it is the file's page, which then starts the
// download. Going straight to the download would leave the browser showing the sign-in form.
// For a form that its page fills in from the query, it is that page with what was typed.
func (p *webPage) Return() string {
	switch r := p.Request; {
	case r.Pattern == "POST "+tokensPage || r.Pattern == "POST "+undoPage:
		_ = r.ParseForm() // a form that cannot be read comes back empty
		return (&url.URL{Path: r.URL.Path, RawQuery: r.PostForm.Encode()}).String()
	case r.Method != http.MethodGet:
		return "/"
	case strings.Contains(r.Pattern, "/resolve/"):
		repo, _, _ := strings.Cut(strings.TrimPrefix(r.Pattern, "GET "), "{")
		return repo + url.PathEscape(r.PathValue("owner")) + "/" + url.PathEscape(r.PathValue("name")) +
			viewPath("blob", r.PathValue("rev"), r.PathValue("path")) + "?download=1"
	default:
		return r.URL.RequestURI()
	}
}

// With links to this page with one parameter changed. Unless that parameter is `from`, the link leads to the start of
// the list.
func (p *webPage) With(name, value string) string {
	query := p.Request.URL.Query()
	query.Del("from")
	query.Set(name, value)
	return (&url.URL{RawQuery: query.Encode()}).String()
}

// Link is the URL of a view of this revision, such as "tree" or "resolve".
func (p *webPage) Link(view, path string) string { return p.LinkAt(view, p.Rev, path) }

// LinkAt is Link for another revision.
func (p *webPage) LinkAt(view, rev, path string) string {
	return strings.TrimSuffix(p.Repo.Path()+viewPath(view, rev, path), "/")
}

// viewPath is what follows the repository in such a URL. A bucket has no revision.
func viewPath(view, rev, path string) string {
	if rev != "" {
		view += "/" + url.PathEscape(rev)
	}
	return "/" + view + "/" + api.EscapePath(path)
}

// Keep links to a page whose path names no revision, such as the card, and keeps the current
// revision in the query.
func (p *webPage) Keep(path string) string {
	if p.Rev == "main" {
		return p.Repo.Path() + path
	}
	return p.Repo.Path() + path + "?revision=" + url.QueryEscape(p.Rev)
}

// withoutFinalSlash makes /OWNER/ the same page as /OWNER, and so for all pages.
func withoutFinalSlash(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" && strings.HasSuffix(r.URL.EscapedPath(), "/") {
			r = r.Clone(r.Context())
			r.URL.Path, r.URL.RawPath = strings.TrimSuffix(r.URL.Path, "/"), strings.TrimSuffix(r.URL.RawPath, "/")
		}
		next.ServeHTTP(w, r)
	})
}
