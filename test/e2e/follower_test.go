package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	client "granary/internal/client/pull"
	"granary/test/cluster"
)

// followingServer is a `granary pull --follow` whose output can be looked at without waiting for it.
type followingServer struct {
	t         *testing.T
	cmd       *exec.Cmd
	out, said sharedText
	seen      int // how many of its lines next has returned
}

type sharedText struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (s *sharedText) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.Write(p)
}

func (s *sharedText) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.String()
}

func (p puller) follow(args ...string) *followingServer {
	return startFollower(p.t, p.command(append([]string{repo, "--follow", "--listen=127.0.0.1:0"}, args...)...))
}

func startFollower(t *testing.T, cmd *exec.Cmd) *followingServer {
	f := &followingServer{t: t, cmd: cmd}
	f.cmd.Stdout, f.cmd.Stderr, f.cmd.WaitDelay = &f.out, &f.said, 10*time.Second
	f.cmd.Cancel = func() error { return f.cmd.Process.Signal(syscall.SIGTERM) }
	must(t, f.cmd.Start())
	t.Cleanup(func() {
		_ = f.cmd.Wait() // The end of the test stops it.
		t.Logf("the follower %q said:\n%s", cmd.Args[1:], &f.said)
	})
	return f
}

func (f *followingServer) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("waited in vain for %s", what)
		}
	}
}

// next waits for the follower's next line, and checks the files that it announces.
func (f *followingServer) next(want contents) (r client.Result) {
	f.t.Helper()
	f.await("a line", func() bool { return strings.Count(f.out.String(), "\n") > f.seen })
	must(f.t, json.Unmarshal([]byte(strings.Split(f.out.String(), "\n")[f.seen]), &r))
	f.seen++
	want.areIn(f.t, r.Path)
	return r
}

// says waits for a message, and checks that the follower has announced nothing more by then.
func (f *followingServer) says(text string) {
	f.t.Helper()
	hasSwitched := func() bool { return strings.Count(f.out.String(), "\n") > f.seen }
	f.await(text, func() bool { return strings.Contains(f.said.String(), text) || hasSwitched() })
	if hasSwitched() {
		f.t.Fatalf("the follower has switched, and should have said %q:\n%s", text, &f.out)
	}
}

// turnstile holds up some requests while it is shut, and counts them.
type turnstile struct {
	shut atomic.Bool
	held atomic.Int64
}

func (g *turnstile) before(matches func(*http.Request) bool) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if g.shut.Load() && matches(r) {
			g.held.Add(1)
			for g.shut.Load() && r.Context().Err() == nil {
				time.Sleep(5 * time.Millisecond)
			}
		}
		hub.ServeHTTP(w, r)
	}
}

func (g *turnstile) isHolding() bool { return g.held.Load() > 0 }

// shardedStep returns a checkpoint with an index, whose shards all differ from those of other steps.
func shardedStep(step, shards int) contents {
	files, names := contents{}, map[string]string{}
	for i := range shards {
		name := fmt.Sprintf("model-%05d-of-%05d.safetensors", i+1, shards)
		files[name], names[name] = fmt.Append(nil, name, " of step ", step), name
	}
	files["model.safetensors.index.json"], _ = json.Marshal(map[string]any{"weight_map": names})
	return files
}

func TestAFollowerWaitsForTheEndOfAnUpload(t *testing.T) {
	c := start(t)
	first, second := shardedStep(1, 260), shardedStep(2, 260)
	first.publish(t, c, repo)
	server := newPuller(t, c, cluster.Current).follow()
	server.next(first)

	var gate turnstile
	var commits atomic.Int64
	gate.shut.Store(true)
	defer gate.shut.Store(false)
	trainer := newPuller(t, c, cluster.Current).through(gate.before(func(r *http.Request) bool {
		return strings.Contains(r.URL.Path, "/commit/") && r.URL.RawQuery == "" && commits.Add(1) > 1
	}))
	dir, uploaded := t.TempDir(), make(chan error, 1)
	second.write(t, dir)
	go func() {
		_, err := trainer.HF("upload", repo, dir, ".")
		uploaded <- err
	}()
	server.says("only a part of the upload")
	// Neither a log that comes between the parts nor a squash makes the checkpoint whole.
	_, err := c.Client(cluster.Current).Python(`import sys, huggingface_hub as h
h.upload_file(path_or_fileobj=b"loss", path_in_repo="train.log", repo_id=sys.argv[1])
h.super_squash_history(sys.argv[1])`, repo)
	must(t, err)
	_, err = c.Granary("release", repo, "prod", "main")
	refused(t, err, "only a part of the upload")
	latecomer := newPuller(t, c, cluster.Current).follow()
	latecomer.says("only a part of the upload")

	gate.shut.Store(false)
	must(t, <-uploaded)
	second["train.log"] = []byte("loss")
	server.next(second)
	latecomer.next(second)

	exactlyOneBatch := shardedStep(3, 249)
	exactlyOneBatch.publish(t, c, repo)
	server.next(exactlyOneBatch)
}

func TestNobodyTakesACheckpointWithAMissingShardForWhole(t *testing.T) {
	c := start(t)
	const missing = "model-00002-of-00002.safetensors"
	whole, broken := shardedStep(1, 2), shardedStep(2, 2)
	delete(broken, missing)
	warnings := func() string {
		var said strings.Builder
		cmd := newPuller(t, c, cluster.Current).command(repo, "--no-peers")
		cmd.Stderr = &said
		must(t, cmd.Run())
		return said.String()
	}
	whole.publish(t, c, repo)
	server := newPuller(t, c, cluster.Current).follow("--local-dir", t.TempDir())
	folder := server.next(whole).Path
	if said := warnings(); strings.Contains(said, "Warning") {
		t.Errorf("a pull of a whole checkpoint said %q", said)
	}

	broken.publish(t, c, repo)
	server.says(missing)
	whole.areIn(t, folder)
	_, err := c.Granary("release", repo, "prod", "main")
	refused(t, err, missing)
	if said := warnings(); !strings.Contains(said, missing) {
		t.Errorf("a pull of a broken checkpoint said %q", said)
	}

	ambiguous := shardedStep(3, 2).with(contents{"model.safetensors": []byte("older weights")})
	ambiguous.publish(t, c, repo)
	server.next(ambiguous)
	if said := warnings(); !strings.Contains(said, `may open "model.safetensors"`) {
		t.Errorf("a pull of two sets of weights said %q", said)
	}
}

func TestAFollowerDoesNotSwitchToAReleaseThatWasWithdrawnMeanwhile(t *testing.T) {
	c := start(t)
	pointTag := func(revision string) {
		_, err := c.Client(cluster.Current).Python(moveTag, repo, revision)
		must(t, err)
	}
	good, bad, next := contents{"a.bin": noise(1, mib)}, contents{"a.bin": noise(2, mib)}, contents{"a.bin": noise(3, mib)}
	good.publish(t, c, repo)
	pointTag("main")
	// The server hears nothing of the withdrawal until it asks, just before it would switch.
	var parts turnstile
	var lastLooks atomic.Int64
	var deaf atomic.Bool
	server := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if r.URL.Query().Has("known") {
			answer := httptest.NewRecorder()
			hub.ServeHTTP(answer, r)
			if deaf.Load() {
				answer.Code = http.StatusServiceUnavailable
			}
			w.WriteHeader(answer.Code)
			w.Write(answer.Body.Bytes())
			return
		}
		parts.before(isPart)(w, r, hub)
		if deaf.Load() && strings.Contains(r.URL.Path, "/revision/") {
			lastLooks.Add(1)
		}
	}).follow("--revision=prod", "--no-peers", "--local-dir", t.TempDir())
	first := server.next(good)

	parts.shut.Store(true)
	bad.publish(t, c, repo)
	pointTag("main")
	server.await("the pull to begin", parts.isHolding)
	deaf.Store(true)
	pointTag(first.Commit)
	parts.shut.Store(false)
	server.await("the pull to end", func() bool { return lastLooks.Load() > 0 || strings.Count(server.out.String(), "\n") > 1 })
	deaf.Store(false)
	next.publish(t, c, repo)
	good.areIn(t, first.Path)
	pointTag("main")
	server.next(next)
}

func TestAFollowerKeepsTheLastRevisionsAndRemovesOnlyItsOwn(t *testing.T) {
	c := start(t)
	p := newPuller(t, c, cluster.Current)
	step := func(i byte) contents {
		files := contents{"a.bin": noise(i, mib), "sub/same.bin": noise(99, mib)}
		files.publish(t, c, repo)
		return files
	}
	downloaded := step(0)
	theirs, err := p.HF("download", repo, "--quiet")
	must(t, err)
	server := p.follow("--keep=2")
	server.next(downloaded)
	edited := server.next(step(1)).Path
	must(t, os.WriteFile(filepath.Join(edited, "a.bin"), []byte("an edit"), 0o644))
	server.next(contents{"a.bin": noise(1, mib), "sub/same.bin": noise(99, mib)}) // It mends the live revision.
	server.next(step(2))
	must(t, os.WriteFile(filepath.Join(edited, "a.bin"), []byte("a later edit"), 0o644))

	must(t, server.cmd.Process.Kill())
	third := step(3)
	server = p.follow("--keep=2")
	kept := server.next(third).Path
	server.next(step(4))

	third.areIn(t, kept)
	downloaded.areIn(t, theirs)
	top := filepath.Dir(filepath.Dir(kept))
	snapshots, _ := os.ReadDir(filepath.Join(top, "snapshots"))
	large, _ := filepath.Glob(filepath.Join(top, "blobs", strings.Repeat("?", 64)))
	edits, _ := filepath.Glob(filepath.Join(top, ".granary/altered/*/a.bin"))
	if len(snapshots) != 3 || len(large) != 4 || len(edits) != 2 {
		t.Errorf("the cache has the snapshots %v, the large blobs %q and the edits %q", snapshots, large, edits)
	}
	p.hf("cache", "verify", repo, "--fail-on-missing-files")
}

func TestAFollowerMakesRoomOnAFullDisk(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{})
	p := newPuller(t, c, cluster.Current)
	p.Home = smallDisk(t)
	var server *followingServer
	var paths []string
	for i := range byte(5) {
		files := contents{"a.bin": noise(i, 7*mib)}
		files.publish(t, c, repo)
		if i == 0 {
			server = p.follow()
		}
		paths = append(paths, server.next(files).Path)
	}
	contents{"a.bin": noise(9, 20*mib)}.publish(t, c, repo) // This does not fit beside the live revision.
	server.says("too full")
	for i, path := range paths {
		if _, err := os.Stat(filepath.Join(path, "a.bin")); (err == nil) != (i >= 2) {
			t.Errorf("the disk has room for the last three revisions, but for number %d: %v", i, err)
		}
	}
}

func TestARollbackTakesTheRoomOfAPreparedCommit(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{})
	p := newPuller(t, c, cluster.Current)
	p.Home = smallDisk(t) // It has room for two versions.
	release := func(i byte, flags ...string) contents {
		files := contents{"a.bin": noise(i, 9*mib)}
		files.publish(t, c, repo)
		releaseProd(t, c, append(flags, "main")...)
		return files
	}
	good, bad := release(1), release(2)
	server := p.follow("--revision=prod")
	server.next(bad)
	release(3, "--prepare")
	server.says("is prepared")
	releaseProd(t, c, "--back")
	server.next(good)
}

func TestAPullLeavesPlainFilesIfOneIsAMountOrInodesRunOut(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c, disk := cluster.New(t, cluster.Options{}), smallDisk(t)
	p, args := newPuller(t, c, cluster.Current), []string{repo, "--no-peers", "--local-dir", disk}
	old, next := shardedStep(1, 3), shardedStep(2, 3)
	const shard = "model-00001-of-00003.safetensors"
	old.publish(t, c, repo)
	p.pull(old, anyAmount, args...)
	next.publish(t, c, repo)

	mounted := filepath.Join(disk, shard)
	must(t, syscall.Mount(mounted, mounted, "", syscall.MS_BIND, ""))
	_, err := p.try(args...)
	refused(t, err, shard+`" is a mount`)
	must(t, syscall.Unmount(mounted, 0))

	var room syscall.Statfs_t
	must(t, syscall.Statfs(disk, &room))
	for spare := uint64(0); err != nil && spare < 100; spare++ {
		must(t, syscall.Mount("tmpfs", disk, "tmpfs", syscall.MS_REMOUNT, fmt.Sprint("nr_inodes=", room.Files-room.Ffree+spare)))
		if _, err = p.try(args...); err != nil {
			old.areIn(t, disk)
		}
		for name := range old {
			if to, _ := os.Readlink(filepath.Join(disk, name)); to != "" {
				t.Fatalf("with %d inodes to spare, the pull left %s as a link: %v", spare, name, err)
			}
		}
	}
	next.areIn(t, disk)
}

func TestAFollowerKeepsUpWithATrainerThatSquashes(t *testing.T) {
	c := start(t)
	python := func(code string) {
		_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; repo = sys.argv[1]; "+code, repo)
		must(t, err)
	}
	cp := newCheckpoint(t, 8*mib, 1)
	step := func() contents {
		cp = cp.Next(checkpoint.Step)
		files := contentsOf(t, cp)
		files.publish(t, c, repo)
		return files
	}
	first := step()
	var parts turnstile
	var lastPart atomic.Value
	parts.shut.Store(true)
	server := newPuller(t, c, cluster.Current).through(parts.before(func(r *http.Request) bool {
		if isPart(r) {
			lastPart.Store(r.URL.RequestURI())
		}
		return isPart(r)
	})).follow("--no-peers")
	server.await("the pull to begin", parts.isHolding)
	second := step()
	python("h.super_squash_history(repo)")
	parts.shut.Store(false)
	server.next(first)
	if got := server.next(second).Bytes.Hub; got > second.size()/4 {
		t.Errorf("a step of %d bytes took %d, so it was no patch", second.size(), got)
	}

	status := func(token, path string) int {
		hub := &hubcall.Client{Endpoint: c.Gateways()[1], Token: func() string { return token }, HTTP: &http.Client{}}
		return hubapi.Status(hub.Call(t.Context(), hubcall.Brief, path, nil, nil))
	}
	withPass := lastPart.Load().(string)
	without, _, _ := strings.Cut(withPass, "&passes=")
	got := []int{status(c.Token, withPass), status(c.Token, without), status(granary(t, c, "token", "create", c.User), withPass)}
	python("h.permanently_delete_lfs_files(repo, h.list_lfs_files(repo))")
	if got = append(got, status(c.Token, withPass)); !slices.Equal(got, []int{0, http.StatusGone, http.StatusGone, http.StatusGone}) {
		t.Errorf("the squashed file's refusals with its pass, without, to another token, and after a purge: %v", got)
	}
}

func TestAFollowerMendsAPreparedFileThatHasRottedBeforeItSwitches(t *testing.T) {
	c, folder := start(t), t.TempDir()
	first, second := contents{"a.bin": noise(1, mib)}, contents{"a.bin": noise(2, mib)}
	first.publish(t, c, repo)
	releaseProd(t, c, "main")
	inCache := newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers")
	inFolder := newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers", "--local-dir", folder)
	snapshots := filepath.Dir(inCache.next(first).Path)
	inFolder.next(first)
	second.publish(t, c, repo)
	releaseProd(t, c, "main", "--prepare")
	inCache.says("is prepared")
	inFolder.says("is prepared")
	prepared, _ := filepath.Glob(filepath.Join(snapshots, "*/a.bin"))
	drafts, _ := filepath.Glob(filepath.Join(folder, ".cache/huggingface/granary/incoming/*"))
	if len(prepared) != 2 || len(drafts) != 1 {
		t.Fatalf("the snapshots have %q, and the drafts are %q", prepared, drafts)
	}
	for _, path := range append(prepared, drafts...) {
		flipByte(t, path, 1000)
	}
	releaseProd(t, c, "main")
	inCache.next(second)
	inFolder.next(second)
}
