package tenure_test

import (
	"errors"
	"runtime"
	"testing"
	"time"

	"granary/internal/control/upkeep/upkeeptest"
)

func TestWorkInWhichLeadersDiedWaitsLongerEachTime(t *testing.T) {
	r := upkeeptest.NewRig(t, 0, 0)
	die, fail := func() error { runtime.Goexit(); return nil }, func() error { return errors.New("no room") }
	for i, leader := range []struct {
		work   string
		hours  int
		does   func() error
		begins bool
	}{
		{"a", 0, die, true}, {"a", 0, die, false}, {"b", 0, fail, true},
		{"a", 1, die, true}, {"a", 1, die, false},
		{"a", 2, fail, true}, {"a", 0, fail, true},
	} {
		r.Elect()
		r.Tenure.Began = r.Tenure.Began.Add(-time.Duration(leader.hours) * time.Hour)
		began := false
		r.Tenure.Go(func() {
			_ = r.Tenure.Warily(leader.work, time.Hour, func() error { began = true; return leader.does() })
		})
		r.Tenure.Wait()
		if began != leader.begins {
			t.Errorf("leader %d began the work: %t", i, began)
		}
	}
}
