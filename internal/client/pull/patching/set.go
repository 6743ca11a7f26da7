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

// mostFailures is how many patches may be of no use before a pull stops asking for them.
const mostFailures = 16

var (
	errNotHere = errors.New("this server does not have the patch")
	errUseless = errors.New("too many patches do not fit the local files")
	buffers    pool.Of[[2][patch.MaxLen]byte]
)

// block is the patch for one part of the plain set.
type block struct {
	part    int
	file    *assemble.File
	request patch.Request

	settled atomic.Bool             // the part is in its file, or is left to the plain set
	kept    atomic.Pointer[section] // where the spool has the patch
}

type section struct{ offset, length int64 }

// set is the patches from some bases to the files of a plain set. It implements parts.Set.
//
// A patch is checked by applying it: the result must have the hub's hash for the part. Until then
// nothing is written or passed on.
type set struct {
	*Fetcher
	id       [32]byte
	files    []string
	blocks   []*block
	wanted   []int
	ctx      context.Context // of the fetch
	failures atomic.Int64

	// spool holds patches for peers. It has no name, so it goes when the set or the process does.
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
func (s *set) Len() int        { return len(s.blocks) }
func (s *set) Size(i int) int  { return patch.MaxWireLen(s.blocks[i].request.Len()) }
func (s *set) Has(i int) bool  { return s.blocks[i].settled.Load() }
func (s *set) Wanted() []int   { return slices.DeleteFunc(slices.Clone(s.wanted), s.Has) }

func (s *set) Read(i int, w io.Writer) error {
	kept := s.blocks[i].kept.Load()
	if kept == nil {
		return errNotHere
	}
	spool, _ := s.spool() // it was written to, so it is open
	_, err := io.Copy(w, io.NewSectionReader(spool, kept.offset, kept.length))
	return err
}

// Put blames a peer only if the hub's patch works where the peer's did not.
func (s *set) Put(i int, wire []byte) error {
	if err := s.apply(s.blocks[i], wire); !errors.Is(err, parts.ErrWrong) {
		return err
	}
	if _, works, err := s.fromHub(s.ctx, s.blocks[i]); err != nil || !works {
		return err
	}
	return parts.ErrWrong
}

func (s *set) FromHub(ctx context.Context, i int) (int64, error) {
	received, _, err := s.fromHub(ctx, s.blocks[i])
	return received, err
}

// fromHub leaves a part to the plain set if its patch does not work, as when the base was altered.
func (s *set) fromHub(ctx context.Context, b *block) (received int64, works bool, _ error) {
	wire, err := s.Hub.Patch(ctx, b.file.SHA256, b.request)
	if err != nil {
		return 0, false, err
	}
	if err = s.apply(b, wire); !errors.Is(err, parts.ErrWrong) {
		return int64(len(wire)), err == nil, err
	}
	b.settled.Store(true)
	if s.failures.Add(1) > mostFailures {
		return int64(len(wire)), false, errUseless
	}
	return int64(len(wire)), false, nil
}

// apply returns ErrWrong if the patch and the local bytes do not give the part.
func (s *set) apply(b *block, wire []byte) error {
	room := buffers.Get()
	defer buffers.Put(room)
	base, data := room[0][:b.request.Len()], room[1][:b.request.Len()]
	if s.readBase(b.request, base) != nil || patch.Decode(b.request, base, data, wire) != nil {
		return parts.ErrWrong
	}
	if err := s.Plain.PutData(b.part, data); err != nil {
		return err
	}
	if s.Shared {
		s.keep(b, wire)
	}
	b.settled.Store(true)
	return nil
}

// keep ignores a failure or a lack of room, after which peers get the patch elsewhere.
func (s *set) keep(b *block, wire []byte) {
	n := int64(len(wire))
	at := s.spooled.Add(n) - n
	spool, err := s.spool()
	if err != nil || at+n > s.Spare {
		return
	}
	if _, err := spool.WriteAt(wire, at); err == nil {
		b.kept.Store(&section{at, n})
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
