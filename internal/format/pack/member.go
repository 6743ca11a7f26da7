package pack

import (
	"errors"
	"fmt"
	"slices"

	"granary/internal/format/bundle"
	"granary/internal/format/erasure"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// Limits of one bundle's plan.
const (
	MaxBases    = 64
	MaxSegments = 1 << 13
)

func exceedsLimits(plan patch.Plan) bool {
	return len(plan) > MaxSegments || len(patch.Request(plan).Bases()) > MaxBases
}

// Chunk describes a chunk of a bundle. One that compaction has dropped has the zero hash.
type Chunk struct {
	Hash xet.Hash
	Len  int
}

func (c Chunk) dropped() bool { return c.Hash == xet.Hash{} }

func chunksOf(t bundle.Table) []Chunk {
	chunks := make([]Chunk, t.Chunks())
	for i := range chunks {
		chunks[i] = Chunk{t.Hash(i), t.Entry(i).Len}
	}
	return chunks
}

// Block is the result of patch.Encode for a number of whole chunks. Dropped chunks have blocks of their own, which are
// empty.
type Block struct {
	Chunks int
	Coded  []byte
}

// Member is the patch of one bundle, ready for a pack. Its bytes have been decoded, and have matched every chunk's hash.
type Member struct {
	packed Stored
	index  *Index
	ref    bundle.Ref
}

// Ref describes the bundle as it is served, as generation gen.
func (m *Member) Ref(gen uint64) bundle.Ref {
	ref := m.ref
	ref.Gen = gen
	return ref
}

// Table is the chunk table of the bundle as it is served.
func (m *Member) Table() bundle.Table { return m.index.Table }

// Bases lists the chunks of other bundles that the patch needs.
func (m *Member) Bases() []Base { return m.index.Bases }

// SiteOf is Index.SiteOf.
func (m *Member) SiteOf(base xet.Hash) (Site, bool) { return m.index.SiteOf(base) }

// Index describes the member, except for where it will lie.
func (m *Member) Index() *Index { return m.index }

// Len is how many bytes the member adds to a stored pack.
func (m *Member) Len() int { return len(m.packed.Body) + len(m.packed.Table) - bundle.TableLen(0) }

// ShareLen is the length of the parts of a served body that different gateways rebuild.
const ShareLen = 16 * erasure.StripeLen

// Cut returns the number of chunks for each block of a bundle. A chunk in which one share ends and another begins is a
// block by itself, so two gateways have only that chunk to rebuild twice. Any other cut can be read too.
func Cut(chunks []Chunk) (blocks []int) {
	served, room := 0, 0
	for i, c := range chunks {
		start := served
		if !c.dropped() {
			served += xet.FrameHeaderLen + c.Len
		}
		switch {
		case start/ShareLen != served/ShareLen:
			blocks, room = append(blocks, 0), 0
		case room <= 0 || c.dropped() != chunks[i-1].dropped():
			blocks, room = append(blocks, 0), patch.BlockLen
		}
		blocks[len(blocks)-1]++
		room -= c.Len
	}
	return blocks
}

// fitted checks a bundle's plan, and returns it with segments for exactly the chunks that have not been dropped.
func fitted(hash xet.Hash, plan patch.Plan, chunks []Chunk) (fit patch.Plan, _ error) {
	if exceedsLimits(plan) || slices.Contains(patch.Request(plan).Bases(), hash.String()) {
		return nil, fmt.Errorf("a bundle's plan can have %d segments and %d bases, and cannot name the bundle", MaxSegments, MaxBases)
	} else if !plan.Valid() {
		return nil, errors.New("the segments of a bundle's plan are out of order or out of range")
	}
	var from, to int64
	for i, c := range chunks {
		to += int64(c.Len)
		if c.dropped() {
			from = to
		} else if i+1 == len(chunks) || chunks[i+1].dropped() {
			fit = append(fit, plan.Within(from, to)...)
		}
	}
	return fit, nil
}

// newMember packs blocks that have been checked. Then it parses those packed bytes as a reader would, and compares them with
// what the check was given, so a bit that has flipped since cannot hide.
func newMember(src Source, hash xet.Hash, chunks []Chunk, plan patch.Plan, blocks []Block, checked *proof) (*Member, error) {
	bases, err := addBases(nil, src, plan)
	if err != nil {
		return nil, err
	}
	patched, err := patchedAmong(src, bases)
	if err != nil {
		return nil, err
	}
	coded := make([][]byte, len(blocks))
	for i, b := range blocks {
		coded[i] = b.Coded
	}
	m, all, layout := &Member{}, slices.Concat(coded...), appendLayout(nil, chunks, blocks, bases, patched, plan)
	size := len(all) + len(layout) + bundle.TableLen(len(chunks))
	m.packed.Body = make([]byte, 0, size+(size/packChunkLen+3)*xet.FrameHeaderLen)
	m.packed.write(all)
	place := Place{Index: uint16(m.packed.Table.Chunks())}
	m.packed.write(layout)
	place.End = uint16(m.packed.Table.Chunks())

	src = withMember{src, m}
	draft, _, err := openLayout(src, unpacked, place)
	if err != nil {
		return nil, err
	} else if err := checked.covers(src, draft); err != nil {
		return nil, err
	}
	table, err := checked.table(chunks)
	if err != nil {
		return nil, err
	}
	m.ref = table.Ref(0, hash)
	m.packed.write(appendSums(nil, table))
	place.End = uint16(m.packed.Table.Chunks())
	if m.index, err = Open(src, m.ref, unpacked, place); err != nil {
		return nil, err
	}
	return m, nil
}

// unpacked stands for the hash of the pack while a member is in none.
var unpacked xet.Hash

// withMember is a Source that also has a member's bytes, as the bundle unpacked.
type withMember struct {
	Source
	member *Member
}

func (w withMember) holder(hash xet.Hash) Source {
	if hash == unpacked {
		return Memory{unpacked: w.member.packed}
	}
	return w.Source
}

func (w withMember) Table(hash xet.Hash) (bundle.Table, error) { return w.holder(hash).Table(hash) }

func (w withMember) Frames(hash xet.Hash, from, to int) ([]byte, error) {
	return w.holder(hash).Frames(hash, from, to)
}
