package faults

import (
	"fmt"
	"testing"
)

func TestAHeldShardCountsOnlyOnThreeStagersAndOnce(t *testing.T) {
	c := census{}
	for i := range uint8(wantShards - 1) {
		c.add(piece{node: fmt.Sprint("host-", i), index: i})
	}
	for _, step := range []struct {
		adds piece
		want int
	}{
		{piece{node: "stager-0", index: 29}, 29},
		{piece{node: "stager-1", index: 29}, 29},
		{piece{node: "stager-1", index: 29, path: "another attempt"}, 29},
		{piece{node: "stager-2", index: 28}, 29},
		{piece{node: "stager-2", index: 29}, 30},
		{piece{node: "stager-0", index: 28}, 30},
		{piece{node: "stager-1", index: 28}, 30},
	} {
		c.add(step.adds)
		_, onHosts := c.count(0)
		if _, got := c.countWithHeld(0); got != step.want || onHosts != 29 {
			t.Fatalf("after %+v, %d shards count, and %d on hosts", step.adds, got, onHosts)
		}
	}
}
