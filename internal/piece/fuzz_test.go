package piece

import (
	"strings"
	"testing"
)

func FuzzStamp(f *testing.F) {
	f.Add(Folder{owner: Owner{"00ff", "host-7"}}.path(1 << 63))
	f.Fuzz(func(t *testing.T, name string) {
		// No file's name has a slash, which path would clean away.
		if owner, disk, ok := parseStamp(name); ok && !strings.Contains(name, "/") && (Folder{owner: owner}).path(disk) != name {
			t.Fatalf("it was read as %+v, disk %x", owner, disk)
		}
	})
}
