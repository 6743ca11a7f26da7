package consensus

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
)

// mostRefusals is enough tries for a minute. A new leader refuses a change until it has heard from enough voters.
const mostRefusals = int(time.Minute / silence)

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
	refusals := map[Change]int{}
	for clock.Sleep(ctx, silence) == nil {
		n.replacements.Range(func(name, value any) bool {
			leader, members := leaderIn([]Status{n.Status()})
			if members == nil {
				return false
			}
			call, cancel := context.WithTimeout(ctx, deadlock)
			defer cancel()
			change := value.(Change)
			_, err := reconfigure.Call(call, n.cfg.RPC, leader, change)
			if rpc.Status(err) == http.StatusConflict {
				refusals[change]++
			}
			if err == nil || refusals[change] == mostRefusals {
				slog.Warn("passed on a replacement that was made while there was no leader", "of", name, "refusal", err)
				n.replacements.CompareAndDelete(name, change)
				delete(refusals, change)
			}
			return true
		})
	}
}
