package consensus

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/rpc"
)

// Plain Raft loses the commit here: the two old disks and the two that missed it are a majority.
func TestOldDisksDoNotOutvoteTheOnlyCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "old")
	has, lacks := []int{0, 1, 2}, []int{3, 4}
	c.isolate(lacks[0], true)
	c.isolate(lacks[1], true)
	before := c.copyDisk(has[0])
	c.set("k", "new")

	c.kill(has...)
	c.members[has[0]].fs = before
	c.wipe(has[1])
	c.start(has[0], has[1])
	c.drops.Add(1)
	c.isolate(lacks[0], false)
	c.isolate(lacks[1], false)
	c.expectWait(has[0], "granary control replace "+c.peers[has[2]].Name)
	if c.node(has[0]).View(func(pebble.Reader) error { return nil }) == nil {
		t.Fatal("a node that has not caught up answers")
	}

	// Once counted, the only copy still cannot be outvoted if it falls silent.
	c.mute(c.peers[has[2]].Name)
	c.start(has[2])
	c.expectWait(has[0], "An election is under way")
	c.mute("")
	c.expect("k", "new")
	c.expect("loss", "")
	c.settle()
}

// Two running voters must not give up while a third may only be paused.
func TestPausedVoterRestoresTheQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "v")
	c.isolate(2, true)
	c.wipe(3, 4)
	c.start(3)
	c.expectWait(0, "must hear from all 5")
	c.isolate(2, false)
	c.expect("k", "v")
	c.settle()
}

func TestEmptyNodesFormNoCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.start(0, 1, 2, 3, 4)
	c.expectWait(0, "never form a cluster")
}

func TestThreeEmptyDisksNeedTheOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "v")
	c.settle()
	c.wipe(0, 1, 2)
	c.start(0, 1, 2)
	c.expectWait(0, "--accept-loss")
	if err := c.reconfigure(Change{Old: "control-0", AcceptLoss: true}); err != nil {
		t.Fatal(err)
	}
	c.set("next", "v")
	c.expect("loss", "accepted")
	c.expect("k", "v")
	c.settle()
}

func TestReplaceWithoutALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "v")
	c.kill(0, 1, 2, 3, 4)
	c.start(0, 1, 2)
	c.expectWait(0, "control-3, control-4")
	spare := c.addMachine()
	c.declare(Change{Old: "control-3"})
	if err := c.reconfigure(Change{Old: "control-4", New: spare}); err != nil {
		t.Fatal(err)
	}
	c.expect("k", "v")
	c.boot(5, false, append(c.peers[:4:4], spare))
	c.wipe(3)
	c.start(3)
	c.settle()

	// The stored membership outlives flags that still name control-4.
	c.kill(0, 1, 2, 3, 5)
	c.start(0, 1, 2, 3)
	c.expectWait(0, "no answer from control-5.")
	c.boot(5, false, []rpc.Peer{spare})
	c.expect("k", "v")
}

func TestMembershipChangesUnderALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "v")
	change := func(change Change, refusal string) {
		t.Helper()
		c.eventually("the change to be made or to meet: "+refusal, func() bool {
			err := c.reconfigure(change)
			return refusal == "" && err == nil || refusal != "" && err != nil && strings.Contains(err.Error(), refusal)
		})
	}
	c.kill(4)
	spare, sixth := c.addMachine(), c.addMachine()
	c.boot(5, false, append(c.peers[:4:4], spare))
	c.eventually("a refusal", func() bool { return strings.Contains(c.node(5).Status().Waiting, "not a member") })
	change(Change{Old: "control-9", New: spare}, "not a control node")
	change(Change{Old: "control-4", New: rpc.Peer{Name: "x", URL: "10.0.0.1"}}, "needs a name and an address")
	change(Change{Old: "control-4", New: spare}, "")
	change(Change{New: sixth}, "")
	c.boot(6, false, append(c.peers[:4:4], sixth))
	c.settle()

	for _, i := range []int{0, 1} {
		c.kill(i)
		change(Change{Old: c.peers[i].Name, Remove: true}, "")
	}
	c.kill(2)
	change(Change{Old: "control-2", Remove: true}, "only 2 disks")
	c.expect("k", "v")
}

// For a while the followers still name a leader that has died.
func TestAChangeOfMembersWaitsForTheNextLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	c.set("k", "v")
	old := c.leader()
	c.kill(old)
	if err := c.reconfigure(Change{Old: c.peers[old].Name, Remove: true}); err != nil {
		t.Fatal(err)
	}
	if members := c.node(c.leader()).Status().Members; len(members) != 4 {
		t.Errorf("the members are %v", members)
	}
}
