package web

import (
	"fmt"
	"html"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/ingest/ingesttest"
)

var secretPattern = regexp.MustCompile(`hf_\w{20,}`)

// follow goes where a redirect points, with the cookies that it set.
func (b browser) follow(token string, w *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	b.T.Helper()
	cookies := "granary_session=" + token
	for _, cookie := range w.Result().Cookies() {
		cookies += "; " + cookie.Name + "=" + cookie.Value
	}
	return b.visit(200, "", w.Header().Get("Location"), "", "Cookie", cookies)
}

func (b browser) says(w *httptest.ResponseRecorder, want string) {
	b.T.Helper()
	if !strings.Contains(w.Body.String(), want) {
		b.T.Errorf("the page does not say %q:\n%s", want, w.Body)
	}
}

func TestANewTokenIsShownOnceOnAPageThatIsSafeToReload(t *testing.T) {
	b := newBrowser(t)
	b.User("ann")
	b.User("bob")
	made := b.visit(303, "ann", "/settings/tokens", "name=laptop&days=0")
	if secretPattern.MatchString(b.follow("bob", made).Body.String()) {
		t.Error("the next user of the browser was shown the token")
	}
	shown := b.follow("ann", made)
	if !secretPattern.MatchString(shown.Body.String()) || shown.Result().Cookies()[0].MaxAge >= 0 {
		t.Errorf("the token was not shown, or stays in a cookie: %v", shown.Header())
	}
	if page := b.visit(200, "ann", "/settings/tokens", "").Body.String(); strings.Count(page, ">laptop<") != 1 || secretPattern.MatchString(page) {
		t.Errorf("after a reload the page is\n%s", page)
	}
}

func TestTheDevicePageReportsWhatHappened(t *testing.T) {
	b := newBrowser(t)
	b.User("ann")
	answer := func(status int, code, answer string) *httptest.ResponseRecorder {
		return b.visit(status, "ann", "/login/device", "user_code="+code+"&answer="+answer)
	}
	collect := func(secret string) bool {
		return ingesttest.Do(b.Rig, accounts.ClaimDevice{Code: accounts.UserCode(secret), Hash: accounts.HashToken(secret), Secret: secret})
	}
	laptop := accounts.UserCode("laptop")
	answer(400, "short", "approve")
	approved := answer(303, strings.ToLower(strings.ReplaceAll(laptop, "-", "")), "approve")
	b.says(b.follow("ann", approved), "No device has collected")
	collect("laptop")
	b.says(b.follow("ann", approved), "Approved")
	for _, again := range []string{"approve", "deny"} {
		b.says(answer(409, laptop, again), "still signed in")
	}
	if ingesttest.Do(b.Rig, accounts.ClaimDevice{Code: laptop, Hash: accounts.HashToken("second"), Secret: "laptop"}) {
		t.Error("a used code gave a second token")
	}

	refused := answer(303, accounts.UserCode("phone"), "deny")
	b.says(b.follow("ann", refused), "No device has collected")
	collect("phone")
	b.says(b.follow("ann", refused), "No device is signed in")
}

func TestEveryTabKeepsTheRevision(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	for _, card := range []string{"The release", "Work in progress"} {
		ingesttest.Do(b.Rig, committing.MakeCommit{User: ann.User, Repo: ann.Repo, Summary: "card", Changes: []trees.Change{
			{Path: "README.md", Kind: trees.Inline, Content: []byte(card)},
		}})
		if card == "The release" {
			ingesttest.Do(b.Rig, branching.CreateRef{User: ann.User, Repo: ann.Repo, Tag: true, Name: "v/1+a"})
		}
	}
	w := b.visit(200, "ann", "/ann/model/tree/v%2F1+a", "")
	for _, tab := range []string{"Discussions", "Branches and tags", "History", "Card"} {
		link := regexp.MustCompile(`href="([^"]*)" [^>]*>` + tab + "<").FindStringSubmatch(w.Body.String())
		w = b.visit(200, "ann", html.UnescapeString(link[1]), "")
	}
	b.says(w, "The release")
	b.says(w, "--revision v/1&#43;a ann/model")
}

func TestAFolderMarksPurgedFiles(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	f := b.Push(ann, []byte("weights"))
	ingesttest.Do(b.Rig, purging.Purge{User: ann.User, Repo: ann.Repo, SHA256s: []catalog.SHA256{f.SHA256}})
	b.says(b.visit(200, "ann", "/ann/model/tree/main", ""), ">deleted<")
}

func TestStorageSaysHowMuchIsLeft(t *testing.T) {
	whole := leaderapi.BundleInfo{State: "placed", Reach: &leaderapi.Reach{Shards: 30}}
	for _, c := range []struct {
		state    string
		reach    *leaderapi.Reach
		says     string
		readable bool
	}{
		{"degraded", &leaderapi.Reach{Shards: 29}, "can lose 19 more", true},
		{"degraded", &leaderapi.Reach{Shards: 10}, "can lose 0 more", true},
		{"degraded", &leaderapi.Reach{Shards: 9}, "cannot be read", false},
		{"degraded", nil, "one or more shards", true},
		{"staged", &leaderapi.Reach{Copies: 3}, "on their way", true},
		{"staged", &leaderapi.Reach{Copies: 1}, "fewer than 3 copies", true},
		{"staged", &leaderapi.Reach{}, "cannot be read", false},
		{"lost", &leaderapi.Reach{}, "cannot be rebuilt", false},
	} {
		lines, readable := describeStorage([]leaderapi.BundleInfo{whole, {State: c.state, Reach: c.reach}})
		if len(lines) != 2 || !strings.Contains(lines[0].Text, c.says) || readable != c.readable {
			t.Errorf("%s with %v within reach: %s", c.state, c.reach, fmt.Sprint(lines, readable))
		}
	}
}
