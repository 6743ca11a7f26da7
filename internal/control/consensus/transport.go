package consensus

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"granary/internal/rpc"
)

const (
	deliver rpc.Method[envelope, clockFace] = "/v1/raft/messages"

	maxQueued = 1024 // messages in one lane; Raft resends what is dropped
	linkIdle  = time.Minute
)

// envelope is a batch of Raft messages. It names its sender, because a node that is behind must answer a leader
// that it has not heard of.
type envelope struct {
	Era      uint64
	From     rpc.Peer
	Full     bool // the sender's disk is full
	Lag      lag  `cbor:",omitempty"` // the worst that the sender remembers
	Resting  bool `cbor:",omitempty"` // see Node.RestUntil
	Messages [][]byte
}

// link sends to one node in two lanes, so that no heartbeat waits behind a large entry.
type link struct {
	entries, signals mailbox
	used             time.Time
	stop             context.CancelFunc
}

func (g *group) peer(id uint64) (rpc.Peer, bool) {
	if i := g.conf.Seats.holding(id); i >= 0 {
		return g.conf.Seats[i].Peer, true
	}
	c, ok := g.contacts[id]
	return c.peer, ok
}

func (g *group) envelope() envelope {
	self, _ := g.peer(g.id)
	_, worst := g.node.lag.read()
	return envelope{Era: g.conf.Era, From: self, Full: g.full.Load(), Lag: worst, Resting: g.node.resting()}
}

func (g *group) send(m *pb.Message) {
	peer, ok := g.peer(m.GetTo())
	if !ok {
		return
	}
	if m.GetType() == pb.MsgSnap {
		g.wg.Go(func() { g.sendSnapshot(peer, m) })
		return
	}
	l := g.links[peer]
	if l == nil {
		ctx, stop := context.WithCancel(g.ctx)
		l = &link{entries: newMailbox(), signals: newMailbox(), stop: stop}
		g.links[peer] = l
		g.wg.Go(func() { g.carry(ctx, peer, &l.entries) })
		g.wg.Go(func() { g.carry(ctx, peer, &l.signals) })
	}
	l.used = time.Now()
	lane := &l.signals
	if m.GetType() == pb.MsgApp {
		lane = &l.entries
	}
	if lane.len() < maxQueued {
		lane.push(m)
	}
}

func (g *group) dropIdleLinks() {
	for peer, l := range g.links {
		if time.Since(l.used) > linkIdle {
			l.stop()
			delete(g.links, peer)
		}
	}
	for id, c := range g.contacts {
		if time.Since(c.at) > linkIdle {
			delete(g.contacts, id)
		}
	}
}

func (g *group) carry(ctx context.Context, peer rpc.Peer, lane *mailbox) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-lane.ready:
		}
		msgs := lane.take(maxBatch)
		if len(msgs) == 0 {
			continue
		}
		var env envelope
		g.do(func() { env = g.envelope() })
		timeout := time.Second
		for _, m := range msgs {
			b := marshal(m)
			env.Messages = append(env.Messages, b)
			timeout += time.Duration(len(b)) * time.Microsecond // allows for a link as slow as 1 MB/s
		}
		call, cancel := context.WithTimeout(ctx, timeout)
		asked := time.Now()
		face, err := deliver.Call(call, g.node.cfg.RPC, peer, env)
		cancel()
		if err == nil {
			g.do(func() { g.readClocks(peer, face, asked) })
		} else {
			lane.take(math.MaxInt) // drop what has queued up meanwhile; Raft sends what is still needed
			g.do(func() { g.raft.ReportUnreachable(msgs[0].GetTo()) })
		}
	}
}

func (n *Node) receive(_ context.Context, env envelope) (clockFace, error) {
	msgs := make([]*pb.Message, len(env.Messages))
	for i, b := range env.Messages {
		msgs[i] = new(pb.Message)
		if err := proto.Unmarshal(b, msgs[i]); err != nil || msgs[i].GetType() == pb.MsgSnap {
			return clockFace{}, rpc.Errorf(http.StatusBadRequest, "malformed Raft message")
		}
	}
	if g := n.group.Load(); g != nil {
		g.do(func() {
			for _, m := range msgs {
				g.step(env, m)
			}
		})
	}
	return n.clockFace(), nil
}

// step gives Raft a message from another node, unless it must not see it.
func (g *group) step(env envelope, m *pb.Message) {
	if env.Era != g.conf.Era || m.GetTo() != g.id {
		return
	}
	g.contacts[m.GetFrom()] = contact{env.From, time.Now(), env.Full, env.Lag, env.Resting}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		if (position{m.GetLogTerm(), m.GetIndex()}).before(g.conf.NewestLog) {
			return
		}
	case pb.MsgApp:
		if g.spent.Load() && slices.ContainsFunc(m.GetEntries(), isCommand) {
			return
		}
	}
	_ = g.raft.Step(m)
}

func isCommand(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.GetData()) > 0 }
