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

	"granary/internal/clock"
)

func (a *area) Lock(ctx context.Context, waiting func()) (err error) {
	if err := os.MkdirAll(a.dir, 0o777); err != nil {
		return err
	}
	if a.root, err = os.OpenRoot(a.dir); err != nil {
		return err
	}
	name, kind := path.Join(a.work, "lock"), unix.LOCK_EX
	err = cmp.Or(a.root.MkdirAll(a.incoming(""), 0o777), a.root.MkdirAll(a.recipe(""), 0o777))
	if err == nil {
		a.lock, err = a.root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o666)
	}
	if err := a.unlessReadOnly(err); err != nil {
		return err
	}
	if a.readOnly != nil {
		// Another user or mount may be able to write here. If there is no lock, no pull has done so yet.
		kind = unix.LOCK_SH
		if a.lock, err = a.root.Open(name); err != nil {
			return nil
		}
	}
	if err := a.awaitLock(ctx, kind, waiting); err != nil || a.readOnly != nil {
		return err
	}
	return a.unlessReadOnly(a.emptyScratch())
}

func (a *area) awaitLock(ctx context.Context, kind int, waiting func()) error {
	for try := range clock.Tries(ctx, clock.Forever, clock.Steady(100*time.Millisecond)) {
		if err := tryLock(a.lock, kind); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		if try == 0 {
			waiting()
		}
	}
	return context.Cause(ctx)
}

func tryLock(f *os.File, kind int) error {
	return os.NewSyscallError("flock", unix.Flock(int(f.Fd()), kind|unix.LOCK_NB))
}

// unlessReadOnly takes a refusal to write as a fact about the folder, and returns any other error.
func (a *area) unlessReadOnly(err error) error {
	if errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission) {
		a.readOnly = err
		return nil
	}
	return err
}

// mayChange fails if the folder is read-only. name is what would have to change.
func (a *area) mayChange(name string) error {
	if a.readOnly == nil {
		return nil
	}
	return fmt.Errorf("%q is not as the revision needs it, and the folder cannot be written: %w", a.outside(name), a.readOnly)
}

// mayStage fails if the folder is read-only and a target is not in place.
func (a *area) mayStage(targets []Target) error {
	if i := slices.IndexFunc(targets, func(t Target) bool { return !t.InPlace }); i >= 0 {
		return a.mayChange(targets[i].final)
	}
	return nil
}

func (a *area) emptyScratch() error {
	return cmp.Or(a.root.RemoveAll(a.scratch("")), a.root.MkdirAll(a.scratch(""), 0o777))
}

func (a *area) Close() {
	a.lock.Close()
	if a.root != nil {
		a.root.Close()
	}
}
