package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// ticketSize is the length of the ticket: a number in front of each command, by which the leader finds who waits
// for the result.
const ticketSize = 8

// tenure is one node's time as leader in one Raft term. It starts when the term's first entry has been applied.
type tenure struct {
	term uint64
	ctx  context.Context
	end  context.CancelFunc

	opening uint64        // the ticket of the last command from Config.AfterRollCall, or zero
	opened  chan struct{} // closed once that is applied

	tickets   uint64
	proposals map[uint64]chan []byte

	// One confirmation is in flight at a time. Callers only ever join the next one.
	inFlight, next chan struct{}

	findings findings

	changing bool   // a membership change is proposed and not yet applied
	caughtUp uint64 // a learner that holds this entry may vote
	age      int    // in ticks
}

// answer starts a tenure at the term's first entry, and afterwards hands results to proposers.
func (g *group) answer(e *pb.Entry, result []byte) {
	if st := g.raft.BasicStatus(); st.RaftState != raft.StateLeader || st.GetTerm() != e.GetTerm() {
		return
	}
	switch ten := g.tenure; {
	case ten == nil:
		// The age starts at 1, because at age 0 the call of tendMembers below could hand over the lead at once.
		g.tenure = &tenure{term: e.GetTerm(), proposals: map[uint64]chan []byte{}, caughtUp: e.GetIndex(), age: 1}
		g.tenure.ctx, g.tenure.end = context.WithCancel(g.ctx)
		if err := get(g.store.db, keyFindings, &g.tenure.findings); err != nil {
			g.store.damaged(err)
		}
		g.tendMembers() // it logs the list of members if that is new, which must come before any command
		g.proposeAfterRollCall()
		g.leads.Store(true)
		g.node.elected.fire()
		slog.Info("leading", "term", e.GetTerm())
		tenures.Inc()
		leading.Set(1)
	case len(e.GetData()) == 0 || e.GetType() != pb.EntryNormal:
		ten.changing = false // Raft turns a change that it refuses into an empty entry
	default:
		ticket := binary.BigEndian.Uint64(e.GetData())
		ten.proposals[ticket] <- result
		delete(ten.proposals, ticket)
		if ticket == ten.opening {
			close(ten.opened)
		}
	}
}

func (g *group) proposeAfterRollCall() {
	ten := g.tenure
	ten.opened = make(chan struct{})
	if after := g.node.cfg.AfterRollCall; after != nil && g.conf.NewestLog.Index > 0 {
		for _, cmd := range after(g.era, g.conf.loss(), g.store.db) {
			ten.tickets++
			if g.raft.Propose(append(binary.BigEndian.AppendUint64(nil, ten.tickets), cmd...)) == nil {
				ten.proposals[ten.tickets], ten.opening = make(chan []byte, 1), ten.tickets
			}
		}
	}
	if ten.opening == 0 {
		close(ten.opened)
	}
}

// awaitOpening returns once the commands from Config.AfterRollCall have been applied.
func (n *Node) awaitOpening(ctx context.Context) error {
	ten, err := n.asLeader(func(*group, *tenure) error { return nil })
	if err == nil {
		_, err = await(ctx, ten, ten.opened)
	}
	return err
}

func (g *group) endTenure() {
	if g.tenure != nil {
		g.leads.Store(false)
		g.tenure.end()
		g.tenure = nil
		leading.Set(0)
	}
}

// asLeader runs f under Raft's lock if the node is in a tenure.
func (n *Node) asLeader(f func(*group, *tenure) error) (*tenure, error) {
	var ten *tenure
	err := ErrNotLeader
	if g := n.group.Load(); g != nil {
		g.do(func() {
			if ten = g.tenure; ten != nil {
				err = f(g, ten)
			}
		})
	}
	return ten, err
}

// await receives from ch, unless the tenure or ctx ends first.
func await[T any](ctx context.Context, ten *tenure, ch <-chan T) (v T, err error) {
	select {
	case v = <-ch:
		return v, nil
	case <-ten.ctx.Done():
		return v, ErrNotLeader
	case <-ctx.Done():
		return v, ctx.Err()
	}
}

// Propose commits and applies cmd on the leader, and returns its result.
// Proposals made during one sync of the log share the next.
func (n *Node) Propose(ctx context.Context, cmd []byte) ([]byte, error) {
	if len(cmd) > MaxCommand {
		return nil, fmt.Errorf("a catalog command of %d bytes is over the limit of %d", len(cmd), MaxCommand)
	}
	data, result := append(make([]byte, ticketSize, ticketSize+len(cmd)), cmd...), make(chan []byte, 1)
	ten, err := n.asLeader(func(g *group, ten *tenure) error {
		if g.raft.BasicStatus().LeadTransferee != raft.None || g.failure.Load() != nil {
			return ErrNotLeader
		}
		if g.outOfRoom() {
			return ErrDiskFull
		}
		ten.tickets++
		binary.BigEndian.PutUint64(data, ten.tickets)
		if len(ten.proposals) >= maxProposals || g.raft.Propose(data) != nil {
			return ErrBusy
		}
		ten.proposals[ten.tickets] = result
		return nil
	})
	if err != nil {
		return nil, err
	}
	return await(ctx, ten, result)
}

// Confirm returns once a quorum has said, after the call began, that this node leads. ViewAsLeader then has every command whose
// result or effect anybody had seen before the call.
//
// It does not wait for commands that are committed and have yet to be applied, so reads do not queue behind them. Nobody has seen
// those: results and views come only from a leader's applied state, and a tenure starts with all that earlier leaders have applied.
func (n *Node) Confirm(ctx context.Context) error {
	var confirmed chan struct{}
	ten, err := n.asLeader(func(g *group, ten *tenure) error {
		if ten.next == nil {
			ten.next = make(chan struct{})
		}
		confirmed = ten.next
		g.startConfirmation()
		return nil
	})
	if err == nil {
		_, err = await(ctx, ten, confirmed)
	}
	return err
}

// ViewAsLeader is View, but fails with ErrNotLeader outside a tenure. A follower may have applied more than its leader has, and
// whoever saw that would see the state go back with their next read.
func (n *Node) ViewAsLeader(f func(pebble.Reader) error) error {
	g := n.group.Load()
	if g == nil || !g.current.Load() {
		return ErrNotLeader
	}
	return g.store.view(func(r pebble.Reader) error {
		if !g.leads.Load() { // A tenure ends before any entry of a later one is applied, so the snapshot has none.
			return ErrNotLeader
		}
		return f(r)
	})
}

// startConfirmation asks a quorum whether this node still leads, unless that is being asked already. It needs no
// retry, as every heartbeat repeats the question.
func (g *group) startConfirmation() {
	if ten := g.tenure; ten.inFlight == nil && ten.next != nil {
		ten.inFlight, ten.next = ten.next, nil
		g.raft.ReadIndex(nil)
	}
}

func (g *group) confirmed() {
	if ten := g.tenure; ten != nil {
		close(ten.inFlight)
		ten.inFlight = nil
		g.startConfirmation()
	}
}

// Lead runs f for each tenure as leader, until ctx ends. The context given to f ends with the tenure.
// The commands from Config.AfterRollCall have been applied by then.
func (n *Node) Lead(ctx context.Context, f func(ctx context.Context)) {
	for ctx.Err() == nil {
		elected := n.elected.next()
		if ten, err := n.asLeader(func(*group, *tenure) error { return nil }); err == nil {
			during, cancel := context.WithCancel(ctx)
			unhook := context.AfterFunc(ten.ctx, cancel)
			if _, err := await(ctx, ten, ten.opened); err == nil {
				f(during)
			}
			<-during.Done()
			unhook()
			continue
		}
		select {
		case <-elected:
		case <-ctx.Done():
		}
	}
}
