package patching

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/linux"
)

// spool is the file in which one set's pieces are saved, for the pull itself and for peers. It has no name, so it goes with the process.
type spool struct {
	file     func() (*os.File, error) // creates it at the first call
	size     atomic.Int64             // zero until file is called
	isServed atomic.Bool
	isClosed atomic.Bool
}

// Spools has the room that a process's patches take on the disk. The zero value is empty. Nothing may be closed during a pull.
type Spools struct {
	InMemory bool // they are kept in anonymous memory, and not beside the drafts

	mu   sync.Mutex
	open []*spool
}

func (all *Spools) add(dir string) *spool {
	s := &spool{file: sync.OnceValues(func() (*os.File, error) {
		if all.InMemory {
			fd, err := linux.MemoryFile("granary-patches")
			return os.NewFile(uintptr(fd), "patches"), err
		}
		f, err := os.CreateTemp(dir, "patches")
		if err != nil {
			return nil, err
		}
		return f, os.Remove(f.Name())
	})}
	s.isServed.Store(true)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open = append(all.open, s)
	return s
}

// CloseIdle frees the patches that are no longer served to peers.
func (all *Spools) CloseIdle() { all.close(func(s *spool) bool { return !s.isServed.Load() }) }

// GiveUp frees all patches, and reports whether there were any. Peers then get them from somebody else.
func (all *Spools) GiveUp() (hadAny bool) { return all.close(func(*spool) bool { return true }) }

func (all *Spools) close(isDue func(*spool) bool) (hadAny bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.open = slices.DeleteFunc(all.open, func(s *spool) bool {
		if s.size.Load() == 0 {
			return true
		} else if !isDue(s) {
			return false
		}
		s.isClosed.Store(true)
		f, _ := s.file()
		f.Close()
		hadAny = true
		return true
	})
	return hadAny
}
