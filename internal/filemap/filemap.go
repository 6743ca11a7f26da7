// Package filemap reads files where they lie in the page cache, which spares a copy of each byte.
//
// Another program may change a mapped file or cut it short at any time. So its bytes are used only within Touch, and only by
// code that stays within its bounds whatever they are. The caller must find out afterwards whether the file has changed.
package filemap

import (
	"errors"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
)

// Only the last few regions that were viewed stay in the process's page tables. Each release interrupts its other cores.
const regionLen, keptRegions = 32 << 20, 3

// Kept is how far a reader may lag behind the latest view before its pages have to be mapped again.
const Kept = (keptRegions - 1) * regionLen

// ErrUnreadable is for bytes that a mapped file cannot give.
var ErrUnreadable = errors.New("a mapped file has been cut short, or its disk has failed")

// File is a mapping of a whole file, for reading it about in order. It is safe for concurrent use.
type File struct {
	bytes     []byte
	releasing sync.WaitGroup

	mu     sync.Mutex
	recent []int64 // the starts of regions, the oldest first
}

// Map maps the first size bytes of a file, which may then be closed.
func Map(f *os.File, size int64) (*File, error) {
	bytes, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(bytes, unix.MADV_SEQUENTIAL) // This only lengthens the reads from a disk.
	return &File{bytes: bytes}, nil
}

// View returns the bytes [from, to), which are valid until Close. It waits for the disk, so that their users need not.
func (f *File) View(from, to int64) ([]byte, error) {
	if from < 0 || to > int64(len(f.bytes)) {
		return nil, io.ErrUnexpectedEOF
	}
	f.keep(from / regionLen * regionLen)
	// This only spares page faults. Where it fails, so does Touch.
	_ = unix.Madvise(f.bytes[from-from%int64(os.Getpagesize()):to], linux.PopulateRead)
	return f.bytes[from:to:to], nil
}

func (f *File) keep(region int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.Contains(f.recent, region) {
		f.recent = append(f.recent, region)
	}
	if len(f.recent) > keptRegions {
		old := f.bytes[f.recent[0]:min(f.recent[0]+regionLen, int64(len(f.bytes)))]
		f.recent = f.recent[1:]
		// This takes milliseconds, in which the caller would hold up its neighbours. Whoever still has a view gets the pages back.
		f.releasing.Go(func() { _ = unix.Madvise(old, unix.MADV_DONTNEED) })
	}
}

// Close ends all views.
func (f *File) Close() {
	f.releasing.Wait()
	_ = unix.Munmap(f.bytes) // It fails only for what was not mapped.
}

// Touch calls use, which may read and write mapped files. If such a file has been cut short, use ends there, where the
// process would otherwise get SIGBUS.
func Touch(use func()) (finished bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch failure := recover(); failure.(type) {
		case nil, interface{ Addr() uintptr }:
		default:
			panic(failure)
		}
	}()
	use()
	return true
}
