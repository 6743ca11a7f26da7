package consensus

// A replica that differs from a quorum takes the state of one of them, which is its donor. Replaying the log would not do,
// since the replica might come to the same wrong result again.
//
// The donor must agree with a quorum on every range. A difference of its own would otherwise spread with each copy, until it
// outvoted the replicas that are right. For the same reason only one replica is mended after each search for donors.
//
// The replica gives up its seat first, so that it answers nothing from the wrong state. It keeps its store until the copy is whole,
// and then keeps the entries that follow the copy. So at every moment its disk holds all that it has acknowledged,
// and the others see only a restart: mending uses up none of the disks that the cluster may lose.

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/rpc"
)

const (
	mendFrom rpc.Method[[]rpc.Peer, struct{}] = "/v1/raft/mend"

	statePath = "/v1/raft/state"
)

// mendOne runs on the leader. It tells one of the replicas that differ to take a donor's state.
func (n *Node) mendOne(ctx context.Context, c Comparison) error {
	if !c.isDecided() {
		return errNoDonor
	}
	donors, err := n.findDonors(ctx, c.members.only(c.Agree...))
	if len(donors) == 0 {
		return err
	}
	// One more comparison logs that the search is used up, and shows who differs by now.
	_, _ = n.asLeader(func(_ *group, ten *tenure) error { ten.findings.Confirmed = nil; return nil })
	if c, err = n.compareRange(ctx, c.from); err != nil || len(c.Differ) == 0 {
		return err
	}
	donors = donors.only(c.Agree...)
	if len(donors) == 0 || !c.isDecided() {
		return c.noDonor()
	}
	// A leader that differs comes first. The others are drawn, so that none can hold up the rest.
	name := c.Differ[rand.IntN(len(c.Differ))]
	if slices.Contains(c.Differ, n.cfg.Self) {
		name = n.cfg.Self
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	_, err = mendFrom.Call(ctx, n.cfg.RPC, c.members.only(name)[0].Peer, donors.roster())
	return err
}

var errNoDonor = errors.New("no node's whole catalog is confirmed by most of the nodes")

func (c Comparison) noDonor() error {
	return fmt.Errorf("%w: in one part %v agree, %v differ and %v are silent", errNoDonor, c.Agree, c.Differ, c.Silent)
}

// findDonors goes on with the search, and returns the candidates that have agreed with a quorum on every range. It
// returns none if nobody differs any more.
func (n *Node) findDonors(ctx context.Context, candidates seats) (seats, error) {
	for {
		found := n.findings()
		best, from := found.furthest(candidates)
		if len(found.Disputes) == 0 {
			return nil, nil
		} else if bytes.Equal(from, pastAllKeys) {
			return best, nil
		}
		c, err := n.compareRange(ctx, from)
		if err != nil {
			return nil, err
		}
		// One that has restarted meanwhile has another Raft id, and no longer counts as the same candidate.
		agree := c.members.only(c.Agree...)
		candidates = slices.DeleteFunc(candidates, func(s seat) bool { return !agree.votes(s.Voter) })
		if len(candidates) == 0 || !c.isDecided() {
			return nil, c.noDonor()
		}
	}
}

// orderMending has this node take the state of one of the donors.
func (n *Node) orderMending(_ context.Context, donors []rpc.Peer) (struct{}, error) {
	n.donors.Store(&donors)
	return struct{}{}, nil
}

// donateState streams this node's state. It needs no leader, so a mending can finish after the others have lost their quorum.
func (n *Node) donateState(w http.ResponseWriter, _ *http.Request) {
	s := n.store.Load()
	out := writerFunc(func(p []byte) (int, error) {
		if err := s.ctx.Err(); err != nil {
			return 0, err
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(snapshotIdle))
		return w.Write(p)
	})
	if err := s.view(func(r pebble.Reader) error { return writeHeaderAndState(out, snapshotHeader{}, r) }); err != nil {
		slog.Warn("sending the catalog failed", "err", err) // the receiver finds that the last frame is missing
	}
}

// mendIfOrdered runs while the node has no seat. If no donor gives its state, the next comparison brings another order.
func (n *Node) mendIfOrdered(ctx context.Context, s *store) {
	donors := n.donors.Load()
	if donors == nil {
		return
	}
	defer n.donors.Store(nil)
	slog.Error("this node's catalog differs from that of most control nodes; taking theirs")
	n.leaderless.Store(&Status{Waiting: "This node's catalog differs from the others'. It votes again once it has copied theirs."})
	for _, donor := range *donors {
		err := n.takeState(ctx, s, donor)
		if err == nil || ctx.Err() != nil {
			return
		}
		slog.Warn("copying the catalog failed", "from", donor.Name, "err", err)
	}
}

func (n *Node) takeState(ctx context.Context, s *store, donor rpc.Peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idle := time.AfterFunc(snapshotIdle, cancel)
	defer idle.Stop()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, donor.URL+statePath, nil)
	if err != nil {
		return err
	}
	resp, err := n.cfg.RPC.Do(donor, req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body := bufio.NewReader(readerFunc(func(p []byte) (int, error) {
		if full, _ := s.room(); full {
			return 0, ErrDiskFull
		}
		idle.Reset(snapshotIdle)
		return resp.Body.Read(p)
	}))
	frame, err := readFrame(body, nil)
	if err != nil {
		return err
	}
	var h snapshotHeader
	if err := cbor.Unmarshal(frame, &h); err != nil {
		return err
	}
	tail, err := s.tailAfter(h.At)
	if err != nil {
		return err
	}
	t := s.newTables()
	defer t.discard()
	if err := t.fill(ReadState(body)); err != nil {
		return err
	}
	if err = s.replace(t, h.At, h.Roster, tail...); err != nil {
		s.fail(s.check(err))
	}
	return err
}

// tailAfter returns the stored entries that follow a committed one. A log that lacks that entry has nothing committed after it.
func (s *store) tailAfter(at position) ([]*pb.Entry, error) {
	first, _ := s.FirstIndex()
	_, applied, last := s.progress()
	if at.Index == 0 || at.Index+1 < first || !termsAreNear(at.Term, applied.Term) {
		return nil, errors.New("its catalog is too old, or is of another history")
	}
	if term, _ := s.Term(at.Index); term != at.Term {
		return nil, nil
	}
	return s.Entries(at.Index+1, last.Index+1, math.MaxUint64)
}
