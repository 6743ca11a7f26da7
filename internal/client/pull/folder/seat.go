package folder

// This file tells apart the model servers that load from one folder, also across restarts of their pulls.
//
// Each has a *seat*, which is the folder servers/FOLLOWER/SERVER.RANDOM in the work folder. Its pull keeps the file `held` in it locked
// for as long as it runs. A pull that starts takes over a vacant seat: its server's own if there is one, and otherwise any, since
// names and commands change. So there are never more seats than pulls that have run at once.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Seat is one process's place among those that have a model's server load from a folder. It lasts from one pull to the next.
type Seat struct {
	Server string // a file name that is likely to stay the same for one server, and to differ between two
	// Loaded returns the commit of this process's latest reload, if that has succeeded.
	Loaded func() string

	dir   string // empty until the seat has been taken
	held  *os.File
	turns atomic.Pointer[os.File]
	given *given // see inuse.go
}

// Turns returns a file by which the server's reloads can take turns, with those of its earlier processes too. It may be called
// during a pull.
func (s *Seat) Turns() *os.File {
	if s.turns.Load() == nil { // The folder cannot be written, so only this process gets the file.
		if f, err := os.CreateTemp("", "granary"); err == nil {
			_ = os.Remove(f.Name())
			s.turns.CompareAndSwap(nil, f)
		}
	}
	return s.turns.Load()
}

func (w *workspace) seatsOf(rev Revision) string {
	return path.Join(w.work, "servers", cmp.Or(rev.Follower, "single"))
}

// takeSeat does nothing if the process has its seat still. If it fails, as on a full disk, the next pull tries again.
func (w *workspace) takeSeat(rev Revision) {
	s := rev.Seat
	if s == nil || w.readOnly != nil || w.isOpenAs(path.Join(s.dir, "held"), s.held) {
		return
	}
	s.held.Close()
	s.dir = path.Join(w.seatsOf(rev), s.Server+"."+rand.Text())
	vacant, _ := fs.Glob(w.root.FS(), path.Join(w.seatsOf(rev), "*"))
	vacant = slices.DeleteFunc(vacant, w.isHeld)
	if own := slices.IndexFunc(vacant, func(dir string) bool { return strings.HasPrefix(path.Base(dir), s.Server+".") }); own >= 0 {
		s.dir = vacant[own]
	} else if len(vacant) > 0 && w.root.Rename(vacant[0], s.dir) == nil {
		_ = w.root.Remove(path.Join(s.dir, "turns")) // What another command has left running may be another server.
	}
	_ = w.root.MkdirAll(s.dir, 0o777)
	s.held, _ = w.root.OpenFile(path.Join(s.dir, "held"), os.O_RDWR|os.O_CREATE, 0o666)
	_ = tryLock(s.held, unix.LOCK_EX)
	if turns, err := w.root.OpenFile(path.Join(s.dir, "turns"), os.O_RDWR|os.O_CREATE, 0o666); err == nil && !s.turns.CompareAndSwap(nil, turns) {
		turns.Close()
	}
}

func (w *workspace) isOpenAs(name string, f *os.File) bool {
	there, _ := w.root.Stat(name)
	open, _ := f.Stat()
	return os.SameFile(there, open)
}

// isHeld reports whether a running process may have the seat.
func (w *workspace) isHeld(seat string) bool {
	held, err := w.root.Open(path.Join(seat, "held"))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer held.Close()
	return tryLock(held, unix.LOCK_SH) != nil
}
