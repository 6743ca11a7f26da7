package consensus

// The routine comparison takes an hour to go round a large catalog. A copy that the leader made meanwhile could carry a
// difference to new disks, which would then outvote the replicas that are right, or into a backup. So the leader compares all of
// its catalog whenever it copies it.

import (
	"context"
	"errors"
	"slices"
	"time"
)

// ErrDiffers means that the leader's catalog differs from other nodes', to which it is handing the lead.
var ErrDiffers = errors.New("the leader's catalog differs from that of other control nodes")

// CheckCatalog compares every range, and fails with ErrDiffers if this node is outvoted in one.
//
// It does not fail for want of others to compare with, since they may be waiting for the very copy that it would hold up.
func (n *Node) CheckCatalog(ctx context.Context) error {
	n.awaitTenure(ctx)
	confirms := func(c Comparison) bool {
		return len(c.Differ) == 0 && c.isDecided() && slices.Contains(c.Agree, n.cfg.Self)
	}
	for from := []byte(nil); ; {
		c, err := n.compareRangeUntil(ctx, from, confirms)
		n.pursue(c)
		if c.outvotes(n.cfg.Self) {
			n.HandOver(c.Agree)
			return ErrDiffers
		} else if err != nil || c.Next == nil {
			return ctx.Err()
		}
		from = c.Next
	}
}

// awaitTenure gives a node that has just been elected a moment to commit its first entry.
func (n *Node) awaitTenure(ctx context.Context) {
	elected := n.elected.next()
	if _, err := n.asLeader(func(*group, *tenure) error { return nil }); err != nil {
		select {
		case <-elected:
		case <-time.After(askTimeout):
		case <-ctx.Done():
		}
	}
}
