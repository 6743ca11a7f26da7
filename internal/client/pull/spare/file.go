package spare

import (
	"cmp"
	"io"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

// Original is a live file.
type Original struct {
	Name, SHA256 string // Name is its path in the repository
	Size         int64
	Path         string // on this machine
}

// File is a spare draft. Like any local bytes it is untrusted, since its original may have been altered.
type File struct {
	Original
	file   *os.File
	mapped []byte
	copied int64 // Only so much of mapped may be touched. The rest has no pages yet, and there may be no room for them.
}

func create(dir string, o Original) (*File, error) {
	file, err := linux.CreateNameless(dir)
	if err != nil {
		return nil, err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(o.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		file.Close()
		return nil, err
	}
	return &File{Original: o, file: file, mapped: mapped}, nil
}

// copyMore copies up to n more bytes of the original, which must be a whole number of pages.
func (f *File) copyMore(n int64) error {
	src, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer src.Close()
	n = min(n, f.Size-f.copied)
	_, errSeek := src.Seek(f.copied, io.SeekStart)
	_, err = io.CopyN(f.file, src, n)
	if err := cmp.Or(errSeek, err); err != nil {
		return err
	}
	_ = unix.Madvise(f.mapped[f.copied:][:n], linux.PopulateRead) // This only spares the step its page faults.
	f.copied += n
	return nil
}

// becomeDraft gives the file a name. It fails if there is a draft already.
func (f *File) becomeDraft(root *os.Root, name string) error {
	dir, err := root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := linux.GiveName(f.file, dir, path.Base(name)); err != nil {
		return err
	}
	return root.Chtimes(name, time.Time{}, time.Now()) // Writes through the mapping will not change its time.
}

// Is reports whether an open file is this spare. It is false if f is nil.
func (f *File) Is(open *os.File) bool {
	if f == nil {
		return false
	}
	own, _ := f.file.Stat()
	other, _ := open.Stat()
	return os.SameFile(own, other)
}

// Memory returns the file's own bytes [from, to), for reading and writing until the pull ends. It returns nil if they had not
// been copied yet, or f is nil.
func (f *File) Memory(from, to int64) []byte {
	if f == nil || to > f.copied {
		return nil
	}
	return f.mapped[from:to:to]
}

func (f *File) close() {
	if f != nil {
		_ = unix.Munmap(f.mapped) // It fails only for what is not a mapping.
		f.file.Close()
	}
}
