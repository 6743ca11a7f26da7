package committing_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// Git itself builds the same history, and must arrive at the same ids.
func TestCommitIDsAreGits(t *testing.T) {
	r, dir := catalogtest.New(t), t.TempDir()
	git := func(input string, args ...string) string {
		cmd := exec.Command("git", args...)
		cmd.Dir, cmd.Stdin = dir, strings.NewReader(input)
		cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1"}
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("git %v: %v\n%s", args, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	var script strings.Builder
	header := func(message string) {
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter admin <admin@users.granary.invalid> %d +0000\ndata %d\n%s\n", r.Now.Unix(), len(message), message)
	}
	repo := r.NewRepo("admin/m")
	header("initial commit\n")

	// Git sorts a folder as if its name ended in a slash.
	names := []string{"a.txt", "a/b", "a-b", "a0", "ab/c/d/e", "Z", "é ü/日本語.md", "empty", "sp ace/%20+"}
	for i := range 3000 {
		names = append(names, fmt.Sprintf("big/%d", i))
	}
	for round := range 3 {
		r.Now = r.Now.Add(90 * time.Minute)
		cmd := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "Änderung", Description: "two\nlines"}
		header("Änderung\n\ntwo\nlines\n")
		if round == 2 {
			cmd.Changes = []trees.Change{{Path: "ab/c/d/e"}, {Path: "a/"}, {Path: "big/77"}}
			script.WriteString("D ab/c/d/e\nD a\nD big/77\n")
			names = []string{"a"}
		}
		for i, name := range names {
			if round == 1 && i%7 != 0 {
				continue
			}
			content, kind := fmt.Sprint(name, round), trees.Inline
			if name == "empty" {
				content = ""
			} else if i < 30 {
				kind += trees.EntryKind(i % 3)
			}
			cmd.Changes = append(cmd.Changes, r.Put(repo, name, kind, content))
			if kind == trees.Large {
				content = fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256([]byte(content)), len(content))
			}
			fmt.Fprintf(&script, "M 100644 inline %s\ndata %d\n%s\n", name, len(content), content)
		}
		catalogtest.Do(r, cmd)
	}
	git("", "init", "--bare", "-q")
	git(script.String(), "fast-import", "--quiet")
	git("", "fsck", "--strict")

	head := catalogtest.Ask(r, revisions.Resolve{Repo: repo})
	var ids, entries []string
	for _, c := range catalogtest.Ask(r, browsing.History{Repo: repo, From: head.ID}) {
		ids = append(ids, c.ID.String())
	}
	if want := git("", "rev-list", "main"); strings.Join(ids, "\n") != want {
		t.Errorf("history is %v, but git's is %s", ids, want)
	}
	for _, e := range r.List(repo, head.Root, 97) {
		kind := "100644 blob"
		if e.Kind == trees.Folder {
			kind = "040000 tree"
		}
		entries = append(entries, fmt.Sprintf("%s %s\t%s\x00", kind, e.Oid, e.Name))
	}
	if strings.Join(entries, "") != git("", "ls-tree", "-rtz", "main") {
		t.Error("the listing differs from git's")
	}
}
