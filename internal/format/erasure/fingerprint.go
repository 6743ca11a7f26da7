package erasure

import (
	"errors"
	"io"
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

// Expect returns the fingerprints that the shards of a bundle must have. It fails with ErrMemory if stored does not
// match its table.
func (c *Coder) Expect(stored Checked) (want [Shards]Fingerprints, err error) {
	source, err := c.openSource(stored)
	for s := 0; s < c.Stripes() && err == nil; s++ {
		var blocks stripeBlocks
		var stripe [Shards]uint32
		stripe, err = source.prove(s, blocks[:Data])
		blocks.free()
		for i := range want {
			want[i] = append(want[i], stripe[i])
		}
	}
	return want, err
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
			off, n := st.extent(shard.Index)
			copy(stored[off:][:n], b.plain(st))
		}
		b.Free()
	}
	return got, nil
}
