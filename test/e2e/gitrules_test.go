package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"granary/internal/client/stockmimic"
	"granary/internal/parallel"
	"granary/test/cluster"
)

// withNul is a small file that the hub takes for a large one.
func withNul(text string) []byte { return []byte("\x00" + text) }

// cloneHas clones a repository's main, compares its files, and returns the clone's folder and what git printed.
func (g gitUser) cloneHas(url string, want contents, flags ...string) (dir, said string) {
	g.t.Helper()
	dir, err := os.MkdirTemp(g.home, "")
	must(g.t, err)
	out, err := g.command(".", append([]string{"clone", url, dir}, flags...)...).CombinedOutput()
	if err != nil {
		g.t.Fatalf("%v: %s", err, out)
	}
	for name, content := range want {
		if got, err := os.ReadFile(filepath.Join(dir, name)); err != nil || !bytes.Equal(got, content) {
			g.t.Fatalf("the clone's %q is %.200q (%v)", name, got, err)
		}
	}
	return filepath.Base(dir), string(out)
}

// cleanClone is cloneHas for a clone that has nothing to complain of.
func (g gitUser) cleanClone(url string, want contents, flags ...string) {
	g.t.Helper()
	dir, said := g.cloneHas(url, want, flags...)
	if strings.Contains(said, "pointer") {
		g.t.Fatalf("git said: %s", said)
	}
	g.isClean(dir)
}

// isClean has git compare every file's content. Otherwise it trusts most files by their times.
func (g gitUser) isClean(dir string) {
	g.t.Helper()
	g.run(dir, "read-tree", "HEAD")
	if changed := g.run(dir, "status", "--porcelain"); changed != "" {
		g.t.Fatalf("git finds %d changes: %.300s", strings.Count(changed, "\n")+1, changed)
	}
}

func TestEveryLargeFileClonesWithItsBytes(t *testing.T) {
	const repo = "admin/rules"
	c, ctx := start(t), t.Context()
	hub, g, url := goClient(c), newGitUser(t, c.Token), c.Endpoint+"/"+repo
	head := func() string {
		id, err := hub.Revision(ctx, repo, "main")
		must(t, err)
		return id
	}
	files := contents{"rows.csv": bytes.Repeat([]byte("a,b\n"), mib), "few.csv": []byte("a,b\n"), "in/rows.csv": []byte("c,d\n"),
		"a.dat": []byte("a pattern for another file must not match this"), "model.safetensors": withNul("weights")}
	for _, name := range []string{"weights.dat", "a b.dat", " a ", `"a".dat`, "#a", "!a", "*.dat", "?.dat", "[a].dat", "[attr]a", `a\.dat`, `a\`, "é 日本\u00a0/**", "'a'"} {
		files[name] = withNul(name)
	}
	files.publish(t, c, repo)
	g.cleanClone(url, files)

	// A folder's own file replaces the default rules, and the unchanged files keep their own rules.
	own := "# mine\n*.txt text"
	folder := files.with(contents{".gitattributes": []byte(own)})
	folder.publish(t, c, repo)
	before := head()
	folder.publish(t, c, repo)
	if head() != before {
		t.Error("uploading the same folder again made a commit")
	}
	g.cleanClone(url, files)

	// Commits race on main, while pull requests add rules too.
	const pulls, commits = 2, 6
	for i := range pulls {
		must(t, hub.Do(ctx, hub.API("", "POST", "/api/models/"+repo+"/discussions", map[string]any{"title": fmt.Sprint("more ", i), "pullRequest": true}), nil))
	}
	for i := range pulls + commits {
		files[fmt.Sprint("raced-", i)] = withNul(fmt.Sprint(i))
	}
	must(t, parallel.For(ctx, pulls+commits, pulls+commits, func(ctx context.Context, i int) error {
		name, commit := fmt.Sprint("raced-", i), stockmimic.Commit{Summary: "race"}
		added, err := hub.Upload(ctx, repo, []stockmimic.Source{stockmimic.Bytes(name, files[name])})
		commit.Add = added
		if i < pulls {
			commit.Branch = fmt.Sprint("refs/pr/", i+1)
		}
		if err == nil {
			_, err = hub.Commit(ctx, repo, commit)
		}
		return err
	}))
	for i := range pulls {
		must(t, hub.Do(ctx, hub.API("", "POST", fmt.Sprintf("/api/models/%s/discussions/%d/merge", repo, i+1), map[string]any{}), nil))
	}
	g.cleanClone(url, files)

	// Files that are too many to name get a wider rule. A regular file under it is excepted.
	files["many/small.x"] = []byte("text")
	for i := range 100 {
		files[fmt.Sprintf("many/%0200d.x", i)] = withNul("x")
		files[fmt.Sprintf("%0200d/!%d [y]", 0, i)] = withNul("y")
		files[fmt.Sprintf("a [b]/%0200d.x", 100+i)] = withNul("x")
		files[fmt.Sprintf("%0200d/#same", i)] = withNul("z")
	}
	files.publish(t, c, repo)
	g.cleanClone(url, files)
	rules, _, err := hub.Read(ctx, repo, "main", ".gitattributes", 0, 0)
	must(t, err)
	if !strings.HasPrefix(string(rules), own+"\n") || len(rules) > 72<<10 || len(rules) <= 4<<10 {
		t.Errorf("the rules have %d bytes: %.200s", len(rules), rules)
	}
	dir := t.TempDir()
	_, err = newPuller(t, c, cluster.Current).try(repo, "--local-dir", dir)
	must(t, err)
	if pulled, err := os.ReadFile(filepath.Join(dir, ".gitattributes")); err != nil || !bytes.Equal(pulled, rules) {
		t.Errorf("granary pull brought other rules (%v)", err)
	}
}

func TestACloneSaysWhichFilesStayPointers(t *testing.T) {
	const repo = "admin/old"
	m, files := newMigration(t), contents{"weights.dat": withNul("w"), "model.safetensors": withNul("m")}
	hub := goClient(m.old)
	must(t, hub.CreateRepo(t.Context(), repo, false))
	added, err := hub.Upload(t.Context(), repo, []stockmimic.Source{stockmimic.Bytes("weights.dat", files["weights.dat"]), stockmimic.Bytes("model.safetensors", files["model.safetensors"])})
	must(t, err)
	body := `{"key": "header", "value": {"summary": "as the first release made it"}}` + "\n" + `{"key": "deletedFile", "value": {"path": ".gitattributes"}}` + "\n"
	for _, a := range added {
		body += fmt.Sprintf(`{"key": "lfsFile", "value": {"path": %q, "oid": %q}}`+"\n", a.Path, a.SHA256)
	}
	commit := hub.API("", "POST", "/api/models/"+repo+"/commit/main?verbatim=1", nil)
	commit.Body, commit.ContentType = []byte(body), "application/x-ndjson"
	must(t, hub.Do(t.Context(), commit, nil))
	_, err = m.run(t.Context(), repo)
	must(t, err)

	g, url := newGitUser(t, m.new.Token), m.new.Endpoint+"/"+repo
	_, err = g.try(".", "clone", url, "refused")
	refused(t, err, `"model.safetensors"`)
	dir, _ := g.cloneHas(url, nil, "--config=http.extraHeader=Granary-Unchecked:1")
	if tree := g.run(dir, "ls-files"); tree != "model.safetensors\nweights.dat" {
		t.Errorf("the import has %q", tree)
	}
	g.run(dir, "lfs", "pull")
	must(t, os.RemoveAll(filepath.Join(g.home, dir, ".git")))
	files.areIn(t, filepath.Join(g.home, dir))

	// Any later commit names the files that were there before it.
	files.with(contents{"README.md": []byte("# Old")}).publish(t, m.new, repo)
	g.cleanClone(url, files, "--depth=1") // the import's own commit still has no rules
}

// chunk is a Zarr chunk of 6 kB. Most have a NUL near their start, and so become large files.
func chunk(rng *rand.ChaCha8) []byte {
	content := make([]byte, 6000)
	_, _ = rng.Read(content)
	return content
}

func TestACloneIsCleanOrSaysWhyNot(t *testing.T) {
	const repo = "admin/zarr"
	c, rng := start(t), rand.NewChaCha8([32]byte{2})
	g, url := newGitUser(t, c.Token), c.Endpoint+"/"+repo
	files := contents{"a.zarr/.zarray": []byte("{}")}
	for i := range 2000 {
		files[fmt.Sprintf("a.zarr/%d.%d", i/40, i%40)] = chunk(rng)
	}
	files.publish(t, c, repo)
	follower, _ := g.cloneHas(url, files)
	g.isClean(follower)
	for name := range files {
		if strings.HasSuffix(name, ".7") {
			files[name] = chunk(rng)
		}
	}
	files.publish(t, c, repo)
	g.run(follower, "pull")
	g.isClean(follower)

	files = contents{"sub/.gitattributes": []byte("*.dat -filter\n"), "sub/a.dat": bytes.Repeat([]byte("ab"), mib)}
	files.publish(t, c, repo)
	_, err := g.try(".", "clone", url, "refused")
	refused(t, err, `"sub/a.dat"`)
	refused(t, err, "sub/.gitattributes")
	files["sub/.gitattributes"] = []byte("# no rules\n")
	files.publish(t, c, repo)
	g.cleanClone(url, files, "--depth=1")
	_, err = g.try(".", "clone", url, "refused")
	refused(t, err, "--shallow-exclude")
	squash(t, c, repo)
	g.cleanClone(url, files)
}

func TestRulesThatWindowsSavedCloneAsAnyOthers(t *testing.T) {
	const repo = "admin/notepad"
	c := start(t)
	g, url := newGitUser(t, c.Token), c.Endpoint+"/"+repo
	files := contents{"few.csv": []byte("a,b\n"), "rows.csv": bytes.Repeat([]byte("a,b\n"), mib)}
	rules := contents{".gitattributes": []byte("\ufeff*.csv filter=lfs diff=lfs merge=lfs -text\r\n*.bin filter=lfs -text\r\n")}
	files.with(rules).publish(t, c, repo)
	g.cleanClone(url, files)

	files["later.csv"] = []byte("c,d\n")
	files.with(rules).publish(t, c, repo)
	dir, _ := g.cloneHas(url, files)
	g.isClean(dir)
	if large := g.run(dir, "lfs", "ls-files", "--name-only"); large != "later.csv\nrows.csv" {
		t.Errorf("the large files are %q", large)
	}
}
