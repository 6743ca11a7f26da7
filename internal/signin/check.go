package signin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/clock"
)

// verdictLife is how long the outcome of a check is kept. A gateway gives a sign-in up sooner.
const verdictLife = time.Minute

// verdict is the outcome of one sign-in's check. Its other fields are set before done is closed.
type verdict struct {
	done    chan struct{}
	checked accounts.SignIn
	err     error
}

// Check verifies the proof in a sign-in, and returns the command to propose. Who the person is comes from the
// provider alone. The sender can shorten the lifetimes, but not lengthen them. A *catalog.Error is for the person to read.
//
// A gateway sends a sign-in again whenever a try takes long or another change overtakes it. So the provider is asked only
// once for each sign-in, and that call outlives the try that began it. Otherwise a slow provider would fail every try.
func (p *Provider) Check(ctx context.Context, asked accounts.SignIn) (accounts.SignIn, error) {
	key := sha256.Sum256(catalog.Marshal(asked))
	stored, known := p.verdicts.LoadOrStore(key, &verdict{done: make(chan struct{})})
	v := stored.(*verdict)
	if !known {
		go func() {
			v.checked, v.err = p.check(context.WithoutCancel(ctx), asked)
			close(v.done)
			time.AfterFunc(verdictLife, func() { p.verdicts.Delete(key) })
		}()
	}
	select {
	case <-v.done:
		return v.checked, v.err
	case <-ctx.Done():
		return accounts.SignIn{}, ctx.Err()
	}
}

func (p *Provider) check(ctx context.Context, asked accounts.SignIn) (none accounts.SignIn, _ error) {
	id, err := p.verify(ctx, asked.Proof.IDToken)
	if err != nil {
		return none, err
	}
	if asked.Proof.GroupsClaim != p.GroupsClaim { // reading the wrong claim would take the person's roles away
		return none, catalog.Refuse(catalog.Forbidden, "The gateways and the control nodes differ in --oidc-groups-claim. An operator must give them the same.")
	}
	claims, err := p.claims(ctx, id, asked.Proof.AccessToken)
	if err != nil {
		return none, err
	}
	if party, named := claims["azp"]; named && party != p.ClientID {
		return none, errors.New("the ID token was issued to another client")
	}
	if p.leavesGroupsOut(claims) {
		return none, catalog.Refuse(catalog.Forbidden, "The provider did not list your groups, which happens when you are in too many groups. "+
			"Your roles are unchanged. Its administrator can have it send only the groups that are assigned to this hub.")
	}
	life := min(asked.TokenLife, p.TokenLife)
	return accounts.SignIn{
		Login: accounts.Login{Issuer: p.Issuer, Subject: id.Subject}, Name: nameIn(claims, id.Subject), Groups: texts(claimAt(claims, p.GroupsClaim)),
		LinkTo: asked.LinkTo, Began: asked.Began, Hash: asked.Hash, Lifetime: accounts.SessionLife, TokenLife: life,
		Checked: accounts.CheckedProof{Digest: sha256.Sum256(fmt.Appendf(nil, "%+q%+q", id.Subject, id.Nonce)), Issued: id.IssuedAt.UTC()},
	}, nil
}

// verify checks an ID token's signature, issuer, audience and expiry.
func (p *Provider) verify(ctx context.Context, raw string) (*oidc.IDToken, error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	return provider.Verifier(&oidc.Config{ClientID: p.ClientID, Now: clock.Now}).Verify(oidc.ClientContext(ctx, httpClient), raw)
}

// claims merges the claims of the ID token with those from the UserInfo endpoint, since a provider may put a claim in
// either. Where both have one, the ID token's is used.
func (p *Provider) claims(ctx context.Context, id *oidc.IDToken, accessToken string) (map[string]any, error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	claims := map[string]any{} // each decoding adds to it
	if provider.UserInfoEndpoint() != "" {
		info, err := provider.UserInfo(oidc.ClientContext(ctx, httpClient), oauth2.StaticTokenSource(&oauth2.Token{AccessToken: accessToken}))
		if err != nil {
			return nil, err
		}
		if info.Subject != id.Subject {
			return nil, errors.New("the UserInfo is about another subject")
		}
		if err := info.Claims(&claims); err != nil {
			return nil, err
		}
	}
	err = id.Claims(&claims)
	return claims, err
}

// leavesGroupsOut reports whether the provider says that the person has groups, but does not list them. Entra does so
// above 200 groups. A claim that is simply absent means no groups, because many providers never send an empty list.
func (p *Provider) leavesGroupsOut(claims map[string]any) bool {
	elsewhere, _ := claims["_claim_names"].(map[string]any)
	outer, _, _ := strings.Cut(p.GroupsClaim, ".")
	noted := elsewhere[p.GroupsClaim] != nil || elsewhere[outer] != nil || p.GroupsClaim == "groups" && claims["hasgroups"] == true
	return noted && claimAt(claims, p.GroupsClaim) == nil
}

// claimAt returns the claim of that name. If there is none, a dot leads into an object, as in realm_access.roles.
func claimAt(claims map[string]any, name string) any {
	outer, rest, dotted := strings.Cut(name, ".")
	if claim, found := claims[name]; found || !dotted {
		return claim
	}
	inner, _ := claims[outer].(map[string]any)
	return claimAt(inner, rest)
}

var (
	notInNames  = regexp.MustCompile(`[^\w.]+`)
	latinLetter = regexp.MustCompile(`[A-Za-z]`)
)

// nameIn chooses the name of a new account. It passes over a name whose letters would all be dropped, and makes one from
// the subject if that leaves none. A provider that gives no name at all gets none, since its scopes are then likely wrong.
func nameIn(claims map[string]any, subject string) (fallback string) {
	for _, claim := range []string{"preferred_username", "email"} {
		given, _ := claims[claim].(string)
		name, _, _ := strings.Cut(given, "@")
		switch {
		case strings.ContainsFunc(name, unicode.IsLetter) && !latinLetter.MatchString(name):
			fallback = fmt.Sprintf("user-%.5x", sha256.Sum256([]byte(subject)))
		case given != "":
			return strings.Trim(notInNames.ReplaceAllString(name, "-"), "-.")
		}
	}
	return fallback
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
