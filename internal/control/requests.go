package control

// This file serves the catalog's commands and queries to other nodes.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/rpc"
)

var requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{Name: "granary_catalog_request_seconds",
	Help: "Time to answer a catalog command or query.", Buckets: prometheus.ExponentialBuckets(0.0005, 4, 8)}, []string{"op"})

// propose checks that the caller may send a command, puts it in the log, and returns its result.
func (n *Node) propose(ctx context.Context, e catalog.Entry) (reply catalog.Reply, _ error) {
	if err := n.viewAsLeader(func(v *catalog.View) (err error) {
		if err := checkFloor(v, e.Op); err != nil {
			return err
		}
		if err = e.Admit(v.Version()); err == nil {
			e.Request, err = n.permit(v, rpc.From(ctx), e.Request)
		}
		if rpc.Status(err) == http.StatusForbidden {
			err = catalog.Refuse(catalog.Forbidden, "%v", err)
		}
		if err != nil {
			reply = v.Reply(nil, err)
		}
		return nil
	}); err != nil || reply.Err != nil {
		return reply, elsewhere(err)
	}
	if refusal, err := n.checkUser(ctx, e); refusal != nil || err != nil {
		return *cmp.Or(refusal, &reply), err
	}
	checked, err := n.checkSignIn(ctx, e.Request)
	if err != nil {
		return n.refuse(err)
	}
	e.Request = checked
	defer prometheus.NewTimer(requestSeconds.WithLabelValues(e.Op)).ObserveDuration()
	if _, err := n.awaitDown(ctx); err != nil { // this must not wait in a turn, and ConfirmPieces needs the same first look
		return reply, elsewhere(err)
	}
	era, command := n.Raft.Era(), e.Decoded()
	defer n.topics.tell(command)
	if err := n.upkeep.AwaitRestarts(ctx, command); err != nil {
		return reply, elsewhere(err)
	}
	if err := n.upkeep.ConfirmPieces(ctx, command); err != nil {
		return reply, elsewhere(err)
	}
	try := func(ctx context.Context, allowance catalog.Work) (reply catalog.Reply, _ error) {
		if n.Raft.Era() != era { // commands may have been lost since the pieces were confirmed
			return reply, consensus.ErrNotLeader
		}
		// This is read before the time, because it turns false only after the time has been corrected. In the other
		// order, a guessed time could be logged as an agreed one.
		e.TimeGuessed = n.Raft.TimeGuessed()
		e.Time, e.Allowance = clock.Now().UTC().Truncate(time.Millisecond), allowance
		var known bool
		if e.Down, known = n.upkeep.Down(); !known && n.atFloor() { // below the floor nobody looks
			return reply, consensus.ErrNotLeader
		}
		raw, err := n.Raft.Propose(ctx, catalog.Marshal(e))
		if err == nil {
			err = catalog.Unmarshal(raw, &reply)
		}
		return reply, err
	}
	reply, err = n.turns.command(ctx, e, try)
	if reply.Versions.Names == reply.Versions.LastCommand { // also if its outcome is unknown
		n.topics.tell(catalog.GetNames{})
	}
	return reply, elsewhere(err)
}

// refuse answers with the error as the catalog's own refusal if it is one, and otherwise has the caller try again.
func (n *Node) refuse(refusal error) (reply catalog.Reply, _ error) {
	if catalog.CodeOf(refusal) == "" {
		return reply, elsewhere(refusal)
	}
	err := n.viewAsLeader(func(v *catalog.View) error {
		reply = v.Reply(nil, refusal)
		return nil
	})
	return reply, elsewhere(err)
}

// query answers from a state that has every command which anybody had heard of before the call.
func (n *Node) query(ctx context.Context, req catalog.Request) (reply catalog.Reply, _ error) {
	if err := mayAsk(rpc.From(ctx), req.Op); err != nil {
		return reply, err
	}
	defer prometheus.NewTimer(requestSeconds.WithLabelValues(req.Op)).ObserveDuration()
	down, err := n.confirm(ctx)
	if err != nil {
		return reply, err
	}
	return n.answer(ctx, n.viewAsLeader, req, down)
}

// confirm makes sure that this node still leads, and returns the nodes that are down.
func (n *Node) confirm(ctx context.Context) ([]catalog.NodeID, error) {
	if err := n.Raft.Confirm(ctx); err != nil {
		return nil, elsewhere(err)
	}
	down, err := n.awaitDown(ctx)
	return down, elsewhere(err)
}

// awaitDown returns the nodes that are down. If this node has only just been elected, it waits until that is known.
func (n *Node) awaitDown(ctx context.Context) ([]catalog.NodeID, error) {
	for {
		if down, known := n.upkeep.Down(); known || !n.atFloor() { // below the floor nobody looks
			return down, nil
		}
		if s := n.Raft.Status(); s.Leader != s.Self {
			return nil, consensus.ErrNotLeader
		}
		if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
			return nil, err
		}
	}
}

// peek answers from this node's state, without checking that it is the latest.
func (n *Node) peek(ctx context.Context, req catalog.Request) (catalog.Reply, error) {
	return n.peekIn(ctx, n.view, req)
}

// viewer is Node.view or Node.viewAsLeader.
type viewer func(func(*catalog.View) error) error

func (n *Node) peekIn(ctx context.Context, view viewer, req catalog.Request) (catalog.Reply, error) {
	if err := mayAsk(rpc.From(ctx), req.Op); err != nil {
		return catalog.Reply{}, err
	}
	down, _ := n.upkeep.Down()
	return n.answer(ctx, view, req, down)
}

// answer runs a query on this node's state.
func (n *Node) answer(ctx context.Context, view viewer, req catalog.Request, down []catalog.NodeID) (catalog.Reply, error) {
	reply, err := n.turns.query(ctx, req, func(_ context.Context, allowance catalog.Work) (catalog.Reply, error) {
		return n.answerWithin(view, req, down, allowance)
	})
	return reply, elsewhere(err)
}

func (n *Node) answerWithin(view viewer, req catalog.Request, down []catalog.NodeID, allowance catalog.Work) (reply catalog.Reply, _ error) {
	err := view(func(v *catalog.View) error {
		if err := checkFloor(v, req.Op); err != nil {
			return err
		}
		reply = catalog.AnswerWithin(v.Knowing(down), req, allowance)
		return nil
	})
	reply.Era = n.Raft.Era()
	return reply, err
}

// elsewhere turns an error into one that makes the caller try again, since another control node may be able to
// serve it.
func elsewhere(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, consensus.ErrNotLeader):
		return remote.ErrNotLeader
	}
	return rpc.Errorf(http.StatusServiceUnavailable, "%v", err)
}
