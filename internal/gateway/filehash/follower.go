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
	// defaultFollowFrom is the size of the smallest file that gets a follower. The edits of a smaller file seldom
	// fill a bundle before the upload ends, so a follower would have nothing to work with.
	defaultFollowFrom = 512 << 20
	// followedPerByte is how many bytes of a file a follower can track with one byte of memory.
	followedPerByte = 1000
	// followIdle is how long a follower waits for a bundle or the manifest.
	followIdle = 5 * time.Minute
	maxUnread  = 256 // the most bundles that may wait for a follower
)

// follower starts to hash the next version of a file while the client is still uploading it. It guesses that
// version's content from the previous one and the bundles that arrive (see splicer). One file's SHA-256 cannot be
// split between cores, and takes about as long as the client needs for the whole push, so starting early saves much
// of the wait.
type follower struct {
	size     int64
	arrivals chan bundle.Ref
	cancel   context.CancelFunc
	done     chan struct{}

	// Only the follower's goroutine may use these until done is closed.
	guess  fileread.Layout
	digest *digest
}

type followerID struct {
	flow     upload.Flow
	previous catalog.SHA256
}

type followers struct {
	mu   sync.Mutex
	byID map[followerID]*follower
	room int64 // the total size of further files that there is memory to follow
}

// follow starts a follower. It replaces any follower that an earlier try at the same upload has left.
func (s *Hasher) follow(id followerID, previous fileread.Layout) {
	ctx, cancel := context.WithCancel(context.Background())
	f := &follower{size: previous.Size(), arrivals: make(chan bundle.Ref, maxUnread), cancel: cancel, done: make(chan struct{})}
	if !s.followers.add(id, f) {
		cancel()
		return
	}
	go func() {
		defer cancel()
		_ = f.run(ctx, s, id, previous) // what it has hashed so far stays useful
		close(f.done)
		if clock.Sleep(ctx, followIdle) == nil {
			s.followers.remove(id, f)
		}
	}()
}

func (f *follower) run(ctx context.Context, s *Hasher, id followerID, previous fileread.Layout) error {
	p := newSplicer(previous.Refs)
	err := s.Files.EachTerm(ctx, previous, func(i int, table bundle.Table) error {
		p.addOld(previous.Terms[i], table)
		return nil
	})
	for err == nil && !p.lost {
		var ref bundle.Ref
		select {
		case ref = <-f.arrivals:
		case <-time.After(followIdle):
			return nil
		case <-ctx.Done():
			return nil
		}
		var table bundle.Table
		if table, err = s.Cache.Table(ctx, ref); err != nil || !p.addNew(ref, table) {
			continue
		}
		f.guess = p.guess
		if f.digest == nil {
			saved, _ := s.savedByFile.Get(id.previous)
			f.digest = resume(saved, s.sharedPrefix(ctx, previous, f.guess), f.size)
		}
		err = s.advance(ctx, id.flow, f.digest, f.guess, "ahead")
	}
	return err
}

// stop ends the follower. It returns the guess, and the states that were saved while hashing it.
func (f *follower) stop() (fileread.Layout, []savedState) {
	f.cancel()
	<-f.done
	if f.digest == nil {
		return fileread.Layout{}, nil
	}
	f.digest.save()
	return f.guess, f.digest.saved
}

func (fs *followers) add(id followerID, f *follower) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if old := fs.removeLocked(id); old != nil {
		old.cancel()
	}
	if f.size > fs.room {
		return false
	}
	fs.byID[id], fs.room = f, fs.room-f.size
	return true
}

func (fs *followers) take(id followerID) *follower {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.removeLocked(id)
}

func (fs *followers) remove(id followerID, f *follower) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byID[id] == f {
		fs.removeLocked(id)
	}
}

func (fs *followers) removeLocked(id followerID) *follower {
	f := fs.byID[id]
	if f != nil {
		delete(fs.byID, id)
		fs.room += f.size
	}
	return f
}

func (fs *followers) tell(a arrival) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for id, f := range fs.byID {
		if id.flow == a.Flow {
			select {
			case f.arrivals <- a.Ref:
			default:
			}
		}
	}
}
