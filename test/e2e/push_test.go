package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	pushing "granary/internal/client/push"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// pusher is a trainer that runs `granary push`.
type pusher struct {
	*cluster.Client
	t *testing.T
}

func newPusher(t *testing.T, c *cluster.Cluster) pusher { return pusher{c.Client(cluster.Current), t} }

func (p pusher) command(args ...string) *exec.Cmd {
	return p.PushCommand(p.t.Context(), append([]string{"--json"}, args...)...)
}

func (p pusher) try(args ...string) (r pushing.Result, _ error) {
	out, err := cluster.Output(p.command(args...))
	if err == nil {
		err = json.Unmarshal([]byte(out), &r)
	}
	return r, err
}

// push checks that at most most bytes were sent.
func (p pusher) push(most int64, args ...string) pushing.Result {
	p.t.Helper()
	r, err := p.try(args...)
	must(p.t, err)
	if r.Bytes.Sent > most {
		p.t.Errorf("push %v sent %d bytes, want at most %d", args, r.Bytes.Sent, most)
	}
	return r
}

func (p pusher) through(see func(w http.ResponseWriter, r *http.Request, hub http.Handler)) pusher {
	return pusher(puller(p).through(see))
}

func (p pusher) hub(repo string) *hubcall.Client {
	return &hubcall.Client{Endpoint: p.Endpoint, Token: func() string { return p.Token }, Type: "model", Repo: repo, HTTP: http.DefaultClient}
}

// listing has a revision's files, with all their hashes.
func (p pusher) listing(repo, revision string) []hubapi.File {
	files, err := p.hub(repo).Files(p.t.Context(), revision)
	must(p.t, err)
	return files
}

// hasMade checks the number of commits on main since the repository was created.
func (p pusher) hasMade(repo string, commits int) {
	p.t.Helper()
	summaries, err := p.hub(repo).Summaries(p.t.Context(), "main", 1000)
	must(p.t, err)
	if len(summaries)-1 != commits {
		p.t.Errorf("%s has the commits %q, want %d after its first", repo, summaries, commits)
	}
}

// serves checks what the stock client downloads.
func (p pusher) serves(repo string, want contents, flags ...string) {
	p.t.Helper()
	dir := p.t.TempDir()
	_, err := p.HF(append([]string{"download", repo, "--local-dir", dir}, flags...)...)
	must(p.t, err)
	want.areIn(p.t, dir)
	must(p.t, os.RemoveAll(dir))
}

func (files contents) inFolder(t *testing.T) string {
	dir := t.TempDir()
	files.write(t, dir)
	return dir
}

func sendsBundle(r *http.Request) bool   { return strings.Contains(r.URL.Path, "/xorbs/") }
func asksForChunk(r *http.Request) bool  { return strings.Contains(r.URL.Path, "/chunks/") }
func sendsManifest(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/shards") }
func sendsCommit(r *http.Request) bool   { return strings.Contains(r.URL.Path, "/part/") }

// oddFolder has files of the sizes, contents and names at which two clients could part ways.
func oddFolder(rng *rand.Rand) contents {
	files := contents{"config.json": []byte("{}"), ".gitignore": []byte("*.log\r\nbuild/\n"), "README.md": []byte("\ufeff---\r\nlicense: mit\r\n---\r\n")}
	sizes := []int{0, 1, 512, 513, xet.MinChunkLen, xet.MaxChunkLen, xet.MaxChunkLen + 1, mib - 4096, mib, mib + 1, rng.IntN(6 * mib), rng.IntN(6 * mib)}
	folders := []string{"", "", "a/", "A/b c/", "é+%20/", "build/", ".git/", "a/.git/", ".cache/huggingface/", ".hidden/"}
	shared := noise(byte(rng.Uint32()), 7*mib)
	for i := range 30 {
		size := sizes[rng.IntN(len(sizes))]
		content := [][]byte{shared[rng.IntN(mib):], make([]byte, size), []byte(strings.Repeat(fmt.Sprintln(rng.Int()), size/2+1))}[rng.IntN(3)]
		files[fmt.Sprint(folders[rng.IntN(len(folders))], i, []string{".safetensors", ".txt", ".log", ""}[rng.IntN(4)])] = content[:size]
	}
	return files
}

func TestARepositoryThatAPushCreatesIsPrivateUnlessItIsToBePublic(t *testing.T) {
	c := start(t, "--hosts=30", "--controls=1")
	granary(t, c, "user", "add", "bob")
	p, bob, dir := newPusher(t, c), newPusher(t, c), contents{"config.json": []byte("{}")}.inFolder(t)
	bob.Token = granary(t, c, "token", "create", "bob", "--label=oauth-bob")
	p.push(anyAmount, "admin/secret", dir)
	p.push(anyAmount, "admin/secret", dir, "--public")
	p.push(anyAmount, "admin/open", dir, "--public")
	p.push(anyAmount, "admin/open", dir)
	bob.listing("admin/open", "main")
	if _, err := bob.hub("admin/secret").Files(t.Context(), "main"); hubapi.Status(err) != http.StatusNotFound {
		t.Errorf("another user's listing ended with %v", err)
	}

	// A profile comes before HF_TOKEN, in every command.
	_, err := p.HF("auth", "login", "--token", bob.Token)
	must(t, err)
	p.Env = append(p.Env, "HF_PROFILE=bob")
	p.push(anyAmount, "own", dir)
	bob.listing("bob/own", "main")
	adding := p.command()
	adding.Args = []string{adding.Path, "user", "add", "eve"}
	if out, err := cluster.Output(adding); err == nil {
		t.Errorf("bob's profile has added a user: %s", out)
	}
}

func TestAPushStoresWhatTheStockClientWould(t *testing.T) {
	c := start(t)
	p := newPusher(t, c)
	rng := rand.New(rand.NewPCG(1, 1))
	// The two users cannot read each other's files, so neither client gets its chunks from the other.
	granary(t, c, "user", "add", "bob")
	stock := newPusher(t, c)
	stock.Token = granary(t, c, "token", "create", "bob")
	must(t, p.hub(repo).CreateRepo(t.Context(), true))
	must(t, stock.hub("bob/model").CreateRepo(t.Context(), true))
	for _, flags := range [][]string{{}, {"--exclude", "a/", "--delete", "*.txt"}, {"--include", "*.safetensors", "--include", "[!a]/*", "--delete", "*"}} {
		dir := oddFolder(rng).inFolder(t)
		for link, target := range map[string]string{"link.json": "config.json", "broken": "nowhere", "folder": contents{"x": {1}}.inFolder(t)} {
			must(t, os.Symlink(target, filepath.Join(dir, link)))
		}
		flags = append(flags, "--revision", "runs/1")
		p.push(anyAmount, append([]string{"model", dir}, flags...)...)
		_, err := stock.HF(append([]string{"upload", "model", dir, "."}, flags...)...)
		must(t, err)
		if got, want := p.listing(repo, "runs/1"), stock.listing("bob/model", "runs/1"); !slices.Equal(got, want) {
			t.Fatalf("with %v a push stored\n%v\nand the stock client\n%v", flags, got, want)
		}
	}
}

func TestAPushAndTheStockClientBuildOnEachOther(t *testing.T) {
	c := start(t)
	p, weights := newPusher(t, c), noise(1, 70*mib)
	files := contents{"model.bin": weights, "config.json": []byte("{}")}
	dir := files.inFolder(t)
	// The manifest waits until the hub has begun to hash the file.
	first := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if sendsManifest(r) {
			await(t, c, func(cluster.Status) bool {
				return metric(t, append(c.Nodes("stager"), c.Nodes("gateway")...), "granary_check_read_bytes_total") > 60*mib
			})
		}
		hub.ServeHTTP(w, r)
	}).push(71*mib, repo, dir)
	if again := p.push(onlyLists, repo, dir); again.Commit != first.Commit || again.Bytes.Size != files.size() {
		t.Errorf("the same push gave %+v and then %+v", first, again)
	}
	before := status(t, c).UniqueBytes
	weights[0]++
	files.publish(t, c, repo)
	if grown := status(t, c).UniqueBytes - before; grown > mib {
		t.Errorf("the stock client stored %d bytes for an edit of one", grown)
	}
	weights[66*mib]++
	p.push(mib, repo, files.inFolder(t))
	p.serves(repo, files)
	p.hasMade(repo, 3)
}

func TestAPushLandsOnceThroughLostAnswersAndALostGateway(t *testing.T) {
	c := start(t)
	p, files := newPusher(t, c), contents{"model.bin": noise(1, 2*mib), "step.txt": []byte("1")}
	later := contents{"step.txt": []byte("2")}
	var answered sync.Map
	var restart sync.Once
	r := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if _, before := answered.LoadOrStore(r.URL.Path, true); before {
			hub.ServeHTTP(w, r)
			return
		}
		hub.ServeHTTP(httptest.NewRecorder(), r)
		if sendsBundle(r) {
			restart.Do(func() {
				must(t, c.Kill("gateway-0"))
				must(t, c.Revive("gateway-0"))
			})
		} else if sendsCommit(r) {
			p.push(anyAmount, repo, later.inFolder(t))
		}
		panic(http.ErrAbortHandler)
	}).push(anyAmount, repo, files.inFolder(t))
	p.hasMade(repo, 2)
	p.serves(repo, files, "--revision", r.Commit)
	p.serves(repo, files.with(later))
}

func TestAKilledPushResumesUnlessCleanupHasTakenItsBundles(t *testing.T) {
	for name, cleanup := range map[string]bool{"kept": false, "taken": true} {
		t.Run(name, func(t *testing.T) {
			c := start(t, map[bool]string{false: "--gc-grace=1h", true: "--gc-grace=5s"}[cleanup])
			p, files := newPusher(t, c), contents{"model.bin": noise(1, 3*mib)}
			dir := files.inFolder(t)
			arrived := make(chan struct{})
			doomed := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
				if sendsManifest(r) {
					if _, open := <-arrived; open {
						io.Copy(io.Discard, r.Body)
						<-r.Context().Done()
						return
					}
				}
				hub.ServeHTTP(w, r)
			})
			cmd := doomed.command(repo, dir)
			must(t, cmd.Start())
			arrived <- struct{}{}
			close(arrived)
			cmd.Process.Kill()
			cmd.Wait()
			p.hasMade(repo, 0)
			most := int64(onlyLists)
			if cleanup {
				most = anyAmount
				await(t, c, func(s cluster.Status) bool { granary(t, c, "gc"); return s.UniqueBytes == 0 })
			}
			doomed.push(most, repo, dir)
			p.serves(repo, files)
		})
	}
}

func TestAPushThatTakesLongShowsItsProgress(t *testing.T) {
	shown := make(chan struct{})
	cmd := newPusher(t, start(t)).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if sendsCommit(r) {
			<-shown
		}
		hub.ServeHTTP(w, r)
	}).command(repo, contents{"model.bin": noise(1, 2e6)}.inFolder(t))
	said, err := cmd.StderrPipe()
	must(t, err)
	must(t, cmd.Start())
	found := false
	for lines := bufio.NewScanner(said); !found && lines.Scan(); {
		found = strings.HasPrefix(lines.Text(), "Pushing: read 2.0 MB of 2.0 MB, 100%")
	}
	close(shown)
	if err := cmd.Wait(); err != nil || !found {
		t.Errorf("the push ended with %v, and showed its progress: %t", err, found)
	}
}

func TestAPushThatCannotBeRightCommitsNothing(t *testing.T) {
	c := start(t)
	p, files := newPusher(t, c), contents{"model.bin": noise(1, 8*mib), "config.json": []byte("{}")}
	for _, change := range []struct {
		at   func(*http.Request) bool
		path string
		do   func(path string)
	}{
		{sendsManifest, "model.bin", func(path string) { flipByte(t, path, 0) }},
		{sendsManifest, "config.json", func(path string) { flipByte(t, path, 0) }},
		{func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/preupload/") }, "model.bin", func(path string) { os.Truncate(path, mib) }},
		{asksForChunk, "model.bin", func(path string) { os.Truncate(path, 0) }},
	} {
		dir := files.inFolder(t)
		_, err := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if change.at(r) {
				change.do(filepath.Join(dir, change.path))
			}
			hub.ServeHTTP(w, r)
		}).try(repo, dir)
		refused(t, err, fmt.Sprintf("%q changed during the push", change.path))
	}
	for why, dir := range map[string]string{
		"has no files":     t.TempDir(),
		"is not a folder":  filepath.Join(files.inFolder(t), "config.json"),
		"is not UTF-8":     contents{"\xff": nil}.inFolder(t),
		"invalid metadata": contents{"README.md": []byte("---\n[\n---\n")}.inFolder(t),
	} {
		_, err := p.try(repo, dir)
		refused(t, err, why)
	}
	granary(t, c, "quota", "admin", "1MB")
	_, err := p.try(repo, files.inFolder(t))
	refused(t, err, "quota")
	p.hasMade(repo, 0)
}

func TestAPushSendsAgainAsOftenAsCleanupTakesItsFiles(t *testing.T) {
	p, files := newPusher(t, start(t)), contents{"model.bin": noise(1, 1000)}
	var commits atomic.Int32
	p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if sendsCommit(r) && commits.Add(1) <= 5 {
			w.Header().Set("X-Error-Code", "FileMissing")
			w.WriteHeader(http.StatusBadRequest)
		} else {
			hub.ServeHTTP(w, r)
		}
	}).push(anyAmount, repo, files.inFolder(t))
	p.hasMade(repo, 1)
}

func TestAPushWhoseSecondTryFailsSaysThatItsFirstWasCommitted(t *testing.T) {
	p := newPusher(t, start(t))
	for step, losesFolder := range []bool{true, false} {
		dir := contents{"config.json": fmt.Append(nil, step)}.inFolder(t)
		var tried atomic.Bool
		p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			switch {
			case !sendsCommit(r):
				hub.ServeHTTP(w, r)
			case tried.Swap(true) && !losesFolder:
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			default:
				hub.ServeHTTP(httptest.NewRecorder(), r)
				if losesFolder {
					os.RemoveAll(dir)
				}
				w.WriteHeader(http.StatusBadGateway)
			}
		}).push(anyAmount, repo, dir)
		p.hasMade(repo, step+1)
	}
}

func TestAReaderPushesOnlyToTheirOwnPullRequest(t *testing.T) {
	c := start(t)
	owner, reader, files := newPusher(t, c), newPusher(t, c), contents{"model.bin": noise(1, 100<<10)}
	must(t, owner.hub(repo).CreatePublicRepo(t.Context()))
	granary(t, c, "user", "add", "reader")
	reader.Token = granary(t, c, "token", "create", "reader")
	for _, author := range []pusher{reader, owner} {
		must(t, author.hub(repo).Call(t.Context(), hubcall.Brief, "/api/models/"+repo+"/discussions", []byte(`{"title": "Better weights", "pullRequest": true}`), nil))
	}
	reader.push(anyAmount, repo, files.inFolder(t), "--revision=refs/pr/1")
	owner.serves(repo, files, "--revision=refs/pr/1")
	for _, revision := range []string{"main", "new", "refs/pr/2"} {
		_, err := reader.try(repo, files.inFolder(t), "--revision="+revision)
		refused(t, err, "403")
	}
	_, err := reader.try("admin/other", files.inFolder(t))
	refused(t, err, "cannot push to admin/other")
	owner.hasMade(repo, 0)
}
