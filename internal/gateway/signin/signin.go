// Package signin asks an OpenID Connect provider who a person is, by the authorization code flow with PKCE.
//
// A gateway keeps nothing about a sign-in under way. The browser holds one random secret, from which
// the state, the nonce and the PKCE challenge all follow, so any gateway can finish what another began.
package signin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"granary/internal/catalog/accounts"
	"granary/internal/clock"
)

// Config holds a gateway's flags.
type Config struct {
	Issuer      string        `placeholder:"URL" help:"Let people sign in with this OpenID Connect provider."`
	ClientID    string        `placeholder:"ID" help:"The hub's id there. Its redirect URI is the hub's address and /login/callback."`
	SecretFile  string        `placeholder:"FILE" type:"path" help:"A file with that client's secret, if it has one."`
	Scopes      []string      `default:"profile,email" help:"What to ask for beside openid. Some providers name groups only for the scope groups."`
	GroupsClaim string        `default:"groups" help:"The claim that lists a person's groups."`
	TokenLife   time.Duration `default:"2160h" help:"How long after a sign-in the tokens made with it may last."`
}

// Provider is safe for concurrent use.
type Provider struct {
	Config
	secret     string
	discovered atomic.Pointer[oidc.Provider]
}

// New returns nil if cfg names no issuer. It does not call the provider, so a gateway starts without it.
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
	Secret   string // from NewSecret, and known only to the browser
	Callback string // where the provider sends the browser back to
	Bound    string // anything else that must be the same at both ends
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

var httpClient = &http.Client{Timeout: 15 * time.Second}

func (p *Provider) discover(ctx context.Context, a Attempt) (found *oidc.Provider, _ *oauth2.Config, err error) {
	if found = p.discovered.Load(); found == nil {
		if found, err = oidc.NewProvider(oidc.ClientContext(ctx, httpClient), p.Issuer); err != nil {
			return nil, nil, err
		}
		p.discovered.Store(found)
	}
	return found, &oauth2.Config{ClientID: p.ClientID, ClientSecret: p.secret, Endpoint: found.Endpoint(),
		RedirectURL: a.Callback, Scopes: append([]string{oidc.ScopeOpenID}, p.Scopes...)}, nil
}

// Begin returns the provider's page, to which the browser must go.
func (p *Provider) Begin(ctx context.Context, a Attempt) (string, error) {
	_, client, err := p.discover(ctx, a)
	if err != nil {
		return "", err
	}
	return client.AuthCodeURL(a.derive("state"), oidc.Nonce(a.derive("nonce")), oauth2.S256ChallengeOption(a.Secret)), nil
}

// Person is what the provider vouches for.
type Person struct {
	Login  accounts.Login
	Name   string // only a suggestion for a new account
	Groups []string
}

// Finish redeems the code that the browser has come back with.
func (p *Provider) Finish(ctx context.Context, a Attempt, code string) (none Person, _ error) {
	provider, client, err := p.discover(ctx, a)
	if err != nil {
		return none, err
	}
	ctx = oidc.ClientContext(ctx, httpClient)
	grant, err := client.Exchange(ctx, code, oauth2.VerifierOption(a.Secret))
	if err != nil {
		return none, err
	}
	raw, _ := grant.Extra("id_token").(string)
	id, err := provider.Verifier(&oidc.Config{ClientID: p.ClientID, Now: clock.Now}).Verify(ctx, raw)
	if err != nil {
		return none, err
	} else if id.Nonce != a.derive("nonce") {
		return none, errors.New("the ID token is for another sign-in")
	}
	// A provider may put a claim in the ID token or behind its UserInfo endpoint. Each decoding adds to the map.
	claims := map[string]any{}
	if provider.UserInfoEndpoint() != "" {
		info, err := provider.UserInfo(ctx, oauth2.StaticTokenSource(grant))
		if err != nil {
			return none, err
		} else if info.Subject != id.Subject {
			return none, errors.New("the UserInfo is about another subject")
		} else if err := info.Claims(&claims); err != nil {
			return none, err
		}
	}
	if err := id.Claims(&claims); err != nil {
		return none, err
	}
	return Person{accounts.Login{Issuer: p.Issuer, Subject: id.Subject}, nameIn(claims), texts(claims[p.GroupsClaim])}, nil
}

var notInNames = regexp.MustCompile(`[^\w.]+`)

func nameIn(claims map[string]any) string {
	preferred, _ := claims["preferred_username"].(string)
	email, _ := claims["email"].(string)
	name, _, _ := strings.Cut(cmp.Or(preferred, email), "@")
	return strings.Trim(notInNames.ReplaceAllString(name, "-"), "-.")
}

// texts reads a claim that is a string or a list of them.
func texts(claim any) (out []string) {
	switch claim := claim.(type) {
	case string:
		return []string{claim}
	case []any:
		for _, item := range claim {
			out = append(out, texts(item)...)
		}
	}
	return out
}
