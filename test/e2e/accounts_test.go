package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// visitor keeps cookies and follows redirects, as a browser does.
type visitor struct {
	t *testing.T
	*http.Client
}

func newVisitor(t *testing.T) visitor {
	jar, err := cookiejar.New(nil)
	must(t, err)
	return visitor{t, &http.Client{Jar: jar}}
}

// visit gets a page, or posts to it if there are pairs of a form's names and values.
func (v visitor) visit(status int, page string, pairs ...string) string {
	v.t.Helper()
	form := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		form.Add(pair[0], pair[1])
	}
	send := func() (*http.Response, error) { return v.PostForm(page, form) }
	if len(form) == 0 {
		send = func() (*http.Response, error) { return v.Get(page) }
	}
	resp, err := send()
	must(v.t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	must(v.t, err)
	if resp.StatusCode != status {
		v.t.Fatalf("%s: got %d, want %d\n%s", page, resp.StatusCode, status, body)
	}
	return string(body)
}

// approveDevice starts a device login and approves it. collect then polls, and expects the status.
func (v visitor) approveDevice(hub string) (collect func(status int) (token string)) {
	var login struct {
		Secret string `json:"device_code"`
		Code   string `json:"user_code"`
		Token  string `json:"access_token"`
	}
	must(v.t, json.Unmarshal([]byte(v.visit(200, hub+"/oauth/device", "client_id", "hf")), &login))
	v.visit(200, hub+"/login/device", "user_code", login.Code, "access", "write", "answer", "approve")
	return func(status int) string {
		reply := v.visit(status, hub+"/oauth/token", "grant_type", "urn:ietf:params:oauth:grant-type:device_code", "device_code", login.Secret)
		must(v.t, json.Unmarshal([]byte(reply), &login))
		return login.Token
	}
}

// audited fails unless the trail has each entry, given as "USER ACTION".
func audited(t *testing.T, c *cluster.Cluster, want ...string) {
	t.Helper()
	var trail []struct{ User, Action string }
	must(t, c.JSON(&trail, "audit", "--json"))
	for _, entry := range want {
		if !strings.Contains(fmt.Sprint(trail), "{"+entry+"}") {
			t.Errorf("the trail lacks %q: %v", entry, trail)
		}
	}
}

func TestDisablingAUserEndsEverythingOnEveryGateway(t *testing.T) {
	c, ctx := start(t, "--hosts=30"), t.Context()
	alice, bob, data := newTenant(t, c, "alice"), newTenant(t, c, "bob"), noise(1, mib)
	snapshot := alice.push(alice.repo, stockmimic.Bytes("weights.bin", data))
	file := describe(t, snapshot, "weights.bin", data)
	plan, err := snapshot.Plan(ctx, file.Entry)
	must(t, err)
	signed := plan.Xorbs[plan.Terms[0].Hash][0]
	xet, err := alice.Grant(ctx, alice.repo, "write", "main")
	must(t, err)
	browser := newVisitor(t)
	browser.visit(200, c.Endpoint+"/login", "token", alice.Token)
	device, uncollected := browser.approveDevice(c.Endpoint)(200), browser.approveDevice(c.Endpoint)

	everythingGives := func(status int) {
		t.Helper()
		for _, gateway := range c.Gateways() {
			for what, r := range map[string]stockmimic.Request{
				"her token":     {URL: c.Endpoint + "/api/whoami-v2", Token: alice.Token},
				"her device":    {URL: c.Endpoint + "/api/whoami-v2", Token: device},
				"her Xet token": {URL: xet.CasURL + "/v2/reconstructions/" + file.XetHash, Token: xet.AccessToken},
				"her URL":       {URL: signed.URL, Range: fmt.Sprintf("bytes=%d-%d", signed.Ranges[0].Bytes.Start, signed.Ranges[0].Bytes.End)},
			} {
				r.Method, r.URL = http.MethodGet, strings.Replace(r.URL, c.Endpoint, gateway, 1)
				if _, err := alice.send(r); (err == nil) != (status == 200) || err != nil && hubapi.Status(err) != status {
					t.Errorf("%s at %s: got %v, want status %d", what, gateway, err, status)
				}
			}
			other := newVisitor(t) // a refusal would clear the cookie
			at, _ := url.Parse(gateway)
			other.Jar.SetCookies(at, browser.Jar.Cookies(at))
			other.visit(status, gateway+"/settings/tokens")
		}
	}
	everythingGives(200)

	// The gateway asks for the body once it has admitted the commit.
	body, sender := io.Pipe()
	commit, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Gateways()[1]+"/api/models/"+alice.repo+"/commit/main", body)
	must(t, err)
	commit.Header = http.Header{"Authorization": {"Bearer " + alice.Token}, "Content-Type": {"application/x-ndjson"}, "Expect": {"100-continue"}}
	outcome := make(chan string, 1)
	go func() {
		resp, err := (&http.Transport{ExpectContinueTimeout: cluster.Patience, DisableKeepAlives: true}).RoundTrip(commit)
		if err != nil {
			outcome <- err.Error()
			return
		}
		resp.Body.Close()
		outcome <- resp.Status
	}()
	fmt.Fprintln(sender, `{"key":"header","value":{"summary":"Late"}}`)
	_, err = c.GranaryAs(bob.Token, "user", "disable", "alice")
	refused(t, err, "only an operator")
	_, err = c.Granary("user", "hand-over", "alice", "bob")
	refused(t, err, "only a disabled user's")
	granary(t, c, "user", "disable", "alice")
	everythingGives(401)
	fmt.Fprintln(sender, `{"key":"file","value":{"path":"late.txt","encoding":"base64","content":"aGk="}}`)
	sender.Close()
	if got := <-outcome; got != "401 Unauthorized" {
		t.Errorf("her commit in flight: %s", got)
	}
	_, err = c.Granary("token", "create", "alice")
	refused(t, err, "is disabled")

	// Bob has a repository of the same name.
	if moved := granary(t, c, "user", "hand-over", "alice", "bob"); !strings.Contains(moved, "bob/alice-private") {
		t.Fatal(moved)
	}
	got, head, err := bob.Read(ctx, "bob/alice-private", "main", "weights.bin", 0, 0)
	must(t, err)
	if !bytes.Equal(got, data) || head != snapshot.Commit {
		t.Errorf("Bob has %d bytes at %s, and she left %s", len(got), head, snapshot.Commit)
	}

	granary(t, c, "user", "enable", "alice")
	everythingGives(401)
	uncollected(400)
	alice.Token = granary(t, c, "token", "create", "alice")
	must(t, alice.CreateRepo(ctx, "alice/again", true))
	_, err = alice.Revision(ctx, alice.repo, "main")
	refused(t, err, "not found")
	audited(t, c, "admin user.disable", "admin user.enable", "admin repo.move")
}

func TestAnOperatorAlwaysRemains(t *testing.T) {
	c := start(t, "--hosts=30")
	for _, args := range [][]string{{"user", "disable", "admin"}, {"user", "operator", "admin", "--remove"}} {
		_, err := c.Granary(args...)
		refused(t, err, "ask another operator")
	}
	olga := newTenant(t, c, "olga").Token
	_, err := c.GranaryAs(olga, "user", "operator", "olga")
	refused(t, err, "only an operator")

	// Each takes out the other at the same time.
	for round := range 5 {
		c.GranaryAs(olga, "user", "operator", "admin")
		c.Granary("user", "operator", "olga")
		other := make(chan error)
		go func() { _, err := c.GranaryAs(olga, "user", "operator", "admin", "--remove"); other <- err }()
		_, err := c.Granary("user", "operator", "olga", "--remove")
		if otherErr := <-other; (err == nil) == (otherErr == nil) {
			t.Fatalf("round %d: one must succeed: %v, %v", round, err, otherErr)
		}
	}
	c.Granary("user", "operator", "olga")
	_, err = c.GranaryAs(olga, "user", "disable", "admin")
	must(t, err)
	_, err = c.Granary("status")
	refused(t, err, "Invalid credentials")

	// The cluster's key brings the first operator back.
	var controls []string
	for _, n := range c.Nodes("control") {
		controls = append(controls, n.Name+"="+n.URL)
	}
	c.Token = granary(t, c, "admin-token", "--key", c.Dir+"/cluster.key", "--controls", strings.Join(controls, ","))
	audited(t, c, "admin operator.add", "olga user.disable", " operator.add")
}

func TestAnOrganisationMakesNewRepositoriesPrivate(t *testing.T) {
	c := start(t, "--hosts=30")
	outsider := newTenant(t, c, "outsider")
	granary(t, c, "org", "add", "lab")
	_, err := c.GranaryAs(outsider.Token, "org", "default", "lab", "private")
	refused(t, err, "only an admin")
	granary(t, c, "org", "default", "lab", "private")
	for _, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		_, err := c.Client(version).HF("upload", "lab/by-"+version, "accounts_test.go")
		must(t, err)
	}
	_, err = c.Client(cluster.Current).JavaScript(`import { createRepo } from "@huggingface/hub";
await createRepo({ repo: "lab/by-js", hubUrl: process.env.HF_ENDPOINT, accessToken: process.env.HF_TOKEN });`)
	must(t, err)
	_, err = c.Client(cluster.Current).Python(`from huggingface_hub import *
create_repo("lab/open", private=False)
create_repo("admin/own")
duplicate_repo("lab/open", "lab/copy")
assert len(list(list_models(author="lab"))) == 6`)
	must(t, err)
	if got := outsider.listed(); got != "admin/own lab/open outsider/private" {
		t.Errorf("an outsider sees %s", got)
	}
	audited(t, c, "admin org.set")
}

// listed gives the names of all the models that the tenant can find, in order.
func (u tenant) listed() string {
	var models []struct{ ID string }
	must(u.t, u.Do(u.t.Context(), u.API("", http.MethodGet, "/api/models", nil), stockmimic.JSON(&models)))
	var names []string
	for _, m := range models {
		names = append(names, m.ID)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}
