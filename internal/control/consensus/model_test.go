package consensus

// A model of the rejoin protocol that runs in one goroutine with no clock, so a
// seed replays it exactly. Raft, the roll call and the membership changes are the real
// ones. The disks, the network and the loops of rejoin.go, members.go and group.go
// are modelled, with every point at which they wait as a separate step.

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"granary/internal/must"
	"granary/internal/rpc"
)

// modelDisk keeps compacted entries too, standing for the state that they made.
type modelDisk struct {
	term          uint64
	log           []*pb.Entry // entry i+1 is at i; never changed in place
	base, applied uint64
	roster        []rpc.Peer
}

// restoredDisk is a folder that a restore has just filled. Its term and index are above any that a history reaches.
var restoredDisk = modelDisk{log: slices.Repeat([]*pb.Entry{{Term: new(uint64(1 << 36))}}, 1<<16), base: 1 << 16, applied: 1 << 16}

func (d *modelDisk) at(index uint64) position {
	if index == 0 {
		return position{}
	}
	return position{d.log[index-1].GetTerm(), index}
}

func (d *modelDisk) last() position { return d.at(uint64(len(d.log))) }

func (d *modelDisk) newestRoster() []rpc.Peer {
	for _, e := range slices.Backward(d.log[d.applied:]) {
		if e.GetType() == pb.EntryConfChangeV2 {
			if _, next := decodeChange(e); next != nil {
				return next.roster()
			}
		}
	}
	return d.roster
}

// modelNode is one machine. It is down, waiting for a seat, or running Raft.
type modelNode struct {
	*model
	peer         rpc.Peer
	disk, synced modelDisk
	copies       []modelDisk // for rollbacks
	harmed       bool        // its disk is old or empty, and it has not caught up since
	founding     bool
	mustHold     uint64 // what had been committed when it started

	id      uint64 // zero while down
	waiting *report
	asked   rollCall // the round of questions under way
	unasked []int
	decided *config // by the first of the two rounds

	raft             *raft.RawNode
	conf             config
	appends, applies []*pb.Message
	incoming         *modelMessage // the snapshot being installed
	current          bool
	leads            uint64 // the term of its tenure
	changing         bool
	caughtUp         uint64
}

// modelMessage is a Raft message, a request to join, or the answer to one.
type modelMessage struct {
	to    int
	era   uint64
	raft  *pb.Message
	state *modelDisk // with a snapshot
	conf  *config    // with a snapshot, or as the answer
	join  *joinRequest
	from  int
}

func (n *modelNode) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(max(n.disk.term, n.disk.last().Term, n.conf.Term)), Commit: new(n.disk.applied)}, n.conf.state(), nil
}

func (n *modelNode) Entries(lo, hi, _ uint64) ([]*pb.Entry, error) {
	if lo <= n.disk.base {
		return nil, raft.ErrCompacted
	}
	return slices.Clip(n.disk.log[lo-1 : hi-1]), nil
}

func (n *modelNode) Term(index uint64) (uint64, error) {
	if index < n.disk.base {
		return 0, raft.ErrCompacted
	} else if index > n.disk.last().Index {
		return 0, raft.ErrUnavailable
	}
	return n.disk.at(index).Term, nil
}

func (n *modelNode) FirstIndex() (uint64, error) { return n.disk.base + 1, nil }
func (n *modelNode) LastIndex() (uint64, error)  { return n.disk.last().Index, nil }

func (n *modelNode) Snapshot() (*pb.Snapshot, error) {
	at := n.disk.at(n.disk.applied)
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &at.Index, Term: &at.Term, ConfState: n.conf.state()}}, nil
}

func (n *modelNode) stop() {
	*n = modelNode{model: n.model, peer: n.peer, disk: n.disk, synced: n.synced, copies: n.copies, harmed: n.harmed, founding: n.founding, mustHold: n.mustHold}
}

// wait starts findSeat.
func (n *modelNode) wait() {
	n.stop()
	n.ids++
	n.id, n.founding = 1<<32+n.ids, n.founding && len(n.disk.log) == 0
	roster := n.disk.newestRoster()
	n.waiting = &report{ID: n.id, Term: n.disk.term, Last: n.disk.last(), Roster: roster, Founding: n.founding || len(n.disk.log) > 0 && roster == nil}
}

func (n *modelNode) report() (report, bool) {
	if n.raft == nil {
		return *orZero(n.waiting), n.waiting != nil
	}
	r := report{ID: n.id, Conf: new(n.conf)}
	if i := n.conf.Seats.holding(n.raft.BasicStatus().Lead); i >= 0 {
		r.Leader = n.conf.Seats[i].Peer
	}
	return r, true
}

func orZero[T any](p *T) *T {
	if p == nil {
		return new(T)
	}
	return p
}

// askOne takes the next report of a waiting node's round of questions, and acts on it as findSeat does.
func (n *modelNode) askOne() {
	if len(n.unasked) == 0 {
		n.asked, n.unasked = rollCall{roster: n.peers, reports: map[rpc.Peer]report{}}, n.rng.Perm(len(n.nodes))
	}
	other := n.nodes[n.unasked[0]]
	n.unasked = n.unasked[1:]
	r, ok := other.report()
	if n.bug == "a restored log is the newest" {
		r.Roster, r.Last.Term = nil, min(r.Last.Term, 3*termJump-1) // so that it looks like the cluster's own
	}
	if ok {
		n.asked.reports[other.peer] = r
	}
	switch {
	case n.decided == nil && r.Conf != nil && r.Conf.Seats.holding(n.id) >= 0:
		n.start(*r.Conf)
	case n.bug == "take the old seat back" && r.Conf != nil:
		n.id = r.Conf.Seats[r.Conf.Seats.named(n.peer.Name)].Voter
		n.start(*r.Conf)
	case n.decided == nil && r.Leader.Name != "" && r.Leader != n.peer:
		n.unasked = nil
		n.post(modelMessage{to: slices.Index(n.peers, r.Leader), from: slices.Index(n.peers, n.peer), join: &joinRequest{n.peer.Name, n.id, n.disk.at(n.disk.applied), nil}})
	case len(n.unasked) == 0:
		if n.bug == "elect after hearing from four" && len(n.asked.reports) == 4 {
			n.asked.declarations.gone = map[string]rpc.Peer{}
			for _, p := range n.peers {
				n.asked.declarations.gone[p.Name] = rpc.Peer{}
			}
		}
		conf, wait := n.asked.decide()
		first := n.decided
		n.decided = nil
		if wait == "" && first != nil && first.Era == conf.Era {
			n.rollCalls++
			n.start(conf)
		} else if wait == "" && first == nil {
			n.decided = &conf
		}
	}
}

func (n *modelNode) start(conf config) {
	n.waiting, n.conf = nil, conf
	n.raft = must.Get(raft.NewRawNode(&raft.Config{ID: n.id, Storage: n, Applied: n.disk.applied, Logger: raftLogger{},
		ElectionTick: electionTicks, HeartbeatTick: 1, PreVote: true, CheckQuorum: true, AsyncStorageWrites: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256}))
}

// flush hands out Raft's work, as group.do does.
func (n *modelNode) flush() {
	for n.raft != nil && n.raft.HasReady() {
		for _, m := range n.raft.Ready().Messages {
			n.route(m)
		}
	}
	if n.raft != nil {
		if st := n.raft.BasicStatus(); st.RaftState != raft.StateLeader || st.GetTerm() != n.leads {
			n.leads = 0
		}
	}
}

func (n *modelNode) route(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		if m.GetSnapshot() != nil {
			n.conf = *n.incoming.conf
		}
		n.appends = append(n.appends, m)
	case raft.LocalApplyThread:
		n.applies = append(n.applies, m)
	case n.id:
		_ = n.raft.Step(m)
	default:
		out := modelMessage{era: n.conf.Era, raft: m, to: slices.IndexFunc(n.nodes, func(o *modelNode) bool { return o.id == m.GetTo() })}
		if m.GetType() == pb.MsgSnap {
			out.state, out.conf = new(n.disk), new(n.conf)
			n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
		}
		if out.to >= 0 {
			n.post(out)
		}
	}
}

func (n *modelNode) receive(m modelMessage) {
	switch {
	case m.join != nil && m.conf != nil:
		if n.waiting != nil && n.id == m.join.ID {
			n.start(*m.conf)
		}
	case m.join != nil:
		n.admit(m)
	case n.raft == nil || m.era != n.conf.Era || m.raft.GetTo() != n.id:
	case m.state != nil:
		if n.incoming == nil {
			n.incoming = &m
			queued := len(n.appends)
			_ = n.raft.Step(m.raft)
			n.flush()
			if !slices.ContainsFunc(n.appends[queued:], func(a *pb.Message) bool { return a.GetSnapshot() != nil }) {
				n.incoming = nil
			}
		}
	default:
		kind := m.raft.GetType()
		old := position{m.raft.GetLogTerm(), m.raft.GetIndex()}.before(n.conf.NewestLog)
		if kind != pb.MsgVote && kind != pb.MsgPreVote || !old || n.bug == "vote for an older log" {
			_ = n.raft.Step(m.raft)
		}
	}
}

func (n *modelNode) admit(m modelMessage) {
	if n.leads == 0 {
		return
	}
	next := slices.Clone(n.conf.Seats)
	seat := &next[next.named(m.join.Name)]
	if term, err := n.Term(m.join.Applied.Index); err != raft.ErrCompacted && term != m.join.Applied.Term || seat.Voter == n.id { //nolint:errorlint // it is never wrapped
		return
	}
	if seat.Voter != m.join.ID {
		seat.Learner = m.join.ID
	}
	if slices.Equal(next, n.conf.Seats) {
		n.post(modelMessage{to: m.from, join: m.join, conf: new(n.conf)})
	} else {
		n.proposeSeats(next)
	}
}

func (n *modelNode) proposeSeats(next seats) {
	if !n.changing && len(n.conf.Outgoing) == 0 {
		n.changing = n.raft.ProposeConfChange(n.conf.Seats.changeTo(next)) == nil
	}
}

func (n *modelNode) tendMembers() {
	next := slices.Clone(n.conf.Seats)
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if i := next.holding(id); pr.IsLearner && i >= 0 && pr.Match >= max(n.caughtUp, n.conf.Index) {
			next[i].Voter, next[i].Learner = id, 0
		}
	})
	if !slices.Equal(next, n.conf.Seats) || !slices.Equal(n.disk.roster, next.roster()) {
		n.proposeSeats(next)
	}
}

func (n *modelNode) appendOne() {
	m := n.appends[0]
	n.appends = n.appends[1:]
	if m.GetSnapshot() != nil {
		state := n.incoming.state
		n.disk = modelDisk{n.disk.term, slices.Clip(state.log[:state.applied]), state.applied, state.applied, state.roster}
		n.incoming = nil
		n.snapshots++
		n.noteApplied()
	}
	if entries := m.GetEntries(); len(entries) > 0 {
		n.disk.log = slices.Concat(n.disk.log[:entries[0].GetIndex()-1], entries)
	}
	n.disk.term = max(n.disk.term, m.GetTerm())
	n.synced = n.disk
	n.respond(m)
}

func (n *modelNode) respond(m *pb.Message) {
	for _, response := range m.GetResponses() {
		n.route(response)
	}
}

func (n *modelNode) applyOne() {
	m := n.applies[0]
	n.applies = n.applies[1:]
	for _, e := range m.GetEntries() {
		if e.GetIndex() <= n.disk.applied {
			continue
		}
		n.commit(e)
		n.disk.applied = e.GetIndex()
		if e.GetType() == pb.EntryConfChangeV2 {
			change, next := decodeChange(e)
			if next != nil {
				n.disk.roster = next.roster()
			}
			if e.GetIndex() > n.conf.Index {
				n.conf.Index, n.conf.Outgoing = e.GetIndex(), n.raft.ApplyConfChange(change).GetVotersOutgoing()
				if next != nil {
					n.conf.Seats = next
				}
			}
		}
		n.noteApplied()
		if st := n.raft.BasicStatus(); st.RaftState != raft.StateLeader || st.GetTerm() != e.GetTerm() {
			continue
		}
		if n.leads != e.GetTerm() {
			n.leads, n.changing, n.caughtUp = e.GetTerm(), false, e.GetIndex()
			n.tendMembers()
		} else if !isCommand(e) {
			n.changing = false
		}
	}
	n.respond(m)
}

func (n *modelNode) noteApplied() {
	if at := n.disk.at(n.disk.applied); at.Term > n.conf.Term && at.Index >= n.conf.Index {
		n.current = n.conf.Seats.votes(n.id)
	}
	if n.current {
		n.harmed = false
		if n.disk.applied < n.mustHold {
			panic(fmt.Sprintf("%s answers at entry %d, and %d was committed before it started", n.peer.Name, n.disk.applied, n.mustHold))
		}
	}
}

// watch gives up the id when Node.watch would. With deadlocked, its timer has run out.
func (n *modelNode) watch(deadlocked bool) {
	c := rollCall{roster: n.peers, reports: map[rpc.Peer]report{}}
	for _, other := range n.nodes {
		r, ok := other.report()
		if !ok {
			continue
		}
		c.reports[other.peer] = r
		if other.leads != 0 {
			if r.Conf.shutsOut(n.id, n.conf) {
				n.wait()
			}
			return
		}
	}
	if c.silent() == "" && (c.outvoted(n.conf) || deadlocked) {
		n.wait()
	}
}
