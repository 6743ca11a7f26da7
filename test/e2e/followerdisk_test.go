package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"granary/test/cluster"
)

func TestAFollowerRollsBackAndStartsOnADiskWithNoFreeBlock(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c := cluster.New(t, cluster.Options{})
	p := newPuller(t, c, cluster.Current)
	p.Home = smallDisk(t)
	release := func(i byte) contents {
		files := contents{"a.bin": noise(i, mib)}
		files.publish(t, c, repo)
		releaseProd(t, c, "main")
		return files
	}
	fill := func(name string) {
		if os.WriteFile(filepath.Join(p.Home, name), make([]byte, 24*mib), 0o666) == nil {
			t.Fatal("the disk is not full")
		}
	}
	good := release(1)
	server := p.follow("--revision=prod", "--no-peers")
	server.next(good)
	server.next(release(2))
	fill("first.log")
	releaseProd(t, c, "--back")
	server.next(good)
	fill("second.log")
	p.follow("--revision=prod", "--no-peers").next(good)
}

func TestAFollowerThatCannotPrintStillReloads(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	contents{"a.bin": noise(1, mib)}.publish(t, c, repo)
	cmd := newPuller(t, c, cluster.Current).command(repo, "--follow", "--no-peers", "--exec=echo reloaded")
	shell, err := exec.LookPath("sh")
	must(t, err)
	cmd.Args = append([]string{"sh", "-c", `exec "$@" >/dev/full`, "sh", cmd.Path}, cmd.Args[1:]...)
	cmd.Path = shell
	server := startFollower(t, cmd)
	server.says("could not be printed")
	server.says("reloaded")
	contents{"a.bin": noise(2, mib)}.publish(t, c, repo)
	server.await("a second reload", func() bool { return strings.Count(server.said.String(), "reloaded") == 2 })
}
