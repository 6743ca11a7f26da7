package plan

import (
	"testing"
	"time"

	"granary/internal/format/peering"
)

// The tracker gives the server no stripe, and a source that has said hello and then offers nothing.
func TestAServerThatIsGivenNothingTurnsToTheHub(t *testing.T) {
	began := time.Unix(1, 0)
	p := New(4, 1)
	p.Want(began, []int{0, 1, 2, 3})
	orders := peering.Orders{Again: time.Second, Sources: []peering.Source{{Key: peering.Key{1}}}}
	for now := began; !p.Done(); now = now.Add(100 * time.Millisecond) {
		waited, steps := now.Sub(began), p.Next(now)
		if waited > time.Minute || len(steps.Start) > 0 && waited < 30*time.Second {
			t.Fatalf("after %v it lacks %d parts, and asks for %d", waited, p.left, len(steps.Start))
		}
		for _, s := range steps.Watch {
			p.Offered(now, s, nil)
		}
		for _, f := range steps.Start {
			p.Ended(now, f, Stored)
		}
		if steps.Announce != nil {
			p.Ordered(now, orders)
		}
	}
}

func TestAServerThatJoinsLateGivesFinishedPeersTimeToAnswer(t *testing.T) {
	began := time.Unix(1, 0)
	p := New(4, 1)
	p.Want(began, []int{0, 1, 2, 3})
	p.Next(began)
	p.Ordered(began, peering.Orders{Duties: peering.Duties{Import: peering.AllStripes, Hub: peering.AllStripes}, Needy: 1,
		Sources: []peering.Source{{Key: peering.Key{1}}}})
	if len(p.Next(began.Add(2*time.Second)).Start) > 0 || len(p.Next(began.Add(longIntroductionTime)).Start) == 0 {
		t.Error("it must wait for its source, but not for ever")
	}
}
