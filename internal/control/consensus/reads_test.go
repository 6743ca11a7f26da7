package consensus

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// The followers have applied a command that the leader is still applying. Nobody may see it before the leader's readers do.
func TestAReadWaitsForNoCommandAndNeverGoesBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.set("gate", "old")
	c.settle()
	leader, gate, applied := c.leader(), make(chan struct{}), make(chan error, 1)
	c.members[leader].gate.Store(&gate)
	go func() {
		_, err := c.node(leader).Propose(t.Context(), []byte("gate=new"))
		applied <- err
	}()
	follower := c.node((leader + 1) % 3)
	c.eventually("a follower to apply the command", func() (has bool) {
		_ = follower.View(func(r pebble.Reader) error { has = lookup(r, "gate") == "new"; return nil })
		return has || len(applied) > 0
	})
	shown := follower.ViewAsLeader(func(pebble.Reader) error { return nil })
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	value, err := read(ctx, c.node(leader), "gate")
	close(gate)
	switch {
	case errors.Is(<-applied, ErrNotLeader):
		t.Skip("a busy machine has moved the lead")
	case !errors.Is(shown, ErrNotLeader):
		t.Errorf("a follower has shown its state, with the error %v", shown)
	case err != nil || value != "old":
		t.Errorf("a read beside the command gave %q, %v", value, err)
	}
	c.expect("gate", "new")
}
