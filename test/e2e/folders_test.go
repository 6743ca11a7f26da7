package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"granary/bench/checkpoint"
	"granary/internal/control/leaderapi"
	"granary/internal/dev/up"
	"granary/test/cluster"
)

// swapFolders exchanges the folders of the nodes in pairs.
func swapFolders(t *testing.T, c *cluster.Cluster, names ...string) {
	for pair := range slices.Chunk(names, 2) {
		a, b := c.NodeDir(pair[0]), c.NodeDir(pair[1])
		must(t, os.Rename(a, a+".moving"))
		must(t, os.Rename(b, a))
		must(t, os.Rename(a+".moving", b))
	}
}

func filesIn(t *testing.T, c *cluster.Cluster, pattern string, names ...string) (paths []string) {
	for _, name := range names {
		found, err := filepath.Glob(filepath.Join(c.NodeDir(name), pattern))
		must(t, err)
		paths = append(paths, found...)
	}
	return paths
}

func awaitAllUp(t *testing.T, c *cluster.Cluster) leaderapi.Status {
	t.Helper()
	return awaitStatus(t, c, func(s leaderapi.Status) bool {
		return len(nodesIn(s, leaderapi.Up)) == len(s.Nodes) && s.Bundles.Degraded == 0
	})
}

func nodeStatus(st leaderapi.Status, name string) leaderapi.NodeStatus {
	return st.Nodes[slices.IndexFunc(st.Nodes, func(n leaderapi.NodeStatus) bool { return n.Name == name })]
}

func nodeNamed(c *cluster.Cluster, name string) cluster.Node {
	all := c.Nodes("")
	return all[slices.IndexFunc(all, func(n cluster.Node) bool { return n.Name == name })]
}

func TestSwappedFoldersLoseNothing(t *testing.T) {
	c := start(t)
	cp, holders := placed(t, c)
	hosts := c.Names("host")
	unharmed := func(when string) {
		t.Helper()
		if st := awaitAllUp(t, c); st.Repair.ShardsRebuilt != 0 || len(st.Warnings) > 0 {
			t.Fatalf("%s, %d shards were rebuilt, with warnings %q", when, st.Repair.ShardsRebuilt, st.Warnings)
		}
		sound(t, c)
	}

	swapFolders(t, c, hosts...)
	granary(t, c, "gc")
	st := fullStatus(t, c)
	swapFolders(t, c, hosts...)
	sound(t, c)
	if said := nodeStatus(st, "host-0").Error; !strings.Contains(said, "belongs to host-1") {
		t.Errorf("host-0 said %q of the folder of host-1", said)
	}
	unharmed("after a swap under running hosts")

	// Folders of the first release have no stamps, so it falls to the leader to notice.
	must(t, c.Kill(hosts...))
	for _, stamp := range filesIn(t, c, "stamp_*", holders...) {
		must(t, os.Remove(stamp))
	}
	swapFolders(t, c, holders...)
	must(t, c.Revive(hosts...))
	granary(t, c, "gc")
	st = awaitStatus(t, c, func(s leaderapi.Status) bool { return len(nodesIn(s, leaderapi.WrongFolder)) == len(holders) })
	if !strings.Contains(fmt.Sprint(st.Warnings), "its pieces are listed on host-") || len(filesIn(t, c, "stamp_*", holders...)) > 0 {
		t.Fatalf("the folders were stamped, or the warnings are only %q", st.Warnings)
	}
	_, err := c.Granary("remove", holders[0])
	refused(t, err, "may hold another's data")
	swapFolders(t, c, holders...)
	awaitAllUp(t, c)
	sound(t, c)
	eventually(t, "every folder has its stamp", func() bool { return len(filesIn(t, c, "stamp_*", hosts...)) == len(hosts) })

	// No role starts on another's folder.
	for _, pair := range [][]string{{"host-0", "host-1"}, {"stager-0", "stager-1"}, {"control-0", "control-1"}, {"gateway-1", "host-2"}} {
		must(t, c.Kill(pair...))
		swapFolders(t, c, pair...)
		refused(t, c.Revive(pair[0]), "belongs to "+pair[1])
		swapFolders(t, c, pair...)
		must(t, c.Revive(pair...))
	}
	a, b := nodeNamed(c, "host-0"), nodeNamed(c, "host-1")
	granary(t, c, "host", "add", a.Name+"="+b.PeerURL, b.Name+"="+a.PeerURL)
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return strings.Contains(nodeStatus(s, a.Name).Error, `leads to "host-1"`)
	})
	granary(t, c, "host", "add", a.Name+"="+a.PeerURL, b.Name+"="+b.PeerURL)

	// A control node stops rather than write to another's folder.
	swapFolders(t, c, "control-2", "control-3")
	eventually(t, "both have stopped", func() bool { return !c.Alive("control-2") && !c.Alive("control-3") })
	swapFolders(t, c, "control-2", "control-3")
	must(t, c.Revive("control-2", "control-3"))
	awaitAllUp(t, c)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestDisksThatWereAwayCountAgainWithoutRepair(t *testing.T) {
	c := start(t)
	cp, _ := placed(t, c)
	hosts := c.Names("host")
	must(t, c.Sim("drop-caches")) // or a kept copy would save the file
	// The stagers cannot reach the hosts, so no shard can be read or rebuilt.
	must(t, c.Partition(c.Names("stager"), hosts, false))
	must(t, c.Kill(hosts...))
	for _, name := range hosts {
		must(t, c.Snapshot(name))
	}
	must(t, c.Wipe(hosts...))
	must(t, c.Revive(hosts...))
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return s.Bundles.Lost > 0 && len(nodesIn(s, leaderapi.Up)) == len(s.Nodes)
	})

	for _, name := range hosts {
		must(t, c.Rollback(name))
	}
	must(t, c.Revive(hosts...))
	awaitAllUp(t, c)
	must(t, c.Heal())
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestHostThatDiesBeforeItsInventoryHoldsNothingUp(t *testing.T) {
	c := start(t)
	cp, holders := placed(t, c)
	host := holders[0]
	for _, newDisk := range []bool{false, true} {
		// A bucket that is not a folder lets the host answer probes, but not a listing.
		must(t, c.Kill(host))
		must(t, c.Partition([]string{host}, nil, false))
		if newDisk {
			for _, stamp := range filesIn(t, c, "stamp_*", host) {
				must(t, os.Remove(stamp))
			}
		}
		must(t, c.Revive(host))
		bucket := filesIn(t, c, "pieces-v1/????????????", host)[0]
		must(t, os.Rename(bucket, bucket+".aside"))
		must(t, os.WriteFile(bucket, nil, 0o600))
		must(t, c.Heal())
		awaitStatus(t, c, func(s leaderapi.Status) bool { return nodeStatus(s, host).State == leaderapi.Verifying })
		must(t, c.Kill(host))

		if newDisk { // its shards do not count, so they are replaced
			awaitBundles(t, c, cp, wholeWithout(host))
			break
		}
		before := whereabouts(t, c, cp)
		cp = cp.Next(checkpoint.Tensors)
		push(t, c, repo, cp)
		for _, b := range whereabouts(t, c, cp) {
			old := slices.ContainsFunc(before, func(o leaderapi.BundleInfo) bool { return o.Hash == b.Hash })
			if old && len(b.Stagers) > 0 && nodeStatus(fullStatus(t, c), host).State != leaderapi.Lost {
				t.Fatalf("a restart had bundle %s staged again", b.Hash)
			}
		}
		await(t, c, cluster.Drained)
		must(t, os.Remove(bucket))
		must(t, os.Rename(bucket+".aside", bucket))
		must(t, c.Revive(host))
		awaitAllUp(t, c)
		host = whereabouts(t, c, cp)[0].Hosts[0]
	}
}

// clone runs a copy of a node's configuration on other ports and in the given folder, until stop is called.
func clone(t *testing.T, c *cluster.Cluster, name, dir string, flags ...string) (url, log string, stop func()) {
	var port, ops, public int
	ports, err := up.Reserve([]*int{&port, &ops, &public})
	must(t, err)
	t.Cleanup(ports.Release)
	binary, err := cluster.Binary()
	must(t, err)
	role, _, _ := strings.Cut(name, "-")
	at := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
	cmd := exec.Command(binary, "node", role, "--config", filepath.Join(c.Dir, "config", name+".json"),
		"--dir", dir, "--listen", at(port), "--ops-listen", at(ops))
	cmd.Args = append(cmd.Args, flags...)
	if role == "gateway" {
		cmd.Args = append(cmd.Args, "--public-listen", at(public))
	}
	out, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer out.Close()
	cmd.Stderr, cmd.SysProcAttr = out, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, cmd.Start())
	stop = func() { cmd.Process.Kill(); cmd.Wait() }
	t.Cleanup(stop)
	return "http://" + at(port), out.Name(), stop
}

func TestACopyOfANodeNeverCostsTheRealOneItsPlace(t *testing.T) {
	c := start(t)
	cp, holders := placed(t, c)
	for _, name := range []string{"stager-0", "gateway-1"} {
		real := nodeNamed(c, name)
		at := func(url string) func(leaderapi.Status) bool {
			return func(s leaderapi.Status) bool {
				n := nodeStatus(s, name)
				return n.URL == url && n.State == leaderapi.Up
			}
		}
		ready := func() bool { return answers(http.DefaultClient, real.Ops+"/readyz") }
		for _, kind := range []string{"configuration", "address too", "folder too"} {
			dir, withFolder := t.TempDir(), kind == "folder too"
			if withFolder {
				must(t, os.CopyFS(dir, os.DirFS(real.Dir)))
			}
			url, log, stop := clone(t, c, name, dir, map[string][]string{"address too": {"--advertise", real.PeerURL}}[kind]...)
			eventually(t, "the copy waits", func() bool {
				if nodeStatus(fullStatus(t, c), name).URL == url {
					t.Fatalf("the copy took the place of %s", name)
				}
				said, _ := os.ReadFile(log)
				return strings.Contains(string(said), "another process runs as "+name)
			})
			if withFolder { // the copy stands in for a node that is silent, until it stops itself
				must(t, c.Pause(name))
				awaitStatus(t, c, at(url))
				must(t, c.Resume(name))
				eventually(t, "the displaced node is not ready", func() bool { return !ready() })
			}
			stop()
			awaitStatus(t, c, at(real.PeerURL))
			eventually(t, "the real node is ready", ready)
		}
	}

	// Nobody calls a copy of a host until the operator names its address.
	host, dir := nodeNamed(c, holders[0]), t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(host.Dir)))
	for _, dir := range []string{dir, t.TempDir()} {
		url, _, stop := clone(t, c, host.Name, dir)
		granary(t, c, "host", "add", host.Name+"="+url)
		eventually(t, "the copy is in use", func() bool {
			granary(t, c, "gc")
			n := nodeStatus(fullStatus(t, c), host.Name)
			return n.URL == url && n.State == leaderapi.Up
		})
		stop()
		granary(t, c, "host", "add", host.Name+"="+host.PeerURL)
		eventually(t, "every shard is in place", func() bool {
			var r leaderapi.FsckReport
			return c.JSON(&r, "fsck", "--json") == nil && r.AtRisk == 0 && len(r.Unreached) == 0
		})
	}
	sound(t, c)
	pull(t, c, repo, cp)
}

func TestALaterHostKeyShutsTheEarlierOut(t *testing.T) {
	c := start(t)
	cp, holders := placed(t, c)
	host := holders[0]
	path := filepath.Join(c.Dir, "config", host+".key")
	issue := func(flags ...string) []byte {
		out := t.TempDir()
		granary(t, c, append([]string{"host", "key", host, "--key", filepath.Join(c.Dir, "cluster.key"), "--out", out}, flags...)...)
		key, err := os.ReadFile(filepath.Join(out, host+".key"))
		must(t, err)
		return key
	}
	restartWith := func(key []byte) {
		must(t, c.Kill(host))
		must(t, os.WriteFile(path, key, 0o600))
		must(t, c.Revive(host))
	}
	shutOut := func(s leaderapi.Status) bool {
		return strings.Contains(nodeStatus(s, host).Error, "replaced by a later one")
	}
	first, err := os.ReadFile(path)
	must(t, err)
	second := issue()
	if slices.Equal(second, issue()) {
		t.Fatal("two issues of a key are equal")
	}
	sound(t, c) // the host works on until it has the new key
	restartWith(second)
	awaitAllUp(t, c)
	sound(t, c)
	restartWith(first)
	awaitStatus(t, c, shutOut)

	restartWith(second)
	awaitAllUp(t, c)
	third := issue("--revoke")
	awaitStatus(t, c, shutOut)
	restartWith(third)
	awaitAllUp(t, c)
	pull(t, c, repo, cp)
}

func TestOneFailureDomainHoweverTypedIsNotSimplySafe(t *testing.T) {
	c := start(t)
	for i, spelling := range []string{"café-a", "Café-A ", "cafe\u0301\u2010a", " ＣＡＦÉ-a"} {
		args := []string{"host", "add", "--domain", spelling}
		for _, n := range c.Nodes("host")[10*i : 10*i+10] {
			args = append(args, n.Name+"="+n.PeerURL)
		}
		granary(t, c, args...)
	}
	host := nodeNamed(c, "host-0")
	granary(t, c, "host", "add", host.Name+"="+host.PeerURL)
	for _, n := range fullStatus(t, c).Nodes {
		if n.Role == "host" && n.Domain != "café-a" {
			t.Fatalf("%s is in %q", n.Name, n.Domain)
		}
	}
	placed(t, c)
	if verdict, _, _ := strings.Cut(granary(t, c, "status"), "\n"); !strings.Contains(verdict, "café-a") {
		t.Fatalf("with every shard in one domain the status is %q", verdict)
	}
	granary(t, c, "host", "add", "--no-domain", host.Name+"="+host.PeerURL)
	if n := nodeStatus(fullStatus(t, c), host.Name); n.Domain != "" {
		t.Fatalf("%s is still in %q", n.Name, n.Domain)
	}

	config := filepath.Join(t.TempDir(), "host.json")
	must(t, os.WriteFile(config, []byte(`{"capacity": "1,5GB"}`), 0o600))
	for _, how := range [][]string{{"--capacity", "1,5GB"}, {"--config", config}} {
		_, err := c.Granary(append([]string{"node", "host", "--name", "host-0", "--dir", t.TempDir(), "--key", config}, how...)...)
		refused(t, err, "not a plain size")
	}
}
