package filehash

import (
	"context"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/upload"
)

const (
	// defaultHashEarlyFrom is the size of the smallest file that gets an early hash. The edits of a smaller file seldom
	// fill a bundle before the upload ends, so an early hash would have nothing to work with.
	defaultHashEarlyFrom = 512 << 20
	// trackedPerByte is how many bytes of a file an early hash can track with one byte of memory.
	trackedPerByte = 1000
	// earlyHashIdle is how long an early hash waits for a bundle or the manifest.
	earlyHashIdle = 5 * time.Minute
	maxUnread     = 256 // the most bundles that may wait for an early hash
)

// earlyHash starts to hash the next version of a file while the client is still uploading it. It guesses that
// version's content from the previous one and the bundles that arrive (see splicer). One file's SHA-256 cannot be
// split between cores, and takes about as long as the client needs for the whole push, so starting early saves much
// of the wait.
type earlyHash struct {
	size     int64
	arrivals chan bundle.Ref
	cancel   context.CancelFunc
	done     chan struct{}

	// Only the early hash's goroutine may use these until done is closed.
	guess  fileread.Layout
	digest *digest
}

type earlyHashID struct {
	flow     upload.Flow
	previous catalog.SHA256
}

type earlyHashes struct {
	mu   sync.Mutex
	byID map[earlyHashID]*earlyHash
	room int64 // the total size of further files that there is memory to track
}

// hashEarly starts an early hash. It replaces any early hash that an earlier try at the same upload has left.
func (s *Hasher) hashEarly(id earlyHashID, previous fileread.Layout) {
	ctx, cancel := context.WithCancel(context.Background())
	h := &earlyHash{size: previous.Size(), arrivals: make(chan bundle.Ref, maxUnread), cancel: cancel, done: make(chan struct{})}
	if !s.earlyHashes.add(id, h) {
		cancel()
		return
	}
	go func() {
		defer cancel()
		_ = h.run(ctx, s, id, previous) // what it has hashed so far stays useful
		close(h.done)
		if clock.Sleep(ctx, earlyHashIdle) == nil {
			s.earlyHashes.remove(id, h)
		}
	}()
}

func (h *earlyHash) run(ctx context.Context, s *Hasher, id earlyHashID, previous fileread.Layout) error {
	p := newSplicer(previous.Refs)
	err := s.Files.EachTerm(ctx, previous, func(i int, table bundle.Table) error {
		p.addOld(previous.Terms[i], table)
		return nil
	})
	for err == nil && !p.lost {
		var ref bundle.Ref
		select {
		case ref = <-h.arrivals:
		case <-time.After(earlyHashIdle):
			return nil
		case <-ctx.Done():
			return nil
		}
		var table bundle.Table
		if table, err = s.Cache.Table(ctx, ref); err != nil || !p.addNew(ref, table) {
			continue
		}
		h.guess = p.guess
		if h.digest == nil {
			saved, _ := s.savedByFile.Get(id.previous)
			h.digest = resume(saved, s.sharedPrefix(ctx, previous, h.guess), h.size)
		}
		err = s.advance(ctx, id.flow, h.digest, h.guess, "ahead")
	}
	return err
}

// stop ends the early hash. It returns the guess, and the states that were saved while hashing it.
func (h *earlyHash) stop() (fileread.Layout, []savedState) {
	h.cancel()
	<-h.done
	if h.digest == nil {
		return fileread.Layout{}, nil
	}
	h.digest.save()
	return h.guess, h.digest.saved
}

func (hs *earlyHashes) add(id earlyHashID, h *earlyHash) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if old := hs.removeLocked(id); old != nil {
		old.cancel()
	}
	if h.size > hs.room {
		return false
	}
	hs.byID[id], hs.room = h, hs.room-h.size
	return true
}

func (hs *earlyHashes) take(id earlyHashID) *earlyHash {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.removeLocked(id)
}

func (hs *earlyHashes) remove(id earlyHashID, h *earlyHash) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.byID[id] == h {
		hs.removeLocked(id)
	}
}

func (hs *earlyHashes) removeLocked(id earlyHashID) *earlyHash {
	h := hs.byID[id]
	if h != nil {
		delete(hs.byID, id)
		hs.room += h.size
	}
	return h
}

func (hs *earlyHashes) tell(a arrival) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for id, h := range hs.byID {
		if id.flow == a.Flow {
			select {
			case h.arrivals <- a.Ref:
			default:
			}
		}
	}
}
