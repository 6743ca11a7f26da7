package spare

import (
	"cmp"
	"io"
	"os"
	"path"
	"runtime/debug"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

const (
	hugePage = 2 << 20
	// collapse is Linux's MADV_COLLAPSE, which gives huge pages however the file system was mounted.
	collapse = 25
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
	file     *os.File
	reserved []byte // the addresses within which mapped lies
	mapped   []byte
	copied   int64 // Only so much of mapped may be touched. The rest has no pages yet, and there may be no room for them.
}

func create(dir string, o Original) (_ *File, err error) {
	f := &File{Original: o}
	if f.file, err = linux.CreateNameless(dir); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.file.Truncate(o.Size), f.mapAligned()); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// mapAligned maps the file at the start of a huge page.
func (f *File) mapAligned() (err error) {
	if f.reserved, err = unix.Mmap(-1, 0, int(f.Size+hugePage), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return err
	}
	f.mapped = f.reserved[-uintptr(unsafe.Pointer(&f.reserved[0]))%hugePage:][:f.Size]
	_, err = unix.MmapPtr(int(f.file.Fd()), 0, unsafe.Pointer(&f.mapped[0]), uintptr(f.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

// askForHugePages asks for them in a range that has no pages yet. Getting, mapping and freeing small pages costs twice as much
// as copying into them, and more when several cores do so at once. After a failure the range just gets small ones.
func (f *File) askForHugePages(from, to int64) {
	to -= to % hugePage
	for at := from; at < to; at += hugePage {
		_, _ = f.file.WriteAt([]byte{0}, at) // The kernel makes a huge page only around a small one.
	}
	if from < to {
		_ = unix.Madvise(f.mapped[from:to], collapse)
	}
}

// copyMore copies up to n more bytes of the original, which must be a whole number of pages.
func (f *File) copyMore(n int64) error {
	src, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer src.Close()
	n = min(n, f.Size-f.copied)
	f.askForHugePages(f.copied, f.copied+n)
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
// been copied yet, or f is nil. They may be used only within Touch, or by package sha256lanes.
func (f *File) Memory(from, to int64) []byte {
	if f == nil || to > f.copied {
		return nil
	}
	return f.mapped[from:to:to]
}

// Touch calls use, which may read and write the Memory of spares. If another program has cut such a file short, use ends there,
// where the process would otherwise get SIGBUS. The file's SHA-256 then comes out wrong.
func Touch(use func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch failure := recover(); failure.(type) {
		case nil, interface{ Addr() uintptr }:
		default:
			panic(failure)
		}
	}()
	use()
}

func (f *File) close() {
	if f != nil {
		_ = unix.Munmap(f.reserved) // It takes only the very slice that Mmap returned, and fails only if there is none.
		f.reserved, f.mapped, f.copied = nil, nil, 0
		f.file.Close()
	}
}
