package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	client "granary/internal/client/pull"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// everyKind has files that are empty, in the catalog, in bundles, large, repetitive, and twins.
func everyKind(t *testing.T) contents {
	return contentsOf(t, newCheckpoint(t, 24*mib, 2)).with(contents{
		"config.json": []byte(`{"a": 1}`), "a b/ü%#?.txt": []byte("odd"), "empty": {}, "deep/er/empty.bin": {}, "small.bin": noise(1, 100),
		"tokenizer.json": bytes.Repeat([]byte("some text\n"), 50_000), "zeros.bin": make([]byte, 9*mib),
		"twin/one.bin": noise(2, mib), "twin/two.bin": noise(2, mib),
	})
}

func TestStockClientsFindWhatWasPulled(t *testing.T) {
	c := start(t)
	files := everyKind(t)
	for _, kind := range []string{"model", "dataset"} {
		files.publish(t, c, repo, "--repo-type", kind)
		forEachClient(t, func(t *testing.T, version string) {
			p := newPuller(t, c, version)
			watched := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
				if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/resolve/") || strings.Contains(r.URL.Path, "xet") {
					t.Errorf("the stock client asked for %s", r.URL.Path)
				}
				hub.ServeHTTP(w, r)
			})
			for _, where := range [][]string{nil, {"--local-dir", t.TempDir()}} {
				args := append([]string{repo, "--repo-type", kind}, where...)
				r := p.pull(files, anyAmount, args...)
				for _, offline := range []string{"0", "1"} {
					watched.Env = []string{"HF_HUB_OFFLINE=" + offline}
					out, err := watched.HF(append([]string{"download", "--quiet"}, args...)...)
					must(t, err)
					if !strings.HasSuffix(out, r.Path) {
						t.Errorf("hf download printed %q, want %s", out, r.Path)
					}
				}
				files.areIn(t, r.Path)
				if version != cluster.V036 {
					_, err := p.HF(append([]string{"cache", "verify", "--fail-on-missing-files"}, args...)...)
					must(t, err)
				}
				if again := p.pull(files, onlyLists, args...); again.Bytes.Local < files.size()-mib {
					t.Errorf("a second pull counts %d local bytes of %d", again.Bytes.Local, files.size())
				}
			}
			// from_pretrained finds each file by this call.
			_, err := watched.Python(`import sys, huggingface_hub as h
scan = h.scan_cache_dir()
assert not scan.warnings and [list(r.refs) for r in scan.repos] == [["main"]], scan
assert open(h.hf_hub_download(sys.argv[1], "config.json", repo_type=sys.argv[2])).read() == '{"a": 1}'`, repo, kind)
			must(t, err)
		})
	}
}

func TestAPullTakesItsSettingsAsTheStockClientDoes(t *testing.T) {
	c := start(t)
	files := contents{"config.json": []byte("{}"), "a/x.bin": noise(1, mib), "a/y.bin": noise(2, mib), "z.txt": []byte("z")}
	files.publish(t, c, repo)
	p := newPuller(t, c, cluster.Current)
	_, err := p.HF("auth", "login", "--token", p.Token)
	must(t, err)
	secure := between(t, c.Endpoint, func(w http.ResponseWriter, r *http.Request, hub http.Handler) { hub.ServeHTTP(w, r) })
	secure.StartTLS()
	p.Token, p.Endpoint = "", secure.URL
	_, err = p.try(repo)
	refused(t, err, "set SSL_CERT_FILE")

	authority, cache := filepath.Join(t.TempDir(), "ca.pem"), t.TempDir()
	must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	p.Env = []string{"SSL_CERT_FILE=" + authority, "HF_HUB_CACHE=" + cache}
	some := contents{"config.json": files["config.json"], "a/x.bin": files["a/x.bin"]}
	r := p.pull(some, anyAmount, repo, "--include", "*.json", "--include", "a/", "--exclude", "*y.bin")
	if !strings.HasPrefix(r.Path, cache) {
		t.Errorf("the files are in %s, want them under %s", r.Path, cache)
	}
	p.pull(files, mib+onlyLists, repo, "--revision", r.Commit)
}

// stopAfter lets n parts through, then closes reached, and holds the rest until release is called.
func stopAfter(n int64) (see func(http.ResponseWriter, *http.Request, http.Handler), reached <-chan struct{}, release func()) {
	var begun, ended atomic.Int64
	full, released := make(chan struct{}), make(chan struct{})
	return func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPart(r) && begun.Add(1) > n {
			select {
			case <-released:
			case <-r.Context().Done():
			}
		}
		hub.ServeHTTP(w, r)
		if isPart(r) && ended.Add(1) == n {
			close(full)
		}
	}, full, sync.OnceFunc(func() { close(released) })
}

// stagedBytes is the space that a pull's unfinished files take under dir.
func stagedBytes(dir string) (n int64) {
	for path := range fileSizes(dir) {
		var info syscall.Stat_t
		if strings.Contains(path, "/incoming/") && syscall.Stat(path, &info) == nil {
			n += info.Blocks * 512
		}
	}
	return n
}

func TestAKilledPullShowsNothingAndResumes(t *testing.T) {
	c := start(t)
	old, next := contents{"a.bin": noise(1, mib), "gone.txt": []byte("x")}, contents{"a.bin": noise(2, 60*mib)}
	old.publish(t, c, repo)
	pullers := []puller{newPuller(t, c, cluster.Current), newPuller(t, c, cluster.Current)}
	args := [][]string{{repo}, {repo, "--local-dir", filepath.Join(pullers[1].Home, "model")}}
	first := []client.Result{pullers[0].pull(old, anyAmount, args[0]...), pullers[1].pull(old, anyAmount, args[1]...)}
	next.publish(t, c, repo)
	for i, p := range pullers {
		see, reached, _ := stopAfter(9) // at least eight of them are full
		cmd := p.through(see).command(args[i]...)
		must(t, cmd.Start())
		<-reached
		eventually(t, "eight parts are written", func() bool { return stagedBytes(p.Home) >= 32*mib })
		must(t, cmd.Process.Kill())
		cmd.Wait()

		old.areIn(t, first[i].Path)
		p.Env = []string{"HF_HUB_OFFLINE=1"}
		out, err := p.HF(append([]string{"download", "--quiet"}, args[i]...)...)
		must(t, err)
		if !strings.HasSuffix(out, first[i].Path) {
			t.Errorf("the stock client now finds %s", out)
		}
		// A power cut may lose any of the writes, so spoil one part. The kill may have cut another short.
		for path := range fileSizes(p.Home) {
			if strings.Contains(path, "/incoming/") {
				flipByte(t, path, 100)
				break
			}
		}
		p.pull(next, (60-32+9)*mib, args[i]...)
		if n := stagedBytes(p.Home); n != 0 {
			t.Errorf("%d staged bytes are left", n)
		}
	}
}

func TestPullsAndStockDownloadsRunSideBySide(t *testing.T) {
	c := start(t)
	files := everyKind(t)
	files.publish(t, c, repo)
	forEachClient(t, func(t *testing.T, version string) {
		p := newPuller(t, c, version)
		var g errgroup.Group
		var fetched atomic.Int64
		g.Go(func() error { _, err := p.HF("download", repo); return err })
		// The pulls begin once the stock client has, which takes much longer to start.
		eventually(t, "the stock client has begun", func() bool { _, err := os.Stat(filepath.Join(p.Home, "hub")); return err == nil })
		for range 3 {
			g.Go(func() error { r, err := p.try(repo); fetched.Add(r.Bytes.Hub); return err })
		}
		must(t, g.Wait())
		if fetched.Load() > files.size() {
			t.Errorf("three pulls fetched %d bytes of %d", fetched.Load(), files.size())
		}
		p.pull(files, onlyLists, repo)
	})
}

func TestARefusedPullHarmsNothing(t *testing.T) {
	c := start(t)
	old := contents{"a.bin": noise(1, mib), "config.json": []byte("{}")}
	old.publish(t, c, repo)
	p, parent := newPuller(t, c, cluster.Current), t.TempDir()
	dir := filepath.Join(parent, "model")
	cached, _ := p.pull(old, anyAmount, repo), p.pull(old, anyAmount, repo, "--local-dir", dir)
	contents{"a.bin": noise(2, 20*mib), "config.json": []byte("{ }"), "sub/new.txt": []byte("new")}.publish(t, c, repo)
	fails := func(p puller, why string, args ...string) {
		t.Helper()
		for _, where := range [][]string{nil, {"--local-dir", dir}} {
			_, err := p.try(slices.Concat([]string{repo}, args, where)...)
			refused(t, err, why)
		}
		old.areIn(t, dir)
		ref, err := os.ReadFile(filepath.Join(cached.Path, "../../refs/main"))
		snapshots, _ := os.ReadDir(filepath.Dir(cached.Path))
		beside, _ := os.ReadDir(parent)
		must(t, err)
		if string(ref) != cached.Commit || len(snapshots) != 1 || len(beside) != 1 {
			t.Errorf("after %q, main is %s, the snapshots are %v, and the folder has the neighbours %v", why, ref, snapshots, beside)
		}
	}
	rewriting := func(route, from, to string) puller {
		return p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			answer := httptest.NewRecorder()
			hub.ServeHTTP(answer, r)
			body := answer.Body.String()
			if strings.Contains(r.URL.Path, route) {
				body = strings.Replace(body, from, to, 1)
			}
			w.WriteHeader(answer.Code)
			w.Write([]byte(body))
		})
	}

	fails(p, "RevisionNotFound", "--revision", "nothing")
	fails(p, "leave none", "--include", "*.nothing")
	for _, path := range []string{"../escaped", filepath.Join(parent, "escaped"), "a/../../escaped", `..\\escaped`, ".GIT/config", ""} {
		fails(rewriting("/tree/", `"sub/new.txt"`, `"`+path+`"`), "not a safe path")
	}
	for _, path := range []string{"config.json", "config.json/below"} {
		fails(rewriting("/tree/", `"sub/new.txt"`, `"`+path+`"`), "cannot keep apart")
	}
	fails(rewriting("/revision/", `"sha":"`, `"sha":"../`), "did not answer with a commit id")
	fails(rewriting("/resolve/", "new", "old"), "does not have the SHA-256")

	granary(t, c, "user", "add", "leaver")
	leaver := newPuller(t, c, cluster.Current)
	leaver.Home, leaver.Token = p.Home, granary(t, c, "token", "create", "leaver")
	revoke := sync.OnceFunc(func() {
		if resp, err := http.PostForm(c.Endpoint+"/oauth/revoke", url.Values{"token": {leaver.Token}}); err == nil {
			resp.Body.Close()
		}
	})
	fails(leaver.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPart(r) {
			revoke()
		}
		hub.ServeHTTP(w, r)
	}), "Invalid credentials")

	elsewhere := t.TempDir()
	must(t, os.Symlink(elsewhere, filepath.Join(dir, "sub")))
	_, err := p.try(repo, "--local-dir", dir)
	refused(t, err, "is in the way")
	must(t, os.Remove(filepath.Join(dir, "sub")))
	old.areIn(t, dir)
	contents{}.areIn(t, elsewhere)
}

// smallDisk mounts a disk of 24 MiB, in a test that has its own mounts.
func smallDisk(t *testing.T) (dir string) {
	dir = t.TempDir()
	must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=24m"))
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

func TestAPullOntoAFullDiskHarmsNothing(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c, disk := cluster.New(t, cluster.Options{}), smallDisk(t)
	p := newPuller(t, c, cluster.Current)
	p.Home = disk
	old := contents{"a.bin": noise(1, 8*mib)}
	old.publish(t, c, repo)
	cached, local := p.pull(old, anyAmount, repo), p.pull(old, anyAmount, repo, "--local-dir", filepath.Join(disk, "model"))
	for _, next := range [][]byte{noise(2, 12*mib), append(noise(1, 8*mib), noise(3, mib)...)} { // fetched, and mostly copied
		contents{"a.bin": next}.publish(t, c, repo)
		for _, args := range [][]string{{repo}, {repo, "--local-dir", local.Path}} {
			_, err := p.try(args...)
			refused(t, err, "the disk is too full")
			if stagedBytes(disk) != 0 {
				t.Error("the pull left the disk full")
			}
		}
	}
	old.areIn(t, cached.Path)
	old.areIn(t, local.Path)
}

func TestAPullRidesOutARestartAndAnElection(t *testing.T) {
	c := start(t)
	files := contents{"a.bin": noise(1, 40*mib)}
	files.publish(t, c, repo)
	see, reached, release := stopAfter(2)
	var spoiled atomic.Bool
	p := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		answer := httptest.NewRecorder()
		see(answer, r, hub)
		if isPart(r) && answer.Code == http.StatusOK && !spoiled.Swap(true) {
			answer.Body.Bytes()[1000] ^= 1
		}
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	})
	var g errgroup.Group
	var r client.Result
	g.Go(func() (err error) { r, err = p.try(repo); return err })
	<-reached
	must(t, c.Kill(status(t, c).Leader, "gateway-0"))
	release()
	must(t, c.Revive("gateway-0"))
	must(t, g.Wait())
	files.areIn(t, r.Path)
}

func TestAPullStartsAgainIfAFileIsStoredAnew(t *testing.T) {
	c := start(t)
	files := contents{"a.bin": noise(1, 12*mib)}
	files.publish(t, c, repo)
	var recipes atomic.Int64
	newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/recipes") {
			recipes.Add(1)
		}
		if isPart(r) && recipes.Load() == 1 { // the first recipe names a bundle that the file no longer has
			r.URL.Path = r.URL.Path[:len(r.URL.Path)-32] + strings.Repeat("0", 32)
		}
		hub.ServeHTTP(w, r)
	}).pull(files, files.size()+onlyLists, repo)
}

func TestAPullOfManySmallFiles(t *testing.T) {
	c := start(t)
	files := contents{}
	for i := range 1500 { // more than a page of the listing, and than a batch of recipes
		files[fmt.Sprintf("%d/%d.txt", i%7, i)] = bytes.Repeat(fmt.Appendf(nil, "%d\n", i), 1+i%3*1000)
	}
	u := newTenant(t, c, "many")
	var sources []stockmimic.Source
	for name, data := range files {
		sources = append(sources, stockmimic.Bytes(name, data))
	}
	u.push(u.repo, sources...)
	p := newPuller(t, c, cluster.Current)
	p.Token = u.Token
	p.pull(files, anyAmount, u.repo)
	p.pull(files, anyAmount, u.repo, "--local-dir", t.TempDir())
}

func TestFollowingATag(t *testing.T) {
	c := start(t)
	hf := c.Client(cluster.Current)
	release := func(files contents, moved bool) {
		files.publish(t, c, repo)
		_, err := hf.Python(`import sys, time, huggingface_hub as h
if sys.argv[2] == "true":
    h.delete_tag(sys.argv[1], tag="prod")
    time.sleep(3.5)  # so that the follower finds no tag
h.create_tag(sys.argv[1], tag="prod")`, repo, fmt.Sprint(moved))
		must(t, err)
	}
	first := contents{"a.bin": noise(1, 8*mib)}
	release(first, false)
	cmd := newPuller(t, c, cluster.Current).command(repo, "--revision", "prod", "--follow")
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	defer time.AfterFunc(cluster.Patience, func() { cmd.Process.Kill() }).Stop()
	lines := bufio.NewScanner(out)
	next := func() (r client.Result) {
		lines.Scan()
		must(t, json.Unmarshal(lines.Bytes(), &r))
		return r
	}
	first.areIn(t, next().Path)

	contents{"untagged.txt": nil}.publish(t, c, repo)
	must(t, c.Kill("gateway-0"))
	must(t, c.Revive("gateway-0"))
	second := first.with(contents{"b.bin": noise(2, mib)})
	release(second, true)
	r := next()
	second.areIn(t, r.Path)
	if r.Bytes.Hub > mib+onlyLists {
		t.Errorf("the second pull fetched %d bytes", r.Bytes.Hub)
	}
	must(t, cmd.Process.Signal(syscall.SIGTERM))
	if lines.Scan() {
		t.Errorf("one line too many: %s", lines.Text())
	}
	must(t, cmd.Wait())
}
