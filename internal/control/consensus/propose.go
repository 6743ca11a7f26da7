package consensus

// Each proposal costs the leader a write to its log, and a message to every follower and an answer, and then as many again
// to tell of the commit. So while earlier commands are on their way, new ones are gathered and proposed together.
// Each is still an entry of its own.

import (
	"context"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	// ungathered is how many commands may be proposed after a commit before the others wait for the next commit.
	ungathered = 2
	// A gathering of gatheredBytes waits no longer.
	gatheredBytes = 1 << 20
)

// gathering is some commands that will be proposed together.
type gathering struct {
	entries  []*pb.Entry
	bytes    int
	proposed chan struct{}
	refused  bool // it is set before proposed is closed
}

// Propose commits and applies cmd on the leader, and returns its result.
func (n *Node) Propose(ctx context.Context, cmd []byte) ([]byte, error) {
	if len(cmd) > MaxCommand {
		return nil, fmt.Errorf("a catalog command of %d bytes is over the limit of %d", len(cmd), MaxCommand)
	}
	data, result := append(make([]byte, ticketSize, ticketSize+len(cmd)), cmd...), make(chan []byte, 1)
	var joined *gathering
	ten, err := n.asLeader(func(g *group, ten *tenure) error {
		switch {
		case g.raft.BasicStatus().LeadTransferee != raft.None || g.failure.Load() != nil:
			return ErrNotLeader
		case g.outOfRoom():
			return ErrDiskFull
		case len(ten.proposals) >= maxProposals:
			return ErrBusy
		case ten.gathering == nil:
			ten.gathering = &gathering{proposed: make(chan struct{})}
		}
		ten.tickets++
		binary.BigEndian.PutUint64(data, ten.tickets)
		joined, ten.proposals[ten.tickets] = ten.gathering, result
		joined.entries, joined.bytes = append(joined.entries, &pb.Entry{Data: data}), joined.bytes+len(data)
		g.proposeIfDue()
		return nil
	})
	if err == nil {
		_, err = await(ctx, ten, joined.proposed)
	}
	if err != nil {
		return nil, err
	} else if joined.refused {
		return nil, ErrBusy
	}
	return await(ctx, ten, result)
}

// proposeIfDue proposes the gathered commands, unless they should wait for a commit that is sure to come in this tenure.
func (g *group) proposeIfDue() {
	ten := g.tenure
	due := ten.gathering
	if due == nil || ten.sinceCommit >= ungathered && due.bytes < gatheredBytes {
		return
	}
	ten.gathering = nil
	defer close(due.proposed)
	due.refused = g.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &g.id, Entries: due.entries}) != nil
	if !due.refused {
		ten.sinceCommit += len(due.entries)
		return
	}
	for _, e := range due.entries {
		delete(ten.proposals, binary.BigEndian.Uint64(e.GetData()))
	}
}

// noteCommit runs whenever Raft hands out entries to apply.
func (g *group) noteCommit() {
	if g.tenure != nil {
		g.tenure.sinceCommit = 0
		g.proposeIfDue()
	}
}
