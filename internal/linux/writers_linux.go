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
func HasWriter(f *os.File) bool {
	return isLeaseContested(f, unix.F_RDLCK) || hidesMappings(f) && mappingOf(f) == forWriting
}

// IsOpen is like HasWriter, but also counts those that have the file open or mapped for reading, apart from f itself.
func IsOpen(f *os.File) bool { return isLeaseContested(f, unix.F_WRLCK) || hasHiddenMapping(f) }

func hasHiddenMapping(f *os.File) bool { return hidesMappings(f) && mappingOf(f) != notMapped }

func isLeaseContested(f *os.File, kind int) bool {
	return errors.Is(tryLease(f, kind), unix.EAGAIN) && !slices.Contains(leasedByAServer, fileSystemOf(f))
}

// hidesMappings reports whether a lease is granted although the file is mapped, once its descriptor has been closed. On overlayfs
// a mapping holds the file below, and a lease looks at the one above.
func hidesMappings(f *os.File) bool { return fileSystemOf(f) == unix.OVERLAYFS_SUPER_MAGIC }

// fileSystemOf returns zero if it cannot tell.
func fileSystemOf(f *os.File) uint32 {
	var disk unix.Statfs_t
	_ = unix.Fstatfs(int(f.Fd()), &disk)
	return uint32(disk.Type)
}

// MayHaveWriter is like HasWriter, but is also true if the kernel does not tell.
func MayHaveWriter(f *os.File) bool { return tryLease(f, unix.F_RDLCK) != nil || hidesMappings(f) }

// MayBeOpen is like IsOpen, but is also true if the kernel refuses a lease for another reason.
func MayBeOpen(f *os.File) bool { return tryLease(f, unix.F_WRLCK) != nil || hasHiddenMapping(f) }

func tryLease(f *os.File, kind int) error {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, kind)
	if err == nil {
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // Closing the file ends the lease too.
	}
	return err
}

var localFileSystems = []uint32{unix.TMPFS_MAGIC, unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC}

// IsLocal reports whether a file is known to be in this machine's memory or on its disks. Other file systems may serve a
// mapping a page at a time.
func IsLocal(f *os.File) bool { return slices.Contains(localFileSystems, fileSystemOf(f)) }
