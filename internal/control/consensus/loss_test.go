package consensus

import (
	"context"
	"errors"
	"testing"

	"granary/internal/rpc"
)

// The era of the loss elects nobody. A copy of a survivor's folder stands for an empty node that has caught up.
func TestALossOutlivesItsEraAndAllowsNoElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.set("k", "v")
	c.settle()
	c.set("synced", "v")
	c.kill(0, 1, 2)
	c.wipe(0, 1)
	c.mute("control-2")
	c.start(0, 1, 2)
	c.expectWait(2, "--accept-loss")
	c.eventually("the era of the loss", func() bool {
		err := c.reconfigureWithin(Change{Old: "control-0", AcceptLoss: true}, 0)
		return errors.Is(err, ErrNotInForce) && c.node(2).Era() != 0
	})
	c.kill(0, 1, 2)
	c.mute("")
	c.start(0, 1, 2)
	c.expectWait(2, "--accept-loss")

	c.kill(0, 1, 2)
	c.members[0].fs = c.copyDisk(2)
	c.start(0, 1, 2)
	c.onLeader("the first commands", func(ctx context.Context, n *Node) error { return n.awaitOpening(ctx) })
	c.expect("loss", "accepted")

	client := rpc.NewClient(c.secret, "operator")
	defer client.Close()
	c.eventually("the loss to be told", func() bool { return ReadLoss(t.Context(), client, c.peers).Era != 0 })
}

func TestARollCallInheritsTheLatestLoss(t *testing.T) {
	first, rival, second := Loss{Era: 1, Term: 2 * termJump}, Loss{Era: 2, Term: 2*termJump + 1}, Loss{Era: 3, Term: 4 * termJump}
	short, long := position{1, 1}, position{1, 2}
	for name, s := range map[string]struct {
		a, b report
		want Loss
	}{
		"only the shorter log has one": {report{Last: long}, report{Last: short, Loss: first}, first},
		"one came after the other":     {report{Last: long, Loss: first}, report{Last: short, Loss: second}, second},
		"one never took effect":        {report{Last: long, Loss: first}, report{Last: short, Loss: rival}, first},
		"its folder has no log":        {report{Last: long}, report{Loss: first}, Loss{}},
	} {
		a, b := rpc.Peer{Name: "a"}, rpc.Peer{Name: "b"}
		for _, roster := range [][]rpc.Peer{{a, b}, {b, a}} {
			if got := (rollCall{roster: roster, reports: map[rpc.Peer]report{a: s.a, b: s.b}}).loss(config{}); got != s.want {
				t.Errorf("if %s, it inherits %+v", name, got)
			}
		}
	}
}
