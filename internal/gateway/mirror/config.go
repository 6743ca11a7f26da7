package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/client/hubapi"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// Config holds the flags of a gateway's mirror.
//
// With Upstream, one HF_ENDPOINT serves both a lab's models and public ones. It is off because the gateway then calls another hub, and
// stores what users read there. Turn it on if jobs load public models. See journal/mirrors.md.
type Config struct {
	Upstream    string        `placeholder:"URL" help:"A hub whose public repositories are copied when they are first read, unless their owner has an account here."`
	UpstreamCDN []string      `name:"upstream-cdn" placeholder:"DOMAIN" help:"Domains to which the upstream may redirect a download. No other is called."`
	Refresh     time.Duration `name:"mirror-refresh" default:"10m" help:"How long a mirrored branch or tag is served before the upstream is asked about it again."`
	Unused      time.Duration `name:"mirror-unused" default:"2160h" help:"How long a mirror is kept after it was last read."`

	TokenFile string `kong:"-"` // has the token of the account that owns the mirrors
}

// Check refuses flags that cannot work.
func (c Config) Check() error {
	u, err := url.Parse(c.Upstream)
	switch {
	case c.Upstream == "":
		return nil
	case err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || u.User != nil || u.RawQuery != "" || u.Fragment != "":
		return errors.New("--upstream needs a hub's address, such as https://hub.example.com, with no password in it")
	case slices.ContainsFunc(c.UpstreamCDN, func(d string) bool { return d == "" || strings.ContainsAny(d, "/* \t\r\n") }):
		return errors.New("--upstream-cdn takes domains, such as cdn.example.com, with no spaces or line endings")
	case c.Refresh < time.Second || c.Unused < time.Second:
		return errors.New("--mirror-refresh and --mirror-unused must be at least 1s")
	}
	return nil
}

// useGrain is how exactly the last use of a mirror is recorded, and how often unused ones are looked for.
func (c Config) useGrain() time.Duration { return min(c.Unused/8, time.Hour) }

// client returns an HTTP client that follows the upstream's redirects only to where the operator allows.
func (c Config) client() (*http.Client, error) {
	client, err := hubapi.NewHTTP("")
	if err != nil {
		return nil, err
	}
	usual := client.CheckRedirect
	client.CheckRedirect = func(next *http.Request, via []*http.Request) error {
		from, to := via[0].URL, next.URL
		host := to.Hostname()
		if to.Port() != "" && to.Port() != "443" {
			host = to.Host
		}
		listed := slices.ContainsFunc(c.UpstreamCDN, func(d string) bool { return strings.HasSuffix(strings.ToLower("."+host), strings.ToLower("."+d)) })
		if !listed && !strings.EqualFold(to.Host, from.Host) || to.Scheme != from.Scheme && to.Scheme != "https" {
			return &hubapi.Error{Status: next.Response.StatusCode,
				Message: fmt.Sprintf("it redirects to %s://%.200s, which the operator has not allowed with --upstream-cdn", to.Scheme, host)}
		}
		return usual(next, via)
	}
	return client, nil
}

// account is the service account that owns the mirrors.
type account struct {
	accounts.Account
	token string
}

// acting returns a context whose commands are the account's.
func (a account) acting(ctx context.Context) context.Context {
	return remote.InAnyOrderAsUser(remote.WithToken(ctx, accounts.HashToken(a.token)))
}

var errNoAccount = api.Errorf(http.StatusFailedDependency,
	"this owner has no account here, and mirrors are off until --mirror-token-file has a service account's token that can write and has no scope")

// account reads the token each time, so that the operator can replace it while the gateway runs.
func (s *Server) account(ctx context.Context) (account, error) {
	text, unread := os.ReadFile(s.cfg.TokenFile)
	token := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	b, err := remote.Fresh(ctx, s.auth.Cluster, accounts.Identify{Hash: accounts.HashToken(token)})
	if err != nil && catalog.CodeOf(err) != catalog.NotFound {
		return account{}, err
	}
	if unread != nil || b.Kind != accounts.Service || b.ID.Scoped() || b.Token.ReadOnly || b.Token.ExpiredAt(clock.Now()) {
		return account{}, errNoAccount
	}
	return account{b.Account, token}, nil
}
