// Package signin asks an OpenID Connect provider who a person is, by the authorization code flow with PKCE.
//
// A gateway keeps nothing about a sign-in under way. The browser keeps one random secret, from which
// the state, the nonce and the PKCE challenge all follow, so any gateway can finish what another began.
// The gateway hands the provider's answer to the leader, which checks it again with Provider.Check. So somebody who has
// stolen a gateway's key still cannot sign in as another person.
package signin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"granary/internal/catalog/accounts"
)

// Trust is the flags that control nodes and gateways share.
type Trust struct {
	Issuer      string        `placeholder:"URL" help:"Let people sign in with this OpenID Connect provider. Control nodes and gateways both need it."`
	ClientID    string        `placeholder:"ID" help:"The hub's id there. Its redirect URI is the hub's address and /login/callback."`
	GroupsClaim string        `default:"groups" help:"The claim that lists a person's groups."`
	TokenLife   time.Duration `default:"${role_life}" help:"How long after a sign-in the roles from a person's groups, and the tokens made with it, may last."`
}

// Config is a gateway's flags.
type Config struct {
	Trust
	SecretFile string   `placeholder:"FILE" type:"path" help:"A file with that client's secret, if it has one."`
	Scopes     []string `default:"profile,email" help:"What to ask for beside openid. Some providers name groups only for the scope groups."`
}

// Provider is the hub's client of one OpenID Connect provider. It is safe for concurrent use.
type Provider struct {
	Config
	secret     string
	discovered atomic.Pointer[oidc.Provider]
	verdicts   sync.Map // from a sign-in's hash to its *verdict
}

// New returns nil if cfg sets up no provider. It does not call the provider, so a node can start while that is down.
func New(cfg Config) (*Provider, error) {
	switch {
	case cfg.Issuer == "" && cfg.ClientID == "" && cfg.SecretFile == "":
		return nil, nil
	case cfg.Issuer == "" || cfg.ClientID == "":
		return nil, errors.New("signing in needs both --oidc-issuer and --oidc-client-id")
	case cfg.TokenLife < time.Minute:
		return nil, errors.New("--oidc-token-life must be at least a minute")
	case cfg.SecretFile == "":
		return &Provider{Config: cfg}, nil
	}
	secret, err := os.ReadFile(cfg.SecretFile)
	return &Provider{Config: cfg, secret: strings.TrimSpace(string(secret))}, err
}

// Attempt is one sign-in.
type Attempt struct {
	Secret   string // from NewSecret; only the browser stores it
	Callback string // where the provider sends the browser back to
	Bound    string // anything else that must be the same when the sign-in begins and when it ends
}

// NewSecret starts an Attempt.
func NewSecret() string { return oauth2.GenerateVerifier() }

func (a Attempt) derive(purpose string) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %q %q", purpose, a.Secret, a.Bound)))
}

// Matches reports whether the query that a browser has come back with answers this attempt.
func (a Attempt) Matches(reply url.Values) bool {
	return a.Secret != "" && reply.Get("state") == a.derive("state")
}

// httpClient pings over HTTP/2, where a timeout would not end a connection that has gone silent.
var httpClient = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{Proxy: http.ProxyFromEnvironment,
	IdleConnTimeout: time.Minute, HTTP2: &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 5 * time.Second}}}

func (p *Provider) discover(ctx context.Context) (*oidc.Provider, error) {
	if found := p.discovered.Load(); found != nil {
		return found, nil
	}
	found, err := oidc.NewProvider(oidc.ClientContext(ctx, httpClient), p.Issuer)
	if err == nil {
		p.discovered.Store(found)
	}
	return found, err
}

func (p *Provider) client(ctx context.Context, a Attempt) (*oauth2.Config, error) {
	found, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	return &oauth2.Config{ClientID: p.ClientID, ClientSecret: p.secret, Endpoint: found.Endpoint(),
		RedirectURL: a.Callback, Scopes: append([]string{oidc.ScopeOpenID}, p.Scopes...)}, nil
}

// Begin returns the provider's page, to which the browser must go.
func (p *Provider) Begin(ctx context.Context, a Attempt) (string, error) {
	client, err := p.client(ctx, a)
	if err != nil {
		return "", err
	}
	return client.AuthCodeURL(a.derive("state"), oidc.Nonce(a.derive("nonce")), oauth2.S256ChallengeOption(a.Secret)), nil
}

// Finish redeems the code that the browser has come back with.
func (p *Provider) Finish(ctx context.Context, a Attempt, code string) (none accounts.Proof, _ error) {
	client, err := p.client(ctx, a)
	if err != nil {
		return none, err
	}
	grant, err := client.Exchange(oidc.ClientContext(ctx, httpClient), code, oauth2.VerifierOption(a.Secret))
	if err != nil {
		return none, err
	}
	raw, _ := grant.Extra("id_token").(string)
	id, err := p.verify(ctx, raw)
	if err != nil {
		return none, err
	} else if id.Nonce != a.derive("nonce") {
		return none, errors.New("the ID token is for another sign-in")
	}
	return accounts.Proof{IDToken: raw, AccessToken: grant.AccessToken, GroupsClaim: p.GroupsClaim}, nil
}
