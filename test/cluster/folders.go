package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// SwapFolders kills two nodes and exchanges their folders, as when disks are put in the wrong machines.
func (c *Cluster) SwapFolders(a, b string) error {
	if err := errors.Join(c.Kill(a, b), c.leaveOwnDisk(a), c.leaveOwnDisk(b)); err != nil {
		return err
	}
	return unix.Renameat2(unix.AT_FDCWD, c.NodeDir(a), unix.AT_FDCWD, c.NodeDir(b), unix.RENAME_EXCHANGE)
}

// roomyDisk is the size of a node's own disk while it is not full. A tmpfs takes only what it holds.
const roomyDisk = "size=64g"

// GiveOwnDisk kills the node and moves its folder to a tmpfs of its own, so that FillDisk
// can fill it. The disk lasts until the folder is wiped, rolled back or swapped, or until Close.
func (c *Cluster) GiveOwnDisk(name string) error {
	if err := errors.Join(c.Kill(name), c.leaveOwnDisk(name)); err != nil {
		return err
	}
	return c.moveFolder(name, func(dir string) error {
		if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
			return err
		}
		c.ownDisks.Store(name, nil)
		return unix.Mount("granary", dir, "tmpfs", 0, "mode=700,"+roomyDisk)
	})
}

// FillDisk shrinks a node's own disk to what it holds. The node may be running.
func (c *Cluster) FillDisk(name string) error { return c.ShrinkDisk(name, 0) }

// ShrinkDisk is FillDisk, but leaves room for so many more bytes.
func (c *Cluster) ShrinkDisk(name string, room int64) (err error) {
	const tries = 1000 // the kernel refuses a size that the node has passed meanwhile
	for range tries {
		var disk unix.Statfs_t
		if err := unix.Statfs(c.NodeDir(name), &disk); err != nil {
			return err
		}
		size := max(int64(disk.Blocks-disk.Bfree)*disk.Bsize+room, 1) // zero would mean no limit
		if err = c.resizeDisk(name, fmt.Sprint("size=", size)); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	return err
}

// FreeDisk undoes FillDisk.
func (c *Cluster) FreeDisk(name string) error { return c.resizeDisk(name, roomyDisk) }

func (c *Cluster) resizeDisk(name, size string) error {
	if _, ok := c.ownDisks.Load(name); !ok {
		return fmt.Errorf("%s has no disk of its own", name)
	}
	return unix.Mount("", c.NodeDir(name), "", unix.MS_REMOUNT, size)
}

// leaveOwnDisk moves a dead node's folder back to the cluster's disk.
func (c *Cluster) leaveOwnDisk(name string) error {
	if _, ok := c.ownDisks.Load(name); !ok {
		return nil
	} else if c.HasFaultyDisk(name) {
		return c.dropOwnDisk(name)
	}
	return c.moveFolder(name, func(string) error { return c.dropOwnDisk(name) })
}

// dropOwnDisk discards a node's own disk, if it has one, and leaves an empty folder. A faulty disk leaves the files.
func (c *Cluster) dropOwnDisk(name string) error {
	if own, ok := c.ownDisks.LoadAndDelete(name); !ok {
		return nil
	} else if disk, faulty := own.(*faultyDisk); faulty {
		return disk.unmount()
	}
	return unix.Unmount(c.NodeDir(name), unix.MNT_DETACH)
}

// moveFolder carries a dead node's files over a change of disk, which must leave its folder empty.
func (c *Cluster) moveFolder(name string, changeDisk func(dir string) error) error {
	dir, aside := c.NodeDir(name), filepath.Join(c.Dir, "moving", name)
	defer os.RemoveAll(aside)
	if err := replaceDir(aside, dir); err != nil {
		return err
	}
	if err := changeDisk(dir); err != nil {
		return err
	}
	return copyDir(dir, aside)
}

// RefuseWrites makes every write of a running node to a file fail, its log included, until
// AllowWrites or a restart. Unlike FillDisk it needs no privilege. But the error is EFBIG and
// the disk still reports room, so the node meets a failing disk rather than a full one.
func (c *Cluster) RefuseWrites(names ...string) error { return c.limitFileSize(names, 0) }

// AllowWrites undoes RefuseWrites.
func (c *Cluster) AllowWrites(names ...string) error { return c.limitFileSize(names, math.MaxUint64) }

func (c *Cluster) limitFileSize(names []string, bytes uint64) error {
	nodes, err := c.named(names)
	var limit unix.Rlimit
	err = errors.Join(err, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	limit.Cur = min(bytes, limit.Max)
	for _, n := range nodes {
		if runs(n) {
			if failed := unix.Prlimit(n.PID, unix.RLIMIT_FSIZE, &limit, nil); !errors.Is(failed, syscall.ESRCH) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}

// Occupied is how much of a file is on the disk. That is less than its length if it has holes, as kept copies do.
func Occupied(info fs.FileInfo) int64 {
	return min(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*512)
}
