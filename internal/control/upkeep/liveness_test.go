package upkeep

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// watch is a liveness with a catalog that takes its changes, and a clock.
type watch struct {
	*liveness
	records []storage.Node
	cap     int
	now     time.Time
	silent  map[catalog.NodeID]bool
	noted   map[catalog.NodeID]storage.Silence
	notes   int
}

// newWatch has hosts 1 to n, dealt into domains if there are any, and then five stagers.
func newWatch(hosts, domains int) *watch {
	w := &watch{liveness: newLiveness(Settings{HostLostAfter: time.Minute}.withDefaults()), now: epoch, cap: 8, silent: map[catalog.NodeID]bool{}}
	for i := range hosts + 5 {
		n := storage.Node{ID: catalog.NodeID(i + 1), Role: storage.Host, BootID: 1, Starts: 1, Verified: true}
		if i >= hosts {
			n.Role = storage.Stager
		} else if domains > 0 {
			n.Domain = fmt.Sprint(i % domains)
		}
		w.records = append(w.records, n)
	}
	return w
}

func (w *watch) picture() *picture {
	return w.look(w.records, catalog.Meta{LastNode: catalog.NodeID(len(w.records)), DomainCap: w.cap}, w.now)
}

func (w *watch) silence(from, to catalog.NodeID, silent bool) {
	for id := from; id <= to; id++ {
		w.silent[id] = silent
	}
}

// pass probes every node once a second, and returns the nodes that are then lost.
func (w *watch) pass(seconds int) (lost []catalog.NodeID) {
	for range seconds {
		w.now = w.now.Add(time.Second)
		w.picture()
		for _, r := range w.records {
			var err error
			if w.silent[r.ID] {
				err = errors.New("refused")
			}
			w.observe(r.ID, rpc.Health{Boot: 1, Capacity: 1 << 30}, err, r.Starts, w.now, w.now)
		}
		w.picture()
		if hosts, due := w.silences(w.noted, w.now); due {
			w.noted, w.notes = hosts, w.notes+1
		}
		booted, gone := w.changes(w.now)
		for id := range booted {
			w.records[id-1].Lost = false
			w.records[id-1].Starts++
		}
		for _, id := range gone {
			w.records[id-1].Lost = true
		}
	}
	for _, r := range w.records {
		if r.Lost {
			lost = append(lost, r.ID)
		}
	}
	return lost
}

// elect starts a new leader, after a time with none.
func (w *watch) elect(after time.Duration) {
	w.liveness, w.now = newLiveness(w.settings), w.now.Add(after)
	w.sync(w.records, w.now)
	w.inherit(w.noted, w.now)
}

func TestSilenceAddsUpOverLeadersButNotWhileThereIsNone(t *testing.T) {
	w := newWatch(40, 0)
	w.silence(1, 10, true)
	for leader := range 4 {
		w.elect(24 * time.Hour)
		if leader > 0 && w.picture().node(1).state() != leaderapi.Down {
			t.Fatal("a new leader takes a silent host to be up")
		}
		w.silent[10] = leader != 1 // its clock starts again
		if lost, want := w.pass(18), leader/3*9; len(lost) != want {
			t.Fatalf("leader %d lost %v, want %d hosts", leader, lost, want)
		}
	}
	if w.notes > 20 {
		t.Fatalf("that took %d catalog steps", w.notes)
	}
}

func TestInheritedSilenceWaitsForTheFirstProbes(t *testing.T) {
	w := newWatch(40, 0)
	w.noted = map[catalog.NodeID]storage.Silence{1: {Total: time.Hour, Counted: time.Hour}}
	w.elect(0)
	w.observe(1, rpc.Health{}, errors.New("refused"), 1, w.now, w.now)
	w.picture()
	if _, lost := w.changes(w.now); len(lost) > 0 {
		t.Fatalf("lost %v before knowing whether the hub is cut off", lost)
	}
	w.silence(1, 40, true)
	for range 10 {
		w.pass(35)
		w.elect(0)
	}
	w.pass(1)
	if len(w.doubts(w.now)) != 40 {
		t.Fatal("the shards of hosts that have long been silent still count")
	}
	w.silence(11, 40, false)
	if early, late := w.pass(55), w.pass(10); len(early) != 0 || len(late) != 10 {
		t.Fatalf("after being cut off the hub lost %v, and then %v", early, late)
	}
}

func TestNewLeaderTakesNodesToBeUp(t *testing.T) {
	if p := newWatch(40, 0).picture(); p.hosts != 40 || len(p.stagers) != 5 {
		t.Fatalf("%d hosts and %d stagers take pieces", p.hosts, len(p.stagers))
	}
}

func TestNodeIsDownAtOnceAndLostAfterItsDelay(t *testing.T) {
	w := newWatch(40, 0)
	w.pass(1)
	w.silent[3], w.silent[41] = true, true
	if lost := w.pass(4); len(lost) != 0 || w.picture().node(3).state() != leaderapi.Down {
		t.Fatalf("lost %v, and host 3 is %s", lost, w.picture().node(3).state())
	}
	if lost := w.pass(50); !slices.Equal(lost, []catalog.NodeID{41}) {
		t.Fatalf("lost %v, want the stager", lost)
	}
	if lost := w.pass(10); len(lost) != 2 {
		t.Fatalf("lost %v", lost)
	}
	clear(w.silent)
	if lost := w.pass(1); len(lost) != 0 {
		t.Fatalf("%v did not come back", lost)
	}
}

func TestCutOffHubLosesNoHost(t *testing.T) {
	w := newWatch(40, 0)
	w.silence(1, 40, true)
	if lost, p := w.pass(600), w.picture(); len(lost) != 0 || !p.cutOff || p.hosts != 40 {
		t.Fatalf("lost %v, and %d hosts are offered to stagers", lost, p.hosts)
	}
	// The hosts come back over half a minute, all but one.
	for id := catalog.NodeID(2); id <= 40; id++ {
		w.silent[id] = false
		if len(w.pass(1)) != 0 {
			t.Fatal("a host was lost while the network healed")
		}
	}
	if lost := w.pass(60); !slices.Equal(lost, []catalog.NodeID{1}) {
		t.Fatalf("lost %v", lost)
	}
}

func TestLosingHalfTheHostsIsNotBeingCutOff(t *testing.T) {
	w := newWatch(40, 0)
	w.silence(1, 21, true)
	if lost := w.pass(65); len(lost) != 21 {
		t.Fatalf("lost %v", lost)
	}
}

func TestHostThatWillNotListIsLostForAWhile(t *testing.T) {
	w := newWatch(40, 0)
	w.records[8].Verified = false
	w.pass(1)
	w.nodes[9].unlistable = w.now
	if early, late, last := w.pass(50), w.pass(200), w.pass(60); len(early) != 0 || len(late) != 1 || len(last) != 0 {
		t.Fatalf("lost %v, then %v, then %v", early, late, last)
	}
}

func TestHostThatIsAlwaysNewIsLost(t *testing.T) {
	w := newWatch(40, 0)
	for range 70 {
		w.pass(1)
		if !w.records[8].Lost {
			w.records[8].Starts, w.records[8].Verified = w.records[8].Starts+1, false
		}
	}
	if lost := w.pass(1); !slices.Equal(lost, []catalog.NodeID{9}) {
		t.Fatalf("lost %v", lost)
	}
}

func TestLeaderThatWasFrozenBlamesNobody(t *testing.T) {
	w := newWatch(40, 0)
	w.pass(1)
	began := w.now
	w.now = w.now.Add(time.Hour)
	w.observe(41, rpc.Health{}, errors.New("timed out"), 1, began, w.now)
	if _, lost := w.changes(w.now); len(lost) > 0 {
		t.Fatalf("lost %v", lost)
	}
	w.picture()
	if _, lost := w.changes(w.now); len(lost) > 0 {
		t.Fatalf("lost %v", lost)
	}
}

func TestSickHostTakesNoShardsUnlessItIsNeeded(t *testing.T) {
	for hosts, want := range map[int]int{40: 39, 30: 30} {
		w := newWatch(hosts, 0)
		w.pass(1)
		w.strike(storage.Location{Node: 2, Gen: 1}, w.now)
		if p := w.picture(); p.hosts != want || p.node(2).state() != leaderapi.Sick {
			t.Fatalf("%d of %d hosts take shards, and the bad one is %s", p.hosts, hosts, p.node(2).state())
		}
		w.pass(121)
		if w.picture().hosts != hosts {
			t.Fatal("the host is never tried again")
		}
	}
}

func TestSickHostIsNeededWhenAnotherIsFull(t *testing.T) {
	w := newWatch(31, 0)
	w.pass(1)
	w.strike(storage.Location{Node: 2, Gen: 1}, w.now)
	w.nodes[3].health.Used = w.nodes[3].health.Capacity
	if p := w.picture(); p.hosts != 30 {
		t.Fatalf("%d hosts take shards", p.hosts)
	}
}
