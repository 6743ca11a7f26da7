package push

// This file lists a folder, and reads its files as they were when it was listed.

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"granary/internal/format/fnmatch"
)

// neverPushed matches the files and folders in which git and the stock client keep their own records.
var neverPushed = fnmatch.Any([]string{".git", "*/.git", ".cache/huggingface", "*/.cache/huggingface"})

// file is a file to push.
type file struct {
	path   string // in the repository
	local  string
	listed unix.Stat_t
	inline bool   // its content goes inside the commit
	sha256 string // is set once it has been uploaded
}

// list finds the files that the stock client would upload. Like that, it follows a link to a file but not one to a folder.
func (p *Pusher) list(root string) (files []*file, _ error) {
	included, excluded := fnmatch.Any(p.Include), fnmatch.Any(p.Exclude)
	err := filepath.WalkDir(root, func(local string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		path, _ := filepath.Rel(root, local)
		switch {
		case local == root && !entry.IsDir():
			return fmt.Errorf("%s is not a folder", p.Folder)
		case entry.IsDir() && neverPushed(path):
			return fs.SkipDir
		case entry.IsDir() || neverPushed(path) || excluded(path) || len(p.Include) > 0 && !included(path):
			return nil
		case !utf8.ValidString(path):
			return fmt.Errorf("the name %q is not UTF-8: rename the file, or leave it out with --exclude", path)
		}
		f := &file{path: path, local: local}
		switch err := unix.Stat(local, &f.listed); {
		case err == nil && f.listed.Mode&unix.S_IFMT == unix.S_IFREG:
			files = append(files, f)
		case err == nil || entry.Type() == fs.ModeSymlink && (errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ELOOP)):
			p.Say(fmt.Sprintf("%q is left out, since it is neither a file nor a link to one.", path))
		default:
			return &fs.PathError{Op: "stat", Path: local, Err: err}
		}
		return nil
	})
	return files, err
}

func (f *file) size() int64 { return f.listed.Size }

func sizeOf(files []*file) (size int64) {
	for _, f := range files {
		size += f.size()
	}
	return size
}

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
// One that was only deleted was read whole.
func checkUnchanged(files []*file) error {
	i := slices.IndexFunc(files, func(f *file) bool {
		var now unix.Stat_t
		return unix.Stat(f.local, &now) == nil && !f.isAsListed(&now)
	})
	if i >= 0 {
		return files[i].errChanged()
	}
	return nil
}

// reader reads the start of a file, or all of it. It opens the file at the first read and closes it at the last, and
// reports the end only if the file is still as it was listed.
type reader struct {
	*file
	left   int64
	count  func(n int) // is told of the bytes as they are read
	opened *os.File
}

func (r *reader) Read(into []byte) (n int, err error) {
	if r.opened == nil {
		if r.opened, err = os.Open(r.local); errors.Is(err, fs.ErrNotExist) {
			return 0, r.errChanged()
		} else if err != nil {
			return 0, err
		}
	}
	n, err = r.opened.Read(into[:min(int64(len(into)), r.left)])
	r.left -= int64(n)
	r.count(n)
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
		return n, io.EOF
	case err == nil || errors.Is(err, io.EOF):
		return 0, r.errChanged()
	}
	return 0, err
}

// close is needed only if the reader was not read to its end.
func (r *reader) close() { r.opened.Close() }

// start returns the file's first n bytes, or all if it has fewer.
func (f *file) start(n int64) ([]byte, error) {
	return io.ReadAll(&reader{file: f, left: min(n, f.size()), count: func(int) {}})
}
