package web

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/clock"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
)

// setSession signs the browser in with a token, or out with none. Revoking the token ends the session.
func (p *webPage) setSession(token string) {
	p.setCookie(api.SessionCookie, token, "/", 30*24*time.Hour)
}

// setCookie stores a token in a cookie, or removes the cookie if the token is empty.
func (p *webPage) setCookie(name, token, path string, life time.Duration) {
	cookie := &http.Cookie{
		Name: name, Value: token, Path: path, MaxAge: int(life.Seconds()),
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(p.Endpoint(), "https:"),
	}
	if token == "" {
		cookie.MaxAge = -1
	}
	http.SetCookie(p.w, cookie)
}

func (p *webPage) loginForm() error {
	return p.show("login", "Sign in", fields{"Next": p.Request.FormValue("next")})
}

// ownPage matches a path on this site, which no browser would read as another site's address.
var ownPage = regexp.MustCompile(`^/[\w?][^\\\x00-\x20]*$`)

func (p *webPage) login() error {
	token, next := strings.TrimSpace(p.Request.PostFormValue("token")), p.Request.PostFormValue("next")
	_, caller, err := p.auth.AuthenticateToken(p.Request, token)
	if err != nil && api.Explain(err).Status != http.StatusUnauthorized {
		return err
	}
	if caller.ID == 0 {
		return p.refuseLogin(next, "That token is unknown, expired or revoked.")
	}
	return p.enter(token, next)
}

func (p *webPage) refuseLogin(next, problem string) error {
	p.write(http.StatusUnauthorized, "login", "Sign in", fields{"Next": next, "Problem": problem})
	return nil
}

// enter signs the browser in, and sends it on to the page that it wanted.
func (p *webPage) enter(token, next string) error {
	if err := p.replaceSession(token); err != nil {
		return err
	}
	if !ownPage.MatchString(next) {
		next = "/"
	}
	return p.redirect(next)
}

// replaceSession is setSession for a browser that may be signed in. If the provider signed it in, that session ends, since
// nothing else should have its token.
func (p *webPage) replaceSession(token string) error {
	old, _ := p.Request.Cookie(api.SessionCookie)
	if c := p.Caller; c.Token.IsSession() && (old == nil || old.Value != token) {
		_, err := api.Do(p.Lookup, accounts.RevokeToken{By: c.ID, User: c.Name, ID: c.Token.ID})
		if err != nil && catalog.CodeOf(err) != accounts.TokenEnded {
			return err
		}
	}
	p.setSession(token)
	return nil
}

func (p *webPage) logout() error {
	if err := p.replaceSession(""); err != nil {
		return err
	}
	return p.redirect("/")
}

const tokensPage = "/settings/tokens"

// newTokenCookie carries a token from the request that made it to the page that
// shows it once. Were that page the answer to the form, reloading it would make another.
const newTokenCookie = "granary_new_token"

func (p *webPage) tokens() error { return p.showTokens(http.StatusOK, p.typedToken()) }

// typedToken is the form for a new token as it was filled in.
func (p *webPage) typedToken() fields {
	typed := p.Request.FormValue
	return fields{"Name": typed("name"), "Access": typed("access"), "Scope": typed("scope"), "Days": typed("days")}
}

// refuseToken shows the form for a new token again, as it was filled in.
func (p *webPage) refuseToken(err error) error { return p.refuse(err, p.showTokens, p.typedToken()) }

func (p *webPage) showTokens(status int, data fields) error {
	list, err := p.operators.ListTokens(p.Request, p.Caller, p.Caller.Name)
	if err != nil {
		return err
	}
	data["Tokens"], data["Now"] = list, clock.Now()
	if cookie, err := p.Request.Cookie(newTokenCookie); err == nil {
		// The token may have been revoked since, or may belong to whoever was signed in before.
		made, err := api.Read(p.Lookup, accounts.Identify{Hash: accounts.HashToken(cookie.Value)})
		if err != nil && catalog.CodeOf(err) != catalog.NotFound {
			return err
		} else if made.HolderID() == p.Caller.ID {
			data["Secret"] = cookie.Value
		}
		p.setCookie(newTokenCookie, "", tokensPage, 0)
	}
	p.write(status, "tokens", "Access tokens", data)
	return nil
}

func (p *webPage) createToken() error {
	if p.Caller.Token.IsSession() {
		return p.refuseToken(p.confirmAtProvider(tokensPage))
	}
	return p.makeToken()
}

func (p *webPage) makeToken() error {
	days, err := strconv.ParseUint(p.Request.PostFormValue("days"), 10, 12)
	if err != nil {
		return p.refuseToken(api.Invalid("The lifetime must be a number of days, or 0 for no end."))
	}
	made, err := p.operators.CreateToken(p.Request, p.Caller, admin.NewToken{
		User: p.Caller.Name, Name: p.Request.PostFormValue("name"), Scope: strings.Fields(p.Request.PostFormValue("scope")),
		ReadOnly: p.Request.PostFormValue("access") != "write", Lifetime: time.Duration(days) * 24 * time.Hour,
	})
	if err != nil {
		return p.refuseToken(err)
	}
	p.setCookie(newTokenCookie, made.Secret, tokensPage, 2*time.Minute)
	return p.redirect(tokensPage)
}

func (p *webPage) revokeToken() error {
	id, _ := strconv.ParseUint(p.Request.PostFormValue("id"), 10, 64)
	if _, err := api.Do(p.Lookup, accounts.RevokeToken{By: p.Caller.ID, User: p.Caller.Name, ID: id}); err != nil {
		return p.refuse(err, p.showTokens, fields{})
	}
	return p.redirect(tokensPage)
}
