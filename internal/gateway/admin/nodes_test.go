package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/control/leaderapi"
)

func TestRemovalWaitsBrieflyForPiecesThatAreMoving(t *testing.T) {
	late := leaderapi.NodeStatus{Draining: true, PiecesLeft: 1}
	for name, c := range map[string]struct {
		node       leaderapi.NodeStatus
		force      bool
		movesAfter time.Duration
		left       int64
	}{
		"a late piece":      {node: late, movesAfter: 3 * time.Second},
		"a long drain":      {node: late, movesAfter: time.Minute, left: 1},
		"a forced removal":  {node: late, force: true, movesAfter: time.Millisecond, left: 1},
		"a piece is stuck":  {node: leaderapi.NodeStatus{Draining: true, PiecesLeft: 2, PiecesStuck: 1}, movesAfter: time.Millisecond, left: 2},
		"it is not drained": {node: leaderapi.NodeStatus{PiecesLeft: 1}, movesAfter: time.Millisecond, left: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			n, err := awaitRemovable(t.Context(), Removal{Force: c.force}, func() (leaderapi.NodeStatus, error) {
				if time.Since(began) >= c.movesAfter {
					return leaderapi.NodeStatus{Draining: true}, nil
				}
				return c.node, nil
			})
			if err != nil || n.PiecesLeft != c.left {
				t.Errorf("%s: %d pieces are left, and the error is %v", name, n.PiecesLeft, err)
			}
		})
	}
}
