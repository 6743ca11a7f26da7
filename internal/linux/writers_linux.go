package linux

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// leasedByAServer lists the file systems that also refuse a lease on a file that nobody writes, unless their server has granted one.
var leasedByAServer = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

// HasWriter reports whether some process is known to have a file open or mapped for writing, which makes the kernel refuse a
// read lease. f must be open only for reading. The kernel tells only the file's owner, or a process with CAP_LEASE.
func HasWriter(f *os.File) bool { return isLeaseContested(f, unix.F_RDLCK) }

// IsOpen is like HasWriter, but also counts those that have the file open or mapped for reading, apart from f itself.
func IsOpen(f *os.File) bool { return isLeaseContested(f, unix.F_WRLCK) }

func isLeaseContested(f *os.File, kind int) bool {
	var disk unix.Statfs_t
	return errors.Is(tryLease(f, kind), unix.EAGAIN) && unix.Fstatfs(int(f.Fd()), &disk) == nil && !slices.Contains(leasedByAServer, uint32(disk.Type))
}

// MayHaveWriter is like HasWriter, but is also true if the kernel does not tell.
func MayHaveWriter(f *os.File) bool { return tryLease(f, unix.F_RDLCK) != nil }

// MayBeOpen is like MayHaveWriter, but also counts those that have the file open or mapped for reading, apart from f itself.
func MayBeOpen(f *os.File) bool { return tryLease(f, unix.F_WRLCK) != nil }

func tryLease(f *os.File, kind int) error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, kind)
	if err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file ends the lease too.
	}
	return err
}
