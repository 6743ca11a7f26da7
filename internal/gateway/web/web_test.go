package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/tensordiff"
	"granary/internal/shardio"
)

type browser struct {
	*ingesttest.Rig
	site *hub.Server
}

// searchMemory is what the smallest gateway has.
const searchMemory = 15 << 20

func newBrowser(t *testing.T) browser { return browse(ingesttest.New(t)) }

func browse(r *ingesttest.Rig) browser { return browseWith(r, r.Reader) }

func browseWith(r *ingesttest.Rig, source reporead.Source) browser {
	auth := &api.Auth{Cluster: r.Cluster}
	hubAPI := hub.New(hub.Config{Auth: auth, Files: r.Store, Reader: r.Reader})
	hubAPI.Fallback = New(Config{Auth: auth, Files: r.Store, Reader: source, Operators: admin.New(auth), SearchMemory: searchMemory,
		Tensors: tensordiff.Comparer{Files: r.Reader, Index: bundleread.New(r.Cluster, shardio.New(r.Cluster)).Index}})
	return browser{r, hubAPI}
}

// visit sends a form, if there is one, with the token as the session's cookie.
func (b browser) visit(status int, token, path, form string, headers ...string) *httptest.ResponseRecorder {
	b.T.Helper()
	r, w := httptest.NewRequest("GET", path, nil), httptest.NewRecorder()
	if form != "" {
		r = httptest.NewRequest("POST", path, strings.NewReader(form))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	if token != "" {
		r.AddCookie(&http.Cookie{Name: api.SessionCookie, Value: token})
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	b.site.ServeHTTP(w, r)
	if w.Code != status {
		b.T.Fatalf("%s: got %d, want %d\n%s", path, w.Code, status, w.Body)
	}
	return w
}

const markup = `<img src=x onerror=alert(1)><script>alert(1)</script>`

func TestPagesKeepTextAsTextAndSecretsSecret(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.User("bob")
	name := strings.ReplaceAll(markup, "/", "")
	commit := committing.MakeCommit{User: ann.User, Repo: ann.Repo, Summary: markup, Description: markup, Card: repos.Card{Tags: []string{markup}}, Changes: []trees.Change{
		{Path: "README.md", Kind: trees.Inline, Content: []byte("# Card\n" + markup)},
		{Path: name + "/" + name, Kind: trees.Inline, Content: []byte(markup)},
	}}
	commit.NewPull = true
	ingesttest.Do(b.Rig, commit)
	commit.NewPull = false
	id := ingesttest.Do(b.Rig, commit).ID
	ingesttest.Do(b.Rig, branching.CreateRef{User: ann.User, Repo: ann.Repo, Tag: true, Name: "<script>"})
	for _, path := range []string{
		"", "/tree/main", "/tree/refs%2Fpr%2F1/", "/tree/main/" + url.PathEscape(name), "/commits/main", "/commit/" + id.String(),
		"/refs", "/discussions", "/discussions/1",
	} {
		w := b.visit(200, "ann", "/ann/model"+path, "")
		if page := w.Body.String(); strings.Contains(page, "<script>") || regexp.MustCompile(`<[^<>]* onerror=[^"]*>`).MatchString(page) {
			t.Errorf("%s holds a user's markup:\n%s", path, page)
		} else if w.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s has no policy", path)
		}
		b.visit(404, "bob", "/ann/model"+path, "")
		b.visit(401, "", "/ann/model"+path, "")
	}
	for _, path := range []string{"/", "/models?q=mod", "/ann"} {
		if !strings.Contains(b.visit(200, "ann", path, "").Body.String(), "ann/model") || strings.Contains(b.visit(200, "bob", path, "").Body.String(), "ann/model") {
			t.Errorf("%s shows the wrong repositories", path)
		}
		b.visit(401, "", path, "")
	}
	for _, path := range []string{"/nobody", "/ann/model/tree/none", "/ann/model/blob/main/none", "/ann/model/discussions/9", "/ann/model/none"} {
		b.visit(404, "ann", path, "")
	}
	b.visit(403, "ann", "/status", "")
	b.visit(200, "", "/static/style.css", "")
}

func TestSessionsAndTokens(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.visit(401, "", "/login", "token=wrong")
	for next, want := range map[string]string{"/ann/model?x=1": "/ann/model?x=1", "//example.com": "/", `/\example.com`: "/", "https://example.com": "/"} {
		w := b.visit(303, "", "/login", "token=ann&next="+url.QueryEscape(next))
		if cookie := w.Result().Cookies()[0]; w.Header().Get("Location") != want || !cookie.HttpOnly || cookie.SameSite != http.SameSiteLaxMode {
			t.Errorf("signing in for %s gave %v", next, w.Header())
		}
	}
	b.visit(403, "ann", "/settings/tokens", "days=0", "Sec-Fetch-Site", "cross-site")
	b.visit(403, "ann", "/login/device", "answer=approve", "Origin", "http://elsewhere.test")

	create := func(by, form string) (string, accounts.Token) {
		secret := secretPattern.FindString(b.follow(by, b.visit(303, by, "/settings/tokens", form)).Body.String())
		return secret, ingesttest.Get(b.Rig, accounts.Identify{Hash: accounts.HashToken(secret)}).Token
	}
	brief, _ := create("ann", "name=brief&access=write&days=1")
	reader, token := create(brief, "name=reader&access=read&days=0")
	if !token.ExpiredAt(time.Now().Add(25*time.Hour)) || token.User != ann.User {
		t.Errorf("a token made one that outlives it: %+v", token)
	}
	b.visit(403, reader, "/settings/tokens", "access=write&days=0")
	b.visit(403, reader, "/login/device", "answer=approve&access=write&user_code=AAAA-AAAA-AAAA")
	b.visit(303, "ann", "/settings/tokens/revoke", fmt.Sprint("id=", token.ID))
	b.visit(401, reader, "/settings/tokens", "")
}

func TestACardsDrawingsAndFormulasAreNoWords(t *testing.T) {
	card := document{locate: func(_, path string) string { return path }}
	got := string(card.render(`<svg/><s1> <svg><svg><g></g></svg><path d="M0"/></svg><math><mrow>x</mrow></math></svg> <unk>`))
	if want := "<p>&lt;s1&gt; x &lt;unk&gt;</p>\n"; got != want {
		t.Errorf("it became %q", got)
	}
}

func TestCardsAreCleanedAndLinked(t *testing.T) {
	card := (&webPage{Repo: repos.Repo{Name: "a/b"}, Rev: "v/1"}).document("README.md")
	for source, want := range map[string]string{
		"[x](docs/a%20b.md#top)":                   `href="/a/b/blob/v%2F1/docs/a%20b.md#top"`,
		"![x](./plot.png)":                         `src="/a/b/resolve/v%2F1/plot.png"`,
		`<img src="../../../logout" alt="x">`:      `src="/a/b/resolve/v%2F1/logout"`,
		"[x](https://example.com/a)":               `href="https://example.com/a"`,
		"|a|\n|-:|\n|1|":                           `<td align="right">1</td>`,
		"<details><summary>x</summary>":            "<details><summary>",
		"<center>an <unk></center>":                "an &lt;unk&gt;",
		"a <name>, <title> or <svg> <s1> **ends**": "a &lt;name&gt;, &lt;title&gt; or &lt;svg&gt; &lt;s1&gt; <strong>ends</strong>",
		"a <title of it>, <input> </title_end> b":  "a &lt;title of it&gt;, &lt;input&gt; &lt;/title_end&gt; b",
		"a <title of paper = X> **b**":             "a &lt;title of paper = X&gt; <strong>b</strong>",
		"a <script lang=python> <iframe/> **b**":   "a &lt;script lang=python&gt; &lt;iframe/&gt; <strong>b</strong>",
		"a <script x='><img src=y>'> b":            "a &lt;script x=&#39;&gt;&lt;img src=y&gt;&#39;&gt; b",
		"[x](y) by <a person>, <img of it>":        "</a> by &lt;a person&gt;, &lt;img of it&gt;",
		"a <style> b <style>p{}</style>c":          "<p>a &lt;style&gt; b c</p>",
		"a<style>p{}</style> <style> **b**":        "<p>a &lt;style&gt; <strong>b</strong></p>",
		"<center>a<center> <center>b</center>":     "a b",
		"a <big><big>b</big></big> <big/>c":        "<p>a b c</p>",
		"a <video> b <video src=c></video>":        "<p>a &lt;video&gt; b </p>",
		"a<STYLE>p{}</Style>b<font size=2>c":       "<p>abc</p>",
	} {
		if got := string(card.render(source)); !strings.Contains(got, want) {
			t.Errorf("%q became %s", source, got)
		}
	}
	for _, source := range []string{
		"[x](javascript:alert(1))", `<a href=" JaVaScRiPt:alert(1)">x</a>`, markup, `<iframe src="/alert"></iframe>`,
		`<form action="/alert"><button>x</button></form>`, `<p style="background:url(/alert)">x</p>`, `<svg onload=alert(1)>`,
	} {
		if got := string(card.render(source)); strings.Contains(got, "alert") {
			t.Errorf("%q became %s", source, got)
		}
	}
}

func TestShellWordSurvivesAShell(t *testing.T) {
	for _, name := range []string{"plain.txt", "a b", "it's", "$HOME", "`echo x`", `a\b;"c"`, "*", "é"} {
		if out, err := exec.Command("sh", "-c", "printf %s "+shellWord(name)).Output(); err != nil || string(out) != name {
			t.Errorf("%q came back as %q (%v)", name, out, err)
		}
	}
}

func TestOnlyAbsurdMarkdownIsLeftUnparsed(t *testing.T) {
	for _, unit := range []string{"[a](", "> ", "*a_ ", "*a_\n", "[a](<b", "a <!--\n", "[^a]\n\n", "www._"} {
		if got := (document{}).render(strings.Repeat(unit, maxMarkdown/len(unit))); !strings.HasPrefix(string(got), "<pre>") {
			t.Errorf("a card of nothing but %q was parsed", unit)
		}
	}
	if got := (document{}).render("[a]: /" + strings.Repeat("x", 100_000) + strings.Repeat("\n\n[a]", 30_000)); !strings.HasPrefix(string(got), "<pre>") {
		t.Error("a card that repeats one long link was rendered")
	}
	for shape, source := range map[string]string{
		"empty lines in a deep list":      strings.Repeat("- ", 30) + "a" + strings.Repeat("\n", 30_000),
		"empty lines in nested footnotes": strings.Repeat("[^a]: ", 30) + "a" + strings.Repeat("\n", 30_000),
		"deep quotes in a footnote":       "[^a]: " + strings.Repeat(">", 30_000),
		"rows that lack most cells":       strings.Repeat("a|", 9) + "\n" + strings.Repeat("-|", 9) + strings.Repeat("\na", 30_000),
	} {
		if parseIfAffordable([]byte(source)) != nil {
			t.Errorf("a card of %s was parsed", shape)
		}
	}
	if parseIfAffordable([]byte("```\n"+strings.Repeat(`"<|a|>", `, 100)+strings.Repeat("\n1,", 100)+"\n```")) == nil {
		t.Error("a listing with many bars was taken for a table")
	}
	outline := "- Results\n  - By task\n    1. See https://example.com/a or www.example.com\n\n       > A note\n\n"
	if got := (document{}).render(strings.Repeat(outline, maxMarkdown/len(outline))); !strings.HasPrefix(string(got), "<ul>") {
		t.Error("a long outline was not parsed")
	}
	row := "| [some_model-7b](https://example.com/some_model-7b) | **71.2** | 8.5 | 33.0 | `bf16` |\n"
	if got := (document{}).render("|a|b|c|d|e|\n|-|-|-|-|-|\n" + strings.Repeat(row, 500)); !strings.HasPrefix(string(got), "<table>") {
		t.Error("a long table was not parsed")
	}
}
