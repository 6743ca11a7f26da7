package hashrelay

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"granary/internal/bundleread"
	"granary/internal/catalog/remote"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/rightofway"
	"granary/internal/stager/kept"
)

// shortLeg is the most bytes of a leg that never yields, since it may be all of a small push.
const shortLeg = 16 << 20

// Worker runs legs on one node.
type Worker struct {
	// Way, if it is set before the worker is used, holds up the legs of bulk uploads.
	Way *rightofway.Way

	bundles *bundleread.Reader
	shelf   *kept.Shelf // nil on a gateway
	roster  func() *remote.Roster
	loans   loans
	rebuilt rebuiltBundles
	claims  claims
	reads   reads

	tables              *lru.Cache[bundle.Ref, bundle.Table]
	tableRoom, bodyRoom allowance
	fleet               *fair.Pool // see perHost
	turns               *fair.Pool // for reading and hashing
	hashing             atomic.Int64
	// progress grows with the worker's work: by the bytes that it has hashed, and by a whole beat's worth whenever any
	// bytes have come from another node, since it may not be to blame for their speed.
	progress atomic.Int64
	fetched  atomic.Int64 // the bytes that have come while legs were loading

	saved *lru.Cache[Mark, State]
	mu    sync.Mutex
	jobs  map[jobID]*job
}

// NewWorker returns a worker that stays within the given bytes of memory, or within what one leg needs if that is more.
// It reads from the shelf what it can, and keeps there what it had to fetch. The shelf may be nil.
func NewWorker(bundles *bundleread.Reader, shelf *kept.Shelf, roster func() *remote.Roster, memory int64) *Worker {
	const perState = 256
	sixteenth := max(memory, 64<<20) / 16
	return &Worker{
		bundles: bundles, shelf: shelf, roster: roster,
		tables:    must.Get(lru.New[bundle.Ref, bundle.Table](int(sixteenth / bundle.MaxTableLen))),
		saved:     must.Get(lru.New[Mark, State](int(sixteenth / perState))),
		tableRoom: newAllowance(sixteenth, sixteenth), bodyRoom: newAllowance(8*sixteenth, 4*sixteenth),
		fleet: fair.NewPool(fleetShares),
		// One repository gets half of the turns, which is two for each core since a turn may wait for the disk.
		turns: fair.NewPool(4 * int64(runtime.GOMAXPROCS(0))),
		jobs:  map[jobID]*job{},
	}
}

// Drop forgets the saved states, rebuilt bundles and chunk tables.
func (w *Worker) Drop() {
	w.saved.Purge()
	w.rebuilt.dropAll()
	w.tables.Purge()
	w.bundles.Drop()
}

// progressMade is the furthest of some marks for which a worker has a state.
type progressMade struct {
	Marks int   // how many of the marks lie up to it, which is 0 if there is none
	State State `cbor:",omitzero"`
}

func (w *Worker) furthest(marks []Mark) progressMade {
	for i, mark := range slices.Backward(marks) {
		if state, ok := w.saved.Get(mark); ok {
			return progressMade{i + 1, state}
		}
	}
	return progressMade{}
}

// order asks a worker to run a leg.
type order struct {
	Leg
	// KeeperIsSlow says that the keeper of the leg's bundle is being replaced, so the bytes should not come from there.
	KeeperIsSlow bool
	// OnlyIfLent says that the leg is better run elsewhere, unless its bundle is lent to this worker.
	OnlyIfLent bool
}

// jobID tells apart the legs that cover different bytes.
type jobID struct {
	end        Mark
	size       int64
	onlyIfLent bool
}

// job is one run of a leg. Callers who order the same bytes share it, and it goes on until all of them have left.
type job struct {
	order
	callers  int // guarded by the worker's mu
	cancel   context.CancelFunc
	isMisled bool // it has met a false waypoint

	once    sync.Once
	from    *baton
	loaded  atomic.Bool
	awaited atomic.Bool // see Leg.Awaited; any of its callers may set it

	done  chan struct{} // closed once state and err are set
	state State
	err   error
}

// begin gives the job the state at its start, unless another caller has.
func (j *job) begin(from State) { j.once.Do(func() { j.from.pass(from) }) }

// join returns the job for an order, which it starts if there is none. The job loads its bytes until begin is called.
// The caller must call leave when it has the result or no longer wants it.
func (w *Worker) join(o order) (_ *job, leave func()) {
	id := jobID{o.End, o.Size(), o.OnlyIfLent}
	w.mu.Lock()
	defer w.mu.Unlock()
	j := w.jobs[id]
	if j == nil {
		ctx, cancel := context.WithCancel(context.Background())
		j = &job{order: o, cancel: cancel, from: newBaton(), done: make(chan struct{})}
		go func() {
			defer close(j.done)
			j.state, j.err = w.run(ctx, j)
		}()
		if o.End != (Mark{}) {
			w.jobs[id] = j
		}
	}
	j.callers++
	if o.Awaited {
		j.awaited.Store(true)
	}
	return j, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		j.callers--
		if j.callers == 0 {
			j.cancel()
			delete(w.jobs, id)
		}
	}
}

// run hashes a job's leg. If this node's copy of a bundle turns out to be bad, it starts again and fetches that bundle.
// If a generation is gone, it starts again with the current ones, and after a false waypoint with no shortcuts.
func (w *Worker) run(ctx context.Context, j *job) (State, error) {
	if state, ok := w.saved.Get(j.End); ok {
		return state, nil
	}
	var distrusted []bundle.Ref
	for followed := 0; ; {
		state, err := w.try(ctx, j, distrusted)
		if errors.Is(err, bundleread.ErrGone) && followed < bundleread.MaxReplacements && w.follow(ctx, j) {
			followed++
			continue
		}
		if errors.Is(err, errDetour) {
			j.isMisled = true
			continue
		}
		if bad, ok := errors.AsType[badCopy](err); ok {
			distrusted = append(distrusted, bad.ref)
			continue
		}
		if mark := cmp.Or(j.End, j.Corrects); err == nil && mark != (Mark{}) {
			w.saved.Add(mark, state)
		}
		return state, err
	}
}

// follow gives a job the current generations of its bundles, and reports whether any is new.
func (w *Worker) follow(ctx context.Context, j *job) bool {
	hashes := make([]xet.Hash, len(j.Refs))
	for i, ref := range j.Refs {
		hashes[i] = ref.Hash
	}
	now, err := w.bundles.Current(ctx, hashes...)
	if err != nil || slices.Equal(now, j.Refs) {
		return false
	}
	j.Refs = now
	return true
}

func (w *Worker) try(ctx context.Context, j *job, distrusted []bundle.Ref) (State, error) {
	l := &loading{Worker: w, job: j, owner: uint64(j.Repo)}
	defer l.release()
	if err := l.load(ctx, distrusted); err != nil {
		return "", err
	}
	j.loaded.Store(true)
	isOfAStep := l.isOfAStep()
	if isOfAStep {
		defer w.Way.Take()()
	}
	select {
	case <-j.from.known:
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if !isOfAStep && j.Size() > shortLeg {
		w.Way.Yield(ctx, func() { w.progress.Add(beatBytes) }) // without beats, the leg would be run elsewhere too
	}
	if err := w.turns.Acquire(ctx, l.owner, 1); err != nil {
		return "", err
	}
	defer w.turns.Release(l.owner, 1)
	ctx, end := w.reads.watch(ctx, j)
	defer end()
	return w.hash(ctx, j.from.state, l.stretches, j.awaited.Load())
}

// isOfAStep reports whether a leg that has been loaded has a patched bundle. Its repository would not tell, since a run may
// save its state beside its steps.
func (l *loading) isOfAStep() bool {
	return len(l.borrowed) > 0 || slices.ContainsFunc(l.job.Refs, l.bundles.WasPatched)
}
