package linux

import (
	"errors"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Flags for poll, socket, setsockopt and madvise.
const (
	PollPeerClosed = unix.POLLRDHUP
	CloseOnExec    = unix.SOCK_CLOEXEC
	SocketPriority = unix.SO_PRIORITY
	HugePages      = unix.MADV_HUGEPAGE
	NoHugePages    = unix.MADV_NOHUGEPAGE
	FreeLazily     = unix.MADV_FREE
	PopulateRead   = unix.MADV_POPULATE_READ
	PopulateWrite  = unix.MADV_POPULATE_WRITE
)

// TotalMemory is the size of the machine's memory, in bytes.
func TotalMemory() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // it fails only on a bad pointer
	return int64(info.Totalram) * int64(info.Unit)
}

// IdleTime is how long the cores on which this process may run have been idle, all together.
func IdleTime() (idle time.Duration, _ error) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err := errors.Join(err, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
		}
	}
	return idle, err
}

// BytesReceived is how many bytes have reached a TCP socket, whether or not they have been read.
func BytesReceived(fd int) (uint64, error) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, err
	}
	return info.Bytes_received, nil
}

// MemoryFile opens a new file that exists only in memory.
func MemoryFile(name string) (fd int, _ error) { return unix.MemfdCreate(name, unix.MFD_CLOEXEC) }

// CreateNameless opens a new file of a folder's file system, which has no name and so goes when it is closed.
func CreateNameless(dir string) (*os.File, error) {
	return os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o666)
}

// GiveName puts such a file into a folder.
func GiveName(f, dir *os.File, name string) error {
	return unix.Linkat(unix.AT_FDCWD, "/proc/self/fd/"+strconv.Itoa(int(f.Fd())), int(dir.Fd()), name, unix.AT_SYMLINK_FOLLOW)
}

// PunchHole frees a range of a file, which then reads as zeros.
func PunchHole(fd int, off, n int64) error {
	return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, n)
}

// Allocate takes room on the disk for the first n bytes of a file.
func Allocate(fd int, n int64) error { return unix.Fallocate(fd, 0, 0, n) }

// ShareBlocks makes one file a copy of another that takes no room, if the file system can.
func ShareBlocks(to, from int) error { return unix.IoctlFileClone(to, from) }

// StartReading has the disk begin to read a range of a file into the kernel's cache.
func StartReading(fd int, off, n int64) error { return unix.Fadvise(fd, off, n, unix.FADV_WILLNEED) }

// FinishReading returns once the first n bytes of a file, or all if it is shorter, are in the kernel's cache. It copies
// nothing.
func FinishReading(fd int, n int64) error {
	null, err := unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(null)
	for off := int64(0); off < n; {
		if sent, err := unix.Sendfile(null, fd, &off, int(n-off)); sent <= 0 && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return nil
}

// StartWriting has the disk begin to write a range of a file. It makes nothing durable.
func StartWriting(fd int, off, n int64) error {
	return unix.SyncFileRange(fd, off, n, unix.SYNC_FILE_RANGE_WRITE)
}

// BypassCache turns direct I/O on or off for an open file. While it is on, the address, offset and length of each
// read and write must be multiples of the disk's block. It fails if the file system has no direct I/O.
func BypassCache(fd int, on bool) error {
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	flags &^= unix.O_DIRECT
	if on {
		flags |= unix.O_DIRECT
	}
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags)
	return err
}

// Dependent returns the attributes for a child process that has a process group of its own, and is killed when its
// parent ends.
func Dependent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// FreeBytes returns what a user may still write to a file system. Its blocks are counted in units of Frsize. Bsize is
// only the best size for a transfer, and is larger on some, such as virtiofs.
func FreeBytes(disk *unix.Statfs_t) int64 { return int64(disk.Bavail) * disk.Frsize }
