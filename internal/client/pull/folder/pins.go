package folder

// `hf cache prune` deletes each snapshot that no ref names, with the blobs that only such snapshots use, and the whole
// repository if no snapshot is left. It takes no lock. So a pull protects what it needs with pins, which are refs of
// its own:
//
//   - While a pull runs, it pins every snapshot, since it may be copying from any of their blobs.
//   - A pull that names a commit by its id writes no ordinary ref, so it leaves a pin for that commit. The pin stays
//     while the process lives, and after that until a pull of another revision succeeds.

import (
	"cmp"
	"io/fs"
	"os"
	"path"

	"granary/internal/format/gitobj"

	"golang.org/x/sys/unix"
)

// No branch or tag can have these names, since git allows none that begins with a dot.
const (
	pinsDir     = "refs/.granary"
	pullPinsDir = pinsDir + "/pulling"
)

func pinOf(commit string) string { return path.Join(pinsDir, commit) }

// pinSnapshots pins every snapshot until Close. It also removes any pins that a killed pull left for snapshots that are
// gone.
func (c *cache) pinSnapshots() error {
	if c.readOnly != nil {
		return nil
	}
	c.pinning = true
	snapshots, err := fs.ReadDir(c.root.FS(), "snapshots")
	keep := map[string]bool{}
	for _, s := range snapshots {
		if gitobj.IsOid(s.Name()) {
			keep[path.Join(pullPinsDir, s.Name())] = true
			err = cmp.Or(err, c.pinForPull(s.Name()))
		}
	}
	c.prune(pullPinsDir, keep)
	return err
}

// pinForPull syncs nothing, since the pin need not outlast the process.
func (c *cache) pinForPull(commit string) error {
	if err := c.root.WriteFile(c.scratch("pin"), []byte(commit), 0o666); err != nil {
		return err
	}
	return c.rename(c.scratch("pin"), path.Join(pullPinsDir, commit))
}

// Close removes the pins that pinSnapshots made. If that fails, they only protect their snapshots until the next pull.
func (c *cache) Close() {
	if c.pinning {
		_ = c.root.RemoveAll(pullPinsDir)
		_ = c.root.Remove(pinsDir) // it goes only if it is empty
	}
	c.workspace.Close()
}

// lockPin locks the pin of a pull by commit id, so that other pulls do not remove it until the returned file is closed.
// It returns nil if there is no such pin.
func (c *cache) lockPin(rev Revision) *os.File {
	pin, err := c.root.Open(pinOf(rev.Commit))
	if err != nil {
		return nil
	}
	if rev.Name != rev.Commit || tryLock(pin, unix.LOCK_SH) != nil {
		pin.Close()
		return nil
	}
	return pin
}

// dropIdlePins removes the pins that earlier pulls by commit id have left, unless a process still has them locked.
func (c *cache) dropIdlePins() {
	pins, _ := fs.ReadDir(c.root.FS(), pinsDir)
	for _, entry := range pins {
		name := pinOf(entry.Name())
		// The pin is opened for writing because NFS allows an exclusive lock only then.
		pin, err := c.root.OpenFile(name, os.O_RDWR, 0)
		if err != nil {
			continue
		}
		if tryLock(pin, unix.LOCK_EX) == nil {
			_ = c.root.Remove(name)
		}
		pin.Close()
	}
}
