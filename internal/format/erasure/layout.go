// Package erasure turns a stored bundle into 30 encrypted shards, any 10 of which give back any range of it. It
// uses no disk or network itself. docs/formats.md describes the format.
//
// A shard is a series of blocks. Each is sealed, which means encrypted and authenticated, by itself, so any range
// can be read without the rest. A seal shows only who wrote a block, and not that its bytes are right. So the
// encoder also checks every block against its expected fingerprint, and a bit that flips in memory is never stored.
package erasure

import "granary/internal/format/bundle"

const (
	// Data is the number of shards that are enough to read a bundle.
	Data = 10
	// Shards is the number of shards of a bundle. The first Data of them contain its bytes, and the rest contain
	// parity.
	Shards = 30

	codecNone = 0 // the bundle is coded as it was uploaded

	blockLen  = 64 << 10 // a shard's share of a full stripe
	headerLen = 2        // version and codec
	overhead  = headerLen + 16

	// StripeLen is the length of every stripe but the last of the body and of the table.
	StripeLen = Data * blockLen
	// MaxSealedLen is the length of the longest sealed block.
	MaxSealedLen = blockLen + overhead
)

// Layout says where the bytes of a stored bundle lie in its shards. The body is
// cut into stripes, and then so is the table. A stripe is cut into Data equal
// blocks, and a shard is one sealed block of each stripe.
type Layout struct{ body, table int64 }

// LayoutOf returns the layout of ref's shards.
func LayoutOf(ref bundle.Ref) Layout { return Layout{int64(ref.BodyLen), int64(ref.TableLen)} }

// ShardLen is the length of every shard of ref.
func ShardLen(ref bundle.Ref) int64 {
	l := LayoutOf(ref)
	return l.ShardOffset(l.Stripes())
}

// Stripe is a run of the stored bundle's bytes that is coded together.
type Stripe struct {
	Off int64 // where it starts in the stored bundle
	Len int
}

// BlockLen is the length of each of the stripe's blocks before sealing.
func (s Stripe) BlockLen() int { return (s.Len + Data - 1) / Data }

// extent says where data block i of the stripe lies in the stored bundle. It leaves out the zeros that pad the block
// where the stripe ends inside it.
func (s Stripe) extent(i int) (off int64, n int) {
	start := min(i*s.BlockLen(), s.Len)
	return s.Off + int64(start), min(s.BlockLen(), s.Len-start)
}

// SealedLen is the length of each of the stripe's blocks in a shard.
func (s Stripe) SealedLen() int { return s.BlockLen() + overhead }

// Stripes is the number of stripes.
func (l Layout) Stripes() int { return stripesIn(l.body) + stripesIn(l.table) }

// Stripe returns stripe s.
func (l Layout) Stripe(s int) Stripe {
	off, end := int64(s)*StripeLen, l.body
	if n := stripesIn(l.body); s >= n {
		off, end = l.body+int64(s-n)*StripeLen, l.body+l.table
	}
	return Stripe{off, int(min(end-off, StripeLen))}
}

// StripeAt is the stripe that contains byte off of the stored bundle.
func (l Layout) StripeAt(off int64) int {
	if off < l.body {
		return int(off / StripeLen)
	}
	return stripesIn(l.body) + int((off-l.body)/StripeLen)
}

// ShardOffset is where the block of stripe s starts in every shard. s may be Stripes().
func (l Layout) ShardOffset(s int) int64 {
	if n := stripesIn(l.body); s > n {
		return sealedLen(l.body) + sealedLen(min(int64(s-n)*StripeLen, l.table))
	}
	return sealedLen(min(int64(s)*StripeLen, l.body))
}

// Covering returns the data shards [from, to) whose blocks of stripe s contain some of the n bytes at off. Those
// bytes must overlap the stripe.
func (l Layout) Covering(s int, off, n int64) (from, to int) {
	st := l.Stripe(s)
	first, last := max(off-st.Off, 0), min(off+n-st.Off, int64(st.Len))-1
	return int(first) / st.BlockLen(), int(last)/st.BlockLen() + 1
}

func stripesIn(n int64) int { return int((n + StripeLen - 1) / StripeLen) }

// sealedLen is the space that a body or table of n bytes takes in each shard.
func sealedLen(n int64) int64 { return (n+Data-1)/Data + int64(stripesIn(n))*overhead }
