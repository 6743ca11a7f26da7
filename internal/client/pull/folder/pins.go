package folder

// `hf cache prune` deletes each snapshot that no ref names, with the blobs that only such snapshots use, and the whole
// repository if no snapshot is left. It takes no lock. So a pull protects what it needs with pins, which are refs of
// its own:
//
//   - While a pull runs, it pins every snapshot, since it may be copying from any of their blobs.
//   - A pull that names a commit by its id writes no ordinary ref, so it leaves a pin for that commit. The pin stays
//     while the process lives, and after that until a pull of another revision succeeds.
//   - prune chooses snapshots by their commit's id alone, and deletes the first that it finds in any repository. A
//     duplicate, or a repository under two names, shares ids with another. So while one repository has a ref to such an
//     id, every repository that has its snapshot gets a pin: see sharedpins.go.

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
	c.sharePins()
	return err
}

// pinForPull syncs the pin's content, although the pin need not outlast the process. A power cut could otherwise leave
// it empty, and the stock client takes a repository with such a ref for corrupt.
func (c *cache) pinForPull(commit string) error {
	ready, err := c.prepare("pin", []byte(commit))
	if err != nil {
		return err
	}
	return c.rename(ready, path.Join(pullPinsDir, commit))
}

// Close removes the pins that pinSnapshots made. If that fails, they only protect their snapshots until the next pull.
func (c *cache) Close() {
	if c.pinning {
		_ = c.root.RemoveAll(pullPinsDir)
		c.sharePins()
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
