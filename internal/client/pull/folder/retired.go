package folder

// This file lets a follower switch a local folder before it has read and freed the old files.
//
// A file must be hashed before it is destroyed, since a write can leave its size and time as they were. A follower *retires* a
// large one instead: before the switch, it gives the file a second name, retired/PATH.ETAG in the work folder, and syncs that.
// Later it, or else the next pull, hashes the file, and deletes it or sets it aside. That waits until the file has no writer.

import (
	"context"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"granary/internal/client/pull/assemble"
	"granary/internal/parallel"
)

func (l *local) retiredDir() string { return path.Join(l.work, "retired") }

func (l *local) retiredPath(name string) string {
	return path.Join(l.retiredDir(), name+"."+l.known[name].etag)
}

// retire reports whether a known file has its second name, and so need not be hashed before it leaves.
func (l *local) retire(rev Revision, name string) bool {
	return rev.Retires && l.known[name].written.Size >= MinBaseSize && l.giveSecondName(name, name)
}

// giveSecondName retires the known file of this name, which is now at the path at, and reports whether that worked.
func (l *local) giveSecondName(name, at string) bool {
	to := l.retiredPath(name)
	// A failure shows in the result. The name may exist already.
	_ = l.root.MkdirAll(path.Dir(to), 0o777)
	_ = linkFile(l.root, at, to)
	return l.areOneFile(at, to)
}

func (w *workspace) areOneFile(a, b string) bool {
	first, _ := w.root.Lstat(a)
	second, _ := w.root.Lstat(b)
	return os.SameFile(first, second)
}

// ClearRetired disposes of the files that have been retired in a local folder, unless a pull is using that.
func ClearRetired(ctx context.Context, dir string, hashed *assemble.Hashed, say func(message string)) {
	l := newLocal(dir, nil)
	defer l.Close()
	var err error
	if l.root, err = os.OpenRoot(dir); err != nil || len(l.listRetired()) == 0 {
		return
	}
	l.say = say
	if l.lock, err = l.root.OpenFile(l.lockPath(), os.O_RDWR, 0); err == nil && tryLock(l.lock, unix.LOCK_EX) == nil {
		l.clearRetired(ctx, hashed)
	}
}

func (l *local) listRetired() (files []string) {
	_ = fs.WalkDir(l.root.FS(), l.retiredDir(), func(at string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			files = append(files, at)
		}
		return nil
	})
	return files
}

// clearRetired ignores failures, since a file that stays retired only takes room.
func (l *local) clearRetired(ctx context.Context, hashed *assemble.Hashed) {
	var mu sync.Mutex
	files, altered := l.listRetired(), map[string]string{}
	_ = parallel.For(ctx, len(files), hashesAtOnce, func(_ context.Context, i int) error {
		suffix := path.Ext(files[i])
		name := strings.TrimSuffix(strings.TrimPrefix(files[i], l.retiredDir()+"/"), suffix)
		isLive := l.areOneFile(name, files[i]) // A file is still at its own path if no switch followed.
		if !isLive && l.hasWriter(files[i]) {
			return nil
		}
		if isLive || l.stillHas(ctx, files[i], strings.TrimPrefix(suffix, "."), hashed) {
			_ = l.root.Remove(files[i])
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		mu.Lock()
		defer mu.Unlock()
		altered[name] = files[i]
		return nil
	})
	if l.setAside(ctx, altered) == nil {
		for _, file := range altered {
			_ = l.root.Remove(file)
		}
	}
	for _, dir := range slices.Backward(foldersOf(files)) {
		if strings.HasPrefix(dir, l.retiredDir()+"/") {
			_ = l.root.Remove(dir) // It goes only if it is empty.
		}
	}
}
