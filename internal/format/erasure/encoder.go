package erasure

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/dev/sim/flip"
	"granary/internal/pool"
)

// Encoder writes the shards of one bundle, each at the pace of its own receiver.
//
// It never has the whole bundle in memory, because new memory costs more than coding, and bytes that are used at once
// are still in the processor's cache. The first writer to reach a stripe reads it, checks it and codes it for all of
// them, and each block is freed when its writer has taken it. Memory thus grows only as far as the writers lag behind
// the fastest, and a stalled writer ties up only its own shard. A writer whose block is not there, because its shard is
// being written a second time, reads and checks the stripe again, and codes that block alone.
type Encoder struct {
	source  *source
	sealer  *sealer
	indexes []int
	stripes []prepared
	ready   atomic.Int64 // how many of the stripes have been prepared
	waiting atomic.Int64 // how many blocks wait for their writers

	preparing sync.Mutex
	failure   error // of the stripe after those that are ready

	fate     *flip.Fate
	fatesDue int // the stripe in which checked bytes flip, if that is the fate
}

// prepared is a stripe that has been checked and coded.
type prepared struct {
	want   [Shards]uint32 // the fingerprints
	blocks [Shards]atomic.Pointer[plainBlock]
}

// mostWaiting bounds the blocks that wait, in multiples of the bundle's size. The writers of any others code them alone.
const mostWaiting = 2

// NewEncoder prepares to write the shards at indexes, sealed with the key of the given attempt, or with
// GenerationKey. stored is the bundle's body followed by its table, and need not have been checked.
func (c *Coder) NewEncoder(stored io.ReaderAt, indexes []int, attempt uint64) (*Encoder, error) {
	for at, i := range indexes {
		if i < 0 || i >= Shards || slices.Contains(indexes[:at], i) {
			return nil, fmt.Errorf("shard index %d is out of range or repeated", i)
		}
	}
	source, err := c.openSource(stored)
	if err != nil {
		return nil, err
	}
	return &Encoder{source: source, sealer: c.sealerOf(attempt), indexes: slices.Clone(indexes), stripes: make([]prepared, c.Stripes()),
		fate: flip.Draw(flip.Checked, flip.Coded, flip.Sealed), fatesDue: rand.IntN(max(c.Stripes(), 1))}, nil
}

const blocksPerWrite = 4

var writeBuffers pool.Of[[blocksPerWrite * MaxSealedLen]byte]

// WriteShard writes a whole shard to w. Several calls may run at once, even for the same index.
//
// It writes no block that was sealed from wrong bytes, and fails with ErrSource or ErrMemory instead. It also fails
// with ErrMemory if a sealed block changes in memory while w is writing it. After any error, the receiver must discard
// the shard.
func (e *Encoder) WriteShard(w io.Writer, index int) (err error) {
	buf := writeBuffers.Get()
	defer writeBuffers.Put(buf)
	for s := 0; s < len(e.stripes); {
		out, end := buf[:0], min(s+blocksPerWrite, len(e.stripes))
		if err := e.prepareUpTo(end, index); err != nil {
			return err
		}
		for ; s < end; s++ {
			if out, err = e.appendBlock(out, index, s); err != nil {
				return err
			}
		}
		sealed := fingerprint(out)
		e.fate.At(flip.Sealed, out)
		if _, err := w.Write(out); err != nil {
			return err
		}
		if fingerprint(out) != sealed {
			return ErrMemory
		}
	}
	return nil
}

func (e *Encoder) appendBlock(out []byte, index, s int) (_ []byte, err error) {
	st, b := e.source.Stripe(s), e.stripes[s].blocks[index].Swap(nil)
	if b != nil {
		e.waiting.Add(-1)
	} else if b, err = e.codeAlone(s, index); err != nil {
		return nil, err
	}
	defer plainBlocks.Put(b)
	plain := b.content(st, index)
	if index >= Data {
		e.fate.At(flip.Coded, plain)
	}
	out = e.sealer.seal(out, index, s, plain)
	// The check comes after the sealing, so that it catches any bit that had flipped by then.
	if fingerprint(plain) != e.stripes[s].want[index] {
		return nil, ErrMemory
	}
	return out, nil
}

// prepareUpTo returns once the first n stripes are prepared. The writer of the shard at index calls it.
func (e *Encoder) prepareUpTo(n, index int) error {
	if e.ready.Load() >= int64(n) {
		return nil
	}
	e.preparing.Lock()
	defer e.preparing.Unlock()
	for e.ready.Load() < int64(n) {
		if e.failure == nil {
			e.failure = e.prepare(int(e.ready.Load()), index)
		}
		if e.failure != nil {
			return e.failure
		}
		e.ready.Add(1)
	}
	return nil
}

func (e *Encoder) prepare(s, index int) (err error) {
	st, p := e.source.Stripe(s), &e.stripes[s]
	var blocks stripeBlocks
	defer blocks.free()
	if p.want, err = e.source.prove(s, blocks[:Data]); err != nil {
		return err
	}
	if s == e.fatesDue {
		e.fate.At(flip.Checked, blocks[index%Data].content(st, index%Data))
	}
	wanted := e.indexes
	if !slices.Contains(wanted, index) || int(e.waiting.Load()) >= mostWaiting*Data*len(e.stripes) {
		wanted = []int{index}
	}
	blocks.code(st, wanted)
	for _, i := range wanted {
		p.blocks[i].Store(blocks.take(i))
	}
	e.waiting.Add(int64(len(wanted)))
	return nil
}

// codeAlone makes a block of stripe s, which was prepared before.
func (e *Encoder) codeAlone(s, index int) (_ *plainBlock, err error) {
	if index < Data {
		return e.source.readAgain(s, index)
	}
	var blocks stripeBlocks
	defer blocks.free()
	for i := range Data {
		if blocks[i], err = e.source.readAgain(s, i); err != nil {
			return nil, err
		}
	}
	blocks.code(e.source.Stripe(s), []int{index})
	return blocks.take(index), nil
}

// stripeBlocks is some of the blocks of one stripe, by shard index.
type stripeBlocks [Shards]*plainBlock

// code adds at least the parity blocks that are among indexes. All the data blocks must be there.
func (b *stripeBlocks) code(st Stripe, indexes []int) {
	parity := slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return i < Data })
	if len(parity) >= togetherFrom {
		parity = allParity
	}
	for _, i := range parity {
		b[i] = plainBlocks.Get()
	}
	var contents [Shards][]byte
	for i, block := range b {
		if block != nil {
			contents[i] = block.content(st, i)
		}
	}
	codeParity(contents, parity)
}

func (b *stripeBlocks) take(index int) *plainBlock {
	block := b[index]
	b[index] = nil
	return block
}

func (b *stripeBlocks) free() {
	for i, block := range b {
		if block != nil {
			plainBlocks.Put(b.take(i))
		}
	}
}
