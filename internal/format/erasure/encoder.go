package erasure

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"granary/internal/dev/sim/flip"
	"granary/internal/must"
	"granary/internal/pool"
)

// sharedFrom is the number of wanted parity shards from which coding all 20 together is cheaper than coding each alone.
const sharedFrom = 6

// Encoder writes the shards of one bundle, each at the pace of its own receiver.
//
// Coding all the parity blocks of a stripe together is several times cheaper than coding each alone. But coding all
// 30 shards in advance would take three times the bundle's memory. So the first writer to reach a stripe codes it
// for all of them, and each block is freed when its writer has taken it. Memory thus grows only as far as the
// writers lag behind the fastest, and a stalled writer ties up only its own shard. A shard that is written a second
// time is coded alone.
type Encoder struct {
	coder   *Coder
	sealer  *sealer
	stored  []byte
	want    [Shards]Fingerprints
	wanted  [Shards]bool
	stripes []parity // nil if every shard is coded alone
	fate    *flip.Fate
}

// parity keeps one stripe's parity blocks until their writers take them.
type parity struct {
	mu     sync.Mutex
	coded  bool
	blocks [Shards]*Block
}

// NewEncoder prepares to write the shards at indexes, sealed with the key of the given attempt, or with
// GenerationKey. stored is the bundle's body followed by its table. It fails as Expect does.
func (c *Coder) NewEncoder(stored []byte, indexes []int, attempt uint64) (*Encoder, error) {
	want, err := c.Expect(stored)
	if err != nil {
		return nil, err
	}
	e := &Encoder{coder: c, sealer: c.sealerOf(attempt), stored: stored, want: want, fate: flip.Draw(flip.Checked, flip.Coded, flip.Sealed)}
	e.fate.At(flip.Checked, stored)
	parities := 0
	for _, i := range indexes {
		if i < 0 || i >= Shards || e.wanted[i] {
			return nil, fmt.Errorf("shard index %d is out of range or repeated", i)
		}
		e.wanted[i] = true
		if i >= Data {
			parities++
		}
	}
	if parities >= sharedFrom {
		e.stripes = make([]parity, c.Stripes())
	}
	return e, nil
}

const blocksPerWrite = 4

var writeBuffers pool.Of[[blocksPerWrite * MaxSealedLen]byte]

// WriteShard writes a whole shard to w. Several calls may run at once, even for the same index.
//
// If a block was sealed from wrong bytes, it fails with ErrMemory before it writes that block. It also fails with
// ErrMemory if a sealed block changes in memory while w is writing it. After any error, the receiver must discard
// the shard.
func (e *Encoder) WriteShard(w io.Writer, index int) (err error) {
	buf := writeBuffers.Get()
	defer writeBuffers.Put(buf)
	for s, n := 0, e.coder.Stripes(); s < n; {
		out := buf[:0]
		for end := min(s+blocksPerWrite, n); s < end; s++ {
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

func (e *Encoder) appendBlock(out []byte, index, s int) ([]byte, error) {
	st := e.coder.Stripe(s)
	var plain []byte
	if index < Data {
		plain = e.dataBlock(st, index)
	} else {
		b := e.takeShared(index, s)
		if b == nil {
			b = blocks.Get()
			e.encode(rowCodes()[index-Data], st, b)
		}
		defer b.Free()
		plain = b.plain(st)
		e.fate.At(flip.Coded, plain)
	}
	out = e.sealer.seal(out, index, s, plain)
	// The check comes after the sealing, so that it catches any bit that had flipped by then.
	if fingerprint(plain) != e.want[index][s] {
		return nil, ErrMemory
	}
	return out, nil
}

// takeShared returns a shard's parity block of stripe s, after coding the whole stripe if nobody has yet. It
// returns nil if the block must be coded alone.
func (e *Encoder) takeShared(index, s int) *Block {
	if e.stripes == nil {
		return nil
	}
	p := &e.stripes[s]
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.coded {
		p.coded = true
		for i := Data; i < Shards; i++ {
			p.blocks[i] = blocks.Get()
		}
		for half, code := range halfCodes() {
			e.encode(code, e.coder.Stripe(s), p.blocks[Data+half*Data:][:Data]...)
		}
		for i := Data; i < Shards; i++ {
			if !e.wanted[i] {
				p.blocks[i].Free()
				p.blocks[i] = nil
			}
		}
	}
	b := p.blocks[index]
	p.blocks[index] = nil
	return b
}

func (e *Encoder) encode(code reedsolomon.Encoder, st Stripe, out ...*Block) {
	shards := make([][]byte, 0, Shards)
	for i := range Data {
		shards = append(shards, e.dataBlock(st, i))
	}
	for _, b := range out {
		shards = append(shards, b.plain(st))
	}
	must.Do(code.Encode(shards))
}

// dataBlock is block i of the stripe, padded with zeros where the stripe ends inside it.
func (e *Encoder) dataBlock(st Stripe, i int) []byte {
	n, block := st.BlockLen(), st.block(e.stored, i)
	if len(block) < n {
		padded := make([]byte, n)
		copy(padded, block)
		return padded
	}
	return block
}

var (
	// rowCodes has a code for each parity shard alone.
	rowCodes = sync.OnceValue(func() []reedsolomon.Encoder { return splitCode(1) })
	// halfCodes has two codes of 10 parity shards each, because the library uses its fast GFNI instructions for no
	// more than 10.
	halfCodes = sync.OnceValue(func() []reedsolomon.Encoder { return splitCode(Data) })
)

// splitCode divides the full code into smaller ones, each of which yields n consecutive parity shards. The library
// does not reveal the code's matrix, so it is recovered by coding the identity matrix.
func splitCode(n int) (codes []reedsolomon.Encoder) {
	rows := make([][]byte, Shards)
	for i := range rows {
		rows[i] = make([]byte, Data)
		if i < Data {
			rows[i][i] = 1
		}
	}
	must.Do(code().Encode(rows))
	for part := range slices.Chunk(rows[Data:], n) {
		codes = append(codes, must.Get(reedsolomon.New(Data, n, reedsolomon.WithCustomMatrix(part), reedsolomon.WithMaxGoroutines(1))))
	}
	return codes
}
