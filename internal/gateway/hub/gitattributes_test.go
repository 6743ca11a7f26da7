package hub

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/must"
)

func TestLFSRulesAgreeWithGit(t *testing.T) {
	dir, git := newGit(t)
	some := picker()
	for range 300 {
		var text string
		for range 4 {
			text += some(1, "", "", "", "", "!", "/", "#", " ") +
				some(1, "", some(3, "/", "a", "b", "*", "**", "?", "*.bin", "a*", "[ab]", "[!a]", "a[[:space:]]b", `\[x]`)+some(1, "", "", "", "/"), `"a b"`, "*") +
				some(1, "", " ", "\t") + some(2, " ", "filter=lfs", "filter=lfs", "-filter", "!filter", "filter=other", "-text") + some(1, "", "\n", "\r\n")
		}
		paths := make([]string, 60)
		for i := range paths {
			paths[i] = some(4, "/", "a", "b", "c", "ab", "a.bin", "[x]", "a b", "#a")
		}
		must.Do(os.WriteFile(filepath.Join(dir, repos.AttributesPath), []byte(text), 0o600))
		answers := strings.Split(git(strings.Join(paths, "\x00"), "check-attr", "-z", "--stdin", "filter"), "\x00")
		rules := must.Get(parseLFSRules(t.Context(), text))
		for i, path := range paths {
			if want := answers[3*i+2]; must.Get(rules.large(t.Context(), path)) != (want == "lfs") {
				t.Fatalf("with %q, git says %s of %q", text, want, path)
			}
		}
	}
}

func TestPreuploadFollowsTheCommittedRules(t *testing.T) {
	r := newRig(t)
	want := func(modes map[string]string) {
		t.Helper()
		for path, mode := range modes {
			body := must.Get(json.Marshal(object{"files": []object{{"path": path, "size": 4, "sample": []byte("text")}}}))
			if got := r.want(200, "ann", "POST "+model+"/preupload/main", string(body)).body; !strings.Contains(got, `"uploadMode":"`+mode) {
				t.Errorf("%s must be %s: %s", path, mode, got)
			}
		}
	}
	want(map[string]string{"a/w.bin": "lfs", "a.csv": "regular"}) // as in a repository from before version 2, there is no file
	r.commit(file(repos.AttributesPath, []byte("* filter=lfs\n*.bin -filter\n")))
	want(map[string]string{"a/w.bin": "regular", "a.csv": "lfs", "README.md": "regular", ".gitattributes": "regular", "a/.gitattributes": "regular"})
	r.commit(file(repos.AttributesPath, []byte("*.csv filter=lfs\n"+strings.Repeat("# more than the hub reads\n", maxRuleFile/10))))
	want(map[string]string{"a.csv": "lfs", "a.txt": "regular"})
	r.hub.Reader = failing{r.Reader, 0}
	want(map[string]string{"a/w.bin": "lfs", "a.csv": "regular"})

	r.want(200, "ann", "POST /api/repos/create", `{"name": "new"}`)
	if got := r.want(200, "ann", "GET /ann/new/resolve/main/.gitattributes", "").body; got != defaultAttributes {
		t.Errorf("a new repository has %q", got)
	}
}
