package e2e

import (
	"encoding/json"
	"html"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
	"granary/internal/signin/signintest"
	"granary/test/cluster"
)

var (
	onwardLink = regexp.MustCompile(`<a href="([^"]*)">Go on to`)
	newSecret  = regexp.MustCompile(`hf_\w{30,}`)
)

// viaProvider posts a form, goes on to the provider if the hub sends it there, and returns the last page.
func (v visitor) viaProvider(status int, page string, pairs ...string) string {
	v.t.Helper()
	body := v.visit(200, page, pairs...)
	if link := onwardLink.FindStringSubmatch(body); link != nil {
		return v.visit(status, html.UnescapeString(link[1]))
	}
	return body
}

func (v visitor) session(hub string) string {
	at, err := url.Parse(hub)
	must(v.t, err)
	for _, cookie := range v.Jar.Cookies(at) {
		if cookie.Name == api.SessionCookie {
			return cookie.Value
		}
	}
	return ""
}

func TestOnlyTheProviderVouchesForPeopleAndOnlyForAWhile(t *testing.T) {
	provider := signintest.New(t)
	c := start(t, "--hosts=30", "--oidc-issuer", provider.Issuer, "--oidc-client-id", signintest.ClientID, "--oidc-token-life=1m")
	hub := c.Endpoint
	for _, line := range []string{"org add lab", "org add-group lab research --role admin", "user add ann", "user link ann s-ann"} {
		granary(t, c, strings.Fields(line)...)
	}
	must(t, errOf(c.Client(cluster.Current).HF("upload", "lab/model", "signin_test.go", "--private")))
	endless := c.Client(cluster.Current)
	endless.Token = granary(t, c, "token", "create", "ann")
	ann := signintest.Claims{"sub": "s-ann", "groups": []string{"research"}}
	signIn := func(t *testing.T, person signintest.Claims, status int) (visitor, string) {
		provider.Recognise(person)
		browser := newVisitor(t)
		return browser, browser.viaProvider(status, hub+"/login/provider", "next", "/settings/tokens")
	}
	isMember := func(name string) bool { return strings.Contains(granary(t, c, "org", "members", "lab"), name) }
	tokenForm := []string{"name", "laptop", "access", "write", "days", "0"}

	t.Run("a dropped person makes no token", func(t *testing.T) {
		browser, _ := signIn(t, ann, 200)
		laptop := c.Client(cluster.Current)
		laptop.Token = newSecret.FindString(browser.viaProvider(200, hub+"/settings/tokens", tokenForm...))
		must(t, errOf(laptop.HF("download", "lab/model")))

		provider.Recognise(signintest.Claims{"sub": "s-ida", "preferred_username": "ida", "groups": "research"})
		if page := browser.viaProvider(401, hub+"/settings/tokens", tokenForm...); !strings.Contains(page, "somebody else") {
			t.Errorf("another person's sign-in gave\n%s", page)
		}

		provider.Recognise(nil)
		if newSecret.MatchString(browser.viaProvider(401, hub+"/settings/tokens", tokenForm...)) {
			t.Error("the page made a token")
		}
		var login struct {
			DeviceCode string `json:"device_code"`
			UserCode   string `json:"user_code"`
		}
		must(t, json.Unmarshal([]byte(browser.visit(200, hub+"/oauth/device", "client_id", "hf")), &login))
		browser.viaProvider(401, hub+"/login/device", "user_code", login.UserCode, "access", "write", "answer", "approve")
		browser.visit(400, hub+"/oauth/token", "grant_type", "urn:ietf:params:oauth:grant-type:device_code", "device_code", login.DeviceCode)
		refused(t, errOf(c.GranaryAs(browser.session(hub), "token", "create", "ann")), "/settings/tokens")
	})

	t.Run("a second sign-in ends the browser's first", func(t *testing.T) {
		browser, _ := signIn(t, ann, 200)
		first := browser.session(hub)
		browser.viaProvider(200, hub+"/login/provider", "next", "/")
		second := browser.session(hub)
		browser.visit(200, hub+"/login", "token", second)
		must(t, errOf(c.GranaryAs(second, "token", "list", "ann")))
		browser.visit(200, hub+"/login", "token", endless.Token)
		for _, session := range []string{first, second} {
			refused(t, errOf(c.GranaryAs(session, "token", "list", "ann")), "Invalid credentials")
		}
	})

	t.Run("an overtaken sign-in brings no role back", func(t *testing.T) {
		provider.Recognise(ann)
		slow := newVisitor(t)
		onward := onwardLink.FindStringSubmatch(slow.visit(200, hub+"/login/provider", "next", "/"))[1]
		signIn(t, signintest.Claims{"sub": "s-ann"}, 200)
		provider.Recognise(ann)
		if page := slow.visit(403, html.UnescapeString(onward)); !strings.Contains(page, "Sign in again") || isMember("ann") {
			t.Errorf("she has her role, or is not told why she is refused:\n%s", page)
		}
	})

	t.Run("groups that the provider leaves out take no role away", func(t *testing.T) {
		signIn(t, ann, 200)
		_, page := signIn(t, provider.GroupsElsewhere("s-ann"), 403)
		if !strings.Contains(page, "too many groups") || !isMember("ann") {
			t.Errorf("she has lost her role, or is not told why she is refused:\n%s", page)
		}
	})

	t.Run("a gateway's key signs nobody in", func(t *testing.T) {
		gateway := holderOf(t, filepath.Join(c.Dir, "config", "gateway-0.key"), "gateway-0")
		const decade = 10 * 365 * 24 * time.Hour
		_, err := remote.Do(t.Context(), gateway, accounts.SignIn{Login: accounts.Login{Issuer: provider.Issuer, Subject: "s-eve"}, Name: "eve",
			Groups: []string{"research"}, Hash: accounts.HashToken("eve"), Lifetime: decade, TokenLife: decade})
		if err == nil || isMember("eve") {
			t.Errorf("eve has signed in (%v)", err)
		}

		// With an answer of the provider it gets one session, on the provider's and the leader's terms.
		granary(t, c, "org", "add-group", "lab", "guests", "--role", "read")
		refused(t, errOf(c.Granary("org", "add-group", "lab", "guests")), "has the role read")
		answer := provider.Sign(signintest.Claims{"sub": "s-gus", "preferred_username": "gus", "groups": "guests"})
		asked := accounts.SignIn{Proof: accounts.Proof{IDToken: answer, AccessToken: answer, GroupsClaim: "groups"},
			Login: accounts.Login{Issuer: provider.Issuer, Subject: "s-ann"}, Groups: []string{"research"},
			Hash: accounts.HashToken("gus"), Lifetime: decade, TokenLife: decade}
		session, err := remote.Do(t.Context(), gateway, asked)
		must(t, err)
		gus, err := remote.Read(t.Context(), gateway, accounts.Identify{Hash: asked.Hash})
		must(t, err)
		if gus.Name != "gus" || gus.Orgs[0].Access != accounts.Read || session.Vouched.Sub(session.Created) != time.Minute {
			t.Errorf("the gateway got %+v", gus)
		}
		asked.Hash = accounts.HashToken("again")
		refused(t, errOf(remote.Do(t.Context(), gateway, asked)), "used before")
	})

	t.Run("a group's role ends for every token", func(t *testing.T) {
		signIn(t, ann, 200)
		must(t, errOf(endless.HF("upload", "lab/model", "e2e_test.go")))
		refused(t, errOf(c.GranaryAs(endless.Token, "org", "add-member", "lab", "ann", "--role", "admin")), "another admin")
		for deadline := time.Now().Add(cluster.Patience); isMember("ann"); time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatal("she keeps her role")
			}
		}
		refused(t, errOf(endless.HF("upload", "lab/model", "accounts_test.go")), "403")
		signIn(t, ann, 200)
		must(t, errOf(endless.HF("upload", "lab/model", "accounts_test.go")))
	})

	t.Run("adding a member changes no role", func(t *testing.T) {
		granary(t, c, "user", "add", "bob")
		granary(t, c, "org", "add-member", "lab", "bob", "--role", "admin")
		refused(t, errOf(c.Granary("org", "add-member", "lab", "bob")), "has the role admin")
		if out := granary(t, c, "org", "add-member", "lab", "bob", "--role", "read"); !strings.Contains(out, "in place of admin") {
			t.Errorf("a change of role printed %q", out)
		}
	})

	t.Run("removing the last admin warns", func(t *testing.T) {
		granary(t, c, "org", "add", "orphan")
		cmd := exec.CommandContext(t.Context(), c.Program(), "org", "remove-member", "orphan", "admin")
		cmd.Env = []string{"HF_ENDPOINT=" + c.Endpoint, "HF_TOKEN=" + c.Token}
		if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "orphan has no admin") {
			t.Errorf("it printed %q, and gave %v", out, err)
		}
	})
}
