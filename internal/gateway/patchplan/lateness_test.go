package patchplan

import (
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/bundle"
)

func TestAPatchIsLateOnlyIfTheRestOfTheHubIsQuicker(t *testing.T) {
	for name, c := range map[string]struct {
		leader, earlier, since, progressesFor, takes time.Duration
		late                                         bool
	}{
		"it is quick":                 {takes: time.Second},
		"it alone is slow":            {earlier: time.Second / 2, takes: 2 * time.Second, late: true},
		"the leader is slow too":      {leader: time.Second, takes: 15 * time.Second},
		"the leader is a bit slow":    {leader: time.Second / 10, takes: 3 * time.Second},
		"it is far slower than that":  {leader: time.Second / 10, takes: 4 * time.Second, late: true},
		"other patches are slow too":  {earlier: 5 * time.Second, takes: 9 * time.Second},
		"it is far slower than those": {earlier: 5 * time.Second, takes: 11 * time.Second, late: true},
		"those were long ago":         {earlier: 5 * time.Second, since: time.Minute, takes: 2 * time.Second, late: true},
		"it queues on a busy stager":  {progressesFor: 20 * time.Second, takes: 21 * time.Second},
		"that stager stops":           {progressesFor: 20 * time.Second, takes: 22 * time.Second, late: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p pace
			isLate := func(takes time.Duration) bool {
				late, stops := make(chan struct{}, 1), time.Now().Add(c.progressesFor)
				progressed := func() time.Time { return time.Now().Add(min(time.Until(stops), 0)) }
				p.watch(signs{func() time.Duration { return c.leader }, progressed}, func() { late <- struct{}{} }, func() bundle.Ref {
					time.Sleep(takes)
					return bundle.Ref{Gen: 1}
				})
				return len(late) > 0
			}
			isLate(c.earlier)
			time.Sleep(c.since)
			if isLate(c.takes) != c.late {
				t.Errorf("%s: late should be %v", name, c.late)
			}
		})
	}
}
