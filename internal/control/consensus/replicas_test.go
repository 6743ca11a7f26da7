package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/must"
	"granary/internal/rpc"
)

// fork changes a key on one replica behind Raft's back.
func (c *testCluster) fork(i int, key, value string) {
	must.Do(c.node(i).store.Load().db.Set([]byte("\x10"+key), []byte(value), pebble.Sync))
}

func TestReplicaThatDiffersIsReplacedByItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery = 4 * tick
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	c.set("k", "v")
	c.settle()
	leader := c.leader()
	c.fork(leader, "k", "wrong")
	c.fork((leader+1)%5, "extra", "wrong")
	c.settle()
	c.expect("k", "v")
	c.expect("extra", "")
}

func TestReplicasThatApplyAnEntryDifferentlyEndUpEqual(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery, c.keepLog = 4*tick, 64<<20
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	c.settle()
	leader := c.leader()
	c.members[leader].broken.Store(true)
	c.members[(leader+1)%5].broken.Store(true)
	c.set("odd", "v")
	c.settle()
	c.expect("odd", "v")
}

// The last commit is on three disks. Two of them are lost, and the third is mended from nodes that lack the commit.
func TestTwoDisksMayBeLostWhileAReplicaIsMended(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery = time.Hour
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	c.members[0].broken.Store(true)
	c.settle()
	c.set("odd", "v")
	for _, i := range []int{3, 4} {
		c.eventually("the entry to be applied", func() bool { return lookup(c.node(i).store.Load().db, "odd") == "v" })
		must.Do(c.node(i).store.Load().sync())
	}
	c.kill(3, 4)
	c.set("last", "v")
	c.wipe(1, 2)
	c.start(3, 4)
	must.Get(c.node(0).orderMending(t.Context(), c.peers[1:]))
	c.eventually("the mending", func() bool { return c.node(0).donors.Load() == nil })
	c.kill(0)
	c.start(0, 1, 2)
	c.settle()
	c.expect("odd", "v")
	c.expect("last", "v")
}

// Most nodes have the right value of each key. If nodes 3 and 4 copied node 0, most would have a wrong one.
func TestADonorThatDiffersInAnotherRangeIsNotCopied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery, c.rangeBytes = time.Hour, 1
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	c.set("first", "v")
	c.set("second", "v")
	c.settle()
	c.fork(3, "first", "wrong")
	c.fork(4, "first", "wrong")
	c.fork(0, "second", "wrong")
	for _, key := range []string{"first", "second"} {
		c.onLeader("all to agree on "+key, func(ctx context.Context, n *Node) error {
			if found, _ := n.compareOnRequest(ctx, []byte("\x10"+key)); len(found.Agree) < 5 {
				return errors.New("not yet")
			}
			return nil
		})
		c.expect(key, "v")
	}
}

func TestNobodyIsMendedWithoutAQuorumThatAgrees(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery = time.Hour
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	c.set("k", "v")
	c.settle()
	for i := range 3 {
		c.fork(i, "k", fmt.Sprint("wrong ", i))
	}
	for range 2 {
		var found Comparison
		c.onLeader("a comparison", func(ctx context.Context, n *Node) (err error) {
			if found, err = n.compareRange(ctx, nil); len(found.Silent) > 0 {
				return errors.New("some are slow")
			} else if err == nil && n.mendOne(ctx, found) == nil {
				t.Fatal("a node was told to copy another")
			}
			return err
		})
		if !slices.Equal(found.Differ, []string{"control-0", "control-1", "control-2"}) {
			t.Fatalf("found %+v", found)
		}
	}
}

func TestRangesCoverTheWholeState(t *testing.T) {
	db := must.Get(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: pebbleLogger{}}))
	defer db.Close()
	const rows = 40
	sums := func() (all [][32]byte) {
		for d := (digest{}); len(all) == 0 || d.Next != nil; all = append(all, d.Sum) {
			d = must.Get(hashRange(db, digestOrder{From: d.Next}, rangeBytes, func() bool { return false }))
		}
		return all
	}
	set := func(row, fill byte) { must.Do(db.Set([]byte{0x10, row}, bytes.Repeat([]byte{fill}, 1<<20), nil)) }
	for row := range byte(rows) {
		set(row, 0)
	}
	before := sums()
	if len(before) != 3 {
		t.Fatalf("%d MiB make %d ranges", rows, len(before))
	}
	for _, row := range []byte{0, 15, 16, 31, 32, rows - 1} {
		set(row, 1)
		after := sums()
		if slices.Equal(before, after) {
			t.Errorf("a change to row %d is not seen", row)
		}
		before = after
	}
}

// poison proposes the command that panics, and does not wait for it.
func (c *testCluster) poison() {
	go c.node(c.leader()).Propose(c.t.Context(), []byte("poison=1"))
}

func (c *testCluster) failedEntry(i int) (index uint64) {
	c.eventually("a failed entry", func() bool {
		_, rest, found := strings.Cut(c.node(i).Status().Waiting, "`granary control skip ")
		fmt.Sscan(strings.Split(rest, "`")[0], &index)
		return found
	})
	return index
}

func (c *testCluster) skip(index uint64) error {
	var errs []error
	for i := range c.members {
		if n := c.node(i); n != nil {
			_, err := n.orderSkip(c.t.Context(), index)
			errs = append(errs, err)
			if err == nil {
				return nil
			}
		}
	}
	return errors.Join(errs...)
}

func TestOperatorSkipsACommandThatFailsEverywhere(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5)
			c.set("k", "v")
			for _, m := range c.members {
				m.broken.Store(true)
			}
			follower := (c.leader() + 1) % 5
			c.poison()
			index := c.failedEntry(follower)
			if err := c.skip(index + 1); err == nil {
				t.Fatal("an entry that has not failed was skipped")
			}
			c.kill(follower)
			if err := c.skip(index); err == nil || !strings.Contains(err.Error(), c.peers[follower].Name+" does not answer") {
				t.Fatalf("skipping while a node is away: %v", err)
			}
			if restart {
				c.kill(0, 1, 2, 3, 4)
				c.start(0, 1, 2, 3, 4)
			} else {
				c.start(follower)
			}
			c.eventually("the order to be taken", func() bool { return c.skip(index) == nil })
			c.set("next", "v")
			c.settle()

			// A new node of a release without the bug must not apply the command after all.
			c.wipe(follower)
			c.members[follower].broken.Store(false)
			c.start(follower)
			c.settle()
			c.expect("k", "v")
			c.expect("poison", "")
		})
	}
}

// Before it campaigns, Raft reads the entries that it has not yet been told are applied.
func TestAVoterMayCampaignJustAfterASkip(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for _, m := range c.members {
		m.broken.Store(true)
	}
	c.poison()
	index := c.failedEntry(0)
	c.eventually("the order to be taken", func() bool { return c.skip(index) == nil })
	c.set("k", "v")
	c.settle()

	leader, gate := c.leader(), make(chan struct{})
	follower := (leader + 1) % 3
	c.members[follower].gate.Store(&gate)
	defer close(gate)
	before := c.node(leader).Status().Applied
	must.Get(c.node(leader).asLeader(func(g *group, ten *tenure) error {
		ten.tickets++
		ten.proposals[ten.tickets] = make(chan []byte, 1)
		return g.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &g.id, Entries: []*pb.Entry{{},
			{Data: append(bytes.Clone(directiveTicket), encode(directive{Skip: index})...)},
			{Data: append(binary.BigEndian.AppendUint64(nil, ten.tickets), "gate=1"...)}}})
	}))
	g := c.node(follower).group.Load()
	c.eventually("the order to be applied", func() bool { return c.node(follower).Status().Applied > before+1 })
	time.Sleep(silence)
	g.do(func() { must.Do(g.raft.Campaign()) })
}

func TestCommandThatFailsOnOneNodeIsNotSkipped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	leader := c.leader()
	c.members[leader].broken.Store(true)
	c.members[leader].ended = make(chan error, 1)
	c.poison()
	if err := <-c.members[leader].ended; !strings.Contains(err.Error(), "has applied it") {
		t.Fatal(err)
	}
	c.kill(leader)
	c.expect("poison", "1")
}

func TestNewerStateIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	s := must.Get(openStore(fs, "/node", 0))
	must.Do(s.raiseVersion(rpc.Supported + 1))
	var state bytes.Buffer
	must.Do(WriteState(&state, s.db))
	s.close()
	if _, err := openStore(fs, "/node", 0); !errors.Is(err, errFormat) {
		t.Errorf("opening the folder: %v", err)
	}
	if err := readState(&state, nil); !errors.Is(err, errFormat) {
		t.Errorf("reading a copy: %v", err)
	}
}

func TestNewDisksDoNotCopyALeaderThatDiffers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery, c.rangeBytes, c.keepLog = time.Hour, 1, 4<<10
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	for _, key := range []string{"a", "k", "z"} {
		c.set(key, "v")
	}
	c.settle()
	leader := c.leader()
	c.eventually("the log to lose its start", func() bool {
		c.set("z", strings.Repeat("v", 4096))
		return must.Get(c.node(leader).store.Load().FirstIndex()) > 3
	})
	c.fork(leader, "k", "wrong")
	replaced := []int{(leader + 1) % 5, (leader + 2) % 5}
	c.wipe(replaced...)
	c.start(replaced...)
	for _, i := range replaced {
		var got string
		c.eventually("a copy to arrive", func() bool {
			_ = c.node(i).View(func(r pebble.Reader) error { got = lookup(r, "k"); return nil })
			return got != ""
		})
		if got != "v" {
			t.Errorf("node %d was given %q", i, got)
		}
	}
}

func TestAnEarlierDigestThatEndsLaterDoesNotReplaceTheNewest(t *testing.T) {
	g := groupWithLog(t)
	g.node.cfg.rangeBytes = 1 << 30
	g.current.Store(true)
	for i := range 20_000 {
		must.Do(g.store.db.Set(fmt.Append(slices.Clone(keyMachine), i), make([]byte, 1000), pebble.NoSync))
	}
	g.startDigest(digestOrder{Round: 1})
	g.startDigest(digestOrder{Round: 2, From: pastAllKeys})
	g.wg.Wait()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.node.awaitDigest(ended, 2); err != nil {
		t.Error("the newest digest is gone")
	}
}
