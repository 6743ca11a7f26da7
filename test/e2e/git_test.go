package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// gitUser runs git with none of this machine's settings, and with a token as its password.
type gitUser struct {
	t           *testing.T
	home, token string
}

func newGitUser(t *testing.T, token string) gitUser {
	needProgram(t, "git-lfs")
	g := gitUser{t, t.TempDir(), token}
	g.run(".", "lfs", "install", "--skip-repo")
	g.run(".", "config", "--global", "credential.helper", `!f() { echo username=anyone; echo "password=$TOKEN"; }; f`)
	return g
}

func (g gitUser) command(dir string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(g.t.Context(), "git", args...)
	cmd.Dir = filepath.Join(g.home, dir)
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + g.home, "TOKEN=" + g.token, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0",
		"GIT_AUTHOR_NAME=a", "GIT_COMMITTER_NAME=a", "EMAIL=a@example.com"}
	return cmd
}

func (g gitUser) try(dir string, args ...string) (string, error) {
	cmd := g.command(dir, args...)
	var problems bytes.Buffer
	cmd.Stderr = &problems
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w\n%s", strings.Join(args, " "), err, &problems)
	}
	return strings.TrimSpace(string(out)), err
}

func (g gitUser) run(dir string, args ...string) string {
	g.t.Helper()
	out, err := g.try(dir, args...)
	must(g.t, err)
	return out
}

// commits lists every commit that a clone holds and that came from its origin, reachable or not, with the parent that it shows.
func (g gitUser) commits(dir string) []string {
	args := []string{"log", "--no-walk", "--invert-grep", "--grep=^mine", "--format=%H %P"}
	for line := range strings.Lines(g.run(dir, "cat-file", "--batch-all-objects", "--batch-check=%(objecttype) %(objectname)")) {
		if id, ok := strings.CutPrefix(strings.TrimSpace(line), "commit "); ok {
			args = append(args, id)
		}
	}
	return slices.Sorted(strings.SplitSeq(g.run(dir, args...), "\n"))
}

func TestGitClonesAndPullsWhatHFUploaded(t *testing.T) {
	c := start(t)
	client, source, rng := c.Client(cluster.Current), t.TempDir(), rand.NewChaCha8([32]byte{1})
	write := func(name string, content []byte) {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(source, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(source, name), content, 0o600))
	}
	noise := func(n int) []byte {
		b := make([]byte, n)
		_, _ = rng.Read(b)
		return b
	}
	send := func() {
		_, err := client.HF("upload", "lab-data", source, "--repo-type", "dataset", "--private", "--delete", "*", "--commit-message", "Schritt ü")
		must(t, err)
	}
	write("weights.bin", noise(9*mib))
	write("empty", nil)
	write("a.txt", []byte("sorts before the folder a\r\n"))
	write("a/b c/é.txt", bytes.Repeat([]byte("long text\n"), 90_000))
	for i := range 100 {
		write(fmt.Sprintf("a/%d.json", i), fmt.Appendf(nil, "%*d", 100*i, i))
	}
	send()

	url := c.Endpoint + "/datasets/admin/lab-data"
	g := newGitUser(t, strings.TrimSpace(granary(t, c, "token", "create", "admin", "--read-only")))
	check := func() {
		t.Helper()
		g.run("copy", "fsck", "--strict", "--full")
		if out, err := exec.Command("diff", "-r", "-x", ".git", "-x", ".gitattributes", source, filepath.Join(g.home, "copy")).CombinedOutput(); err != nil {
			t.Fatalf("the clone differs from the upload: %s", out)
		}
		if changed := g.run("copy", "status", "--porcelain"); changed != "" {
			t.Fatalf("git finds changes in its own checkout: %s", changed)
		}
	}
	g.run(".", "clone", url, "copy")
	check()
	write("weights.bin", noise(3*mib))
	write("a/7.json", []byte("{}"))
	must(t, os.Remove(filepath.Join(source, "a.txt")))
	send()
	g.run("copy", "pull", "--ff-only")
	check()
	// The commit, two folders and two files.
	if loose, _, _ := strings.Cut(g.run("copy", "count-objects"), " "); loose != "5" {
		t.Errorf("the pull brought %s objects", loose)
	}

	// No rule names this large file yet.
	write("rows.csv", bytes.Repeat([]byte("a,b\n"), mib))
	send()
	g.run("copy", "pull", "--ff-only")
	check()

	// A branch that takes a tag's name does not change what the name gives.
	for _, args := range [][]string{{"tag", "create", "admin/lab-data", "v1"}, {"branch", "create", "admin/lab-data", "v1", "--revision", g.run("copy", "rev-parse", "HEAD~")}} {
		_, err := client.HF(slices.Concat([]string{"repos"}, args, []string{"--repo-type", "dataset"})...)
		must(t, err)
	}
	g.run(".", "clone", "--branch", "v1", url, "release")
	if g.run("release", "rev-parse", "HEAD") != g.run("copy", "rev-parse", "HEAD") {
		t.Error("git cloned the branch, and not the tag")
	}

	g.run("copy", "commit", "--allow-empty", "-m", "mine")
	_, err := g.try("copy", "push")
	refused(t, err, "hf upload admin/lab-data . --repo-type dataset")

	granary(t, c, "user", "add", "eve")
	eve := newGitUser(t, strings.TrimSpace(granary(t, c, "token", "create", "eve")))
	_, err = eve.try(".", "clone", url+".git")
	refused(t, err, "not found")
	_, err = newGitUser(t, "wrong").try(".", "clone", url)
	refused(t, err, "a token that can read the repository")

	// Knowing a large file's hash does not fetch it through another repository.
	hub := &stockmimic.Client{Endpoint: c.Endpoint, Token: eve.token}
	must(t, hub.CreateRepo(t.Context(), "eve/own", false))
	pointer := g.run("copy", "cat-file", "blob", "HEAD:weights.bin")
	sum := strings.TrimPrefix(strings.Fields(pointer)[3], "sha256:")
	if err := hub.Do(t.Context(), hub.API("", "GET", "/eve/own.git/info/lfs/objects/"+sum, nil), nil); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("asking for another repository's file gave %v", err)
	}
}

// Each fetch is made from the hub and from git's own copy of the repository, and must bring the same commits.
func TestShallowFetchesMatchGitsOwnServer(t *testing.T) {
	const repo = "admin/history"
	c, rng := start(t), rand.New(rand.NewPCG(1, 2))
	hub, g := goClient(c), newGitUser(t, c.Token)
	must(t, hub.CreateRepo(t.Context(), repo, true))
	post := func(path string, body any) {
		must(t, hub.Do(t.Context(), hub.API("", "POST", "/api/models/"+repo+path, body), nil))
	}
	branches, made := []string{"main"}, 0
	grow := func(commits int) {
		for range commits {
			made++
			branch := branches[rng.IntN(len(branches))]
			id, err := hub.Commit(t.Context(), repo, stockmimic.Commit{Branch: branch, Summary: fmt.Sprint("commit ", made),
				Add: []hubapi.Added{{Path: fmt.Sprintf("%d/%d.txt", rng.IntN(3), rng.IntN(3)), Inline: true, Content: fmt.Append(nil, made%7)}}})
			must(t, err)
			if rng.IntN(3*len(branches)*len(branches)) == 0 {
				branches = append(branches, fmt.Sprint("exp-", made))
				post("/branch/"+branches[len(branches)-1], map[string]any{"startingPoint": id})
			}
		}
	}
	grow(3)
	post("/tag/main", map[string]any{"tag": "first"})
	time.Sleep(1100 * time.Millisecond)
	since := fmt.Sprint("--shallow-since=", time.Now().Format(time.RFC3339))
	grow(450) // more than the hub reads at once
	g.run(".", "clone", "--mirror", c.Endpoint+"/"+repo, "mirror")
	g.run("mirror", "fsck", "--strict", "--full")

	for i, first := range [][]string{{}, {"--depth=1"}, {"--depth=5", "--no-single-branch"}, {since}, {"--shallow-exclude=first"}, {"--depth=2", "--branch=first"}} {
		ours, theirs := fmt.Sprint("ours-", i), fmt.Sprint("theirs-", i)
		g.run(".", slices.Concat([]string{"clone", c.Endpoint + "/" + repo, ours}, first)...)
		g.run(".", slices.Concat([]string{"clone", "file://" + filepath.Join(g.home, "mirror"), theirs}, first)...)
		for j := 0; i == 0 && j < 40; j++ { // commits that the hub does not know make the client ask several times
			g.run(ours, "commit", "--allow-empty", "-m", fmt.Sprint("mine ", j))
		}
		done := first
		for range 8 {
			g.run(ours, "fsck", "--strict", "--full")
			if got, want := g.commits(ours), g.commits(theirs); !slices.Equal(got, want) {
				t.Fatalf("after %v, the clone has %d commits, and git's own server gives %d or others", done, len(got), len(want))
			}
			grow(rng.IntN(8))
			g.run("mirror", "fetch")
			next := [][]string{{}, {}, {"--depth=1"}, {"--depth=7"}, {"--deepen=3"}, {"--depth=2147483647"}}[rng.IntN(6)]
			g.run(ours, append([]string{"fetch", "--no-tags"}, next...)...)
			g.run(theirs, append([]string{"fetch", "--no-tags"}, next...)...)
			done = append(done, fmt.Sprint("fetch", next))
		}
	}

	// A squash takes commits away that the client names, and a pull request's head is fetched by name.
	must(t, hub.Squash(t.Context(), repo))
	post("/discussions", map[string]any{"title": "a change", "pullRequest": true})
	g.run("ours-1", "fetch", "origin", "+main:squashed", "refs/pr/1:pr")
	g.run("ours-1", "fsck", "--strict", "--full")
	if count := g.run("ours-1", "rev-list", "--count", "squashed"); count != "1" {
		t.Errorf("the squashed branch has %s commits", count)
	}
}
