// Package assemble puts files together from local bytes and fetched parts. A file is built at a temporary path, where
// it is called a draft.
//
// Copying, fetching and hashing run side by side. A fetched part is checked before it is written.
// Local bytes are copied or patched unchecked, because the file's SHA-256 is computed anyway.
// Only if that is wrong are its parts checked one by one, and the wrong ones fetched.
package assemble

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubcall"
	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
	"granary/internal/pool"
	"granary/internal/sha256lanes"
)

const (
	filesAtOnce  = 8
	copiesAtOnce = 4
	// MostFilesAtOnce is how many files are hashed at a time on a machine with many cores.
	MostFilesAtOnce = 32
)

func hashedAtOnce() int {
	return min(max(runtime.GOMAXPROCS(0), sha256lanes.MostLanes), MostFilesAtOnce)
}

// Hub is what a Set needs of a hubcall.Client.
type Hub interface {
	Frames(ctx context.Context, s hubcall.Span, read func(io.Reader) error) error
	Fingerprints(ctx context.Context, s hubcall.Span) ([]recipe.Fingerprint, error)
}

// Set is the parts of the files that are being put together. It implements parts.Set. A part's wire form is its chunks,
// as peering.Pack encodes them.
type Set struct {
	hub    Hub
	id     [32]byte
	files  []*file
	parts  []*part
	order  []int                        // the indexes of the parts, in the order in which hashing will need them
	offers map[recipe.BundleID][]extent // what local files have of each bundle that a missing part is in
	done   *atomic.Int64                // counts the files' bytes that are present
	filled atomic.Bool                  // Fill has ended
}

// New returns the set of the files' parts. Each file must have a recipe, and no two may have the same SHA-256. The set
// keeps done up to date by adding the bytes that are present in the files.
func New(ctx context.Context, hub Hub, files []*File, recipes []recipe.Recipe, done *atomic.Int64) (*Set, error) {
	s := &Set{hub: hub, offers: map[recipe.BundleID][]extent{}, done: done}
	id := sha256.New()
	id.Write([]byte(peering.WireForm))
	// At least filesAtOnce files are hashed at a time, so parts are ordered by their file's group and then by their offset.
	var groups []int
	for i, target := range files {
		f, err := newFile(s, target, recipes[i])
		if err != nil {
			return nil, err
		}
		s.files = append(s.files, f)
		id.Write([]byte(f.SHA256))
		for _, p := range f.parts {
			id.Write(p.Hash[:])
			s.order = append(s.order, len(s.parts))
			s.parts = append(s.parts, p)
			groups = append(groups, i/filesAtOnce)
		}
	}
	s.id = [32]byte(id.Sum(nil))
	slices.SortStableFunc(s.order, func(a, b int) int {
		return cmp.Or(cmp.Compare(groups[a], groups[b]), cmp.Compare(s.parts[a].places[0].Offset, s.parts[b].places[0].Offset))
	})
	err := parallel.For(ctx, len(s.files), filesAtOnce, func(ctx context.Context, i int) error { return s.files[i].begin(ctx) })
	for _, p := range s.parts {
		if !p.present.Load() {
			s.offers[p.span.Bundle] = nil
		}
	}
	return s, err
}

// ForPeers returns the set of the parts of files that are all checked, which can only be served.
func ForPeers(ctx context.Context, files []*File, recipes []recipe.Recipe) (*Set, error) {
	for _, f := range files {
		f.checked = true
	}
	s, err := New(ctx, nil, files, recipes, new(atomic.Int64))
	if err == nil {
		s.filled.Store(true)
	}
	return s, err
}

// Fill returns once every file is durable and has its SHA-256, either in place or as a draft.
func (s *Set) Fill(ctx context.Context, fetcher parts.Fetcher) (total parts.Received, _ error) {
	s.planCopies()
	s.offers = nil
	for _, p := range s.parts {
		if p.file.checked && !p.present.Load() { // Patches have given the bytes that could have been copied too.
			p.setPresent(nil, p.fileBytes())
		}
	}
	unchecked := slices.DeleteFunc(slices.Clone(s.files), func(f *file) bool { return f.checked })
	// The first round trusts local bytes, and the second fetches the parts that turned out to be wrong. By then every
	// part has been checked, so if a third round fails too, the disk or the hub is at fault.
	const rounds = 3
	for round, files := 1, unchecked; ; round++ {
		received, wrong, err := s.round(ctx, fetcher, files)
		total.Hub += received.Hub
		total.Peers += received.Peers
		if err != nil || len(wrong) == 0 {
			s.filled.Store(true)
			return total, err
		}
		files = wrong
		if round == rounds {
			return total, wrong[0].wrong()
		}
		if err := parallel.For(ctx, len(files), filesAtOnce, func(ctx context.Context, i int) error { return files[i].repair(ctx) }); err != nil {
			return total, err
		}
	}
}

// round fetches or copies every missing part while it hashes the files, and returns the files whose SHA-256 is wrong.
func (s *Set) round(ctx context.Context, fetcher parts.Fetcher, files []*file) (received parts.Received, wrong []*file, _ error) {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() (err error) {
		if received, err = fetcher.Fetch(ctx, s); err == nil && len(s.Wanted()) > 0 {
			err = errors.New("the fetch ended with parts missing")
		}
		return err
	})
	g.Go(func() error {
		return parallel.For(ctx, len(s.order), copiesAtOnce, func(_ context.Context, n int) error {
			if p := s.parts[s.order[n]]; !p.present.Load() {
				return p.copyLocal()
			}
			return nil
		})
	})
	var mu sync.Mutex
	g.Go(func() error {
		return parallel.For(ctx, len(files), hashedAtOnce(), func(ctx context.Context, i int) error {
			ok, err := files[i].verify(ctx, files[i].hashAsPartsArrive)
			mu.Lock()
			if !ok {
				wrong = append(wrong, files[i])
			}
			mu.Unlock()
			return err
		})
	})
	err := g.Wait()
	return received, wrong, err
}

// Local returns how many of the files' bytes came from this machine's disk.
func (s *Set) Local() (n int64) {
	for _, p := range s.parts {
		p.mu.Lock()
		n += int64(p.local)
		p.mu.Unlock()
	}
	return n
}

func (s *Set) ID() [32]byte   { return s.id }
func (s *Set) Len() int       { return len(s.parts) }
func (s *Set) Has(i int) bool { return s.parts[i].present.Load() }

func (s *Set) Files() (sums []string) {
	for _, f := range s.files[:min(len(s.files), peering.MaxFiles)] {
		sums = append(sums, f.SHA256)
	}
	return sums
}

func (s *Set) Size(i int) int {
	return peering.MaxPackedLen(int(s.parts[i].Chunks), s.parts[i].span.Runs.Len())
}

func (s *Set) Wanted() (wanted []int) {
	for _, i := range s.order {
		if s.parts[i].lacking() > 0 {
			wanted = append(wanted, i)
		}
	}
	return wanted
}

func (s *Set) Read(i int, w io.Writer) error {
	s.keep()
	p := s.parts[i]
	room, release := pool.Bytes(int64(s.Size(i)))
	defer release()
	wire, kept := p.appendRecent(room[:0])
	if !kept {
		var err error
		if wire, err = p.pack(wire); err != nil {
			return err
		}
		recentWires.keep(p, wire)
	}
	_, err := w.Write(wire)
	return err
}

func (s *Set) Put(i int, wire []byte) error {
	p := s.parts[i]
	data, done := p.buffer()
	defer done()
	sizes, err := peering.Unpack(data, wire, int(p.Chunks))
	if err != nil || p.check(data, sizes) != nil {
		return parts.ErrWrong
	}
	recentWires.keep(p, wire)
	return p.store(data, sizes, 0)
}

func (s *Set) FromHub(ctx context.Context, i int) (int64, error) {
	return s.parts[i].fromHub(ctx, s.hub)
}
