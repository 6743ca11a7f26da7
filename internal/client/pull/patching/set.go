package patching

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/parts"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
)

// mostInMemory bounds the bytes of the pieces that wait in memory for their turn.
const mostInMemory = 128 << 20

var errNotHere = errors.New("this server does not have the patch")

// piece is the patch for one range of a file.
type piece struct {
	file    string // its SHA-256
	request patch.Request
	group   int               // files of one group are put together at the same time
	stretch *assemble.Stretch // nil if this server does not need the piece

	mu        sync.Mutex // locked while it is handed over
	done      atomic.Bool
	spooledAt atomic.Pointer[section] // where it is in the spool, if it was saved
}

type section struct{ offset, length int64 }

// set is the pieces of the patches from some bases to the files of a plain set. It implements parts.Set.
//
// A piece is checked by the hub's signature, so it can go on to peers at once. It is applied when the hashing of its file
// reaches it, and until then waits in the spool or in memory. If neither has room, it is applied as it arrives.
type set struct {
	*Fetcher
	bases    bases
	id       [32]byte
	files    []string
	signers  []ed25519.PublicKey
	pieces   []*piece
	inMemory atomic.Int64
	spool    *spool
}

func (s *set) ID() [32]byte { return s.id }
func (s *set) EndServing()  { s.spool.isServed.Store(false) }

// Files lists the new files and the bases, all of which a peer's caller must be able to read.
func (s *set) Files() []string { return s.files }
func (s *set) Len() int        { return len(s.pieces) }
func (s *set) Size(i int) int  { return pullpatch.MaxWireLen(s.pieces[i].request.Len()) }
func (s *set) Has(i int) bool  { return s.pieces[i].spooledAt.Load() != nil && !s.spool.isClosed.Load() }

func (s *set) Wanted() (wanted []int) {
	for i, p := range s.pieces {
		if p.stretch != nil && !p.done.Load() {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (s *set) Read(i int, w io.Writer) error {
	wire, err := s.readSpooled(s.pieces[i])
	if err == nil {
		_, err = w.Write(wire)
	}
	return err
}

func (s *set) readSpooled(p *piece) ([]byte, error) {
	at := p.spooledAt.Load()
	if at == nil {
		return nil, errNotHere
	}
	spool, _ := s.spool.file() // It was written to, so it exists.
	wire := make([]byte, at.length)
	_, err := spool.ReadAt(wire, at.offset)
	return wire, err
}

func (s *set) Put(i int, wire []byte) error {
	p := s.pieces[i]
	if !pullpatch.Verify(s.signers, p.file, p.request, wire) {
		return parts.ErrWrong
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done.Load() {
		return nil
	}
	err := s.handOver(p, wire)
	p.done.Store(err == nil)
	return err
}

func (s *set) FromHub(ctx context.Context, i int) (int64, error) {
	wire, err := s.Plans.hub.Patch(ctx, s.pieces[i].file, s.pieces[i].request)
	if err != nil {
		return 0, err
	}
	return int64(len(wire)), s.Put(i, wire)
}

// handOver gives a checked piece to its file.
func (s *set) handOver(p *piece, wire []byte) error {
	bases, n := s.bases, int64(len(wire))
	if s.Shared && s.saveForPeers(p, wire) {
		p.stretch.Hold(bases.decoder(p.request, func() []byte {
			saved, _ := s.readSpooled(p) // A failure shows in the file's SHA-256.
			return saved
		}))
		return nil
	}
	if s.inMemory.Add(n) > mostInMemory {
		s.inMemory.Add(-n)
		return p.stretch.Write(bases.decoder(p.request, func() []byte { return wire }))
	}
	kept := bytes.Clone(wire)
	p.stretch.Hold(bases.decoder(p.request, func() []byte {
		s.inMemory.Add(-n)
		return kept
	}))
	return nil
}

// saveForPeers writes a piece to the spool. If that fails or there is no room, peers get it from somebody else.
func (s *set) saveForPeers(p *piece, wire []byte) bool {
	n := int64(len(wire))
	at := s.spool.size.Add(n) - n
	spool, err := s.spool.file()
	if err != nil || at+n > s.Spare {
		return false
	}
	if _, err = spool.WriteAt(wire, at); err == nil {
		p.spooledAt.Store(&section{at, n})
	}
	return err == nil
}
