package consensus

import (
	"fmt"
	"testing"
	"time"

	"granary/internal/clock"
	"granary/internal/rpc"
)

func TestTheLeaderKnowsTheTimeOnlyFromAMajorityOfAllControlNodes(t *testing.T) {
	const day = 24 * time.Hour
	t.Cleanup(func() { clock.Follow(clock.ReadWall()) })
	g := &group{node: &Node{cfg: Config{Self: "control-0"}}, clocks: map[string]clock.Reading{}}
	for i := range 5 {
		g.conf.Seats = append(g.conf.Seats, seat{Peer: rpc.Peer{Name: fmt.Sprint("control-", i)}})
	}
	for _, step := range []struct {
		others  []time.Duration // how far ahead each is; the leader's own clock is right
		want    time.Duration
		guessed bool
	}{
		{[]time.Duration{day, day}, day, true},
		{[]time.Duration{day, day, 0, 0}, 0, false},
		{[]time.Duration{day, day}, 0, false},
		{[]time.Duration{day, 2 * day, 3 * day, 0}, 0, false},
		{[]time.Duration{day, day, day, 0}, day, false},
	} {
		clear(g.clocks)
		for i, ahead := range step.others {
			g.clocks[fmt.Sprint("control-", i+1)] = clock.Read(time.Now().Add(ahead), time.Now())
		}
		g.setClock()
		if got := time.Until(clock.Now()); (got-step.want).Abs() > clock.Tolerance || g.node.TimeGuessed() != step.guessed {
			t.Errorf("with %v the time is %v ahead, and guessed is %v", step.others, got, g.node.TimeGuessed())
		}
	}
}
