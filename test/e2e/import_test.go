package e2e

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/importer"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// migration is a hub, and an old one that it reaches through a proxy.
type migration struct {
	t        *testing.T
	old, new *cluster.Cluster
	from     string
	meddle   atomic.Pointer[func(*http.Response)] // with the downloads of files

	meddleWithAll atomic.Pointer[func(*http.Response)] // with every answer
}

func newMigration(t *testing.T, flags ...string) *migration {
	m := &migration{t: t, old: start(t), new: cluster.New(t, cluster.Options{Args: flags})}
	target, err := url.Parse(m.old.Endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(resp *http.Response) error {
		if strings.Contains(resp.Request.Header.Get("Authorization"), m.new.Token) {
			t.Error("the source was sent this hub's token")
		}
		if meddle := m.meddle.Load(); meddle != nil && strings.Contains(resp.Request.URL.Path, "/resolve/") {
			(*meddle)(resp)
		}
		if meddle := m.meddleWithAll.Load(); meddle != nil {
			(*meddle)(resp)
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	m.from = server.URL
	return m
}

func (m *migration) run(ctx context.Context, args ...string) (results []importer.Result, _ error) {
	cmd := exec.CommandContext(ctx, m.new.Program(), append([]string{"import", "--json", "--from", m.from}, args...)...)
	cmd.Env = []string{"HF_ENDPOINT=" + m.new.Endpoint, "HF_TOKEN=" + m.new.Token, "GRANARY_SOURCE_TOKEN=" + m.old.Token}
	out, err := cluster.Output(cmd)
	if err == nil {
		must(m.t, json.Unmarshal([]byte(out), &results))
	}
	return results, err
}

func (m *migration) head(repo, rev string) string {
	id, err := goClient(m.old).Revision(m.t.Context(), repo, rev)
	must(m.t, err)
	return id
}

func TestImportBringsAnOrganisationAndItsCommitIDs(t *testing.T) {
	const repo = "lab/model"
	m, ctx := newMigration(t), t.Context()
	granary(t, m.old, "org", "add", "lab")
	granary(t, m.new, "org", "add", "lab")
	author := m.old.Client(cluster.Current)
	hf := func(args ...string) {
		_, err := author.HF(args...)
		must(t, err)
	}
	hf("repos", "create", repo, "--private")
	first := newCheckpoint(t, 150*mib, 2) // each file takes two parts
	push(t, m.old, repo, first)
	pinned := m.head(repo, "main")
	hf("repos", "tag", "create", repo, "v1.0")
	second := first.Next(checkpoint.Tensors)
	push(t, m.old, repo, second)
	_, err := author.Python(`import huggingface_hub as hub
hub.create_repo("lab/rows", repo_type="dataset")
hub.create_commit("lab/rows", repo_type="dataset", commit_message="rows", operations=[
    hub.CommitOperationAdd(f"a b/é #{i}?.csv", b"\xef\xbb\xbfx\r\n" * (i % 50)) for i in range(1100)])`)
	must(t, err)

	// The first run is killed when it turns to the second revision.
	killable, kill := context.WithCancel(ctx)
	defer kill()
	head := m.head(repo, "main")
	m.meddle.Store(new(func(resp *http.Response) {
		if strings.Contains(resp.Request.URL.Path, head) {
			kill()
		}
	}))
	if _, err := m.run(killable, "lab"); err == nil {
		t.Fatal("the import was not interrupted")
	}
	id, err := goClient(m.new).Revision(ctx, repo, "main")
	must(t, err)
	files, err := goClient(m.new).Tree(ctx, repo, id)
	must(t, err)
	if len(files) > 1 {
		t.Errorf("an unfinished import shows %d files on main", len(files))
	}
	m.meddle.Store(nil)
	results, err := m.run(ctx, "lab")
	must(t, err)
	if len(results) != 2 || results[0].Tags != 1 || results[0].CopiedBytes > second.Size() {
		t.Errorf("the resumed import gives %+v", results)
	}
	pull(t, m.new, repo, second)
	pull(t, m.new, repo, first, "--revision", "v1.0")
	if stored := status(t, m.new).UniqueBytes; stored > first.Size()*11/10 {
		t.Errorf("two versions of %d bytes, which differ little, are stored as %d", first.Size(), stored)
	}
	_, err = m.new.Client(cluster.Current).Python(`import huggingface_hub as hub
assert hub.model_info("lab/model").private and not hub.dataset_info("lab/rows").private
assert [b.name for b in hub.list_repo_refs("lab/model").branches] == ["main"]
assert sum(f.endswith(".csv") for f in hub.list_repo_files("lab/rows", repo_type="dataset")) == 1100
assert open(hub.hf_hub_download("lab/rows", "a b/é #1052?.csv", repo_type="dataset"), "rb").read() == b"\xef\xbb\xbfx\r\n" * 2`)
	must(t, err)

	// A script that pins the old hub's commit works online, and then offline.
	const script = `import sys, huggingface_hub as hub
hub.hf_hub_download("lab/model", sys.argv[2], revision=sys.argv[1])
print(hub.snapshot_download("lab/model", revision=sys.argv[1]))`
	for _, version := range stockVersions {
		client := m.new.Client(version)
		for _, offline := range []string{"0", "1"} {
			client.Env = []string{"HF_HUB_OFFLINE=" + offline}
			dir, err := client.Python(script, pinned, first.Files[0].Name)
			must(t, err)
			must(t, first.Check(dir))
		}
	}
	dir, err := m.new.Client(cluster.Current).Pull(repo, "--revision", pinned, "--no-peers")
	must(t, err)
	if !strings.HasSuffix(dir, pinned) {
		t.Errorf("granary pull filled %s", dir)
	}
	must(t, first.Check(dir))

	if results, err = m.run(ctx, "lab"); err != nil || results[0].CopiedBytes+results[1].CopiedBytes > 0 {
		t.Errorf("importing again gives %+v, %v", results, err)
	}
}

// flipped changes the first byte that is read.
type flipped struct {
	io.ReadCloser
	done bool
}

func (f *flipped) Read(p []byte) (int, error) {
	n, err := f.ReadCloser.Read(p)
	if n > 0 && !f.done {
		p[0], f.done = p[0]^1, true
	}
	return n, err
}

// A hub's refusal says to set HF_TOKEN, which an import sends only to the hub that it fills.
func TestImportSaysWhereTheSourcesTokenGoes(t *testing.T) {
	c := start(t)
	for _, source := range []string{repo, "admin"} {
		cmd := exec.CommandContext(t.Context(), c.Program(), "import", source, "--from", c.Endpoint)
		cmd.Env = []string{"HF_ENDPOINT=" + c.Endpoint, "HF_TOKEN=" + c.Token}
		_, err := cluster.Output(cmd)
		refused(t, err, "GRANARY_SOURCE_TOKEN")
	}
}

func TestImportRefusesWrongBytesAndOverwritesNothing(t *testing.T) {
	m, ctx := newMigration(t), t.Context()
	cp := newCheckpoint(t, 70*mib, 1)
	push(t, m.old, repo, cp)
	note := func(c *cluster.Cluster, branch, text string) {
		_, err := goClient(c).Commit(ctx, repo, stockmimic.Commit{Branch: branch, Summary: text,
			Add: []hubapi.Added{{Path: "note.txt", Inline: true, Content: []byte(text)}}})
		must(t, err)
	}
	note(m.old, "main", "first")
	for suffix, why := range map[string]string{".txt": "other bytes than it lists", ".safetensors": "SHA-256"} {
		m.meddle.Store(new(func(resp *http.Response) {
			if strings.HasSuffix(resp.Request.URL.Path, suffix) {
				resp.Body = &flipped{ReadCloser: resp.Body}
			}
		}))
		_, err := m.run(ctx, repo)
		refused(t, err, why)
		if _, err := goClient(m.new).Revision(ctx, repo, m.head(repo, "main")); err == nil {
			t.Error("the hub answers for a commit that it could not import")
		}
	}
	m.meddle.Store(nil)
	_, err := m.run(ctx, repo)
	must(t, err)

	// A later run follows the source, until the branch has a commit of its own.
	text := func(rev string) string {
		out, err := m.new.Client(cluster.Current).Python(`import sys, huggingface_hub as hub
print(open(hub.hf_hub_download(sys.argv[1], "note.txt", revision=sys.argv[2])).read())`, repo, rev)
		must(t, err)
		return out
	}
	_, err = m.old.Client(cluster.Current).HF("repos", "branch", "create", repo, "exp/lora")
	must(t, err)
	note(m.old, "main", "second")
	results, err := m.run(ctx, repo, "--revision", "exp/lora")
	must(t, err)
	if text("main") != "second" || text("exp/lora") != "first" || results[0].CopiedBytes != int64(len("second")) {
		t.Errorf("the second import gives %+v", results)
	}
	note(m.new, "main", "ours")
	note(m.old, "main", "third")
	_, err = m.run(ctx, repo)
	refused(t, err, "has commits of its own")
	if text("main") != "ours" || text(m.head(repo, "main")) != "third" {
		t.Error("the import moved a branch that it should have left, or did not bring the commit")
	}

	must(t, goClient(m.old).CreateRepo(ctx, "admin/secret", true))
	_, err = m.run(ctx, "admin/secret", "--to", repo)
	refused(t, err, "this repository is public")
	_, err = m.run(ctx, "admin/absent")
	refused(t, err, "404")
}

func TestImportingAgainAfterDeletions(t *testing.T) {
	const copied = "admin/copy"
	c := start(t)
	cp := newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, cp)
	// One process does it all, since the client keeps its Xet tokens in memory.
	_, err := c.Client(cluster.Current).Python(`import os, subprocess, sys, tempfile, huggingface_hub as hub
program, source, copy, weights = sys.argv[1:]
def run_import():
    subprocess.run([program, "import", source, "--from", os.environ["HF_ENDPOINT"], "--to", copy],
        env={**os.environ, "HF_TOKEN": hub.get_token(), "GRANARY_SOURCE_TOKEN": hub.get_token()}, check=True)
def read(repo, name, revision):
    with tempfile.TemporaryDirectory() as cache:
        return open(os.path.join(hub.snapshot_download(repo, revision=revision, cache_dir=cache), name), "rb").read()
def note(text):
    return hub.upload_file(repo_id=source, path_in_repo="note.txt", path_or_fileobj=text).oid

tagged = note(b"first")
hub.create_tag(source, tag="v0")
head = note(b"second")
run_import()
for commit in tagged, head:
    hub.delete_tag(copy, tag="imported/" + commit)
head = note(b"third")
run_import()
assert [read(copy, "note.txt", rev) for rev in ("v0", tagged, "main")] == [b"first", b"first", b"third"]

want = read(source, weights, head)
assert read(copy, weights, head) == want
hub.delete_repo(copy)
run_import()
assert read(copy, weights, head) == want

hub.delete_tag(copy, tag="v0")
hub.create_tag(copy, tag="v0")
try:
    run_import()
except subprocess.CalledProcessError:
    assert read(copy, "note.txt", "v0") == b"third"
else:
    sys.exit("the import took a tag with other files for the source's")`, c.Program(), repo, copied, cp.Files[0].Name)
	must(t, err)
}
