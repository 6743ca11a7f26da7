package consensus

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskFullAdvice = "This node's disk is full, so it takes no changes. Free some room and it carries on."
	// askDiskEvery is the pause before a write that found no room is tried again.
	askDiskEvery = 200 * time.Millisecond
)

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// patientFS makes a write that finds the disk full wait until there is room.
//
// A node stops taking changes while it still has a reserve (see store.room). But another program can use up that
// reserve, and a quota does not show as free space. Pebble panics if it cannot write its log or manifest. Through
// this, Pebble sees only a slow disk. The node sees a disk with no room, so it hands over the lead and says why.
type patientFS struct {
	vfs.FS
	waiting atomic.Int32 // how many operations are waiting for room
	logged  atomic.Int64 // when the full disk was last logged, in Unix seconds
}

// stalled reports whether some operation is waiting for room.
func (fs *patientFS) stalled() bool { return fs.waiting.Load() > 0 }

// retry runs op until it ends with anything but a full disk.
func (fs *patientFS) retry(op func() error) error {
	err := op()
	if !isFull(err) {
		return err
	}
	fs.waiting.Add(1)
	defer fs.waiting.Add(-1)
	for ; isFull(err); err = op() {
		if now := time.Now().Unix(); now-fs.logged.Load() >= 60 {
			fs.logged.Store(now)
			slog.Error(diskFullAdvice, "err", err)
		}
		time.Sleep(askDiskEvery)
	}
	return err
}

// await returns the outcome of some work. If ctx has ended and the work is waiting for room, await abandons it,
// which leaves the files as a crash would.
func (fs *patientFS) await(ctx context.Context, outcome <-chan error) (done bool, err error) {
	select {
	case err := <-outcome:
		return true, err
	case <-ctx.Done():
	}
	for {
		select {
		case err := <-outcome:
			return true, err
		case <-time.After(tick):
			if fs.stalled() {
				return false, nil
			}
		}
	}
}

func (fs *patientFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if fs.stalled() {
		usage.AvailBytes = 0
	}
	return usage, err
}

func (fs *patientFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &patientFile{fs: fs, table: strings.HasSuffix(name, ".sst")}
	if err := fs.retry(func() (err error) { f.File, err = open(); return err }); err != nil {
		return nil, err
	}
	return f, nil
}

func (fs *patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs *patientFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, category) })
}

func (fs *patientFS) OpenDir(name string) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *patientFS) Lock(name string) (lock io.Closer, err error) {
	err = fs.retry(func() (err error) { lock, err = fs.FS.Lock(name); return err })
	return lock, err
}

func (fs *patientFS) Link(old, name string) error {
	return fs.retry(func() error { return fs.FS.Link(old, name) })
}

func (fs *patientFS) Rename(old, name string) error {
	return fs.retry(func() error { return fs.FS.Rename(old, name) })
}

func (fs *patientFS) MkdirAll(dir string, perm os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, perm) })
}

func (fs *patientFS) Unwrap() vfs.FS { return fs.FS }

// patientFile is a folder, or a file that is written from its start to its end.
//
// After a sync has failed the kernel may have dropped the bytes, and the next sync
// would succeed without them. So they are kept until one succeeds, and written
// again. A table is too large for that, and Pebble copes with losing one.
type patientFile struct {
	vfs.File
	fs       *patientFS
	table    bool
	synced   int64  // how many bytes have been synced
	unsynced []byte // the bytes written since
}

func (f *patientFile) Write(p []byte) (written int, err error) {
	if !f.table {
		f.unsynced = append(f.unsynced, p...)
	}
	err = f.fs.retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

func (f *patientFile) Sync() error     { return f.sync(f.File.Sync) }
func (f *patientFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *patientFile) SyncTo(length int64) (fullSync bool, err error) {
	if f.table {
		err = f.sync(func() (err error) { fullSync, err = f.File.SyncTo(length); return err })
		return fullSync, err
	}
	return true, f.SyncData()
}

func (f *patientFile) sync(sync func() error) error {
	var failure error
	err := f.fs.retry(func() error {
		switch {
		case failure == nil:
			failure = sync()
			return failure
		case f.table:
			return nil // a table's sync is not repeated; the pause only keeps Pebble from starting over at full speed
		case len(f.unsynced) > 0:
			if _, err := f.WriteAt(f.unsynced, f.synced); err != nil {
				return err
			}
		}
		return sync()
	})
	if f.table {
		return failure
	}
	// A folder has no unsynced bytes. It may be synced by many goroutines at once, so its fields must not be written.
	if err == nil && len(f.unsynced) > 0 {
		f.synced, f.unsynced = f.synced+int64(len(f.unsynced)), f.unsynced[:0]
	}
	return err
}
