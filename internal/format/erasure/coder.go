package erasure

import (
	"bytes"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/reedsolomon"

	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/pool"
)

// BadShardError names a shard that has a block which fails authentication. It matches bundle.ErrCorrupt.
type BadShardError struct{ Index, Stripe int }

func (e *BadShardError) Error() string {
	return fmt.Sprintf("shard %d fails its check in stripe %d", e.Index, e.Stripe)
}

func (e *BadShardError) Unwrap() error { return bundle.ErrCorrupt }

// Block is room for one sealed block.
type Block [MaxSealedLen]byte

var blocks pool.Of[Block]

// Free gives the block back to its pool. The caller must not use it afterwards.
func (b *Block) Free() { blocks.Put(b) }

// plain is the part of the block where its content lies. Sealing and opening happen in place.
func (b *Block) plain(st Stripe) []byte { return b[headerLen : headerLen+st.BlockLen()] }

// code is the Reed-Solomon code, with 10 data shards and 20 parity shards. It starts no goroutines, since its
// callers run in parallel already. It caches no inverted matrices, since there are 30 million ways to choose 10
// shards.
var code = sync.OnceValue(func() reedsolomon.Encoder {
	return must.Get(reedsolomon.New(Data, Shards-Data, reedsolomon.WithCauchyMatrix(),
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
})

// Coder seals, checks and decodes the shards of one generation. It is safe for concurrent use.
type Coder struct {
	Layout
	ref     bundle.Ref
	key     [32]byte
	sealers sync.Map // the *sealer of each attempt
}

// NewCoder returns the coder of a generation. No other generation may have the same key.
func NewCoder(ref bundle.Ref, key [32]byte) *Coder {
	return &Coder{Layout: LayoutOf(ref), ref: ref, key: key}
}

// ReadBlock reads a shard's block of one stripe from r, and authenticates and decrypts it. A wrong block gives a
// *BadShardError.
func (c *Coder) ReadBlock(r io.Reader, shard Shard, stripe int) (*Block, error) {
	b := blocks.Get()
	st := c.Stripe(stripe)
	sealed := b[:st.SealedLen()]
	if _, err := io.ReadFull(r, sealed); err != nil {
		b.Free()
		return nil, err
	}
	s := c.openerOf(shard, sealed)
	err := s.key.Open(b.plain(st), nonce(shard.Index, stripe), s.context, sealed[headerLen:])
	if err != nil || sealed[0] != s.version || sealed[1] != codecNone {
		b.Free()
		return nil, &BadShardError{shard.Index, stripe}
	}
	return b, nil
}

// CopyShard reads a whole shard from r and writes it to w, sealed anew with the key of the given attempt, or with
// GenerationKey. It authenticates each block before it writes it.
func (c *Coder) CopyShard(w io.Writer, r io.Reader, from Shard, attempt uint64) error {
	received, again, out := blocks.Get(), blocks.Get(), blocks.Get()
	defer received.Free()
	defer again.Free()
	defer out.Free()
	for s := range c.Stripes() {
		st, original := c.Stripe(s), bytes.NewBuffer(received[:0])
		b, err := c.ReadBlock(io.TeeReader(r, original), from, s)
		if err != nil {
			return err
		}
		sealed := c.sealerOf(attempt).seal(out[:0], from.Index, s, b.plain(st))
		// A bit could have flipped in the plain bytes before they were sealed. If sealing them with the old key
		// again gives exactly what was received, none has.
		same := bytes.Equal(c.openerOf(from, original.Bytes()).seal(again[:0], from.Index, s, b.plain(st)), original.Bytes())
		b.Free()
		if !same {
			return ErrMemory
		}
		if _, err := w.Write(sealed); err != nil {
			return err
		}
	}
	return nil
}

// Decode rebuilds the bytes of one stripe that fall within dst, where dst stands for the stored bundle's bytes from
// off on. have is the stripe's blocks from ReadBlock, by shard index. It must include either the data shards that
// Covering names, or any ten shards.
func (c *Coder) Decode(dst []byte, off int64, stripe int, have *[Shards]*Block) error {
	st := c.Stripe(stripe)
	var shards [Shards][]byte
	for i, b := range have {
		if b != nil {
			shards[i] = b.plain(st)
		}
	}
	from, to := c.Covering(stripe, off, int64(len(dst)))
	var missing [Data]bool
	for i := from; i < to; i++ {
		missing[i] = have[i] == nil
		if missing[i] {
			b := blocks.Get()
			defer b.Free()
			shards[i] = b.plain(st)[:0]
		}
	}
	if missing != [Data]bool{} {
		if err := code().ReconstructSome(shards[:], missing[:]); err != nil {
			return fmt.Errorf("stripe %d: %w", stripe, err)
		}
	}
	for i := from; i < to; i++ {
		start := i * st.BlockLen()
		block := shards[i][:min(st.BlockLen(), st.Len-start)]
		at := st.Off + int64(start) - off
		copy(dst[max(at, 0):], block[max(-at, 0):])
	}
	return nil
}
