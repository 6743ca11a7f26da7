package web

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

// setSession signs the browser in with a token, or out with none. Revoking the token ends the session.
func (p *page) setSession(token string) {
	cookie := &http.Cookie{
		Name: api.SessionCookie, Value: token, Path: "/", MaxAge: 30 * 24 * 3600,
		HttpOnly: true, SameSite: http.SameSiteLaxMode, Secure: strings.HasPrefix(p.Endpoint(), "https:"),
	}
	if token == "" {
		cookie.MaxAge = -1
	}
	http.SetCookie(p.w, cookie)
}

func (p *page) loginForm() error {
	return p.show("login", "Sign in", fields{"Next": p.Request.FormValue("next")})
}

// ownPage matches a path that no browser takes for another site's.
var ownPage = regexp.MustCompile(`^/[\w?][^\\\x00-\x20]*$`)

func (p *page) login() error {
	token, next := strings.TrimSpace(p.Request.PostFormValue("token")), p.Request.PostFormValue("next")
	_, caller, err := p.auth.AuthenticateToken(p.Request, token)
	if err != nil && api.Explain(err).Status != http.StatusUnauthorized {
		return err
	}
	if caller.ID == 0 {
		p.Title, p.Data = "Sign in", fields{"Next": next, "Problem": "That token is unknown, expired or revoked."}
		p.write(http.StatusUnauthorized, "login")
		return nil
	}
	if p.setSession(token); !ownPage.MatchString(next) {
		next = "/"
	}
	return p.redirect(next)
}

func (p *page) logout() error {
	p.setSession("")
	return p.redirect("/")
}

func (p *page) tokens() error { return p.showTokens("") }

func (p *page) showTokens(secret string) error {
	if err := p.Caller.SignedIn(); err != nil {
		return err
	}
	list, err := api.Read(p.Lookup, catalog.ListTokens{By: p.Caller.ID, User: p.Caller.Name})
	if err != nil {
		return err
	}
	return p.show("tokens", "Access tokens", fields{"Tokens": list, "Secret": secret})
}

func (p *page) createToken() error {
	if err := p.Caller.MayChange(); err != nil {
		return err
	}
	days, err := strconv.ParseUint(p.Request.PostFormValue("days"), 10, 12)
	if err != nil {
		return api.Errorf(http.StatusBadRequest, "The lifetime must be a number of days, or 0 for no end.")
	}
	secret := api.NewToken()
	if _, err := api.Do(p.Lookup, catalog.CreateToken{
		By: p.Caller.ID, User: p.Caller.Name, Hash: catalog.HashToken(secret), Name: p.Request.PostFormValue("name"),
		ReadOnly: p.Request.PostFormValue("access") != "write", Lifetime: p.Caller.Lifetime(time.Duration(days) * 24 * time.Hour),
	}); err != nil {
		return err
	}
	return p.showTokens(secret)
}

func (p *page) revokeToken() error {
	if err := p.Caller.MayChange(); err != nil {
		return err
	}
	id, _ := strconv.ParseUint(p.Request.PostFormValue("id"), 10, 64)
	if _, err := api.Do(p.Lookup, catalog.RevokeToken{By: p.Caller.ID, User: p.Caller.Name, ID: id}); err != nil {
		return err
	}
	return p.redirect("/settings/tokens")
}

func (p *page) deviceForm() error {
	if err := p.Caller.SignedIn(); err != nil {
		return err
	}
	return p.show("device", "Sign in a device", fields{"Code": p.Request.FormValue("user_code")})
}

func (p *page) answerDevice() error {
	if err := p.Caller.MayChange(); err != nil {
		return err
	}
	cmd := catalog.ApproveDevice{
		User: p.Caller.ID, Code: p.Request.PostFormValue("user_code"), Lifetime: p.Caller.Lifetime(0),
		ReadOnly: p.Request.PostFormValue("access") != "write", Deny: p.Request.PostFormValue("answer") != "approve",
	}
	if _, err := api.Do(p.Lookup, cmd); err != nil {
		return err
	}
	return p.show("device", "Sign in a device", fields{"Done": true, "Denied": cmd.Deny})
}
