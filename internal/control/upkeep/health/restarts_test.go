package health_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/rpc"
)

func TestOnlyAHostThatHasJustBegunToRefuseIsWaitedFor(t *testing.T) {
	const restarts, dies, hangs, stager = 1, 2, 3, 601
	w := upkeeptest.NewWatch(600, 0)
	w.Run(1)
	expect := func(when string, want ...catalog.NodeID) {
		t.Helper()
		w.Picture()
		if got := w.Restarting(w.Now); !slices.Equal(got, want) {
			t.Errorf("%s, %v are waited for, and not %v", when, got, want)
		}
	}
	for _, id := range []catalog.NodeID{restarts, dies, stager} {
		w.Observe(id, rpc.Health{}, syscall.ECONNREFUSED, 1, w.Now, w.Now)
	}
	w.Observe(hangs, rpc.Health{}, errors.New("timed out"), 1, w.Now, w.Now.Add(time.Minute))
	expect("at first", restarts, dies)

	w.Now = w.Now.Add(300 * time.Millisecond)
	w.Observe(dies, rpc.Health{}, syscall.ECONNREFUSED, 1, w.Now, w.Now)
	w.Observe(restarts, rpc.Health{Boot: 2}, nil, 1, w.Now, w.Now)
	expect("before the catalog knows which disk has come back", restarts, dies)
	w.Records[restarts-1].BootID = 2
	expect("after that", dies)

	w.Now = w.Now.Add(700 * time.Millisecond)
	w.Observe(dies, rpc.Health{}, syscall.ECONNREFUSED, 1, w.Now, w.Now)
	expect("after a second")
}

// In so large a fleet, a host that answers is probed every 1.8 s.
func TestAHostThatRefusesIsProbedAgainSoonButNotOften(t *testing.T) {
	w := upkeeptest.NewWatch(600, 0)
	w.Run(1)
	probes := 0
	for began := w.Now; w.Now.Sub(began) < time.Minute; probes++ {
		w.Observe(1, rpc.Health{}, syscall.ECONNREFUSED, 1, w.Now, w.Now)
		pause := max(w.ProbeAt(1).Sub(w.Now), 100*time.Millisecond)
		if down := w.Now.Sub(began); down < time.Second && pause > 250*time.Millisecond {
			t.Errorf("after %v, the next probe comes %v later", down, pause)
		}
		w.Now = w.Now.Add(pause)
	}
	if probes > 50 {
		t.Errorf("a minute took %d probes", probes)
	}
}
