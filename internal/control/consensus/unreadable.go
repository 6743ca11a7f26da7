package consensus

// An I/O error says nothing about the bytes on a disk. Shared storage gives such errors to every node at once during an
// outage, and the files are whole afterwards. A bad sector gives the same error for ever. So a node that cannot read a
// file stops using its store and tries the read again. It takes the error for damage only if it lasts, and the
// other nodes have a leader. That they all have logs is not enough: those may be behind or on old disks.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/clock"
)

const (
	// unreadableFor is how long a read must go on failing before the file may be called damaged.
	unreadableFor = 30 * time.Second
	rereadEvery   = 500 * time.Millisecond
)

// readError is an I/O error that a read of the store's folder met.
type readError struct {
	error
	again func() error // repeats the read
}

func (e *readError) Unwrap() error { return e.error }

// watchedFS fails a store at the first read that meets an I/O error. That is before Pebble or the machine sees the error,
// and either of them could report it as damage.
type watchedFS struct {
	vfs.FS
	fail func(error)
}

func (fs *watchedFS) note(err error, again func() error) error {
	if errors.Is(err, syscall.EIO) {
		fs.fail(&readError{err, again})
	}
	return err
}

func (fs *watchedFS) noteFile(err error, name string) error {
	if err == nil {
		return nil
	}
	return fs.note(err, func() error {
		f, err := fs.FS.Open(name)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, io.NewSectionReader(f, 0, math.MaxInt64))
		return errors.Join(err, f.Close())
	})
}

func (fs *watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, fs.noteFile(err, name)
	}
	return watchedFile{f, fs, name}, nil
}

func (fs *watchedFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	return info, fs.note(err, func() error { _, err := fs.FS.Stat(name); return err })
}

func (fs *watchedFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	return names, fs.note(err, func() error { _, err := fs.FS.List(dir); return err })
}

func (fs *watchedFS) Unwrap() vfs.FS { return fs.FS }

type watchedFile struct {
	vfs.File
	fs   *watchedFS
	name string
}

func (f watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fs.noteFile(err, f.name)
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fs.noteFile(err, f.name)
}

// outlast repeats a failed read until it works or ctx ends, and then returns nil. It returns errDamaged once the
// files may be given up.
func (n *Node) outlast(ctx context.Context, failed *readError) error {
	slog.Error("the catalog's files cannot be read; trying again", "err", failed)
	n.leaderless.Store(&Status{Waiting: fmt.Sprintf("This node's disk fails a read (%v). It carries on once the read works. "+
		"Otherwise it catches up from the others after %v, if they have a leader. If they wait for it, it may have the latest commits: "+
		"mend its disk if you can, or else run `granary control replace %s`.", failed, n.cfg.unreadableFor, n.cfg.Self)})
	for began := time.Now(); clock.Sleep(ctx, rereadEvery) == nil && errors.Is(failed.again(), syscall.EIO); {
		if time.Since(began) < n.cfg.unreadableFor {
			continue
		}
		if _, led := n.askForReports(ctx, n.cfg.Peers, nil, n.ledByAnother); led != nil {
			return fmt.Errorf("%w: %w", errDamaged, failed)
		}
	}
	return nil
}
