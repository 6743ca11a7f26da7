package web

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
	"granary/internal/signin"
)

const (
	callbackPage = "/login/callback"
	// attemptCookie holds a sign-in's secret and its form's fields, while the browser is at the provider.
	attemptCookie = "granary_sign_in"
	// maxAttempt keeps that cookie within the 4,096 bytes that browsers store.
	maxAttempt = 4000
)

// Provider is the host of the OpenID Connect provider, or "" if there is none.
func (p *webPage) Provider() string {
	if p.auth.Provider == nil {
		return ""
	}
	issuer, _ := url.Parse(p.auth.Provider.Issuer)
	return issuer.Host
}

// MayLink reports whether the caller may link their account to the provider. A link gives full and lasting access, so a
// token that is limited in any way cannot make one.
func (p *webPage) MayLink() bool {
	c := p.Caller
	return p.Provider() != "" && c.Kind == accounts.Person && !c.ID.Scoped() && !c.Token.ReadOnly && c.Token.Expires.IsZero()
}

// attempt describes the sign-in that a form asks for. One that links an account or makes a token is bound to
// the browser's token, so a cookie that someone else has planted can do neither.
func (p *webPage) attempt(form url.Values) (signin.Attempt, error) {
	a := signin.Attempt{Secret: form.Get("secret"), Callback: p.Endpoint() + callbackPage}
	switch {
	case p.Provider() == "":
		return a, api.Errorf(http.StatusNotFound, "This hub has no provider to sign in with.")
	case form.Get("link") != "" && !p.MayLink():
		return a, api.Errorf(http.StatusForbidden, "To link your account, sign in with a token that can write, has no scope and never expires.")
	case form.Get("link") != "" || form.Has("posted"):
		a.Bound = p.Request.Header.Get("Authorization")
	}
	return a, nil
}

func (p *webPage) beginSignIn() error {
	return p.leaveForProvider(url.Values{"next": {p.Request.PostFormValue("next")}, "link": {p.Request.PostFormValue("link")}})
}

// confirmAtProvider puts off a form that makes a token until the person has signed in again. The provider may have
// dropped them since their session began, and the token would outlast that session by months.
func (p *webPage) confirmAtProvider(page string) error {
	form := url.Values{"next": {page}, "posted": {page}}
	for _, field := range []string{"name", "scope", "access", "days", "user_code", "answer"} {
		form.Set(field, p.Request.PostFormValue(field))
	}
	return p.leaveForProvider(form)
}

// leaveForProvider puts the form in a cookie, and sends the browser to the provider. It answers with a page that moves
// on by itself, since the content security policy lets no form be redirected to another site.
func (p *webPage) leaveForProvider(form url.Values) error {
	form.Set("secret", signin.NewSecret())
	attempt, err := p.attempt(form)
	if err != nil {
		return err
	}
	now, err := p.Cluster.Versions(p.Request.Context())
	if err != nil {
		return err
	}
	form.Set("began", strconv.FormatUint(now.LastCommand, 10))
	if len(form.Encode()) > maxAttempt {
		return api.Invalid("This form is too long for a browser to carry to the provider. Make a token with a long scope with `granary token create`.")
	}
	to, err := p.auth.Provider.Begin(p.Request.Context(), attempt)
	if err != nil {
		return p.providerFailed(err)
	}
	p.setCookie(attemptCookie, form.Encode(), callbackPage, accounts.DeviceWindow)
	p.w.Header().Set("Refresh", "0; url="+to)
	return p.show("login", "Sign in", fields{"Onward": to})
}

// finishSignIn serves the page to which the provider sends the browser back.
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
	p.setCookie(attemptCookie, "", callbackPage, 0)
	if reply.Has("error") {
		return p.refuseLogin(form.Get("next"), "The provider did not sign you in: "+cmp.Or(reply.Get("error_description"), reply.Get("error")))
	}
	proof, err := p.auth.Provider.Finish(p.Request.Context(), attempt, reply.Get("code"))
	if err != nil {
		return p.providerFailed(err)
	}
	session, err := p.startSession(proof, form)
	if err != nil {
		return err
	}
	if form.Has("posted") {
		return p.finishForm(session, form)
	}
	return p.enter(session, form.Get("next"))
}

// startSession returns the token of a new session. If the form asks for a link, it also links the caller's account.
func (p *webPage) startSession(proof accounts.Proof, form url.Values) (string, error) {
	l, token := p.Lookup, api.NewToken()
	cmd := accounts.SignIn{Proof: proof, Hash: accounts.HashToken(token), TokenLife: p.auth.Provider.TokenLife}
	cmd.Began, _ = strconv.ParseUint(form.Get("began"), 10, 64)
	if form.Get("link") != "" {
		cmd.LinkTo = p.Caller.ID
	} else { // A sign-in must not fail because a token that the browser had before has ended.
		l.Request = p.Request.WithContext(remote.WithToken(p.Request.Context(), accounts.TokenHash{}))
	}
	_, err := api.Do(l, cmd)
	return token, err
}

// finishForm carries out the form that confirmAtProvider put off, under the new session, which replaces the old one.
func (p *webPage) finishForm(session string, form url.Values) error {
	r, caller, err := p.auth.AuthenticateToken(p.Request, session)
	if err != nil {
		return err
	}
	if caller.ID != p.Caller.ID {
		return p.refuseLogin(form.Get("next"), "Your session has ended, or the provider signed in somebody else, so no token was made.")
	}
	if err := p.replaceSession(session); err != nil {
		return err
	}
	r.Form, r.PostForm = form, form
	p.Request, p.Caller = r, caller
	if form.Get("posted") == tokensPage {
		return p.makeToken()
	}
	return p.recordAnswer()
}

// providerFailed logs the provider's own error, and returns one that is safe to show to anybody.
func (p *webPage) providerFailed(err error) error {
	slog.Warn("signing in with the provider failed", "request", api.RequestID(p.w), "err", api.Redact(err.Error()))
	return api.Errorf(http.StatusBadGateway, "Signing in with %s failed. The gateway's log says why. Tokens still work.", p.Provider())
}
