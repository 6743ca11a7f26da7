package consensus

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// shortage says which operations find the disk full. Its free space still reads
// as ample, as when another program fills it between two looks, or under a quota.
type shortage struct {
	kinds []errorfs.OpKind
	part  string // of the path
}

var (
	writes  = []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt}
	syncs   = []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
	creates = []errorfs.OpKind{errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpLink, errorfs.OpRename, errorfs.OpMkdirAll, errorfs.OpLock}
)

func (s *shortage) strike(op errorfs.Op) error {
	if s != nil && slices.Contains(s.kinds, op.Kind) && strings.Contains(op.Path, s.part) {
		return syscall.ENOSPC
	}
	return nil
}

func (c *testCluster) awaitFullDisk(i int) {
	c.t.Helper()
	c.eventually("the node to say that its disk is full", func() bool { return strings.Contains(c.node(i).Status().Waiting, "disk is full") })
}

// expectEverythingOn checks that the node has caught up, and still holds it all after a power cut.
func (c *testCluster) expectEverythingOn(i int) {
	c.t.Helper()
	c.members[i].shortage.Store(nil)
	c.set("last", "1")
	c.settle()
	_, applied, _ := c.node(i).store.Load().progress()
	s, err := loadStore(c.copyDisk(i), "/node", 0)
	if err != nil {
		c.t.Fatal(err)
	}
	defer s.close()
	if _, _, last := s.progress(); last.Index < applied.Index {
		c.t.Fatalf("the log on disk ends at %d, before entry %d", last.Index, applied.Index)
	}
}

func TestLeaderWaitsOutAFullDisk(t *testing.T) {
	t.Parallel()
	for name, short := range map[string]shortage{
		"log write": {writes, ".log"}, "log sync": {syncs, ".log"}, "new file": {creates, ""},
		"table write": {writes, ".sst"}, "table sync": {syncs, ".sst"},
		"manifest write": {writes, "MANIFEST"}, "manifest sync": {syncs, "MANIFEST"}, "any sync": {syncs, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.set("k", "v")
			full := c.leader()
			c.members[full].shortage.Store(&short)
			compacted := make(chan error, 1)
			go func() { // a flush, and then a compaction
				db := c.node(full).store.Load().db
				compacted <- db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
			}()
			c.set("during", "v")
			c.awaitFullDisk(full)
			c.eventually("the lead to move", func() bool { return c.leader() != full })
			c.set("k", "w")
			c.members[full].shortage.Store(nil)
			if err := <-compacted; err != nil && !isFull(err) {
				t.Fatal(err)
			}
			c.expectEverythingOn(full)
			c.expect("k", "w")
		})
	}
}

func TestFullDiskAtStartAndDuringASnapshot(t *testing.T) {
	t.Parallel()
	for name, short := range map[string]shortage{
		"start": {slices.Concat(writes, creates), ""}, "start, sync": {syncs, ""},
		"snapshot": {writes, "incoming"}, "snapshot, sync": {syncs, "incoming"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.kill(0)
			for i := range 20 { // more than the log keeps
				c.set(fmt.Sprint("k", i), strings.Repeat("v", 50<<10))
			}
			c.members[0].shortage.Store(&short)
			c.start(0)
			c.awaitFullDisk(0)
			c.expectEverythingOn(0)
		})
	}
}

func TestNodeWithAFullDiskCanBeStopped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	m := c.members[0]
	defer m.shortage.Store(nil)
	m.shortage.Store(&shortage{writes, ""})
	c.set("k", "v")
	c.awaitFullDisk(0)
	c.kill(0)
}

// forgetfulFile drops its unsynced bytes at the first sync, as Linux may when it finds no room for them.
type forgetfulFile struct {
	vfs.File
	from, to int64
	failed   bool
}

func (f *forgetfulFile) Sync() error {
	if f.failed {
		return f.File.Sync()
	}
	f.failed = true
	_, _ = f.WriteAt(make([]byte, f.to-f.from), f.from)
	return syscall.ENOSPC
}

func TestFailedSyncIsFollowedByWritingAgain(t *testing.T) {
	mem := vfs.NewMem()
	raw, err := mem.Create("1.log", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	f := &patientFile{File: &forgetfulFile{File: raw, from: 6, to: 14}, fs: &patientFS{FS: mem}}
	_, _ = f.Write([]byte("synced"))
	_ = f.SyncData()
	_, _ = f.Write([]byte("unsynced"))
	err = f.Sync()
	if got, _ := mem.UnsafeGetFileDataBuffer("1.log"); err != nil || string(got) != "syncedunsynced" {
		t.Fatalf("the file holds %q (%v)", got, err)
	}
}
