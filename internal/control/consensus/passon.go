package consensus

import (
	"context"
	"log/slog"
	"net/http"

	"granary/internal/clock"
	"granary/internal/rpc"
)

// keepForLeader notes a replacement for passOn. The seats already show any earlier one.
func (n *Node) keepForLeader(change Change, ss seats) {
	old := ss.named(change.Old)
	if old < 0 || change.New.Name == "" {
		return
	}
	change.OnlyAsLeader, change.OnlyAt = true, ss[old].Peer.URL
	if earlier, ok := n.replacements.Load(change.Old); ok {
		change.OnlyAt = earlier.(Change).OnlyAt
	}
	n.replacements.Store(change.Old, change)
}

// passOn gives the leader the replacements that this node took while there was none, until ctx ends. A roll call makes them
// itself, but an ordinary election does not.
func (n *Node) passOn(ctx context.Context) {
	for clock.Sleep(ctx, silence) == nil {
		n.replacements.Range(func(name, value any) bool {
			leader, members := leaderIn([]Status{n.Status()})
			if members == nil {
				return false
			}
			call, cancel := context.WithTimeout(ctx, deadlock)
			defer cancel()
			_, err := reconfigure.Call(call, n.cfg.RPC, leader, value.(Change))
			if status := rpc.Status(err); err != nil && (status == 0 || status == http.StatusMisdirectedRequest) {
				return false
			}
			if err != nil {
				slog.Error("the leader refuses a replacement that was made while there was none", "of", name, "err", err)
			}
			n.replacements.CompareAndDelete(name, value)
			return true
		})
	}
}
