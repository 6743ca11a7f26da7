package consensus

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// slowDisk is the lag at which a leader hands over, if a quorum of others are much quicker.
	slowDisk = lag(time.Second / tick)
	// hungDisk is the lag at which one that is much quicker is enough, and at which a node says that it cannot work.
	hungDisk = lag(5 * time.Second / tick)
	// muchQuicker is by how many times a node's worst lag must be below the leader's.
	muchQuicker = 3

	diskHangsAdvice = "This node's disk hangs, so it falls behind and does not lead. It carries on once the disk answers."
)

// heirs lists the other voters that answer, have room and pass the test, with the longest log first.
func (g *group) heirs(fit func(contact) bool) (ids []uint64) {
	stored := map[uint64]uint64{}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if c := g.contacts[id]; id != g.id && g.conf.Seats.votes(id) && g.answering(id) && !c.full && fit(c) {
			ids, stored[id] = append(ids, id), pr.Match
		}
	})
	slices.SortFunc(ids, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(stored[b], stored[a]), g.contacts[b].at.Compare(g.contacts[a].at))
	})
	return ids
}

// handOver offers the lead to the best of the heirs that pass the test, and reports whether there was one.
func (g *group) handOver(fit func(contact) bool) bool {
	heirs := g.heirs(fit)
	if len(heirs) > 0 {
		g.raft.TransferLeader(heirs[0])
	}
	return len(heirs) > 0
}

func anyone(contact) bool { return true }

// yieldIfLagging hands over the lead if this node waits for its disk, even if that has kept its tenure from starting.
//
// The test is against the other nodes' disks, so the lead stays where it is if all are slow. Some trouble shows only on a
// leader, which reads far more than the others. Then each node remembers why it gave up the lead, which goes round at most once.
//
// A node that rests could not do a leader's work at all, so it is worse than a slow disk.
func (g *group) yieldIfLagging() {
	present, _ := g.node.lag.read()
	if st := g.raft.BasicStatus(); present < slowDisk || st.RaftState != raft.StateLeader || st.LeadTransferee != raft.None {
		return
	}
	quick := func(c contact) bool { return c.lag*muchQuicker <= present }
	fit := func(c contact) bool { return quick(c) && !c.resting }
	voters, _ := g.conf.Seats.ids()
	if hung := present >= hungDisk; (hung || len(g.heirs(fit)) >= quorum(len(voters))) && g.handOver(fit) || hung && g.handOver(quick) {
		g.node.lag.hold(present)
		slog.Warn("handing over the lead, because this node's disk is slow or hangs", "waited", time.Duration(present)*tick)
	}
}

// HandOver offers the lead to one of the named nodes, if possible one whose disk has not been much slower than this node's. It
// reports whether it did.
func (n *Node) HandOver(names []string) (offered bool) {
	_, own := n.lag.read()
	_, _ = n.asLeader(func(g *group, _ *tenure) error {
		named := func(c contact) bool { return slices.Contains(names, c.peer.Name) }
		offered = g.handOver(func(c contact) bool { return named(c) && c.lag < max(slowDisk, own*muchQuicker) }) || g.handOver(named)
		return nil
	})
	return offered
}

// RestUntil keeps leaders whose disks are slow from handing over to this node until then.
func (n *Node) RestUntil(end time.Time) { n.restEnds.Store(&end) }

func (n *Node) resting() bool {
	end := n.restEnds.Load()
	return end != nil && time.Now().Before(*end)
}

// resign hands over the lead before a shutdown, and stays briefly to vote for the heir.
func (g *group) resign() {
	waiting := false
	g.do(func() { waiting = g.tenure != nil && g.handOver(anyone) })
	for deadline := time.Now().Add(silence * 2); waiting && time.Now().Before(deadline); time.Sleep(tick / 10) {
		g.do(func() {
			lead := g.raft.BasicStatus().Lead
			waiting = lead == g.id || lead == raft.None
		})
	}
}
