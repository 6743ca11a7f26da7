package consensus

import (
	"maps"
	"slices"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
)

// The leader keeps the cluster's time, clock.Now, and every other node follows it.
//
// Each answer to a batch of Raft messages shows the callee's clocks, so a new leader has read those of its voters.
// While most control nodes' wall clocks agree, the time is their median. Otherwise the last agreed time runs on. If no
// running node knows of one, the median is only a guess, and entries say so.

// clockFace is the answer to a batch of Raft messages. The first release's is empty, and counts as the caller's own.
type clockFace struct {
	Wall    int64 `cbor:",omitzero"` // in Unix microseconds
	Cluster int64 `cbor:",omitzero"` // the same, or zero if the node knows of no agreed time
}

// readingLife is how long a reading of a clock counts.
const readingLife = time.Minute

func (n *Node) clockFace() clockFace {
	face := clockFace{Wall: clock.Wall().UnixMicro()}
	if !n.TimeGuessed() {
		face.Cluster = clock.Now().UnixMicro()
	}
	return face
}

// TimeGuessed reports whether clock.Now has never been agreed on.
func (n *Node) TimeGuessed() bool { return !n.timeKnown.Load() }

// readClocks takes in the answer to a call that began at asked.
func (g *group) readClocks(peer rpc.Peer, face clockFace, asked time.Time) {
	g.clocks[peer.Name] = clock.Read(time.UnixMicro(face.Wall), asked)
	if face.Wall == 0 {
		g.clocks[peer.Name] = clock.ReadWall()
	}
	leader, _ := g.peer(g.leader())
	if face.Cluster != 0 && (peer.Name == leader.Name || g.node.TimeGuessed()) {
		clock.Follow(clock.Read(time.UnixMicro(face.Cluster), asked))
		g.node.timeKnown.Store(true)
	}
}

// recentClocks returns the control nodes' clocks that have been read lately, by name.
func (g *group) recentClocks() map[string]clock.Reading {
	recent := map[string]clock.Reading{}
	for _, s := range g.conf.Seats {
		if r, ok := g.clocks[s.Peer.Name]; ok && r.Age() < readingLife {
			recent[s.Peer.Name] = r
		}
	}
	recent[g.node.cfg.Self] = clock.ReadWall()
	return recent
}

// medianClock returns the median of the control nodes' wall clocks, and whether most of all control nodes agree with it.
// A node whose clock has not been read lately counts as disagreeing.
func (g *group) medianClock() (_ clock.Reading, agreed bool) {
	median, agreeing := clock.Median(slices.Collect(maps.Values(g.recentClocks())))
	return median, agreeing >= quorum(len(g.conf.Seats))
}

// setClock has the leader take the median as the cluster's time, if most control nodes agree with it or no better time
// is known. It runs before the tenure's first command, and at every tick.
func (g *group) setClock() {
	if median, agreed := g.medianClock(); agreed || g.node.TimeGuessed() {
		clock.Follow(median)
		g.node.timeKnown.Store(agreed)
	}
}

// Clocks is what the leader knows of the control nodes' clocks.
type Clocks struct {
	Offsets map[string]time.Duration // by name: how far ahead of the cluster's time
	Split   bool                     // no majority agrees at present
	Guessed bool                     // none has since the control nodes started
}

// Clocks reports on the control nodes' clocks.
func (n *Node) Clocks() Clocks {
	c := Clocks{Offsets: map[string]time.Duration{}}
	_, _ = n.asLeader(func(g *group, _ *tenure) error { // a node that does not lead reports nothing
		for name, r := range g.recentClocks() {
			c.Offsets[name] = r.Offset()
		}
		_, agreed := g.medianClock()
		c.Split, c.Guessed = !agreed, n.TimeGuessed()
		return nil
	})
	return c
}
