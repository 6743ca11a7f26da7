package push

// This file reads files as they were when their folder was listed.

import (
	"cmp"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

func (f *file) errChanged() error {
	return fmt.Errorf("%q changed during the push: push again once the folder is complete", f.path)
}

// isAsListed reports whether the file is the same, and has not been written since. The time of the last change counts
// too, because a program can set the other time back, unless a new or removed link explains it.
func (f *file) isAsListed(now *unix.Stat_t) bool {
	was := &f.listed
	return now.Ino == was.Ino && now.Size == was.Size && now.Mtim == was.Mtim && (now.Ctim == was.Ctim || now.Nlink != was.Nlink)
}

// checkUnchanged is for files that have been read. One that was written since may have been read before it was complete.
// So may one that has gone, since a trainer may finish a file and then rename it.
func checkUnchanged(files []*file) error {
	for _, f := range files {
		var now unix.Stat_t
		if err := unix.Stat(f.local, &now); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return &fs.PathError{Op: "stat", Path: f.local, Err: err}
		} else if err != nil || !f.isAsListed(&now) {
			return f.errChanged()
		}
	}
	return nil
}

func (f *file) open() (*os.File, error) {
	opened, err := os.Open(f.local)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.errChanged()
	}
	return opened, err
}

// reader reads the start of a file, or all of it. It opens the file at the first read and closes it at the last, and
// reports the end only if the file is still as it was listed.
//
// A write through mmap need not change a file's times. So a file that may be mapped is read a second time, and compared.
type reader struct {
	*file
	left  int64
	count func(n int) // is told of the bytes as they are read
	// later is given the second reading to run. The bytes are not to be trusted until that has succeeded.
	later  func(readAgain func() error)
	opened *os.File
	sum    hash.Hash32 // is nil unless the file is to be read again
}

func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

func (r *reader) Read(into []byte) (n int, err error) {
	if r.opened == nil {
		if r.opened, err = r.open(); err != nil {
			return 0, err
		} else if r.left == r.size() && linux.MayHaveWriter(r.opened) {
			r.sum = newChecksum()
		}
	}
	n, err = r.opened.Read(into[:min(int64(len(into)), r.left)])
	r.left -= int64(n)
	r.count(n)
	if r.sum != nil {
		r.sum.Write(into[:n])
	}
	if err == nil && r.left > 0 {
		return n, nil
	}
	defer r.close()
	var now unix.Stat_t
	if err == nil {
		err = unix.Fstat(int(r.opened.Fd()), &now)
	}
	switch {
	case err == nil && r.isAsListed(&now):
		if r.sum != nil {
			r.later(r.readAgain)
		}
		return n, io.EOF
	case err == nil || errors.Is(err, io.EOF):
		return 0, r.errChanged()
	}
	return 0, err
}

func (r *reader) readAgain() error {
	opened, err := r.open()
	if err != nil {
		return err
	}
	defer opened.Close()
	sum := newChecksum()
	if _, err := io.CopyBuffer(sum, io.LimitReader(opened, r.size()), make([]byte, min(r.size()+1, 256<<10))); err != nil {
		return err
	} else if sum.Sum32() != r.sum.Sum32() {
		return r.errChanged()
	}
	return nil
}

// close is needed only if the reader was not read to its end.
func (r *reader) close() { r.opened.Close() }

// start returns the file's first n bytes, or all if it has fewer.
func (f *file) start(n int64) ([]byte, error) {
	if f.memory != nil {
		return f.memory.Bytes[:min(n, f.size())], nil
	}
	var againErr error
	data, err := io.ReadAll(&reader{file: f, left: min(n, f.size()), count: func(int) {}, later: func(readAgain func() error) { againErr = readAgain() }})
	return data, cmp.Or(err, againErr)
}
