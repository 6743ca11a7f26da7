package consensus

import (
	"fmt"
	"testing"
)

// A node that stops before its log names the members takes the cluster for new when it starts again. The others must not believe it.
func TestANodeThatStoppedJustAfterTheFoundingHidesNoLoss(t *testing.T) {
	t.Parallel()
	for _, wiped := range [][]int{{}, {0}, {0, 1}} {
		t.Run(fmt.Sprint(len(wiped), " disks are lost"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			c.mute(c.peers[4].Name)
			for i := range 5 {
				c.boot(i, true, c.peers)
			}
			c.set("k", "saved")
			c.kill(4)
			c.settle()
			c.kill(0, 1, 2, 3)
			c.mute("")
			c.wipe(wiped...)
			c.boot(4, true, c.peers)
			c.eventually("the node to take the cluster for new", func() bool {
				r := c.node(4).waiting.Load()
				return r != nil && r.Founding
			})
			c.start(0, 1, 2, 3)
			if empty := len(wiped) + 1; empty >= quorum(5) {
				c.expectWait(3, "--accept-loss")
				return
			}
			c.expect("k", "saved")
			c.settle()
		})
	}
}
