package linux

import (
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// IsInMemory reports whether a file is on a file system in memory.
func IsInMemory(f *os.File) bool {
	var disk unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &disk) == nil && disk.Type == unix.TMPFS_MAGIC
}

// RoomInMemory returns how many more bytes this process can put into a folder of a file system in memory. That is the least of
// what the file system, the machine and the process's control groups have free. It is zero for any other folder, or if it is unknown.
func RoomInMemory(dir string) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil || disk.Type != unix.TMPFS_MAGIC {
		return 0
	}
	return min(FreeBytes(&disk), FreeMemory())
}

// FreeMemory returns the least of what the machine and the process's control groups have free, or zero if that is unknown.
func FreeMemory() int64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	self, _ := proc.Self()
	groups, _ := self.Cgroups() // A kernel may have none.
	return roomInGroups("/sys/fs/cgroup", groups, int64(*memory.MemAvailableBytes))
}

// roomInGroups lowers room to what each of the groups, and each above them, has free.
func roomInGroups(mount string, groups []procfs.Cgroup, room int64) int64 {
	for _, g := range groups {
		top, limitFile, usedFile := mount, "memory.max", "memory.current"
		if slices.Contains(g.Controllers, "memory") { // This is the first version of control groups.
			top, limitFile, usedFile = path.Join(mount, "memory"), "memory.limit_in_bytes", "memory.usage_in_bytes"
		}
		for dir := path.Join(top, path.Clean(g.Path)); strings.HasPrefix(dir, top); dir = path.Dir(dir) {
			if limit, err := readNumber(path.Join(dir, limitFile)); err == nil {
				used, _ := readNumber(path.Join(dir, usedFile))
				room = min(room, max(limit-used, 0))
			}
		}
	}
	return room
}

func readNumber(name string) (int64, error) {
	text, _ := os.ReadFile(name)
	return strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
}
