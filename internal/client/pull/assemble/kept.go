package assemble

// This file lets a peer finish a revision that this server has moved on from.
//
// A cold server can take longer over a checkpoint than the trainer takes over a step. By then a local folder has the next version at
// the same paths. So a set that peers are reading holds its files open, which keeps their room taken until the peers have ended.

import (
	"os"
	"path/filepath"
	"sync"
	"time"

	"granary/internal/linux"
)

const (
	// keptFor is how long after the last read the files are let go.
	keptFor = 10 * time.Second
	// These bound the revisions and the descriptors. A peer takes the last files last, so those are kept.
	mostKeptSets, mostKeptFiles = 3, 512
)

// kept has the sets that have been read of late, each with the timer that lets its files go.
var kept = struct {
	sync.Mutex
	sets map[*Set]*time.Timer
}{sets: map[*Set]*time.Timer{}}

// keep holds the files open for another keptFor, if they are whole and there is room.
func (s *Set) keep() {
	if !s.filled.Load() {
		return
	}
	kept.Lock()
	defer kept.Unlock()
	if timer := kept.sets[s]; timer != nil {
		timer.Reset(keptFor)
		return
	} else if len(kept.sets) == mostKeptSets {
		return
	}
	kept.sets[s] = time.AfterFunc(keptFor, func() {
		kept.Lock()
		defer kept.Unlock()
		s.letGo()
		delete(kept.sets, s)
	})
	var size int64
	for _, f := range s.files {
		size += f.Size
	}
	// Memory must still hold the next version and its spare. A disk says when it is full, and LetGo then frees it.
	hasMemory := sync.OnceValue(func() bool { return linux.RoomInMemory(filepath.Dir(s.files[0].Final)) >= 2*size })
	for _, f := range s.files[max(len(s.files)-mostKeptFiles, 0):] {
		if src, err := f.open(); err == nil && (!linux.IsInMemory(src) || hasMemory()) {
			f.held.Store(src)
		} else if err == nil {
			src.Close()
		}
	}
}

// letGo reports whether any file was held. The caller has locked kept.
func (s *Set) letGo() (hadAny bool) {
	for _, f := range s.files {
		if src := f.held.Swap(nil); src != nil {
			src.Close()
			hadAny = true
		}
	}
	return hadAny
}

// LetGo frees the room of all files that are kept for peers, and reports whether there were any. Those sets keep none again
// until peers have stopped reading them.
func LetGo() (hadAny bool) {
	kept.Lock()
	defer kept.Unlock()
	for s := range kept.sets {
		hadAny = s.letGo() || hadAny
	}
	return hadAny
}

// source opens the file for reading, unless it is held open.
func (f *file) source() (_ *os.File, done func(), _ error) {
	if held := f.held.Load(); held != nil {
		return held, func() {}, nil
	}
	src, err := f.open()
	return src, func() { src.Close() }, err
}
