package linux

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"

	"granary/internal/must"
)

func TestTheFullestControlGroupBoundsTheRoom(t *testing.T) {
	mount, files := t.TempDir(), fstest.MapFS{}
	for name, text := range map[string]string{
		"pod/memory.max": "100", "pod/memory.current": "30", "pod/pull/memory.max": "max", "pod/pull/memory.current": "10",
		"memory/memory.limit_in_bytes": "50", "memory/memory.usage_in_bytes": "45",
	} {
		files[name] = &fstest.MapFile{Data: []byte(text + "\n")}
	}
	must.Do(os.CopyFS(mount, files))
	for want, group := range map[int64]procfs.Cgroup{70: {Path: "/pod/pull"}, 999: {Path: "/"}, 5: {Path: "/hidden", Controllers: []string{"memory"}}} {
		if room := roomInGroups(mount, []procfs.Cgroup{group}, 999); room != want {
			t.Errorf("%+v has room for %d", group, room)
		}
	}
	if room := RoomInMemory("/proc"); room != 0 {
		t.Errorf("another file system has room for %d", room)
	}
}
