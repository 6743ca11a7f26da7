package weights

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"granary/internal/client/follow/changes"
	"granary/internal/linux"
)

// descriptors is the folder through which a file that has no name can be opened again.
const descriptors = "/proc/self/fd"

// file is a file in anonymous memory, which goes when the last process that has it open or mapped ends.
type file struct {
	*os.File
	bytes []byte // nil until it is mapped
	name  string // its path in the repository
	// While it is the draft of another version, was is the SHA-256 that it had, and log has what has been done to it.
	was string
	log *changes.Log

	loans     int  // how many readers and tries need it to stay as it is
	isAwaited bool // by a pull that is to reuse it
	isDropped bool
}

func newFile(kind string) (*file, error) {
	fd, err := linux.MemoryFile("granary-" + kind)
	if err != nil {
		return nil, fmt.Errorf("cannot get shared memory: %w", err)
	}
	return &file{File: os.NewFile(uintptr(fd), kind)}, nil
}

func (f *file) path() string { return fmt.Sprintf("%s/%d", descriptors, f.Fd()) }

// mapAll maps the file, which has this size and is not empty.
func (f *file) mapAll(size int64) (err error) {
	if f.bytes, err = unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("cannot map shared memory: %w", err)
	}
	return nil
}

// populated returns n bytes of the mapping, once it has got their pages in one call and not by a fault for each.
func (f *file) populated(at, n int64) []byte {
	_ = unix.Madvise(f.bytes[at-at%int64(os.Getpagesize()):at+n], linux.PopulateWrite) // After a failure the faults will do.
	return f.bytes[at:][:n]
}

// drop frees the file, as soon as it is on no loan.
func (f *file) drop() {
	f.isDropped = true
	if f.loans == 0 {
		_ = unix.Munmap(f.bytes) // It fails only if there is no mapping.
		f.bytes, f.log = nil, nil
		f.Close()
	}
}

func (f *file) endLoan() {
	f.loans--
	if f.isDropped {
		f.drop()
	}
}

// reused is a file as a pull patches it.
type reused struct {
	*changes.Log
	file *file
	was  string
}

func (r reused) Was() string { return r.was }
