package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"granary/test/cluster"
)

func TestAFollowerKeepsItsPreparationThroughARestartAndNothingOfAWithdrawnPull(t *testing.T) {
	c := start(t)
	release := func(i byte, flags ...string) contents {
		files := contents{"a.bin": noise(i, mib)}
		files.publish(t, c, repo)
		releaseProd(t, c, append(flags, "main")...)
		return files
	}
	var parts turnstile
	dir, live := t.TempDir(), release(1)
	pullers := map[string]puller{}
	for _, flag := range []string{"--keep=1", "--local-dir=" + dir} {
		pullers[flag] = newPuller(t, c, cluster.Current).through(parts.before(isPart))
	}
	startAll := func() (servers []*followingServer) {
		for flag, p := range pullers {
			server := p.follow("--revision=prod", "--no-peers", flag)
			server.next(live)
			server.says("is prepared")
			servers = append(servers, server)
		}
		return servers
	}
	prepared := release(2, "--prepare")
	for _, server := range startAll() {
		must(t, server.cmd.Process.Signal(syscall.SIGTERM))
		must(t, server.cmd.Wait())
	}
	parts.shut.Store(true)
	servers := startAll()
	releaseProd(t, c, "main")
	for _, server := range servers {
		server.next(prepared)
	}

	release(3)
	hasDrafts := func() bool {
		drafts, _ := os.ReadDir(filepath.Join(dir, ".cache/huggingface/granary/incoming"))
		return len(drafts) > 0
	}
	servers[0].await("the next pull", hasDrafts)
	releaseProd(t, c, "--back")
	servers[0].await("its drafts to go", func() bool { return !hasDrafts() })
}

func TestReleasesThatFailedToLoadMakeRoomForTheOneThatMendsThem(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{})
	p := newPuller(t, c, cluster.Current)
	p.Home = smallDisk(t) // It has room for three versions.
	version := func(i byte, verdict string) contents {
		files := contents{"a.bin": noise(i, 7*mib), "verdict": []byte(verdict)}
		files.publish(t, c, repo)
		return files
	}
	good := version(0, "true")
	server := p.follow("--no-peers", "--keep=1", "--exec", `sh "$GRANARY_PATH/verdict"`)
	served := server.next(good).Path
	for i := range byte(3) {
		server.next(version(1+i, "false"))
	}
	good.areIn(t, served)
	server.next(version(4, "true"))
}
