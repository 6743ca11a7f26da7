package folder

// This file keeps a pull from filling the disk again and again. A pull that does fill it deletes what it has fetched,
// because the server needs its disk, so a retry would fetch the same bytes and fail in the same way.
//
// Each pull therefore first compares what it needs with what is free. That estimate can be too low: a quota may be
// invisible, copies may not share blocks after all, and a file that is in place may turn out to be damaged. So a pull
// that fills the disk anyway records how much it needed, and later pulls of that commit first try to allocate that
// much.

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"syscall"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"granary/internal/client/pull/assemble"
	"granary/internal/linux"
)

const (
	// Besides its bytes, each file takes the rest of its last block, a note, and a share of the listings.
	roomPerFile = 3 * assemble.Block
	// A file's recipe is unlikely to take more than the file's size divided by recipeShare.
	recipeShare = 1000
)

// tooFull is CheckRoom's refusal.
type tooFull struct {
	shortfall int64
	error
}

// Shortfall returns how many more bytes of the disk a pull needs at least, after it has failed with err. It returns 0 if the
// pull has not failed for lack of room.
func Shortfall(err error) int64 {
	if assemble.DiskFull(err) {
		return 1
	}
	refusal, _ := errors.AsType[tooFull](err)
	return refusal.shortfall
}

func (w *workspace) fullDiskRecord() string { return path.Join(w.work, "ran-out") }

func (w *workspace) RecordFullDisk(rev Revision, targets []Target) {
	w.DiscardDrafts()
	need, _ := roomFor(targets)
	// If this cannot be written, the next pull only relies on its estimate again.
	_ = w.root.WriteFile(w.fullDiskRecord(), fmt.Appendf(nil, "%s %d", rev.Commit, need), 0o666)
}

// roomFor returns the bytes of disk that the targets need, leaving out those in place, and how much of that their
// drafts occupy already.
func roomFor(targets []Target) (need, taken int64) {
	for _, t := range targets {
		if t.InPlace {
			continue
		}
		need += t.Size + t.Size/recipeShare + roomPerFile
		if draft, err := t.Root.Stat(t.Draft); err == nil {
			taken += min(draft.Sys().(*syscall.Stat_t).Blocks*512, t.Size)
		}
	}
	return need, taken
}

// CheckRoom first gives a second name to each file that will leave, as the switch must. That takes no room, except
// in a container: overlayfs copies a file of the image when it is linked. So the room is counted again afterwards.
// This also finds a file that is a mount, and so cannot be replaced.
func (l *local) CheckRoom(rev Revision, targets []Target, shareable int64) (spare int64, _ error) {
	if _, err := l.workspace.CheckRoom(rev, targets, shareable); err != nil || l.readOnly != nil {
		return 0, err
	}
	for _, name := range l.leaving(targets) {
		if err := linkFile(l.root, name, l.scratch("second name")); assemble.DiskFull(err) {
			return 0, fmt.Errorf("the disk is too full for this revision: %q must be copied before it can be replaced (%s)", l.fullPath(name), err.Error())
		} else if errors.Is(err, syscall.EXDEV) {
			return 0, fmt.Errorf("%q is a mount, so it cannot be replaced: mount its folder instead, or leave it out with --exclude. Nothing has been changed", l.fullPath(name))
		}
		_ = l.root.Remove(l.scratch("second name"))
	}
	return l.workspace.CheckRoom(rev, targets, shareable)
}

func (w *workspace) CheckRoom(rev Revision, targets []Target, shareable int64) (spare int64, _ error) {
	need, taken := roomFor(targets)
	if need == 0 {
		return 0, nil
	}
	before := w.neededBefore(rev.Commit)
	need = max(need, before) - taken
	free := w.free()
	if need > free && before == 0 && w.sharesBlocks() {
		need -= shareable
	}
	if need > free {
		var hint string
		if kept, _ := fs.ReadDir(w.root.FS(), w.alteredDir()); len(kept) > 0 {
			hint = fmt.Sprintf(". Earlier pulls have set files aside in %q, which you may no longer need", w.fullPath(w.alteredDir()))
		}
		return 0, tooFull{need - free, fmt.Errorf("the disk is too full for this revision: it needs %s more under %q, which has %s free%s",
			humanize.Bytes(uint64(need)), w.dir, humanize.Bytes(uint64(free)), hint)}
	}
	if before == 0 {
		return free - need, nil
	}
	if err := w.tryTaking(need); err != nil {
		return 0, tooFull{1, fmt.Errorf("the disk is too full for this revision: it needs %s more under %q (%s)", humanize.Bytes(uint64(need)), w.dir, err.Error())}
	}
	return 0, nil
}

// neededBefore returns what the commit needed when it filled the disk, or 0 if it has not.
func (w *workspace) neededBefore(commit string) (need int64) {
	text, _ := w.root.ReadFile(w.fullDiskRecord())
	_, _ = fmt.Sscanf(string(text), commit+" %d", &need) // A record about another commit does not match.
	return need
}

// free returns the bytes that may still be written, or very many if the file system does not say.
func (w *workspace) free() int64 {
	var disk unix.Statfs_t
	if unix.Statfs(w.fullPath(w.work), &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64 / 2
	}
	return linux.FreeBytes(&disk)
}

// sharesBlocks reports whether files on this file system can share blocks that are as small as assemble.Block.
func (w *workspace) sharesBlocks() bool {
	var disk unix.Statfs_t
	if unix.Statfs(w.fullPath(w.work), &disk) != nil || disk.Bsize > assemble.Block {
		return false
	}
	name, err := w.prepare("original", make([]byte, assemble.Block))
	if err != nil {
		return false
	}
	original, err := w.root.Open(name)
	if err != nil {
		return false
	}
	defer original.Close()
	return w.withScratchFile(func(clone *os.File) error { return linux.ShareBlocks(int(clone.Fd()), int(original.Fd())) }) == nil
}

// tryTaking allocates n bytes of the disk and frees them again. It fails if there is not that much room, and succeeds
// on a file system that cannot allocate in advance.
func (w *workspace) tryTaking(n int64) error {
	return w.withScratchFile(func(f *os.File) error {
		if err := linux.Allocate(int(f.Fd()), n); assemble.DiskFull(err) {
			return err
		}
		return nil
	})
}

func (w *workspace) withScratchFile(use func(*os.File) error) error {
	f, err := w.root.Create(w.scratch("trial"))
	if err != nil {
		return err
	}
	defer f.Close()
	// The file is unlinked before it is used, so that its space is freed even if the process is killed.
	if err := w.root.Remove(w.scratch("trial")); err != nil {
		return err
	}
	return use(f)
}
