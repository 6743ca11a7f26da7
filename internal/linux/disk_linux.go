package linux

import "golang.org/x/sys/unix"

// RoomOnDisk returns the bytes that are free in a folder. It is zero for a file system in memory, or if it is unknown.
func RoomOnDisk(dir string) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil || disk.Type == unix.TMPFS_MAGIC {
		return 0
	}
	return FreeBytes(&disk)
}
