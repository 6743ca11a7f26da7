package preupload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/gateway/gittest"
	"granary/internal/must"
)

const byteOrderMark = "\ufeff"

func TestGitignoreAgreesWithGit(t *testing.T) {
	dir, git := gittest.NewRepo(t)
	some := gittest.Picker()
	for range 300 {
		text := some(1, "", "", byteOrderMark)
		for range 4 {
			text += some(1, "", "", "", "!", "/", "#", `\#`) +
				some(3, "/", "a", "b", "*", "**", "?", "*.log", "a*", "[ab]", "[!a]", "[a-c].log", "[[:digit:]]", `\[x]`, "[", "a b", `a\ `, "é", "{a,b}") +
				some(1, "", "", "", "/", "  ") + some(1, "", "\n", "\r\n")
		}
		paths := make([]string, 60)
		for i := range paths {
			paths[i] = some(4, "/", "a", "b", "c", "ab", "a.log", "1", "[x]", "a b", "a ", "#a", "éé", "{a,b}")
		}
		if err := os.WriteFile(filepath.Join(dir, ".gitignore"), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		ignored := strings.Split(git(strings.Join(paths, "\x00"), "check-ignore", "-z", "--stdin"), "\x00")
		rules, _ := parseGitignore(t.Context(), text)
		for _, path := range paths {
			if want := slices.Contains(ignored, path); must.Get(rules.ignores(t.Context(), path)) != want {
				t.Fatalf("with %q, git says %v of %q", text, want, path)
			}
		}
	}
}

func FuzzGitignore(f *testing.F) {
	f.Add("*.log\n!keep.log\n/a/**/[!b]\\ \n", "a/x/keep.log")
	f.Fuzz(func(t *testing.T, text, path string) {
		if rules, err := parseGitignore(t.Context(), text+"\n!*\n"); err == nil && must.Get(rules.ignores(t.Context(), path)) {
			t.Errorf("a last rule that admits everything does not admit %q", path)
		}
	})
}
