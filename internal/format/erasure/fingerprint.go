package erasure

import (
	"errors"
	"fmt"
	"io"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

// ErrMemory means that bytes changed in this process's memory after they had been checked.
var ErrMemory = errors.New("checked bytes have changed in memory, so this machine may be faulty")

// Fingerprints identifies the content of one shard, with one value for each stripe.
//
// A block's fingerprint is the checksum of its fold (see fold.go).
// Folding and coding are both linear, so coding the folds of the ten data blocks gives the folds of all 30 blocks.
// The right fingerprint of each parity block can thus be computed from checked data, at 3% of the cost of coding
// the stripe again.
type Fingerprints []uint32

// Expect returns the fingerprints that the shards of a bundle must have. stored is the body followed by the table.
// The caller must have checked it before, so if it no longer matches its table, the error is ErrMemory.
//
// Each stripe is folded first and checked against the table afterwards. A bit that flips before the fold fails that
// check, and one that flips later makes a shard differ from its fingerprint. Data that has no table, such as a
// backup, is taken as it is.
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

// Gather is like CheckShard. If stored is not nil and the shard is a data shard, it also copies the shard's bytes
// to their places in stored. They are authentic, but only Expect can tell whether they are the bytes that were
// uploaded.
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
