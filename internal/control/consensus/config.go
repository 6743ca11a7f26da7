package consensus

import (
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"granary/internal/must"
	"granary/internal/rpc"
)

// seat is one control node's place in the group. Its voter stays after that
// process dies, until a learner has caught up and takes over, so restarts never
// shrink the quorum.
type seat struct {
	Peer           rpc.Peer
	Voter, Learner uint64 // Raft ids, or 0
}

type seats []seat

func (ss seats) roster() []rpc.Peer {
	peers := make([]rpc.Peer, len(ss))
	for i, s := range ss {
		peers[i] = s.Peer
	}
	return peers
}

// named returns the index of the named node's seat, or -1.
func (ss seats) named(name string) int {
	return slices.IndexFunc(ss, func(s seat) bool { return s.Peer.Name == name })
}

// only returns the named nodes' seats.
func (ss seats) only(names ...string) seats {
	return slices.DeleteFunc(slices.Clone(ss), func(s seat) bool { return !slices.Contains(names, s.Peer.Name) })
}

// holding returns the index of the seat with that Raft id, or -1.
func (ss seats) holding(id uint64) int {
	return slices.IndexFunc(ss, func(s seat) bool { return id != 0 && (s.Voter == id || s.Learner == id) })
}

func (ss seats) votes(id uint64) bool {
	i := ss.holding(id)
	return i >= 0 && ss[i].Voter == id
}

func (ss seats) ids() (voters, learners []uint64) {
	for _, s := range ss {
		if s.Voter != 0 {
			voters = append(voters, s.Voter)
		}
		if s.Learner != 0 {
			learners = append(learners, s.Learner)
		}
	}
	return voters, learners
}

func quorum(voters int) int { return voters/2 + 1 }

// config is the membership as of a log index: all that a new Raft id needs to start.
type config struct {
	Era       uint64   // names the roll call that formed this group; messages from another era are dropped
	Term      uint64   // the highest term that the roll call saw, or far more if it began a new history
	NewestLog position `cbor:"Floor"` // the end of the newest log that the roll call saw; no vote goes to an older log
	Lossy     bool     // the operator accepted that the log may lack commits
	Loss      Loss     `cbor:",omitzero"` // read it with config.loss
	Index     uint64   // membership changes up to this index are in Seats, or belong to an earlier era
	Seats     seats    // replaced, never edited
	Outgoing  []uint64 // the old voters, during a joint change
}

func (c config) state() *pb.ConfState {
	voters, learners := c.Seats.ids()
	return &pb.ConfState{Voters: voters, Learners: learners, VotersOutgoing: c.Outgoing, AutoLeave: new(len(c.Outgoing) > 0)}
}

// shutsOut reports whether a node should give up its id, given c from a group that has a leader, and its own
// config. It should if it has lost its seat. It also should if the eras differ: two roll calls may both seat the
// id, but it hears only the era in which it started.
func (c config) shutsOut(id uint64, own config) bool {
	return c.Era != own.Era || c.Seats.holding(id) < 0 && c.Index >= own.Index
}

// changeTo is the Raft change that turns ss into next. Raft passes through a
// joint configuration whenever it has more than one part.
func (ss seats) changeTo(next seats) *pb.ConfChangeV2 {
	cc := &pb.ConfChangeV2{Context: encode(next)}
	add := func(kind pb.ConfChangeType, id uint64) {
		cc.Changes = append(cc.Changes, &pb.ConfChangeSingle{Type: &kind, NodeId: &id})
	}
	for _, s := range next {
		if s.Voter != 0 && !ss.votes(s.Voter) {
			add(pb.ConfChangeAddNode, s.Voter)
		}
		if s.Learner != 0 && ss.holding(s.Learner) < 0 {
			add(pb.ConfChangeAddLearnerNode, s.Learner)
		}
	}
	for _, id := range slices.Concat(ss.ids()) {
		if next.holding(id) < 0 {
			add(pb.ConfChangeRemoveNode, id)
		}
	}
	if len(cc.Changes) == 0 { // only names or addresses differ; no parts would mean "leave the joint configuration"
		add(pb.ConfChangeUpdateNode, 0)
	}
	return cc
}

// decodeChange returns nil seats for the entry that leaves a joint configuration.
func decodeChange(e *pb.Entry) (cc *pb.ConfChangeV2, next seats) {
	cc = new(pb.ConfChangeV2)
	must.Do(proto.Unmarshal(e.GetData(), cc))
	if len(cc.GetContext()) > 0 {
		must.Do(cbor.Unmarshal(cc.GetContext(), &next))
	}
	return cc, next
}
