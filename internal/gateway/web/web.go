// Package web serves the hub's pages: repositories, discussions, members, tokens and the operator's status.
//
// The pages work without scripts. A form is posted, checked as the API checks the same change, and answered
// with a redirect. Requests that another site makes are refused, unless they only read.
package web

import (
	"bytes"
	"embed"
	"errors"
	"html/template"
	"io/fs"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
	"granary/internal/gateway/oauth"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/repowrite"
	"granary/internal/gateway/steptimes"
	"granary/internal/gateway/tensordiff"
)

//go:embed static templates
var assets embed.FS

// pages holds each template joined to the layout, by its file's name. They are parsed at first use, so that other commands start sooner.
var pages = sync.OnceValue(func() map[string]*template.Template {
	layout := template.Must(template.New("layout.html").Funcs(helpers).ParseFS(assets, "templates/layout.html"))
	names, _ := fs.Glob(assets, "templates/*.html")
	out := map[string]*template.Template{}
	for _, name := range names {
		out[strings.TrimSuffix(path.Base(name), ".html")] = template.Must(template.Must(layout.Clone()).ParseFS(assets, name))
	}
	return out
})

// policy lets no inline script run, and lets a model card load nothing from another site.
const policy = "default-src 'none'; style-src 'self'; script-src 'self'; img-src 'self' data:; " +
	"form-action 'self'; frame-ancestors 'none'; base-uri 'none'"

// Config is what a gateway gives its pages.
type Config struct {
	Auth      *api.Auth
	Files     repowrite.Store
	Reader    reporead.Source
	Operators *admin.Server // the pages for accounts and operators show what this API answers
	Tensors   tensordiff.Comparer
	Steps     *steptimes.Log
	// SearchMemory is how many bytes of the model cards' words are kept for searching.
	SearchMemory int
}

type site struct {
	auth      *api.Auth
	store     repowrite.Store
	source    reporead.Source
	operators *admin.Server
	tensors   tensordiff.Comparer
	stepLog   *steptimes.Log
	cards     *cardIndex
}

// New returns the handler of every page.
func New(cfg Config) http.Handler {
	auth := cfg.Auth
	s := &site{auth, cfg.Files, cfg.Reader, cfg.Operators, cfg.Tensors, cfg.Steps, &cardIndex{cluster: auth.Cluster, source: cfg.Reader, budget: cfg.SearchMemory}}
	// A model's URLs start with its owner's name, so they would overlap the others on one mux.
	fixed, models := api.NewMux(), api.NewMux()
	fixed.Handle("GET /static/{file}", http.FileServerFS(assets))
	for pattern, show := range map[string]func(*webPage) error{
		"GET /{$}":                     guarded(auth.MayBrowse, (*webPage).search),
		"GET /{owner}":                 guarded(auth.MayBrowse, (*webPage).search),
		"GET /login":                   (*webPage).loginForm,
		"POST /login":                  (*webPage).login,
		"POST /login/provider":         (*webPage).beginSignIn,
		"GET " + callbackPage:          (*webPage).finishSignIn,
		"POST /logout":                 (*webPage).logout,
		"GET " + oauth.DevicePage:      guarded(api.Caller.SignedIn, (*webPage).deviceForm),
		"POST " + oauth.DevicePage:     guarded(api.Caller.MayChange, (*webPage).answerDevice),
		"GET /settings/space":          guarded(api.Caller.SignedIn, (*webPage).space),
		"GET /settings/tokens":         guarded(api.Caller.SignedIn, (*webPage).tokens),
		"POST /settings/tokens":        guarded(api.Caller.MayChange, (*webPage).createToken),
		"POST /settings/tokens/revoke": guarded(api.Caller.MayChange, (*webPage).revokeToken),
		"GET /settings/audit":          guarded(api.Caller.SignedIn, (*webPage).audit),
		"GET " + undoPage:              guarded(api.Caller.SignedIn, (*webPage).undoForm),
		"POST " + undoPage:             guarded(api.Caller.MayChange, (*webPage).undo),
		"GET " + deviceResultPage:      guarded(api.Caller.SignedIn, (*webPage).deviceResult),
	} {
		fixed.Handle(pattern, s.route(show))
	}
	fixed.Handle("GET "+membersPage+"{account}", s.route(guarded(api.Caller.SignedIn, (*webPage).members)))
	fixed.Handle("POST "+membersPage+"{account}", s.route(guarded(api.Caller.MayChange, (*webPage).setMember)))
	fixed.Handle("GET /status", s.live(s.route(guarded(api.Caller.MayOperate, (*webPage).status))))
	for pattern, show := range map[string]func(*webPage) error{
		"":                      (*webPage).card,
		"/tree/{rev}":           (*webPage).tree,
		"/tree/{rev}/{path...}": (*webPage).tree,
		"/blob/{rev}":           (*webPage).tree,
		"/blob/{rev}/{path...}": (*webPage).tree,
		// The Hub API serves these two. It hands them on only when it has refused a browser, so that a page says why.
		"/resolve/{rev}/{path...}": (*webPage).tree,
		"/raw/{rev}/{path...}":     (*webPage).tree,
		"/refs":                    (*webPage).refs,
		"/commits":                 (*webPage).history,
		"/commits/{rev...}":        (*webPage).history,
		"/commit/{rev}":            (*webPage).commit,
		"/steps":                   (*webPage).steps,
		"/compare":                 (*webPage).compare,
		"/discussions":             (*webPage).discussions,
		"/discussions/{num}":       (*webPage).discussion,
	} {
		models.Handle("GET /{owner}/{name}"+pattern, s.route(inRepo(repos.Model, show)))
		fixed.Handle("GET /datasets/{owner}/{name}"+pattern, s.route(inRepo(repos.Dataset, show)))
	}
	models.Handle("POST /{owner}/{name}/discussions/{num}", s.routeWithin(maxCommentForm, inRepo(repos.Model, (*webPage).discuss)))
	fixed.Handle("POST /datasets/{owner}/{name}/discussions/{num}", s.routeWithin(maxCommentForm, inRepo(repos.Dataset, (*webPage).discuss)))
	for _, pattern := range []string{"", "/tree", "/tree/{path...}", "/blob/{path...}", "/resolve/{path...}"} {
		fixed.Handle("GET /buckets/{owner}/{name}"+pattern, s.route((*webPage).bucket))
	}
	fixed.Handle("/", models)
	models.Handle("/", s.route(func(*webPage) error { return api.Errorf(http.StatusNotFound, "There is no such page.") }))
	return http.NewCrossOriginProtection().Handler(api.WithSession(withoutFinalSlash(fixed)))
}

// webPage is one request, and what the layout shows of it.
type webPage struct {
	*site
	api.Lookup
	w      http.ResponseWriter
	Caller api.Caller

	Title, Tab string
	Data       any // what the page's own template shows

	// inRepo sets these from the URL.
	Repo repos.Repo
	Rev  string
	At   revisions.Commit
	path string
}

const maxForm = 16 << 10

func (s *site) route(show func(*webPage) error) http.HandlerFunc { return s.routeWithin(maxForm, show) }

// routeWithin serves a page whose form may have up to formBytes. If the browser's token has ended, it signs the browser
// out and goes on as for a caller with no token.
func (s *site) routeWithin(formBytes int64, show func(*webPage) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, formBytes)
		p := &webPage{site: s, Lookup: api.Lookup{Request: r, Cluster: s.auth.Cluster}, w: w}
		if err := api.Serve(r, func() (err error) { // A run that is repeated may come a minute later, so each checks the token.
			if p.Request, p.Caller, err = s.auth.Authenticate(r); err != nil {
				if api.Explain(err).Status != http.StatusUnauthorized {
					return err
				}
				p.setSession("")
			}
			return show(p)
		}); err != nil {
			p.fail(err)
		}
	}
}

// guarded shows a page only to callers whom the guard accepts.
func guarded(may api.Guard, show func(*webPage) error) func(*webPage) error {
	return func(p *webPage) error {
		if err := may(p.Caller); err != nil {
			return err
		}
		return show(p)
	}
}

// explain words an error for a page. The text of one that was not written for users may name hosts and their addresses,
// so it goes to the log, and only operators see it.
func (p *webPage) explain(err error) *api.Error {
	e := api.Explain(err)
	_, forUsers := errors.AsType[*api.Error](err)
	switch {
	case errors.Is(err, remote.ErrUnavailable):
		return api.Errorf(e.Status, "The control nodes are not answering. `granary status` says why.")
	case forUsers || catalog.CodeOf(err) != "" || e.Status < http.StatusInternalServerError || p.Caller.Operator:
		return e
	case p.Request.Context().Err() == nil:
		slog.Warn("a page failed", "request", api.RequestID(p.w), "err", api.Redact(err.Error()))
	}
	return api.Errorf(e.Status, "The hub could not finish the request. Try again, or ask an operator to run `granary status`.")
}

// fail answers with the page for an error, which is the form for signing in if that would help.
func (p *webPage) fail(err error) {
	e := p.explain(err)
	if e.Status < http.StatusInternalServerError {
		p.w.Header().Del("Refresh") // asking again would not help
	}
	if e.Status == http.StatusUnauthorized {
		p.Repo = repos.Repo{}
		p.write(e.Status, "login", "Sign in", fields{"Next": p.Return(), "Unsent": p.unsentComment()})
		return
	}
	p.write(e.Status, "error", http.StatusText(e.Status), fields{"Message": e.Message, "Request": api.RequestID(p.w), "Unsent": p.unsentComment(),
		"Undoable": p.deletions(err)})
}

// refuse answers a form that failed by showing its page again, with the reason and with what was typed. It does nothing if err is nil.
func (p *webPage) refuse(err error, show func(status int, data fields) error, typed fields) error {
	if err == nil {
		return nil
	}
	e := p.explain(err)
	typed["Problem"] = e.Message
	if e.Status == http.StatusUnauthorized || show(e.Status, typed) != nil {
		return err
	}
	return nil
}

// showing returns a show for refuse, for a page that needs nothing but its data.
func (p *webPage) showing(template, title string) func(int, fields) error {
	return func(status int, data fields) error {
		p.write(status, template, title, data)
		return nil
	}
}

type fields = map[string]any

func (p *webPage) show(template, title string, data fields) error {
	p.write(http.StatusOK, template, title, data)
	return nil
}

func (p *webPage) write(status int, template, title string, data fields) {
	p.Title, p.Data = title, data
	var body bytes.Buffer
	if err := pages()[template].Execute(&body, p); err != nil {
		slog.Error("a page failed to render", "page", template, "err", err)
		http.Error(p.w, "The page failed to render.", http.StatusInternalServerError)
		return
	}
	h := p.w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Referrer-Policy", "same-origin")
	h.Set("Cache-Control", "no-store")
	h.Set("Content-Type", "text/html; charset=utf-8")
	p.w.WriteHeader(status)
	p.w.Write(api.PrefixLinks(p.Request, body.Bytes()))
}
