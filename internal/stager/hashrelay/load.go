package hashrelay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/bundleread"
	"granary/internal/catalog/storage"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/parallel"
	"granary/internal/piece"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
	"granary/internal/stager/kept"
)

var readBytes = promauto.NewCounterVec(prometheus.CounterOpts{Name: "granary_check_read_bytes_total",
	Help: "Stored bytes read for SHA-256 checks: from this node's own staged or kept copies, from patches that it has just rebuilt, or from elsewhere."}, []string{"source"})

const (
	// perHost limits the bytes that all stagers together have asked for and not yet received, to this much for each host
	// that is up. One repository may use half. It keeps the hosts busy, and leaves pulls and repair only a short queue.
	perHost = 12 << 20
	// fleetShares is the size of the pool that enforces that limit. A fetch takes a fraction of the pool and not a number
	// of bytes, so the pool need not be resized when nodes come and go.
	fleetShares = 1 << 20
)

// stretch is chunks [start, end) of a bundle, and where their frames are.
type stretch struct {
	ref        bundle.Ref
	table      bundle.Table
	start, end int
	fetch      *fetch                // nil if they are on the shelf, or are not needed
	shortcut   *sha256lanes.Shortcut // stands in for the chunks, if this node has just rebuilt them
}

// fetch is bytes [off, end) of a bundle's body, which come from other nodes in one read.
type fetch struct {
	ref      bundle.Ref
	table    bundle.Table
	off, end int
	data     []byte
}

// loading gets a job's bytes ready, and owns the memory that they take.
type loading struct {
	*Worker
	job       *job
	owner     uint64
	borrowed  map[bundle.Ref]*Rebuilt
	stretches []stretch
	fetches   []*fetch
	keeping   sync.WaitGroup // the writes of fetched bytes to the shelf
	releases  []func()
}

// release gives the memory back, once it has been written to the shelf. It does not wait for that.
func (l *loading) release() {
	l.afterKeeping(func() {
		for _, release := range l.releases {
			release()
		}
	})
}

// afterKeeping calls do in the background, once the fetched bytes have been written to the shelf.
func (l *loading) afterKeeping(do func()) {
	go func() {
		l.keeping.Wait()
		do()
	}()
}

// load has the disk start to read what the shelf has of the leg, and fetches the rest. It takes nothing of the
// distrusted bundles from the shelf.
func (l *loading) load(ctx context.Context, distrusted []bundle.Ref) error {
	ctx = piece.WithProgress(piece.ForUser(ctx), func(n int) {
		l.progress.Add(beatBytes)
		l.fetched.Add(int64(n))
	})
	if l.job.KeeperIsSlow {
		ctx = bundleread.WithoutKeeper(ctx, l.job.Refs[0].Gen)
	}
	if !l.job.isMisled {
		l.borrow()
	}
	tables, err := l.loadTables(ctx)
	if err != nil {
		return err
	}
	if err := l.survey(ctx, tables, distrusted); err != nil || len(l.fetches) == 0 {
		return err
	}
	if err := l.reserve(ctx, l.bodyRoom, l.fetchSize()); err != nil {
		return err
	}
	if l.keeps() {
		end, err := l.claims.take(ctx, l.owner, l.fetches)
		if err != nil {
			return err
		}
		defer l.afterKeeping(end)
		// Other jobs may have brought some of the bytes meanwhile.
		if err := l.survey(ctx, tables, distrusted); err != nil {
			return err
		}
	}
	return l.fetchAll(ctx)
}

// keeps reports whether fetched bytes go to the shelf. A leg without a mark is a second opinion, whose bytes the next
// push will not look for on this node.
func (l *loading) keeps() bool {
	return l.shelf != nil && l.job.End != (Mark{})
}

// survey works out from the shelf as it is now which stretches are here, and which must be fetched.
func (l *loading) survey(ctx context.Context, tables []bundle.Table, distrusted []bundle.Ref) error {
	_, end := l.reads.watch(ctx, l.job)
	defer end()
	copies := make([]*kept.Copy, len(l.job.Refs))
	for i, ref := range l.job.Refs {
		if l.shelf != nil && !slices.Contains(distrusted, ref) {
			if c, err := l.shelf.Open(ref.Gen); err == nil { // without a copy, the bytes are fetched
				copies[i] = c
				defer c.Close()
			}
		}
	}
	l.stretches, l.fetches = nil, nil
	return l.locate(tables, copies)
}

func (l *loading) loadTables(ctx context.Context) ([]bundle.Table, error) {
	var size int64
	for _, ref := range l.job.Refs {
		size += int64(ref.TableLen)
	}
	if err := l.reserve(ctx, l.tableRoom, size); err != nil {
		return nil, err
	}
	tables := make([]bundle.Table, len(l.job.Refs))
	return tables, parallel.For(ctx, len(tables), len(tables), func(ctx context.Context, i int) (err error) {
		if b := l.borrowed[l.job.Refs[i]]; b != nil {
			tables[i] = b.table
			return nil
		} else if !l.isLent(l.job.Refs[i]) {
			tables[i], err = l.table(ctx, l.job.Refs[i])
			return err
		}
		tables[i] = l.loans.table(l.job.Refs[i])
		if tables[i] == nil {
			return errNotLent
		}
		return nil
	})
}

// isLent reports whether the job is to read a bundle from this node's memory.
func (l *loading) isLent(ref bundle.Ref) bool { return l.job.OnlyIfLent && ref == l.job.Refs[0] }

func (l *loading) table(ctx context.Context, ref bundle.Ref) (t bundle.Table, err error) {
	t, ok := l.tables.Get(ref)
	if ok {
		return t, nil
	}
	ctx, end := l.reads.watch(ctx, l.job)
	defer end()
	if l.shelf != nil {
		t = l.shelf.Table(ref)
	}
	if t == nil {
		if t, err = l.bundles.Table(ctx, ref); err != nil {
			return nil, err
		}
	}
	l.tables.Add(ref, t)
	return t, nil
}

// locate cuts each term where the copy of its bundle first has a hole. The part before that is read from the copy.
func (l *loading) locate(tables []bundle.Table, copies []*kept.Copy) error {
	ahead := diskAhead
	for _, t := range l.job.Terms {
		s := stretch{ref: l.job.Refs[t.Bundle], table: tables[t.Bundle], start: int(t.Start), end: int(t.End)}
		if s.start >= s.end || s.end > s.table.Chunks() || s.table.Lacks(s.start, s.end) {
			return fmt.Errorf("generation %d has no chunks %d to %d", s.ref.Gen, s.start, s.end)
		}
		if b := l.borrowed[s.ref]; b != nil && b.shortcut.Covers(s.table.DecodedOffset(s.start), s.table.DecodedOffset(s.end)) {
			s.shortcut = b.shortcut
			l.stretches = append(l.stretches, s)
			continue
		}
		if c := copies[t.Bundle]; c != nil {
			here, off := s, s.table.Offset(s.start)
			here.end = min(s.table.ChunkAt(c.HoleAfter(off)), s.end)
			if here.end > here.start {
				n := min(s.table.Offset(here.end)-off, ahead)
				c.WillRead(off, n)
				l.stretches, s.start, ahead = append(l.stretches, here), here.end, ahead-n
			}
		}
		if s.start < s.end {
			s.fetch = l.fetchFor(s)
			l.stretches = append(l.stretches, s)
		}
	}
	return nil
}

// fetchFor returns the fetch that will bring a stretch. It extends an earlier one across a small gap, such as an edit
// leaves, because hosts send whole stripes and would send the gap twice.
func (l *loading) fetchFor(s stretch) *fetch {
	off, end := s.table.Offset(s.start), s.table.Offset(s.end)
	for _, f := range l.fetches {
		if f.ref == s.ref && f.off <= off && off <= f.end+min(kept.PageLen, end-off) {
			f.end = max(f.end, end)
			return f
		}
	}
	f := &fetch{ref: s.ref, table: s.table, off: off, end: end}
	l.fetches = append(l.fetches, f)
	return f
}

func (l *loading) fetchSize() (n int64) {
	for _, f := range l.fetches {
		n += int64(f.end - f.off)
	}
	return n
}

func (l *loading) fetchAll(ctx context.Context) error {
	size := l.fetchSize()
	if size == 0 {
		return nil
	}
	buf, release := pool.Bytes(size)
	l.releases = append(l.releases, release)
	for _, f := range l.fetches {
		f.data, buf = buf[:f.end-f.off], buf[f.end-f.off:]
	}
	var far []*fetch
	for _, f := range l.fetches {
		if !l.isLent(f.ref) {
			far = append(far, f)
		} else if !l.loans.read(f) {
			return errNotLent
		} else {
			size -= int64(len(f.data))
		}
	}
	if size == 0 {
		return nil
	}
	shares := l.sharesOf(size)
	if err := l.fleet.Acquire(ctx, l.owner, shares); err != nil {
		return err
	}
	defer l.fleet.Release(l.owner, shares)
	ctx, end := l.reads.watch(ctx, l.job)
	defer end()
	gone := make([]error, len(far))
	err := parallel.For(ctx, len(far), maxLegBundles, func(ctx context.Context, i int) error {
		f := far[i]
		err := l.bundles.Read(ctx, f.ref, f.table, f.off, [][]byte{f.data}, nil)
		if errors.Is(err, bundleread.ErrGone) && l.keeps() {
			gone[i] = err // The others go on, so that the next try finds them on the shelf.
			return nil
		} else if err != nil {
			return err
		}
		readBytes.WithLabelValues("elsewhere").Add(float64(len(f.data)))
		if l.keeps() && l.bundles.WasPlain(f.ref) {
			l.keeping.Go(func() { _ = l.shelf.Fill(f.ref, f.table, f.off, f.data) }) // it is only a cache
		}
		return nil
	})
	return cmp.Or(err, cmp.Or(gone...))
}

// sharesOf returns how much of the pool for perHost a fetch of n bytes takes.
func (w *Worker) sharesOf(n int64) int64 {
	var hosts, stagers int64
	for _, m := range w.roster().Members {
		if m.Up && m.Role == storage.Host {
			hosts++
		} else if m.Up && m.Role == storage.Stager {
			stagers++
		}
	}
	return min(n*fleetShares/(max(hosts, storage.Shards)*perHost/max(stagers, 1))+1, fleetShares)
}

// allowance is memory for jobs. A job whose state is still elsewhere may wait for a long time, and for jobs that need
// memory themselves. So it can use only the first pool, and the second is kept for jobs that have their state.
type allowance struct{ ahead, now *fair.Pool }

func newAllowance(ahead, now int64) allowance {
	return allowance{fair.NewPool(ahead), fair.NewPool(now)}
}

// reserve takes n bytes of an allowance until release. If a whole pool has less, the job gets the one for jobs that
// have their state to itself.
func (l *loading) reserve(ctx context.Context, a allowance, n int64) error {
	from := a.ahead
	if !from.TryAcquire(l.owner, n) {
		early, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			select {
			case <-l.job.from.known:
			case <-early.Done():
			}
		}()
		if from.Acquire(early, l.owner, n) != nil {
			<-early.Done()
			from, n = a.now, min(n, 2*a.now.Share())
			if err := from.Acquire(ctx, l.owner, n); err != nil {
				return err
			}
		}
	}
	l.releases = append(l.releases, func() { from.Release(l.owner, n) })
	return nil
}
