package bundleread

import (
	"context"
	"io"
	"slices"
	"sync"

	"granary/internal/dev/sim/disk"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/piece"
	"granary/internal/pool"
)

// readsAtOnce is how many tables, or runs of chunks, one Source reads at a time.
const readsAtOnce = 32

// Source is a pack.Source that reads through a Reader. It serves one goroutine, and must be closed.
//
// It stays with one generation of each bundle, and fails with ErrGone if that goes. It reads frames when they are asked
// for, unless Load or ReadAhead has brought them. On a stager it reads that stager's own copies from its disk, and gives the keepers
// what it had to fetch.
type Source struct {
	reader  *Reader
	ctx     context.Context
	bundles *sync.Map // from xet.Hash to chosen
	indexes map[xet.Hash]*pack.Index
	held    pack.Memory
	loaded  []run
	release func()
	scratch *[]byte

	gathered gathered
	ahead    ahead
}

var blockBuffers pool.Of[[]byte]

// chosen is the generation of a bundle that a Source reads. Its table is nil until it is needed.
type chosen struct {
	ref   bundle.Ref
	table bundle.Table
}

// run is the frames of the chunks [from, to).
type run struct {
	chosen
	from, to int
	frames   []byte
}

func (r run) len() int { return r.table.Offset(r.to) - r.table.Offset(r.from) }

// Source returns a Source that reads the given generations, and the current generation of any other bundle.
func (r *Reader) Source(ctx context.Context, refs ...bundle.Ref) *Source {
	s := &Source{reader: r, ctx: ctx, bundles: new(sync.Map)}
	for _, ref := range refs {
		s.bundles.Store(ref.Hash, chosen{ref: ref})
	}
	return s
}

// Fork returns a Source of the same generations for another goroutine. The two share their tables.
func (s *Source) Fork() *Source {
	return &Source{reader: s.reader, ctx: s.ctx, bundles: s.bundles, gathered: s.gathered, indexes: s.indexes, held: s.held}
}

// Close gives back the memory of the last Load and Frames. The Source can still be used.
func (s *Source) Close() {
	if s.release != nil {
		s.release()
	}
	if s.scratch != nil {
		blockBuffers.Put(s.scratch)
	}
	s.loaded, s.release, s.scratch = nil, nil, nil
}

func (s *Source) choose(ctx context.Context, hash xet.Hash) (c chosen, err error) {
	if known, ok := s.bundles.Load(hash); ok {
		c = known.(chosen)
	} else if refs, err := s.reader.Current(ctx, hash); err != nil {
		return c, err
	} else {
		known, _ = s.bundles.LoadOrStore(hash, chosen{ref: refs[0]})
		c = known.(chosen)
	}
	if c.table != nil {
		return c, nil
	}
	if s.reader.Shelf != nil {
		c.table = s.reader.Shelf.Table(c.ref)
	}
	if c.table == nil {
		c.table, err = s.reader.Table(ctx, c.ref)
	}
	s.bundles.Store(hash, c)
	return c, err
}

// Table implements pack.Source.
func (s *Source) Table(hash xet.Hash) (bundle.Table, error) {
	if b, ok := s.held[hash]; ok {
		return b.Table, nil
	}
	c, err := s.choose(s.ctx, hash)
	return c.table, err
}

// LoadTables implements pack.Source.
func (s *Source) LoadTables(hashes []xet.Hash) error {
	lacking := slices.DeleteFunc(slices.Clone(hashes), func(hash xet.Hash) bool {
		_, isHeld := s.held[hash]
		known, ok := s.bundles.Load(hash)
		return isHeld || ok && known.(chosen).table != nil
	})
	return parallel.For(s.ctx, len(lacking), readsAtOnce, func(ctx context.Context, i int) error {
		_, err := s.choose(ctx, lacking[i])
		return err
	})
}

// Hold gives the Source, and its later forks, a bundle that is only in memory.
func (s *Source) Hold(hash xet.Hash, b pack.Stored) { s.held = pack.Memory{hash: b} }

// LeanOn names the patched bundles that the patches which are coded from this Source, or from its later forks, may have as bases.
func (s *Source) LeanOn(intermediates map[xet.Hash]*pack.Index) { s.indexes = intermediates }

// Index implements pack.Source.
func (s *Source) Index(hash xet.Hash) (*pack.Index, error) { return s.indexes[hash], nil }

// Frames implements pack.Source.
func (s *Source) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	} else if _, ok := s.held[hash]; ok {
		return s.held.Frames(hash, from, to)
	}
	for _, runs := range [...][]run{s.loaded, s.gathered.fetched} {
		for _, r := range runs {
			if r.from <= from && from < r.to && r.ref.Hash == hash {
				return r.part(from, min(to, r.to)).frames, nil
			}
		}
	}
	if s.ahead.skipTo(hash, from) {
		if err := s.loadAhead(); err != nil {
			return nil, err
		}
		return s.Frames(hash, from, to)
	}
	r, err := s.run(hash, from, to)
	if err != nil {
		return nil, err
	} else if frames := s.readGathered(r); frames != nil {
		return frames, nil
	} else if err := s.ctx.Err(); err != nil {
		return nil, err
	} else if s.gathered.own != nil {
		ungatheredReads.Inc()
	}
	r.frames = s.room(r.len())
	return r.frames, s.reader.readRun(s.ctx, r)
}

// room returns n bytes, which last until the next call.
func (s *Source) room(n int) []byte {
	if s.scratch == nil {
		s.scratch = blockBuffers.Get()
	}
	*s.scratch = slices.Grow((*s.scratch)[:0], n)[:n]
	return *s.scratch
}

func (s *Source) run(hash xet.Hash, from, to int) (run, error) {
	c, err := s.choose(s.ctx, hash)
	if err == nil && to > c.table.Chunks() {
		err = bundle.ErrCorrupt
	}
	return run{chosen: c, from: from, to: to}, err
}

// runs lists the runs of the chunks, and adds up their lengths.
func (s *Source) runs(chunks []pack.Base) (runs []run, size int64, _ error) {
	for _, b := range chunks {
		for from, to := range b.Chunks.Runs() {
			r, err := s.run(b.Hash, from, to)
			if err != nil {
				return nil, 0, err
			}
			runs, size = append(runs, r), size+int64(r.len())
		}
	}
	return runs, size, nil
}

// Size is the memory that Load takes for these chunks. It reads only tables.
func (s *Source) Size(chunks []pack.Base) (int64, error) {
	_, size, err := s.runs(chunks)
	return size, err
}

// Load reads chunks into memory side by side, in place of those of the last Load. The caller has reserved their Size.
func (s *Source) Load(chunks []pack.Base) error { return s.load(chunks, s.reader.readRun) }

func (s *Source) load(chunks []pack.Base, read func(context.Context, run) error) error {
	s.Close()
	runs, size, err := s.runs(chunks)
	if err != nil {
		return err
	}
	var room []byte
	room, s.release = pool.Bytes(size)
	for i, r := range runs {
		runs[i].frames, room = room[:r.len()], room[r.len():]
	}
	err = parallel.For(s.ctx, len(runs), readsAtOnce, func(ctx context.Context, i int) error { return read(ctx, runs[i]) })
	if err == nil {
		s.loaded = runs
	}
	return err
}

// readRun fills a run's frames, and checks them.
func (r *Reader) readRun(ctx context.Context, wanted run) error {
	off := wanted.table.Offset(wanted.from)
	if len(wanted.frames) == 0 || r.Shelf != nil && r.readOwnCopy(ctx, wanted) == nil {
		return nil
	}
	t := bodyTarget(wanted.ref, wanted.table, off, off+len(wanted.frames), [][]byte{wanted.frames}, nil)
	err := r.read(ctx, wanted.ref, t)
	if err == nil && r.Shelf != nil {
		r.keep(ctx, wanted, t.askedHosts)
	}
	return err
}

func (r *Reader) readOwnCopy(ctx context.Context, wanted run) error {
	own, err := r.Shelf.Open(wanted.ref.Gen)
	if err != nil {
		return err
	}
	defer own.Close()
	off := wanted.table.Offset(wanted.from)
	if own.HoleAfter(off) < off+len(wanted.frames) {
		return io.ErrUnexpectedEOF
	} else if _, err := own.ReadAt(wanted.frames, int64(off)); err != nil {
		return err
	}
	disk.Read(ctx, len(wanted.frames))
	piece.ReportProgress(ctx, len(wanted.frames))
	return wanted.table.Check(wanted.from, wanted.to, wanted.frames)
}
