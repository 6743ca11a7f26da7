package consensus

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptorPatience is how long an operation waits for a file descriptor.
const descriptorPatience = 30 * time.Second

func lacksDescriptor(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// descriptorFS makes an operation that can open no more files wait for a descriptor. Pebble panics if it cannot start a new log,
// and the machine does if it cannot read a table.
//
// The wait has an end, since the descriptors may be those of requests that wait for this very operation. The process then exits,
// which frees them and leaves the files as a crash would.
type descriptorFS struct {
	vfs.FS
	patience time.Duration
	giveUp   func(error)
}

func withDescriptors(fs vfs.FS) descriptorFS {
	return descriptorFS{fs, descriptorPatience, func(err error) {
		slog.Error("this node has run out of file descriptors; exiting. Raise its limit on open files", "err", err.Error())
		os.Exit(1)
	}}
}

func withDescriptor[T any](fs descriptorFS, op func() (T, error)) (T, error) {
	v, err := op()
	if lacksDescriptor(err) {
		slog.Warn("waiting for a file descriptor", "err", err.Error())
	}
	for began := time.Now(); lacksDescriptor(err); v, err = op() {
		if time.Since(began) >= fs.patience {
			fs.giveUp(err)
			break
		}
		time.Sleep(tick)
	}
	return v, err
}

func (fs descriptorFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withDescriptor(fs, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs descriptorFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return withDescriptor(fs, func() (vfs.File, error) { return fs.FS.Open(name, opts...) })
}

func (fs descriptorFS) OpenDir(name string) (vfs.File, error) {
	return withDescriptor(fs, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs descriptorFS) List(dir string) ([]string, error) {
	return withDescriptor(fs, func() ([]string, error) { return fs.FS.List(dir) })
}

func (fs descriptorFS) RemoveAll(name string) error {
	_, err := withDescriptor(fs, func() (struct{}, error) { return struct{}{}, fs.FS.RemoveAll(name) })
	return err
}

func (fs descriptorFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withDescriptor(fs, func() (vfs.File, error) {
		f, err := fs.FS.ReuseForWrite(old, name, category)
		if lacksDescriptor(err) {
			old = name // the file has been renamed, and only opening it failed
		}
		return f, err
	})
}

func (fs descriptorFS) Unwrap() vfs.FS { return fs.FS }
