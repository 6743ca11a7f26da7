package push

// This file lists a folder.

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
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
	memory *InMemory // if it is set, the file has no local path, and is listed only by its size
	inline bool      // its content goes inside the commit
	sha256 string    // is set once it has been uploaded
}

// list finds the files that the stock client would upload. Like that, it follows a link to a file but not one to a folder.
func (p *Pusher) list(root string) (files []*file, _ error) {
	included, excluded, allExcluded := fnmatch.Any(p.Include), fnmatch.Any(p.Exclude), fnmatch.AllBelow(p.Exclude)
	// A folder that can have no chosen file is not read, since the trainer may be deleting it.
	isLeftOut := func(folder string) bool {
		return neverPushed(folder) || allExcluded(folder) || len(p.Include) > 0 && !fnmatch.MayMatchBelow(p.Include, folder)
	}
	err := filepath.WalkDir(root, func(local string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		path, _ := filepath.Rel(root, local)
		switch {
		case local == root && !entry.IsDir():
			return fmt.Errorf("%s is not a folder", p.Folder)
		case entry.IsDir() && local != root && isLeftOut(path):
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
