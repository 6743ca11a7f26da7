package folder

// A pull that fills the disk removes what it has fetched, since the server needs its disk. Tried again, it would fetch
// the same bytes and fail in the same way. So it first compares what it needs with what is free. That can be too
// hopeful: a quota may not show, blocks may not be shared after all, and a file that is in place may be damaged.
// A pull that runs out anyway leaves a note, and later pulls of that commit prove that they have the room by taking it.

import (
	"fmt"
	"math"
	"os"
	"path"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"granary/internal/client/pull/assemble"
	"granary/internal/linux"
)

const (
	block = 4 << 10
	// Besides its bytes, each file takes the rest of its last block, a note, and a share of the listings.
	roomPerFile = 3 * block
	// recipeShare is the most that a file's recipe is likely to add, as a divisor of its size.
	recipeShare = 1000
)

func (a *area) ranOutNote() string { return path.Join(a.work, "ran-out") }

func (a *area) RanOut(rev Revision, targets []Target) {
	a.discard()
	need, _ := roomFor(targets)
	_ = a.root.WriteFile(a.ranOutNote(), fmt.Appendf(nil, "%s %d", rev.Commit, need), 0o666) // without it, the next pull is only more hopeful
}

// roomFor returns what the targets that are not in place take, and how much of that their staged files have already.
func roomFor(targets []Target) (need, taken int64) {
	for _, t := range targets {
		if t.InPlace {
			continue
		}
		need += t.Size + t.Size/recipeShare + roomPerFile
		var staged unix.Stat_t
		if unix.Stat(t.Staged, &staged) == nil {
			taken += min(staged.Blocks*512, t.Size)
		}
	}
	return need, taken
}

func (a *area) CheckRoom(rev Revision, targets []Target, copied int64) (spare int64, _ error) {
	need, taken := roomFor(targets)
	if need == 0 {
		return 0, nil
	}
	before := a.neededBefore(rev.Commit)
	need = max(need, before) - taken
	free := a.free()
	if need > free && before == 0 && a.sharesBlocks() {
		need -= copied
	}
	if need > free {
		return 0, fmt.Errorf("the disk is too full for this revision: it needs %s more under %q, which has %s free",
			humanize.Bytes(uint64(need)), a.dir, humanize.Bytes(uint64(free)))
	}
	if before == 0 {
		return free - need, nil
	}
	if err := a.tryTaking(need); err != nil {
		return 0, fmt.Errorf("the disk is too full for this revision: it needs %s more under %q (%s)", humanize.Bytes(uint64(need)), a.dir, err.Error())
	}
	return 0, nil
}

// neededBefore returns what the commit needed when it filled the disk, or 0 if it has not.
func (a *area) neededBefore(commit string) (need int64) {
	text, _ := a.root.ReadFile(a.ranOutNote())
	_, _ = fmt.Sscanf(string(text), commit+" %d", &need) // another commit's note does not match
	return need
}

// free returns the bytes that may still be written, or very many if the file system does not say.
func (a *area) free() int64 {
	var disk unix.Statfs_t
	if unix.Statfs(a.outside(a.work), &disk) != nil || disk.Blocks == 0 {
		return math.MaxInt64 / 2
	}
	return int64(disk.Bavail * uint64(disk.Bsize))
}

// sharesBlocks reports whether a copy of a file here takes no room.
func (a *area) sharesBlocks() bool {
	name, err := a.prepare("original", make([]byte, block))
	if err != nil {
		return false
	}
	original, err := a.root.Open(name)
	if err != nil {
		return false
	}
	defer original.Close()
	return a.withScratchFile(func(clone *os.File) error { return linux.ShareBlocks(int(clone.Fd()), int(original.Fd())) }) == nil
}

// tryTaking takes n bytes of the disk and gives them back. It passes a file system that cannot do that.
func (a *area) tryTaking(n int64) error {
	return a.withScratchFile(func(f *os.File) error {
		if err := linux.Allocate(int(f.Fd()), n); assemble.DiskFull(err) {
			return err
		}
		return nil
	})
}

func (a *area) withScratchFile(use func(*os.File) error) error {
	f, err := a.root.Create(a.scratch("trial"))
	if err != nil {
		return err
	}
	defer f.Close()
	// The file loses its name first, so that a kill gives its room back.
	if err := a.root.Remove(a.scratch("trial")); err != nil {
		return err
	}
	return use(f)
}
