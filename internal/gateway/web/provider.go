package web

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
	"granary/internal/gateway/signin"
)

const (
	callbackPage = "/login/callback"
	// attemptCookie holds a sign-in's secret and its form's fields, while the browser is at the provider.
	attemptCookie = "granary_sign_in"
	// sessionLife is how soon a person in a browser must sign in at the provider again.
	sessionLife = 24 * time.Hour
)

// Provider is the host of the OpenID Connect provider, or "" if there is none.
func (p *webPage) Provider() string {
	if p.auth.Provider == nil {
		return ""
	}
	issuer, _ := url.Parse(p.auth.Provider.Issuer)
	return issuer.Host
}

// MayLink reports whether the caller may link their account to the provider.
// A link lasts, so a token that is limited in any way makes none.
func (p *webPage) MayLink() bool {
	c := p.Caller
	return p.Provider() != "" && c.Kind == accounts.Person && !c.ID.Scoped() && !c.Token.ReadOnly && c.Token.Expires.IsZero()
}

// attempt describes the sign-in that a form asks for. One that links an account is bound to the
// browser's token, so a cookie that someone else has planted cannot link it to their login.
func (p *webPage) attempt(form url.Values) (signin.Attempt, error) {
	a := signin.Attempt{Secret: form.Get("secret"), Callback: p.Endpoint() + callbackPage}
	switch {
	case p.Provider() == "":
		return a, api.Errorf(http.StatusNotFound, "This hub has no provider to sign in with.")
	case form.Get("link") == "":
	case !p.MayLink():
		return a, api.Errorf(http.StatusForbidden, "To link your account, sign in with a token that can write, has no scope and never expires.")
	default:
		a.Bound = p.Request.Header.Get("Authorization")
	}
	return a, nil
}

// beginSignIn answers with a page that moves on by itself, since the policy lets no form be redirected to another site.
func (p *webPage) beginSignIn() error {
	form := url.Values{"secret": {signin.NewSecret()}, "next": {p.Request.PostFormValue("next")}, "link": {p.Request.PostFormValue("link")}}
	attempt, err := p.attempt(form)
	if err != nil {
		return err
	}
	to, err := p.auth.Provider.Begin(p.Request.Context(), attempt)
	if err != nil {
		return p.providerFailed(err)
	}
	p.setCookie(attemptCookie, form.Encode(), callbackPage, accounts.DeviceWindow)
	p.w.Header().Set("Refresh", "0; url="+to)
	return p.show("login", "Sign in", fields{"Onward": to})
}

func (p *webPage) finishSignIn() error {
	var form url.Values
	if cookie, err := p.Request.Cookie(attemptCookie); err == nil {
		form, _ = url.ParseQuery(cookie.Value)
	}
	attempt, err := p.attempt(form)
	if err != nil {
		return err
	}
	reply := p.Request.URL.Query()
	if !attempt.Matches(reply) {
		return p.refuseLogin(form.Get("next"), "That sign-in is too old, or did not begin in this browser. Try again.")
	}
	if p.setCookie(attemptCookie, "", callbackPage, 0); reply.Has("error") {
		return p.refuseLogin(form.Get("next"), "The provider did not sign you in: "+cmp.Or(reply.Get("error_description"), reply.Get("error")))
	}
	person, err := p.auth.Provider.Finish(p.Request.Context(), attempt, reply.Get("code"))
	if err != nil {
		return p.providerFailed(err)
	}
	token := api.NewToken()
	cmd := accounts.SignIn{Login: person.Login, Groups: person.Groups, Name: person.Name, Hash: accounts.HashToken(token),
		Lifetime: sessionLife, TokenLife: p.auth.Provider.TokenLife}
	if attempt.Bound != "" {
		cmd.LinkTo = p.Caller.ID
	} else { // it does not rest on whatever token the browser had before
		p.Request = p.Request.WithContext(remote.WithToken(p.Request.Context(), accounts.TokenHash{}))
	}
	if _, err := api.Do(p.Lookup, cmd); err != nil {
		return err
	}
	return p.enter(token, form.Get("next"))
}

// providerFailed keeps the provider's own words for the log.
func (p *webPage) providerFailed(err error) error {
	slog.Warn("signing in with the provider failed", "request", api.RequestID(p.w), "err", api.Redact(err.Error()))
	return api.Errorf(http.StatusBadGateway, "Signing in with %s failed. The gateway's log says why. Tokens still work.", p.Provider())
}
