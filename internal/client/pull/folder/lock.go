package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/client/pull/assemble"
	"granary/internal/clock"
)

func (w *workspace) Lock(ctx context.Context, say func(string)) (err error) {
	w.say = say
	if err := os.MkdirAll(w.dir, 0o777); err != nil {
		return err
	}
	if w.root, err = os.OpenRoot(w.dir); err != nil {
		return err
	}
	name, kind := w.lockPath(), unix.LOCK_EX
	err = cmp.Or(w.root.MkdirAll(w.incoming(""), 0o777), w.root.MkdirAll(w.recipe(""), 0o777))
	if err == nil {
		w.lock, err = w.root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o666)
	}
	if err := w.unlessReadOnly(err); err != nil {
		return err
	}
	if w.readOnly != nil {
		// Another user or mount may be able to write here, so this pull still waits for theirs. If the lock file does
		// not exist, no pull has written here yet.
		kind = unix.LOCK_SH
		if w.lock, err = w.root.Open(name); err != nil {
			return nil
		}
	}
	if err := w.awaitLock(ctx, kind); err != nil {
		return err
	}
	if err := w.checkNotMoved(); err != nil || w.readOnly != nil {
		return err
	}
	if err = w.emptyScratch(); assemble.DiskFull(err) {
		w.spendReserve()
		err = w.emptyScratch()
	}
	return w.unlessReadOnly(err)
}

func (w *workspace) lockPath() string { return path.Join(w.work, "lock") }

// checkNotMoved fails unless the folder that the pull has opened and locked is still the one at its path. A pull writes
// to the open folder, but reads by path, and a path is what it gives to the user.
func (w *workspace) checkNotMoved() error {
	isAt := func(name string, open fs.FileInfo) bool {
		there, _ := os.Stat(w.fullPath(name))
		return os.SameFile(open, there)
	}
	root, _ := w.root.Stat(".")
	lock, _ := w.lock.Stat()
	if !isAt(".", root) || w.lock != nil && !isAt(w.lockPath(), lock) {
		return disturbed(w.dir)
	}
	return nil
}

// checkDraftsCanBePublished is like checkNotMoved, but also deletes the drafts of a folder that has moved, since no
// later pull would find them there.
func (w *workspace) checkDraftsCanBePublished() error {
	err := w.checkNotMoved()
	held, _ := w.lock.Stat()
	if inRoot, _ := w.root.Stat(w.lockPath()); err != nil && w.readOnly == nil && os.SameFile(held, inRoot) {
		w.DiscardDrafts()
	}
	return err
}

func (w *workspace) awaitLock(ctx context.Context, kind int) error {
	for try := range clock.Tries(ctx, clock.Forever, clock.Steady(100*time.Millisecond)) {
		if err := tryLock(w.lock, kind); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if try == 0 {
			w.say("Waiting for another pull into the same folder.")
		}
	}
	return context.Cause(ctx)
}

// flock is a variable so that a test can be a file system whose locks do not work.
var flock = unix.Flock

func tryLock(f *os.File, kind int) error {
	return os.NewSyscallError("flock", flock(int(f.Fd()), kind|unix.LOCK_NB))
}

// unlessReadOnly returns err, unless it says that writing is not allowed. In that case it records that the folder is
// read-only, and returns nil.
func (w *workspace) unlessReadOnly(err error) error {
	if errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission) {
		w.readOnly = err
		return nil
	}
	return err
}

// checkWritable fails if the folder is read-only. name is the file that would have to change, for the message.
func (w *workspace) checkWritable(name string) error {
	if w.readOnly == nil {
		return nil
	}
	return fmt.Errorf("%q is not as the revision needs it, and the folder cannot be written: %w", w.fullPath(name), w.readOnly)
}

// checkCanWrite fails if the folder is read-only and a target is not in place.
func (w *workspace) checkCanWrite(targets []Target) error {
	if i := slices.IndexFunc(targets, func(t Target) bool { return !t.InPlace }); i >= 0 {
		return w.checkWritable(targets[i].final)
	}
	return nil
}

func (w *workspace) emptyScratch() error {
	return cmp.Or(w.root.RemoveAll(w.scratch("")), w.root.MkdirAll(w.scratch(""), 0o777))
}

func (w *workspace) Close() {
	w.fillReserve()
	w.lock.Close()
	if w.root != nil {
		w.root.Close()
	}
}
