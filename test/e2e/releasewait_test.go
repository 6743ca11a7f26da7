package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"granary/internal/gateway/rollout"
	"granary/test/cluster"
)

func TestAFrozenFollowerOutlastsRenamesAndARestartOfEveryGateway(t *testing.T) {
	c := start(t)
	contents{"a.txt": []byte("1")}.publish(t, c, repo)
	releaseProd(t, c, "main")
	frozen := newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers", "--name=frozen")
	awaitFollowers(c, frozen, 1)
	move := func(from, to string) {
		_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; h.move_repo(*sys.argv[1:])", from, to)
		must(t, err)
	}
	move(repo, repo+"-renamed")
	newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers", "--name=sound")
	awaitFollowers(c, frozen, 2)
	move(repo+"-renamed", repo)
	var status struct{ Tags []rollout.TagStatus }
	must(t, c.JSON(&status, "status", "--json"))
	if len(status.Tags) != 1 || status.Tags[0].Repo != repo {
		t.Errorf("the tag is to be listed once, under the repository's name: %+v", status.Tags)
	}

	must(t, frozen.cmd.Process.Signal(syscall.SIGSTOP))
	defer frozen.cmd.Process.Kill()
	must(t, c.Terminate(c.Names("gateway")...))
	must(t, c.Revive(c.Names("gateway")...))
	contents{"a.txt": []byte("2")}.publish(t, c, repo)
	releaseProd(t, c, "main")
	frozen.await("a whole status that names the frozen follower", func() bool {
		now := releaseProd(t, c)
		return !now.Partial && now.Live.Counts() == "1 of 2 finished, 1 not begun"
	})
}

func TestAReleaseOfABranchOutlastsItsSquash(t *testing.T) {
	c := start(t)
	const shard = "pytorch_model-00001-of-00001.bin"
	index := fmt.Appendf(nil, `{"weight_map": {"w": %q}}%9000s`, shard, "")
	contents{"pytorch_model.bin.index.json": index, shard: noise(1, 100)}.publish(t, c, repo)
	_, err := c.Await(allPlaced)
	must(t, err)
	// The release has to read the index from the hosts, which is when the squash comes.
	must(t, c.Sim("drop-caches"))
	must(t, c.Sim("set", "host", "--latency", "3s"))
	_, err = c.Client(cluster.Current).Python(`import subprocess, sys, time, huggingface_hub as h
squash = h.super_squash_history
release = subprocess.Popen([sys.argv[2], "release", sys.argv[1], "prod", "main"])
time.sleep(1)
squash(sys.argv[1])
sys.exit(release.wait())`, repo, c.Program())
	must(t, err)
}

func TestAFollowerThatWaitsForItsCacheIsAtWork(t *testing.T) {
	c := start(t)
	first := contents{"a.bin": noise(1, mib)}
	first.publish(t, c, repo)
	releaseProd(t, c, "main")
	var parts turnstile
	server := newPuller(t, c, cluster.Current).through(parts.before(isPart))
	ofTag := server.follow("--revision=prod", "--no-peers")
	ofTag.next(first)
	parts.shut.Store(true)
	second := contents{"a.bin": noise(2, mib)}
	second.publish(t, c, repo)
	server.follow("--no-peers").await("the branch's follower to hold the cache", func() bool { return parts.held.Load() > 0 })
	releaseProd(t, c, "main")
	ofTag.says("Waiting for another pull")
	ofTag.await("its report", func() bool { return releaseProd(t, c).Live.Counts() == "0 of 1 finished, 1 at work" })
	parts.shut.Store(false)
	releaseProd(t, c, "--wait")
	ofTag.next(second)
}

func TestAReleaseGoesByAllThatEitherClientHasNamed(t *testing.T) {
	c, dir := start(t), t.TempDir()
	upload := func(flags ...string) {
		_, err := c.Client(cluster.Current).HF(append([]string{"upload", repo, dir, "."}, flags...)...)
		must(t, err)
	}
	isRefused := func() {
		t.Helper()
		_, err := c.Granary("release", repo, "prod", "main")
		refused(t, err, `"a-frozen.pt", which the push`)
	}
	files := contents{"a-frozen.pt": noise(0, 1000)}
	for i := range 600 { // The stock client sends so many in several commits, most of which then change nothing.
		files[fmt.Sprintf("b-%03d.txt", i)] = []byte("a sample")
	}
	step := func(n byte) {
		files["model.pt"] = noise(n, 1000)
		files.write(t, dir)
	}
	for n := range byte(3) {
		step(1 + n)
		upload()
		releaseProd(t, c, "main")
	}
	step(4)
	upload("--exclude=a-frozen.pt")
	isRefused()
	upload()
	releaseProd(t, c, "main")
	step(5)
	granary(t, c, "push", repo, dir, "--exclude=a-frozen.pt")
	isRefused()
	granary(t, c, "push", repo, dir)
	releaseProd(t, c, "main")
}

func TestAQuorumDoesNotWaitForADeadServer(t *testing.T) {
	c := start(t)
	contents{"a.txt": []byte("1")}.publish(t, c, repo)
	releaseProd(t, c, "main")
	var dead *followingServer
	for _, name := range []string{"a", "b", "c", "dead"} {
		dead = newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers", "--name="+name)
	}
	awaitFollowers(c, dead, 4)
	must(t, dead.cmd.Process.Kill())
	contents{"a.txt": []byte("2")}.publish(t, c, repo)
	for _, args := range [][]string{{"main", "--prepare", "--min-ready=3"}, {"main", "--min-ready=75%"}, {"--back", "--min-ready=3"}} {
		status := releaseProd(t, c, append(args, "--wait")...)
		fleet := status.Live
		if status.Prepared.Commit != "" {
			fleet = status.Prepared
		}
		if fleet.Finished() != 3 || len(fleet.Stragglers) != 1 || fleet.Stragglers[0].Name != "dead" {
			t.Errorf("after %q: %+v", args, status)
		}
	}
	_, err := c.Granary("release", repo, "prod", "--wait", "--min-ready=76%", "--timeout=1s")
	refused(t, err, "1 follower did not finish: dead")
	_, err = c.Granary("release", repo, "prod", "main", "--min-ready=3")
	refused(t, err, "needs --wait")
}
