package bundleread

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"granary/internal/catalog/storage"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/shardio"
)

const (
	blocksShared = 16
	endsShared   = 256
	leastMemory  = 6 * pack.LeastSweepLen
)

// rebuilding is what a Reader's reads of patched generations share.
type rebuilding struct {
	warm, cold stepMemory // for the reads that ask no host, and for those that may
	memorySize int64      // of each
	indexes    recent[bundle.Ref, *pack.Index]

	mu     sync.Mutex // makes looking for a block or an end and adding it one step
	blocks recent[blockID, *step]
	ends   recent[*sharedEnd, struct{}]
}

// stepMemory is shared between the repositories for which the packs were made.
type stepMemory struct {
	*fair.Pool
	stepsDone atomic.Int64
}

type blockID struct {
	ref    bundle.Ref
	first  int
	isCold bool
}

// LimitMemory sets how many bytes of carriers the Reader's reads of patched generations may hold together. Those that wait for
// hosts have as many to themselves, and shared ends can take half as many. Call it before the first read.
func (r *Reader) LimitMemory(n int64) {
	r.memorySize = max(n, leastMemory)
	r.warm.Pool, r.cold.Pool = fair.NewPool(r.memorySize), fair.NewPool(r.memorySize)
	r.ends = newRecent[*sharedEnd, struct{}](min(int(r.memorySize/2/endLen), endsShared))
}

// aheadLen is how much a step reads ahead if its carriers' bytes do not fit. That is a third of the half of the memory that it may have.
func (r *rebuilding) aheadLen() int64 { return r.memorySize / 6 }

// sweepLen divides the other two thirds between the levels of a scattered patch.
func (r *rebuilding) sweepLen(g storage.Generation) int {
	if g.Patch.IsDeep() {
		return int(r.aheadLen())
	}
	return int(2 * r.aheadLen())
}

// WasPlain reports whether a generation that the Reader has just read has pieces of its own, and is not patched.
func (r *Reader) WasPlain(ref bundle.Ref) bool {
	record, ok := r.records.Peek(ref.Gen)
	return ok && record.value.Patch == nil
}

// WasPatched reports whether a generation is one that the Reader has just rebuilt from its patch.
func (r *Reader) WasPatched(ref bundle.Ref) bool {
	record, ok := r.records.Peek(ref.Gen)
	return ok && record.value.Patch != nil
}

// Nearest returns the generation whose keeper is best placed to read g. That is g's own, unless it is patched, and then it
// is that of the base of which it needs most.
func Nearest(g storage.Generation) uint64 {
	if g.CarrierRefs == nil {
		return g.Ref.Gen
	}
	return g.CarrierRefs[g.Patch.MainBase()].Gen
}

// Index returns the index of a patched generation, and nil for a plain one.
func (r *Reader) Index(ctx context.Context, ref bundle.Ref) (*pack.Index, error) {
	if x, ok := r.indexes.Get(ref); ok {
		return x, nil
	}
	g, err := r.lookUp(ctx, ref)
	if err != nil || g.Patch == nil {
		return nil, err
	}
	return r.indexOf(r.Source(ctx, g.CarrierRefs...), g)
}

func (r *Reader) indexOf(src *Source, g storage.Generation) (*pack.Index, error) {
	x, ok := r.indexes.Get(g.Ref)
	if !ok {
		var err error
		if x, err = pack.Open(src, g.Ref, g.Patch.Pack().Hash, pack.Place(g.Patch.Place)); err != nil {
			return nil, blamePatch(err)
		}
	}
	r.indexes.Add(g.Ref, x)
	return x, nil
}

// blamePatch marks the error of a patch that gives wrong bytes, although its carriers' bytes have passed their checks.
func blamePatch(err error) error {
	if errors.Is(err, bundle.ErrCorrupt) {
		return fmt.Errorf("%w: its patch does not give its chunks", shardio.ErrWrongBytes)
	}
	return err
}

// Verify rebuilds a patched generation from a fresh read of its carriers, and checks every chunk against its hash. If the
// patch is at fault, the error wraps shardio.ErrWrongBytes. It takes about twice the generation's length in memory,
// beside what it reserves of the Reader's.
func (r *Reader) Verify(ctx context.Context, ref bundle.Ref) error {
	g, err := r.lookUp(ctx, ref)
	if err != nil {
		return err
	}
	src := r.Source(ctx, g.CarrierRefs...)
	defer src.Close()
	r.indexes.Remove(ref)
	x, err := r.indexOf(src, g)
	if err != nil {
		return err
	}
	if x, err = x.Sweeping(src, 0, ref.Chunks(), r.sweepLen(g)); err != nil {
		return err
	}
	reserved := x.SweepMemory(0, ref.Chunks())
	if needs, size, err := needsOf(src, x, 0, ref.Chunks()); err != nil {
		return err
	} else if size > 2*ref.Len() {
		reserved += r.aheadLen()
		src.ReadAhead(r.aheadLen())
	} else if err := src.Load(needs); err != nil {
		return err
	}
	if reserved > 0 {
		owner := uint64(g.Patch.Pack().Repo)
		if err := r.cold.reserve(ctx, owner, reserved); err != nil {
			return err
		}
		defer r.cold.Release(owner, reserved)
	}
	return blamePatch(x.Verify(src))
}

func needsOf(src *Source, x *pack.Index, from, to int) ([]pack.Base, int64, error) {
	needs, err := x.Needs(src, from, to)
	if err != nil {
		return nil, 0, err
	}
	size, err := src.Size(needs)
	return needs, size, err
}
