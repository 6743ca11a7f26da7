package patchplan

import (
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/bundle"
)

func TestAPatchIsLateOnlyIfTheRestOfTheHubIsQuicker(t *testing.T) {
	for name, c := range map[string]struct {
		leader, earlier, since, takes time.Duration
		late                          bool
	}{
		"it is quick":                 {takes: time.Second},
		"it alone is slow":            {earlier: time.Second / 2, takes: 2 * time.Second, late: true},
		"the leader is slow too":      {leader: time.Second, takes: 15 * time.Second},
		"the leader is a bit slow":    {leader: time.Second / 10, takes: 3 * time.Second},
		"it is far slower than that":  {leader: time.Second / 10, takes: 4 * time.Second, late: true},
		"other patches are slow too":  {earlier: 5 * time.Second, takes: 9 * time.Second},
		"it is far slower than those": {earlier: 5 * time.Second, takes: 11 * time.Second, late: true},
		"those were long ago":         {earlier: 5 * time.Second, since: time.Minute, takes: 2 * time.Second, late: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p pace
			isLate := func(takes time.Duration) bool {
				late := make(chan struct{}, 1)
				p.watch(func() time.Duration { return c.leader }, func() { late <- struct{}{} }, func() bundle.Ref {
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
