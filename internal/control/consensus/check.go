package consensus

// The routine comparison takes an hour to go round a large catalog. A copy that the leader made meanwhile could carry a
// difference to new disks, which would then outvote the replicas that are right, or into a backup. So the leader compares all of
// its catalog whenever it copies it.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"granary/internal/clock"
)

// checkPatience is how long a check tries one range while the nodes that could confirm it answer, and give no digest.
const checkPatience = time.Minute

// ErrDiffers means that the leader's catalog differs from other nodes', to which it is handing the lead.
var ErrDiffers = errors.New("the leader's catalog differs from that of other control nodes")

// CheckCatalog compares every range, and fails with ErrDiffers if this node is outvoted in one.
//
// It does not fail for want of others to compare with, since they may be waiting for the very copy that it would hold up. Nor does
// it while a full disk keeps the log from growing, since a copy may be the way to a larger one.
func (n *Node) CheckCatalog(ctx context.Context) error {
	isConfirmed := func(c Comparison) bool { return len(c.Agree) >= 2 && slices.Contains(c.Agree, n.cfg.Self) }
	isEnough := func(c Comparison) bool { return len(c.Differ) == 0 && c.isDecided() && isConfirmed(c) }
	var from []byte
	for advanced := time.Now(); ctx.Err() == nil; {
		if witnesses, err := n.witnesses(); err != nil || witnesses < 2 || n.Version() < compareSince {
			return err
		}
		c, err := n.compareRangeUntil(ctx, from, isEnough)
		n.pursue(c)
		switch {
		case c.outvotes(n.cfg.Self):
			n.HandOver(c.Agree)
			return ErrDiffers
		case isConfirmed(c) && c.Next == nil:
			return nil
		case isConfirmed(c):
			from, advanced = c.Next, time.Now()
		case errors.Is(err, ErrDiskFull) || time.Since(advanced) > checkPatience:
			slog.Warn("copying a catalog that no other control node has confirmed", "err", err)
			return nil
		default:
			clock.Sleep(ctx, tick)
		}
	}
	return ctx.Err()
}

// witnesses counts the other members that have room and are not waiting for a copy of this leader's catalog. One that is silent
// counts while Raft still sends it entries, since it may only be slow. It fails if this node no longer leads, as another check may have caused.
func (n *Node) witnesses() (count int, err error) {
	g := n.group.Load()
	if g == nil {
		return 0, ErrNotLeader
	}
	err = ErrNotLeader
	g.do(func() {
		if g.raft.BasicStatus().RaftState == raft.StateLeader {
			err = nil
		}
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
			if id != g.id && !g.contacts[id].full && pr.State != tracker.StateSnapshot && (pr.State == tracker.StateReplicate || g.answering(id)) {
				count++
			}
		})
	})
	return count, err
}
