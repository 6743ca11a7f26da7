package consensus

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	tick           = 50 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 20
	// silence is how long a leader may say nothing before its followers ask after it.
	silence = 5 * tick
)

// group is this node's part in Raft under one id, from the moment it is given a
// seat until it stops. No id is used twice, so Raft only ever sees nodes that
// stop for good, and never a log that shrinks.
//
// Raft runs under mu and does no writes there. One goroutine appends to the log
// and another applies it, so a slow disk or command delays no heartbeat.
type group struct {
	node  *Node
	store *store
	id    uint64
	era   uint64 // the same as conf.Era, which never changes
	ctx   context.Context
	stop  context.CancelFunc
	wg    sync.WaitGroup

	appends, applies mailbox
	applying         sync.Mutex              // locked while the state and conf change; taken before mu
	sending          atomic.Int32            // snapshots on their way out
	current          atomic.Bool             // this node votes, and has applied an entry that was proposed after it started
	leads            atomic.Bool             // tenure is set
	full             atomic.Bool             // the disk is down to its reserve, so leaders should propose nothing that needs this node
	spent            atomic.Bool             // half of the reserve is gone too, so this node drops commands that are sent to it
	failure          atomic.Pointer[failure] // the panic at which applying has stopped, if it has
	skipped          bool                    // the batch being applied has an order to skip a command

	mu       sync.Mutex
	raft     *raft.RawNode
	conf     config
	contacts map[uint64]contact       // by Raft id
	clocks   map[string]clock.Reading // the other nodes' wall clocks, by name
	links    map[rpc.Peer]*link
	tenure   *tenure   // while leading and caught up
	incoming *incoming // the snapshot that Raft is being offered
	hurry    struct {
		term  uint64
		ticks int // how many are left in which to campaign early
	}
}

// contact is the last that was heard from a Raft id.
type contact struct {
	peer    rpc.Peer
	at      time.Time
	full    bool
	lag     lag // the worst that it remembers
	resting bool
}

func startGroup(n *Node, s *store, id uint64, conf config) (*group, error) {
	if err := s.keepLoss(conf.loss()); err != nil {
		return nil, err
	}
	g := &group{node: n, store: s, id: id, era: conf.Era, conf: conf, appends: newMailbox(), applies: newMailbox(),
		contacts: map[uint64]contact{}, clocks: map[string]clock.Reading{}, links: map[rpc.Peer]*link{}}
	_, applied, _ := s.progress()
	var err error
	g.raft, err = raft.NewRawNode(&raft.Config{
		ID: id, Storage: raftStorage{s, conf}, Applied: applied.Index, Logger: raftLogger{},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, MaxInflightBytes: 32 << 20,
		MaxCommittedSizePerReady: 16 << 20, MaxUncommittedEntriesSize: 2 * MaxCommand,
	})
	if err != nil {
		return nil, err
	}
	g.ctx, g.stop = context.WithCancel(s.ctx)
	n.cfg.Machine.Forget()
	g.hurryElection()
	g.wg.Go(func() { g.serve(&g.appends, g.appendAll) })
	g.wg.Go(func() { g.serve(&g.applies, g.applyAll) })
	g.wg.Go(g.keepTime)
	return g, nil
}

// close returns once the log has stopped changing.
func (g *group) close() {
	g.stop()
	g.mu.Lock()
	g.endTenure()
	g.mu.Unlock()
	g.wg.Wait()
}

// do runs f under the lock and hands out the work that Raft then has. It does nothing once the group has stopped.
func (g *group) do(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ctx.Err() != nil {
		return
	}
	defer g.store.absorb()
	f()
	for g.raft.HasReady() && g.ctx.Err() == nil {
		ready := g.raft.Ready()
		if st := g.raft.BasicStatus(); g.tenure != nil && (st.RaftState != raft.StateLeader || st.GetTerm() != g.tenure.term) {
			g.endTenure()
		}
		for _, m := range ready.Messages {
			g.route(m)
		}
		for range ready.ReadStates {
			g.confirmed()
		}
	}
}

func (g *group) route(m *pb.Message) {
	switch m.GetTo() {
	case raft.LocalAppendThread:
		if m.GetSnapshot() != nil {
			g.incoming.accepted = true
			g.conf = g.incoming.header.Conf
		}
		g.appends.push(m)
	case raft.LocalApplyThread:
		g.applies.push(m)
	case g.id:
		_ = g.raft.Step(m)
	default:
		g.send(m)
	}
}

// respond sends the replies that Raft attached to msgs. The work in msgs must be done by then.
func (g *group) respond(msgs ...*pb.Message) {
	g.do(func() {
		for _, m := range msgs {
			for _, response := range m.GetResponses() {
				g.route(response)
			}
		}
	})
}

// serve does the work in a mailbox, in order. When the group stops, work may leave a batch unfinished. No later batch
// may be taken then, because the next group goes on from the same store and would not see the gap.
func (g *group) serve(box *mailbox, work func([]*pb.Message) error) {
	defer g.store.absorb()
	for g.ctx.Err() == nil {
		select {
		case <-g.ctx.Done():
		case <-box.ready:
			if err := work(box.take(maxBatch)); err != nil {
				g.store.fail(g.store.check(err))
			}
		}
	}
}

// appendAll makes everything that has queued up durable with one sync.
func (g *group) appendAll(msgs []*pb.Message) error {
	dirty := false
	for _, m := range msgs {
		if m.GetSnapshot() != nil {
			if err := g.install(); err != nil {
				return err
			}
		}
		if g.ctx.Err() != nil {
			break // the snapshot may not have been installed, and these entries follow it
		}
		if term, _, _ := g.store.progress(); m.GetTerm() > term || len(m.GetEntries()) > 0 {
			dirty = true
			if err := g.node.lag.time(func() error { return g.store.append(m.GetTerm(), m.GetEntries()) }); err != nil {
				return err
			}
		}
	}
	if dirty {
		start := time.Now()
		if err := g.node.lag.time(g.store.sync); err != nil {
			return err
		}
		syncSeconds.Observe(time.Since(start).Seconds())
	}
	g.respond(msgs...)
	return nil
}

func (g *group) keepTime() {
	// A ticker drops ticks while the process is starved, so a stall of the whole machine starts no election.
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-ticker.C:
		}
		g.do(func() {
			g.raft.Tick()
			g.campaignInTurn()
			g.tendMembers()
			g.yieldIfLagging()
			g.dropIdleLinks()
		})
	}
}

// hurryElection skips the election timeout, for when there is known to be no leader.
func (g *group) hurryElection() {
	g.hurry.term, g.hurry.ticks = g.raft.BasicStatus().GetTerm(), 2*electionTicks
}

// campaignInTurn makes the seats ask for pre-votes two ticks apart, so that the vote is not split.
func (g *group) campaignInTurn() {
	if st := g.raft.BasicStatus(); g.hurry.ticks == 0 || st.Lead != raft.None || st.GetTerm() != g.hurry.term {
		g.hurry.ticks = 0
		return
	}
	g.hurry.ticks--
	elapsed, ss := 2*electionTicks-g.hurry.ticks, g.conf.Seats
	if ss.votes(g.id) && elapsed%(2*len(ss)) == (2*ss.holding(g.id)+2)%(2*len(ss)) {
		_ = g.raft.Campaign()
	}
}
