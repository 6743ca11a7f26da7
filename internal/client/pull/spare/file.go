package spare

import (
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/filemap"
	"granary/internal/format/recipe"
	"granary/internal/linux"
)

// collapse is Linux's MADV_COLLAPSE, which gives huge pages however the file system was mounted.
const collapse = 25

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
	mapped mapping
	copied int64 // Only so much of mapped may be touched. The rest has no pages yet, and there may be no room for them.

	blankIn string     // the folder of a blank: see blank.go
	writing sync.Mutex // The kernel would make a second writer spin.

	isClosed bool
	closing  sync.RWMutex // is locked for reading during Change
	mu       sync.Mutex
	spoiled  recipe.Runs
}

func create(dir string, o Original) (_ *File, err error) {
	f := &File{Original: o}
	if f.file, err = linux.CreateNameless(dir); err != nil {
		return nil, err
	}
	if err = f.file.Truncate(o.Size); err == nil {
		f.mapped, err = mapRange(f.file, 0, o.Size, unix.PROT_READ|unix.PROT_WRITE)
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// askForHugePages asks for them in a range that has no pages yet. Getting, mapping and freeing small pages costs twice as much
// as copying into them, and more when several cores do so at once. After a failure the range just gets small ones.
func (f *File) askForHugePages(from, to int64) {
	to -= to % hugePage
	for at := from; at < to; at += hugePage {
		_, _ = f.file.WriteAt([]byte{0}, at) // The kernel makes a huge page only around a small one.
	}
	if from < to {
		_ = unix.Madvise(f.mapped.bytes[from:to], collapse)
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
	room := f.mapped.bytes[f.copied:][:n]
	_ = unix.Madvise(room, linux.PopulateWrite) // This only spares page faults.
	if err := Scan(src, f.copied, f.copied+n, func(old []byte) { room = room[copy(room, old):] }); err != nil {
		return err
	}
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
	if err := linux.GiveName(f.opened(), dir, path.Base(name)); err != nil {
		return err
	}
	return root.Chtimes(name, time.Time{}, time.Now()) // Writes through the mapping will not change its time.
}

// Is reports whether an open file is this spare. It is false if f is nil.
func (f *File) Is(open *os.File) bool {
	if f == nil {
		return false
	}
	own, _ := f.opened().Stat()
	other, _ := open.Stat()
	return os.SameFile(own, other)
}

// Memory returns the file's own bytes [from, to), for reading and writing until the pull ends. It returns nil if they had not
// been copied yet, or f is nil. They may be used only within filemap.Touch, or by package sha256lanes.
func (f *File) Memory(from, to int64) []byte {
	if f == nil || to > f.copied {
		return nil
	}
	return f.mapped.bytes[from:to:to]
}

// Holds returns the SHA-256 of the original, unless some of the bytes [from, to) have been spoiled.
func (f *File) Holds(from, to int64) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.blankIn != "" || slices.ContainsFunc(f.spoiled, func(r recipe.Run) bool { return int64(r.From) < to && from < int64(r.To) }) {
		return ""
	}
	return f.SHA256
}

// Spoil says that the bytes [from, to) may no longer be the original's. It does nothing if f is nil.
func (f *File) Spoil(from, to int64) {
	if f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.spoiled = recipe.Merge(append(f.spoiled, recipe.Run{From: int(from), To: int(to)}))
	}
}

// Change lets change write some bytes that have been claimed, of a spare that is whole or blank. It may be called at any time, and
// fails if the Stock has given the spare up.
func (f *File) Change(from, to int64, change func([]byte)) (finished bool) {
	f.closing.RLock()
	defer f.closing.RUnlock()
	if f.blankIn != "" {
		return !f.isClosed && f.writeBlank(from, to, change)
	}
	data := f.Memory(from, to)
	return data != nil && filemap.Touch(func() { change(data) })
}

func (f *File) close() {
	if f != nil {
		f.closing.Lock()
		defer f.closing.Unlock()
		f.mapped.close()
		f.copied, f.isClosed = 0, true
		f.file.Close()
	}
}
