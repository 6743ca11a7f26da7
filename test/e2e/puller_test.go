package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/bench/checkpoint"
	client "granary/internal/client/pull"
	"granary/test/cluster"
)

// puller is a server that runs `granary pull`, and a stock client with the same cache.
type puller struct {
	*cluster.Client
	t *testing.T
}

func newPuller(t *testing.T, c *cluster.Cluster, version string) puller {
	return puller{c.Client(version), t}
}

func (p puller) command(args ...string) *exec.Cmd {
	return p.PullCommand(p.t.Context(), append([]string{"--json"}, args...)...)
}

func (p puller) try(args ...string) (r client.Result, _ error) {
	out, err := p.Pull(append([]string{"--json"}, args...)...)
	if err != nil {
		return r, err
	}
	err = json.Unmarshal([]byte(out), &r)
	return r, err
}

// pull checks that the folder then holds exactly want, and that at most most bytes were fetched.
func (p puller) pull(want contents, most int64, args ...string) client.Result {
	p.t.Helper()
	r, err := p.try(args...)
	must(p.t, err)
	want.areIn(p.t, r.Path)
	if got := r.Bytes.Hub + r.Bytes.Peers; got > most {
		p.t.Errorf("pull %v received %d bytes, want at most %d", args, got, most)
	}
	return r
}

const (
	anyAmount = 1 << 60
	onlyLists = 16 << 10 // what the listing and recipes of a small repository may take
)

// contents is a revision's files by path.
type contents map[string][]byte

func contentsOf(t testing.TB, cp *checkpoint.Checkpoint) contents {
	files := contents{}
	for _, f := range cp.Files {
		data, err := io.ReadAll(f.Reader())
		must(t, err)
		files[f.Name] = data
	}
	return files
}

func (files contents) with(more contents) contents {
	all := maps.Clone(files)
	maps.Copy(all, more)
	return all
}

func (files contents) size() (n int64) {
	for _, data := range files {
		n += int64(len(data))
	}
	return n
}

func (files contents) write(t *testing.T, dir string) {
	for name, data := range files {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		must(t, os.WriteFile(filepath.Join(dir, name), data, 0o644))
	}
}

// publish makes the files a repository's whole content, with the stock client.
func (files contents) publish(t *testing.T, c *cluster.Cluster, repo string, flags ...string) {
	t.Helper()
	dir := t.TempDir()
	files.write(t, dir)
	_, err := c.Client(cluster.Current).HF(append([]string{"upload", repo, dir, ".", "--delete", "*"}, flags...)...)
	must(t, err)
	must(t, os.RemoveAll(dir))
}

// areIn checks that dir holds the files and no others, apart from the clients' own.
func (files contents) areIn(t *testing.T, dir string) {
	t.Helper()
	var found []string
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, d fs.DirEntry, err error) error {
		if name == ".cache" { // A follower changes its work folder at any time.
			return fs.SkipDir
		} else if err != nil || d.IsDir() || name == ".gitattributes" {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, name))
		found = append(found, name)
		if sha256.Sum256(data) != sha256.Sum256(files[name]) {
			t.Errorf("%s has the wrong bytes", name)
		}
		return err
	}))
	slices.Sort(found)
	if !slices.Equal(found, slices.Sorted(maps.Keys(files))) {
		t.Errorf("%s holds %.20q, want %.20q", dir, found, slices.Sorted(maps.Keys(files)))
	}
}

// between returns an unstarted proxy for the hub. See may answer a request itself, or pass it on.
func between(t *testing.T, endpoint string, see func(w http.ResponseWriter, r *http.Request, hub http.Handler)) *httptest.Server {
	target, err := url.Parse(endpoint)
	must(t, err)
	hub := httputil.NewSingleHostReverseProxy(target)
	hub.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { see(w, r, hub) }))
	t.Cleanup(proxy.Close)
	return proxy
}

// through makes the puller reach the hub through a proxy.
func (p puller) through(see func(w http.ResponseWriter, r *http.Request, hub http.Handler)) puller {
	proxy, copied := between(p.t, p.Endpoint, see), *p.Client
	proxy.Start()
	copied.Endpoint = proxy.URL
	return puller{&copied, p.t}
}

func isPart(r *http.Request) bool { return strings.Contains(r.URL.Path, "/frames/") }

// flipByte changes a file in place, and keeps its time. The file is never shorter, since somebody may be reading it.
func flipByte(t *testing.T, path string, offset int64) {
	info, err := os.Stat(path)
	must(t, err)
	must(t, os.Chmod(path, 0o644))
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	old := make([]byte, 1)
	must(t, errOf(f.ReadAt(old, offset)))
	must(t, errOf(f.WriteAt([]byte{old[0] ^ 1}, offset)))
	must(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}
