package consensus

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/must"
)

// A group stops for a roll call or a shutdown, and its store stays in use. Here it stops in the middle of one batch
// of committed entries while another is queued. Which of the two a goroutine notices first is a matter of chance,
// so the test has several rounds.
func TestStoppingWithABacklogSkipsNoEntry(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.compareEvery = time.Hour // a comparison would mend the replica
	for i := range 5 {
		c.boot(i, true, c.peers)
	}
	for try, rounds := 0, 0; rounds < 12; try++ {
		if try == 100 {
			t.Fatalf("only %d of %d tries had a backlog", rounds, try)
		}
		c.settle()
		follower := (c.leader() + 1) % 5
		node := c.node(follower)
		g, key := node.group.Load(), fmt.Sprint("in try ", try)
		if !stopWithBacklog(c, follower, g, key) {
			continue
		}
		rounds++

		c.eventually("the follower to vote again", func() bool { return node.group.Load() != g && node.Status().Voting })
		var got string
		c.eventually("the follower to answer", func() bool {
			return node.View(func(r pebble.Reader) error { got = lookup(r, key); return nil }) == nil
		})
		if got != "set" {
			t.Fatalf("the follower never applied the command for %q", key)
		}
	}
}

// stopWithBacklog stops a follower's group in the middle of a batch that sets key, while another is queued. It gives up if an
// election or a repeated proposal has queued an entry too early, since the follower then never empties its queue. It also gives up
// if the follower is elected, since no command is answered while the leader stands at the gate.
func stopWithBacklog(c *testCluster, follower int, g *group, key string) (stopped bool) {
	gate := make(chan struct{})
	defer close(gate)
	c.members[follower].gate.Store(&gate)
	commit := func(key string) (committed bool) {
		var index uint64
		c.onLeader("a commit", func(ctx context.Context, n *Node) (err error) {
			if s := c.node(follower).Status(); s.Leader != s.Self {
				_, err = n.Propose(ctx, []byte(key+"=set"))
				index, committed = n.Status().Applied, err == nil
			}
			return err
		})
		c.eventually("the follower to learn of the commit", func() bool { return g.lastCommitted() >= index })
		return committed
	}
	empties := func() bool {
		for deadline := time.Now().Add(2 * time.Second); g.applies.len() > 0 && time.Now().Before(deadline); {
			time.Sleep(5 * time.Millisecond)
		}
		return g.applies.len() == 0
	}

	// Once its queue is empty, the follower has reached the gate.
	if !commit("gate") || !empties() || !commit("gate") || !commit(key) {
		return false
	}
	gate <- struct{}{}
	if !empties() || !commit("queued") { // it has taken its next batch
		return false
	}
	g.stop()
	return true
}

// groupWithLog returns a group that does not run, on a store with three entries of term 1.
func groupWithLog(t *testing.T) *group {
	s := must.Get(openStore(vfs.NewMem(), "/node", 0))
	t.Cleanup(s.close)
	must.Do(s.append(1, []*pb.Entry{emptyEntry(1, 1), emptyEntry(1, 2), emptyEntry(1, 3)}))
	g := &group{node: &Node{}, store: s}
	g.ctx, g.stop = context.WithCancel(t.Context())
	g.stop()
	return g
}

func emptyEntry(term, index uint64) *pb.Entry { return &pb.Entry{Term: &term, Index: &index} }

// The entries of term 1 were never committed. With an entry of term 2 after them, a leader would take them for its own.
func TestEntriesAfterASnapshotAreNotStoredWithoutIt(t *testing.T) {
	g := groupWithLog(t)
	snapshot := &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: new(uint64(2)), Index: new(uint64(3))}}
	must.Do(g.appendAll([]*pb.Message{{Snapshot: snapshot}, {Entries: []*pb.Entry{emptyEntry(2, 4)}}}))
	if _, _, last := g.store.progress(); last != (position{1, 3}) {
		t.Errorf("the log ends at %+v", last)
	}
}

func TestEntryOutOfTurnIsNotApplied(t *testing.T) {
	g := groupWithLog(t)
	must.Get(g.apply([]*pb.Entry{emptyEntry(1, 1)}, false))
	_, err := g.apply([]*pb.Entry{emptyEntry(1, 3)}, false)
	if _, applied, _ := g.store.progress(); err == nil || applied.Index != 1 {
		t.Errorf("the store has applied entry %d, with error %v", applied.Index, err)
	}
}
