package patching

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/parts"
	"granary/internal/format/patch"
	"granary/internal/pool"
)

// maxFailures is how many of the hub's patches may fail to apply before a pull stops asking for patches.
const maxFailures = 16

var (
	errNotHere = errors.New("this server does not have the patch")
	errUseless = errors.New("too many patches do not fit the local files")
	buffers    pool.Of[[patch.MaxLen]byte]
)

// partPatch is the patch for one part of the plain set.
type partPatch struct {
	part    int
	file    *assemble.File
	request patch.Request

	done      atomic.Bool             // the patch has been applied, or has failed and left the part to be fetched plain
	spooledAt atomic.Pointer[section] // where the patch is in the spool, if it was saved
}

type section struct{ offset, length int64 }

// set is the patches from some bases to the files of a plain set. It implements parts.Set.
//
// A patch is checked by applying it: the result must have the hub's hash for the part. Until then nothing is written to
// the file or served to peers.
type set struct {
	*Fetcher
	id       [32]byte
	files    []string
	patches  []*partPatch
	wanted   []int
	ctx      context.Context // of the fetch
	failures atomic.Int64

	// spool returns the file in which patches are saved for peers. The file has no name, so its space is freed when the
	// set is garbage collected or the process ends.
	spool   func() (*os.File, error)
	spooled atomic.Int64
}

func spoolIn(dir string) func() (*os.File, error) {
	return sync.OnceValues(func() (*os.File, error) {
		f, err := os.CreateTemp(dir, "patches")
		if err != nil {
			return nil, err
		}
		return f, os.Remove(f.Name())
	})
}

func (s *set) ID() [32]byte { return s.id }

// Files lists the new files and the bases, all of which a peer's caller must be able to read.
func (s *set) Files() []string { return s.files }
func (s *set) Len() int        { return len(s.patches) }
func (s *set) Size(i int) int  { return patch.MaxWireLen(s.patches[i].request.Len()) }
func (s *set) Has(i int) bool  { return s.patches[i].done.Load() }
func (s *set) Wanted() []int   { return slices.DeleteFunc(slices.Clone(s.wanted), s.Has) }

func (s *set) Read(i int, w io.Writer) error {
	spooledAt := s.patches[i].spooledAt.Load()
	if spooledAt == nil {
		return errNotHere
	}
	spool, _ := s.spool() // it was written to, so it is open
	_, err := io.Copy(w, io.NewSectionReader(spool, spooledAt.offset, spooledAt.length))
	return err
}

// Put applies a peer's patch. If that fails, the local base may be at fault and not the peer. So Put tries the hub's
// patch, and returns ErrWrong only if that one works.
func (s *set) Put(i int, wire []byte) error {
	if err := s.apply(s.patches[i], wire); !errors.Is(err, parts.ErrWrong) {
		return err
	}
	if _, works, err := s.fromHub(s.ctx, s.patches[i]); err != nil || !works {
		return err
	}
	return parts.ErrWrong
}

func (s *set) FromHub(ctx context.Context, i int) (int64, error) {
	received, _, err := s.fromHub(ctx, s.patches[i])
	return received, err
}

// fromHub fetches and applies a patch. If it does not apply, as when the base has been changed, the part is left to be
// fetched plain.
func (s *set) fromHub(ctx context.Context, b *partPatch) (received int64, works bool, _ error) {
	wire, err := s.Hub.Patch(ctx, b.file.SHA256, b.request)
	if err != nil {
		return 0, false, err
	}
	if err = s.apply(b, wire); !errors.Is(err, parts.ErrWrong) {
		return int64(len(wire)), err == nil, err
	}
	b.done.Store(true)
	if s.failures.Add(1) > maxFailures {
		return int64(len(wire)), false, errUseless
	}
	return int64(len(wire)), false, nil
}

// apply returns ErrWrong if the patch and the local bytes do not give the part.
func (s *set) apply(b *partPatch, wire []byte) error {
	room := buffers.Get()
	defer buffers.Put(room)
	data := room[:b.request.Len()]
	if s.readBase(b.request, data) != nil || patch.Decode(data, data, wire) != nil {
		return parts.ErrWrong
	}
	if err := s.Plain.PutData(b.part, data); err != nil {
		return err
	}
	if s.Shared {
		s.saveForPeers(b, wire)
	}
	b.done.Store(true)
	return nil
}

// saveForPeers writes a patch to the spool. If that fails or there is no room, peers get the patch from somebody else.
func (s *set) saveForPeers(b *partPatch, wire []byte) {
	n := int64(len(wire))
	at := s.spooled.Add(n) - n
	spool, err := s.spool()
	if err != nil || at+n > s.Spare {
		return
	}
	if _, err := spool.WriteAt(wire, at); err == nil {
		b.spooledAt.Store(&section{at, n})
	}
}

func (f *Fetcher) readBase(r patch.Request, into []byte) error {
	for _, s := range r {
		if s.Base == "" {
			clear(into[:s.Len])
		} else {
			src, err := os.Open(f.paths[s.Base])
			if err != nil {
				return err
			}
			_, err = src.ReadAt(into[:s.Len], s.BaseOffset)
			src.Close()
			if err != nil {
				return err
			}
		}
		into = into[s.Len:]
	}
	return nil
}
