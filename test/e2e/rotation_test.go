package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/node"
	"granary/internal/rpc"
	"granary/test/cluster"
)

// copyKey overwrites a file in place, as cp and scp do.
func copyKey(t *testing.T, from, to string) {
	text, err := os.ReadFile(from)
	must(t, err)
	must(t, os.WriteFile(to, text, 0o600))
}

// installKey gives a node the file that the last step of a rotation wrote for it.
func (s *site) installKey(name string) {
	from := s.path("out/" + name + ".key")
	if rpc.RoleOf(name) == rpc.Control {
		from = s.path("cluster.key")
	}
	copyKey(s.T, from, s.path(name+".key"))
}

// stockLoad pushes and pulls with the stock client, by Xet and by LFS, and pulls with `granary pull`, until stop is
// called. settle returns once every transfer that was under way has ended.
func (s *site) stockLoad() (settle, stop func()) {
	var stopped atomic.Bool
	var workers sync.WaitGroup
	rounds := make([]atomic.Int64, 2)
	for i, env := range []string{"HF_HUB_DISABLE_XET=0", "HF_HUB_DISABLE_XET=1"} {
		repo, client, server := fmt.Sprintf("admin/stock-%d", i), s.client(), s.client()
		client.Env = append(client.Env, env)
		round := func(cp *checkpoint.Checkpoint) error {
			if err := upload(client, repo, cp); err != nil {
				return err
			}
			if err := download(client, repo, cp); err != nil {
				return err
			}
			dir, err := server.Pull(repo, "--local-dir", filepath.Join(server.Home, "pulled"), "--listen=127.0.0.1:0", "--linger=0")
			if err != nil {
				return err
			}
			return cp.Check(dir)
		}
		workers.Go(func() {
			for !stopped.Load() && !s.Failed() {
				if err := round(newCheckpoint(s.T, 4*mib, 2)); err != nil {
					s.Error(err)
				}
				rounds[i].Add(1)
			}
		})
	}
	stop = sync.OnceFunc(func() {
		stopped.Store(true)
		workers.Wait()
		s.Logf("%d rounds by Xet and %d by LFS", rounds[0].Load(), rounds[1].Load())
	})
	s.Cleanup(stop)
	return func() {
		xet, lfs := rounds[0].Load(), rounds[1].Load()
		eventually(s.T, "the stock clients have moved on", func() bool { return rounds[0].Load() > xet && rounds[1].Load() > lfs || s.Failed() })
	}, stop
}

func TestTheKeyIsRotatedUnderLoad(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	s.start("stager-4")
	s.start("gateway-2")
	s.awaitReady("stager-4", "gateway-2")
	s.addHosts("host-32", "host-33")
	must(t, os.Mkdir(s.path("out"), 0o700))
	before := newCheckpoint(t, 8*mib, 2)
	must(t, upload(s.client(), repo, before))
	s.await(cluster.Whole)
	old := map[string]*remote.Client{}
	for name, file := range map[string]string{"operator": "cluster.key", "gateway-0": "gateway-0.key", "stager-0": "stager-0.key"} {
		old[name] = holderOf(t, s.path(file), name)
		must(t, errOf(remote.Read(ctx, old[name], storage.ListNodes{})))
	}
	controls := numbered("control", 5)
	hosts, down := numbered("host", 33), []string{"control-4", "stager-4", "gateway-2", "host-33"}
	callers := slices.Concat(controls[:4], numbered("stager", 4), numbered("gateway", 2))
	for _, name := range down {
		s.stop(name)
	}

	settleGo, stopGo := s.load()
	settleStock, stopStock := s.stockLoad()
	settle := func() { time.Sleep(1100 * time.Millisecond); settleGo(); settleStock() } // a node reads its file every second
	rotate := func(args ...string) error {
		return errOf(s.try(append([]string{"key", "rotate", "--out", "out"}, args...)...))
	}
	// Half of each role goes first, so that every pair of roles meets across the step.
	install := func(names []string, between func()) {
		for half := range 2 {
			for i := half; i < len(names); i += 2 {
				s.installKey(names[i])
			}
			settle()
			if half == 0 {
				between()
			}
		}
	}
	refused(t, rotate("retire"), "the next step for cluster.key is add")
	refused(t, rotate("add"), "--skip-silent")
	must(t, rotate("add", "--skip-silent"))
	install(slices.Concat(callers, hosts), func() { refused(t, rotate("switch", "--skip-silent"), "do not have the key files") })
	must(t, rotate("switch", "--skip-silent"))
	install(callers, func() {
		var st cluster.Status
		must(t, json.Unmarshal([]byte(s.run("status", "--json")), &st))
		if !st.Keys.Rotating {
			t.Error("the status does not say that the old key still opens the cluster")
		}
		for _, name := range []string{st.Leader, "stager-1", "host-0"} {
			s.crash(name)
			s.start(name)
			s.awaitReady(name)
			settleGo()
		}
	})
	refused(t, rotate("retire", "--skip-silent"), "try again in")
	must(t, rotate("retire", "--skip-silent", "--quiet=0"))
	install(slices.Concat(callers, hosts), func() {})

	// The nodes that were down come back with their old files, and are left out until they have the new.
	for _, name := range down {
		s.start(name)
	}
	settle()
	refused(t, errOf(s.try("key", "check")), "do not answer to this key: control-4, ")
	for _, name := range down {
		s.installKey(name)
	}
	s.awaitReady(down...)
	if out := s.run("key", "check"); !strings.Contains(out, "All 47 nodes accept only the key") {
		t.Error(out)
	}
	settle()
	stopGo()
	stopStock()
	// The stock client and `granary pull` try again silently, so the gateways are asked too.
	// Each run of hf gets a 501 for a route that only the public Hub has.
	failed := regexp.MustCompile(`granary_gateway_request_seconds_count\{.*"(401|403|50[0234])".*`)
	for _, name := range numbered("gateway", 3) {
		resp, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/metrics", s.machine(name).ops))
		must(t, err)
		var metrics bytes.Buffer
		must(t, errOf(metrics.ReadFrom(resp.Body)))
		resp.Body.Close()
		// A pull that has ended hangs up on its last announce, which counts as a 503. The log has only those that a client got.
		found := slices.DeleteFunc(failed.FindAllString(metrics.String(), -1), func(series string) bool { return strings.Contains(series, `/announce",status="503"`) })
		log, err := os.ReadFile(s.path(name + ".log"))
		must(t, err)
		if found = append(found, regexp.MustCompile(`"request failed".*`).FindAllString(string(log), -1)...); len(found) > 0 || !strings.Contains(metrics.String(), "granary_gateway_request_seconds_count") {
			t.Errorf("%s failed requests: %q", name, found)
		}
	}

	for holder, as := range old {
		for _, name := range slices.Concat(callers, hosts, down) {
			peer := rpc.Peer{Name: name, URL: fmt.Sprintf("https://127.0.0.1:%d", s.machine(name).port)}
			if _, err := rpc.Probe.Call(ctx, as.RPC, peer, struct{}{}); rpc.Status(err) != http.StatusUnauthorized && !strings.Contains(fmt.Sprint(err), "unknown authority") {
				t.Errorf("the old key of %s at %s: %v", holder, name, err)
			}
		}
	}
	s.await(func(st cluster.Status) bool { return cluster.Whole(st) && !st.Keys.Rotating })
	s.run("fsck", "--deep")
	must(t, download(s.client(), repo, before))
	s.addHosts("host-34")
	s.run("key", "check")
}

func rotate(t *testing.T, c *cluster.Cluster, args ...string) {
	t.Helper()
	granary(t, c, append([]string{"key", "rotate", keyFlag(c), "--out", filepath.Join(c.Dir, "config")}, args...)...)
}

func TestRotationsSurviveCrashesAndKeepEveryBackup(t *testing.T) {
	c, ctx := start(t), t.Context()
	file, scratch := filepath.Join(c.Dir, "cluster.key"), t.TempDir()
	keep := func(name string) string {
		copyKey(t, file, filepath.Join(scratch, name))
		return filepath.Join(scratch, name)
	}
	first, second := newCheckpoint(t, 2*mib, 1), newCheckpoint(t, 2*mib, 1)
	push(t, c, repo, first)
	await(t, c, cluster.Whole)
	oldBackup := strings.Fields(granary(t, c, "control", "backup", keyFlag(c)))[1]
	original := keep("original")
	old := []*remote.Client{holderOf(t, original, "operator"), holderOf(t, filepath.Join(c.Dir, "config", "gateway-0.key"), "gateway-0")}

	// The command's files are lost, and then the power fails. The step is repeated.
	granary(t, c, "key", "rotate", "add", keyFlag(c), "--out", t.TempDir())
	c.Crash()
	must(t, c.Restart())
	refused(t, errOf(c.Granary("key", "rotate", "add", "--key", original, "--out", scratch)), "do not have the key files")
	rotate(t, c, "add")
	rotate(t, c, "switch")
	c.Crash()
	must(t, c.Restart())
	push(t, c, "admin/second", second)
	await(t, c, cluster.Whole)
	rotate(t, c, "retire", "--quiet=0")
	granary(t, c, "key", "check", keyFlag(c))
	for _, n := range c.Nodes("") {
		for _, as := range old {
			if _, err := rpc.Probe.Call(ctx, as.RPC, rpc.Peer{Name: n.Name, URL: n.PeerURL}, struct{}{}); rpc.Status(err) != http.StatusUnauthorized {
				t.Errorf("an old key at %s: %v", n.Name, err)
			}
		}
	}
	rotate(t, c, "add")
	added := keep("added")
	rotate(t, c, "switch")
	rotate(t, c, "retire", "--quiet=0")
	granary(t, c, "key", "check", keyFlag(c))
	granary(t, c, "fsck", "--deep")
	if trail := granary(t, c, "audit", "--json"); strings.Count(trail, "hub.rotate-key") != 6 {
		t.Errorf("the audit trail should have each of six steps once:\n%s", trail)
	}

	must(t, c.Wipe(c.Names("control")...))
	seed := c.Nodes("host")[0]
	restore := func(key, dir string, flags ...string) error {
		return errOf(c.Granary(append([]string{"control", "restore", "--key", key, "--dir", dir, "--hosts", seed.Name + "=" + seed.PeerURL}, flags...)...))
	}
	refused(t, restore(original, t.TempDir()), "wrong credentials")

	// The newest secret is enough for the newest backup.
	secret, controls, err := node.Access{Key: file}.Open()
	must(t, err)
	bare := filepath.Join(scratch, "bare")
	must(t, node.ClusterKey(secret, controls).Replace(bare))
	must(t, restore(bare, t.TempDir()))

	// So is an offline copy from the first step of the last rotation, also for a backup from before both.
	granary(t, c, "key", "rotate", "switch", "--skip-silent", "--key", added, "--out", scratch)
	must(t, restore(added, t.TempDir(), "--backup", oldBackup))

	must(t, restore(file, c.NodeDir("control-0"), "--backup", oldBackup))
	must(t, c.Revive(c.Names("control")...))
	must(t, c.Reinstate())
	must(t, c.Restart())
	await(t, c, cluster.Whole)
	granary(t, c, "fsck", "--deep")
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, first)
	refused(t, errOf(c.Inspect("admin/second", second.Files[0].Name)), "admin/second")
	granary(t, c, "key", "check", keyFlag(c))
}

func TestWhatTheOldKeySignedHoldsUntilItIsRetired(t *testing.T) {
	c := start(t, trustLoopback)
	weights := make([]byte, 2*mib)
	rand.Read(weights)
	want := contents{"weights.bin": weights}
	want.publish(t, c, repo)
	ask := func(method, url, token string, header http.Header, out any) (int, http.Header) {
		req, err := http.NewRequestWithContext(context.Background(), method, url, nil)
		must(t, err)
		req.Header = header
		if token != "" {
			header.Set("Authorization", "Bearer "+token)
		}
		resp, err := http.DefaultTransport.RoundTrip(req)
		must(t, err)
		defer resp.Body.Close()
		if out != nil {
			must(t, json.NewDecoder(resp.Body).Decode(out))
		}
		return resp.StatusCode, resp.Header
	}
	var token struct{ CasURL, AccessToken string }
	newToken := func() {
		ask(http.MethodGet, c.Endpoint+"/api/models/"+repo+"/xet-read-token/main", c.Token, http.Header{}, &token)
	}
	newToken()
	_, head := ask(http.MethodHead, c.Endpoint+"/"+repo+"/resolve/main/weights.bin", c.Token, http.Header{}, nil)
	oldToken, planURL := token.AccessToken, token.CasURL+"/v1/reconstructions/"+head.Get("X-Xet-Hash")
	var plan struct {
		Fetch map[string][]struct{ URL string } `json:"fetch_info"`
	}
	ask(http.MethodGet, planURL, oldToken, http.Header{}, &plan)
	expect := func(ofToken, ofURL int) {
		t.Helper()
		granary(t, c, "key", "check", keyFlag(c))
		got, _ := ask(http.MethodGet, planURL, oldToken, http.Header{}, nil)
		if got != ofToken || len(plan.Fetch) == 0 {
			t.Errorf("the old token got %d, want %d", got, ofToken)
		}
		for _, parts := range plan.Fetch {
			if got, _ := ask(http.MethodGet, parts[0].URL, "", http.Header{"Range": {"bytes=0-99"}}, nil); got != ofURL {
				t.Errorf("the old URL got %d, want %d", got, ofURL)
			}
		}
	}

	rotate(t, c, "add")
	expect(http.StatusOK, http.StatusPartialContent)
	newPuller(t, c, cluster.Current).stay().has(want)
	rotate(t, c, "switch")
	granary(t, c, "key", "check", keyFlag(c))
	newPuller(t, c, cluster.Current).stay().hasFromPeers(want) // whose ticket is of the other key

	// The wait starts anew with each use of the old key.
	time.Sleep(6 * time.Second)
	expect(http.StatusOK, http.StatusPartialContent)
	refused(t, errOf(c.Granary("key", "rotate", "retire", "--quiet=6s", keyFlag(c), "--out", t.TempDir())), "try again in")
	time.Sleep(6 * time.Second)
	rotate(t, c, "retire", "--quiet=6s")
	expect(http.StatusUnauthorized, http.StatusUnauthorized)
	newToken()
	if !strings.HasPrefix(planURL, token.CasURL) {
		t.Errorf("%s is new, so clients lose their caches", token.CasURL)
	}
}
