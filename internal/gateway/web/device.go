package web

import (
	"net/http"
	"net/url"
	"slices"

	"granary/internal/catalog/accounts"
	"granary/internal/clock"
	"granary/internal/gateway/api"
	"granary/internal/gateway/oauth"
)

// The hub stores nothing when a device starts to log in, so it cannot tell a
// mistyped code from a real one until a device collects the answer. The page that
// follows an answer therefore reports what has happened, and not what was asked.
const deviceResultPage = oauth.DevicePage + "/result"

func (p *webPage) deviceForm() error {
	return p.show("device", "Sign in a device", fields{"Code": p.Request.FormValue("user_code")})
}

// deviceCode is the request's code in the form that devices show.
func (p *webPage) deviceCode() (string, error) {
	code, ok := accounts.ParseUserCode(p.Request.FormValue("user_code"))
	if !ok {
		return "", api.Invalid("A code looks like ABCD-EFGH-2345.")
	}
	return code, nil
}

// deviceToken finds the caller's unexpired token that was made by a login with this code. Its ID is zero if there is
// none.
func (p *webPage) deviceToken(code string) (accounts.Token, error) {
	list, err := api.Read(p.Lookup, accounts.ListTokens{By: p.Caller.ID, User: p.Caller.Name})
	i := slices.IndexFunc(list, func(t accounts.Token) bool {
		return t.Name == accounts.DeviceTokenName(code) && !t.ExpiredAt(clock.Now())
	})
	if i < 0 {
		return accounts.Token{}, err
	}
	return list[i], nil
}

func (p *webPage) answerDevice() error {
	if p.Caller.Token.IsSession() && p.Request.PostFormValue("answer") == "approve" {
		return p.confirmAtProvider(oauth.DevicePage)
	}
	return p.recordAnswer()
}

func (p *webPage) recordAnswer() error {
	code, err := p.deviceCode()
	if err != nil {
		return p.refuseAnswer(err)
	}
	if token, err := p.deviceToken(code); err != nil {
		return err
	} else if token.ID != 0 {
		p.write(http.StatusConflict, "device", "Sign in a device", fields{"Code": code, "Result": "used", "Token": token})
		return nil
	}
	if _, err := api.Do(p.Lookup, accounts.ApproveDevice{
		User: p.Caller.ID, Code: code, Lifetime: p.Caller.Lifetime(0),
		ReadOnly: p.Request.PostFormValue("access") != "write", Deny: p.Request.PostFormValue("answer") != "approve",
	}); err != nil {
		return p.refuseAnswer(err)
	}
	return p.redirect(deviceResultPage + "?" + url.Values{"user_code": {code}, "answer": {p.Request.PostFormValue("answer")}}.Encode())
}

// refuseAnswer shows the form again, as it was filled in.
func (p *webPage) refuseAnswer(err error) error {
	return p.refuse(err, p.showing("device", "Sign in a device"), fields{"Code": p.Request.FormValue("user_code"), "Access": p.Request.FormValue("access")})
}

func (p *webPage) deviceResult() error {
	code, err := p.deviceCode()
	if err != nil {
		return err
	}
	// A device that collects the answer gets its token in the same step. The answer is read first and the token second,
	// so if the device collects in between, the page still sees the token.
	waiting, err := api.Read(p.Lookup, accounts.DeviceAnswered{Code: code, Waiting: true})
	if err != nil {
		return err
	}
	token, err := p.deviceToken(code)
	if err != nil {
		return err
	}
	result := "out"
	switch {
	case token.ID != 0 && p.Request.FormValue("answer") == "approve":
		result = "in"
	case token.ID != 0:
		result = "used"
	case waiting:
		result = "waiting"
		p.w.Header().Set("Refresh", "2")
	}
	return p.show("device", "Sign in a device", fields{"Code": code, "Result": result, "Token": token})
}
