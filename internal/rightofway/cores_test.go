package rightofway

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestCoresAreFullUntilHalfOfThemAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var now usage
		c := cores{read: func() (usage, error) { return now, nil }}
		if !c.areFull() {
			t.Error("they are free before anything is known")
		}
		all := sampleEvery.Seconds() * float64(runtime.GOMAXPROCS(0))
		for i, sample := range []struct {
			idle, own float64 // as shares
			full      bool
		}{
			{0.9, 0.1, false}, {0.3, 0.7, false},
			{0, 0.1, true}, // other processes have them
			{0.3, 0.7, true}, {0.6, 0.4, false},
			{5, 1, true}, // a quota is used up
		} {
			time.Sleep(sampleEvery)
			now = usage{now.idle + sample.idle*all, now.own + sample.own*all}
			if c.areFull() != sample.full {
				t.Errorf("after sample %d, full is not %v", i, sample.full)
			}
		}
	})
}

func TestUsageComesFromTheKernel(t *testing.T) {
	for {
		if u, err := readUsage(); err != nil {
			t.Fatal(err)
		} else if u.own > 0 {
			return
		}
	}
}
