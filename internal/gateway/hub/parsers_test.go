package hub

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// newGit makes a git repository. Its function runs git there, and allows the status 1, which is an answer too.
func newGit(t *testing.T) (dir string, git func(input string, args ...string) string) {
	dir = t.TempDir()
	git = func(input string, args ...string) string {
		cmd := exec.Command("git", args...)
		cmd.Dir, cmd.Stdin, cmd.Env = dir, strings.NewReader(input), []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1"}
		out, err := cmd.Output()
		if err != nil && (cmd.ProcessState == nil || cmd.ProcessState.ExitCode() != 1) {
			t.Fatal(err)
		}
		return string(out)
	}
	git("", "init", "-q")
	return dir, git
}

// picker returns a function that joins 1 to most random picks.
func picker() func(most int, between string, from ...string) string {
	rng := rand.New(rand.NewPCG(1, 0))
	return func(most int, between string, from ...string) string {
		parts := make([]string, 1+rng.IntN(most))
		for i := range parts {
			parts[i] = from[rng.IntN(len(from))]
		}
		return strings.Join(parts, between)
	}
}

func TestGitignoreAgreesWithGit(t *testing.T) {
	dir, git := newGit(t)
	some := picker()
	for range 300 {
		text := some(1, "", "", bom)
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

func TestCards(t *testing.T) {
	const card = "---\nlicense: mit\ntags:\n- 日本語\n- 7\nlanguage: no\ndate: 2024-01-02\nloss: .nan\nnames: {0: cat}\n---\n# Title\n"
	const want = `{"date":"2024-01-02","language":"no","license":"mit","loss":".nan","names":{"0":"cat"},"tags":["日本語","7"]}`
	for _, readme := range []string{
		card, bom + card, "\n" + card, strings.ReplaceAll(card, "\n", "\r\n"), strings.ReplaceAll(card, "\n", "\r"),
		strings.ReplaceAll(card, "---", "--- "), strings.TrimSuffix(card, "\n# Title\n"),
	} {
		got, data, err := parseCard(metadataOf(readme), repos.Model)
		if err != nil || string(data) != want || !slices.Equal(got.Tags, []string{"license:mit", "日本語", "7", "no"}) {
			t.Errorf("%q gave %v %s %v", readme, got, data, err)
		}
	}
	for _, readme := range []string{"", "# Title\n---\na: [\n---\n", "---\n---\n", "---\n# nothing\n---\n", "---\nno end"} {
		if _, data, err := parseCard(metadataOf(readme), repos.Model); data != nil || err != nil {
			t.Errorf("%q gave %s %v", readme, data, err)
		}
	}
	bomb := "a0: &a0 [x, x]\n"
	for i := range 40 {
		bomb += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	for _, metadata := range []string{"a: [\n", "- a list\n", bomb, "a: &a [*a]\n", "a: " + strings.Repeat("[", 100) + strings.Repeat("]", 100) + "\n"} {
		if _, _, err := parseCard(metadata, repos.Model); err == nil {
			t.Errorf("%.40q was accepted", metadata)
		}
	}
}

func FuzzCard(f *testing.F) {
	f.Add("---\nbase: &b {tags: x}\n<<: *b\nlibrary_name: [a, {b: c}]\n---\ntext")
	f.Fuzz(func(t *testing.T, readme string) {
		card, data, err := parseCard(metadataOf(readme), repos.Model)
		if len(card.Tags) > maxCardTags || len(data) > repos.MaxCardData || data != nil && (err != nil || !json.Valid(data) || data[0] != '{') {
			t.Errorf("got %v %s %v", card, data, err)
		}
	})
}

func FuzzCommitBody(f *testing.F) {
	f.Add(header + file("a", []byte("x")) + file("README.md", make([]byte, 5000)) + line("deletedFolder", object{"path": "b/"}) +
		line("lfsFile", object{"path": "c", "oid": strings.Repeat("ab", 32), "size": 1}))
	f.Fuzz(func(t *testing.T, text string) {
		body := commitBody{store: func(contents [][]byte) (out []files.FileInfo, _ error) {
			for _, content := range contents {
				out = append(out, files.FileInfo{SHA256: sha256.Sum256(content)})
			}
			return out, nil
		}}
		if body.read(strings.NewReader(text)) != nil {
			return
		}
		for _, c := range body.cmd.Changes {
			if trees.CheckPath(strings.TrimSuffix(c.Path, "/")) != nil || len(c.Content) > trees.MaxInline ||
				c.Kind == trees.Stored && c.SHA256 == (catalog.SHA256{}) {
				t.Errorf("accepted %+v", c)
			}
		}
	})
}
