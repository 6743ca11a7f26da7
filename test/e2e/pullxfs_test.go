package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"granary/test/cluster"
)

// xfsDisk mounts a file system whose files can share blocks. A user namespace is not enough for that.
func xfsDisk(t *testing.T) (dir string) {
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	for _, args := range [][]string{{"truncate", "--size=320M", image}, {"mkfs.xfs", "-q", image}, {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Skipf("this test needs xfsprogs, and root's right to mount a loop device: %v: %s", err, out)
		}
	}
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

// leaveFree fills a disk until n bytes are free.
func leaveFree(t *testing.T, dir string, n int64) {
	var disk syscall.Statfs_t
	must(t, syscall.Statfs(dir, &disk))
	filler, err := os.CreateTemp(dir, "filler")
	must(t, err)
	defer filler.Close()
	must(t, syscall.Fallocate(int(filler.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize-n))
}

func TestOnlySharedBlocksNeedNoRoom(t *testing.T) {
	c := start(t)
	disk := xfsDisk(t)
	var parts atomic.Int64
	p := newPuller(t, c, cluster.Current).countingParts(&parts)
	weights := noise(1, 40*mib)
	old, dir := contents{"a.bin": weights}, filepath.Join(disk, "model")
	old.publish(t, c, repo)
	p.pull(old, anyAmount, repo)
	p.pull(old, onlyLists, repo, "--local-dir", dir)
	leaveFree(t, disk, 22*mib)
	failsAtOnce := func(dir string) {
		t.Helper()
		parts.Store(0)
		_, err := p.try(repo, "--local-dir", dir)
		refused(t, err, "the disk is too full for this revision: it needs")
		if parts.Load() > 0 {
			t.Errorf("a pull that could not succeed asked for %d parts", parts.Load())
		}
	}
	failsAtOnce(filepath.Join(disk, "second")) // it copies from the cache, which is on another disk

	inserted := func(n int) contents {
		return contents{"a.bin": slices.Insert(slices.Clone(weights), mib, noise(2, n)...)}
	}
	inserted(8).publish(t, c, repo)
	failsAtOnce(dir)
	old.areIn(t, dir)

	inserted(4096).publish(t, c, repo)
	p.pull(inserted(4096), mib, repo, "--local-dir", dir)
}
