package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"net/http"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/clock"
	"granary/internal/signin"
)

// Auth identifies callers and checks their access. Each request is judged on a
// state at least as new as its arrival, so a revocation takes effect everywhere at once.
type Auth struct {
	Cluster *remote.Client
	// AnonymousRead lets callers with no token read public repositories.
	AnonymousRead bool
	// Provider signs people in. It is nil if they sign in only with tokens.
	Provider *signin.Provider
}

// Caller is who sent a request. Its ID is zero if there was no token. If the token has a scope, the ID is that token's
// own scoped id and not the user's; see accounts.Identity.
type Caller struct {
	accounts.Bearer
	outOfScope bool // the token does not cover the repository, so Auth.Enter treats the caller as having none
}

// NewToken returns a fresh secret. Store only accounts.HashToken of it.
func NewToken() string { return TokenFrom(rand.Text() + rand.Text()) }

// TokenFrom returns the same secret for the same seed, which must be as hard to guess as a token.
func TokenFrom(seed string) string {
	sum := sha256.Sum256([]byte(seed))
	return "hf_" + base32.StdEncoding.EncodeToString(sum[:])[:34]
}

// The stock client recognises a bad token by this exact message.
var errBadToken = Errorf(http.StatusUnauthorized, "Invalid credentials in Authorization header")

var errSuspended = Errorf(http.StatusUnauthorized, "%v", accounts.ErrSuspended)

var errNoToken = Errorf(http.StatusUnauthorized, "this needs a token: set HF_TOKEN or run `hf auth login`")

// confirmed is a context that ends when the request does, and has the values that remote.Client.Confirm added.
type confirmed struct {
	context.Context
	values context.Context
}

func (c confirmed) Value(key any) any { return c.values.Value(key) }

// confirm makes sure that the gateway is up to date, and then runs check, all within LimitWait. Cached
// reads under the returned request's context share that confirmation (see remote.Client.Confirm).
func confirm(r *http.Request, c *remote.Client, check func(context.Context) error) (*http.Request, error) {
	ctx, cancel := LimitWait(r)
	defer cancel()
	ctx, err := c.Confirm(ctx)
	if err != nil {
		return r, err
	}
	return r.WithContext(confirmed{r.Context(), context.WithoutCancel(ctx)}), check(ctx)
}

type partKey struct{}

// AsPart takes a request that has just been authenticated, and is to be passed to another route for a part of its answer. That
// route's Authenticate then shares the confirmation, unless the gateway has heard of a withdrawal since.
func AsPart(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), partKey{}, rightsOf(r)))
}

// asConfirmed is confirm for a request that has its confirmation.
func asConfirmed(r *http.Request, _ *remote.Client, check func(context.Context) error) (*http.Request, error) {
	ctx, cancel := LimitWait(r)
	defer cancel()
	return r, check(ctx)
}

// tokenOf returns the token that a request carries as a Bearer token or a Basic password, if any.
func tokenOf(r *http.Request) (token string, wellFormed bool) {
	header := r.Header.Get("Authorization")
	if _, token, basic := r.BasicAuth(); basic || header == "" {
		return token, true
	}
	scheme, token, _ := strings.Cut(header, " ")
	token = strings.TrimSpace(token)
	return token, token != "" && strings.EqualFold(scheme, "Bearer")
}

// checkToken turns the answer to accounts.Identify into a refusal if the token is unknown, expired or suspended.
func checkToken(bearer accounts.Bearer, err error) (accounts.Bearer, error) {
	if catalog.CodeOf(err) == catalog.NotFound || bearer.Token.ExpiredAt(clock.Now()) {
		return accounts.Bearer{}, errBadToken
	} else if catalog.CodeOf(err) == accounts.Suspended {
		return accounts.Bearer{}, errSuspended
	}
	return bearer, err
}

// Authenticate identifies the caller. A missing token is no error. Cached reads under the
// returned request's context need no further confirmation, and changes check the token again.
func (a *Auth) Authenticate(r *http.Request) (*http.Request, Caller, error) {
	token, wellFormed := tokenOf(r)
	if !wellFormed {
		return r, Caller{}, errBadToken
	}
	return a.AuthenticateToken(r, token)
}

// AuthenticateToken is Authenticate for a token that came some other way.
func (a *Auth) AuthenticateToken(r *http.Request, token string) (*http.Request, Caller, error) {
	var c Caller
	heard := a.Cluster.Withdrawals()
	held := &rights{given: heard, checked: heard}
	if token != "" {
		r = r.WithContext(remote.WithToken(r.Context(), accounts.HashToken(token)))
	}
	upToDate := confirm
	if whole := rightsOf(r); whole != nil && r.Context().Value(partKey{}) == whole && whole.given == heard {
		upToDate = asConfirmed
	}
	r, err := upToDate(r, a.Cluster, func(ctx context.Context) (err error) {
		if token != "" {
			c.Bearer, err = checkToken(remote.Fresh(ctx, a.Cluster, accounts.Identify{Hash: accounts.HashToken(token)}))
		}
		if c.ID != 0 {
			noteUser(ctx, c.ID)
			held.hash, held.token = accounts.HashToken(token), c.Token
		}
		return err
	})
	return r.WithContext(context.WithValue(r.Context(), rightsKey{}, held)), c, err
}

// SessionCookie carries the token that a browser signed in with.
const SessionCookie = "granary_session"

// WithSession lets the session cookie stand for a token. Browsers send the cookie with every
// request, so next must change nothing, or must refuse requests that another site has made.
func WithSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cookie, err := r.Cookie(SessionCookie); err == nil && r.Header.Get("Authorization") == "" {
			r.Header.Set("Authorization", "Bearer "+cookie.Value)
		}
		next.ServeHTTP(w, r)
	})
}

// Lifetime limits the lifetime of a token that the caller creates, so that it does not outlive the caller's own token.
// For a browser's session the limit is instead the time until which the provider's sign-in vouches for the person.
func (c Caller) Lifetime(asked time.Duration) time.Duration {
	end := cmp.Or(c.Token.Vouched, c.Token.Expires)
	if left := max(end.Sub(clock.Now()), 1); !end.IsZero() && (asked == 0 || asked > left) {
		return left
	}
	return asked
}

// A Guard returns a refusal unless the caller may use a route. Caller.SignedIn is an example.
type Guard func(Caller) error

// SignedIn refuses a caller with no token.
func (c Caller) SignedIn() error {
	if c.outOfScope {
		return Errorf(http.StatusForbidden, "this repository is outside the token's scope")
	} else if c.ID == 0 {
		return errNoToken
	}
	return nil
}

// MayChange refuses a caller with no token or a read-only one.
func (c Caller) MayChange() error {
	if c.Token.ReadOnly {
		return Errorf(http.StatusForbidden, "this token is read-only")
	}
	return c.SignedIn()
}

// MayOperate refuses everyone but operators. A route that changes something must call MayChange
// too.
func (c Caller) MayOperate() error {
	if c.ID != 0 && !c.Operator {
		return Errorf(http.StatusForbidden, "only an operator may do this")
	}
	return c.SignedIn()
}

// errTokenNeeded answers a caller with no token, on a hub where nothing can be read without one. It says nothing about any
// repository, so the stock client is given it as if for a bad token: see preventFallback.
var errTokenNeeded = Errorf(http.StatusUnauthorized, "every read from this hub needs a token, and none was sent: set HF_TOKEN or run `hf auth login`")

// MayBrowse refuses a caller with no token, unless the hub allows anonymous reads.
func (a *Auth) MayBrowse(c Caller) error {
	if c.ID == 0 && !a.AnonymousRead {
		return errTokenNeeded
	}
	return nil
}

// errHidden answers a caller with no token on a hub that allows anonymous reads, whether the repository is private or
// missing. Over plain HTTP the stock client recognises the 401 only by this code. A download is given another: see preventFallback.
var errHidden = &Error{
	Status: http.StatusUnauthorized, Code: string(repos.RepoNotFound),
	Message: "Repository not found, or it needs a token: set HF_TOKEN or run `hf auth login`",
}

// Repo finds a repository to which the caller has the needed access. Any access above Read also
// needs a token that is not read-only. r must come from Authenticate.
func (a *Auth) Repo(r *http.Request, c Caller, t repos.RepoType, name string, need accounts.Access) (repos.Repo, error) {
	if err := a.MayBrowse(c); err != nil {
		return repos.Repo{}, err
	}
	ctx, cancel := LimitWait(r)
	defer cancel()
	repo, err := remote.Fresh(ctx, a.Cluster, repos.GetRepo{Type: t, Name: name})
	if err == nil {
		err = repos.Require(c.Bearer.Identity, repo, accounts.Read)
	}
	if c.ID == 0 && catalog.CodeOf(err) == repos.RepoNotFound {
		err = errHidden
	}
	if err == nil && need > accounts.Read {
		if err = c.MayChange(); err == nil {
			err = repos.Require(c.Bearer.Identity, repo, need)
		}
	}
	if err != nil {
		return repos.Repo{}, err
	}
	rightsOf(r).add(Admission{User: c.ID, Repo: repo.ID})
	return repo, nil
}

// Enter is Repo for a request that concerns only one repository. If that lies outside the scope of the caller's token
// but is open to callers with no token, c is changed into such a caller, so that a scoped token is never worse than
// none.
func (a *Auth) Enter(r *http.Request, c *Caller, t repos.RepoType, name string, need accounts.Access) (repos.Repo, error) {
	if m := MirroredOf(r); m != nil && name == m.InURL {
		return a.enterMirror(r, c, t, m, need)
	}
	repo, err := a.Repo(r, *c, t, name, need)
	missing := catalog.CodeOf(err) == repos.RepoNotFound
	if c.ID.Scoped() && missing && a.AnonymousRead {
		outsider := Caller{outOfScope: true}
		if open, openErr := a.Repo(r, outsider, t, name, need); !errors.Is(openErr, errHidden) {
			*c = outsider
			return open, openErr
		}
	}
	if missing {
		err = cmp.Or(a.checkNotLost(r, *c, t, name), err)
	}
	return repo, err
}
