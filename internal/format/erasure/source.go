package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/pool"
)

// ErrSource means that the copy from which shards were being coded could not be read, or did not match its table. The
// error also wraps the cause.
var ErrSource = errors.New("the copy of the bundle is unusable")

// Checked is a stored bundle in memory that has been checked. If it no longer matches its table, the error is ErrMemory
// and not ErrSource.
type Checked []byte

// ReadAt implements io.ReaderAt.
func (c Checked) ReadAt(p []byte, off int64) (int, error) { return bytes.NewReader(c).ReadAt(p, off) }

// plainBlock is room for one block before it is sealed.
type plainBlock [blockLen + Shards*stagger]byte

// stagger is how much further into its room each shard's block starts. Coding reads and writes 20 blocks in step, and
// if they all started a page, they would compete for the same few places in the processor's cache.
const stagger = 192

var plainBlocks pool.Of[plainBlock]

func (b *plainBlock) content(st Stripe, index int) []byte { return b[index*stagger:][:st.BlockLen()] }

// source reads a stored bundle stripe by stripe, and proves it against its table.
type source struct {
	Layout
	ref    bundle.Ref
	stored io.ReaderAt
	chunks bundle.Table // nil for data that has no table, such as a backup, which is taken as it is

	edges []uint32     // at the start of each data block, as far as prove has come; see bundle.Edges
	folds [Shards]fold // only prove uses these
}

func (c *Coder) openSource(stored io.ReaderAt) (*source, error) {
	s := &source{Layout: c.Layout, ref: c.ref, stored: stored, edges: make([]uint32, c.Stripes()*Data+1)}
	if c.table == 0 {
		return s, nil
	}
	table := make([]byte, c.table)
	err := s.readAt(table, c.body)
	if err == nil {
		s.chunks, err = bundle.ParseTable(c.ref, table)
	}
	return s, s.blame(err)
}

func (s *source) readAt(p []byte, off int64) error {
	n, err := s.stored.ReadAt(p, off)
	switch {
	case n == len(p):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("it is too short: %w", bundle.ErrCorrupt)
	}
	return err
}

// blame wraps a failure in ErrMemory or ErrSource.
func (s *source) blame(err error) error {
	if err == nil {
		return nil
	}
	_, inMemory := s.stored.(Checked)
	if s.chunks != nil {
		_, changed := bundle.ParseTable(s.ref, s.chunks)
		inMemory = inMemory || changed != nil
	}
	if inMemory {
		return fmt.Errorf("generation %d: %w (%v)", s.ref.Gen, ErrMemory, err.Error())
	}
	return fmt.Errorf("generation %d: %w: %w", s.ref.Gen, ErrSource, err)
}

// read returns data block i of a stripe, padded with zeros where the stripe ends inside it. It is not checked.
func (s *source) read(st Stripe, i int) (*plainBlock, error) {
	b := plainBlocks.Get()
	off, n := st.extent(i)
	clear(b.content(st, i)[n:])
	return b, s.blame(s.readAt(b.content(st, i)[:n], off))
}

// readAgain returns data block i of a stripe that has been proved. It checks the block again, because the file may have
// changed: a kept copy loses pages whenever uploads need the room.
func (s *source) readAgain(stripe, i int) (*plainBlock, error) {
	st, edges := s.Stripe(stripe), s.edges[stripe*Data+i:]
	b, err := s.read(st, i)
	if err != nil {
		return nil, err
	}
	off, n := st.extent(i)
	end, err := s.check(off, b.content(st, i)[:n], edges[0])
	if err == nil && end != edges[1] {
		err = fmt.Errorf("it has changed since it was checked: %w", bundle.ErrCorrupt)
	}
	return b, s.blame(err)
}

// prove reads the data blocks of a stripe, checks them, and returns the fingerprints that all 30 blocks must have. The
// stripes must be proved in order.
//
// Each block is folded first and checked against the table afterwards. A bit that flips before the fold fails that
// check, and one that flips later makes a shard differ from its fingerprint.
func (s *source) prove(stripe int, data []*plainBlock) (want [Shards]uint32, err error) {
	st, edges := s.Stripe(stripe), s.edges[stripe*Data:]
	for i := range Data {
		if data[i], err = s.read(st, i); err != nil {
			return want, err
		}
		block := data[i].content(st, i)
		off, n := st.extent(i)
		s.folds[i].set(block[:n])
		if edges[i+1], err = s.check(off, block[:n], edges[i]); err != nil {
			return want, s.blame(err)
		}
	}
	if err := s.checkCutFrame(st.Off+int64(st.Len), edges[Data]); err != nil {
		return want, s.blame(err)
	}
	folds := make([][]byte, Shards)
	for i := range folds {
		folds[i] = s.folds[i][:]
	}
	must.Do(code().Encode(folds)) // the blocks use other copies of the matrix, so a bit that flips in either is noticed
	for i, f := range folds {
		want[i] = bundle.Checksum(f)
	}
	return want, nil
}

// check checks the bytes at off, given the edge there, and returns the edge at their end.
func (s *source) check(off int64, run []byte, edge uint32) (uint32, error) {
	switch {
	case s.chunks == nil || len(run) == 0:
	case off < s.body:
		return s.chunks.Scan(int(off), run, edge)
	case !bytes.Equal(run, s.chunks[off-s.body:][:len(run)]):
		return 0, fmt.Errorf("the chunk table has changed: %w", bundle.ErrCorrupt)
	}
	return edge, nil
}

// checkCutFrame reads the rest of the frame that goes on at off, since only its end shows whether its start was right.
func (s *source) checkCutFrame(off int64, edge uint32) (err error) {
	if s.chunks == nil || off >= s.body {
		return nil
	}
	b := plainBlocks.Get()
	defer plainBlocks.Put(b)
	end := int64(s.chunks.Offset(s.chunks.ChunkAt(int(off)-1) + 1))
	for ; off < end && err == nil; off += blockLen {
		run := b[:min(end-off, blockLen)]
		if err = s.readAt(run, off); err == nil {
			edge, err = s.chunks.Scan(int(off), run, edge)
		}
	}
	return err
}
