package e2e

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/client/hubcall"
	"granary/test/cluster"
)

// mirroring is a hub whose upstream is a second cluster, behind a server that acts as the public Hub does: it redirects
// the name gpt2 to acme/model, and downloads of weights to another address.
type mirroring struct {
	t             *testing.T
	upstream, hub *cluster.Cluster

	meddle  atomic.Pointer[func(http.ResponseWriter, *http.Request) (answered bool)]
	fetched atomic.Int64 // bytes of weights
	asked   sync.Map     // of paths
}

func newMirroring(t *testing.T, flags ...string) *mirroring {
	t.Parallel()
	m, toUpstream := newUpstream(t)
	m.hub = cluster.New(t, cluster.Options{Args: append(flags, toUpstream...)})
	return m
}

// newUpstream starts only the upstream, and returns the flags that lead a hub to it. With one control node it has no
// elections, during which the hub would take it for down.
func newUpstream(t *testing.T) (m *mirroring, flags []string) {
	m = &mirroring{t: t, upstream: cluster.New(t, cluster.Options{Args: []string{"--anonymous-read", "--controls=1", "--gateways=1", "--hosts=30"}})}
	granary(t, m.upstream, "org", "add", "acme")
	target, err := url.Parse(m.upstream.Endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(resp *http.Response) error {
		if strings.HasSuffix(resp.Request.URL.Path, ".safetensors") {
			m.fetched.Add(resp.ContentLength)
		}
		return nil
	}
	watched := func(serve http.HandlerFunc) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" || r.Header.Get("Cookie") != "" {
				t.Errorf("the upstream was sent credentials for %s", r.URL)
			}
			m.asked.Store(r.URL.Path, true)
			if meddle := m.meddle.Load(); meddle == nil || !(*meddle)(w, r) {
				serve(w, r)
			}
		}))
		t.Cleanup(server.Close)
		return server
	}
	cdn := watched(proxy.ServeHTTP)
	front := watched(func(w http.ResponseWriter, r *http.Request) {
		switch uri := r.URL.RequestURI(); {
		case strings.Contains(uri, "/gpt2/"):
			http.Redirect(w, r, strings.Replace(uri, "/gpt2/", "/acme/model/", 1), http.StatusTemporaryRedirect)
		case strings.HasSuffix(uri, ".safetensors"):
			http.Redirect(w, r, cdn.URL+uri, http.StatusFound)
		default:
			proxy.ServeHTTP(w, r)
		}
	})
	return m, []string{"--upstream", front.URL, "--upstream-cdn", cdn.Listener.Addr().String()}
}

// pull downloads through the last gateway, and checks every file.
func (m *mirroring) pull(repo string, want *checkpoint.Checkpoint, flags ...string) {
	m.t.Helper()
	client := m.hub.Client(cluster.Current)
	client.Endpoint = m.hub.Gateways()[1]
	must(m.t, download(client, repo, want, flags...))
}

func (m *mirroring) head(repo string) string {
	id, err := goClient(m.upstream).Revision(m.t.Context(), repo, "main")
	must(m.t, err)
	return id
}

func (m *mirroring) wasAskedAbout(name string) (found bool) {
	m.asked.Range(func(path, _ any) bool {
		found = strings.Contains(strings.ToLower(path.(string)), name)
		return !found
	})
	return found
}

// request calls the hub, and returns the answer with its body.
func (m *mirroring) request(token, method, path string) (*http.Response, string) {
	req, err := http.NewRequestWithContext(m.t.Context(), method, m.hub.Endpoint+path, nil)
	must(m.t, err)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := http.DefaultClient.Do(req)
	must(m.t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	must(m.t, err)
	return resp, string(body)
}

func (m *mirroring) expect(token, method, path string, status int, text string) {
	m.t.Helper()
	if resp, body := m.request(token, method, path); resp.StatusCode != status || !strings.Contains(body, text) {
		m.t.Fatalf("%s %s gave %d %.300q, want %d with %q", method, path, resp.StatusCode, body, status, text)
	}
}

// comesTo is expect for an answer that may first be an earlier failure, which the gateway remembers.
func (m *mirroring) comesTo(token, path string, status int, text string) {
	m.t.Helper()
	eventually(m.t, path+" gives "+text, func() bool {
		resp, body := m.request(token, "GET", path)
		return resp.StatusCode == status && strings.Contains(body, text)
	})
}

// awaitWarning asks until the copy is old enough for an answer to have the warning, and returns that answer's headers.
func (m *mirroring) awaitWarning(path, text string) (told http.Header) {
	m.t.Helper()
	eventually(m.t, path+" warns with "+text, func() bool {
		resp, _ := m.request(m.hub.Token, "HEAD", path)
		told = resp.Header
		return resp.StatusCode == http.StatusOK && strings.Contains(told.Get("X-Hf-Warning"), text)
	})
	return told
}

// publish commits weights.bin to a new or existing repository of the upstream.
func (m *mirroring) publish(repo, content string) {
	_, err := m.upstream.Client(cluster.Current).Python(`import sys, huggingface_hub as hub
hub.create_repo(sys.argv[1], exist_ok=True)
hub.upload_file(repo_id=sys.argv[1], path_in_repo="weights.bin", path_or_fileobj=sys.argv[2].encode())`, repo, content)
	must(m.t, err)
}

// holdWeights makes the upstream hold back all weights until release is called. awaitFetch returns once some have been asked for.
func (m *mirroring) holdWeights() (awaitFetch, release func()) {
	var asked atomic.Bool
	released := make(chan struct{})
	release = sync.OnceFunc(func() { close(released) })
	m.t.Cleanup(release)
	m.meddle.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, ".safetensors") {
			asked.Store(true)
			<-released
		}
		return false
	}))
	return func() { eventually(m.t, "the upstream is asked for weights", asked.Load) }, release
}

func TestACrowdGetsAPublicModelByOneSlowFetch(t *testing.T) {
	m := newMirroring(t, "--mirror-refresh=1s")
	first := newCheckpoint(t, 70*mib, 1) // The file takes two parts.
	push(t, m.upstream, "acme/model", first)
	pinned := m.head("acme/model")
	_, err := m.upstream.Client(cluster.Current).HF("repos", "tag", "create", "acme/model", "v1/final")
	must(t, err)
	files, err := goClient(m.upstream).Tree(t.Context(), "acme/model", pinned)
	must(t, err)
	var weights string
	var size int64
	for _, f := range files {
		if strings.HasSuffix(f.Path, ".safetensors") {
			weights, size = f.Path, f.Size
		}
	}

	// The upstream is silent for longer than the 10 s that the client gives a HEAD, and than an import's turn lasts unless it is renewed.
	awaitFetch, release := m.holdWeights()
	var crowd errgroup.Group
	for i, version := range []string{cluster.Current, cluster.V132, cluster.V036} {
		snapshot, single := m.hub.Client(version), m.hub.Client(version)
		snapshot.Endpoint, single.Endpoint = m.hub.Gateways()[i%2], m.hub.Gateways()[(i+1)%2]
		crowd.Go(func() error { return download(snapshot, "gpt2", first) })
		crowd.Go(func() error {
			_, err := single.Python(`import os, sys, huggingface_hub as hub
name, commit, size = sys.argv[1:]
told = hub.get_hf_file_metadata(hub.hf_hub_url("gpt2", name))
assert (told.commit_hash, told.size) == (commit, int(size)), told
assert commit in hub.hf_hub_download("gpt2", name)
info = hub.model_info("gpt2")
assert (info.id, info.sha) == ("gpt2", commit) and info.mirrorChecked, info
assert not hub.file_exists("gpt2", "absent") and not hub.repo_exists("acme/absent") and not hub.revision_exists("gpt2", "absent")`,
				weights, pinned, strconv.FormatInt(size, 10))
			return err
		})
	}
	awaitFetch()
	time.Sleep(mirrors.Lease + 2*time.Second)
	release()
	must(t, crowd.Wait())

	// Another name of the same files, and another name of the same commit, fetch no weights either.
	m.pull("acme/model", first, "--revision", "v1/final")
	if got := m.fetched.Load(); got != size {
		t.Fatalf("%d bytes of weights were fetched, and the model has %d", got, size)
	}

	server := m.hub.Client(cluster.Current)
	served := filepath.Join(server.Home, "served")
	_, err = server.Pull("acme/model", "--local-dir", served)
	must(t, cmp.Or(err, first.Check(served)))

	// The upstream moves on. The gateway that begins to fetch is killed, and the other takes over.
	second := first.Next(checkpoint.Tensors)
	push(t, m.upstream, "acme/model", second)
	awaitFetch, release = m.holdWeights()
	if told := m.awaitWarning("/gpt2/resolve/main/"+weights, "still being fetched"); told.Get("X-Repo-Commit") != pinned {
		t.Fatalf("during a refresh: %v", told)
	}
	awaitFetch()
	must(t, m.hub.Kill("gateway-0"))
	release()
	m.pull("gpt2", second, "--revision", m.head("acme/model"))
	must(t, m.hub.Revive("gateway-0"))
	for _, name := range []string{"gpt2", "acme/model"} {
		eventually(t, "main follows the upstream", func() bool {
			resp, _ := m.request(m.hub.Token, "HEAD", "/"+name+"/resolve/main/"+weights)
			return resp.Header.Get("X-Repo-Commit") == m.head("acme/model")
		})
	}

	m.meddle.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	}))
	m.pull("gpt2", second)
	m.pull("gpt2", first, "--revision", pinned)
	_, err = server.Pull("acme/model", "--local-dir", served)
	must(t, cmp.Or(err, second.Check(served)))
	m.expect(m.hub.Token, "GET", "/api/models/gpt2/revision/refs/tags/imported/"+pinned, 200, `"sha"`)
	dir := filepath.Join(server.Home, "pulled")
	_, err = server.Pull("acme/model", "--revision", "v1/final", "--local-dir", dir)
	must(t, cmp.Or(err, first.Check(dir), os.RemoveAll(dir)))
	if told := m.awaitWarning("/api/models/gpt2", "as the upstream hub had it at"); told.Get("X-Granary-Mirror-Checked") == "" {
		t.Fatalf("with the upstream down: %v", told)
	}
}

func TestWhatIsNotMirrored(t *testing.T) {
	m := newMirroring(t, "--anonymous-read", "--mirror-refresh=1s")
	admin, file := m.hub.Token, "/resolve/main/weights.bin"
	granary(t, m.upstream, "org", "add", "lab")
	granary(t, m.hub, "org", "add", "lab")
	for _, name := range []string{"lab/secret", "lab/gone", "acme/model"} {
		m.publish(name, "weights of "+name)
	}

	// Names of local owners stay here, and only a caller who may read the mirrors has one made.
	m.expect(admin, "GET", "/LAB/secret"+file, 404, "Repository not found")
	m.expect(admin, "GET", "/api/models/-/lab/tree/main", 404, "")
	_, err := m.hub.Client(cluster.Current).Python(`import huggingface_hub as hub
hub.create_repo("lab/secret")
hub.move_repo("lab/secret", "lab/gone")
hub.delete_repo("lab/gone")
hub.create_repo("lab/refs")`)
	must(t, err)
	m.expect(admin, "GET", "/lab/secret"+file, 404, "")
	m.expect(admin, "GET", "/lab/gone"+file, 404, "")
	m.expect(admin, "GET", "/api/models/-/lab/refs", 200, `"id":"lab/refs"`)
	m.expect("", "GET", "/acme/model"+file, 401, "needs a token")
	m.expect(granary(t, m.hub, "token", "create", "admin", "--scope", "lab"), "GET", "/acme/model"+file, 403, "in its scope")
	m.expect(admin, "POST", "/api/models/acme/model/commit/main?create_pr=1", 403, "read-only")
	m.expect(admin, "GET", "/api/models/acme/model/xet-write-token/main", 403, "read-only")
	if m.wasAskedAbout("lab") || m.wasAskedAbout("acme") {
		t.Fatal("the upstream was asked")
	}

	// Each of these refusals is remembered for a second, and leaves nothing to be served.
	refuses := func(status int, why string, meddle func(http.ResponseWriter, *http.Request) bool) {
		t.Helper()
		m.meddle.Store(&meddle)
		m.comesTo(admin, "/acme/model"+file, status, why)
		m.meddle.Store(nil)
	}
	forWeights := func(serve http.HandlerFunc) func(http.ResponseWriter, *http.Request) bool {
		return func(w http.ResponseWriter, r *http.Request) bool {
			if !strings.HasSuffix(r.URL.Path, "weights.bin") {
				return false
			}
			serve(w, r)
			return true
		}
	}
	refuses(403, "granary import", func(w http.ResponseWriter, _ *http.Request) bool {
		io.WriteString(w, `{"sha":"`+m.head("acme/model")+`","gated":"manual"}`)
		return true
	})
	refuses(424, "weights.bin", forWeights(func(w http.ResponseWriter, _ *http.Request) {
		w.Write(bytes.Repeat([]byte("x"), len("weights of acme/model")))
	}))
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("an address that no operator gave was called") }))
	defer elsewhere.Close()
	refuses(424, "--upstream-cdn", forWeights(http.RedirectHandler(elsewhere.URL, http.StatusFound).ServeHTTP))
	granary(t, m.hub, "quota", "mirror", "10")
	refuses(424, "quota of mirror", forWeights(func(http.ResponseWriter, *http.Request) { t.Error("a file was fetched that the quota has no room for") }))
	granary(t, m.hub, "quota", "mirror", "1GB")

	m.comesTo(granary(t, m.hub, "token", "create", "admin", "--read-only"), "/acme/model"+file, 200, "weights of acme/model")
	there, err := m.upstream.Client(cluster.Current).Python(`import huggingface_hub as hub
print(hub.model_info("acme/model").last_modified.strftime("%Y-%m-%dT%H:%M:%S"))`)
	must(t, err)
	m.expect(admin, "GET", "/api/models/acme/model", 200, `"lastModified":"`+strings.TrimSpace(there))
	m.expect(admin, "GET", "/api/models/acme/model/refs", 501, "only the revisions")
	m.expect(admin, "GET", "/api/models/acme/model/commits/main", 501, "lacks the upstream's history")
	m.expect("", "GET", "/acme/model"+file, 200, "weights of acme/model")
	_, err = m.hub.Client(cluster.Current).Python(`import huggingface_hub as hub
[stored] = hub.list_models(author="mirror")
hub.upload_file(repo_id=stored.id, path_in_repo="x", path_or_fileobj=b"x", create_pr=True)`)
	refused(t, err, "read-only")

	// A copy changes nothing in the mirror.
	must(t, errOf(m.hub.Client(cluster.Current).Python(`import huggingface_hub as hub
[stored] = hub.list_models(author="mirror")
hub.duplicate_repo(stored.id, "lab/stored"), hub.duplicate_repo("acme/model", "lab/duplicate")
hub.create_repo("lab/copy"), hub.create_bucket("lab/bucket")
hub.copy_files("hf://acme/model/", "hf://lab/copy/"), hub.copy_files("hf://acme/model/", "hf://buckets/lab/bucket/")`)))
	for _, copied := range []string{"/lab/stored" + file, "/lab/duplicate" + file, "/lab/copy" + file, "/buckets/lab/bucket/resolve/weights.bin"} {
		m.expect(admin, "GET", copied, 200, "weights of acme/model")
	}

	// An owner that gets an account here is no longer the upstream's.
	granary(t, m.hub, "org", "add", "acme")
	m.expect(admin, "GET", "/acme/model"+file, 404, "Repository not found")
}

func TestAMirrorNeverGivesAnOldCommitWithoutAWord(t *testing.T) {
	m := newMirroring(t, "--mirror-refresh=1s")
	const file = "/acme/model/resolve/main/weights.bin"
	m.publish("acme/model", "old")
	m.comesTo(m.hub.Token, file, 200, "old")

	// A pull waits for a refresh that outlasts the stock client's wait.
	var pulling atomic.Bool
	m.meddle.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "weights.bin") {
			for !pulling.Load() && r.Context().Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(3 * time.Second)
		}
		return false
	}))
	m.publish("acme/model", "new")
	m.awaitWarning(file, "still being fetched")
	var warning string
	pull := &hubcall.Client{Endpoint: m.hub.Endpoint, Type: "model", Repo: "acme/model", HTTP: http.DefaultClient,
		Token: func() string { return m.hub.Token }, Warn: func(message string) { warning = message }}
	pulling.Store(true)
	commit, err := pull.Resolve(t.Context(), "main")
	must(t, err)
	if commit != m.head("acme/model") && !strings.Contains(warning, "does not answer") {
		t.Fatalf("the pull got the old commit, and the warning %q", warning)
	}

	// It does not wait for one whose downloads all fail, at the gateway that imports or at the other.
	m.comesTo(m.hub.Token, file, 200, "new")
	commit = m.head("acme/model")
	m.meddle.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		fails := strings.HasSuffix(r.URL.Path, "weights.bin")
		if fails {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	}))
	m.publish("acme/model", "newer")
	m.awaitWarning(file, "still being fetched")
	for _, pull.Endpoint = range m.hub.Gateways() {
		ctx, cancel := context.WithTimeout(t.Context(), hubcall.Long/2)
		defer cancel()
		if got, err := pull.Resolve(ctx, "main"); got != commit || !strings.Contains(warning, "does not answer") {
			t.Fatalf("the pull got %q, %v, and the warning %q", got, err, warning)
		}
	}

	// The upstream is itself a mirror, which is behind.
	m.meddle.Store(new(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("X-Hf-Warning", "granary-mirror; nobody has had it checked")
		w.Header().Set("X-Granary-Mirror-Checked", "2020-01-02T03:04:05.000Z")
		return false
	}))
	m.awaitWarning(file, "at 2020-01-02T03:04:05Z: that hub is itself a mirror")
	_, err = pull.Resolve(t.Context(), "main")
	must(t, err)
	if !strings.Contains(warning, "2020-01-02") {
		t.Errorf("the pull was warned of %q", warning)
	}
}

func TestAMirrorIsChargedOnlyForTheFilesThatItLacks(t *testing.T) {
	m := newMirroring(t, "--hosts=30", "--mirror-refresh=1s")
	version := func(seed byte) contents {
		return contents{"weights.bin": noise(seed, 400_000), "vocab.txt": bytes.Repeat([]byte{'a' + seed}, 400_000)}
	}
	granary(t, m.hub, "quota", "mirror", "1700kB")
	// The middle two are read by their ids. The last has the regular file of main's copy, and the weights of an earlier import.
	for i, files := range []contents{version(1), version(2), version(2).with(contents{"weights.bin": version(1)["weights.bin"]}), version(1).with(contents{"weights.bin": version(2)["weights.bin"]})} {
		files.with(contents{"step.txt": []byte{'0' + byte(i)}}).publish(t, m.upstream, "acme/model")
		revision := "main"
		if i == 1 || i == 2 {
			revision = m.head("acme/model")
		}
		m.comesTo(m.hub.Token, "/acme/model/resolve/"+revision+"/step.txt", 200, strconv.Itoa(i))
	}
}

func TestAMirrorGoesOnlyWhenUnused(t *testing.T) {
	const unused = 8 * time.Second
	m := newMirroring(t, "--mirror-unused", unused.String())
	m.publish("acme/busy", "weights")
	m.publish("acme/idle", "weights")
	read := func(name string) { m.comesTo(m.hub.Token, "/acme/"+name+"/resolve/main/weights.bin", 200, "weights") }
	read("idle")

	// A stall may let the busy mirror go too, so the watch then begins again. Two reads are never further apart than from
	// the start of one to the end of the next.
	previous, watchFrom := time.Now(), time.Now()
	read("busy")
	m.asked.Clear()
	eventually(t, "only the idle mirror is deleted, while the other is read without a pause", func() bool {
		began := time.Now()
		read("busy")
		if time.Since(previous) >= unused/2 {
			watchFrom = time.Now().Add(unused / 2)
		}
		previous = began
		if began.Before(watchFrom) {
			m.asked.Clear()
		} else if m.wasAskedAbout("busy") {
			t.Fatalf("a mirror that was read at least every %v was fetched again", unused/2)
		}
		_, list := m.request(m.hub.Token, "GET", "/api/models?author=mirror")
		return began.Sub(watchFrom) > 2*unused && strings.Contains(list, "acme_busy") && !strings.Contains(list, "acme_idle")
	})
	read("idle")
}

func TestAResumedDownloadNeverJoinsTwoCopiesOfAMirror(t *testing.T) {
	m := newMirroring(t, "--hosts=30")
	const file = "/acme/model/resolve/v1/weights.bin"
	resume := func(want int) {
		t.Helper()
		req, err := http.NewRequestWithContext(t.Context(), "GET", m.hub.Endpoint+file, nil)
		must(t, err)
		req.Header = http.Header{"Authorization": {"Bearer " + m.hub.Token}, "Range": {"bytes=4-"}}
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		resp.Body.Close()
		if resp.StatusCode != want {
			t.Fatalf("the resumed download got %s, want %d", resp.Status, want)
		}
	}
	release := func(content string) {
		m.publish("acme/model", content)
		runHF(t, m.upstream.Client(cluster.Current), "repos", "tag", "create", "acme/model", "v1")
		m.comesTo(m.hub.Token, file, 200, content)
	}
	release("old old")
	resume(http.StatusPartialContent)

	owner := m.hub.Client(cluster.Current)
	owner.Token = granary(t, m.hub, "token", "create", "mirror")
	must(t, errOf(owner.Python(`import huggingface_hub as hub
hub.delete_repo(next(iter(hub.list_models(author="mirror"))).id)`)))
	runHF(t, m.upstream.Client(cluster.Current), "repos", "tag", "delete", "acme/model", "v1", "--yes")
	release("new new")
	resume(http.StatusPreconditionFailed)

	// The name is reserved, and gets a repository of this hub.
	granary(t, m.hub, "org", "add", "acme")
	must(t, errOf(m.hub.Client(cluster.Current).Python(`import huggingface_hub as hub
hub.create_repo("acme/model")
hub.upload_file(repo_id="acme/model", path_in_repo="weights.bin", path_or_fileobj=b"our own")
hub.create_tag("acme/model", tag="v1")`)))
	resume(http.StatusPreconditionFailed)
}
