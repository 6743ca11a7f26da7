package web

import (
	"encoding/json"
	"fmt"
	"html"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/branching"
	"granary/internal/gateway/filediff"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// numbered returns distinct lines, of which every nth has the suffix.
func numbered(lines, n int, suffix string) string {
	var text strings.Builder
	for i := range lines {
		fmt.Fprintf(&text, "token %013d", i)
		if i%n == 0 {
			text.WriteString(suffix)
		}
		text.WriteString("\n")
	}
	return text.String()
}

func TestDiffsSayWhatTheyLeaveOut(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.write(ann, "main", "vocab.txt", numbered(50_000, 100, ""))
	page := b.visit(200, "ann", "/ann/model/commit/"+b.write(ann, "main", "vocab.txt", numbered(50_000, 100, "!")).ID.String(), "")
	if added, removed := strings.Count(page.Body.String(), `class="add"`), strings.Count(page.Body.String(), `class="del"`); added != 500 || removed != 500 {
		t.Errorf("500 edits in a megabyte show as %d added lines and %d removed", added, removed)
	}
	for want, text := range map[string]string{
		"Not compared. A page compares 100 files of up to 1.0 MiB": strings.Repeat("x", filediff.MaxComparedFile+1),
		"100,000 lines each":             strings.Repeat("\n", filediff.MaxComparedLines+1),
		"1,001 more lines are not shown": numbered(6000, 1, ""),
		"Binary files are not compared":  "\xff\xfe",
	} {
		made := b.write(ann, "main", fmt.Sprint("a-", len(text)), text, "z.txt", want+" after\n")
		page := b.visit(200, "ann", "/ann/model/commit/"+made.ID.String(), "")
		b.says(page, want+" after")
		if !regexp.MustCompile(`<p class="muted">[^<]*` + want).MatchString(page.Body.String()) {
			t.Errorf("no note says %q", want)
		}
	}
	b.Push(ann, ingesttest.Noise(1, 2_000_000))
	b.Push(ann, ingesttest.Noise(2, 3_000_000))
	b.says(b.visit(200, "ann", "/ann/model/commit/main", ""), "2.0 MB → 3.0 MB")
}

func TestGitAppliesTheAPIsDiff(t *testing.T) {
	b := newBrowser(t)
	ann, dir := b.User("ann"), t.TempDir()
	old, now := numbered(20_000, 50, "")+"no line end", numbered(20_000, 50, "!")
	b.write(ann, "main", "a.txt", old)
	b.write(ann, "new", "a.txt", now, "b.txt", "+++ b\n")
	var reply struct{ Diff string }
	must.Do(json.Unmarshal(b.visit(200, "", "/api/models/ann/model/discussions/1?diff=1", "", "Authorization", "Bearer ann").Body.Bytes(), &reply))
	must.Do(os.WriteFile(filepath.Join(dir, "a.txt"), []byte(old), 0o600))
	apply := exec.Command("git", "apply")
	apply.Dir, apply.Stdin = dir, strings.NewReader(reply.Diff)
	if out, err := apply.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name, want := range map[string]string{"a.txt": now, "b.txt": "+++ b\n"} {
		if string(must.Get(os.ReadFile(filepath.Join(dir, name)))) != want {
			t.Errorf("%s came out wrong", name)
		}
	}
}

func TestMarkdownFilesAreRenderedWhereTheyLie(t *testing.T) {
	b := newBrowser(t)
	ann := b.User("ann")
	b.write(ann, "main", "assets/x.png", "x", "docs/Guide.MD", "---\ntitle: <b>\n---\n# Guide\n"+
		`<a href="next.md?a=1#top">next</a> [up](../README.md) ![x](/assets/x.png) [other](/bob/model) <img src="//example.com/y.png">`+
		"\n\n- [x] done\n- [ ] open\n\nClaim[^1] <input name=token> <input checked>\n\n[^1]: Source\n")
	page := b.visit(200, "ann", "/ann/model/blob/main/docs/Guide.MD", "")
	for _, want := range []string{
		"title: &lt;b&gt;", `<h1 id="guide">`, `href="/ann/model/blob/main/docs/next.md?a=1#top"`, `href="/ann/model/blob/main/README.md"`,
		`src="/ann/model/resolve/main/assets/x.png"`, `href="/bob/model"`, `<img>`,
		`<input type="checkbox" disabled checked> done`, `<input type="checkbox" disabled> open`, `href="#fn:1"`, `<li id="fn:1">`,
	} {
		b.says(page, want)
	}
	if n := strings.Count(page.Body.String(), "<input"); n != 2 {
		t.Errorf("the page has %d inputs", n)
	}
	b.says(b.visit(200, "ann", "/ann/model/blob/main/docs/Guide.MD?source=1", ""), "# Guide\n&lt;a href")
}

func TestACommentEndsWhereItEnds(t *testing.T) {
	for source, want := range map[string]string{
		"</article></section><section>x":     "<div>x</div>",
		"<table><tr><td><details>x</td>":     "<table><tr><td><details>x</details></td></tr></table>",
		`<div id="reply"/><a href="#reply">`: `<div id="c-reply"><a href="#c-reply" rel="nofollow"></a></div>`,
	} {
		if got := (document{anchors: "c-"}).render(source); strings.TrimSpace(string(got)) != want {
			t.Errorf("%q became %q", source, got)
		}
	}
}

func TestARevisionMayHaveSlashes(t *testing.T) {
	b := browse(ingesttest.NewAt(t, catalog.V1)) // which lets one name be the start of another
	ann := b.User("ann")
	for _, branch := range []string{"exp/lora", "old/run"} {
		ingesttest.Do(b.Rig, branching.CreateRef{User: ann.User, Repo: ann.Repo, Name: branch})
		b.write(ann, branch, "dir/a.txt", "on "+branch+".")
	}
	b.write(ann, "main", "dir/a.txt", "on old.")
	ingesttest.Do(b.Rig, branching.CreateRef{User: ann.User, Repo: ann.Repo, Tag: true, Name: "old"})
	b.write(ann, "new", "a.txt", "proposed")
	ingesttest.Do(b.Rig, catalog.RaiseVersion{To: catalog.Latest})
	for path, want := range map[string]string{
		"/tree/exp/lora": "--revision exp/lora ", "/tree/exp/lora/dir/": "/blob/exp%2Flora/dir/a.txt", "/blob/exp/lora/dir/a.txt": "on exp/lora.",
		"/blob/old/dir/a.txt": "on old.", "/blob/old/run/dir/a.txt": "on old/run.", "/blob/refs/pr/1/a.txt": "proposed",
		"/commits/exp/lora/": "Write dir/a.txt", "/": "has no card", "/discussions/": "Write a.txt",
	} {
		b.says(b.visit(200, "ann", "/ann/model"+path, ""), want)
	}
	b.says(b.visit(404, "ann", "/ann/model/tree/exp/lora/none", ""), "nothing named")
	b.says(b.visit(404, "ann", "/ann/model/tree/exp/none", ""), "no revision")
}

func TestOnlyABrowserGetsAPageForARefusedDownload(t *testing.T) {
	b := newBrowser(t)
	b.write(b.User("ann"), "main", "a b.txt", "secret")
	b.User("bob")
	const link, page = "/ann/model/resolve/main/a%20b.txt", "text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8"
	for _, accept := range []string{"", "*/*", "application/json", "text/html, image/gif, image/jpeg, */*; q=0.2"} {
		w := b.visit(401, "", link, "", "Accept", accept)
		b.says(w, `{"error":"every read from this hub needs a token`)
		if !strings.Contains(w.Header().Get("X-Error-Message"), "needs a token") {
			t.Errorf("a client that accepts %q got %v", accept, w.Header())
		}
	}
	b.says(b.visit(401, "revoked", link, "", "Accept", page), "Access token")
	b.says(b.visit(401, "", "/datasets/no/such/resolve/main/a", "", "Accept", page), `value="/datasets/no/such/blob/main/a?download=1"`)
	b.says(b.visit(404, "bob", link, "", "Accept", page), "<p>Repository not found")
	b.says(b.visit(404, "ann", link+".none", "", "Accept", page), "<p>This revision has nothing")
	next := regexp.MustCompile(`name="next" value="([^"]*)"`).FindStringSubmatch(b.visit(401, "", link, "", "Accept", page).Body.String())[1]
	if got := b.visit(200, "ann", html.UnescapeString(next), "").Header().Get("Refresh"); got != "0; url=http://example.com"+link {
		t.Errorf("after signing in, the page goes on to %q", got)
	}
}
