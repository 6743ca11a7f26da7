package patching

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/parts"
	"granary/internal/format/pullpatch"
)

// mostInMemory bounds the bytes of the pieces that wait in memory for their turn. Beyond it, only the oldest step is fetched from the hub.
const mostInMemory = 128 << 20

var (
	errNotHere = errors.New("this server does not have the patch")
	errHeldUp  = errors.New("the memory for patches is full")
)

// piece is the patch for one range of a file.
type piece struct {
	pullpatch.Named
	group     int                 // files of one group are put together at the same time
	stretches []*assemble.Stretch // the parts of it that this server needs
}

func (p *piece) isNeeded() bool { return len(p.stretches) > 0 }

// part is the pieces that are fetched by one request.
type part struct {
	list   pullpatch.List
	pieces []*piece

	mu        sync.Mutex // locked while it is handed over
	done      atomic.Bool
	spooledAt atomic.Pointer[section] // where it is in the spool, if it was saved
}

type section struct{ offset, length int64 }

// set is the pieces of one step, for some files. It implements parts.Patches.
//
// A piece is checked by the hub's signature, so it can go on to peers at once. Until a core applies it, it waits in memory or in
// the spool. If neither has room, the request that has brought it waits too.
type set struct {
	*Fetcher
	bases    bases
	id       [32]byte
	files    []string
	signers  []ed25519.PublicKey
	isBehind bool
	parts    []*part
	spool    *spool
	ended    <-chan struct{} // closed once the pull has given up on patches, or has them all
	earlier  []*set          // those whose pieces may have to be applied first
	fetched  chan struct{}   // closed once all the pieces have come, or never will
}

func (s *set) ID() [32]byte   { return s.id }
func (s *set) EndServing()    { s.spool.isServed.Store(false) }
func (s *set) IsBehind() bool { return s.isBehind }

// Files lists the new files and the bases, all of which a peer's caller must be able to read.
func (s *set) Files() []string { return s.files }
func (s *set) Len() int        { return len(s.parts) }
func (s *set) Size(i int) int  { return s.parts[i].list.MaxWireLen() }
func (s *set) Has(i int) bool  { return s.parts[i].spooledAt.Load() != nil && !s.spool.isClosed.Load() }

func (s *set) Wanted() (wanted []int) {
	for i, p := range s.parts {
		if !p.done.Load() && slices.ContainsFunc(p.pieces, (*piece).isNeeded) {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (s *set) Read(i int, w io.Writer) error {
	wire, err := s.readSpooled(s.parts[i])
	if err == nil {
		_, err = w.Write(wire)
	}
	return err
}

func (s *set) readSpooled(p *part) ([]byte, error) {
	at := p.spooledAt.Load()
	if at == nil {
		return nil, errNotHere
	}
	spool, _ := s.spool.file() // It was written to, so it exists.
	wire := make([]byte, at.length)
	_, err := spool.ReadAt(wire, at.offset)
	return wire, err
}

func (s *set) Put(i int, wire []byte) error { return s.take(s.parts[i], bytes.Clone(wire)) }

func (s *set) FromHub(ctx context.Context, i int) (int64, error) {
	p := s.parts[i]
	for {
		var awaited *set
		wire, err := s.window.fetch(ctx, p.list.Len(), func() ([]byte, error) {
			if awaited = s.heldUpBy(); awaited != nil {
				return nil, errHeldUp // An earlier step needs the window meanwhile.
			}
			return s.Plans.hub.Pieces(ctx, p.list)
		})
		if err == nil {
			return int64(len(wire)), s.take(p, wire)
		} else if awaited == nil {
			return 0, err
		}
		select {
		case <-awaited.fetched:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// heldUpBy returns an earlier set that is still being fetched, if the memory is full. This set's pieces could only wait for its.
func (s *set) heldUpBy() *set {
	for i := 0; i < len(s.earlier) && s.inMemory.Load() > mostInMemory; i++ {
		select {
		case <-s.earlier[i].fetched:
		default:
			return s.earlier[i]
		}
	}
	return nil
}

// take is Put, and may keep wire.
func (s *set) take(p *part, wire []byte) error {
	for n, signed := range p.list.Split(wire) {
		if !pullpatch.Verify(s.signers, p.list[n].File, p.list[n].Request, signed) {
			return parts.ErrWrong
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.done.Load() {
		s.handOver(p, wire)
		p.done.Store(true)
	}
	return nil
}

// handOver gives a checked part's pieces to their files.
func (s *set) handOver(p *part, wire []byte) {
	n, isSaved, mustWait := int64(len(wire)), s.Shared && s.saveForPeers(p, wire), false
	load := func() [][]byte {
		s.inMemory.Add(-n)
		return p.list.Split(wire)
	}
	if s.inMemory.Add(n) > mostInMemory {
		mustWait = !isSaved
		if mustWait && p.isHeld() { // It would wait for the commit.
			s.inMemory.Add(-n)
			p.giveUp()
			return
		} else if isSaved {
			s.inMemory.Add(-n)
			load = func() [][]byte {
				saved, _ := s.readSpooled(p) // A failure shows in the file's SHA-256.
				return p.list.Split(saved)
			}
		}
	}
	loadOnce := sync.OnceValue(load)
	for i, piece := range p.pieces {
		for _, stretch := range piece.stretches {
			applied := stretch.Apply(s.bases.decoder(piece.Request, stretch.From, func() []byte { return loadOnce()[i] }))
			if mustWait {
				select {
				case <-applied:
				case <-s.ended:
				}
			}
		}
	}
}

// saveForPeers writes a part to the spool. If that fails or there is no room, peers get it from somebody else.
func (s *set) saveForPeers(p *part, wire []byte) bool {
	n := int64(len(wire))
	if spare, err := s.Ready(); err != nil || s.spooled.Add(n) > spare {
		return false
	}
	at := s.spool.size.Add(n) - n
	spool, err := s.spool.file()
	if err != nil {
		return false
	}
	if _, err = spool.WriteAt(wire, at); err == nil {
		p.spooledAt.Store(&section{at, n})
	}
	return err == nil
}
