package assemble

// This file patches a spare before the commit, when the new file's SHA-256 and size are not known yet.
//
// Its stretches are hashed like any others. A File that adopts them needs only the rest of its patch, and is checked by its
// SHA-256 as always. So the pieces of a push that was never committed cost time, and cannot give a wrong file.
//
// Without a spare the stretches are only held, and the Patching that adopts them applies them. rehearsal.go can shorten that.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/pull/spare"
)

// Early is the stretches that one attempt has for one file. It is safe for concurrent use.
type Early struct {
	Spare   *spare.File // may be nil
	Size    int64
	cores   *semaphore.Weighted
	ctx     context.Context
	cancel  func()
	writing sync.RWMutex // is locked for reading while a block is applied

	rehearsal *Rehearsal
	live      Live // nil unless its stretches are rehearsed
	liveSum   string

	mu        sync.Mutex
	stretches []*Stretch // in order
}

// NewEarly returns an Early that takes one of the cores for each stretch that it is applying. It must be stopped.
func NewEarly(s *spare.File, size int64, cores *semaphore.Weighted) *Early {
	e := &Early{Spare: s, Size: size, cores: cores}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e
}

// Expect returns a Stretch for a range, which must then be applied or given up. It returns nil if the range lies outside the
// file or overlaps another, or if the spare has gone.
func (e *Early) Expect(r Range) *Stretch {
	e.mu.Lock()
	defer e.mu.Unlock()
	if r.To > e.Size || len(overlapping(e.stretches, r)) > 0 || e.Spare != nil && !e.Spare.Claim(r.From, r.To) {
		return nil
	}
	s := &Stretch{Range: r, early: e, isFinal: true, applied: make(chan struct{})}
	s.lost, s.lose = context.WithCancel(e.ctx)
	at, _ := slices.BinarySearchFunc(e.stretches, r.From, func(s *Stretch, from int64) int { return cmp.Compare(s.From, from) })
	e.stretches = slices.Insert(e.stretches, at, s)
	return s
}

// GiveUp says that an early stretch will not come.
func (s *Stretch) GiveUp() {
	s.early.writing.Lock() // It may have come from somewhere else just now, and no block may be written once it counts as lost.
	defer s.early.writing.Unlock()
	s.lose()
}

// IsHeld reports whether the stretch is early, and has no spare to be applied to.
func (s *Stretch) IsHeld() bool { return s.early != nil && s.early.Spare == nil }

// takeOver returns the stretch that stands for an adopted one in a file.
func (f *patchedFile) takeOver(s *Stretch) *Stretch {
	if !s.IsHeld() {
		return s
	}
	own := &Stretch{Range: s.Range, file: f, isFinal: true, applied: make(chan struct{}), lost: s.lost}
	f.patching.onStart = append(f.patching.onStart, func() error {
		if f.patching.await(s) == nil {
			own.rehearsed.Store(s.rehearsed.Swap(nil))
			own.Apply(s.held)
		}
		return nil
	})
	return own
}

func (e *Early) apply(s *Stretch, next Blocks) {
	if s.IsHeld() {
		s.held = e.rehearse(s, next)
		close(s.applied)
		return
	}
	defer s.lose() // Whoever waits for it then looks whether it has been applied.
	if e.cores.Acquire(e.ctx, 1) != nil {
		return
	}
	defer e.cores.Release(1)
	holds := e.Spare.Holds(s.From, s.To)
	e.Spare.Spoil(s.From, s.To)
	for at := s.From; at < s.To; {
		n, fill := next()
		if n == 0 || at+int64(n) > s.To || !e.write(s, at, n, func(data []byte) { s.hash(at, data, fill(data, holds)) }) {
			return
		}
		at += int64(n)
	}
	close(s.applied)
}

func (e *Early) write(s *Stretch, at int64, n int, change func(data []byte)) bool {
	e.writing.RLock()
	defer e.writing.RUnlock()
	return s.lost.Err() == nil && e.Spare.Change(at, at+int64(n), change)
}

// Stop gives up the stretches that have not been applied. Once it has returned, nothing more is written to the spare.
func (e *Early) Stop() {
	e.writing.Lock()
	defer e.writing.Unlock()
	e.cancel()
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, s := range e.stretches {
		s.rehearsed.Store(nil) // Peers may keep the attempt in memory.
	}
}

// Adopt has a Patching take the stretches that have been applied, or are still to be, for those of the file. The file's one
// step must have only the ranges that Lacks gives. It stays unchecked unless its draft is that spare.
func (f *File) Adopt(e *Early) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f.adopted = slices.DeleteFunc(slices.Clone(e.stretches), func(s *Stretch) bool { return s.lost.Err() != nil && !s.isApplied() })
}

// HasAdopted reports whether the file counts on some stretches of e.
func (f *File) HasAdopted(e *Early) bool { return len(f.adopted) > 0 && f.adopted[0].early == e }

// Lacks returns the parts of a range that the file has not adopted.
func (f *File) Lacks(r Range) (gaps []Range) {
	for _, s := range overlapping(f.adopted, r) {
		if r.From < s.From {
			gaps = append(gaps, Range{r.From, s.From})
		}
		r.From = s.To
	}
	if r.From < r.To {
		gaps = append(gaps, r)
	}
	return gaps
}

// Disown undoes Adopt, once the Early has been stopped. It reports whether the file had adopted stretches in vain. It is then ready
// for another Patching.
func (f *File) Disown(done *atomic.Int64) (wasInVain bool) {
	wasInVain, f.adopted = len(f.adopted) > 0 && !f.checked, nil
	if wasInVain {
		f.Spare.Spoil(0, f.Size)
		done.Add(-f.patched.Swap(0))
	}
	return wasInVain
}

func (s *Stretch) isApplied() bool {
	select {
	case <-s.applied:
		return true
	default:
		return false
	}
}
