package interleave

import (
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
)

var (
	orders    = flag.Int("orders", 100, "how many random orders of events to try")
	firstSeed = flag.Int("seed", 0, "the seed of the first")
)

const (
	letters      = "abc"
	events       = 150 // in one order
	mostAtOnce   = 6   // activities
	stagerLosses = 2   // the promise's limits, for a whole order
	hostLosses   = 20
)

// scenario is what a simulation's orders are made of, and what some of them must reach.
type scenario struct {
	files   []file
	kinds   func(*simulation) []func(pause func())
	setUp   func(*simulation)
	reaches []string
}

var wholeBundles = scenario{
	files: []file{"a", "b", "ab", "bc"},
	kinds: func(s *simulation) []func(pause func()) {
		return []func(pause func()){s.push, s.push, s.job, s.job, s.job, s.clean, s.survey, s.survey, s.fault, s.operate, s.recheck}
	},
	setUp: func(*simulation) {},
	reaches: []string{"committed", "commit NotDurable", "commit FileMissing", "upload lost a race", "upload AttemptClosed",
		"prepared commit ", "prepared commit NotDurable", "prepared commit FileMissing", "placed", "repaired", "result refused", "collected", "stray", "disk lost", "disk back", "restored"},
}

// simulation runs activities as coroutines, and at each event resumes a random
// one. Any of them may be cut short, as if its node had died.
type simulation struct {
	*world
	scenario
	rng       *rand.Rand
	running   []activity
	losses    map[bool]int // by whether the node is a stager
	snapshots map[nodeID]disk
	removed   map[nodeID]disk // taken out whole, and may be put back
	seen      map[string]int
}

type activity struct {
	resume func() (struct{}, bool)
	stop   func()
}

// died unwinds an activity that is cut short.
type died struct{}

// Random orders run at the versions that serve. Earlier versions only replay old logs, and keep their scripted cases.
func TestRandomOrders(t *testing.T) { atEachVersionFrom(t, catalog.Floor, wholeBundles.randomOrders) }

func (sc scenario) randomOrders(t *testing.T, version catalog.Version) {
	db, workers := newCatalog(t), runtime.GOMAXPROCS(0)
	var mu sync.Mutex
	seen := map[string]int{}
	t.Run("all", func(t *testing.T) {
		for worker := range workers {
			t.Run(fmt.Sprint(worker), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed + worker; seed < *firstSeed+*orders; seed += workers {
					s := &simulation{world: newWorld(t, db, version), scenario: sc, rng: rand.New(rand.NewPCG(uint64(seed), 0)),
						losses: map[bool]int{}, snapshots: map[nodeID]disk{}, removed: map[nodeID]disk{}, seen: map[string]int{}}
					s.run(seed)
					mu.Lock()
					for what, n := range s.seen {
						seen[what] += n
					}
					mu.Unlock()
				}
			})
		}
	})
	t.Logf("%d orders: %v", *orders, seen)
	for _, what := range sc.reaches {
		if seen[what] == 0 && *orders >= 500 && !t.Failed() {
			t.Errorf("no order reached %q", what)
		}
	}
}

func (s *simulation) run(seed int) {
	defer s.batch.Close()
	defer func() {
		if s.t.Failed() {
			s.t.Logf("replay with -seed %d -orders 1", seed)
		}
	}()
	s.setUp(s)
	// Each order has its own mix, so that rare activities are common in some.
	kinds := s.kinds(s)
	mix := slices.Clone(kinds)
	for range 8 {
		mix = append(mix, pick(s, kinds))
	}
	for range events {
		if len(s.running) == 0 || len(s.running) < mostAtOnce && s.rng.IntN(3) == 0 {
			s.begin(pick(s, mix))
		}
		// The oldest activities are the least likely to be picked, so some steps come very late.
		s.advance(max(s.rng.IntN(len(s.running)), s.rng.IntN(len(s.running))), s.rng.IntN(40) == 0)
	}
	for len(s.running) > 0 {
		s.advance(s.rng.IntN(len(s.running)), false)
	}
	s.settle()
}

func pick[T any](s *simulation, from []T) T { return from[s.rng.IntN(len(from))] }

func (s *simulation) begin(body func(pause func())) {
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (died{}) {
				panic(r)
			}
		}()
		body(func() {
			if !yield(struct{}{}) {
				panic(died{})
			}
		})
	})
	s.running = append(s.running, activity{resume, stop})
}

func (s *simulation) advance(i int, kill bool) {
	alive, before := false, len(s.trace)
	if !kill {
		_, alive = s.running[i].resume()
	}
	if !alive {
		s.running[i].stop()
		s.running = slices.Delete(s.running, i, i+1)
	}
	if len(s.trace) > before {
		s.check()
	}
}

// node favours a few nodes, so that faults, probes and inventories meet.
func (s *simulation) node() nodeID {
	return 1 + nodeID(s.rng.IntN(pick(s, []int{stagers + 2, stagers + 2, stagers + hosts})))
}

func (s *simulation) note(what string, happened bool) {
	if happened {
		s.seen[what]++
	}
}

func (s *simulation) push(pause func()) {
	f, i := pick(s, s.files), s.rng.IntN(len(s.repos))
	for _, letter := range f.letters() {
		if s.generation(letter).Ref.Gen != 0 && s.rng.IntN(3) > 0 {
			continue // a dedup match
		}
		ref, skip := s.openUpload(letter, 50+s.rng.Uint32N(50)), 1+nodeID(s.rng.IntN(stagers))
		pause()
		receipts := s.stage(ref.Gen, ref.Gen, slices.DeleteFunc([]nodeID{1, 2, 3, 4}, func(n nodeID) bool { return n == skip })...)
		pause()
		compacted := len(s.dropped[s.generation(letter).Ref.Gen]) > 0
		out, err := s.recordUpload(ref, receipts)
		s.note("whole again", err == nil && compacted)
		s.note("upload "+string(catalog.CodeOf(err)), err != nil)
		s.note("upload lost a race", err == nil && out.Ref != ref)
		s.later(out.Condemned)
	}
	pause()
	err := s.recordFile(s.repos[i], f)
	s.note("record "+string(catalog.CodeOf(err)), err != nil)
	if err == nil {
		prepared := false
		for pause(); s.rng.IntN(2) == 0; pause() {
			prepared = s.prepare(i, f) == nil
		}
		commit := pick(s, []func(int, file) error{s.commit, s.commit, s.copy})
		err := commit(i, f)
		s.note("prepared commit "+string(catalog.CodeOf(err)), prepared)
		s.note("committed", err == nil)
		s.note("commit "+string(catalog.CodeOf(err)), err != nil)
	}
}

// later deletes pieces in an activity of its own.
func (s *simulation) later(orders []location) {
	if len(orders) > 0 {
		s.begin(func(func()) { s.erase(orders) })
	}
}

// job places, repairs, drains or stages again.
func (s *simulation) job(pause func()) {
	s.jobFor(s.generation(pick(s, []rune(letters))).Ref.Gen, pause)
}

func (s *simulation) jobFor(gen uint64, pause func()) {
	o := s.open(gen)
	pause()
	g := o.Generation
	if !s.onDisk(g).Readable() {
		return
	}
	var receipts []storage.Receipt
	if s.rng.IntN(4) == 0 {
		receipts = s.stage(g.Ref.Gen, o.Attempt, []nodeID{1, 2, 3, 4}[s.rng.IntN(stagers):]...)
	} else {
		receipts = s.place(o, s.rng.IntN(hosts), pick(s, []int{30, 30, 30, 29, 12, 1}))
	}
	pause()
	orders := s.record(o, receipts)
	now, _ := storage.GenerationByID(s.view, g.Ref.Gen)
	s.note("placed", now.Placed && !g.Placed)
	s.note("repaired", g.Placed && slices.ContainsFunc(now.Shards, func(p storage.Piece) bool { return p.Attempt == o.Attempt }))
	s.note("result refused", slices.ContainsFunc(orders, func(at location) bool { return at.Attempt == o.Attempt }))
	s.later(orders)
}

func (s *simulation) clean(pause func()) {
	s.now = s.now.Add(grace * 2 / 3)
	orders := s.pass(pause)
	s.note("collected", len(orders) > 0)
	s.later(orders)
}

func (s *simulation) survey(pause func()) {
	node := s.node()
	for n := range nodeID(len(s.disks)) {
		if known := storage.NodeByID(s.view, n); n > 0 && (known.BootID != s.disks[n].boot || known.Lost || !known.Verified) && s.rng.IntN(2) == 0 {
			node = n
		}
	}
	probed := s.probed(node)
	pause()
	must(s.world, probed)
	pause()
	s.inventory(node, pause)
	listing := s.list(node)
	pause()
	orders := s.strays(listing)
	s.note("stray", len(orders) > 0)
	s.later(orders)
}

func (s *simulation) fault(func()) {
	node := s.node()
	stager := node <= stagers
	switch kind := s.rng.IntN(9); {
	case kind == 0:
		s.snapshots[node] = disk{id: s.disks[node].id, pieces: maps.Clone(s.disks[node].pieces)}
		s.restart(node, s.disks[node].pieces)
	case kind == 6: // the leader sees the restart, and may never get to the inventory
		s.restart(node, s.disks[node].pieces)
		s.probe(node)
	case kind == 7:
		must(s.world, storage.NodesDoubted{IDs: []nodeID{node}})
	case kind == 8 && s.removed[node].pieces != nil && s.mayLose(node):
		s.losses[stager]++ // of what the node has taken since
		s.note("disk back", true)
		s.restartOn(node, s.removed[node].id, s.removed[node].pieces)
		delete(s.removed, node)
	case kind == 1:
		must(s.world, storage.NodesLost{IDs: []nodeID{node}})
	case kind == 2 && !stager: // many at once
		for n := node; int(n) < len(s.disks) && s.losses[false] < hostLosses; n++ {
			s.lose(n)
		}
	case s.mayLose(node):
		s.lose(node)
	}
}

func (s *simulation) mayLose(node nodeID) bool {
	return node <= stagers && s.losses[true] < stagerLosses || node > stagers && s.losses[false] < hostLosses
}

// lose empties a node's disk, or rolls it back if there is a snapshot.
func (s *simulation) lose(node nodeID) {
	s.losses[node <= stagers]++
	s.note("disk lost", true)
	s.removed[node] = s.disks[node]
	if old := s.snapshots[node]; len(old.pieces) > 0 {
		s.restartOn(node, old.id, maps.Clone(old.pieces))
	} else {
		s.restart(node, map[location]bool{})
	}
}

func (s *simulation) operate(pause func()) {
	switch s.rng.IntN(3) {
	case 0:
		s.deleteRepo(s.rng.IntN(len(s.repos)))
	case 1:
		must(s.world, storage.DrainNode{Name: storage.NodeByID(s.view, s.node()).Name, Draining: s.rng.IntN(3) > 0})
	default:
		var ids []uint64
		for a := range storage.Attempts(s.view) {
			ids = append(ids, a.ID)
		}
		pause()
		must(s.world, storage.CloseAttempts{IDs: ids})
	}
}

// recheck writes a piece off by mistake, and then finds it good.
func (s *simulation) recheck(pause func()) {
	node := s.node()
	pieces := s.list(node)
	if len(pieces) == 0 {
		return
	}
	pieces = []location{pick(s, pieces)}
	if _, listed := storage.PieceAt(s.view, pieces[0]); !listed {
		return
	}
	must(s.world, storage.MarkPieces{Missing: pieces})
	pause()
	lives := map[nodeID]uint32{node: storage.NodeByID(s.view, node).Starts}
	pause()
	if s.disks[node].pieces[pieces[0]] {
		pause()
		must(s.world, storage.RestorePieces{Pieces: pieces, NodeStarts: lives})
		s.note("restored", true)
	}
}

// settle ends the faults and requires progress: every saved file gets its 30
// shards, nothing else stays on any disk, and then deleting frees everything.
func (s *simulation) settle() {
	var open []uint64
	for a := range storage.Attempts(s.view) {
		open = append(open, a.ID)
	}
	must(s.world, storage.CloseAttempts{IDs: open})
	for node := nodeID(1); int(node) < len(s.disks); node++ {
		n := storage.NodeByID(s.view, node)
		if n.Draining {
			must(s.world, storage.DrainNode{Name: n.Name})
		}
		if n.BootID != s.disks[node].boot || n.Lost || !n.Verified {
			s.probe(node)
			s.inventory(node, func() {})
		}
	}
	s.collect()
	s.collect()
	s.outlastPatches()
	kept := 0
	for _, ref := range slices.Collect(storage.CurrentRefs(s.view)) {
		s.mend(ref.Gen)
		s.bundleHas(ref.Hash, 0, 30)
		kept++
	}
	s.sweepStrays()
	s.holds(30 * kept)
	s.check()
	for i := range s.repos {
		s.deleteRepo(i)
	}
	s.collect()
	s.collect()
	s.outlastPatches()
	s.holds(0)
	m := s.view.Meta()
	s.expect(m.Bundles == 0 && m.LogicalBytes == 0, "an empty hub counts %+v", m)
}
