package erasure

import (
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/reedsolomon"

	"granary/internal/format/bundle"
	"granary/internal/must"
	"granary/internal/pool"
)

// ErrMemory means that bytes changed in this process's memory after they had been checked.
var ErrMemory = errors.New("checked bytes have changed in memory, so this machine may be faulty")

// Fingerprints identifies the content of one shard, with a value for each stripe.
//
// A block's fingerprint is the checksum of its fold: the XOR of its slices of
// foldLen bytes. Folding and coding are both linear, so coding the folds of the ten
// data blocks gives the folds of all 30. So the right fingerprint of each parity block
// follows from checked data, at 3% of the cost of coding the stripe again.
type Fingerprints []uint32

// foldLen is not a power of two, since faults in memory tend to repeat at such
// distances, and two equal flips that lie a multiple of foldLen apart cancel out.
const foldLen = 31 * 64

type fold [foldLen]byte

// simd does XOR three times as fast as crypto/subtle.
var simd reedsolomon.LowLevel

func (f *fold) set(block []byte) {
	clear(f[:])
	for len(block) > 0 {
		n := min(len(block), foldLen)
		simd.GalMulSliceXor(1, block[:n], f[:n])
		block = block[n:]
	}
}

var spareFolds pool.Of[fold]

func fingerprint(block []byte) uint32 {
	f := spareFolds.Get()
	defer spareFolds.Put(f)
	f.set(block)
	return bundle.Checksum(f[:])
}

// Expect returns the fingerprints that the shards of stored must have. stored is the
// body and then the table, and is known to have been right, so a mismatch is ErrMemory.
//
// Each stripe is folded first and checked against the table afterwards. A bit that
// flips before the fold fails that check, and one that flips later changes a fingerprint.
// Data that has no table, such as a backup, is taken as it is.
func (c *Coder) Expect(stored []byte) (want [Shards]Fingerprints, err error) {
	if int64(len(stored)) != c.ref.Len() {
		return want, fmt.Errorf("the stored bundle has %d bytes, not %d", len(stored), c.ref.Len())
	}
	var table bundle.Table
	checkTable := func() (err error) {
		if c.table > 0 {
			table, err = bundle.ParseTable(c.ref, stored[c.body:])
		}
		return err
	}
	folds, slices := new([Shards]fold), make([][]byte, Shards)
	for i := range folds {
		slices[i], want[i] = folds[i][:], make(Fingerprints, c.Stripes())
	}
	var edge uint32
	err = checkTable()
	for s := 0; s < c.Stripes() && err == nil; s++ {
		st := c.Stripe(s)
		for i := range Data {
			folds[i].set(st.block(stored, i))
		}
		if table != nil && st.Off < c.body {
			edge, err = table.Scan(int(st.Off), stored[st.Off:][:st.Len], edge)
		}
		must.Do(code().Encode(slices))
		for i, f := range slices {
			want[i][s] = bundle.Checksum(f)
		}
	}
	if err = errors.Join(err, checkTable()); err != nil {
		return want, fmt.Errorf("generation %d: %w (%v)", c.ref.Gen, ErrMemory, err.Error())
	}
	return want, nil
}

// CheckShard authenticates the whole shard in r, and returns its fingerprints.
func (c *Coder) CheckShard(r io.Reader, shard Shard) (Fingerprints, error) {
	return c.Gather(nil, r, shard)
}

// Gather is CheckShard, but also copies a data shard's bytes to their places in the stored bundle, if one is given.
// Only Expect can tell whether they are the right bytes.
func (c *Coder) Gather(stored []byte, r io.Reader, shard Shard) (Fingerprints, error) {
	got := make(Fingerprints, c.Stripes())
	for s := range got {
		b, err := c.ReadBlock(r, shard, s)
		if err != nil {
			return nil, err
		}
		st := c.Stripe(s)
		got[s] = fingerprint(b.plain(st))
		if stored != nil && shard.Index < Data {
			copy(st.block(stored, shard.Index), b.plain(st))
		}
		b.Free()
	}
	return got, nil
}
