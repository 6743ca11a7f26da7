package consensus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"granary/internal/rpc"
)

const join rpc.Method[joinRequest, config] = "/v1/raft/join"

type joinRequest struct {
	Name    string
	ID      uint64
	Applied position
	Lineage *Lineage `cbor:",omitempty"`
}

// admit seats a restarted node as a learner. The entry that does so is proposed after the restart, and is committed
// without that node's help. So a deposed leader cannot admit it, and a leader that does has every committed entry.
func (n *Node) admit(ctx context.Context, req joinRequest) (conf config, err error) {
	if err := n.checkAddress(ctx, req); err != nil {
		return conf, err
	}
	own, err := n.lineage(n.store.Load())
	if err != nil {
		return conf, err
	}
	return n.changeSeats(ctx, func(g *group, ss seats) (seats, error) {
		i := ss.named(req.Name)
		if i < 0 || ss[i].Voter == g.id {
			return nil, rpc.Errorf(http.StatusForbidden, "%s is not a member; add it with `granary control add` or `granary control replace`", req.Name)
		}
		if req.Lineage.forksFrom(own) || !g.store.mayFollow(req.Applied) {
			return nil, rpc.Errorf(http.StatusConflict, "the folder of %s holds changes that this cluster does not have; stop it, move the folder away and start it again", req.Name)
		}
		if ss[i].Voter != req.ID {
			ss[i].Learner = req.ID
		}
		return ss, nil
	})
}

// checkAddress refuses a member that is not the process at its seat's address. A machine that was replaced under its name may
// boot again, and would take the seat from its successor time after time.
func (n *Node) checkAddress(ctx context.Context, req joinRequest) error {
	var peer rpc.Peer
	if _, err := n.asLeader(func(g *group, _ *tenure) error {
		if i := g.conf.Seats.named(req.Name); i >= 0 {
			peer = g.conf.Seats[i].Peer
		}
		return nil
	}); err != nil || peer.Name == "" {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if r, err := ask.Call(ctx, n.cfg.RPC, peer, struct{}{}); err != nil || r.ID != req.ID {
		return refuse("%s", notAtItsSeat(peer))
	}
	return nil
}

func notAtItsSeat(p rpc.Peer) string {
	return fmt.Sprintf("The seat of %s is at %s, where this node does not answer. If it was replaced, stop it. "+
		"If it has moved, run `granary control replace %[1]s %[1]s=ADDR`.", p.Name, p.URL)
}

// mayFollow reports whether the log may have gone on from the entry. Of one that has been dropped, it knows only whether its term
// is of the same history.
func (s *store) mayFollow(at position) bool {
	term, err := s.Term(at.Index)
	if !errors.Is(err, raft.ErrCompacted) {
		return term == at.Term
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return at.Index == 0 || termsAreNear(at.Term, s.base.Term)
}

// changeSeats proposes the seats that edit returns, again and again, until edit finds nothing left to change.
func (n *Node) changeSeats(ctx context.Context, edit func(*group, seats) (seats, error)) (conf config, err error) {
	for {
		applied, done := n.Applied(), false
		ten, err := n.asLeader(func(g *group, _ *tenure) error {
			next, err := edit(g, slices.Clone(g.conf.Seats))
			if err != nil {
				return err
			}
			conf, done = g.conf, slices.Equal(next, g.conf.Seats)
			if !done {
				g.proposeSeats(next)
			}
			return nil
		})
		if err != nil || done {
			return conf, err
		}
		if _, err := await(ctx, ten, applied); err != nil {
			return conf, err
		}
	}
}

// takesChange reports whether no change of the members is under way.
func (g *group) takesChange() bool { return !g.tenure.changing && len(g.conf.Outgoing) == 0 }

// hasStored reports whether the applied list of members is that of the seats.
func (g *group) hasStored(ss seats) bool {
	g.store.mu.RLock()
	defer g.store.mu.RUnlock()
	return slices.Equal(g.store.roster, ss.roster())
}

// proposeSeats does nothing while another change is under way, as next would not include it.
func (g *group) proposeSeats(next seats) {
	if g.takesChange() {
		g.tenure.changing = g.raft.ProposeConfChange(g.conf.Seats.changeTo(next)) == nil
	}
}

// tendMembers is the leader's work at each tick. It sets the cluster's time, gives each learner that has caught up its
// seat's vote, and logs the list of members if a roll call changed that. Once in each election timeout, it hands over
// the lead if this node's disk is full.
func (g *group) tendMembers() {
	ten := g.tenure
	if ten == nil {
		return
	}
	g.setClock()
	next := slices.Clone(g.conf.Seats)
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if i := next.holding(id); pr.IsLearner && i >= 0 && g.answering(id) && pr.Match >= max(ten.caughtUp, g.conf.Index) {
			next[i].Voter, next[i].Learner = id, 0
		}
	})
	if ten.age%electionTicks == 0 {
		status := g.raft.BasicStatus()
		ten.caughtUp = status.GetCommit()
		if g.full.Load() {
			g.handOver(anyone)
		}
	}
	ten.age++
	if !slices.Equal(next, g.conf.Seats) || !g.hasStored(next) {
		g.proposeSeats(next)
	}
}

// answering reports whether id was heard from within an election timeout.
func (g *group) answering(id uint64) bool {
	return id == g.id || time.Since(g.contacts[id].at) < electionTicks*tick
}

// outOfRoom reports whether full disks keep this leader from committing.
func (g *group) outOfRoom() bool {
	voters, _ := g.conf.Seats.ids()
	need := quorum(len(voters))
	roomy := slices.DeleteFunc(voters, func(id uint64) bool { return g.contacts[id].full })
	return g.full.Load() || len(roomy) < need
}
