package consensus

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
)

// mostRefusals is enough tries for a minute. A new leader refuses a change until it has heard from enough voters.
const mostRefusals = int(time.Minute / silence)

// replacements are those that a node took while there was no leader, oldest first.
type replacements struct {
	mu      sync.Mutex
	changes []Change
}

// add notes a replacement for passOn. The seats already show any earlier one.
func (r *replacements) add(change Change, ss seats) {
	old := ss.named(change.Old)
	if old < 0 || change.New.Name == "" {
		return
	}
	change.OnlyAsLeader, change.OnlyAt = true, ss[old].Peer.URL
	r.mu.Lock()
	defer r.mu.Unlock()
	r.changes = append(r.changes, change)
}

// due leaves out each replacement that corrects an earlier one, since the leader would find nothing to replace yet.
func (r *replacements) due() (due []Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, change := range r.changes {
		if !slices.ContainsFunc(r.changes[:i], func(earlier Change) bool { return earlier.New.Name == change.Old }) {
			due = append(due, change)
		}
	}
	return due
}

func (r *replacements) remove(change Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.Index(r.changes, change)
	r.changes = slices.Delete(r.changes, i, i+1)
}

// passOn gives the leader the replacements that this node took while there was none, until ctx ends. A roll call makes them
// itself, but an ordinary election does not.
func (n *Node) passOn(ctx context.Context) {
	refusals := map[Change]int{}
	for clock.Sleep(ctx, silence) == nil {
		for _, change := range n.replacements.due() {
			leader, members := leaderIn([]Status{n.Status()})
			if members == nil {
				break
			}
			call, cancel := context.WithTimeout(ctx, deadlock)
			_, err := reconfigure.Call(call, n.cfg.RPC, leader, change)
			cancel()
			if rpc.Status(err) == http.StatusConflict {
				refusals[change]++
			}
			if err == nil || refusals[change] == mostRefusals {
				slog.Warn("passed on a replacement that was made while there was no leader", "of", change.Old, "refusal", err)
				n.replacements.remove(change)
				delete(refusals, change)
			}
		}
	}
}
