package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"granary/internal/must"
)

func isSync(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
}

// slow makes some of a member's operations take that long, until the test ends.
func (m *testMember) slow(t *testing.T, picks func(errorfs.Op) bool, by time.Duration) {
	m.ioError.Store(new(func(op errorfs.Op) bool {
		if picks(op) {
			select {
			case <-time.After(by):
			case <-t.Context().Done():
			}
		}
		return false
	}))
}

// startWithExactLags starts nodes that have no lag but what lagBy gives them. On a busy machine their own meters would miss
// ticks of a slow operation, and would take a goroutine that waits for a core for a slow disk.
func startWithExactLags(t *testing.T, size int) *testCluster {
	c := newCluster(t, size)
	c.testTicksLag = true
	return c.found()
}

// lagBy is slow for such a node. Its meter counts all of that time.
func (c *testCluster) lagBy(i int, picks func(errorfs.Op) bool, by time.Duration) {
	meter := &c.node(i).lag
	c.members[i].ioError.Store(new(func(op errorfs.Op) bool {
		for left := by; picks(op) && left > 0 && c.t.Context().Err() == nil; left -= tick {
			meter.tick()
			time.Sleep(tick)
		}
		return false
	}))
}

// read has the node read one of its files in the background.
func (c *testCluster) read(i int) (ended <-chan struct{}) {
	f, done := must.Get(c.node(i).cfg.fs.Open("/node/lock")), make(chan struct{})
	go func() {
		defer close(done)
		_, _ = f.ReadAt(make([]byte, 1), 0)
	}()
	return done
}

func TestLeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	c := startWithExactLags(t, 5)
	old := c.leader()
	c.lagBy(old, isSync, 3*time.Second)
	c.eventually("another leader", func() bool { c.set("k", "v"); return c.leader() != old })
}

func TestLeaderWhoseReadsHangHandsOverAndSaysWhy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	old := c.leader()
	c.members[old].slow(t, isRead, time.Hour)
	c.read(old)
	c.eventually("another leader", func() bool { return c.leader() != old })
	c.eventually("the reason", func() bool { st := c.node(old).Status(); return !st.Voting && st.Waiting == diskHangsAdvice })
}

// Only a node that has handed over holds a lag. Terms would not do, since a busy machine can start an election at any time.
func (c *testCluster) handOvers() (times []lag) {
	for i := range c.members {
		m := &c.node(i).lag
		m.mu.Lock()
		if m.heldTo != 0 {
			times = append(times, m.heldTo)
		}
		m.mu.Unlock()
	}
	return times
}

func TestTheLeadStaysWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	c := startWithExactLags(t, 5)
	for i := range c.members {
		c.lagBy(i, isSync, 1500*time.Millisecond)
	}
	for range 4 {
		c.set("k", "v")
	}
	if times := c.handOvers(); len(times) > 1 { // the others may be late to see their first slow sync
		t.Errorf("%d nodes handed over", len(times))
	}
}

// The followers read nothing, so each looks sound until it leads.
func TestTheLeadGoesRoundOnceIfEveryLeadersReadsAreSlow(t *testing.T) {
	t.Parallel()
	c := startWithExactLags(t, 3)
	for i := range c.members {
		c.lagBy(i, isRead, 1500*time.Millisecond)
	}
	readOnTheLeader := func() {
		<-c.read(c.leader())
		for i := range c.members {
			m := &c.node(i).lag
			m.mu.Lock()
			m.worst = [2]lag{} // as a minute would
			m.mu.Unlock()
		}
	}
	c.eventually("a leader to hand over", func() bool { readOnTheLeader(); return len(c.handOvers()) > 0 })
	for range 4 {
		readOnTheLeader()
	}
	if times := c.handOvers(); len(times) > 1 {
		t.Errorf("%d nodes handed over", len(times))
	}
}

func TestTheLeadGoesBackToTheOnlyHeirWhateverItsDiskWasLike(t *testing.T) {
	t.Parallel()
	c := startWithExactLags(t, 3)
	old := c.leader()
	c.lagBy(old, isSync, 3*time.Second)
	c.eventually("another leader", func() bool { c.set("k", "v"); return c.leader() != old })
	c.members[old].ioError.Store(nil)
	c.eventually("the lead to go back", func() bool {
		leader := c.leader()
		return leader == old || c.node(leader).HandOver([]string{c.peers[old].Name}) && c.leader() == old
	})
}

func TestNodesThatRestTakeOverFromAHungDiskButNotFromASlowOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for i := range c.members {
		c.node(i).RestUntil(time.Now().Add(time.Hour))
	}
	c.set("k", "v")
	c.settle()
	old := c.leader()
	c.members[old].slow(t, isRead, time.Hour)
	c.read(old)
	c.eventually("another leader", func() bool { return c.leader() != old })
	m := &c.node(old).lag
	m.mu.Lock()
	defer m.mu.Unlock()
	if waited := m.presentLocked(); m.heldTo != 0 && waited < hungDisk {
		t.Errorf("it handed over after %d ticks", waited)
	}
}

func TestALagIsRememberedForAWhile(t *testing.T) {
	var m lagMeter
	expect := func(after, present, worst lag) {
		t.Helper()
		for range after {
			m.tick()
		}
		if p, w := m.read(); p != present || w != worst {
			t.Fatalf("the lag is %d and was %d, want %d and %d", p, w, present, worst)
		}
	}
	first := m.begin()
	expect(5, 5, 5)
	second := m.begin()
	m.end(first)
	expect(2, 2, 5)
	m.end(second) // as it may while the node hands over
	m.hold(2)
	expect(lagMemory, 0, 5)
	expect(lagMemory, 0, 2)
	expect(handOverMemory, 0, 0)
}
