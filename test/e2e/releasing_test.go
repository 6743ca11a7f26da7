package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"granary/internal/client/hubcall"
	"granary/internal/format/progress"
	"granary/internal/gateway/rollout"
	"granary/test/cluster"
)

// releaseProd runs `granary release` on the tag prod.
func releaseProd(t *testing.T, c *cluster.Cluster, args ...string) (status rollout.TagStatus) {
	t.Helper()
	must(t, c.JSON(&status, append([]string{"release", repo, "prod", "--json"}, args...)...))
	return status
}

// awaitFollowers waits until the hub has heard that so many followers of prod have its commit.
func awaitFollowers(c *cluster.Cluster, one *followingServer, n int) {
	one.await("the followers' reports", func() bool { return releaseProd(one.t, c).Live.Finished() == n })
}

func TestATagMovesInOneStepOncePerRequest(t *testing.T) {
	c := start(t)
	var commits []string
	for step := range 4 {
		shardedStep(step, 1).publish(t, c, repo)
		commits = append(commits, newPuller(t, c, cluster.Current).pull(shardedStep(step, 1), anyAmount, repo, "--no-peers").Commit)
	}
	releaseProd(t, c, commits[0])

	var done atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer done.Store(true)
	for _, gateway := range c.Gateways() {
		hub := &hubcall.Client{Endpoint: gateway, Token: func() string { return c.Token }, Type: "model", Repo: repo, HTTP: &http.Client{}}
		readers.Go(func() {
			for !done.Load() {
				if _, err := hub.Resolve(t.Context(), "prod"); err != nil {
					t.Errorf("a lookup of the tag: %v", err)
					return
				}
			}
		})
	}
	// The answer to the first sending of each request is lost.
	var sendings atomic.Int64
	lossy := between(t, c.Endpoint, func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/api/release/") && sendings.Add(1)%2 == 1 {
			hub.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		hub.ServeHTTP(w, r)
	})
	lossy.Start()
	c.Endpoint = lossy.URL
	for _, step := range []struct {
		arg  string
		want int
	}{{commits[1], 1}, {commits[1], 1}, {commits[2], 2}, {"--back", 1}, {"main", 3}, {"--back", 1}, {"--back", 0}} {
		if got := releaseProd(t, c, step.arg).Live.Commit; got != commits[step.want] {
			t.Fatalf("after %s the tag is at release %d, want %d", step.arg, slices.Index(commits, got), step.want)
		}
	}
	_, err := c.Granary("release", repo, "prod", "--back")
	refused(t, err, "no earlier release")
	if trail := granary(t, c, "audit", "--repo", repo); strings.Count(trail, "tag.release") != 4 || strings.Count(trail, "tag.rollback") != 3 {
		t.Errorf("want four releases and three rollbacks in:\n%s", trail)
	}

	granary(t, c, "protect", "add", repo, "--tag=prod", "--releases")
	releaseProd(t, c, "main")
	_, err = c.Client(cluster.Current).HF("repos", "tag", "delete", repo, "prod", "-y")
	refused(t, err, "protected")
	granary(t, c, "protect", "add", repo, "--tag=p*")
	_, err = c.Granary("release", repo, "prod", "--back")
	refused(t, err, "protected")
	_, err = c.GranaryAs(granary(t, c, "token", "create", c.User, "--read-only"), "release", repo, "prod")
	refused(t, err, "read-only")
}

func TestPreparedServersSwitchWithoutFetching(t *testing.T) {
	c := start(t, trustLoopback)
	version := func(i byte) contents {
		files := contents{"a.bin": noise(i, 2*mib), "config.json": fmt.Append(nil, i)}
		files.publish(t, c, repo)
		return files
	}
	first := version(1)
	releaseProd(t, c, "main")
	var parts turnstile
	server := func(args ...string) *followingServer {
		return newPuller(t, c, cluster.Current).through(parts.before(func(r *http.Request) bool {
			return isPart(r) || strings.HasSuffix(r.URL.Path, "/recipes")
		})).follow(append(args, "--revision=prod")...)
	}
	folder := t.TempDir()
	inCache, inFolder := server(), server("--local-dir", folder)
	ref := filepath.Join(inCache.next(first).Path, "../../refs/prod")
	was := inFolder.next(first).Commit
	awaitFollowers(c, inCache, 2)

	second := version(2)
	prepared := releaseProd(t, c, "main", "--prepare", "--wait")
	if named, _ := os.ReadFile(ref); prepared.Prepared.Finished() != 2 || prepared.Live.Commit != was || string(named) != was {
		t.Fatalf("after the preparation the cache names %s, and the status is %+v", named, prepared)
	}
	first.areIn(t, folder)
	granary(t, c, "user", "add", "reader")
	for token, mayRelease := range map[string]bool{c.Token: true, granary(t, c, "token", "create", "reader"): false} {
		hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return token }, HTTP: &http.Client{}}
		must(t, hub.Call(t.Context(), hubcall.Brief, "/"+repo+"/refs", nil, func(resp *http.Response) error {
			page, err := io.ReadAll(resp.Body)
			if strings.Contains(string(page), "preparing "+prepared.Prepared.Commit[:7]) != mayRelease {
				t.Errorf("someone who may release (%t) is shown:\n%s", mayRelease, page)
			}
			return err
		}))
		if mayRelease {
			must(t, hub.Call(t.Context(), hubcall.Brief, "/status", nil, nil))
		}
	}
	inCache.await("the metric", func() bool {
		return metric(t, c.Nodes("gateway"), `granary_gateway_followers{commit="prepared",repo="admin/model",state="finished"`) == 2
	})

	// The prepared revision outlasts its branch's history, and a file that changes on the disk meanwhile is mended.
	third := version(3)
	_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; h.super_squash_history(sys.argv[1])", repo)
	must(t, err)
	drafts, _ := filepath.Glob(filepath.Join(folder, ".cache/huggingface/granary/incoming/*"))
	for _, draft := range drafts {
		must(t, os.WriteFile(draft, []byte("damage"), 0o644))
	}
	inFolder.await("the second preparation", func() bool { return strings.Count(inFolder.said.String(), "is prepared") >= 2 })

	parts.shut.Store(true)
	if status := releaseProd(t, c, prepared.Prepared.Commit, "--wait"); status.Live.Finished() != 2 || status.Prepared.Commit != "" {
		t.Fatalf("after the release: %+v", status)
	}
	second.areIn(t, folder)
	inCache.next(second)
	inFolder.next(second)

	// A rollback does not wait behind a preparation that is stuck, and the cache still has its files.
	releaseProd(t, c, "main", "--prepare")
	inCache.await("both preparations", func() bool { return parts.held.Load() >= 2 })
	releaseProd(t, c, "--back")
	inCache.next(first)
	parts.shut.Store(false)
	inFolder.next(first)
	releaseProd(t, c, "main", "--wait")
	inCache.next(third)
	inFolder.next(third)
}

func TestAReleaseWaitsForReloadsAndNamesTheServersThatFail(t *testing.T) {
	c := start(t)
	good, bad := contents{"verdict": []byte("true")}, contents{"verdict": []byte("false")}
	good.publish(t, c, repo)
	first := releaseProd(t, c, "main").Live.Commit
	log := filepath.Join(t.TempDir(), "log")
	server := func(name, command string, args ...string) *followingServer {
		return newPuller(t, c, cluster.Current).follow(append(args, "--revision=prod", "--name", name, "--exec", command)...)
	}
	const judge = `sh "$GRANARY_PATH/verdict"`
	sound := server("sound", `echo noise; echo $GRANARY_COMMIT >>`+log)
	server("failing", judge)
	server("slow", judge+" || sleep 600", "--exec-timeout=5s")
	retired := server("retired", "true")
	awaitFollowers(c, sound, 4)
	must(t, retired.cmd.Process.Signal(syscall.SIGTERM))
	awaitFollowers(c, sound, 3)

	bad.publish(t, c, repo)
	_, err := c.Granary("release", repo, "prod", "main", "--wait")
	refused(t, err, "2 followers did not finish: failing, slow")
	status := releaseProd(t, c)
	if text, _ := json.Marshal(status.Live.Stragglers); !strings.Contains(string(text), "exit status 1") || !strings.Contains(string(text), "after 5s") {
		t.Errorf("the stragglers are %s", text)
	}

	// A command that hangs on the bad release does not hold up the rollback.
	server("hanging", judge+" || sleep 600").next(bad)
	sound.await("its report", func() bool { return releaseProd(t, c).Live.States[progress.Pulling] == 1 })
	if back := releaseProd(t, c, "--back", "--wait"); back.Live.Finished() != 4 {
		t.Errorf("after the rollback: %+v", back)
	}
	for _, files := range []contents{good, bad, good} {
		sound.next(files)
	}
	if ran, _ := os.ReadFile(log); !slices.Equal(strings.Fields(string(ran)), []string{first, status.Live.Commit, first}) {
		t.Errorf("the command ran for:\n%s", ran)
	}
	_, err = newPuller(t, c, cluster.Current).try(repo, "--no-peers", "--exec", judge)
	refused(t, err, "exit status 1")
}

func TestAFollowerThatIsSlowerThanTheReleasesStillAdvances(t *testing.T) {
	c := start(t)
	var versions []contents
	var commits []string
	for i := range byte(4) {
		versions = append(versions, contents{"a.bin": noise(i, mib)})
		versions[i].publish(t, c, repo)
		commits = append(commits, releaseProd(t, c, "main").Live.Commit)
	}
	releaseProd(t, c, commits[0])
	var parts turnstile
	server := newPuller(t, c, cluster.Current).through(parts.before(isPart)).follow("--revision=prod", "--no-peers")
	server.next(versions[0])
	parts.shut.Store(true)
	for i, commit := range commits[1:3] {
		releaseProd(t, c, commit)
		server.await("its next pull", func() bool { return parts.held.Load() > int64(i) })
	}
	releaseProd(t, c, commits[3])
	parts.shut.Store(false)
	server.next(versions[2])
	server.next(versions[3])
}

func TestAReleaseThatWouldLeaveServersWithoutTheModelNeedsForce(t *testing.T) {
	c := start(t)
	contents{"README.md": []byte("a card")}.publish(t, c, repo)
	granary(t, c, "release", repo, "empty", "main")
	files := contents{"pytorch_model.bin": noise(1, 100)}
	files.publish(t, c, repo)
	live := releaseProd(t, c, "main").Live.Commit
	files["pytorch_model-00001-of-00001.bin"] = noise(2, 100)
	files.publish(t, c, repo)
	for revision, why := range map[string]string{"empty": "has no weights", "main": `may open "pytorch_model.bin"`} {
		_, err := c.Granary("release", repo, "prod", revision)
		refused(t, err, why)
	}
	if releaseProd(t, c).Live.Commit != live || releaseProd(t, c, "main", "--force").Live.Commit == live {
		t.Error("the tag is to move only with --force")
	}
}

func TestAReleaseThatWaitsForNobodyFails(t *testing.T) {
	c := start(t)
	shardedStep(1, 1).publish(t, c, repo)
	releaseProd(t, c, "main", "--wait")
	_, err := c.Granary("release", repo, "prod", "main", "--wait")
	refused(t, err, "no server follows prod")
}

func TestAFollowerKeepsWhatIsServedUntilAnotherRevisionIsLoaded(t *testing.T) {
	c := start(t)
	p := newPuller(t, c, cluster.Current)
	version := func(verdict string) contents {
		files := contents{"verdict": []byte(verdict)}
		files.publish(t, c, repo)
		return files
	}
	args := []string{"--no-peers", "--keep=1", "--exec", `sh "$GRANARY_PATH/verdict"`}
	first := version("true")
	served := p.pull(first, anyAmount, append(args, repo)...).Path
	bad := version("false")
	server := p.follow(args...)
	server.next(bad)
	server.says("exit status 1")
	first.areIn(t, served)

	server.next(version("true again"))
	server.await("the old snapshots to go", func() bool {
		snapshots, _ := os.ReadDir(filepath.Dir(served))
		return len(snapshots) == 1
	})
}
