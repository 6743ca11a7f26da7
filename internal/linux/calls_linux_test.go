package linux

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

func TestBypassCacheKeepsTheOtherFlags(t *testing.T) {
	f := must.Get(os.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer f.Close()
	before := must.Get(unix.FcntlInt(f.Fd(), unix.F_GETFL, 0))
	for _, direct := range []int{unix.O_DIRECT, 0} {
		if err := BypassCache(int(f.Fd()), direct != 0); err != nil {
			t.Skip("this file system has no direct I/O:", err)
		}
		if flags := must.Get(unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)); flags != before|direct {
			t.Errorf("the flags were %#x, and are %#x", before, flags)
		}
	}
}

func TestFinishReadingLeavesTheWholeFileInTheCache(t *testing.T) {
	const size = 32<<20 + 1 // more than the kernel reads ahead
	f := must.Get(os.Create(filepath.Join(t.TempDir(), "file")))
	defer f.Close()
	must.Get(f.Write(make([]byte, size)))
	must.Do(f.Sync())
	mapped := must.Get(unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED))
	defer func() { must.Do(unix.Munmap(mapped)) }()
	for _, n := range []int64{size, 2 * size} {
		must.Do(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must.Do(FinishReading(int(f.Fd()), n))
		cached := make([]byte, size/os.Getpagesize()+1)
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), size, uintptr(unsafe.Pointer(&cached[0]))); errno != 0 {
			t.Fatal(errno)
		}
		for page, state := range cached {
			if state&1 == 0 {
				t.Fatalf("page %d is not in the cache", page)
			}
		}
	}
}

func TestFreeBlocksAreCountedInFragments(t *testing.T) {
	if free := FreeBytes(&unix.Statfs_t{Bavail: 10, Bsize: 1 << 20, Frsize: 4096}); free != 40960 {
		t.Errorf("%d bytes are free", free)
	}
}
