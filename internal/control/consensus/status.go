package consensus

import (
	"go.etcd.io/raft/v3"

	"granary/internal/rpc"
)

// ReadStatus is served by every control node, with or without a leader.
const ReadStatus rpc.Method[struct{}, Status] = "/v1/raft/status"

// Status is one node's view of the group.
type Status struct {
	Self    string   `json:"self"`
	Leader  string   `json:"leader"`
	Term    uint64   `json:"term"`
	Applied uint64   `json:"applied"`
	Voting  bool     `json:"voting"` // it has caught up, and its disk works and has room, so the next node may be restarted
	Members []Member `json:"members"`
	Waiting string   `json:"waiting,omitempty"` // why this node gives no service, and what ends the wait
}

// Member is a control node and what it is doing.
type Member struct {
	rpc.Peer
	State string `json:"state"`
}

// The states of a Member. A follower cannot tell whether another is down.
const (
	StateLeader     = "leader"
	StateVoter      = "voter"
	StateCatchingUp = "catching up"
	StateWaiting    = "waiting" // for an election
	StateDiskFull   = "disk full"
	StateDown       = "down"
)

// explain records what Status says while there is no leader.
func (n *Node) explain(c rollCall, wait string) {
	st := Status{Waiting: wait}
	for _, p := range c.members() {
		m := Member{p, StateDown}
		if _, ok := c.reports[p]; ok {
			m.State = StateWaiting
		}
		st.Members = append(st.Members, m)
	}
	n.leaderless.Store(&st)
}

// Status reports this node's view of the group.
func (n *Node) Status() Status {
	st := *n.leaderless.Load()
	term, applied, _ := n.store.Load().progress()
	st.Self, st.Term, st.Applied = n.cfg.Self, term, applied.Index
	if g := n.group.Load(); g != nil {
		g.do(func() { g.describe(&st) })
		if f := g.failure.Load(); f != nil {
			st.Waiting = f.advice()
		}
	}
	if n.disk.stalled() {
		st.Waiting, st.Voting = diskFullAdvice, false
	} else if present, _ := n.lag.read(); present >= hungDisk {
		st.Waiting, st.Voting = diskHangsAdvice, false
	}
	return st
}

func (g *group) describe(st *Status) {
	lead := g.leader()
	if lead == raft.None {
		return
	}
	peer, _ := g.peer(lead)
	st.Leader, st.Voting = peer.Name, g.current.Load() && len(g.conf.Outgoing) == 0
	st.Members, st.Waiting = nil, ""
	switch {
	case g.full.Load():
		st.Waiting, st.Voting = diskFullAdvice, false
	case !g.current.Load():
		st.Waiting = "Catching up from " + st.Leader + ". This node votes once it has."
	}
	for _, s := range g.conf.Seats {
		m := Member{s.Peer, StateVoter}
		switch knows := lead == g.id; {
		case s.Voter == lead:
			m.State = StateLeader
		case s.Learner != 0 && (!knows || g.answering(s.Learner)):
			m.State = StateCatchingUp
		case s.Voter == 0 || knows && !g.answering(s.Voter):
			m.State = StateDown
		case knows && g.contacts[s.Voter].full:
			m.State = StateDiskFull
		}
		st.Members = append(st.Members, m)
	}
}
