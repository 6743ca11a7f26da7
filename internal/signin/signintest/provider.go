// Package signintest is an OpenID Connect provider on loopback, for tests.
package signintest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"granary/internal/clock"
	"granary/internal/must"
)

// ClientID is the hub's id at the provider.
const ClientID = "granary"

// Claims are what the provider says about a person.
type Claims = map[string]any

// Provider signs in whoever it has been told is at the browser, without asking for a password.
// Its codes and access tokens are simply ID tokens.
type Provider struct {
	Issuer string
	// BeforeUserInfo, if set, runs before each answer of that endpoint.
	BeforeUserInfo func()

	key *ecdsa.PrivateKey

	mu     sync.Mutex
	person Claims
}

// New returns a provider that lasts as long as the test.
func New(t testing.TB) *Provider {
	p, mux := &Provider{key: must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}, http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	p.Issuer = server.URL
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: p.key.Public(), KeyID: "key", Algorithm: oidc.ES256}}})
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		answer(w, Claims{"issuer": p.Issuer, "authorization_endpoint": p.Issuer + "/authorize", "token_endpoint": p.Issuer + "/token",
			"userinfo_endpoint": p.Issuer + "/userinfo", "jwks_uri": p.Issuer + "/keys", "id_token_signing_alg_values_supported": []string{oidc.ES256}})
	})
	mux.HandleFunc("/authorize", p.authorize)
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		answer(w, Claims{"id_token": r.FormValue("code"), "access_token": r.FormValue("code"), "token_type": "Bearer"})
	})
	mux.HandleFunc("/userinfo", func(w http.ResponseWriter, r *http.Request) {
		if p.BeforeUserInfo != nil {
			p.BeforeUserInfo()
		}
		w.Header().Set("Content-Type", "application/jwt")
		w.Write([]byte(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")))
	})
	return p
}

func answer(w http.ResponseWriter, body Claims) {
	w.Header().Set("Content-Type", "application/json")
	w.Write(must.Get(json.Marshal(body)))
}

// Recognise says who is at the browser from now on. With nil, the provider refuses everyone.
func (p *Provider) Recognise(person Claims) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.person = person
}

// Sign returns an ID token that is valid for the hub, unless the claims say otherwise.
func (p *Provider) Sign(claims Claims) string {
	all := Claims{"iss": p.Issuer, "aud": ClientID, "iat": clock.Now().Unix(), "exp": clock.Now().Add(time.Hour).Unix(), "nonce": rand.Text()}
	maps.Copy(all, claims)
	return oidctest.SignIDToken(p.key, "key", oidc.ES256, string(must.Get(json.Marshal(all))))
}

func (p *Provider) authorize(w http.ResponseWriter, r *http.Request) {
	p.mu.Lock()
	defer p.mu.Unlock()
	reply := url.Values{"state": {r.FormValue("state")}}
	if p.person == nil {
		reply.Set("error", "access_denied")
	} else {
		claims := maps.Clone(p.person)
		claims["nonce"] = r.FormValue("nonce")
		reply.Set("code", p.Sign(claims))
	}
	http.Redirect(w, r, r.FormValue("redirect_uri")+"?"+reply.Encode(), http.StatusFound)
}

// GroupsElsewhere is what Entra says about a person who is in more groups than fit in an ID token.
func (p *Provider) GroupsElsewhere(subject string) Claims {
	return Claims{"sub": subject, "_claim_names": Claims{"groups": "src1"}, "_claim_sources": Claims{"src1": Claims{"endpoint": p.Issuer + "/groups"}}}
}
