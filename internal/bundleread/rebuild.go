package bundleread

// This file rebuilds a patched generation from its carriers, which are read like any other bundles.
//
// A read is cut into steps of whole blocks. The carriers' bytes for a few steps are fetched ahead, within the Reader's
// memory, while the earlier steps are rebuilt in order. A block of which the read wants only a part is a step of its own.
// It is shared with other reads for a few seconds, since the neighbouring range usually wants the rest.
//
// A scattered patch costs as much for one block as for many (see pack.Index.Sweeping). So each of its steps is one sweep, and
// none is shared.
//
// Steps take their memory in order, and a block is shared only once it has its memory. So no read that holds memory
// ever waits for a step that lacks it.
//
// A read is warm at first, and asks no host. If it has to, it gives back its memory and goes on as a cold one. The two kinds
// share no memory and no blocks, so a step that was just pushed never waits for hosts.

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
)

const (
	// stepLen is how many bytes a step rebuilds. Hosts send a little extra at both ends of each.
	stepLen    = 12 << 20
	stepsAhead = 3
)

var rebuiltBytes = promauto.NewCounter(prometheus.CounterOpts{Name: "granary_patched_rebuilt_bytes_total",
	Help: "Bytes of patched bundles that this node has rebuilt from their packs and bases."})

// step is the chunks [from, to) of a patched generation, which are whole blocks.
type step struct {
	from, to int
	shared   bool

	ready  chan struct{} // closed once the fields below are set
	err    error
	frames []byte      // for a shared step
	src    pack.Source // for any other; it has the carriers' bytes until free is called
	free   func()
}

// rebuild is one read of a patched generation.
type rebuild struct {
	*Reader
	memory *stepMemory
	owner  uint64 // of its memory
	index  *pack.Index
	src    *Source
	target *target
	work   sync.WaitGroup
}

// fromCarriers fills the rest of the target from a patched generation.
func (r *Reader) fromCarriers(ctx context.Context, g storage.Generation, t *target) error {
	if ctx.Value(slowKeeperKey{}) == g.Ref.Gen {
		ctx = WithoutKeeper(ctx, Nearest(g))
	}
	x, err := r.indexOf(r.Source(ctx, g.CarrierRefs...), g)
	if err != nil {
		return err
	} else if t.table == nil {
		return t.put(int64(g.Ref.BodyLen), x.Table)
	}
	if err = r.rebuildBy(ctx, x, g, t); err != nil && g.Patch.IsDeep() {
		if plain := r.plainIntermediates(ctx, r.Source(ctx, g.CarrierRefs...), x); len(plain) > 0 {
			return r.rebuildBy(ctx, x.WithPlain(plain), g, t)
		}
	}
	return err
}

// plainIntermediates lists those of a patch's intermediates that are plain by now, as a lost one is once it has been uploaded again.
func (r *Reader) plainIntermediates(ctx context.Context, src *Source, x *pack.Index) (plain []xet.Hash) {
	defer src.Close()
	found, _ := remote.Read(ctx, r.cluster, storage.GetBundles{Hashes: intermediatesOf(src, x)}) // the read has failed already
	for _, b := range found {
		if b.IsPlainAndReadable() {
			plain = append(plain, b.Ref.Hash)
		}
	}
	return plain
}

func (r *Reader) rebuildBy(ctx context.Context, x *pack.Index, g storage.Generation, t *target) error {
	err := r.rebuildWithin(WithoutHosts(ctx), &r.warm, x, g, t)
	if errors.Is(err, ErrOnlyOnHosts) && mayAskHosts(ctx) {
		return r.rebuildWithin(ctx, &r.cold, x, g, t)
	}
	return err
}

func (r *Reader) rebuildWithin(ctx context.Context, memory *stepMemory, x *pack.Index, g storage.Generation, t *target) (err error) {
	if t.checked == t.end() {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	b := &rebuild{Reader: r, memory: memory, owner: uint64(g.Patch.Pack().Repo), src: r.Source(ctx, g.CarrierRefs...), target: t}
	b.src.openChain(g, x)
	from, to := x.Table.ChunkAt(int(t.checked)), x.Table.ChunkAt(int(t.end())-1)+1
	if b.index, err = x.Sweeping(b.src, from, to, r.sweepLen(g)); err != nil {
		return blamePatch(err)
	}
	started := make(chan *step, stepsAhead)
	defer b.work.Wait()
	steps := b.steps(from, to)
	go func() {
		defer close(started)
		for len(steps) > 0 && ctx.Err() == nil {
			n := 1 // A shared block is fetched together with the step beside it.
			for n < len(steps) && (steps[n-1].shared || steps[n].shared) {
				n++
			}
			b.start(ctx, steps[:n])
			for ; n > 0; n, steps = n-1, steps[1:] {
				started <- steps[0]
			}
		}
	}()
	for s := range started {
		if failure := must.Survive(func() error { return b.finish(ctx, s) }); failure != nil && err == nil {
			err = failure
			cancel()
		}
	}
	if err == nil && t.checked < t.end() {
		return ctx.Err()
	}
	return blamePatch(err)
}

// steps cuts up the chunks [from, to), which the target still lacks.
func (b *rebuild) steps(from, to int) (steps []*step) {
	table, isScattered := b.index.Table, b.index.SweepLen() > 0
	longest := cmp.Or(b.index.SweepLen(), min(stepLen, int(b.memorySize/4)))
	off, stop := int(b.target.starts[1]), int(b.target.starts[len(b.target.parts)-1]) // what the caller asked for
	for at := from; at < to; at = steps[len(steps)-1].to {
		first, end := b.index.Widen(at, at+1)
		shared := !isScattered && (table.Offset(first) < off || table.Offset(end) > stop)
		if last := len(steps) - 1; last >= 0 && !shared && !steps[last].shared && table.Offset(end)-table.Offset(steps[last].from) <= longest {
			steps[last].to = end
		} else {
			steps = append(steps, &step{from: first, to: end, shared: shared, ready: make(chan struct{})})
		}
	}
	return steps
}

// start waits for the memory of consecutive steps, of which at most one is not shared, and begins to fetch their bytes. It
// replaces those that another read has begun with that read's.
func (b *rebuild) start(ctx context.Context, steps []*step) {
	src := b.src.Fork()
	from, to := steps[0].from, steps[len(steps)-1].to
	var size int64
	err := must.Survive(func() (err error) {
		_, size, err = needsOf(src, b.index, from, to)
		return err
	})
	forSweeps := b.index.SweepMemory(from, to)
	fits := size+forSweeps <= b.memorySize/2
	if !fits { // The steps lean on little pieces of many chunks.
		size = b.aheadLen()
		src.ReadAhead(size)
	}
	size += forSweeps
	if err == nil {
		err = b.memory.reserve(ctx, b.owner, size)
	}
	var own []*step
	for i, s := range steps {
		if err != nil {
			s.err, s.shared, s.free = err, false, func() {}
			close(s.ready)
			continue
		}
		steps[i] = b.share(s)
		if steps[i] == s {
			own = append(own, s)
		}
	}
	if err == nil {
		b.work.Go(func() { b.fetch(src, own, size, fits) })
	}
}

// fetch loads the bytes of steps for which size bytes have been reserved, if they fit, and rebuilds those that are shared.
// It returns before the load ends, unless all are shared.
func (b *rebuild) fetch(src *Source, steps []*step, size int64, fits bool) {
	var users sync.WaitGroup // of the memory
	free := func() {
		users.Wait()
		src.Close()
		b.memory.stepsDone.Add(1)
		b.memory.Release(b.owner, size)
	}
	load := newArrivals()
	if len(steps) > 0 && fits {
		users.Go(func() {
			err := must.Survive(func() error { return b.load(src, steps[0].from, steps[len(steps)-1].to, load.add) })
			load.end(src.loaded, err)
		})
	}
	var unshared *step
	for _, s := range steps {
		switch {
		case !s.shared:
			unshared = s
		case fits:
			users.Go(func() { b.rebuildShared(arriving{src.Fork(), load}, s) })
		default:
			b.rebuildShared(src, s)
		}
	}
	if unshared == nil {
		free()
		return
	}
	unshared.src, unshared.free = src, free
	if fits {
		unshared.src = arriving{src.Fork(), load}
	}
	close(unshared.ready)
}

// load brings the carriers' bytes for the chunks [from, to) into src, and tells of them as they come.
func (b *rebuild) load(src *Source, from, to int, arrived func(run)) error {
	needs, err := b.index.Needs(src, from, to)
	if err != nil {
		return err
	}
	read := func(ctx context.Context, wanted run) error { return b.readInParts(ctx, wanted, arrived) }
	if b.index.Depth() == 1 {
		return src.load(needs, read)
	}
	return src.load(needs, func(ctx context.Context, wanted run) error {
		return b.readSharingEnds(ctx, wanted, b.index.Depth()-1, read)
	})
}

func (b *rebuild) rebuildShared(src pack.Source, s *step) {
	s.frames, s.err = b.frames(src, s.from, s.to)
	if s.err != nil {
		b.blocks.Remove(b.idOf(s))
	}
	close(s.ready)
}

func (b *rebuild) idOf(s *step) blockID { return blockID{b.target.ref, s.from, b.memory == &b.cold} }

// share offers a shared step to other reads, or else returns the one that another read has offered meanwhile.
func (b *rebuild) share(s *step) *step {
	if !s.shared {
		return s
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if other, ok := b.blocks.Get(b.idOf(s)); ok {
		return other
	}
	b.blocks.Add(b.idOf(s), s)
	return s
}

// reserve waits for memory. As long as other steps end, it reports progress, since the queue is then moving.
func (m *stepMemory) reserve(ctx context.Context, owner uint64, size int64) error {
	if m.TryAcquire(owner, size) {
		return nil
	}
	const progress = 64 << 10
	acquired := make(chan error)
	go func() { acquired <- m.Acquire(ctx, owner, size) }()
	for tick := time.Tick(time.Second); ; {
		before := m.stepsDone.Load()
		select {
		case err := <-acquired:
			return err
		case <-tick:
			if m.stepsDone.Load() > before {
				piece.ReportProgress(ctx, progress)
			}
		}
	}
}

// finish waits for a step, and puts its frames into the target.
func (b *rebuild) finish(ctx context.Context, s *step) error {
	if s.shared {
		select {
		case <-s.ready:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || s.err == nil && b.put(s.from, s.frames) == nil {
			return ctx.Err()
		}
		// The read that began it may have been cancelled, or a bit may have flipped since.
		b.blocks.Remove(b.idOf(s))
		return b.putBlocks(b.src.Fork(), s)
	}
	<-s.ready
	defer s.free()
	if s.err != nil {
		return s.err
	}
	return b.putBlocks(s.src, s)
}

// putBlocks rebuilds a step in one go, so that no block of an intermediate is rebuilt twice. The target checks each frame.
func (b *rebuild) putBlocks(src pack.Source, s *step) error {
	return b.index.EachFrame(src, s.from, s.to, func(i int, frame []byte) error {
		rebuiltBytes.Add(float64(len(frame)))
		return b.put(i, frame)
	})
}

func (b *rebuild) put(from int, frames []byte) error {
	return b.target.put(int64(b.index.Table.Offset(from)), frames)
}

// frames rebuilds the chunks [from, to) in new memory.
func (b *rebuild) frames(src pack.Source, from, to int) ([]byte, error) {
	frames := make([]byte, b.index.Table.Offset(to)-b.index.Table.Offset(from))
	err := must.Survive(func() error { return b.index.Rebuild(src, from, to, frames) })
	if err == nil {
		rebuiltBytes.Add(float64(len(frames)))
	}
	return frames, err
}
