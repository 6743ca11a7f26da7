package assemble

// This file applies one piece of a patch, which gives a stretch of a file.
//
// Each block is decoded, hashed and written while it is in the processor's cache. A draft that was a spare has the old bytes
// already, so its blocks are neither read nor written, but patched where they lie.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"

	"granary/internal/client/pull/spare"
	"granary/internal/crc32c"
	"granary/internal/filemap"
	"granary/internal/linux"
	"granary/internal/sha256lanes"
)

// Range is the bytes [From, To) of a file.
type Range struct{ From, To int64 }

// Blocks returns the length of a stretch's next block, which is at most recipe.MaxPartLen, and the way to make it. The length
// is zero at the end.
type Blocks func() (n int, fill Fill)

// Fill puts a block's bytes into data. If holds is set, data has already what the file with that SHA-256 has at the block's offset.
// It returns the block's waypoints, if the patch has any.
type Fill func(data []byte, holds string) []sha256lanes.Waypoint

// Stretch is a range of one version of a file, which a patch will give.
type Stretch struct {
	Range
	file    *patchedFile // nil if it is early
	follows string       // the SHA-256 of the version that earlier stretches leave in the draft, if there are any
	after   []*Stretch   // those of them that overlap this one
	isFinal bool         // it is of the version that is wanted
	applied chan struct{}
	hashed  *hashedRange // nil unless it is final and has waypoints

	early *Early
	held  Blocks          // is set in place of applying it, if it IsHeld
	lost  context.Context // if set, has ended by the time that it is known never to be applied
	lose  func()

	rehearsed atomic.Pointer[rehearsed]
}

// Apply applies the stretch on any core, once the version before it is there. It may be called once, during Patching.Run. It
// returns at once, with a channel that is closed if that succeeds.
func (s *Stretch) Apply(next Blocks) (applied <-chan struct{}) {
	if s.early != nil {
		go s.early.apply(s, next)
		return s.lost.Done()
	}
	p := s.file.patching
	p.work.Go(func() error {
		for _, before := range s.after {
			if err := p.await(before); err != nil {
				return nil // Run knows why.
			}
		}
		if err := p.cores.Acquire(p.ctx, 1); err != nil {
			return err
		}
		defer p.cores.Release(1)
		err := s.apply(p.ctx, next)
		if err == nil {
			close(s.applied)
		}
		return err
	})
	return s.applied
}

func (s *Stretch) apply(ctx context.Context, next Blocks) error {
	if s.file.Reused != nil {
		return s.applyToReused(ctx, next)
	}
	draft, err := s.file.Root.OpenFile(s.file.Draft, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var mapped *spare.File
	if s.file.Spare.Is(draft) { // Another program may have deleted the draft, which has then been made anew.
		mapped = s.file.Spare
	}
	for at := s.From; at < s.To && err == nil; {
		n, fill := next()
		if n == 0 || at+int64(n) > s.To {
			break
		}
		if data := mapped.Memory(at, at+int64(n)); data != nil {
			filemap.Touch(func() { s.hash(at, data, fill(data, cmp.Or(s.follows, mapped.Holds(at, at+int64(n))))) })
		} else {
			err = s.write(draft, at, n, fill)
		}
		at, err = at+int64(n), cmp.Or(err, context.Cause(ctx))
	}
	if s.isFinal && err == nil {
		_ = linux.StartWriting(int(draft.Fd()), s.From, s.To-s.From) // This only shortens the final sync, so a failure does not matter.
		s.file.patching.gave(s.file.File, s.Range)
	}
	return cmp.Or(err, draft.Close())
}

func (s *Stretch) write(draft *os.File, at int64, n int, fill Fill) error {
	room := blockBuffers.Get()
	defer blockBuffers.Put(room)
	data := room[:n]
	if s.follows != "" {
		if _, err := draft.ReadAt(data, at); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	s.hash(at, data, fill(data, s.follows))
	s.file.writing.Lock()
	defer s.file.writing.Unlock()
	// If another program has cut the draft short, it must stay so. Its size is all that shows the loss of bytes that have been hashed.
	if at+int64(n) == s.file.Size {
		if info, err := draft.Stat(); err != nil || info.Size() < s.file.Size {
			return err
		}
	}
	_, err := draft.WriteAt(data, at)
	return err
}

// hashedRange is the hashes of some bytes of a file, which were computed before those of the bytes before them. It begins at a
// waypoint, which is only a claim until the file's digest has come to the same state by itself.
type hashedRange struct {
	Range
	start sha256lanes.Waypoint
	sum   *sha256lanes.Hash
	crc   uint32
}

// hash hashes a block of a final stretch, from the stretch's first waypoint on. The file's digest reads what that leaves out.
func (s *Stretch) hash(at int64, block []byte, claimed []sha256lanes.Waypoint) {
	end := at + int64(len(block))
	if s.isFinal && s.hashed == nil && len(claimed) > 0 && len(claimed) == sha256lanes.CountWaypoints(at, end) {
		skipped := -at & (sha256lanes.Stride - 1)
		at, block = at+skipped, block[skipped:]
		s.hashed = &hashedRange{Range: Range{at, at}, start: claimed[0], sum: sha256lanes.ResumeAt(at, claimed[0])}
	}
	if h := s.hashed; h != nil && h.To == at {
		crc := crc32c.Update(h.crc, block) // If a spare has been cut short, this ends the call before anything has changed.
		h.sum.AddNow(block, claimed)
		h.To, h.crc = end, crc
	}
}
