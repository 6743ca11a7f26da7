package folder

// Even a switch to a snapshot that is in the cache writes refs, pins and links, and another program may have filled the disk. So a
// follower keeps a file in the work folder only for its room. Such a switch deletes it, and Close writes it again as far as it fits.

import (
	"crypto/rand"
	"io"
	"os"
	"path"

	"granary/internal/client/pull/assemble"
)

const maxReserve = 4 << 20

func (w *workspace) reservePath() string { return path.Join(w.work, "reserve") }

// planReserve has Close leave enough room for a later switch between snapshots like this revision's.
func (c *cache) planReserve(rev Revision) {
	if rev.Follower != "" {
		const blocksForRecords = 32
		blocks := blocksForRecords + len(c.ownSnapshots(rev)) + len(rev.Chosen) + len(foldersOf(pathsOf(rev.Chosen)))
		c.reserve = max(c.reserve, min(int64(blocks)*assemble.Block, maxReserve))
	}
}

// spendReserve frees the reserve's room until Close.
func (w *workspace) spendReserve() {
	if info, err := w.root.Lstat(w.reservePath()); err == nil && w.readOnly == nil && w.root.Remove(w.reservePath()) == nil {
		w.reserve = max(w.reserve, min(info.Size(), maxReserve))
	}
}

// fillReserve ignores a failure, since the next switch tries again. The bytes are random, because a file system may compress others.
func (w *workspace) fillReserve() {
	if w.reserve == 0 {
		return
	}
	f, err := w.root.OpenFile(w.reservePath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil && info.Size() < w.reserve {
		_, _ = io.CopyN(f, rand.Reader, w.reserve-info.Size())
	}
}
