package assemble

// This file does most of the work on a held stretch before the commit, for a follower that has one copy in memory.
//
// Each block is decoded and hashed in a buffer, and only the bytes that differ are kept. The live file is just read, so an attempt
// that is abandoned leaves nothing to undo. If the commit makes that very file the draft, those bytes are written and the hashes joined.

import "sync/atomic"

// A Rehearsal ends once more than one in sparseShare of the bytes have changed, beyond the first few. Each takes three bytes to keep.
const sparseShare, firstChanges = 32, 1 << 20

// Live is a checked file in memory.
type Live interface {
	// Try calls change with a copy of n of its bytes. It returns the way to make the same change to the draft that the file Is, and how
	// many bytes differ. If the file is no longer as it was checked, it returns nil and does not call change.
	Try(at int64, n int, change func(data []byte)) (edit func(Reused), differing int)
	// Is reports whether the file has become this draft, which may be nil.
	Is(Reused) bool
}

// Rehearsal bounds the memory that one attempt takes for all files.
type Rehearsal struct{ tried, differing atomic.Int64 }

func (r *Rehearsal) isSparse() bool {
	return r.differing.Load() <= firstChanges+r.tried.Load()/sparseShare
}

// Rehearse has the held stretches tried on the live file, which has this SHA-256. It must be called before Expect.
func (e *Early) Rehearse(r *Rehearsal, live Live, sum string) {
	e.rehearsal, e.live, e.liveSum = r, live, sum
}

// rehearsed is the first blocks of a stretch.
type rehearsed struct {
	live   Live
	edits  []func(Reused) // one for each
	hashed *hashedRange
}

// rehearse tries as many blocks as it may. It returns all the blocks again, since the draft may turn out to be another file.
func (e *Early) rehearse(s *Stretch, next Blocks) Blocks {
	if e.live == nil || e.cores.Acquire(e.ctx, 1) != nil {
		return next
	}
	defer e.cores.Release(1)
	var taken []block
	done := &rehearsed{live: e.live}
	for at := s.From; at < s.To && e.rehearsal.isSparse() && s.lost.Err() == nil; {
		n, fill := next()
		taken = append(taken, block{n, fill})
		if n == 0 || at+int64(n) > s.To {
			break
		}
		edit, differing := e.live.Try(at, n, func(data []byte) { s.hash(at, data, fill(data, e.liveSum)) })
		if edit == nil {
			break
		}
		e.rehearsal.tried.Add(int64(n))
		e.rehearsal.differing.Add(int64(differing))
		done.edits, done.hashed, at = append(done.edits, edit), s.hashed, at+int64(n)
	}
	e.writing.RLock()
	defer e.writing.RUnlock()
	if s.lost.Err() == nil { // Stop frees the others.
		s.rehearsed.Store(done)
	}
	return startingWith(taken, next)
}

type block struct {
	n    int
	fill Fill
}

func startingWith(first []block, rest Blocks) Blocks {
	return func() (int, Fill) {
		if len(first) == 0 {
			return rest()
		}
		b := first[0]
		first = first[1:]
		return b.n, b.fill
	}
}

// applyRehearsed takes the blocks that have been tried on what is now the draft, and returns where they end.
func (s *Stretch) applyRehearsed(next Blocks) (end int64) {
	end = s.From
	if done := s.rehearsed.Swap(nil); done != nil && done.live.Is(s.file.Reused) {
		for _, edit := range done.edits {
			n, _ := next()
			edit(s.file.Reused)
			end += int64(n)
		}
		s.hashed = done.hashed
	}
	return end
}
