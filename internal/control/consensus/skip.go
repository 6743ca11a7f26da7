package consensus

// A command that panics may do so on every replica, and again after every restart.
// A replica must not decide by itself to pass over it: the panic may be its alone,
// and it would then differ from the others for ever. So it stops applying, and goes
// on voting and storing entries. Once no member can have applied the command, the
// operator may have the leader log an order to skip it, which the replicas find by
// reading ahead.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/clock"
	"granary/internal/rpc"
)

// Skip is served by the leader. It takes the index of the entry that fails everywhere.
const Skip rpc.Method[uint64, struct{}] = "/v1/raft/skip"

// prefixSkipped, followed by an index, is the key that records a skipped entry. It is copied with the machine's
// state.
const prefixSkipped = 0xff

// failure is a command's panic.
type failure struct {
	index uint64
	cause any
}

func (f *failure) Error() string { return fmt.Sprintf("log entry %d fails: %v", f.index, f.cause) }

func (f *failure) advice() string {
	return fmt.Sprintf("Stopped, because %v. If every control node says so, `granary control skip %d` refuses that one change and goes on.", f, f.index)
}

// run applies a command to b. It returns a *failure if the command panics, unless a damaged store is why.
func (g *group) run(b *pebble.Batch, e *pb.Entry) (result []byte, err error) {
	defer func() {
		if g.store.ctx.Err() != nil {
			return
		}
		if cause := recover(); cause != nil {
			err = &failure{e.GetIndex(), cause}
			slog.Error("a command failed", "err", err, "stack", string(debug.Stack()))
		}
	}()
	return g.node.cfg.Machine.Apply(b, e.GetIndex(), e.GetData()[ticketSize:]), nil
}

// awaitSkip holds the failed entry until it may be skipped. If another member has
// applied it, the fault is this node's, and the error ends its process.
func (g *group) awaitSkip(e *pb.Entry, f *failure) error {
	g.current.Store(false)
	g.failure.Store(f)
	defer g.failure.Store(nil)
	for next, rounds := f.index+1, 0; clock.Sleep(g.ctx, 4*tick) == nil; {
		if _, applied, _ := g.store.progress(); applied.Index >= f.index {
			return nil // a snapshot that includes it has been installed meanwhile
		}
		for last := g.lastCommitted(); next <= last; next++ {
			later, err := g.store.entry(next)
			if err != nil {
				return err
			}
			if d, _ := directiveIn(later); d.Skip == f.index {
				slog.Warn("skipping a command, as the operator ordered", "index", f.index)
				_, err := g.apply([]*pb.Entry{e}, true)
				return err
			}
		}
		// A member that is past the entry may just have read the order to skip it sooner than this node. So this node
		// gives up only after it has seen such a member five times.
		if name := g.whoApplied(f.index); name != "" {
			rounds++
			if rounds == 5 {
				return fmt.Errorf("%w, although %s has applied it. If that happens again, start this node on an empty folder", f, name)
			}
		}
	}
	return nil
}

// lastCommitted is the index up to which the stored entries are known to be committed.
// Until the store has one of the leader's term, it may hold entries that are about to be replaced.
func (g *group) lastCommitted() uint64 {
	var st raft.BasicStatus
	g.do(func() { st = g.raft.BasicStatus() })
	_, _, last := g.store.progress()
	index := min(st.GetCommit(), last.Index)
	if term, err := g.store.Term(index); err != nil || term != st.GetTerm() {
		return 0
	}
	return index
}

func (g *group) askMembers(ctx context.Context) (members []rpc.Peer, statuses []Status) {
	g.do(func() { members = g.conf.Seats.roster() })
	return members, ReadStatuses(ctx, g.node.cfg.RPC, members)
}

// whoApplied names a member that is past the entry, if one answers.
func (g *group) whoApplied(index uint64) string {
	_, statuses := g.askMembers(g.ctx)
	if i := slices.IndexFunc(statuses, func(st Status) bool { return st.Applied >= index }); i >= 0 {
		return statuses[i].Self
	}
	return ""
}

// orderSkip logs the order to skip an entry. It needs an answer from every member, because one that is silent may
// have applied the command and acknowledged it.
func (n *Node) orderSkip(ctx context.Context, index uint64) (none struct{}, err error) {
	g := n.group.Load()
	if g == nil {
		return none, ErrNotLeader
	}
	if f := g.failure.Load(); f == nil || f.index != index {
		return none, refuse("entry %d is not failing on the leader, %s", index, n.cfg.Self)
	}
	members, statuses := g.askMembers(ctx)
	for _, p := range members {
		i := slices.IndexFunc(statuses, func(st Status) bool { return st.Self == p.Name })
		if i < 0 {
			return none, refuse("%s does not answer, and may have applied entry %d. Start it on its own folder, or on an empty one only if that is lost", p.Name, index)
		} else if statuses[i].Applied >= index {
			return none, refuse("%s has applied entry %d, so it must not be skipped", p.Name, index)
		}
	}
	err = ErrNotLeader
	g.do(func() {
		if g.raft.BasicStatus().RaftState == raft.StateLeader {
			err = g.direct(directive{Skip: index})
		}
	})
	return none, err
}

// confirmSkip runs when the order itself is applied. It has the log dropped up to there, so that
// no node replays the skipped command under a release in which it would succeed.
func (g *group) confirmSkip(index uint64) error {
	var skipped bool
	if err := get(g.store.db, numbered(prefixSkipped, index), &skipped); err != nil {
		return err
	}
	if !skipped {
		g.store.damaged(errors.New("it applied a command that the other control nodes skipped"))
		return nil
	}
	g.skipped = true
	return nil
}
