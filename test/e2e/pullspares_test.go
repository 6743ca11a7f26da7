package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// spares returns the follower's open files that have no name, and all the pages of this size.
func (f *followingServer) spares(size int64) (found []os.FileInfo) {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", f.cmd.Process.Pid))
	for _, name := range open {
		if info, err := os.Stat(name); err == nil && info.Size() == size && info.Sys().(*syscall.Stat_t).Nlink == 0 &&
			info.Sys().(*syscall.Stat_t).Blocks*512 >= size {
			found = append(found, info)
		}
	}
	return found
}

func TestAFollowerInMemoryPatchesASpareAndNeverTheLiveFile(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c, disk := cluster.New(t, cluster.Options{}), smallDisk(t)
	trainer, cp := newPusher(t, c), newCheckpoint(t, 4*mib, 1)
	name := cp.Files[0].Name
	step := func() contents {
		cp = cp.Next(checkpoint.Step)
		files := contentsOf(t, cp)
		trainer.push(anyAmount, repo, files.inFolder(t))
		return files
	}
	first := step()
	server := newPuller(t, c, cluster.Current).follow("--no-peers", "--local-dir", filepath.Join(disk, "model"))
	live := filepath.Join(server.next(first).Path, name)
	var spares []os.FileInfo
	awaitSpares := func(n int) {
		t.Helper()
		server.await(fmt.Sprint(n, " spares"), func() bool {
			spares = server.spares(first.size())
			return len(spares) == n
		})
	}

	loaded := filepath.Join(disk, "loaded")
	must(t, os.Link(live, loaded))
	awaitSpares(1)
	got := server.next(step())
	now, _ := os.Stat(live)
	old, _ := os.ReadFile(loaded)
	if !os.SameFile(now, spares[0]) || !slices.Equal(old, first[name]) || got.Bytes.Hub > first.size()/10 {
		t.Errorf("the step took %d bytes, did not use the spare, or wrote to the old file", got.Bytes.Hub)
	}
	must(t, os.Remove(loaded))

	// A write that keeps the file's time is found after the switch. The spare that is made after it has it too.
	awaitSpares(1)
	must(t, server.cmd.Process.Signal(syscall.SIGSTOP)) // or it might look before the time is back
	flipByte(t, live, mib)
	must(t, server.cmd.Process.Signal(syscall.SIGCONT))
	var room syscall.Statfs_t
	must(t, syscall.Statfs(disk, &room))
	must(t, os.WriteFile(filepath.Join(disk, "filler"), make([]byte, int64(room.Bavail)*room.Bsize-first.size()/64), 0o600))
	awaitSpares(0)
	must(t, os.Remove(filepath.Join(disk, "filler")))
	awaitSpares(1)
	server.next(step())
	server.says("Setting aside")
}
