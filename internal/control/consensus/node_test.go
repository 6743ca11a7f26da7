package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRestartOfEverything(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			all := []int{0, 1, 2, 3, 4}[:size]
			for round := range 3 {
				c.set("k", fmt.Sprint(round))
				c.kill(all...)
				c.start(all...)
				c.expect("k", fmt.Sprint(round))
			}
			c.settle()
		})
	}
}

func TestEmptyNodesCatchUpFromASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	value := strings.Repeat("v", 40<<10)
	for i := range 30 {
		c.set(fmt.Sprint(i), value)
	}
	for _, pair := range [][]int{{0, 1}, {2, 3}, {4, 0}} {
		c.wipe(pair...)
		c.set("k", fmt.Sprint(pair))
		c.start(pair...)
		c.settle()
	}
	c.expect("0", value)
	c.expect("k", "[4 0]")
}

func TestCutOffLeaderAnswersNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "old")
	i := c.leader()
	old := c.node(i)
	c.isolate(i, true)
	if _, err := read(t.Context(), old, "k"); !errors.Is(err, ErrNotLeader) {
		t.Fatalf("read: %v", err)
	}
	if _, err := old.Propose(t.Context(), []byte("k=lost")); !errors.Is(err, ErrNotLeader) {
		t.Fatalf("propose: %v", err)
	}
	c.expect("k", "old")
}

func TestLeadEndsWithTheTenure(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	tenures := make(chan context.Context, 100)
	for i := range 3 {
		go c.node(i).Lead(t.Context(), func(ctx context.Context) { tenures <- ctx })
	}
	first := <-tenures
	c.members[c.leader()].stop()
	<-first.Done()
	select {
	case <-tenures:
	case <-time.After(patience):
		t.Fatal("no second spell")
	}
}

func TestFullDiskIsAnError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	full := c.leader()
	c.members[full].used.Store(diskSize - 1<<20)
	c.eventually("the lead to move", func() bool { return c.leader() != full })
	c.set("k", "1")
	if st := c.node(full).Status(); st.Voting {
		t.Errorf("a node that takes no changes counts as ready: %+v", st)
	}

	c.members[(full+1)%3].used.Store(diskSize - 400<<20)
	c.eventually("a refusal", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.node(c.leader()).Propose(ctx, []byte("other=1"))
		return errors.Is(err, ErrDiskFull)
	})
	for _, m := range c.members {
		m.used.Store(0)
	}
	c.expect("k", "1")
	c.set("k", "2")
	c.settle()
}

func TestLeaderWithAHungDiskHandsOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	m := c.members[c.leader()]
	m.hung.Store(true)
	defer m.hung.Store(false)
	c.set("k", "v")
	c.expect("k", "v")
}

func TestRotUnderARunningLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.set("k", "v")
	i := c.leader()
	n := c.node(i)
	s := n.store.Load()
	if err := s.db.Flush(); err != nil {
		t.Fatal(err)
	}
	flip(t, c.members[i].fs, ".sst", func(int) int { return 0 })
	c.eventually("the node to start empty", func() bool {
		_ = n.View(func(r pebble.Reader) error {
			if got := lookup(r, "k"); got != "v" {
				t.Errorf("read %q", got)
			}
			return nil
		})
		return n.store.Load() != s
	})
	c.settle()
	c.expect("k", "v")
}

// Whatever byte of whatever file is flipped, a store opens to a prefix of its
// writes or reports damage. It never shows a state that did not exist.
func TestFlippedBytesLeaveAPrefix(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	if err := makeDir(disk, "/node"); err != nil {
		t.Fatal(err)
	}
	s, err := openStore(disk, "/node", 0)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 50 {
		b := s.db.NewBatch()
		_ = b.Set([]byte{0x10, byte(i)}, nil, nil)
		err := errors.Join(s.commit(b), s.sync())
		if i%15 == 14 {
			err = errors.Join(err, s.db.Flush())
		}
		if i == 29 { // so that the MANIFEST ends with a flush, whose loss Pebble cannot see
			err = errors.Join(err, s.db.Compact(t.Context(), keyVersion, []byte{0xff}, false))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	s.close()
	for seed := range uint64(240) {
		fs := disk.CrashClone(vfs.CrashCloneCfg{})
		part := []string{"MANIFEST", ".log", ".sst", "OPTIONS"}[seed%4]
		flip(t, fs, part, rand.New(rand.NewPCG(seed, 0)).IntN)
		s, err := openStore(fs, "/node", 0)
		if err != nil {
			t.Fatalf("seed %d, %s: %v", seed, part, err)
		}
		next := byte(0)
		err = s.view(func(r pebble.Reader) error {
			return scan(r, keyMachine, nil, func(key, _ []byte) error {
				next++
				if key[1] != next-1 {
					return fmt.Errorf("write %d is missing", next-1)
				}
				return nil
			})
		})
		if err != nil && !errors.Is(err, errDamaged) {
			t.Errorf("seed %d, %s: %v", seed, part, err)
		}
		s.close()
	}
}

func FuzzReadState(f *testing.F) {
	f.Add([]byte("\x02\x10k\x01v"))
	f.Fuzz(func(t *testing.T, body []byte) {
		var stream bytes.Buffer
		for _, frame := range [][]byte{{1}, body, nil} {
			_ = writeFrame(&stream, frame)
		}
		rows := 0
		_ = readState(&stream, func(key, _ []byte) error {
			rows++
			if rows > 1 && key[0] < keyMachine[0] { // the first is the version
				t.Fatalf("accepted key %x", key)
			}
			return nil
		})
	})
}
