// Package shelf lets other goroutines read the files that a follower has checked, and wait for those that it is bringing.
//
// The follower never writes to a file that it has checked, and replaces one only by renaming, so an open file keeps its bytes.
// Another program or a bad disk can change them at any time, so a Reader checks each block before it hands that out (file.go).
package shelf

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/format/progress"
	"granary/internal/parallel"
)

const (
	// revisionsKept lets a slow client finish a revision that several steps have followed, if its files are still on the disk.
	revisionsKept = 32
	// standstill is how long Await waits for a follower that makes no headway.
	standstill = 2 * time.Minute
	// askEvery is how often Await makes sure that a commit which the follower has not begun is still wanted.
	askEvery = 2 * time.Second
)

// Shelf is one follower's checked files. Its methods for the follower, which are Begin, Put and End, do nothing if it is nil.
type Shelf struct {
	// Head asks the hub what the follower should have now.
	Head func(context.Context) (progress.Head, error)
	// Takes reports whether the follower pulls the file at a path in the repository.
	Takes func(path string) bool
	// Say tells the user of a damaged file.
	Say func(message string)

	heads parallel.Gatherer[struct{}, progress.Head]

	mu              sync.Mutex
	revisions       []revision // the newest first
	pulling, failed string     // commits
	done            *atomic.Int64
	changed         chan struct{} // is closed when any of those changes; nil if nobody waits
}

type revision struct {
	commit string
	files  map[string]*held // by SHA-256
}

func (s *Shelf) change(edit func()) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	edit()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// Begin says that the follower is bringing a commit. done grows as that goes on.
func (s *Shelf) Begin(commit string, done *atomic.Int64) {
	s.change(func() { s.pulling, s.done = commit, done })
}

// Put adds a commit's files, whose SHA-256 has been checked.
func (s *Shelf) Put(commit string, files []File) {
	s.change(func() {
		added := revision{commit, map[string]*held{}}
		for _, f := range files {
			known := s.find(f.SHA256)
			if known == nil || known.File != f {
				known = &held{File: f, say: s.Say}
			}
			added.files[f.SHA256] = known
		}
		older := slices.DeleteFunc(s.revisions, func(r revision) bool { return r.commit == commit })
		s.revisions = slices.Insert(older[:min(len(older), revisionsKept-1)], 0, added)
	})
}

// End says that the follower has stopped bringing a commit.
func (s *Shelf) End(commit string, failed bool) {
	s.change(func() {
		s.pulling, s.done = "", nil
		if failed {
			s.failed = commit
		} else if s.failed == commit {
			s.failed = ""
		}
	})
}

// find needs mu.
func (s *Shelf) find(sum string) *held {
	for _, r := range s.revisions {
		if f := r.files[sum]; f != nil {
			return f
		}
	}
	return nil
}

// view is what the shelf has of one commit, and of one file, at one time.
type view struct {
	file                           *held // or nil
	isPulling, isShelved, isFailed bool
	done                           int64
	changed                        <-chan struct{}
}

func (s *Shelf) look(commit, sum string) view {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	v := view{file: s.find(sum), isPulling: s.pulling == commit, isFailed: s.failed == commit, changed: s.changed,
		isShelved: slices.ContainsFunc(s.revisions, func(r revision) bool { return r.commit == commit })}
	if s.done != nil {
		v.done = s.done.Load()
	}
	return v
}

// Offers returns a function that reports whether Await is likely to give a file of the commit. If the hub does not say in time
// whether the follower is to bring that commit, it is taken to be.
func (s *Shelf) Offers(ctx context.Context, commit string) func(path, sum string) bool {
	isComing := sync.OnceValue(func() bool { return s.isComing(ctx, commit, s.look(commit, "")) })
	return func(path, sum string) bool { return s.look(commit, sum).file.isThere() || s.Takes(path) && isComing() }
}

func (s *Shelf) isComing(ctx context.Context, commit string, v view) bool {
	if v.isPulling || v.isShelved || v.isFailed {
		return v.isPulling
	}
	// A client may hear of a commit before the follower does.
	isWanted := make(chan bool, 1)
	go func() {
		head, err := s.heads.Do(context.WithoutCancel(ctx), struct{}{}, s.askHead)
		isWanted <- errors.Is(err, context.DeadlineExceeded) || head.Commit == commit && head.Unfinished == "" || head.Prepared == commit
	}()
	select {
	case wanted := <-isWanted:
		now := s.look(commit, "")
		return wanted || now.isPulling || now.isShelved
	case <-ctx.Done():
		return true
	}
}

func (s *Shelf) askHead(ctx context.Context, askers []struct{}) ([]progress.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, askEvery)
	defer cancel()
	head, err := s.Head(ctx)
	return slices.Repeat([]progress.Head{head}, len(askers)), cmp.Or(ctx.Err(), err)
}

// Await opens the file with this SHA-256, which a commit has at that path. It waits if the follower is bringing it, or is about to.
// It returns nil if the file will not come, the follower stands still, or ctx ends.
func (s *Shelf) Await(ctx context.Context, commit, path, sum string) *Reader {
	lastDone, lastHeadway := int64(0), time.Now()
	for ctx.Err() == nil {
		v := s.look(commit, sum)
		if r := v.file.open(ctx); r != nil {
			return r
		}
		if v.done != lastDone {
			lastDone, lastHeadway = v.done, time.Now()
		}
		if !s.Takes(path) || time.Since(lastHeadway) > standstill || !s.isComing(ctx, commit, v) {
			break
		}
		select {
		case <-v.changed:
		case <-time.After(askEvery):
		case <-ctx.Done():
		}
	}
	return nil
}
