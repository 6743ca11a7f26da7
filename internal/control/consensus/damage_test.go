package consensus

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"granary/internal/must"
)

func isRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
}

func setAsideOn(fs vfs.FS) []string {
	return slices.DeleteFunc(must.Get(fs.List("/node")), func(name string) bool { return !strings.HasPrefix(name, asideName) })
}

func diskWithAStore() *vfs.MemFS {
	disk := vfs.NewMem()
	must.Do(disk.MkdirAll("/node", 0o700))
	s := must.Get(openStore(disk, "/node", 0))
	b := s.db.NewBatch()
	put(b, keyMachine, true)
	must.Do(errors.Join(s.commit(b), s.sync()))
	s.close()
	return disk
}

// The disk fails for two starts, from its first sync on, or from each of its reads in turn.
func TestAnIOErrorAtAStartSetsNothingAside(t *testing.T) {
	for name, picks := range map[string]func(errorfs.Op) bool{
		"reads": isRead,
		"syncs": isSync,
	} {
		for good, failed := int32(0), true; failed; good++ {
			disk, m, seen := diskWithAStore(), &testMember{}, new(atomic.Int32)
			m.ioError.Store(new(func(op errorfs.Op) bool { return picks(op) && seen.Add(1) > good }))
			failed = false
			for range 2 {
				s, err := openStore(errorfs.Wrap(disk, errorfs.InjectorFunc(m.delay)), "/node", 0)
				if err == nil {
					s.close()
					break
				}
				failed = true
				if !errors.Is(err, syscall.EIO) {
					t.Fatalf("after %d good %s, opening gives %v", good, name, err)
				}
			}
			s, kept := must.Get(openStore(disk, "/node", 0)), false
			must.Do(get(s.db, keyMachine, &kept))
			s.close()
			if !kept {
				t.Fatalf("after %d good %s, the store is empty", good, name)
			}
			failed = failed && name == "reads" // only the first sync is tried, as Pebble panics at some later ones
		}
	}
}

func TestEveryStoreThatIsSetAsideStays(t *testing.T) {
	disk := diskWithAStore()
	for range 3 {
		must.Do(setAside(disk, "/node", errDamaged))
		must.Get(openStore(disk, "/node", 0)).close()
	}
	if kept := setAsideOn(disk); len(kept) != 3 {
		t.Fatalf("%v are kept", kept)
	}
	must.Do(removeSetAside(disk, "/node"))
	if kept := setAsideOn(disk); len(kept) != 0 {
		t.Fatalf("%v are left", kept)
	}
}

// The outage lasts longer than a node waits for a bad sector, but no node may give its files up while the others lack theirs.
func TestNodesWaitOutReadErrorsThatHitThemAll(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.set("k", "v")
	c.kill(0, 1, 2)
	for _, m := range c.members {
		m.ioError.Store(new(isRead))
	}
	c.start(0, 1, 2)
	c.expectWait(0, "fails a read")
	for _, m := range c.members {
		if aside := setAsideOn(m.fs); len(aside) > 0 {
			t.Errorf("%s has set its store aside", m.peer.Name)
		}
	}
	for _, m := range c.members {
		m.ioError.Store(nil)
	}
	c.expect("k", "v")
	c.expect("loss", "")
	c.settle()
}

// Three nodes can read their logs, but two were down for the last commit and the third is on an old disk.
func TestNodesThatMayHaveTheOnlyCopiesWaitOutReadErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "old")
	c.settle()
	before := c.copyDisk(2)
	c.kill(3, 4)
	c.set("k", "new")
	c.kill(0, 1, 2)
	c.members[2].fs = before
	for _, m := range c.members[:2] {
		m.ioError.Store(new(isRead))
	}
	c.start(0, 1, 2, 3, 4)
	c.expectWait(0, "fails a read")
	c.expectWait(1, "fails a read")
	for _, m := range c.members[:2] {
		m.ioError.Store(nil)
	}
	c.expect("k", "new")
}

// Four nodes can read their logs, but two were down for the last commit and two are on old disks.
func TestTheOnlyCopyOutlastsAReadError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "old")
	c.settle()
	before := []*vfs.MemFS{c.copyDisk(1), c.copyDisk(2)}
	c.kill(3, 4)
	c.set("k", "new")
	c.kill(0, 1, 2)
	c.members[1].fs, c.members[2].fs = before[0], before[1]
	c.members[0].ioError.Store(new(func(op errorfs.Op) bool { return isRead(op) && len(setAsideOn(c.members[0].fs)) == 0 }))
	c.start(0, 1, 2, 3, 4)
	c.expectWait(0, "fails a read")
	c.expectWait(1, "no answer from control-0.")
	c.members[0].ioError.Store(nil)
	c.expect("k", "new")
}

func TestANodeWithABadSectorCatchesUp(t *testing.T) {
	t.Parallel()
	for name, restarted := range map[string][]int{"while it runs": nil, "beside a leader": {0}, "after a power cut": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			c.set("k", "v")
			c.settle()
			m, old := c.members[0], c.node(0).store.Load()
			must.Do(old.db.Flush())
			c.kill(restarted...)
			disk, wasSetAside := m.fs, new(atomic.Bool)
			m.ioError.Store(new(func(op errorfs.Op) bool {
				if op.Kind == errorfs.OpRename && op.Path == "/node/db" {
					wasSetAside.Store(true)
				}
				return isRead(op) && strings.HasSuffix(op.Path, ".sst") && !wasSetAside.Load()
			}))
			c.start(restarted...)
			if len(restarted) == 3 {
				c.expectWait(0, "granary control replace control-0")
				c.eventually("the operator's word to be taken", func() bool { return c.reconfigure(Change{Old: "control-0"}) == nil })
			}
			c.eventually("the store to be set aside", wasSetAside.Load)
			c.settle()
			c.expect("k", "v")
			c.eventually("the old store to be deleted", func() bool { return len(setAsideOn(disk)) == 0 })
		})
	}
}

func TestFailedFlushesDoNotFloodTheLog(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	s := must.Get(openStore(diskWithAStore(), "/node", 0))
	for range 100 {
		s.opts.EventListener.BackgroundError(syscall.EMFILE)
	}
	s.close()
	if lines := strings.Count(log.String(), "compaction failed"); lines != 1 {
		t.Errorf("%d lines were logged", lines)
	}
}
