package xetapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/gateway/api"
	"granary/internal/gateway/download"
	"granary/internal/upload"
)

const (
	// The client asks for a new token 30 s before the old one ends. Delaying that request is the cheapest way to
	// slow an upload when staging is full, so a write token is short-lived.
	writeTokenLife = time.Minute
	readTokenLife  = time.Hour
	// tokenSlack is how long a token works after its stated end, for requests
	// that were queued and for clocks that differ.
	tokenSlack = time.Hour
	// maxRevHint is the longest revision name that a token carries. The name is only a hint for
	// deduplication.
	maxRevHint = 256
)

// grant is the content of a Xet token. It gives access to the files of one repository, for only as long as the Hub
// token that it came from would. renew explains the one case in which the repository changes.
type grant struct {
	_      struct{} `cbor:",toarray"`
	Caller api.Admission
	// Hint is the revision for a write token, and the repository's name for a read token. They must share a field,
	// because every released gateway refuses a token with more fields, and a client cannot be made to ask for another.
	Hint    string
	Write   bool
	Expires int64 // Unix nanoseconds, which also tell tokens apart
}

// target says where uploads with this token go.
func (g grant) target() upload.Target {
	if !g.Write {
		return g.Caller.Target("")
	}
	return g.Caller.Target(g.Hint)
}

// needs admits a request if its token has the scope and the caller can still read the repository.
func (s *Server) needs(scope accounts.Access, serve func(http.ResponseWriter, *http.Request, grant) error) http.Handler {
	return s.signedFor(scope, func(w http.ResponseWriter, r *http.Request, g grant) error {
		r, err := g.Caller.Check(r, s.cluster)
		if catalog.CodeOf(err) == repos.RepoNotFound && !g.Write && g.Hint != "" {
			g.Caller, err = s.renew(r, g)
		}
		if err != nil {
			return err
		}
		return serve(w, r, g)
	})
}

// renew is for a read token whose repository has been deleted. It looks up the repository that now has the same
// name, and admits the caller to it if a new token would. The client caches its token by repository name and commit
// id, and no answer makes it ask for a new one.
func (s *Server) renew(r *http.Request, g grant) (api.Admission, error) {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	kind, name := repos.SplitPath(g.Hint)
	repo, err := remote.Fresh(ctx, s.cluster, repos.GetRepo{Type: kind, Name: name})
	if err != nil {
		return g.Caller, err
	}
	g.Caller.Repo = repo.ID
	return g.Caller, g.Caller.Holds(ctx, s.cluster)
}

// signedFor admits a request if its token is authentic and has the scope. Unlike needs, it does not check the
// caller's access, so serve must do that before it reveals anything.
func (s *Server) signedFor(scope accounts.Access, serve func(http.ResponseWriter, *http.Request, grant) error) http.Handler {
	return api.Handler(func(w http.ResponseWriter, r *http.Request) error {
		g, ok := s.tokens.Open(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		if !ok || clock.Now().Sub(time.Unix(0, g.Expires)) > tokenSlack {
			return api.Errorf(http.StatusUnauthorized, "the Xet token is missing, wrong or expired")
		}
		if g.Caller.User == 0 && !s.anonymousRead {
			return download.ErrNoAnonymous
		}
		if scope > accounts.Read && !g.Write {
			return api.Errorf(http.StatusForbidden, "this needs a Xet write token")
		}
		return serve(w, r, g)
	})
}

// ReadToken answers xet-read-token for a caller who may read the repository.
func (s *Server) ReadToken(w http.ResponseWriter, r *http.Request, caller api.Caller, repo repos.Repo, _ string) error {
	t, err := s.issue(r, grant{Caller: api.NewAdmission(r, caller, repo), Hint: repo.DisplayName()}, readTokenLife)
	if err != nil {
		return err
	}
	t.setHeaders(w.Header().Set)
	return api.JSON(w, http.StatusOK, t)
}

// WriteToken answers xet-write-token for a caller who may upload to the repository. While staging is full it delays
// the answer to a client that is sending bundles. A refusal would break the client's process, whereas a waiting client
// sends nothing and uses up no retry.
func (s *Server) WriteToken(w http.ResponseWriter, r *http.Request, caller api.Caller, repo repos.Repo, rev string) error {
	g := writeGrant(r, caller, repo, rev)
	t, err := s.issue(r, g, writeTokenLife)
	if err != nil {
		return err
	}
	t.setHeaders(w.Header().Set)
	if s.cluster.Has(catalog.BundlesHavePlanes) {
		w.Header().Set(hubapi.PlanesHeader, "true")
	}
	stop := s.keepAlive(w)
	if s.senders.has(r, g) {
		s.uploads.AwaitRoom(r.Context(), g.target())
	}
	if !stop() {
		return api.JSON(w, http.StatusOK, t)
	}
	t.sign(s, g, writeTokenLife)
	api.AppendJSON(w, t)
	return nil
}

// WriteHeaders returns a write token as the headers that an LFS batch gives to clients that ask for Xet.
func (s *Server) WriteHeaders(r *http.Request, caller api.Caller, repo repos.Repo, rev string) (map[string]string, error) {
	t, err := s.issue(r, writeGrant(r, caller, repo, rev), writeTokenLife)
	headers := map[string]string{}
	t.setHeaders(func(name, value string) { headers[name] = value })
	return headers, err
}

func writeGrant(r *http.Request, caller api.Caller, repo repos.Repo, rev string) grant {
	if len(rev) > maxRevHint {
		rev = ""
	}
	return grant{Caller: api.NewAdmission(r, caller, repo), Hint: strings.ToValidUTF8(rev, ""), Write: true}
}

// token is the answer to a request for a token. The Python client reads it from the headers, and the Rust client
// from the body.
type token struct {
	URL   string `json:"casUrl"`
	Token string `json:"accessToken"`
	Exp   int64  `json:"exp"`
}

// issue makes a token. The client keeps one cache of known bundles for each casUrl, so the URL
// changes with whatever makes that cache wrong: another cluster at the same address, another user,
// or a cleanup of what that user has sent.
func (s *Server) issue(r *http.Request, g grant, life time.Duration) (token, error) {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	s.finder.NoteUse(g.Caller.User, g.Caller.Repo)
	epoch, err := remote.Fresh(ctx, s.cluster, storage.GetUserEpoch{User: g.Caller.User})
	t := token{URL: fmt.Sprintf("%s%s%x-%d-%d", api.BaseURL(r), Prefix, s.clusterID, g.Caller.User, epoch)}
	t.sign(s, g, life)
	return t, err
}

func (t *token) sign(s *Server, g grant, life time.Duration) {
	end := clock.Now().Add(life)
	g.Expires = end.UnixNano()
	t.Token, t.Exp = s.tokens.Sign(g), end.Unix()
}

func (t *token) setHeaders(set func(name, value string)) {
	set("X-Xet-Cas-Url", t.URL)
	set("X-Xet-Access-Token", t.Token)
	set("X-Xet-Token-Expiration", strconv.FormatInt(t.Exp, 10))
}

// newEpoch gives the user a new epoch, and so gives their clients an empty cache of known bundles. It does nothing
// if the user has already left the epoch of the casUrl that the request was sent to.
func (s *Server) newEpoch(ctx context.Context, r *http.Request, user catalog.UserID) error {
	era := r.PathValue("era")
	seen, _ := strconv.ParseUint(era[strings.LastIndexByte(era, '-')+1:], 10, 64)
	_, err := remote.Do(remote.InAnyOrder(ctx), s.cluster, storage.NewUserEpoch{User: user, Seen: seen})
	return err
}
