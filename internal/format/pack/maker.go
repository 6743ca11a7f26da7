package pack

// This file makes a bundle's patch in one pass. Each block is coded, decoded again and checked while its bytes are in the
// processor's caches. Runs of blocks, called spans, need nothing of each other, so several cores can share one bundle.

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

// ErrTooLong means that a patch's blocks would take more than Maker.Allows.
var ErrTooLong = errors.New("the patch is too long")

// shortSpan is the least length of a span. Each rebuilds a block or two of the earlier versions that its neighbour does too.
const shortSpan = 8 << 20

// Maker makes the patch of one bundle. Only its Source must be set.
type Maker struct {
	Source Source
	// Spread, if it is set, calls do for each i below n, side by side and each with a Source of its own. It returns once all
	// calls have. Each takes so many bytes of memory.
	Spread func(n int, memory int64, do func(src Source, i int) error) error
	// SpanLen asks for longer spans, which cost less, and keep fewer cores busy.
	SpanLen int
	// Allows, if it is set, is asked whenever the coded blocks grow, with their length so far. Making a patch takes three times
	// that in memory. Spans call it side by side.
	Allows func(codedLen int64) bool
	// Checked, if it is set, is shown each block's decoded bytes once they have matched their hashes, and where they lie in the
	// bundle. Spans call it side by side.
	Checked func(at int, data []byte)
	// Known stands in for the bundles that it has, wherever they serve as a base, and for the one that Code reads.
	Known Known
	// Into, if it is set, is asked when the first span begins. It may return memory for all the bundle's decoded bytes, which are left there.
	Into func() []byte
}

// Code makes the patch of a bundle that src has. It uses one core.
func Code(src Source, hash xet.Hash, plan patch.Plan) (*Member, error) {
	return Maker{Source: src}.Code(hash, plan)
}

// Code makes the patch of a bundle that the Source has.
func (m Maker) Code(hash xet.Hash, plan patch.Plan) (*Member, error) {
	table, err := m.Source.Table(hash)
	if err != nil {
		return nil, err
	}
	j := &making{Maker: m, hash: hash, chunks: chunksOf(table)}
	for _, n := range Cut(j.chunks) {
		j.blocks = append(j.blocks, Block{Chunks: n})
	}
	j.code = func(w *workbench, b extent) (_ []byte, err error) {
		if m.Known.has(hash) { // If those bytes are wrong, the check fails.
			copy(w.data, m.Known[hash].Bytes[b.from:b.to])
		} else if _, err = w.reader.appendStretch(w.data[:0], Stretch{hash, b.from, b.to}); err != nil {
			return nil, err
		}
		return w.encode(b.of(j.plan))
	}
	return j.run(plan)
}

// Sent is a whole bundle as blocks that were coded elsewhere. None of it is trusted.
type Sent struct {
	Chunks []Chunk
	Plan   patch.Plan
	Blocks []Block
}

// Adopt makes the patch of a bundle that was sent. It keeps a block as it came where the two plans agree, and codes the others
// again by plan. previous has the index of each bundle that the sent plan names and that is patched.
func (m Maker) Adopt(hash xet.Hash, sent Sent, previous map[xet.Hash]*Index, plan patch.Plan) (*Member, error) {
	if slices.ContainsFunc(sent.Chunks, Chunk.dropped) || !sent.Plan.Valid() {
		return nil, corrupt("bundle %s lacks a chunk, or its plan is not valid", hash)
	}
	j := &making{Maker: m, hash: hash, chunks: sent.Chunks, blocks: slices.Clone(sent.Blocks), previous: previous}
	j.isKept = slices.Equal(sent.Plan.Within(0, xet.MaxBundleDecoded), plan.Within(0, xet.MaxBundleDecoded))
	j.code = func(w *workbench, b extent) (_ []byte, err error) {
		was, now, coded := b.of(sent.Plan), b.of(j.plan), sent.Blocks[b.number].Coded
		if j.isKept || slices.Equal(was, now) {
			return coded, nil
		}
		err = w.with(was, w.data, purpose{index: withPrevious{w.reader.src, previous}.Index}, func(base patch.Pieces) error { return base.Decode(w.data, coded) })
		if err != nil {
			return nil, err
		}
		return w.encode(now)
	}
	return j.run(plan)
}

// NeedsToAdopt lists the chunks of plain bundles that Adopt reads. It reads only tables and indexes.
func (m Maker) NeedsToAdopt(sent patch.Plan, previous map[xet.Hash]*Index, plan patch.Plan) ([]Base, error) {
	needs, err := addPlain(nil, m.Source, plan, m.Known)
	if err != nil {
		return nil, err
	}
	return addPlain(needs, withPrevious{m.Source, previous}, sent, m.Known)
}

// withPrevious is a Source that also rebuilds the patched bundles of the previous version.
type withPrevious struct {
	Source
	previous map[xet.Hash]*Index
}

func (w withPrevious) Index(hash xet.Hash) (*Index, error) {
	intermediate, err := w.Source.Index(hash)
	return cmp.Or(intermediate, w.previous[hash]), err
}

// making is the work on one patch.
type making struct {
	Maker
	hash     xet.Hash
	chunks   []Chunk
	blocks   []Block
	previous map[xet.Hash]*Index
	code     func(*workbench, extent) (coded []byte, _ error)
	isKept   bool // no block is coded here, so none can fit a base that was read wrong

	plan     patch.Plan
	leanedOn map[string]bool // the bases that it is coded against
	depth    int             // of the deepest bundle that is rebuilt
	decoded  func() []byte   // calls Into once
	proof    proof
	codedLen atomic.Int64
}

// extent places a block: it has the chunks [first, end), which are the decoded bytes [from, to).
type extent struct{ number, first, end, from, to int }

func (b extent) of(plan patch.Plan) patch.Request { return plan.Within(int64(b.from), int64(b.to)) }

func (j *making) run(plan patch.Plan) (*Member, error) {
	// A dropped chunk has lost its hash. The catalog takes such a patch only for a stored generation, whose table has a checksum.
	if !slices.ContainsFunc(j.chunks, Chunk.dropped) && hashOf(j.chunks) != j.hash {
		return nil, corrupt("the chunks are not those of bundle %s", j.hash)
	}
	spans, longest, err := j.cut()
	if err != nil {
		return nil, err
	} else if j.plan, err = fitted(j.hash, plan, j.chunks); err != nil {
		return nil, err
	}
	j.leanedOn = map[string]bool{}
	for _, s := range j.plan {
		j.leanedOn[s.Base] = !j.isKept
	}
	if err := j.findDepth(); err != nil {
		return nil, err
	}
	j.decoded = func() []byte { return nil }
	if j.Into != nil {
		j.decoded = sync.OnceValue(j.Into)
	}
	j.proof = proof{newEntries(j.chunks), asIndexed(j.plan), make([]provenBlock, len(j.blocks))}
	if j.Spread == nil {
		err = j.makeSpan(j.Source, slices.Concat(spans...))
	} else {
		err = j.Spread(len(spans), j.spanMemory(longest), func(src Source, i int) error { return j.makeSpan(src, spans[i]) })
	}
	if err != nil {
		return nil, err
	}
	return newMember(j.Source, j.hash, j.chunks, j.plan, j.blocks, &j.proof)
}

func (j *making) findDepth() error {
	j.depth = 2
	for hash, x := range j.previous {
		if !j.Known.has(hash) {
			j.depth = max(j.depth, x.depth)
		}
	}
	hash, deep, err := deepBaseOf(j.Source, j.plan)
	if deep != nil && !j.Known.has(hash) {
		j.depth = max(j.depth, deep.depth)
	}
	return err
}

// cut places the blocks and puts them into spans. It also returns the length of the longest block.
func (j *making) cut() (spans [][]extent, longest int, _ error) {
	errCut := corrupt("the blocks of bundle %s do not fit its chunks", j.hash)
	var b extent
	for i, block := range j.blocks {
		if block.Chunks <= 0 || block.Chunks > len(j.chunks)-b.end {
			return nil, 0, errCut
		}
		b = extent{i, b.end, b.end + block.Chunks, b.to, b.to}
		for _, c := range j.chunks[b.first:b.end] {
			if c.Len <= 0 || c.Len > xet.MaxChunkLen {
				return nil, 0, errCut
			}
			b.to += c.Len
		}
		if b.from >= len(spans)*max(j.SpanLen, shortSpan) {
			spans = append(spans, nil)
		}
		spans[len(spans)-1], longest = append(spans[len(spans)-1], b), max(longest, b.to-b.from)
	}
	if b.end == 0 || b.end < len(j.chunks) || longest > patch.MaxLen || b.to > xet.MaxBundleDecoded {
		return nil, 0, errCut
	}
	return spans, longest, nil
}

func (x *Index) longestBlock() (n int) {
	for _, b := range x.blocks {
		n = max(n, x.Table.DecodedOffset(b.end)-x.Table.DecodedOffset(b.first))
	}
	return n
}

// workbench is the working memory of one span.
type workbench struct {
	window
	data, base, coded []byte // The first two have the length of the block in hand.
}

var workbenches pool.Of[workbench]

// spanMemory covers the window, the coder, and a block each for the new version and its base. It takes the length of the new
// version's longest block.
func (j *making) spanMemory(longest int) int64 {
	for _, x := range j.previous {
		longest = max(longest, x.longestBlock())
	}
	return int64(patch.WorkMemory(longest) + (mostSlabs(j.depth)+2)*max(longest, patch.BlockLen))
}

// encode codes w.data.
func (w *workbench) encode(request patch.Request) (_ []byte, err error) {
	err = w.with(request, w.base, purpose{index: w.reader.src.Index}, func(base patch.Pieces) error {
		w.coded = base.Encode(w.coded[:0], request, w.data)
		return nil
	})
	return slices.Clone(w.coded), err
}

func (j *making) makeSpan(src Source, span []extent) (err error) {
	w := workbenches.Get()
	defer workbenches.Put(w)
	w.window = window{reader: newReader(src), leanedOn: j.leanedOn, known: j.Known, depth: j.depth}
	defer func() {
		w.reader.close()
		w.window = window{}
	}()
	for _, b := range span {
		var coded []byte
		dropped := j.chunks[b.first].dropped()
		w.data, w.base = slices.Grow(w.data[:0], b.to-b.from)[:b.to-b.from], slices.Grow(w.base[:0], b.to-b.from)[:b.to-b.from]
		if !dropped {
			if coded, err = j.code(w, b); err != nil {
				return err
			}
		}
		if n := j.codedLen.Add(int64(len(coded))); n > xet.MaxBundleLen || j.Allows != nil && !j.Allows(n) {
			return ErrTooLong
		}
		j.blocks[b.number].Coded, j.proof.blocks[b.number] = coded, provenBlock{b.first, b.end, xet.ChunkHash(coded)}
		if !dropped {
			if err := j.check(w, b, coded); err != nil {
				return err
			}
		}
	}
	return w.empty()
}

// check decodes a block against its base, and compares its chunks with their hashes.
func (j *making) check(w *workbench, b extent, coded []byte) (err error) {
	data := w.base // and not w.data, which has the right bytes already
	if all := j.decoded(); all != nil {
		data = all[b.from:b.to:b.to]
	}
	err = w.with(b.of(j.proof.plan), data, purpose{w.reader.src.Index, true}, func(base patch.Pieces) error {
		if err := base.Decode(data, coded); err != nil {
			return corrupt("chunks %d to %d: %v", b.first, b.end, err)
		}
		return nil
	})
	for i, rest := b.first, data; i < b.end && err == nil; i++ {
		c := j.chunks[i]
		rest, err = rest[c.Len:], j.proof.check(i, c.Hash, rest[:c.Len])
	}
	if err == nil && j.Checked != nil {
		j.Checked(b.from, data)
	}
	return err
}
