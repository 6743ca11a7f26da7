package health_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/upkeeptest"
	"granary/internal/rpc"
)

func TestSilenceAddsUpOverLeadersButNotWhileThereIsNone(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Silence(1, 10, true)
	for leader := range 4 {
		w.Elect(24 * time.Hour)
		if leader > 0 && w.Picture().Node(1).State() != leaderapi.Down {
			t.Fatal("a new leader takes a silent host to be up")
		}
		w.Silent[10] = leader != 1 // its clock starts again
		if lost, want := w.Run(18), leader/3*9; len(lost) != want {
			t.Fatalf("leader %d lost %v, want %d hosts", leader, lost, want)
		}
	}
	if w.Notes > 20 {
		t.Fatalf("that took %d catalog steps", w.Notes)
	}
}

func TestInheritedSilenceWaitsForTheFirstProbes(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Noted = map[catalog.NodeID]storage.Silence{1: {Total: time.Hour, Counted: time.Hour}}
	w.Elect(0)
	w.Observe(1, rpc.Health{}, errors.New("refused"), 1, w.Now, w.Now)
	w.Picture()
	if _, lost := w.Changes(w.Now); len(lost) > 0 {
		t.Fatalf("lost %v before knowing whether the hub is cut off", lost)
	}
	w.Silence(1, 40, true)
	for range 10 {
		w.Run(35)
		w.Elect(0)
	}
	w.Run(1)
	if len(w.Doubts(w.Now)) != 40 {
		t.Fatal("the shards of hosts that have long been silent still count")
	}
	w.Silence(11, 40, false)
	if early, late := w.Run(55), w.Run(10); len(early) != 0 || len(late) != 10 {
		t.Fatalf("after being cut off the hub lost %v, and then %v", early, late)
	}
}

func TestNewLeaderTakesNodesToBeUp(t *testing.T) {
	if p := upkeeptest.NewWatch(40, 0).Picture(); p.TargetHosts != 40 || len(p.TargetStagers) != 5 {
		t.Fatalf("%d hosts and %d stagers take pieces", p.TargetHosts, len(p.TargetStagers))
	}
}

func TestNodeIsDownAtOnceAndLostAfterItsDelay(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Run(1)
	w.Silent[3], w.Silent[41] = true, true
	if lost := w.Run(4); len(lost) != 0 || w.Picture().Node(3).State() != leaderapi.Down {
		t.Fatalf("lost %v, and host 3 is %s", lost, w.Picture().Node(3).State())
	}
	if lost := w.Run(50); !slices.Equal(lost, []catalog.NodeID{41}) {
		t.Fatalf("lost %v, want the stager", lost)
	}
	if lost := w.Run(10); len(lost) != 2 {
		t.Fatalf("lost %v", lost)
	}
	clear(w.Silent)
	if lost := w.Run(1); len(lost) != 0 {
		t.Fatalf("%v did not come back", lost)
	}
}

func TestCutOffHubLosesNoHost(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Silence(1, 40, true)
	if lost, p := w.Run(600), w.Picture(); len(lost) != 0 || !p.CutOff || p.TargetHosts != 40 {
		t.Fatalf("lost %v, and %d hosts are offered to stagers", lost, p.TargetHosts)
	}
	// The hosts come back over half a minute, all but one.
	for id := catalog.NodeID(2); id <= 40; id++ {
		w.Silent[id] = false
		if len(w.Run(1)) != 0 {
			t.Fatal("a host was lost while the network healed")
		}
	}
	if lost := w.Run(60); !slices.Equal(lost, []catalog.NodeID{1}) {
		t.Fatalf("lost %v", lost)
	}
}

func TestLosingHalfTheHostsIsNotBeingCutOff(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Silence(1, 21, true)
	if lost := w.Run(65); len(lost) != 21 {
		t.Fatalf("lost %v", lost)
	}
}

func TestHostThatWillNotListIsLostForAWhile(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Records[8].Verified = false
	w.Run(1)
	w.FailsToList(9, w.Now)
	if early, late, last := w.Run(50), w.Run(200), w.Run(60); len(early) != 0 || len(late) != 1 || len(last) != 0 {
		t.Fatalf("lost %v, then %v, then %v", early, late, last)
	}
}

func TestHostThatIsAlwaysNewIsLost(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	for range 70 {
		w.Run(1)
		if !w.Records[8].Lost {
			w.Records[8].Starts, w.Records[8].Verified = w.Records[8].Starts+1, false
		}
	}
	if lost := w.Run(1); !slices.Equal(lost, []catalog.NodeID{9}) {
		t.Fatalf("lost %v", lost)
	}
}

func TestLeaderThatWasFrozenBlamesNobody(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Run(1)
	began := w.Now
	w.Now = w.Now.Add(time.Hour)
	w.Observe(41, rpc.Health{}, errors.New("timed out"), 1, began, w.Now)
	if _, lost := w.Changes(w.Now); len(lost) > 0 {
		t.Fatalf("lost %v", lost)
	}
	w.Picture()
	if _, lost := w.Changes(w.Now); len(lost) > 0 {
		t.Fatalf("lost %v", lost)
	}
}

func TestSickHostTakesNoShardsUnlessItIsNeeded(t *testing.T) {
	for hosts, want := range map[int]int{40: 39, 30: 30} {
		w := upkeeptest.NewWatch(hosts, 0)
		w.Run(1)
		w.Records[1].Trial = storage.Trial{ID: 1, Stage: storage.PiecesChecked, Lapses: 1}
		if p := w.Picture(); p.TargetHosts != want || p.Node(2).State() != leaderapi.Sick {
			t.Fatalf("%d of %d hosts take shards, and the bad one is %s", p.TargetHosts, hosts, p.Node(2).State())
		}
		w.Records[1].Trial.Stage = storage.TrialOver
		if w.Picture().TargetHosts != hosts {
			t.Fatal("the host is never tried again")
		}
	}
}

func TestAHostsLossesAreCountedAfreshAfterAQuietTime(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	w.Run(1)
	var counts []int
	for _, second := range []int{0, 119, 238, 359} {
		counts = append(counts, w.Strike(2, w.Now.Add(time.Duration(second)*time.Second)))
	}
	if !slices.Equal(counts, []int{1, 2, 3, 1}) {
		t.Errorf("the counts are %v", counts)
	}
}

func TestSickHostIsNeededWhenAnotherIsFull(t *testing.T) {
	w := upkeeptest.NewWatch(31, 0)
	w.Run(1)
	w.Records[1].Trial = storage.Trial{ID: 1, Stage: storage.PiecesChecked, Lapses: 1}
	w.Observe(3, rpc.Health{Boot: 1, Used: 1 << 30, Capacity: 1 << 30}, nil, 1, w.Now, w.Now)
	if p := w.Picture(); p.TargetHosts != 30 {
		t.Fatalf("%d hosts take shards", p.TargetHosts)
	}
}

func TestHostThatKeepsCrashingBeforeItsInventoryIsLost(t *testing.T) {
	w := upkeeptest.NewWatch(40, 0)
	for range 20 {
		if host := &w.Records[8]; !host.Lost {
			host.Starts, host.Carried, host.Verified = host.Starts+1, host.Starts+1, false
		}
		for _, w.Silent[9] = range []bool{false, true} {
			if lost := w.Run(5); slices.Equal(lost, []catalog.NodeID{9}) {
				return
			}
		}
	}
	t.Fatal("its shards count for ever, and nobody has seen them")
}
