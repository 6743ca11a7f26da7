package folder

// A local folder changes revision in one step, although it has many files and must itself stay where it is: it may be a
// mount point or a working directory, and may hold the user's own files.
//
//  1. Both versions of each file that changes get hard links, under old/ and new/ in the work folder. The symbolic
//     link "current" names old/.
//  2. Each of these paths becomes a symbolic link through "current". It opens the same file as before, or none as before.
//  3. One rename makes "current" name new/.
//  4. Each path becomes the file that it leads to, or goes if it leads to none.
//
// Each step is synced before the next. After a crash the last step alone puts the folder in order, at whichever revision it shows.
//
// A write to one of the paths during a switch lands under old/ or new/. So step 1 also records each file's size and time,
// and step 4 sets aside any file that differs from the record and is not the one that stays. For later writes, see writers.go.

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"granary/internal/client/pull/assemble"
	"granary/internal/parallel"
)

const oldSide, newSide, currentSide = "old", "new", "current"

// These are variables so that a test can be a file system that has no links, or that fails.
var (
	linkFile = (*os.Root).Link
	readLink = (*os.Root).Readlink
	lstat    = (*os.Root).Lstat
)

// cannotTell reports whether a look at a path failed without showing what is there, as on a failing disk. A switch must
// then stop, since it deletes whatever it has not seen to be needed.
func cannotTell(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && !slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.ELOOP, syscall.EINVAL}, errno)
}

// side returns the path of a file under old/, new/ or "current". With two empty arguments it returns the folder that
// has all three.
func (l *local) side(side, name string) string { return path.Join(l.work, "switch", side, name) }

// linkTarget returns what the symbolic link at a file's path points to during a switch.
func (l *local) linkTarget(name string) string {
	return strings.Repeat("../", strings.Count(name, "/")) + l.side(currentSide, name)
}

// switchTo puts the targets in place and removes the files named by gone. On a file system that cannot make links, it
// does so one file at a time, and a loader may then see a mix of two revisions.
func (l *local) switchTo(ctx context.Context, targets []Target, gone []string) error {
	names := slices.Clone(gone)
	for _, t := range targets {
		if !t.InPlace {
			names = append(names, t.final)
		}
	}
	if len(names) == 0 {
		return l.moveIn(ctx, targets, l.checkNotWritten)
	}
	err := l.linkSides(ctx, targets, names)
	if cannotLink(err) {
		return l.switchWithoutLinks(ctx, targets, gone)
	}
	if err == nil {
		err = l.flip(ctx, names)
	}
	return cmp.Or(err, l.finishSwitch(ctx))
}

// cannotLink reports whether err means that this file system, or this user, cannot make the link.
func cannotLink(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported)
}

func (l *local) switchWithoutLinks(ctx context.Context, targets []Target, gone []string) error {
	if err := cmp.Or(l.root.RemoveAll(l.side("", "")), l.remove(ctx, gone)); err != nil {
		return err
	}
	return l.moveIn(ctx, targets, func(name string) error { return l.letGo(ctx, name) })
}

// linkSides is step 1 of a switch.
func (l *local) linkSides(ctx context.Context, targets []Target, names []string) error {
	made := []string{l.side(currentSide, "")}
	link := func(from, to string) error {
		made = append(made, to)
		return cmp.Or(l.root.MkdirAll(path.Dir(to), 0o777), l.hardLink(from, to))
	}
	for _, t := range targets {
		if !t.InPlace {
			if err := link(t.Draft, l.side(newSide, t.final)); err != nil {
				return err
			}
		}
	}
	for _, name := range names {
		if _, err := lstat(l.root, name); cannotTell(err) {
			return err
		} else if err == nil {
			// Two of the names may be one to a file system that ignores case.
			if err := link(name, l.side(oldSide, name)); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
	}
	if err := l.recordStates(ctx, targets, names); err != nil {
		return err
	}
	if err := l.root.Symlink(oldSide, made[0]); err != nil {
		return err
	}
	return l.syncAbove(ctx, made...)
}

// hardLink gives a file a second name. If from is a symbolic link, to leads to the same place.
func (l *local) hardLink(from, to string) error {
	leadsTo, err := readLink(l.root, from)
	if cannotTell(err) {
		return err
	} else if err != nil {
		return linkFile(l.root, from, to)
	}
	if !filepath.IsAbs(leadsTo) {
		leadsTo = l.fullPath(path.Dir(from)) + "/" + leadsTo
	}
	return l.root.Symlink(leadsTo, to)
}

// flip is steps 2 and 3 of a switch.
func (l *local) flip(ctx context.Context, names []string) error {
	point := func(name, at string) error {
		if err := l.root.Symlink(at, l.scratch("link")); err != nil {
			return err
		}
		if err := l.checkNotWritten(name); err != nil {
			return err
		}
		return l.rename(l.scratch("link"), name)
	}
	for _, name := range names {
		if err := point(name, l.linkTarget(name)); err != nil {
			return err
		}
	}
	if err := l.syncAbove(ctx, names...); err != nil {
		return err
	}
	return point(l.side(currentSide, ""), newSide)
}

// finishSwitch is step 4 of a switch. It does nothing unless a switch has begun.
func (l *local) finishSwitch(ctx context.Context) error {
	current, err := l.root.Readlink(l.side(currentSide, ""))
	if errors.Is(err, fs.ErrNotExist) {
		return l.root.RemoveAll(l.side("", ""))
	} else if err != nil {
		return err
	}
	if current == newSide {
		// The drafts are hard links to files that are now in use, so no later pull may write to them.
		l.DiscardDrafts()
	}
	if err := l.syncAbove(ctx, l.side(currentSide, ""), l.incoming("any")); err != nil {
		return err
	}
	names, err := l.switchedPaths()
	if err != nil {
		return err
	}
	var gone []string
	for _, name := range names {
		if at, err := readLink(l.root, name); cannotTell(err) {
			return err
		} else if at != l.linkTarget(name) {
			continue
		}
		if _, err := l.root.Lstat(l.side(current, name)); errors.Is(err, fs.ErrNotExist) {
			gone = append(gone, name)
		} else if err := l.putBack(l.side(current, name), name); err != nil {
			return err
		}
	}
	if err := cmp.Or(l.remove(ctx, gone), l.syncAbove(ctx, names...)); err != nil {
		return err
	}
	if err := l.setWrittenAside(ctx, names); err != nil {
		return err
	}
	// The link goes first, so that a switch whose record has been removed is not finished a second time.
	if err := l.root.Remove(l.side(currentSide, "")); err != nil {
		return err
	}
	// Freeing a large file takes long, so several go at once. RemoveAll reports any failure.
	_ = parallel.For(ctx, len(names), hashesAtOnce, func(_ context.Context, i int) error { return l.root.RemoveAll(l.side(oldSide, names[i])) })
	return l.root.RemoveAll(l.side("", ""))
}

// putBack replaces the symbolic link at name with a hard link to the file that it leads to. The file keeps its other
// name too, for any reader that is just following the symbolic link, unless there is no room for two names.
func (l *local) putBack(file, name string) error {
	if err := l.hardLink(file, l.scratch("file")); assemble.DiskFull(err) {
		return l.root.Rename(file, name)
	} else if err != nil {
		return err
	}
	return l.root.Rename(l.scratch("file"), name)
}

// switchedPaths lists the paths that exist under old/ or new/.
func (l *local) switchedPaths() (names []string, _ error) {
	for _, side := range []string{oldSide, newSide} {
		top := l.side(side, "")
		if err := fs.WalkDir(l.root.FS(), top, func(at string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				names = append(names, strings.TrimPrefix(at, top+"/"))
			}
			return err
		}); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return names, nil
}

// removeObstacles removes the stale files that stand where a target needs a folder, and the folders that stand where it
// needs a file. It returns the other stale files.
func (l *local) removeObstacles(ctx context.Context, targets []Target) (others []string, _ error) {
	finals, needed := map[string]bool{}, map[string]bool{}
	for _, t := range targets {
		finals[t.final] = true
	}
	for _, dir := range foldersOf(slices.Collect(maps.Keys(finals))) {
		needed[dir] = true
	}
	var blocking []string
	for name := range l.stale {
		if needed[name] || slices.ContainsFunc(foldersOf([]string{name}), func(dir string) bool { return finals[dir] }) {
			blocking = append(blocking, name)
		} else {
			others = append(others, name)
		}
	}
	return others, l.remove(ctx, blocking, l.inTheWay...)
}

// remove removes files, and then those of their folders and of dirs that are empty.
func (l *local) remove(ctx context.Context, names []string, dirs ...string) error {
	for _, name := range names {
		if err := l.letGo(ctx, name); err != nil {
			return err
		}
		if err := l.root.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, dir := range slices.Backward(slices.Sorted(slices.Values(append(foldersOf(names), dirs...)))) {
		if info, err := l.root.Lstat(dir); err == nil && info.IsDir() {
			_ = l.root.Remove(dir) // it goes only if it is empty
		}
	}
	return nil
}
