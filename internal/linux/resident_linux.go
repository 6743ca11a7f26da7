package linux

import (
	"bytes"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsResident reports whether every page of a mapping is in memory. The mapping must not be empty.
func IsResident(mapping []byte) bool {
	pages := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && bytes.IndexByte(pages, 0) < 0
}
