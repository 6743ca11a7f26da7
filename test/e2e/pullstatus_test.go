package e2e

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/format/progress"
	"granary/internal/gateway/rollout"
	"granary/test/cluster"
)

// awaitRelease waits until the status has a release of the commit with these counts.
func awaitRelease(t *testing.T, c *cluster.Cluster, commit, counts string) rollout.Release {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(200 * time.Millisecond) {
		var st struct{ Releases []rollout.Release }
		must(t, c.JSON(&st, "status", "--json"))
		if i := slices.IndexFunc(st.Releases, func(r rollout.Release) bool { return r.Commit == commit && r.Counts() == counts }); i >= 0 {
			return st.Releases[i]
		} else if time.Now().After(deadline) {
			t.Fatalf("want %q, but the releases are %+v", counts, st.Releases)
		}
	}
}

func TestStatusShowsAReleaseAndItsStragglers(t *testing.T) {
	c := start(t, trustLoopback)
	server := func() puller { return newPuller(t, c, cluster.Current) }
	old := contents{"a.bin": noise(1, mib)}
	old.publish(t, c, repo)
	awake, asleep := server().stay("--follow", "--name=awake"), server().stay("--follow", "--name=asleep")
	awake.has(old)
	asleep.has(old)
	awaitRelease(t, c, server().pull(old, anyAmount, repo, "--no-peers").Commit, "3 of 3 finished")
	must(t, asleep.cmd.Process.Signal(syscall.SIGSTOP))

	files := publishWeights(t, c)
	followed := awake.has(files)
	peered := server().stay().has(files)
	lone := server()
	lone.Endpoint = c.Gateways()[1]
	result := lone.pull(files, anyAmount, repo, "--no-peers")
	got := awaitRelease(t, c, result.Commit, "3 of 3 finished, 1 more not begun")
	if got.HubBytes != followed.Hub+peered.Hub+result.Bytes.Hub || got.PeerBytes != followed.Peers+peered.Peers || got.Repo != repo || got.User != c.User {
		t.Errorf("the servers received %+v, %+v and %+v, but the status has %+v", followed, peered, result.Bytes, got)
	}

	const hostile = "<script>x</script>\x1b[2J"
	stuck := func(name string) peer {
		return server().through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if isPart(r) {
				<-r.Context().Done()
				return
			}
			hub.ServeHTTP(w, r)
		}).stay("--no-peers", "--name", name, "--rack=r7")
	}
	stuck(hostile)
	doomed, blocked := stuck("doomed"), filepath.Join(t.TempDir(), "folder")
	must(t, os.WriteFile(blocked, nil, 0o600))
	_, err := server().try(repo, "--name=blocked", "--local-dir", blocked)
	refused(t, err, "not a directory")
	awaitRelease(t, c, result.Commit, "3 of 6 finished, 2 pulling, 1 failed, 1 more not begun")
	must(t, doomed.cmd.Process.Kill())
	const counts = "3 of 6 finished, 1 pulling, 1 failed, 1 silent, 1 more not begun"
	awaitRelease(t, c, result.Commit, counts)

	// Each gateway loses its memory in turn. Three of the servers are no longer there to report again.
	for _, i := range []int{0, 1} {
		must(t, c.Kill(c.Names("gateway")[i]))
		must(t, c.Revive(c.Names("gateway")[i]))
		c.Endpoint = c.Gateways()[i]
		got = awaitRelease(t, c, result.Commit, counts)
	}
	var named []string
	for _, s := range got.Stragglers {
		named = append(named, string(s.State)+" "+s.Name+" "+s.Rack)
	}
	if want := []string{"failed blocked ", "silent doomed r7", "behind asleep ", "pulling " + hostile + " r7"}; !slices.Equal(named, want) {
		t.Errorf("the stragglers are %q, want %q", named, want)
	}
	hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return c.Token }, HTTP: &http.Client{}}
	var page []byte
	must(t, hub.Call(t.Context(), time.Minute, "/status", nil, func(resp *http.Response) (err error) {
		page, err = io.ReadAll(resp.Body)
		return err
	}))
	if bar := `<meter value="3" max="7">`; !strings.Contains(string(page), bar) {
		t.Errorf("the bar must count the server that has not begun, but there is no %s in:\n%s", bar, page)
	}
	text := granary(t, c, "status")
	t.Log(text)
	for shown, unsafe := range map[string]string{text: "\x1b", string(page): "<script>x"} {
		for _, want := range []string{counts, "doomed", "r7", "not a directory", "script"} {
			if !strings.Contains(shown, want) || strings.Contains(shown, unsafe) {
				t.Fatalf("want %q and no %q in:\n%s", want, unsafe, shown)
			}
		}
	}

	// A server that tries again is still one server.
	must(t, os.Remove(blocked))
	c.Endpoint = c.Gateways()[0]
	server().pull(files, anyAmount, repo, "--name=blocked", "--local-dir", blocked)
	must(t, asleep.cmd.Process.Signal(syscall.SIGCONT))
	awaitRelease(t, c, result.Commit, "5 of 7 finished, 1 pulling, 1 silent")
}

func TestAFollowerThatFailedIsNoStragglerOnceTheReleaseIsUndone(t *testing.T) {
	c := start(t)
	pointTag := func(commit string) {
		_, err := c.Client(cluster.Current).Python(moveTag, repo, commit)
		must(t, err)
	}
	old := contents{"a.bin": noise(1, mib)}
	old.publish(t, c, repo)
	pointTag("main")
	other := newPuller(t, c, cluster.Current)
	first := other.pull(old, anyAmount, repo, "--revision=prod", "--no-peers").Commit
	newPuller(t, c, cluster.Current).stay("--revision=prod", "--follow", "--include=a.bin").has(old)

	lacking := contents{"b.bin": noise(2, mib)}
	lacking.publish(t, c, repo)
	pointTag("main")
	awaitRelease(t, c, other.pull(lacking, anyAmount, repo, "--revision=prod", "--no-peers").Commit, "1 of 2 finished, 1 failed")
	pointTag(first)
	other.pull(old, anyAmount, repo, "--revision=prod", "--no-peers")
	awaitRelease(t, c, first, "2 of 2 finished")
}

func TestAStoppedFleetIsBehindOnceItsTagMoves(t *testing.T) {
	c := start(t)
	p := newPuller(t, c, cluster.Current)
	release := func(files contents) (commit string) {
		files.publish(t, c, repo)
		out, err := p.Python(moveTag+"\nprint(h.model_info(sys.argv[1]).sha)", repo, "main")
		must(t, err)
		return strings.TrimSpace(out)
	}
	old := contents{"a.bin": noise(1, mib)}
	first := release(old)
	for range 3 {
		follower := newPuller(t, c, cluster.Current).stay("--revision=prod", "--follow")
		follower.has(old)
		must(t, follower.cmd.Process.Signal(syscall.SIGTERM))
		must(t, follower.cmd.Wait())
	}
	awaitRelease(t, c, first, "3 of 3 finished")

	second := release(contents{"a.bin": noise(2, mib)})
	_, text, _ := strings.Cut(granary(t, c, "status"), "Pulls of ")
	if want := repo + " at " + second[:7] + " by " + c.User + "\n  3 not begun;"; !strings.HasPrefix(text, want) || strings.Count(text, "was stopped") != 3 {
		t.Fatalf("want %q first, and three stragglers, in:\n%s", want, text)
	}
	_, err := p.Python(moveTag, repo, first)
	must(t, err)
	awaitRelease(t, c, first, "3 of 3 finished")
}

func TestReportsNeedAccessAndBounds(t *testing.T) {
	c := start(t)
	contents{"a.txt": nil}.publish(t, c, repo, "--private")
	granary(t, c, "user", "add", "outsider")
	outsider := granary(t, c, "token", "create", "outsider")
	for i, test := range []struct {
		token  string
		change func(*progress.Report)
		status int
	}{
		{c.Token, func(*progress.Report) {}, 0},
		{outsider, func(*progress.Report) {}, http.StatusNotFound},
		{c.Token, func(r *progress.Report) { r.Name = strings.Repeat("n", progress.MaxName+1) }, http.StatusBadRequest},
		{c.Token, func(r *progress.Report) { r.Hub = 1 << 62 }, http.StatusBadRequest},
		{c.Token, func(r *progress.Report) { r.Done = -1 }, http.StatusBadRequest},
		{c.Token, func(r *progress.Report) { r.Commit = "main" }, http.StatusBadRequest},
		{c.Token, func(r *progress.Report) { r.State = rollout.Silent }, http.StatusBadRequest},
	} {
		report := progress.Report{Server: strings.Repeat("s", i), Commit: strings.Repeat("a", 40), State: progress.Finished}
		test.change(&report)
		body, err := json.Marshal(report)
		must(t, err)
		hub := &hubcall.Client{Endpoint: c.Endpoint, Token: func() string { return test.token }, Type: "model", Repo: repo, HTTP: &http.Client{}}
		err = hub.Call(t.Context(), time.Minute, hub.PullPath("/progress"), body, func(*http.Response) error { return nil })
		if hubapi.Status(err) != test.status {
			t.Errorf("report %d: %v", i, err)
		}
	}
	awaitRelease(t, c, strings.Repeat("a", 40), "1 of 1 finished")
}
